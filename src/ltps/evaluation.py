"""The interface of `job.evaluation_script`, which runs in its own process on saved checkpoints."""

from ltps.checkpoint.evaluated_checkpoint import (
    Checkpoint,
    get_current_checkpoint,
    set_current_checkpoint,
)


def open_checkpoint() -> Checkpoint:
    """Return the checkpoint that this process evaluates."""
    if (checkpoint := get_current_checkpoint()) is None:  # The script runs under plain `python`.
        from ltps.launcher.foreground import open_given_checkpoint

        set_current_checkpoint(checkpoint := open_given_checkpoint())
    return checkpoint
