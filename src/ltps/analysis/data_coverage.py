"""How many of each partition's and each site's batches were trained and skipped."""

import bisect
import itertools
import math

import msgspec

from ltps.analysis.series import StepSet, divide_or_zero
from ltps.analysis.text import format_names
from ltps.logs.exchange_events import WorkerDropped
from ltps.logs.training_events import BatchesSkipped, ReadersChanged

MAX_HEALTHY_SKIPPED_FRACTION = 0.05
"""Of all batches, and of a site's or a partition's beyond those of the most complete one."""


def _count_steps_from(ranges: list[tuple[int, int, int]], first_steps: dict[int, int]) -> int:
    """Like `StepSet.count_steps_from`, for ranges of a generation, first step and stop step."""
    return sum(
        max(0, stop - max(first, first_steps.get(generation, stop)))
        for generation, first, stop in ranges
    )


class PartitionCounts(msgspec.Struct, array_like=True):
    site: str = ""
    trained_count: int = 0
    lag_count: int = 0
    """Batches that its worker skipped because it lagged."""
    restart_count: int = 0
    """Batches that its worker skipped after restarts. Logs of the first release have only this."""
    absences: list[tuple[int, int, int]] = []
    """Disjoint ranges of steps without its worker: the generation, first step and stop step."""
    displaced_count: int = 0
    """Its worker's batches of other partitions, minus other workers' batches of this one."""
    last_pushes: dict[str, tuple[int, int, int]] = {}
    """By incarnation, the latest range of consecutive steps that its worker has pushed."""
    displaced_steps: StepSet = msgspec.field(default_factory=StepSet)
    substituted_steps: StepSet = msgspec.field(default_factory=StepSet)
    """The steps of the two terms of `displaced_count`."""
    restart_ranges: list[tuple[int, int, int]] = []
    """Those of `restart_count`, like `absences`."""
    earlier_pushes: list[tuple[int, int, int]] = []
    """The ranges that have left `last_pushes`."""
    idle_steps: StepSet = msgspec.field(default_factory=StepSet)
    incarnations: dict[str, str] = {}
    """Of its worker, by peer id."""
    incomplete_steps: dict[str, tuple[int, int]] = {}
    """By peer id of an evicted process: the generation and the first step of the last ones
    that any hop lacks."""
    partial_steps: dict[str, set[int]] = {}
    """By peer id: further steps of that generation of which any hop lacks a part."""
    read_partitions: dict[tuple[int, int], int] = {}
    """By generation and step: the partition of each of `displaced_steps`."""
    missing_steps: set[int] = set()
    """Those for which some worker has found that the partition has no batch."""
    end_steps: dict[int, int] = {}
    """By generation: the first step for which its worker had no data."""
    last_trained_step: int = -1
    batch_count: int = 0
    """The highest end that `load_batch` has shown to any worker; 0 if none."""
    eviction_steps: set[tuple[int, int]] = set()
    """The generation and the step that a hop had open, and lacked, when it dropped the worker."""

    def add_restart(self, event: BatchesSkipped) -> None:
        """Count the new steps. A successor that pushed none repeats a `first_step`."""
        step_count = event.step_count
        if (generation := event.generation) is not None:
            start, stop = event.first_step, event.first_step + step_count
            self.add_absence(generation, start, stop)
            for key, first, last in sorted(self.restart_ranges):
                if key == generation and first <= start < last:
                    start = min(last, stop)
            self.restart_ranges.append((generation, start, stop))
            step_count = stop - start
        self.restart_count += step_count

    def add_idle_step(self, generation: int, step: int) -> None:
        count = self.idle_steps.count
        self.idle_steps.add(generation, step)
        self.trained_count -= self.idle_steps.count - count

    def add_end(self, generation: int, step: int) -> None:
        self.end_steps[generation] = min(step, self.end_steps.get(generation, step))

    def count_steps_without_batch(
        self, ranges: list[tuple[int, int, int]], restored_steps: dict[int, int], max_gap: int
    ) -> int:
        """Count those in `ranges` that no rollback has undone.

        Substitutes take turns with absent workers, so `missing_steps` has gaps below `max_gap`.
        """
        # A substitute's host may lack the data, so only the end of what substitutes read counts.
        missing = {step for step in self.missing_steps if step > self.last_trained_step}
        missing = missing if self.substituted_steps.count else set()
        pairs = itertools.pairwise(sorted(missing))
        gaps = (range(first, last) for first, last in pairs if last - first <= max_gap)
        steps, count = sorted(missing.union(*gaps)), 0
        for generation, first, stop in ranges:
            stop = max(first, min(stop, restored_steps.get(generation, stop)))
            end = max(first, min(stop, self.end_steps.get(generation, stop)))
            if self.batch_count > max(self.last_trained_step, 0):
                end = max(first, min(end, self.batch_count))
            count += stop - end + bisect.bisect_left(steps, end) - bisect.bisect_left(steps, first)
        return count

    def count_displacements_without_batch(self, restored_steps: dict[int, int]) -> int:
        """Count the steps of `read_partitions` past this partition's end that are not undone."""
        return sum(
            self.last_trained_step < self.batch_count <= step < restored_steps.get(key, math.inf)
            for key, step in (self.read_partitions if self.batch_count else ())
        )

    def add_push(self, incarnation: str, generation: int, step: int) -> None:
        previous, first_step = self.last_pushes.get(incarnation), step
        if previous and previous[::2] == (generation, step):
            first_step = previous[1]
        elif previous:
            self.earlier_pushes.append(previous)
        self.last_pushes[incarnation] = generation, first_step, step + 1

    def add_dropped_worker(self, event: WorkerDropped) -> None:
        self.add_absence(event.generation, event.first_step, event.stop_step)
        if event.first_step <= event.stop_step:
            self.eviction_steps.add((event.generation, event.stop_step))
        self.partial_steps.setdefault(event.peer_id, set()).update(event.earlier_steps)
        step = event.generation, event.first_step
        self.incomplete_steps[event.peer_id] = min(
            self.incomplete_steps.get(event.peer_id, step), step
        )

    def discard_incomplete_steps(self, stop_steps: dict[int, int]) -> list[tuple[int, int]]:
        """Remove and return the pushes of evicted processes that any hop has not accepted whole."""
        removed = []
        for peer_id, (generation, first_step) in self.incomplete_steps.items():
            pushes = self.last_pushes.get(incarnation := self.incarnations.get(peer_id, ""))
            if not pushes or pushes[0] != generation:
                continue
            _, start, stop = self.last_pushes.pop(incarnation)
            steps = {*self.partial_steps.get(peer_id, ()), *range(first_step, stop)}
            for step in sorted(steps.intersection(range(start, stop))):
                self.earlier_pushes.append((generation, start, step))
                removed.append((generation, step))
                self.trained_count, start = self.trained_count - 1, step + 1
                self.add_absence(generation, step, min(start, stop_steps.get(generation, 0)))
            self.earlier_pushes.append((generation, start, stop))
        return removed

    def undo_substitution(self, read: "PartitionCounts") -> None:
        """Charge a removed push to `read`, whose batch it was."""
        self.trained_count, read.trained_count = self.trained_count + 1, read.trained_count - 1
        self.displaced_count -= 1
        read.displaced_count += 1

    def discard_recomputed_steps(self, restored_steps: dict[int, int]) -> None:
        self.restart_count -= _count_steps_from(self.restart_ranges, restored_steps)
        displaced_count = self.displaced_steps.count_steps_from(restored_steps)
        displaced_count -= self.substituted_steps.count_steps_from(restored_steps)
        self.displaced_count -= displaced_count
        self.trained_count -= _count_steps_from(self.list_pushes(), restored_steps)
        self.trained_count += displaced_count + self.idle_steps.count_steps_from(restored_steps)
        self.absences = [
            (generation, first, max(first, min(stop, restored_steps.get(generation, stop))))
            for generation, first, stop in self.absences
        ]

    def list_pushes(self) -> list[tuple[int, int, int]]:
        return [*self.earlier_pushes, *self.last_pushes.values()]

    def count_absent_steps(self) -> int:
        """The coordinator dates an absence by the last heartbeat, so it includes pushed steps."""
        pushed_count = sum(
            max(0, min(stop, pushes[2]) - max(first, pushes[1]))
            for generation, first, stop in self.absences
            for pushes in self.list_pushes()
            if pushes[0] == generation
        )
        return sum(stop - first for _, first, stop in self.absences) - pushed_count

    def count_expired_batch(self) -> None:
        self.trained_count = max(self.trained_count - 1, 0)
        self.lag_count += 1

    def add_absence(self, generation: int, first_step: int, stop_step: int) -> None:
        """The coordinator and the worker each know only a part of an absence."""
        if stop_step <= first_step:
            return
        ranges = self.absences
        start = bisect.bisect_left(ranges, (generation, first_step), key=lambda item: item[::2])
        stop = bisect.bisect_right(ranges, (generation, stop_step), key=lambda item: item[:2])
        for _, first, last in ranges[start:stop]:
            first_step, stop_step = min(first_step, first), max(stop_step, last)
        ranges[start:stop] = [(generation, first_step, stop_step)]


class BatchCounts(msgspec.Struct):
    site: str
    partition: int | None
    """None for the total of the site."""
    trained_count: int = 0
    skipped_count: int = 0

    @property
    def skipped_fraction(self) -> float:
        return divide_or_zero(self.skipped_count, self.trained_count + self.skipped_count)


class DataAccount(msgspec.Struct):
    partitions: dict[int, PartitionCounts] = {}
    readers: dict[int, ReadersChanged] = {}
    """The latest event of each generation."""

    def get_partition(self, index: int) -> PartitionCounts:
        return self.partitions.get(index) or self.partitions.setdefault(index, PartitionCounts())

    def add_readers(self, event: ReadersChanged) -> None:
        self._count_absence(event.generation, event.step)
        self.readers[event.generation] = event

    def _count_absence(self, generation: int, stop_step: int) -> None:
        if (event := self.readers.get(generation)) is None:
            return
        for site, indices in event.absent.items():
            for index in indices:
                partition = self.get_partition(index)
                partition.site = site
                partition.add_absence(generation, event.step, stop_step)

    def count_batches(
        self,
        stop_steps: dict[int, int],
        lost_counts: dict[int, int],
        restored_steps: dict[int, int],
    ) -> list[BatchCounts]:
        """Return the counts by partition, given each generation's end in `stop_steps`.

        `lost_counts` has the steps since the last push of each worker that is still lost.
        `restored_steps` has each generation's first step that a later one has recomputed.
        """
        account = msgspec.convert(msgspec.to_builtins(self), DataAccount)
        for generation, stop_step in stop_steps.items():
            account._count_absence(generation, stop_step)
        for own in account.partitions.values():
            for generation, step in own.eviction_steps:  # A new leader may log only later steps.
                own.add_absence(generation, step, min(step + 1, stop_steps.get(generation, 0)))
            for key in own.discard_incomplete_steps(stop_steps):
                if key in own.read_partitions and key[1] < restored_steps.get(key[0], math.inf):
                    own.undo_substitution(account.partitions[own.read_partitions.pop(key)])
        counts = []
        for index, partition in sorted(account.partitions.items()):
            partition.discard_recomputed_steps(restored_steps)
            restart_excess, absence_excess = (
                partition.count_steps_without_batch(ranges, restored_steps, len(self.partitions))
                for ranges in (partition.restart_ranges, partition.absences)
            )
            absent_count = max(
                partition.restart_count - restart_excess,
                partition.count_absent_steps() - absence_excess,
                lost_counts.get(index, 0),
            )
            displaced_excess = partition.count_displacements_without_batch(restored_steps)
            displaced_count = partition.displaced_count - displaced_excess
            skipped_count = max(0, absent_count + displaced_count) + partition.lag_count
            trained_count = max(0, partition.trained_count)
            counts.append(BatchCounts(partition.site, index, trained_count, skipped_count))
        return counts


def sum_by_site(partitions: list[BatchCounts]) -> list[BatchCounts]:
    sites = {name: BatchCounts(name, None) for name in sorted({p.site for p in partitions})}
    for partition in partitions:
        sites[partition.site].trained_count += partition.trained_count
        sites[partition.site].skipped_count += partition.skipped_count
    return list(sites.values())


def describe_unread_partitions(event: ReadersChanged) -> str:
    sites = [site for site, partitions in event.unread.items() if partitions]
    count = sum(map(len, event.unread.values()))
    return f"{count} partitions in site {format_names(sites)} have no reader"


def describe_uneven_data(partitions: list[BatchCounts]) -> list[str]:
    sites = _select_outliers(sum_by_site(partitions))
    problems = [
        f"the data was uneven: site {site.site} skipped {site.skipped_fraction:.1%} of its batches"
        for site in sites
    ]
    site_names = {site.site for site in sites}
    if outliers := [p for p in _select_outliers(partitions) if p.site not in site_names]:
        problems.append(
            f"the data was uneven: up to {max(p.skipped_fraction for p in outliers):.1%} of the "
            f"batches of partition {format_names(str(p.partition) for p in outliers)} were skipped"
        )
    skipped_count = sum(p.skipped_count for p in partitions)
    total = BatchCounts("", None, sum(p.trained_count for p in partitions), skipped_count)
    if total.skipped_fraction > MAX_HEALTHY_SKIPPED_FRACTION:
        problems.append(
            f"lagging or absent workers skipped {total.skipped_fraction:.1%} of all batches"
        )
    return problems


def _select_outliers(counts: list[BatchCounts]) -> list[BatchCounts]:
    lowest = min((count.skipped_fraction for count in counts), default=0.0)
    return [c for c in counts if c.skipped_fraction > lowest + MAX_HEALTHY_SKIPPED_FRACTION]
