"""Checks a history against the five promises."""

import functools
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from tests.promises.history import NEVER, History
from tests.promises.record import DENSE_ROW_COUNT, TABLE_ROW_COUNT, WINDOW_STEP_COUNT
from tests.support.jobs import Settings


@dataclass
class PromiseChecker:
    history: History
    settings: Settings
    saved_steps: list[tuple[float, int]]
    """The monotonic time and `saved_step` of each `ltps status` call."""
    shard_sites: dict[tuple[int, int], str]
    """By generation and shard."""
    site_counts: dict[tuple[int, str, int, str, int], dict]
    """What receivers logged, by generation, source site, shard, hop and step."""
    empty_steps: list[tuple[int, int, int]]
    """The generation, shard and step of each step that closed without a worker."""

    def __post_init__(self) -> None:
        self.bound = self.settings.get("sync.staleness_bound", 4)
        self.loss_limit = self.settings.get("sync.loss_limit", 0.125)
        self.defers_rows = self.bound > 0 and all(
            self.settings.get(f"sync.{key}", True)
            for key in ("defer_rows", "aggregation", "pipeline_depth")
        )
        self.is_fp32 = self.settings.get("transport.encoding") == "fp32"
        self.shard_count = self.settings["cluster.shard_count"]
        windows = np.arange(self.history.step_count)[:, None] // WINDOW_STEP_COUNT
        rows = [windows * count + np.arange(count) for count in (TABLE_ROW_COUNT, DENSE_ROW_COUNT)]
        self.shards = Layout(ModelSpec([], []), self.shard_count).locate_rows(np.hstack(rows))[0]
        """Indexed by origin step and row."""

    def find_violations(self) -> list[str]:
        self.unrounded = list(self.history.checkpoints)
        if self.is_fp32 and not self.settings.get("sync.extrapolation", True):
            self.unrounded += self.history.reads
        self.history.decode_elements(self.unrounded)
        # A step without workers keeps the learning rate, so its values decode as an earlier step's.
        self.latest_steps = self.history.applied_steps.copy()
        for generation, shard, step in sorted(self.empty_steps):
            steps = self.latest_steps[generation]
            steps[(steps == step - 1) & (self.shards == shard)[:, None]] = step
        return [
            *self.check_at_most_once(),
            *self.check_worker_versions(),
            *self.check_reads(),
            *self.check_checkpoints(),
            *self.check_loss_limit(),
        ]

    def check_at_most_once(self) -> Iterator[str]:
        history = self.history
        for observation in self.unrounded:
            expected = history.values[history.get_lineage(observation)[0], observation.origin_steps]
            if (mask := (observation.values != 0) & (observation.values != expected)).any():
                yield f"changed twice: {observation.describe_element(mask)}"
        is_applied, is_decoded = history.values != 0, history.divisors > 0
        ages = history.applied_steps - np.arange(history.step_count)[:, None, None]
        # Two copies in one step look like half the divisor, which is fewer than the contributors.
        is_overweight = np.zeros_like(is_applied)
        for shard in range(self.shard_count):
            is_on_shard = is_decoded & (self.shards == shard)[:, None]
            contributor_counts = (is_on_shard & (ages == 0)).any(axis=3).sum(axis=2)
            index = np.nonzero(is_on_shard & (history.applied_steps < history.step_count))
            minimum = contributor_counts[index[0], history.applied_steps[index]]
            minimum = np.maximum(minimum, contributor_counts[index[:2]])
            is_overweight[index] = history.divisors[index] < minimum
        for name, mask in {
            "not a single update": is_applied & ~is_decoded,
            "never sent": is_applied & ~history.is_sent[..., None],
            "stale gradient": is_decoded & (ages > self.bound),
            "applied before its step": ages < 0,
            "overweight": is_overweight,
        }.items():
            if mask.any():
                index = tuple(np.argwhere(mask)[0].tolist())
                yield (
                    f"{name}: {mask.sum()} elements, first (generation, step, worker, row)={index} "
                    f"value={history.values[index]} applied_step={history.applied_steps[index]}"
                )

    def check_worker_versions(self) -> Iterator[str]:
        steps = self.history.steps
        pushes = Counter((step.generation, step.step, step.worker_index) for step in steps)
        for key, count in pushes.items():
            if count > 1:
                yield f"repeated step: (generation, step, worker)={key}"
        for first, second in itertools.pairwise(sorted(steps, key=lambda step: step.pid)):
            versions = (first.generation, first.step), (second.generation, second.step)
            if first.pid == second.pid and versions[0] >= versions[1]:
                yield f"version decreased: worker:{first.worker_index} {versions}"

    def check_reads(self) -> Iterator[str]:
        """Each row that a worker read must equal one version within the staleness bound."""
        history = self.history
        for step, read in zip(history.steps, history.reads, strict=True):
            is_last = step is history.runs[step.pid, step.generation][-1]
            if is_last and not history.values[step.generation, step.step, step.worker_index].any():
                continue  # Lookups return zeros in a step that a rollback interrupts and discards.
            generations, stop_steps = history.get_lineage(read)
            applied = history.applied_steps[generations, read.origin_steps]
            is_present = (read.values != 0) & (applied != NEVER)
            latest = self.latest_steps[generations, read.origin_steps]
            is_absent = (read.values == 0) & (latest < stop_steps)
            by_window = (-1, WINDOW_STEP_COUNT * applied.shape[1], applied.shape[2])
            newest = np.where(is_present, applied, -1).reshape(by_window).max(axis=1, keepdims=True)
            is_sent = history.is_sent[generations, read.origin_steps, :, None]
            for name, mask in {
                "stale read": is_absent & (latest < read.step - self.bound),
                "torn row": is_absent & (latest <= newest.repeat(WINDOW_STEP_COUNT, axis=0)),
                "read from another generation": (is_present & (applied >= stop_steps))
                | ((read.values != 0) & ~is_sent),
            }.items():
                if mask.any():
                    yield f"{name}: {read.describe_element(mask)}"

    def check_checkpoints(self) -> Iterator[str]:
        history = self.history
        for checkpoint in history.checkpoints:
            generations, stop_steps = history.get_lineage(checkpoint)
            index = generations, checkpoint.origin_steps
            stop_steps = np.minimum(stop_steps, checkpoint.step)
            mask = np.where(
                checkpoint.values,
                history.applied_steps[index] >= stop_steps,
                self.latest_steps[index] < stop_steps,
            )
            if mask.any():
                yield f"inexact checkpoint: {checkpoint.describe_element(mask)}"
        for generation, first_step in history.first_steps.items():
            start_time = min(step.time for step in history.steps if step.generation == generation)
            saved_step = max([0, *(step for time, step in self.saved_steps if time < start_time)])
            if first_step < saved_step:
                yield f"saved step lost: {generation=} {first_step=} {saved_step=}"
        for first, *_ in history.runs.values():
            if first.previous_push:
                generation, step = first.previous_push
                if step >= first.step or any(
                    generation < later <= first.generation and first_step <= step
                    for later, first_step in history.first_steps.items()
                ):
                    yield (
                        f"state not rewound: worker:{first.worker_index} started at "
                        f"({first.generation}, {first.step}) after push {first.previous_push}"
                    )

    def measure_sites(self) -> Iterator[tuple[str, int, int, int, np.ndarray]]:
        """Yield site, shard, step, the site's element count and its healthy workers' applied steps.

        A worker is healthy unless it joins or is lost within the staleness bound of the step.
        """
        history, margin = self.history, self.bound + 2
        generations = history.get_lineage(history.checkpoints[-1])[0]
        for step, generation in enumerate(generations):
            runs = [run for run in history.runs.values() if run[0].generation == generation]
            for site in self.settings["cluster.sites"]:
                site_runs = [run for run in runs if run[0].site == site]
                worker_count = len({run[0].worker_index for run in site_runs})
                healthy = [
                    run[0].worker_index
                    for run in site_runs
                    if len(run) > margin and run[margin].step <= step <= run[-margin].step
                ]
                for shard in range(self.shard_count if healthy else 0):
                    applied = history.applied_steps[generation, step, healthy]
                    applied = applied[:, self.shards[step] == shard]
                    yield site, shard, step, worker_count * applied.shape[1], applied

    def check_loss_limit(self) -> Iterator[str]:
        """Each late element must be in a chunk that a hop logged as missing, within its limit.

        The limit counts chunks, so values reveal it only if a chunk holds exactly one row.
        """
        if self.loss_limit and not (self.is_fp32 and self.settings.get("transport.mtu") == 576):
            return
        generations = self.history.get_lineage(self.history.checkpoints[-1])[0]
        for site, shard, step, element_count, applied in self.measure_sites():
            generation, row_count = generations[step], applied.shape[1]
            count_missing = functools.partial(self._count_missing_chunks, generation, site, shard)
            is_remote = site != self.shard_sites[generation, shard]
            has_aggregator = is_remote and self.settings.get("sync.aggregation", True)
            # Deferred table rows belong to the next step's message, and count against its limit.
            can_defer = has_aggregator and self.defers_rows and step + 1 < len(generations)
            if can_defer and generations[step + 1] != generation:
                continue  # A rollback discarded that message.
            is_deferred = (np.flatnonzero(self.shards[step] == shard) < TABLE_ROW_COUNT) & can_defer
            late_counts = (applied > step + is_deferred).sum(axis=0)
            # A worker's chunk has one element of this step, and an aggregator's a whole row.
            first_hop = "aggregator" if has_aggregator else "shard"
            allowed_count = count_missing(first_hop, step, element_count)
            if has_aggregator:
                # A message has up to two chunks per row: a deferred and a current one.
                chunk_count = count_missing("shard", step, 2 * row_count)
                # Rows with an old residual, and all rows before a checkpoint, are not deferred.
                if can_defer:
                    chunk_count += count_missing("shard", step + 1, 2 * row_count)
                allowed_count += int(np.sort(late_counts)[::-1][:chunk_count].sum())
            if (late_count := int(late_counts.sum())) > allowed_count:
                yield (
                    f"over the loss limit: {site=} {shard=} {step=} {late_count=} {allowed_count=}"
                )

    def _count_missing_chunks(
        self, generation: int, site: str, shard: int, hop: str, step: int, max_chunk_count: int
    ) -> int:
        """Return how many chunks `hop` logged as missing, but no more than its limit allows."""
        if step % WINDOW_STEP_COUNT < self.bound:
            max_chunk_count *= 2  # Residuals from the previous window are additional chunks.
        counts = self.site_counts.get((generation, site, shard, hop, step))
        if counts is None:  # A killed process loses its last events.
            return int(self.loss_limit * max_chunk_count)
        chunk_count = min(counts["expected"], max_chunk_count + counts["absent"])
        missing_count = min(counts["missing"], int(self.loss_limit * chunk_count))
        # An absent sender counts by its previous message, whose window may have one row less.
        return missing_count + len(counts["absent_senders"])

    def measure_unapplied_fraction(self) -> float:
        """Return the fraction of gradient elements never applied, on the worst site and shard."""
        unapplied_counts, total_counts = Counter(), Counter()
        for site, shard, _, _, applied in self.measure_sites():
            unapplied_counts[site, shard] += np.count_nonzero(applied == NEVER)
            total_counts[site, shard] += applied.size
        return max(unapplied_counts[key] / count for key, count in total_counts.items())

    def measure_step_times_ms(self) -> np.ndarray:
        runs = self.history.runs.values()
        return 1000 * np.concatenate([np.diff([step.time for step in run]) for run in runs])
