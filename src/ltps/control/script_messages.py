"""The messages by which scripts end the job early, report activity and average metrics."""

from ltps.link.interfaces import Message


class FinishRequested(Message, frozen=True):
    """No worker is to start `step` or a later one. The coordinator forwards it to all workers."""

    step: int
    reason: str


class ScriptActive(Message, frozen=True):
    """The sender stays in one step, but its script has been computing since the last report."""


class MetricsOffered(Message, frozen=True):
    offer_id: int
    """Unique within the job."""
    generation: int
    step: int
    """The version of the parameters that the metrics describe."""
    values: dict[str, float]
    weight: float
    is_rejoining: bool
    """Whether the sender was restarted, and has trained no step before `step` since."""


class AveragingStarted(Message, frozen=True):
    generation: int
    step: int


class AveragingDeclined(Message, frozen=True):
    """The sender cannot make an offer before the workers that have made one continue."""

    generation: int
    step: int
    is_rejoining: bool


class MetricsAveraged(Message, frozen=True):
    """A worker repeats its latest one to each new leader, for the workers that it did not reach."""

    offer_ids: frozenset[int]
    values: dict[str, float]


ScriptRequest = (
    FinishRequested | ScriptActive | MetricsOffered | AveragingDeclined | MetricsAveraged
)
