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


class BatchesSkipped(Event, tag="batches_skipped"):
    """A restarted worker skipped the batches of the `step_count` steps of its absence."""

    first_step: int
    step_count: int
