"""Events of training and evaluation scripts."""

from typing import Literal

from ltps.logs.base import Event


class StepCountEstimated(Event, tag="step_count_estimated"):
    """The step at which a worker expects its data to end."""

    step_count: int


class ScriptFailed(Event, tag="script_failed"):
    """A training or evaluation script raised an exception, possibly after the job finished."""

    reason: str
    traceback: str | None = None
    """None for SystemExit."""


class MetricsLogged(Event, tag="metrics"):
    """Slices are named "metric/slice", as in "ndcg/site:a". Non-finite values become null."""

    step: int
    source: Literal["training", "evaluation"]
    values: dict[str, float | None]


class OverlapMeasured(Event, tag="overlap_measured"):
    """Covers a worker's steps since its previous such event. Only a model with tables has it."""

    step_count: int
    split_step_count: int
    overlap_ms: float
    """The total time in which it computed weight gradients after sending its rows."""
    obstacles: list[str]
    """Why weight gradients were computed earlier, in any of those steps."""


class BatchesSkipped(Event, tag="batches_skipped"):
    """A restarted worker skipped the batches of the `step_count` steps of its absence.

    StepsSkipped counts those of a lagging worker. The two never overlap.
    """

    first_step: int
    step_count: int
    generation: int | None = None
    partition: int | None = None


class IdleStep(Event, tag="idle_step"):
    """The worker's next `worker_step` has no batch: it waits for others in `average_metrics`."""

    generation: int
    step: int


class BatchExpired(Event, tag="batch_expired"):
    """A silent worker's gradient arrived beyond the staleness bound, so its batch is skipped.

    Only releases up to 0.4 log it.
    """

    generation: int
    step: int


class DataEnded(Event, tag="data_ended"):
    """A worker pushes neither `step` nor any later step of the generation."""

    generation: int
    step: int
    script_ms: float = 0.0
    """The time since its last push, less its waits, during which the shards expected `step`."""


class PartitionEnded(Event, tag="partition_ended"):
    """`load_batch` has a batch of `partition` for `step - 1`, and none for `step`."""

    partition: int
    step: int


class BatchMissing(Event, tag="batch_missing"):
    """`load_batch` raised StopIteration. A substitute then trains its own batch of `step`."""

    partition: int
    step: int


class FirstBatchesRead(Event, tag="first_batches_read"):
    """The CRC of the first three batches that a script takes from a source, the last in `step`."""

    partition: int
    step: int
    crc: int
    is_index_batch: bool
    """Whether a batch is only an integer or a vector of them."""


class PositionRestoring(Event, tag="position_restoring"):
    """A worker starts to return to `batch_index` of its pass, or to that step of a function."""

    batch_index: int
    is_replay: bool
    """Whether it reads all earlier batches again."""


class PositionRestored(Event, tag="position_restored"):
    loaded_batch_count: int
    duration_ms: float


class ReadersChanged(Event, tag="readers_changed"):
    """The coordinator's view of the unfinished partitions, until the generation's next such event.

    A generation starts with none absent. While training waits, a higher `step` is logged too.
    """

    generation: int
    step: int
    """The lowest shard version, as of the latest heartbeats."""
    absent: dict[str, list[int]]
    """By site: the partitions whose own worker is absent. Each costs one batch per step."""
    unread: dict[str, list[int]]
    """By site: those of `absent` that no live worker can read under `data.scope`."""
    is_waiting: bool
    """Whether training waits: `unread` exceeds `sync.loss_limit`, or includes a whole site."""
    scope: str | None = None
    """`data.scope`, unless the script's data source restricts it to "worker"."""


class ReadersAwaited(Event, tag="readers_awaited"):
    """A wait for readers has kept a worker from starting its next step."""

    generation: int
    duration_ms: float
    inherited_ms: float = 0.0
    """The part of `duration_ms` before a new leader decided on an earlier leader's order."""
