"""Finds a server that is persistently slower than comparable ones, and the cause.

Each cause is measured as the fraction of time for which a resource holds up work. Only traffic
within a site is measured, so a slow site link blames no server, and only differences between
servers count, so neither does an overloaded cluster.
"""

import math
import statistics
from collections import Counter, defaultdict, deque

from ltps.control.messages import LoadReport, Placement, Slot, SlowCause
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.member import Member
from ltps.coordinator.server_speeds import SpeedSelector
from ltps.logs.control_events import SlowServerDetected

_WINDOW_TIMEOUT_COUNT = 1 / 3
"""A window also lasts for at least one step."""
_WINDOW_COUNT = 12
_MIN_SLOW_WINDOW_COUNT = 10
_MIN_RATIO = 2.5
_MIN_DIFFERENCE = 0.4
"""Suffices in place of the ratio, which no fraction can reach if the others are 40% or more."""
_SATURATED_FRACTION = 0.95
"""Replicas load the servers unevenly, so while they are copied, the difference also needs this."""
_MIN_FRACTIONS: dict[SlowCause, float] = {"cpu": 0.15, "link": 0.2, "disk": 0.5}
_MAX_SLOW_SERVER_FRACTION = 0.25
_OVERLOAD_FRACTION, _OVERLOAD_RATIO = 0.85, 4
"""Below both, a shard is faster on its slow server than on one that has a shard already."""
_DESCRIPTIONS = {
    "cpu": "its event loop was busy or waiting for a CPU",
    "link": "its transfers within its site were waiting",
    "disk": "its checkpoint store was busy",
}


class SlowServerDetector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._clock = cluster.clock
        self._reports: dict[Member, list[LoadReport]] = {}
        """Of the last window."""
        self._window_start = (cluster.clock.now, -1)
        """A time and a step."""
        self._history: dict[tuple[Member, SlowCause], deque[tuple[float, float]]] = {}
        """By window: the server's fraction, and that of comparable servers."""
        self._detections: dict[Slot, list[SlowCause]] = defaultdict(list)
        self.speed_selector = SpeedSelector()
        """A server that is less slow than an excluded one only gets fewer slots."""

    def exclude_slow_servers(self, placement: Placement, step: int, is_copying: bool) -> None:
        start_time, start_step = self._window_start
        if step == start_step or not self._clock.has_elapsed(start_time, _WINDOW_TIMEOUT_COUNT):
            return
        self._window_start = (self._clock.now, step)
        members = self._cluster.membership.members.values()
        self._reports = {item: list(item.load_reports) for item in members if item.load_reports}
        for member in self._reports:
            member.load_reports.clear()
        self._close_window(placement, is_copying)

    def _close_window(self, placement: Placement, is_copying: bool) -> None:
        for member in self._cluster.servers:
            # A restart gives a slow server its work back once.
            if not member.exclusion and len(causes := self._detections[member.slot]) > 1:
                self._cluster.membership.exclude_server(member, causes[-1])
        sender_counts = _count_senders(placement)
        servers = [
            member
            for member in self._cluster.servers
            if member in self._reports and sender_counts[member.peer.index] and not member.exclusion
        ]
        previous, self._history = self._history, {}
        fractions = self._compute_fractions(servers)
        step_times_s = [
            item.step_s for key in servers for item in self._reports[key] if item.step_s
        ]
        if len(placement.routings) == 1 and step_times_s and not is_copying:
            cluster = self._cluster.config.cluster
            self.speed_selector.add_window(
                placement.routings[0],
                min(len(cluster.sites), cluster.shard_count),
                {member.peer: fraction for member, fraction in fractions["cpu"].items()},
                statistics.median(step_times_s),
            )
        for member in servers:
            for cause, values in fractions.items():
                reference = math.inf
                if values[member] >= _MIN_FRACTIONS[cause]:
                    reference = _compute_reference(member, cause, values, placement, sender_counts)
                if is_copying and cause == "cpu":
                    limit = min(_MIN_RATIO * reference, _SATURATED_FRACTION)
                    reference = reference if values[member] > limit else math.inf
                elif cause == "cpu" and self.speed_selector.is_undecided(member.peer):
                    is_far_slower = values[member] > _MIN_RATIO * reference
                    reference = reference if is_far_slower else math.inf
                history = previous.get((member, cause), deque(maxlen=_WINDOW_COUNT))
                history.append((values[member], reference))
                self._history[member, cause] = history
            if finding := self._find_cause(member):
                self._exclude_server(member, finding, placement)
        # A server that is too slow to report in every window keeps its history.
        self._history = {
            key: value for key, value in previous.items() if key[0].is_responsive
        } | self._history

    def _compute_fractions(self, servers: list[Member]) -> dict[SlowCause, dict[Member, float]]:
        sample_counts: Counter[str] = Counter()
        backlog_counts: Counter[int] = Counter()
        for member, reports in self._reports.items():
            for report in reports if member.peer.role != "server" else ():
                sample_counts[member.peer.site] += report.sample_count
                if report.server_backlog_counts:
                    backlog_counts.update(report.server_backlog_counts)
        fractions: dict[SlowCause, dict[Member, float]] = {cause: {} for cause in _MIN_FRACTIONS}
        for member in servers:
            reports, peer = self._reports[member], member.peer
            count = sum(report.sample_count for report in reports)
            duration_s = sum(report.duration_s for report in reports)
            fractions["cpu"][member] = sum(report.busy_s for report in reports) / duration_s
            fractions["link"][member] = max(
                sum(report.client_backlog for report in reports) / count,
                backlog_counts[peer.index] / max(sample_counts[peer.site], 1),
            )
            fractions["disk"][member] = sum(report.disk_busy_count for report in reports) / count
        return fractions

    def _get_medians(self, member: Member, cause: SlowCause) -> list[float]:
        return [
            statistics.median(values) for values in zip(*self._history[member, cause], strict=True)
        ]

    def _find_cause(self, member: Member) -> SlowCause | None:
        for cause in _MIN_FRACTIONS:
            slow_count = sum(
                fraction > min(_MIN_RATIO * reference, reference + _MIN_DIFFERENCE)
                for fraction, reference in self._history[member, cause]
            )
            if slow_count >= _MIN_SLOW_WINDOW_COUNT:
                # A lack of CPU time also delays transfers and writes.
                fraction, reference = self._get_medians(member, "cpu")
                return "cpu" if fraction > reference + _MIN_DIFFERENCE / 2 else cause
        return None

    def _has_spare(self, member: Member, placement: Placement) -> bool:
        """Return whether the exclusion of `member` would give no server a further shard."""
        spare_count = sum(
            item.peer.site == member.peer.site and item.peer not in placement.shard_servers
            for item in self._cluster.servers
            if item is not member and not item.exclusion
        )
        return spare_count >= placement.shard_servers.count(member.peer)

    def _exclude_server(self, member: Member, cause: SlowCause, placement: Placement) -> None:
        servers = self._cluster.servers
        slow_count = sum(item.exclusion in _MIN_FRACTIONS for item in servers)
        if slow_count >= max(1, _MAX_SLOW_SERVER_FRACTION * len(servers)):
            return
        fraction, reference = self._get_medians(member, cause)
        is_overloaded = fraction >= min(_OVERLOAD_FRACTION, _OVERLOAD_RATIO * reference)
        if cause == "cpu" and not (is_overloaded or self._has_spare(member, placement)):
            return
        reason = (
            f"{_DESCRIPTIONS[cause]} {fraction:.0%} of the time, "
            f"against {reference:.0%} on comparable servers"
        )
        self._cluster.events.emit(SlowServerDetected(member.peer.name, cause, reason))
        self._detections[member.slot].append(cause)
        self._cluster.membership.exclude_server(member, cause)


def _count_senders(placement: Placement) -> dict[int, float]:
    """Return, by server index, the gradients that it receives in a step, in shards' sizes."""
    routing, counts = placement.routings[0], defaultdict[int, float](float)
    shard_count = len(routing.shard_servers)
    for site, worker_count in Counter(placement.partition_sites).items():
        shares = routing.compute_shares(site)
        for server, share in shares.items():
            counts[server.index] += worker_count * shard_count * share
        for owner in routing.shard_servers:
            counts[owner.index] += 1 if shares else worker_count
    return counts


def _compute_reference(
    member: Member,
    cause: SlowCause,
    fractions: dict[Member, float],
    placement: Placement,
    sender_counts: dict[int, float],
) -> float:
    """Return the fraction that comparable servers would have with the work of `member`."""
    shard_counts, index = Counter(peer.index for peer in placement.shard_servers), member.peer.index
    scaled = {
        other: fraction
        * max(
            1,
            sender_counts[index] / sender_counts[other.peer.index],
            shard_counts[index] / max(shard_counts[other.peer.index], 1),
        )
        for other, fraction in fractions.items()
        # An aggregator runs no optimizer, so it is no measure for a shard.
        if other is not member and (shard_counts[other.peer.index] or not shard_counts[index])
    }
    if not scaled:
        return math.inf
    reference = statistics.median(scaled.values())
    local = [value for other, value in scaled.items() if other.peer.site == member.peer.site]
    if cause == "link" and local:
        reference = max(reference, statistics.median(local))
    return reference
