"""Excess loss, slow paths and full links, from two consecutive `transport_counters`."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from ltps.analysis.verification.history import ProcessLog
from ltps.analysis.verification.loss_statistics import (
    ExcessLoss,
    describe_excess_loss,
)
from ltps.logs.link_events import TransportCounters

MAX_RTT_DEADLINE_FRACTION = 0.125
"""A step that repairs loss on two hops needs about eight round trips."""
MAX_ROUND_TRIP_COUNT = 16
"""Of a step on a slow path."""
MAX_QUEUE_DEADLINE_FRACTION = 0.25
MAX_RATE_LIMITED_FRACTION = 0.8
"""Of the elapsed time."""
MAX_RATE_LIMITED_DEADLINE_FRACTION = 0.5
"""Of the deadline, in a mean step."""


class PathFault(NamedTuple):
    observer: str
    description: str
    duration_ms: float
    """The longest delay that it explains."""


class Overflow(NamedTuple):
    """Datagrams that one process's receive buffer dropped, which ltps must prevent."""

    steps: range
    dropped_count: int
    fraction: float


class SentLoss(NamedTuple):
    sender: str
    site: str
    steps: range
    lost_count: int
    sent_count: int
    outage_counts: tuple[tuple[str, int], ...]
    """Each peer's probes of an outage, which are no evidence of loss at any other time."""

    def measure_excess(self, overflows: Iterable[Overflow], sites: Mapping[str, str]) -> ExcessLoss:
        """`overflows` are those in `site`. What they can account for is not the network's loss.

        `sites` has the site of each node with a log. Any other peer may be in `site`.
        """
        counts = (n for peer, n in self.outage_counts if sites.get(peer, self.site) == self.site)
        outage_count = min(sum(counts), self.lost_count)
        count = outage_count + sum(
            min(item.dropped_count, item.fraction * (self.sent_count - outage_count))
            for item in overflows
            if item.steps.start < self.steps.stop and self.steps.start < item.steps.stop
        )
        path = f"from {self.sender} to site:{self.site}"
        return describe_excess_loss(self.lost_count - count, self.sent_count - count, path)


def find_overflow(
    previous: TransportCounters, counters: TransportCounters, steps: range
) -> Overflow | None:
    count = counters.socket_overflow_count - previous.socket_overflow_count
    received_count = counters.received_datagram_count - previous.received_datagram_count
    return Overflow(steps, count, count / (count + received_count)) if count > 0 else None


def iterate_excess_losses(
    log: ProcessLog,
    previous: TransportCounters,
    counters: TransportCounters,
    outage_counts: Counter[str],
    steps: range,
) -> Iterator[SentLoss]:
    """Compare two consecutive counter events. Unlike `step_closed`, they cover the pull side."""
    for site, total_lost in counters.lost_datagrams_by_site.items():
        lost = max(total_lost - previous.lost_datagrams_by_site.get(site, 0), 0)
        sent = lost + counters.acknowledged_datagrams_by_site.get(site, 0)
        sent -= previous.acknowledged_datagrams_by_site.get(site, 0)
        if describe_excess_loss(lost, sent, site).fraction:
            yield SentLoss(log.node, site, steps, lost, sent, tuple(outage_counts.items()))


def find_path_fault(
    log: ProcessLog,
    previous_time: float,
    previous: TransportCounters,
    counters: TransportCounters,
    deadline_ms: float,
    step_count: int,
) -> PathFault | None:
    limited_s = counters.rate_limited_s - previous.rate_limited_s
    duration_ms = MAX_ROUND_TRIP_COUNT * counters.max_rtt_ms + 1000 * limited_s
    if counters.max_rtt_ms > MAX_RTT_DEADLINE_FRACTION * deadline_ms:
        text = f"slow path: {log.node} measured a round trip of {counters.max_rtt_ms:.0f} ms"
        return PathFault(log.node, text, duration_ms)
    max_limited_s = min(
        MAX_RATE_LIMITED_FRACTION * (log.header.monotonic - previous_time),
        MAX_RATE_LIMITED_DEADLINE_FRACTION * step_count * deadline_ms / 1000,
    )
    if limited_s > max(max_limited_s, deadline_ms / 1000):
        text = f"insufficient bandwidth: {log.node} waited {limited_s:.1f} s for a full link"
        return PathFault(log.node, text, duration_ms)
    # The pacer needs many round trips to follow a link that has become slower.
    if (queue_ms := counters.max_queue_delay_ms) > MAX_QUEUE_DEADLINE_FRACTION * deadline_ms:
        text = f"insufficient bandwidth: datagrams of {log.node} queued for {queue_ms:.0f} ms"
        return PathFault(log.node, text, queue_ms + 1000 * limited_s)
    return None
