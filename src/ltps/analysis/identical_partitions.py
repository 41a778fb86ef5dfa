"""Finds workers that read the same batches, as they do without a DistributedSampler."""

from collections import defaultdict

import msgspec

from ltps.analysis.text import format_names
from ltps.logs.training_events import FirstBatchesRead, MetricsLogged

_MAX_STEP_COUNT = 16


class PartitionFingerprints(msgspec.Struct):
    batches: dict[int, dict[int, FirstBatchesRead]] = {}
    """By step and partition, for the lowest steps."""
    first_losses: dict[int, float | None] = {}
    """By partition: the loss of step 0."""

    def add_batches(self, event: FirstBatchesRead) -> None:
        self.batches.setdefault(event.step, {})[event.partition] = event
        if len(self.batches) > _MAX_STEP_COUNT:
            del self.batches[max(self.batches)]

    def add_metrics(self, partition: int, event: MetricsLogged) -> None:
        if event.step == 0 and event.source == "training" and "loss" in event.values:
            self.first_losses[partition] = event.values["loss"]

    def describe_identical_partitions(self) -> list[str]:
        """Equal indices may select each worker's own data, so they count only with equal losses."""
        groups: dict[tuple[int, int, float | None], list[int]] = defaultdict(list)
        for step, events in self.batches.items():
            for partition, event in events.items():
                if not event.is_index_batch:
                    groups[step, event.crc, None].append(partition)
                elif (loss := self.first_losses.get(partition)) is not None:
                    groups[step, event.crc, loss].append(partition)
        partitions = sorted({item for group in groups.values() if group[1:] for item in group})
        if not partitions:
            return []
        return [
            f"workers {format_names(map(str, partitions))} read identical batches, so those were "
            "trained more than once: give each worker its own partition, as a DistributedSampler "
            "with num_replicas=trainer.worker_count and rank=trainer.worker_index does"
        ]
