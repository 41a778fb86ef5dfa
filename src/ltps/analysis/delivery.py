"""How much of each link's and each worker's gradient arrived, over the steps."""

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
