"""Checks that one generation trains each batch once, with equal weight, and lacks no partition."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from ltps.config.schema import JobConfig
from ltps.link.interfaces import Peer
from ltps.simulation.workload import CountingWorkload

WEIGHT_TOLERANCE = 0.05


@dataclass(frozen=True, eq=False)
class Batch:
    """One computation of a gradient."""

    worker: Peer
    partition: int
    step: int


class BatchOracle:
    """Reports each kind of violation once, because it usually repeats in every step."""

    def __init__(
        self,
        config: JobConfig,
        workload: CountingWorkload,
        worker_sites: dict[int, str],
        counts: Counter[str],
        report_violation: Callable[[str], None],
    ) -> None:
        self._config = config
        self._workload = workload
        self._worker_sites = worker_sites
        self._counts = counts
        self._report_violation = report_violation
        self._reported_kinds: set[str] = set()
        self._trained: dict[int, dict[int, Batch]] = {}
        """By step and partition."""
        self._read_steps: dict[object, int] = {}
        """The newest step that a worker began, by reader group."""
        self._shard_steps: dict[int, int] = {}
        self._first_step = math.inf
        sync = config.sync
        min_fraction = 1 - sync.loss_limit
        self._max_weight = (1 + WEIGHT_TOLERANCE) / min_fraction if min_fraction else math.inf
        # A restarted worker is fenced from the staleness_bound + 1 steps after its predecessor's.
        self._max_unread_step_count = 2 * (sync.staleness_bound + 2)

    def _get_reader_group(self, index: int) -> object:
        """Return a key that a partition shares with exactly the workers that can read it."""
        site = self._worker_sites.get(index, index)
        return {"global": None, "site": site, "worker": index}[self._workload.data_scope]

    def record_read(self, worker: Peer, step: int) -> None:
        group = self._get_reader_group(worker.index)
        self._read_steps[group] = max(self._read_steps.get(group, step), step)

    def check_increment(self, batch: Batch, change: float) -> None:
        """Check an applied part of `batch`, whose gradient of -1 changed a value by `change`."""
        name = f"the batch of partition {batch.partition} and step {batch.step}"
        batches = self._trained.setdefault(batch.step, {})
        self._counts["trained_batches"] += batch.partition not in batches
        if (first := batches.setdefault(batch.partition, batch)) is not batch:
            self._report_once(
                "duplicate", f"{name} was trained by {first.worker.name} and {batch.worker.name}"
            )
        weight = change * self._config.cluster.worker_count
        if weight > self._max_weight:
            self._report_once(
                "weight", f"{name} has weight {weight:.3g}, expected at most {self._max_weight:.3g}"
            )

    def check_closed_step(self, shard: int, step: int) -> None:
        cluster, sync = self._config.cluster, self._config.sync
        self._first_step = min(self._first_step, step)
        self._shard_steps[shard] = step
        if len(self._shard_steps) == cluster.shard_count:
            self._trained.pop(min(self._shard_steps.values()) - sync.staleness_bound - 1, None)
        stop_steps = self._workload.options.stop_steps
        unread_partitions = [
            partition
            for partition in range(cluster.worker_count)
            if not (stop_steps and stop_steps[partition] <= step)
            and step - self._read_steps.get(self._get_reader_group(partition), self._first_step - 1)
            > self._max_unread_step_count
        ]
        if len(unread_partitions) > sync.loss_limit * cluster.worker_count:
            self._report_once(
                "unread",
                f"shard {shard} applied step {step} although no batch of partitions "
                f"{unread_partitions} had a reader for over {self._max_unread_step_count} steps",
            )

    def _report_once(self, kind: str, description: str) -> None:
        if kind not in self._reported_kinds:
            self._reported_kinds.add(kind)
            self._report_violation(description)
