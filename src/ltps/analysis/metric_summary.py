"""What was logged about the model: metrics, notices and the sizes of dynamic tables."""

import msgspec

from ltps.analysis.series import StepSeries, create_timeline
from ltps.logs.table_events import DynamicTableChanged, ModelNotice
from ltps.logs.training_events import MetricsLogged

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
    notices: list[ModelNotice] = []
    """The distinct ones of the current launch."""
    table_row_counts: dict[str, dict[int, tuple[float, int]]] = {}
    """The latest time and row count, by dynamic table and shard."""

    def add_notice(self, event: ModelNotice) -> None:
        if event not in self.notices and len(self.notices) < MAX_NOTICE_COUNT:
            self.notices.append(event)

    def add_table_change(self, event: DynamicTableChanged, time: float) -> None:
        shards, entry = self.table_row_counts.setdefault(event.table, {}), (time, event.row_count)
        shards[event.shard] = max(shards.get(event.shard, entry), entry)

    def add_metrics(self, event: MetricsLogged) -> None:
        if event.source == "evaluation":
            self.evaluations.setdefault(event.step, {}).update(event.values)
            if len(self.evaluations) > MAX_EVALUATION_COUNT:
                for step in sorted(self.evaluations)[1:-1:2]:
                    del self.evaluations[step]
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
