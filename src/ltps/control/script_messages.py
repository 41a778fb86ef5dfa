"""The messages by which scripts end the job early, report activity and pool metrics."""

from typing import Literal

from ltps.control.tensor_sums import EncodedArrays
from ltps.link.interfaces import Message

LoopProgress = tuple[int, float]
"""A worker's epoch, and the batches that it has taken in that; infinite after its loop."""
ScriptPhase = Literal["before_loops", "in_step", "between_steps"]
"""A step's record precedes the calls "in_step", and follows the others of that step."""
LAST_ITERATION = 2.0**62
"""Stands for the batch count in the last iteration of an epoch, whatever its length."""


class FinishRequested(Message, frozen=True):
    """No worker is to start `step` or a later one. The coordinator forwards it to all workers."""

    step: int
    reason: str
    generation: int = 0
    """Of the script's call, which a rollback below `step` undoes; 0 if none does."""


class FinishConfirmed(Message, frozen=True):
    """Every worker has a FinishRequested, so none trains on without the receiver."""

    generation: int


class BuffersRequested(Message, frozen=True):
    """Asks worker `index` for its buffers. The coordinator forwards it, and the reply."""

    generation: int
    step: int
    index: int


class BuffersProvided(Message, frozen=True):
    request: BuffersRequested
    buffers: bytes | None
    """None unless the worker has trained the step before `request.step`."""


class FinalBuffersRequested(Message, frozen=True):
    """Asks the server of shard 0 for the buffers of the finished job's checkpoint at `step`."""

    step: int


class FinalBuffersProvided(Message, frozen=True):
    buffers: bytes


class RenormalizationRequested(Message, frozen=True):
    """Asks the server of `shard` to apply a table's `max_norm` to rows that get no gradient."""

    generation: int
    request_id: int
    shard: int
    segment: int
    ids: bytes
    """Unique, as int64."""


class RenormalizationEnded(Message, frozen=True):
    request_id: int
    is_applied: bool
    """False if the shard is moving, so that the request must be repeated."""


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
    progress: LoopProgress | None
    is_repeated: bool
    """Whether the sender has made this offer before an idle step."""
    position: LoopProgress | None = None
    """`progress`, or else that as of the sender's latest batch."""
    arrays: EncodedArrays | None = None
    """Those of `sum_tensors`, whose offer has no `values`."""
    phase: ScriptPhase = "between_steps"
    call_index: int = 0
    """Among the offers of the sender's process."""

    @property
    def is_barrier(self) -> bool:
        return not self.values and self.arrays is None

    def get_names(self) -> set[str]:
        return {*self.values, *(self.arrays or ())}


class AveragingStarted(Message, frozen=True):
    generation: int
    step: int
    barrier: LoopProgress | None = None
    """Of offers without values, which wait only until the other workers have reached it."""


class AveragingDeclined(Message, frozen=True):
    """The sender cannot make an offer before the workers that have made one continue."""

    generation: int
    step: int
    progress: LoopProgress | None
    """As of the sender's latest batch; None if its script has ended its loops."""
    has_pushed: bool
    """False if the sender does not train `step`."""


class MetricsAveraged(Message, frozen=True):
    """A worker repeats its latest one to each new leader, for the workers that it did not reach."""

    offer_ids: frozenset[int]
    values: dict[str, float] | None
    """None if the offers are to be repeated after an idle step, which other workers need."""
    validator_indexes: frozenset[int] = frozenset()
    """The workers that have reported `checkpoint.best_metric` so far."""
    first_valid_step: int = 0
    """The means before it have turned out to lack one of them."""
    sums: EncodedArrays | str | None = None
    """Of the offers' `arrays`, or why they have none."""


ScriptRequest = (
    FinishRequested
    | BuffersRequested
    | BuffersProvided
    | ScriptActive
    | MetricsOffered
    | AveragingDeclined
    | MetricsAveraged
)
