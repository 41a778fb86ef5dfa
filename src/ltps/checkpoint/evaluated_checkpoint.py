"""What `job.evaluation_script` receives from `ltps.evaluation.open_checkpoint`."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import SupportsFloat

from ltps.config.schema import JobConfig
from ltps.logs.base import EventSink
from ltps.logs.training_events import MetricsLogged

_MAX_REASON_LENGTH = 300


@dataclass(frozen=True)
class Checkpoint:
    step: int
    path: Path
    """A safetensors file with the model's state_dict."""
    config: JobConfig
    _events: EventSink
    metrics: dict[str, float] = field(default_factory=dict)
    """What `log_metrics` has recorded."""
    _request_finish: Callable[[str], None] = lambda reason: None
    _report_metrics: Callable[[dict[str, float]], None] = lambda metrics: None

    def log_metrics(self, values: Mapping[str, SupportsFloat]) -> None:
        """Record held-out metrics. A slice is named "metric/slice", as in "ndcg/site:a"."""
        floats = {name: float(value) for name, value in values.items()}
        self.metrics.update(floats)
        self._events.emit(MetricsLogged(self.step, "evaluation", dict(floats)))
        self._report_metrics(self.metrics)

    def stop_job(self, reason: str = "early stopping") -> None:
        """Let the job finish after the steps in progress: saved, exported, with exit code 0."""
        self._request_finish(describe_stop("job.evaluation_script", reason))


def describe_stop(caller: str, reason: object) -> str:
    return f"stopped by {caller} ({str(reason)[:_MAX_REASON_LENGTH]!r})"


_current_checkpoint: Checkpoint | None = None


def set_current_checkpoint(checkpoint: Checkpoint) -> None:
    global _current_checkpoint
    _current_checkpoint = checkpoint


def get_current_checkpoint() -> Checkpoint | None:
    return _current_checkpoint
