"""Detection of silent bias: links, sites and workers whose applied share stays below their peers'.

A row is an outlier in a window of step buckets if its failed fraction exceeds that of the best
third of the rows by MIN_EXCESS, by MIN_Z_SCORE standard errors, and in most of the buckets.
Uniform loss and uniform bursts raise the reference too, so they produce no outlier.
"""

import functools
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from ltps.analysis.delivery import (
    DeliverySeries,
    HostLookup,
    compute_network_shares,
    format_link,
    parse_link,
)
from ltps.analysis.series import StepSeries, divide_or_zero
from ltps.analysis.text import format_clock_time
from ltps.analysis.verification.loss_statistics import PROMISED_LOSS_FRACTION

MIN_EXCESS = 0.04
"""Above the 1-3% by which ordinary inter-site links differ from links within a site."""
MIN_Z_SCORE = 7.0
"""High because a night evaluates millions of windows; see journal/silent-bias.md."""
MIN_PERSISTENCE = 0.75
MIN_WINDOW_BUCKET_COUNT = 8
MIN_OVERFLOW_SHARE = 0.01
"""Of a link's excess loss. The kernel counts up to 64 coalesced datagrams as one overflow."""
MIN_DATAGRAM_LOSS_SHARE = 0.25
"""Of a worker's excess chunk loss. Its datagrams include small ones, which a full queue spares."""
MIN_SLOW_EXCESS_FRACTION = 0.25
MIN_SLOW_EXCESS_MS = 20.0
"""A worker is slow if its script time exceeds the median worker's by both."""

BiasCause = Literal["network_loss", "socket_overflow", "slow_worker"]
_Shares = Mapping[str, NDArray[np.float64]]
"""By row name and bucket."""


class BiasFinding(msgspec.Struct):
    subject: str
    """A link ("site:c -> server:2"), a pair of sites, a site, a server, a relay or a worker."""
    cause: BiasCause
    applied_share: float
    """The share that arrived on first transmission, or the share of steps that was computed."""
    peer_share: float
    first_step: int
    last_step: int
    times: list[float] = []
    """The Unix times of those two steps."""

    def format_message(self) -> str:
        share, peer_share = f"{self.applied_share:.1%}", f"{self.peer_share:.1%}"
        if self.cause == "slow_worker":
            effect = f"computed only {share} of its steps in time"
        else:
            verb = "received" if self.subject.startswith("server:") else "delivered"
            effect = f"{verb} only {share} of its gradient chunks"
        times = f", from {' to '.join(map(format_clock_time, self.times))}" if self.times else ""
        return (
            f"{self.subject} {effect} (peers: {peer_share}) in steps "
            f"{self.first_step}-{self.last_step}: {self.cause.replace('_', ' ')}{times}"
        )


@dataclass
class _Outlier:
    name: str
    failed_count: float
    total_count: float
    peer_fraction: float
    steps: range

    @property
    def excess_count(self) -> float:
        return self.failed_count - self.peer_fraction * self.total_count

    @property
    def excess_fraction(self) -> float:
        return self.excess_count / self.total_count


def detect_bias(
    series: DeliverySeries,
    node_sites: Mapping[str, str],
    list_hosts: HostLookup,
    senders: Collection[str],
    step_count: int,
) -> list[BiasFinding]:
    """Return the findings, worst first. Each names the narrowest subject that explains the loss.

    `senders` are the relays, and the workers that have no relay.
    """
    slow_workers = _find_outliers(series.worker_steps)
    slow_names = {worker.name for worker in slow_workers}
    link_names = series.links.get_names()
    get_shares = functools.partial(compute_network_shares, node_sites, list_hosts, senders, series)
    sender_shares = get_shares(series.worker_chunks)
    lossy_workers = _find_loss_outliers(series.worker_chunks, senders, sender_shares)
    links = _find_link_outliers(series.links, link_names, node_sites, get_shares(series.links))
    groups: dict[tuple[str, BiasCause], list[_Outlier]] = defaultdict(list)

    site_sizes = Counter(site for name, site in node_sites.items() if name.startswith("worker:"))
    for worker in slow_workers:
        site = node_sites[worker.name]
        slow_count = sum(node_sites[name] == site for name in slow_names)
        is_site_wide = slow_count == site_sizes[site] > 1
        groups[f"site:{site}" if is_site_wide else worker.name, "slow_worker"].append(worker)

    # A full socket drops its senders' chunks unevenly, so it can explain one worker's loss.
    overflow_counts: dict[str, float] = defaultdict(float)
    for link in [link for link in links if _is_socket_overflow(series.sockets, link)]:
        source, destination = parse_link(link.name)
        groups[destination, "socket_overflow"].append(link)
        overflow_counts[source] += link.excess_count
        links.remove(link)
    lossy_workers = [
        worker
        for worker in lossy_workers
        if worker.excess_count > overflow_counts[f"site:{node_sites[worker.name]}"]
    ]

    @functools.cache
    def compute_usual_script_ms(steps: range) -> float:
        times = [series.script_times.get_ratio(name, steps) for name in node_sites]
        return statistics.median_low([time for time in times if time] or [0])

    def is_slow(name: str, steps: range) -> bool:
        usual_ms = compute_usual_script_ms(steps)
        excess_ms = series.script_times.get_ratio(name, steps) - usual_ms
        return excess_ms > max(MIN_SLOW_EXCESS_MS, MIN_SLOW_EXCESS_FRACTION * usual_ms)

    # A lossy link raises the loss of its site's workers, and a lossy worker that of its links.
    for site in sorted({node_sites[worker.name] for worker in lossy_workers}):
        site_workers = [name for name in senders if node_sites[name] == site]
        workers = _select_individual_outliers(series.worker_chunks, lossy_workers, site_workers)
        # Releases up to 0.4 count the chunks of a late message as lost too.
        late_workers = [
            worker
            for worker in lossy_workers
            if node_sites[worker.name] == site
            and (worker.name in slow_names or is_slow(worker.name, worker.steps))
            and not _has_lost_datagrams(series.sent_datagrams, worker, site_workers)
        ]
        workers += [worker for worker in late_workers if worker not in workers]
        for worker in workers:
            if worker not in late_workers:
                if _has_lost_datagrams(series.sent_datagrams, worker, site_workers) is not False:
                    groups[worker.name, "network_loss"].append(worker)
            elif worker.name not in slow_names:
                groups[worker.name, "slow_worker"].append(worker)
        if explained := sum(worker.excess_fraction for worker in workers) / len(site_workers):
            links = [
                link
                for link in links
                if parse_link(link.name)[0] != f"site:{site}"
                or link.excess_fraction >= explained + max(MIN_EXCESS, explained / 2)
            ]

    endpoint_sizes = Counter(end for name in link_names for end in parse_link(name))
    outlier_counts = Counter(end for link in links for end in parse_link(link.name))
    routes = {name: _get_route(name, node_sites) for name in link_names}
    endpoint_sizes.update(routes.values())
    outlier_counts.update(routes[link.name] for link in links)
    for link in links:
        source, destination = parse_link(link.name)
        end = max(source, destination, key=lambda end: outlier_counts[end] / endpoint_sizes[end])
        shared = [
            subject
            for subject in (end, routes[link.name])
            if outlier_counts[subject] > max(1, endpoint_sizes[subject] / 2)
        ]
        groups[shared[0] if shared else link.name, "network_loss"].append(link)

    findings = [_merge_outliers(*key, outliers, step_count) for key, outliers in groups.items()]
    return sorted(findings, key=lambda finding: finding.applied_share)


def _get_route(link: str, node_sites: Mapping[str, str]) -> str:
    source, server = parse_link(link)
    return format_link(source, f"site:{node_sites.get(server)}")


def _is_socket_overflow(sockets: StepSeries, link: _Outlier) -> bool:
    """Return whether the destination's socket overflowed during most of the link's loss."""
    server = parse_link(link.name)[1]
    # In a running job, the loss may be more recent than the server's last counters.
    samples = sockets.select_values(server, link.steps) or sockets.select_last_value(server)
    fraction = statistics.median([divide_or_zero(*sample) for sample in samples] or [0])
    return fraction >= MIN_OVERFLOW_SHARE * link.excess_fraction


def _has_lost_datagrams(
    datagrams: StepSeries, worker: _Outlier, site_workers: list[str]
) -> bool | None:
    """Return whether acknowledgments confirm the worker's loss, or None if the logs have none."""
    fractions = {
        name: datagrams.get_ratio(name, worker.steps)
        for name in site_workers
        if any(total_count for _, total_count in datagrams.select_values(name, worker.steps))
    }
    if (fraction := fractions.pop(worker.name, None)) is None or not fractions:
        return None
    excess_fraction = fraction - statistics.median_low(fractions.values())
    return excess_fraction >= MIN_DATAGRAM_LOSS_SHARE * worker.excess_fraction


def _select_individual_outliers(
    series: StepSeries, outliers: list[_Outlier], site_workers: list[str]
) -> list[_Outlier]:
    """Return the outliers in `site_workers` that also stand out from that site's median."""

    @functools.cache
    def compute_median(steps: range) -> float:
        return statistics.median_low(series.get_ratio(name, steps) for name in site_workers)

    return [
        outlier
        for outlier in outliers
        if outlier.name in site_workers
        and series.get_ratio(outlier.name, outlier.steps) - compute_median(outlier.steps)
        >= outlier.excess_fraction / 2
    ]


def _merge_outliers(
    subject: str, cause: BiasCause, outliers: list[_Outlier], step_count: int
) -> BiasFinding:
    total_count = sum(outlier.total_count for outlier in outliers)
    failed_count = sum(outlier.failed_count for outlier in outliers)
    excess_count = sum(outlier.excess_count for outlier in outliers)
    first_step = min(outlier.steps.start for outlier in outliers)
    stop_step = max(outlier.steps.stop for outlier in outliers)
    return BiasFinding(
        subject,
        cause,
        applied_share=1 - failed_count / total_count,
        peer_share=min(1.0, 1 - (failed_count - excess_count) / total_count),
        first_step=first_step,
        last_step=(min(stop_step, step_count) if step_count > first_step else stop_step) - 1,
    )


def _find_link_outliers(
    series: StepSeries, names: list[str], node_sites: Mapping[str, str], shares: _Shares
) -> list[_Outlier]:
    """If every site sends to other sites, loss that all those links share favors no site."""
    outliers = _find_loss_outliers(series, names, shares)
    ends = {name: parse_link(name) for name in names}
    inter_site = {n for n in names if ends[n][0] != f"site:{node_sites.get(ends[n][1])}"}
    if not outliers or {ends[n][0] for n in inter_site} != {ends[n][0] for n in names}:
        return outliers
    local_outliers = [outlier for outlier in outliers if outlier.name not in inter_site]
    return local_outliers + _find_outliers(series, inter_site)


def _find_loss_outliers(
    series: StepSeries, names: Collection[str], shares: _Shares
) -> list[_Outlier]:
    """Traffic within a host is no reference for the network's loss, so both are compared apart."""
    local = {name: (shares[name] == 0).astype(float) for name in names if name in shares}
    local_names = {name for name, mask in local.items() if mask.any()}
    remote_names = {name for name in names if name not in shares or shares[name].any()}
    found = _find_outliers(series, local_names, local) + _find_outliers(
        series, remote_names, shares
    )
    # The only row that crosses the network has no peer, so it is held to the promised loss.
    has_no_peer = sum(1 - mask for mask in local.values()) == 1
    if np.any(has_no_peer):
        masks = {
            name: np.broadcast_to(has_no_peer, mask.shape) * 1.0 for name, mask in local.items()
        }
        allowed = {name: PROMISED_LOSS_FRACTION * shares[name] for name in local}
        found_names = {outlier.name for outlier in found}
        solitary = _find_outliers(series, local, masks, allowed)
        found += [outlier for outlier in solitary if outlier.name not in found_names]
    return found


def _find_outliers(
    series: StepSeries,
    selection: Collection[str] | None = None,
    shares: _Shares | None = None,
    allowed: _Shares | None = None,
) -> list[_Outlier]:
    """`shares` are the parts of each row's total that can fail, and `allowed` those that may."""
    names, array = series.to_array(selection)
    if len(names) < 2 or not array[..., 0].any():
        return []
    failed, total = array[..., 0], array[..., 1]
    if shares:
        factors = np.array([shares.get(name, np.ones(total.shape[1])) for name in names])
        failed = failed * (factors > 0)
        total = np.maximum(total * factors, failed)
    excess = failed
    if allowed:
        excess = np.maximum(failed - np.array([allowed[name] for name in names]) * total, 0)
    is_flagged = np.zeros(failed.shape, bool)
    peer_failed = np.zeros(failed.shape)
    for window in _iterate_windows(failed.shape[1]):
        is_outlier, peer_fractions = _test_window(excess[:, window], total[:, window])
        is_flagged[:, window] |= is_outlier
        np.copyto(peer_failed[:, window], peer_fractions * total[:, window], where=is_outlier)

    first_steps = np.array(series.get_first_steps())
    outliers = []
    for row in np.flatnonzero(is_flagged.any(axis=1)):
        mask = is_flagged[row]
        steps, total_count = first_steps[mask], float(total[row, mask].sum())
        outliers.append(
            _Outlier(
                names[row],
                float(failed[row, mask].sum()),
                total_count,
                float(peer_failed[row, mask].sum()) / total_count,
                range(steps[0], steps[-1] + series.bucket_width),
            )
        )
    return outliers


def _iterate_windows(bucket_count: int) -> Iterator[slice]:
    """Yield overlapping windows of doubling size, the last of which covers all buckets."""
    if bucket_count < MIN_WINDOW_BUCKET_COUNT:
        return
    size = MIN_WINDOW_BUCKET_COUNT
    while size < bucket_count:
        for stop in range(bucket_count, size - 1, -size // 4):
            yield slice(stop - size, stop)
        size *= 2
    yield slice(0, bucket_count)


def _test_window(
    failed: NDArray[np.float64], total: NDArray[np.float64]
) -> tuple[NDArray[np.bool_], NDArray[np.float64]]:
    """Return the outliers' affected buckets, and the reference fraction of each bucket."""
    bucket_count = failed.shape[1]
    row_totals = np.maximum(total.sum(axis=1), 1)
    fractions = failed.sum(axis=1) / row_totals
    active_rows = np.flatnonzero((total > 0).mean(axis=1) >= MIN_PERSISTENCE)
    peers = active_rows[np.argsort(fractions[active_rows])][: -(-len(active_rows) // 3)]
    peer_totals = np.maximum(total[peers].sum(axis=0), 1)
    peer_fractions = failed[peers].sum(axis=0) / peer_totals

    excess_counts = failed - peer_fractions * total
    excess = excess_counts.sum(axis=1) / row_totals
    pooled = np.clip(fractions - excess / 2, 0, 1)
    binomial_variance = pooled * (1 - pooled) * (1 / row_totals + 1 / peer_totals.sum())
    # Burst loss is correlated, so the variance between buckets can exceed the binomial one.
    residuals = excess_counts - excess[:, None] * total
    batch_variance = (residuals**2).sum(axis=1) / row_totals**2 * bucket_count / (bucket_count - 1)
    typical_variance = np.median(batch_variance[active_rows]) if len(active_rows) else 0.0
    variance = np.maximum(np.maximum(binomial_variance, batch_variance), typical_variance)

    is_elevated = excess_counts > np.maximum(MIN_EXCESS / 2, excess[:, None] / 3) * total
    is_elevated &= total > 0
    is_outlier = (excess >= np.maximum(MIN_EXCESS, MIN_Z_SCORE * np.sqrt(variance))) & (
        is_elevated.mean(axis=1) >= MIN_PERSISTENCE
    )
    is_after_first = np.logical_or.accumulate(is_elevated, axis=1)
    is_before_last = np.logical_or.accumulate(is_elevated[:, ::-1], axis=1)[:, ::-1]
    return is_outlier[:, None] & is_after_first & is_before_last, peer_fractions
