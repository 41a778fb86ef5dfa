"""Keeps the workers that report `checkpoint.best_metric` in the run's record, for a resume."""

from msgspec.structs import astuple

from ltps.checkpoint.format import compute_checksum
from ltps.checkpoint.records import ValidatorRecord
from ltps.coordinator.cluster import Cluster


class Validators:
    def __init__(self, cluster: Cluster) -> None:
        self.indexes: set[int] = set()
        self.first_valid_step = 0
        """The means before it have turned out to lack one of `indexes`, so none may pass."""
        self.added_indexes = range(0)
        """Workers that this launch has added. They may join its first mean."""
        self._cluster = cluster
        self._merged: ValidatorRecord | None = None

    def invalidate_means(self, stop_step: int) -> None:
        self.first_valid_step = max(self.first_valid_step, stop_step)

    def synchronize_record(self) -> None:
        """Merge the record's workers with those that this leader has seen, in both directions."""
        cluster, catalog = self._cluster, self._cluster.catalog
        if not (cluster.run.is_accepted or cluster.membership.has_job_started):
            return  # The launch may yet discard the run, or change its inputs.
        if (stored := catalog.run.validators) is not self._merged and stored:
            self._merge_record(stored)
        if self.indexes and catalog.has_committed:
            worker_count = cluster.config.cluster.worker_count - len(self.added_indexes)
            current = worker_count, sorted(self.indexes), self.first_valid_step
            if not stored or stored is not self._merged or current != astuple(stored)[1:]:
                self._merged = ValidatorRecord(self._compute_digest(), *current)
                catalog.update_run(validators=self._merged)

    def _merge_record(self, stored: ValidatorRecord) -> None:
        worker_count = self._cluster.config.cluster.worker_count
        is_same_script = stored.input_digest == self._compute_digest()
        best = self._cluster.catalog.run.best
        if is_same_script or (best and best.manifest.checkpoint_id.step < stored.first_valid_step):
            self.invalidate_means(stored.first_valid_step)
        if is_same_script:
            self.indexes.update(index for index in stored.indexes if index < worker_count)
            self.added_indexes = range(stored.worker_count, worker_count)

    def _compute_digest(self) -> str:
        inputs = sorted(self._cluster.catalog.run.inputs.items())
        text = ascii((self._cluster.config.checkpoint.best_metric, inputs))
        return compute_checksum([text.encode()])[:16]
