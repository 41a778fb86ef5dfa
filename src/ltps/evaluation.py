"""The interface of `job.evaluation_script`, which runs in its own process on saved checkpoints."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import SupportsFloat

from ltps.config.schema import JobConfig
from ltps.logs.base import EventSink
from ltps.logs.training_events import MetricsLogged


@dataclass(frozen=True)
class Checkpoint:
    step: int
    path: Path
    """A safetensors file with the model's state_dict."""
    config: JobConfig
    _events: EventSink

    def log_metrics(self, values: Mapping[str, SupportsFloat]) -> None:
        """Record held-out metrics. A slice is named "metric/slice", as in "ndcg/site:a"."""
        floats: dict[str, float | None] = {name: float(value) for name, value in values.items()}
        self._events.emit(MetricsLogged(self.step, "evaluation", floats))


_current_checkpoint: Checkpoint | None = None


def set_current_checkpoint(checkpoint: Checkpoint) -> None:
    global _current_checkpoint
    _current_checkpoint = checkpoint


def open_checkpoint() -> Checkpoint:
    """Return the checkpoint that this process evaluates."""
    if _current_checkpoint is None:
        raise RuntimeError("this script must be started by ltps, as job.evaluation_script")
    return _current_checkpoint
