"""The messages that select the best checkpoint; see coordinator/best_checkpoint.py."""

from ltps.checkpoint.format import CheckpointId
from ltps.checkpoint.score import Score
from ltps.link.interfaces import Message


class SnapshotAccepted(Message, frozen=True):
    """A server's shards will be saved at `score.step`, whatever the workers push from now on."""

    generation: int
    score: Score


class CheckpointsPinned(Message, frozen=True):
    """Replaces the range of checkpoints that the stores retain for a launcher's evaluation."""

    first_step: int
    stop_step: int | None
    """None while the launcher does not know which checkpoint is being evaluated."""

    def includes(self, step: int) -> bool:
        return self.first_step <= step and (self.stop_step is None or step < self.stop_step)


class CheckpointScored(Message, frozen=True):
    """A launcher's best result of `job.evaluation_script`."""

    score: Score
    history_id: str | None
    """Of the run and branch that an earlier launch's result belongs to; see `format_branch_id`."""


class BestChanged(Message, frozen=True):
    score: Score
    history_id: str
    is_abandoned: bool = False
    """Whether a later generation may have saved another checkpoint of the same step."""
    checkpoint_id: CheckpointId | None = None
    is_outdated: bool = False
    """See BestRecord."""


class BestRescored(Message, frozen=True):
    """Replaces an outdated score, even by a worse one."""

    score: Score


BestMessage = SnapshotAccepted | CheckpointsPinned | CheckpointScored | BestRescored
