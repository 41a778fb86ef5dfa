"""How much of each link's and each worker's gradient arrived, over the steps."""

import msgspec

from ltps.analysis.series import StepSeries

_LINK_SEPARATOR = " -> "
_MIN_BUCKET_WIDTH = 5


def format_link(source: str, destination: str) -> str:
    return f"{source}{_LINK_SEPARATOR}{destination}"


def parse_link(name: str) -> tuple[str, str]:
    source, _, destination = name.rpartition(_LINK_SEPARATOR)
    return source, destination


class DeliverySeries(msgspec.Struct):
    """Every row holds (failed count, total count)."""

    links: StepSeries
    """Gradient chunks lost on first transmission, by source site and destination server."""
    sockets: StepSeries
    """Datagrams dropped by a full receive buffer, by node, spread over the counters' steps."""
    worker_chunks: StepSeries
    """Gradient chunks that were retransmitted or missing from their receipt, by worker."""
    worker_steps: StepSeries
    """Skipped steps, by worker."""


def create_delivery_history() -> DeliverySeries:
    return DeliverySeries(*(StepSeries(_MIN_BUCKET_WIDTH, 128) for _ in range(4)))


def create_recent_delivery() -> DeliverySeries:
    return DeliverySeries(*(StepSeries(_MIN_BUCKET_WIDTH, 12, is_sliding=True) for _ in range(4)))
