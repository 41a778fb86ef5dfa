"""How much of each link's and each worker's gradient arrived, over the steps."""

import statistics
from collections.abc import Collection, Mapping

import msgspec

from ltps.analysis.series import StepSeries
from ltps.logs.link_events import TransportCounters

_LINK_SEPARATOR = " -> "
_MIN_BUCKET_WIDTH = 5


def format_link(source: str, destination: str) -> str:
    return f"{source}{_LINK_SEPARATOR}{destination}"


def parse_link(name: str) -> tuple[str, str]:
    source, _, destination = name.rpartition(_LINK_SEPARATOR)
    return source, destination


def compute_network_shares(
    node_sites: Mapping[str, str],
    node_hosts: Mapping[str, str],
    senders: Collection[str],
    links: Collection[str],
) -> dict[str, float]:
    """Return the part of each sender's and link's traffic that goes to another host.

    Senders divide theirs evenly among their site's servers. Those without any are omitted.
    """
    hosts = {name: node_hosts.get(name.replace("relay:", "worker:")) for name in node_sites}
    shares: dict[str, float] = {}
    crossings: dict[str, list[bool]] = {sender: [] for sender in senders}
    for link in links:
        source, server = parse_link(link)
        site_senders = [name for name in senders if f"site:{node_sites[name]}" == source]
        if site_senders and source == f"site:{node_sites.get(server)}":
            for name in site_senders:
                crossings[name].append(hosts[name] != hosts[server])
            shares[link] = statistics.fmean(crossings[name][-1] for name in site_senders)
        elif site_senders:
            shares[link] = float(any(hosts[name] != hosts.get(server) for name in site_senders))
    return shares | {name: statistics.fmean(items) for name, items in crossings.items() if items}


def count_overflows(counters: TransportCounters) -> tuple[int, int]:
    """Return the datagrams that the receive buffer dropped, and all that reached it."""
    overflow_count = counters.socket_overflow_count
    return overflow_count, overflow_count + counters.received_datagram_count


def count_lost_datagrams(counters: TransportCounters) -> tuple[int, int]:
    """Return the sent datagrams that never arrived, and all that acknowledgments cover."""
    lost_count = sum(counters.lost_datagrams_by_site.values())
    return lost_count, lost_count + sum(counters.acknowledged_datagrams_by_site.values())


def _create_history_series() -> StepSeries:
    return StepSeries(_MIN_BUCKET_WIDTH, 128)


class DeliverySeries(msgspec.Struct):
    """Rows hold (failed count, total count), except in `script_times`."""

    links: StepSeries
    """Gradient chunks lost on first transmission, by source site and destination server."""
    sockets: StepSeries
    """Datagrams dropped by a full receive buffer, by node, spread over the counters' steps."""
    worker_chunks: StepSeries
    """Gradient chunks that were retransmitted or missing from their receipt, by worker or relay."""
    worker_steps: StepSeries
    """Skipped steps, by worker."""
    script_times: StepSeries = msgspec.field(default_factory=_create_history_series)
    """(milliseconds in the script, step count) by worker."""
    sent_datagrams: StepSeries = msgspec.field(default_factory=_create_history_series)
    """Datagrams that never arrived, by worker or relay, spread over the counters' steps."""


def create_delivery_history() -> DeliverySeries:
    return DeliverySeries(*(_create_history_series() for _ in range(6)))


def create_recent_delivery() -> DeliverySeries:
    return DeliverySeries(*(StepSeries(_MIN_BUCKET_WIDTH, 12, is_sliding=True) for _ in range(6)))
