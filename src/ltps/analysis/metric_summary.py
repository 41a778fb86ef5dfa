"""What was logged about the model: metrics, notices and the sizes of dynamic tables."""

import math

import msgspec

from ltps.analysis.series import StepSeries, create_timeline
from ltps.checkpoint.score import Score
from ltps.logs.table_events import DynamicTableChanged, ModelNotice
from ltps.logs.training_events import MetricsLogged
from ltps.logs.unsaved_buffers import parse_unsaved_buffers_step

MAX_METRIC_NAME_COUNT = 256
MAX_EVALUATION_COUNT = 1000
MAX_NOTICE_COUNT = 100


class MetricSummary(msgspec.Struct):
    training_metric_names: set[str] = set()
    training_timeline: StepSeries = msgspec.field(default_factory=create_timeline)
    """(sum, count) by metric name."""
    latest_training_metrics: dict[str, tuple[int, float, int]] = {}
    """(step, sum over workers, worker count) by metric name."""
    evaluations: dict[int, dict[str, float | None]] = {}
    evaluation_times: dict[int, float] = {}
    """Of the latest values of each step."""
    scores_superseded_time: float = 0.0
    script_change_times: dict[int, float] = {}
    """Of the training script, by the step of the best checkpoint at that time."""
    notices: list[ModelNotice] = []
    """The distinct ones of the current launch, and earlier ones whose harm is in the model."""
    counts_before_launch: tuple[int, int] = (0, 0)
    """Of the notices and of the saved checkpoints."""
    table_row_counts: dict[str, dict[int, tuple[float, int]]] = {}
    """The latest time and row count, by dynamic table and shard."""

    def add_notice(self, event: ModelNotice) -> None:
        """Of the notices of unsaved buffers, keep the highest step's, even beyond the limit."""
        if (step := parse_unsaved_buffers_step(event.message)) is not None:
            for index, notice in enumerate(self.notices):
                if (earlier_step := parse_unsaved_buffers_step(notice.message)) is not None:
                    self.notices[index] = event if step > earlier_step else notice
                    return
            self.notices.append(event)
        elif event not in self.notices and len(self.notices) < MAX_NOTICE_COUNT:
            self.notices.append(event)

    def discard_notices(self, checkpoint_count: int) -> None:
        """End a launch. Its harm stays in the model if it has saved a checkpoint."""
        notice_count, earlier_checkpoint_count = self.counts_before_launch
        has_saved = checkpoint_count > earlier_checkpoint_count
        notices = self.notices if has_saved else self.notices[:notice_count]
        self.notices = [item for item in notices if item.may_harm_model and not item.is_recomputed]
        self.counts_before_launch = len(self.notices), checkpoint_count

    def add_table_change(self, event: DynamicTableChanged, time: float) -> None:
        shards, entry = self.table_row_counts.setdefault(event.table, {}), (time, event.row_count)
        shards[event.shard] = max(shards.get(event.shard, entry), entry)

    def list_comparable_evaluations(self) -> list[tuple[int, dict[str, float | None]]]:
        """Return those of the current evaluation script, by step."""
        return [
            (step, values)
            for step, values in sorted(self.evaluations.items())
            if self.evaluation_times.get(step, 0.0) >= self.scores_superseded_time
        ]

    def has_compared_scripts(self, best: Score, name: str) -> bool:
        """Return whether a changed training script has reported `name` against the best score."""
        change_time = self.script_change_times.get(best.step, math.inf)
        values = {
            step: metrics[name]
            for step, metrics in self.evaluations.items()
            if name in metrics and self.evaluation_times.get(step, 0.0) >= change_time
        }
        return bool(values) and values.get(best.step) != best.metrics.get(name)

    def add_metrics(self, event: MetricsLogged, time: float) -> None:
        if event.source == "evaluation":
            values = self.evaluations.setdefault(event.step, {})
            is_latest = time >= self.evaluation_times.get(event.step, 0.0)
            values.update(event.values if is_latest else event.values | values)
            if is_latest:
                self.evaluation_times[event.step] = time
            if len(self.evaluations) > MAX_EVALUATION_COUNT:
                for step in sorted(self.evaluations)[1:-1:2]:
                    del self.evaluations[step]
                    self.evaluation_times.pop(step, None)
            return
        for name, value in event.values.items():
            if len(self.training_metric_names) < MAX_METRIC_NAME_COUNT:
                self.training_metric_names.add(name)
            if value is None or name not in self.training_metric_names:
                continue
            self.training_timeline.add_pair(event.step, name, value, 1)
            step, total, count = self.latest_training_metrics.get(name, (-1, 0.0, 0))
            if event.step > step:
                self.latest_training_metrics[name] = (event.step, value, 1)
            elif event.step == step:
                self.latest_training_metrics[name] = (step, total + value, count + 1)
