"""The messages that copy the weights and the state of the optimizers that workers run."""

from ltps.exchange.assignment import OptimizerSnapshot
from ltps.link.interfaces import Message


class OptimizerSnapshotRequested(Message, frozen=True):
    """Asks the server of shard 0 for a snapshot. It forwards this to workers if it has none."""

    generation: int
    version: int
    source_index: int | None = None
    """The worker to ask first."""
    final_checksum: int | None = None
    """Of the sender's weights after the job's end. It needs only weights, and only others."""


class OptimizerSnapshotProvided(Message, frozen=True):
    request: OptimizerSnapshotRequested
    snapshot: OptimizerSnapshot | None
    """None if the requester needs none, or if it is not available."""
    is_available: bool = True
