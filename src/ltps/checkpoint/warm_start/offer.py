"""A launcher's answer to the coordinator's search for a warm start."""

import msgspec

from ltps.checkpoint.format import CheckpointId, ParentRun


class WarmStartOffer(msgspec.Struct, frozen=True):
    """What one host has at the configured path."""

    has_path: bool = True
    fingerprint: str | None = None
    """Equal for copies of one file, and for the checkpoints of one job; None if unreadable."""
    content_id: str | None = None
    """The digest of a whole file, or the step of a checkpoint."""
    version: CheckpointId = CheckpointId(0, 0)
    error: str | None = None
    """Why this host cannot serve the warm start."""
    is_fatal: bool = False
    """Whether `error` stops the job, whatever the other hosts have."""
    is_ready: bool = False
    """Whether the host has matched the model, and serves the patches."""
    has_failed: bool = False
    """Whether this host knows that the source's job failed at `version`."""
    parent: ParentRun | None = None
