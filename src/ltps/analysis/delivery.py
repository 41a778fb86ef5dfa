"""How much of each link's and each worker's gradient arrived, over the steps."""

import statistics
from collections import defaultdict
from collections.abc import Collection, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from ltps.analysis.series import StepSeries
from ltps.logs.link_events import TransportCounters

_LINK_SEPARATOR = " -> "
_MIN_BUCKET_WIDTH = 5
_MIN_CHUNK_COUNT = 1e-6


def format_link(source: str, destination: str) -> str:
    return f"{source}{_LINK_SEPARATOR}{destination}"


def parse_link(name: str) -> tuple[str, str]:
    source, _, destination = name.rpartition(_LINK_SEPARATOR)
    return source, destination


def compute_network_shares(
    node_sites: Mapping[str, str],
    node_hosts: Mapping[str, str],
    senders: Collection[str],
    links: StepSeries,
    series: StepSeries,
) -> dict[str, NDArray[np.float64]]:
    """Return the part of each sender's and link's traffic that goes to another host.

    It has one value per bucket of `series`, since shards and aggregators move. A sender divides its
    traffic among its site's servers as the whole site does. Those without any are omitted.
    """
    hosts = {name: node_hosts.get(name.replace("relay:", "worker:")) for name in node_sites}
    buckets = [range(step, step + series.bucket_width - 1) for step in series.get_first_steps()]
    shares: dict[str, NDArray[np.float64]] = {}
    chunk_counts: dict[str, dict[str, NDArray[np.float64]]] = defaultdict(dict)
    for link in links.get_names():
        source, server = parse_link(link)
        site_senders = [name for name in senders if f"site:{node_sites[name]}" == source]
        crossings = [hosts[name] != hosts.get(server) for name in site_senders]
        is_local = source == f"site:{node_sites.get(server)}"
        if crossings:
            share = statistics.fmean(crossings) if is_local else float(any(crossings))
            shares[link] = np.full(len(buckets), share)
        if is_local:
            counts = [sum(row[1] for row in links.select_values(link, item)) for item in buckets]
            # The addend divides the traffic evenly in a bucket that no server has logged.
            chunk_counts[node_sites[server]][server] = np.array(counts) + _MIN_CHUNK_COUNT
    for name in senders:
        if by_server := chunk_counts.get(node_sites[name]):
            remote = [hosts[name] != hosts[server] for server in by_server]
            totals = np.array(list(by_server.values()))
            shares[name] = (totals[remote].sum(axis=0) / totals.sum(axis=0)).round(3)
    return shares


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
