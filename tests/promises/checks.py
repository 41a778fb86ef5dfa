"""Checks a record against the promises of docs/guarantees.md, except the sixth."""

import dataclasses
import itertools
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from ltps.config.schema import SyncSection
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from tests.promises import record
from tests.promises.claims import Claims
from tests.promises.delivery import DeliveryChecker
from tests.promises.estimates import remove_estimates
from tests.promises.history import NEVER, History, Observation
from tests.promises.same_data import check_batches


class PromiseChecker:
    def __init__(self, directory: Path, claims: Claims) -> None:
        self.claims, cluster = claims, claims.config["cluster"]
        self.sync = SyncSection(**claims.config["sync"])
        step_count, worker_count = claims.config["job"]["step_count"], cluster["worker_count"]
        self.history = History(directory, claims)
        self.saved_steps: list[tuple[float, int]] = []
        """On one machine: the monotonic time and `saved_step` of each `ltps status` call."""
        windows = np.arange(step_count)[:, None] // record.get_window_step_count(worker_count)
        counts = record.TABLE_ROW_COUNT, record.DENSE_ROW_COUNT
        rows = np.hstack([windows * count + np.arange(count) for count in counts])
        segments = np.tile(np.repeat([1, 0], counts), step_count)
        shard_count = cluster["shard_count"]
        layout = Layout(ModelSpec([], []), shard_count, min(len(cluster["sites"]), shard_count))
        self.shards = layout.locate_rows(segments, rows.ravel()).reshape(rows.shape)
        """Indexed by origin step and row. A table's row may have left this default shard."""
        if claims.estimate_ratios:
            remove_estimates(self.history, claims, self.shards)

    def find_violations(self) -> list[str]:
        history = self.history
        history.decode_elements()
        # A step without workers keeps the learning rate, so its values decode as an earlier step's.
        self.latest_steps = history.applied_steps.copy()
        for generation, shard, step in sorted(self.claims.empty_steps):
            for origin_step in range(max(step - self.sync.staleness_bound, 0), step):
                steps = self.latest_steps[history.slots[generation, origin_step]]
                steps[(steps == step - 1) & (self.shards[origin_step] == shard)] = step
        self.delivery = DeliveryChecker(history, self.claims, self.sync)
        return [
            *self.check_at_most_once(),
            *self.check_worker_versions(),
            *self.check_reads(),
            *self.check_checkpoints(),
            *self.delivery.check_sites(),
            *check_batches(history, self.claims),
        ]

    def check_at_most_once(self) -> Iterator[str]:
        history = self.history
        for observation in history.list_exact_observations():
            values, slots, _ = history.load_observation(observation)
            if (mask := (values != 0) & (values != history.values[slots])).any():
                yield f"changed twice: {observation.describe_element(mask)}"
        for text in dict.fromkeys(history.rewound_elements):
            yield f"changed by a rewind: {text}"
        is_applied, is_decoded = history.values != 0, history.applied_steps != NEVER
        ages = history.applied_steps - history.slot_versions[:, 1, None, None]
        for name, mask in {
            "not a single update": is_applied & ~is_decoded,
            "never sent": is_applied & ~history.is_sent[..., None],
            "stale gradient": is_decoded & (ages > self.sync.staleness_bound),
            "applied before its step": ages < 0,
        }.items():
            if mask.any():
                slot, worker, row = index = tuple(np.argwhere(mask)[0].tolist())
                yield (
                    f"{name}: {mask.sum()} elements, first (generation, step)="
                    f"{history.slot_versions[slot]} {worker=} {row=} "
                    f"value={history.values[index]} applied_step={history.applied_steps[index]}"
                )

    def check_worker_versions(self) -> Iterator[str]:
        steps = self.history.steps
        # A process can be killed before it pushes its last step, which its successor then computes.
        # If both pushes were applied, the element is "not a single update".
        completed_keys = set()
        for step in sorted(steps, key=lambda step: step.time):
            if (key := (step.generation, step.step, step.worker_index)) in completed_keys:
                yield f"repeated step: (generation, step, worker)={key}"
            if step is not self.history.runs[step.process_id, step.generation][-1]:
                completed_keys.add(key)
        # Neither may a rewind make a surviving script repeat a step.
        for first, second in itertools.pairwise(step for step in steps if not step.is_inherited):
            versions = (
                (first.script_generation, first.step),
                (second.script_generation, second.step),
            )
            if first.process_id == second.process_id and versions[0] >= versions[1]:
                yield f"version decreased: worker:{first.worker_index} {versions}"

    def check_reads(self) -> Iterator[str]:
        """Each row that a worker read must equal one version, from that of its step on."""
        history = self.history
        last_steps = {
            (step.process_id, step.script_generation): step
            for step in history.steps[: len(history.reads)]
        }
        for step, read in zip(history.steps, history.reads, strict=False):
            is_last = step is last_steps[step.process_id, step.script_generation]
            if is_last and not history.is_trained(step):
                continue  # Lookups return zeros in a step that a rollback interrupts and discards.
            masks = self._find_wrong_elements(read)
            for generation in read.earlier_generations:  # Each row may be of any of them.
                earlier = self._find_wrong_elements(
                    dataclasses.replace(read, generation=generation)
                )
                is_wrong = np.any([*earlier.values()], axis=0)
                if (offset := read.step - 1 - read.first_origin_step) >= 0:
                    # That generation may have ended before it applied the previous step.
                    is_wrong[offset] |= ~read.load_values()[offset].any(axis=0)
                is_wrong = self._spread_over_rows(is_wrong)
                masks = {name: mask & is_wrong for name, mask in masks.items()}
            for name, mask in masks.items():
                if mask.any():
                    yield f"{name}: {read.describe_element(mask)}"

    def _spread_over_rows(self, values: np.ndarray) -> np.ndarray:
        """Return the maximum of the elements that share each element's row."""
        step_count = record.get_window_step_count(self.history.worker_count)
        starts = np.arange(0, len(values), step_count)
        maximums = np.maximum.reduceat(values.max(axis=1, keepdims=True), starts)
        return maximums.repeat(step_count, axis=0)[: len(values)]

    def _find_wrong_elements(self, read: Observation) -> dict[str, np.ndarray]:
        history = self.history
        values, slots, stop_steps = history.load_observation(read)
        applied, latest = history.applied_steps[slots], self.latest_steps[slots]
        is_present = (values != 0) & (applied != NEVER)
        is_absent = (values == 0) & (latest < stop_steps)
        newest = self._spread_over_rows(np.where(is_present, applied, -1))
        is_compared = read.is_exact and bool(read.earlier_generations)
        return {
            "stale read": is_absent & (latest < read.step),
            "torn row": is_absent & (latest <= newest),
            "read from another generation": (is_present & (applied >= stop_steps))
            | ((values != 0) & ~history.is_sent[slots, :, None]),
            "changed twice": is_compared & is_present & (values != history.values[slots]),
        }

    def check_checkpoints(self) -> Iterator[str]:
        history = self.history
        for checkpoint in history.checkpoints:
            values, slots, stop_steps = history.load_observation(checkpoint)
            stop_steps = np.minimum(stop_steps, checkpoint.step)
            mask = np.where(
                values,
                history.applied_steps[slots] >= stop_steps,
                self.latest_steps[slots] < stop_steps,
            )
            if mask.any():
                yield f"inexact checkpoint: {checkpoint.describe_element(mask)}"
            mask = (values == 0) & (history.applied_steps[slots] != NEVER)
            if mask[: checkpoint.step].any():
                yield f"checkpoint lacks a gradient: {checkpoint.describe_element(mask)}"
            sizes = np.count_nonzero(values[: checkpoint.step], axis=2)
            if (is_partial := (sizes > 0) & (sizes < record.ROW_COUNT)).any():
                yield f"partial batch: {checkpoint.step=} index={np.argwhere(is_partial)[0]}"
            if history.is_sequential and not sizes.all():
                yield f"absent batch: {checkpoint.step=} index={np.argwhere(sizes == 0)[0]}"
        for generation, first_step in history.first_steps.items():
            steps = (step for step in history.steps if not step.is_inherited)
            start_time = min(
                (step.time for step in steps if step.generation == generation), default=0
            )
            saved_steps = [step for time, step in self.saved_steps if time < start_time]
            saved_steps += [
                step for saver, step in self.claims.saved_versions if saver < generation
            ]
            if first_step < (saved_step := max(saved_steps, default=0)):
                yield f"saved step lost: {generation=} {first_step=} {saved_step=}"
        yield from self._check_states()

    def _check_states(self) -> Iterator[str]:
        """A step of a sequential job has the `state` of its worker's surviving previous step."""
        history = self.history
        for step in history.steps[: len(history.reads)] if history.is_sequential else ():
            generation, previous_step = step.previous_push or (0, -1)
            rewinds, index = history.rewinds, step.worker_index
            if previous_step != step.step - 1 or any(
                generation < later <= step.script_generation and first_step <= previous_step
                for later, first_step in history.first_steps.items()
                if later not in rewinds or index in rewinds[later].successors
            ):
                yield (
                    f"state not rewound: worker:{index} computed "
                    f"({step.generation}, {step.step}) after push {step.previous_push}"
                )

    def measure_step_times_ms(self) -> dict[int, list[float]]:
        """Return the intervals between a process's steps in one generation, by worker index."""
        times_ms = {index: [] for index in range(self.history.worker_count)}
        for run in self.history.runs.values():
            times_ms[run[0].worker_index] += np.diff(
                [1000 * step.time for step in run if not step.is_inherited]
            ).tolist()
        return times_ms
