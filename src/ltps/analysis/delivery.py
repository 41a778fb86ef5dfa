"""How much of each link's and each worker's gradient arrived, over the steps."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from ltps.analysis.series import StepSeries
from ltps.logs.link_events import TransportCounters

_LINK_SEPARATOR = " -> "
_MIN_BUCKET_WIDTH = 5
_MIN_CHUNK_COUNT = 1e-6

HostLookup = Callable[[str, list[int]], list[str | None]]
"""Returns the host of a node in each of the given steps."""


def format_link(source: str, destination: str) -> str:
    return f"{source}{_LINK_SEPARATOR}{destination}"


def parse_link(name: str) -> tuple[str, str]:
    source, _, destination = name.rpartition(_LINK_SEPARATOR)
    return source, destination


def compute_network_shares(
    node_sites: Mapping[str, str],
    list_hosts: HostLookup,
    senders: Collection[str],
    delivery: "DeliverySeries",
    series: StepSeries,
) -> dict[str, NDArray[np.float64]]:
    """Return the part of each sender's and link's traffic that goes to another host.

    It has one value per bucket of `series`, since nodes and shards move. A sender divides its
    traffic among its site's servers as the whole site does, and so each server's sums are a part of
    its site's links. Those without any traffic are omitted.
    """
    buckets = [range(step, step + series.bucket_width - 1) for step in series.get_first_steps()]
    middle_steps = [(bucket.start + bucket.stop) // 2 for bucket in buckets]
    host_indexes: dict[str | None, int] = defaultdict(itertools.count().__next__)

    @functools.cache
    def get_hosts(node: str) -> NDArray[np.int64]:
        hosts = list_hosts(node.replace("relay:", "worker:"), middle_steps)
        return np.array([host_indexes[host] for host in hosts], np.int64)

    def count_chunks(rows: StepSeries, link: str) -> NDArray[np.float64]:
        return np.array([sum(row[1] for row in rows.select_values(link, item)) for item in buckets])

    def compute_remote_share(
        node: str, weights: dict[str, NDArray[np.float64]]
    ) -> NDArray[np.float64]:
        is_remote = np.array(list(map(get_hosts, weights))) != get_hosts(node)
        totals = np.array(list(weights.values()))
        return np.round((totals * is_remote).sum(axis=0) / totals.sum(axis=0), 3)

    shares: dict[str, NDArray[np.float64]] = {}
    chunk_counts: dict[str, dict[str, NDArray[np.float64]]] = defaultdict(dict)
    aggregated_counts: dict[str, NDArray[np.float64]] = {}
    for link in delivery.links.get_names():
        source, server = parse_link(link)
        site_senders = [name for name in senders if f"site:{node_sites[name]}" == source]
        is_local = source == f"site:{node_sites.get(server)}"
        if site_senders:
            crossings = np.array(list(map(get_hosts, site_senders))) != get_hosts(server)
            shares[link] = crossings.mean(axis=0) if is_local else crossings.any(axis=0) * 1.0
        if is_local:
            aggregated_counts[link] = count_chunks(delivery.aggregated_chunks, link)
            counts = np.maximum(count_chunks(delivery.links, link) - aggregated_counts[link], 0)
            # The addend divides the traffic evenly in a bucket that no server has logged.
            chunk_counts[node_sites[server]][server] = counts + _MIN_CHUNK_COUNT
    for link, counts in aggregated_counts.items():
        server = parse_link(link)[1]
        others = dict(chunk_counts[node_sites[server]])
        direct_counts = others.pop(server)
        if others and link in shares:
            remote_counts = (
                shares[link] * direct_counts + compute_remote_share(server, others) * counts
            )
            shares[link] = np.round(remote_counts / (direct_counts + counts), 3)
    for name in senders:
        if by_server := chunk_counts.get(node_sites[name]):
            shares[name] = compute_remote_share(name, by_server)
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
    """Gradient chunks lost on first transmission, by worker or relay."""
    worker_steps: StepSeries
    """Skipped steps, by worker."""
    script_times: StepSeries = msgspec.field(default_factory=_create_history_series)
    """(milliseconds in the script, step count) by worker."""
    sent_datagrams: StepSeries = msgspec.field(default_factory=_create_history_series)
    """Datagrams that never arrived, by worker or relay, spread over the counters' steps."""
    aggregated_chunks: StepSeries = msgspec.field(default_factory=_create_history_series)
    """(0, count) by link within a site: the part of `links` that its aggregators have sent."""


def create_delivery_history() -> DeliverySeries:
    return DeliverySeries(*(_create_history_series() for _ in range(7)))


def create_recent_delivery() -> DeliverySeries:
    return DeliverySeries(*(StepSeries(_MIN_BUCKET_WIDTH, 12, is_sliding=True) for _ in range(7)))
