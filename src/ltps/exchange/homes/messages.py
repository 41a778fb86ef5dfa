"""The ordered messages between servers that move rows. The rows travel as `RowsSent` payloads."""

from ltps.exchange.wire.messages import RoutingMessage
from ltps.exchange.wire.payloads import Keys, Struct


class MovesAnnounced(RoutingMessage, frozen=True):
    """An owner sends one for each version, with the rows in the receiver's slots."""

    step: int
    """The first that the new homes serve. In the first step, they hold the rows already."""
    known_step: int
    """The sender announces no further move up to this step."""
    keys: Keys
    homes: bytes
    shard_size: float
    """The mean bytes of the sender's shards; infinite if its memory is nearly full."""


class LateRows(Struct, frozen=True):
    origin_step: int
    keys: Keys
    values: bytes


class LateRowsForwarded(RoutingMessage, frozen=True):
    """Gradients that reached the previous owner of rows after they had left."""

    move_step: int
    parts: list[LateRows]
    forwarded_step: int
    """No gradient of an earlier step follows."""


class StepRequested(RoutingMessage, frozen=True):
    """The sender closes `step` without a due worker, and may need rows to complete it."""

    step: int
