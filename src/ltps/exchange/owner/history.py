"""What an owner knows besides its shards' state, and passes to the owners of the next routing."""

import msgspec

from ltps.exchange.owner.clipping import ClippingHistory
from ltps.exchange.wire.payloads import Array, StepSummary


class OwnerHistory(msgspec.Struct, frozen=True):
    hyperparameters: bytes
    """As in `Description`."""
    clipping: ClippingHistory
    averaged_norm: tuple[int, float] | None
    absent_steps: dict[int, int]
    """By worker index: follows the last step in which any of its processes was due."""
    summary: StepSummary | None = None


class PendingRows(msgspec.Struct, frozen=True, array_like=True):
    """A summed gradient of `origin_step`, which a later version of a shard still lacks."""

    origin_step: int
    bucket: int
    segment: int
    ids: Array
    values: Array


class VersionHistory(msgspec.Struct, array_like=True):
    """What a rewind to one version of a shard needs besides its state."""

    owner: OwnerHistory
    pending_rows: list[PendingRows] = msgspec.field(default_factory=list)
    is_complete: bool = False
    """Whether no further gradient of an earlier step can arrive."""
    has_new_worker: bool = False
    """Whether a worker's process starts with this step, so that no rewind can precede it."""
