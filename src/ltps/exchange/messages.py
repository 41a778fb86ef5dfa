"""Reliable messages between a client (a worker or an aggregator) and its next hop."""

from ltps.link.interfaces import DataPlaneMessage


class Subscribe(DataPlaneMessage, frozen=True):
    """Requests the current dense parameters and every later version."""


class Subscribed(DataPlaneMessage, frozen=True):
    first_step: int
    """The lowest step that a rejoining worker may push."""
    first_absent_step: int
    """No earlier incarnation of the worker contributed this or a later step of the generation."""


class Join(DataPlaneMessage, frozen=True):
    """A rejoining worker starts at `first_step`; earlier steps may close without any worker."""

    first_step: int


class Leave(DataPlaneMessage, frozen=True):
    """The worker pushes no step at or above `stop_step`."""

    stop_step: int


class EndMarker(DataPlaneMessage, frozen=True):
    """Follows the chunks of a gradient message."""

    step: int
    hyperparameters: bytes
    """MessagePack; empty if no worker contributed."""
    segments: list[int]
    """The segments that have a gradient on any shard."""
    is_flush: bool
    """No message follows to carry a residual, so the receiver must obtain every chunk."""
    worker_count: int = 1
    missing_fraction: float = 0.0
    """What an aggregator missed of its workers' messages."""
    discarded_fraction: float = 0.0
    """The moving average of what this sender and its sources discarded."""
    chunk_count: int = 0


class RetransmitRequest(DataPlaneMessage, frozen=True):
    step: int
    chunk_indices: list[int]


class Receipt(DataPlaneMessage, frozen=True):
    """The final bitmap of a sealed message's accepted chunks."""

    step: int
    bitmap: bytes
    joined_step: int
    """Above `step` for a late message."""


class RowRequest(DataPlaneMessage, frozen=True):
    request_id: int
    segment: int
    minimum_version: int
    delta_size: int
    deltas: bytes
    """Differences between ascending block ids, as little-endian integers of `delta_size` bytes."""
