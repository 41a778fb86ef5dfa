"""What an owner knows besides its shards' state, and passes to the owners of the next routing."""

import msgspec

from ltps.exchange.owner.clipping import ClippingHistory
from ltps.exchange.wire.payloads import StepSummary


class OwnerHistory(msgspec.Struct, frozen=True):
    hyperparameters: bytes
    """As in `Description`."""
    clipping: ClippingHistory
    averaged_norm: tuple[int, float] | None
    absent_steps: dict[int, int]
    """By worker index: follows the last step in which any of its processes was due."""
    summary: StepSummary | None = None
