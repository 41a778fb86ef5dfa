"""Checks that one generation trains each batch once, with equal weight, and lacks no partition."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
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
        self._read_partitions: dict[int, set[int]] = defaultdict(set)
        """By step: those of the workers that began it, and those for which they took turns."""
        self._due_workers: dict[int, set[Peer]] = defaultdict(set)
        """By step: the processes that pushed the previous one, or joined for this one."""
        self._evicted_workers: set[Peer] = set()
        """Those that any server has removed. An assignment also lacks a worker before it joins."""
        self._unaggregated_workers: dict[tuple[int, int], set[Peer]] = defaultdict(set)
        """By shard and step: the due workers that their site's aggregator had evicted."""
        self._shard_steps: dict[int, int] = {}
        sync = config.sync
        min_fraction = 1 - sync.loss_limit
        self._max_weight = (1 + WEIGHT_TOLERANCE) / min_fraction if min_fraction else math.inf

    def _get_reader_group(self, index: int) -> object:
        """Return a key that a partition shares with exactly the workers that can read it."""
        site = self._worker_sites.get(index, index)
        return {"global": None, "site": site, "worker": index}[self._workload.data_scope]

    def record_read(self, step: int, partitions: Iterable[int]) -> None:
        self._read_partitions[step].update(partitions)

    def record_due_worker(self, worker: Peer, step: int) -> None:
        self._due_workers[step].add(worker)

    def record_evictions(self, workers: set[Peer]) -> None:
        self._evicted_workers |= workers

    def record_aggregation(self, shard: int, step: int, site: str, members: list[Peer]) -> None:
        """An aggregator of `site` can learn of an eviction before the shard's server does."""
        due = {worker for worker in self._due_workers.get(step, ()) if worker.site == site}
        if evicted := due.difference(members) & self._evicted_workers:
            self._unaggregated_workers[shard, step] |= evicted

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

    def check_closed_step(self, shard: int, step: int, members: list[Peer]) -> None:
        """`members` are the workers that the shard's server has not evicted."""
        cluster, sync = self._config.cluster, self._config.sync
        evicted = self._unaggregated_workers.pop((shard, step), ())
        self._check_readers(shard, step, [worker for worker in members if worker not in evicted])
        self._shard_steps[shard] = step
        if len(self._shard_steps) == cluster.shard_count:
            for by_step in self._trained, self._read_partitions, self._due_workers:
                by_step.pop(min(self._shard_steps.values()) - sync.staleness_bound - 1, None)

    def _check_readers(self, shard: int, step: int, members: list[Peer]) -> None:
        if step not in self._read_partitions:
            return
        count, stop_steps = self._config.cluster.worker_count, self._workload.options.stop_steps
        due = self._due_workers[step]
        read = self._read_partitions[step] | {worker.index for worker in due}
        # A lost worker may have begun the step with any partition that it can read.
        lost = due.difference(members) & self._evicted_workers
        groups = {self._get_reader_group(worker.index) for worker in lost}
        unread = [
            partition
            for partition in range(count)
            if partition not in read
            and self._get_reader_group(partition) not in groups
            and not (stop_steps and stop_steps[partition] <= step)
        ]
        if len(unread) > self._config.sync.loss_limit * count:
            self._report_once(
                "unread",
                f"shard {shard} applied step {step} although partitions {unread} had no reader",
            )

    def _report_once(self, kind: str, description: str) -> None:
        if kind not in self._reported_kinds:
            self._reported_kinds.add(kind)
            self._report_violation(description)
