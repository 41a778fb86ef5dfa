"""The messages by which scripts end the job early, average metrics and select a checkpoint."""

from ltps.link.interfaces import Message


class FinishRequested(Message, frozen=True):
    """No worker is to start `step` or a later one. The coordinator forwards it to all workers."""

    step: int
    reason: str


class MetricsOffered(Message, frozen=True):
    number: int
    """Counts the sender's offers."""
    generation: int
    step: int
    """The version of the parameters that the metrics describe."""
    values: dict[str, float]
    weight: float


class AveragingStarted(Message, frozen=True):
    number: int
    generation: int
    step: int


class AveragingDeclined(Message, frozen=True):
    """The sender cannot make an offer before the workers that have made one continue."""

    number: int


class CheckpointScored(Message, frozen=True):
    """Asks a launcher to keep the checkpoint at `step` if `values` make it the best."""

    number: int
    step: int
    values: dict[str, float]


class ScoreHandled(Message, frozen=True):
    number: int


class MetricsAveraged(Message, frozen=True):
    number: int
    """Of the receiver's offer."""
    values: dict[str, float]


ScriptRequest = FinishRequested | MetricsOffered | AveragingDeclined | ScoreHandled
