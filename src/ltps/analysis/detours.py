"""The paths that processes have left, which no longer show in the loss of their chunks."""

import statistics
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from ltps.analysis.bias import BiasFinding
from ltps.analysis.delivery import format_link
from ltps.analysis.node_summaries import ProcessSummary
from ltps.analysis.text import format_clock_time
from ltps.logs.link_events import RouteChanged

_MIN_OUTAGE_S = 10.0


class Detour(msgspec.Struct):
    incarnation: str
    site: str
    step: int
    time: float
    event: RouteChanged
    end_time: float | None = None


class Detours(msgspec.Struct):
    by_flow: dict[str, Detour] = {}
    """The latest one for each source, destination and reason."""

    def add_event(self, process: ProcessSummary, event: RouteChanged) -> None:
        header = process.header
        flow = format_link(header.node, event.peer)
        if event.forwarder or event.port_index:
            step = max(process.step, 0)
            detour = Detour(header.incarnation, header.site, step, header.time, event)
            self.by_flow[f"{flow} {event.reason}"] = detour
        elif event.reason == "recovered" and (outage := self.by_flow.get(f"{flow} unreachable")):
            outage.end_time = outage.end_time or header.time

    def list_findings(self, known: list[BiasFinding]) -> list[BiasFinding]:
        """Return the lossy links that no finding of `known` covers."""
        subjects = {finding.subject for finding in known}
        lossy = [
            item
            for item in self.by_flow.values()
            if item.event.reason == "loss" and not subjects & {*_list_subjects(item)}
        ]
        return [
            BiasFinding(
                subject,
                "network_loss",
                1 - statistics.fmean(item.event.loss_fraction for item in items),
                1 - statistics.fmean(item.event.neighbor_loss_fraction for item in items),
                max(min(item.step for item in items) - 1, 0),
                max(item.step for item in items),
            )
            for subject, items in _group_detours(lossy).items()
        ]

    def describe_outages(self, processes: Mapping[str, ProcessSummary]) -> list[str]:
        outages = [
            item
            for item in self.by_flow.values()
            if item.event.reason == "unreachable"
            if (item.end_time or processes[item.incarnation].header.time)
            > item.time + _MIN_OUTAGE_S
        ]
        return [
            f"{subject} failed at {format_clock_time(min(item.time for item in items))}, and its "
            f"traffic {'went' if all(item.end_time for item in items) else 'goes'} "
            + (f"through {name}" if (name := items[0].event.forwarder) else "from another port")
            for subject, items in _group_detours(outages).items()
        ]


def _list_subjects(detour: Detour) -> list[str]:
    """Return its link, its pair of sites, and their ends."""
    source, peer = f"site:{detour.site}", detour.event.peer
    sites = format_link(source, f"site:{detour.event.peer_site}")
    return [format_link(source, peer), sites, source, peer]


def _group_detours(detours: list[Detour]) -> dict[str, list[Detour]]:
    """Group them by pair of sites if that has several destinations, and otherwise by link."""
    groups = defaultdict(list)
    for detour in detours:
        groups[_list_subjects(detour)[1]].append(detour)
    return {
        _list_subjects(items[0])[len({item.event.peer for item in items}) > 1]: items
        for items in groups.values()
    }
