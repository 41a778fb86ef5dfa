"""How much of the workers' computation ran after their row gradients had left, and what it hid."""

import msgspec

from ltps.logs.exchange_events import StepClosed
from ltps.logs.training_events import OverlapMeasured

_MAX_OBSTACLE_COUNT = 5


class OverlapSummary(msgspec.Struct):
    """Sums over the workers' and the shards' events."""

    step_count: int = 0
    split_step_count: int = 0
    overlap_ms: float = 0.0
    staged_step_count: int = 0
    row_lead_ms: float = 0.0
    obstacles: list[str] = []

    def add_event(self, event: OverlapMeasured) -> None:
        self.step_count += event.step_count
        self.split_step_count += event.split_step_count
        self.overlap_ms += event.overlap_ms
        self.obstacles = list(dict.fromkeys(self.obstacles + event.obstacles))[:_MAX_OBSTACLE_COUNT]

    def add_closed_step(self, event: StepClosed) -> None:
        if event.hop == "shard" and event.dense_stage_ms is not None:
            self.staged_step_count += 1
            self.row_lead_ms += event.dense_stage_ms

    def describe_overlap(self, compute_ms: float) -> str | None:
        """Return None for a model without tables, whose workers log no such event."""
        if not self.step_count:
            return None
        text = "no computation ran after the row gradients were sent"
        if self.split_step_count:
            text = (
                f"{self.overlap_ms / self.split_step_count:.1f} of {compute_ms:.1f} ms of "
                "computation ran after the row gradients were sent, in "
                f"{self.split_step_count / self.step_count:.0%} of the steps"
            )
        if self.staged_step_count:
            lead_ms = self.row_lead_ms / self.staged_step_count
            text += f". The shards applied the rows {lead_ms:.1f} ms before the dense gradients"
        return f"{text} ({'; '.join(self.obstacles)})" if self.obstacles else text
