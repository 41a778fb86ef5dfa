"""Derives from a record when each gradient element was applied.

Of the logs, it takes only where each rewind starts, and its successors; the values must agree. A
rewind *inherits* the steps that survivors send again, and the earlier ones that may still be late.
"""

import copy
import functools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tests.promises import record
from tests.promises.claims import Claims

NEVER = 2**30
DECODED_AGES = np.arange(-8, 72)
RELATIVE_TOLERANCE = 2e-6


@dataclass
class Observation:
    """Parameter values that a worker read, or that a checkpoint holds."""

    source: str
    generation: int
    step: int
    first_origin_step: int
    is_exact: bool
    load_values: Callable[[], np.ndarray]
    """Indexed by origin step minus `first_origin_step`, worker and row."""
    earlier_generations: tuple[int, ...] = ()
    """Those that some rows may be of instead, if a rewind has interrupted the read."""

    def describe_element(self, mask: np.ndarray) -> str:
        offset, worker_index, row = np.argwhere(mask)[0]
        return (
            f"{self.source} at ({self.generation}, {self.step}): {mask.sum()} elements, first "
            f"origin_step={self.first_origin_step + offset} worker={worker_index} row={row} "
            f"value={self.load_values()[offset, worker_index, row]}"
        )


class History:
    """Arrays with an entry per element are indexed by slot, worker and row.

    A slot stands for a generation and an origin step. Slot 0 stands for those that nobody computed.
    """

    def __init__(self, directory: Path, claims: Claims) -> None:
        self.step_count = step_count = claims.config["job"]["step_count"]
        self.worker_count = worker_count = claims.config["cluster"]["worker_count"]
        self._claims = claims
        self.rewinds = {key: item for key, item in claims.generations.items() if item.source}
        self.steps = list(record.read_steps(directory))
        self.is_sequential = any(step.previous_push for step in self.steps)
        self.first_steps = {key: item.first_step for key, item in self.rewinds.items()}
        for step in self.steps:
            step.generation = self.list_read_generations(step)[-1]
            if step.generation not in self.rewinds:
                first_step = self.first_steps.get(step.generation, NEVER)
                self.first_steps[step.generation] = min(step.step, first_step)
        for root in map(self.get_root, self.rewinds):
            self.first_steps.setdefault(root, claims.generations[root].first_step)
        bound = claims.config["sync"]["staleness_bound"]
        self.first_origins = {
            key: max(step - bound * (key in self.rewinds), 0)
            for key, step in self.first_steps.items()
        }
        self.reads = [
            Observation(
                f"worker:{step.worker_index}",
                *(step.generation, step.step, step.first_origin_step, step.is_exact),
                functools.partial(record.decompress_values, step.values),
                tuple(self.list_read_generations(step)[:-1]),
            )
            for step in self.steps
        ]
        """Those of the first of `steps`; the rest are inherited."""
        for generation in sorted(self.rewinds):
            self._inherit_steps(generation)
        self.runs: dict[tuple[str, int], list[record.WorkerStep]] = defaultdict(list)
        """Steps by process id and generation."""
        for step in sorted(self.steps, key=lambda step: step.step):
            self.runs[step.process_id, step.generation].append(step)
        versions = sorted({(step.generation, step.step) for step in self.steps})
        self.slot_versions = np.array([(0, 0), *versions])
        self.slots = np.zeros((max(self.first_steps) + 1, step_count), int)
        """Indexed by generation and origin step."""
        self.slots[tuple(self.slot_versions[1:].T)] = 1 + np.arange(len(versions))
        self.is_sent = np.zeros((len(self.slot_versions), worker_count), bool)
        self.gradients = np.zeros(self.is_sent.shape)
        """Of the process that has pushed last."""
        self._gradient_sets: dict[tuple[int, int], set[float]] = defaultdict(set)
        """A killed process and the next may both have computed a step."""
        for step in sorted(self.steps, key=lambda step: (step.is_pushed, step.time)):
            index = self.slots[step.generation, step.step], step.worker_index
            self.is_sent[index] = True
            self.gradients[index] = record.get_gradient(step.script_generation)
            self._gradient_sets[index].add(self.gradients[index])
        checkpoints = map(self._read_checkpoint, directory.rglob("*.checkpoint"))
        self.checkpoints = sorted(checkpoints, key=lambda item: (item.step, item.generation))

    def get_root(self, generation: int) -> int:
        """Return the start or the rollback from which only rewinds lead to `generation`."""
        while generation in self.rewinds:
            generation = self.rewinds[generation].source
        return generation

    def list_read_generations(self, step: record.WorkerStep) -> list[int]:
        """Return those that the step may have read: the script's, or rewinds that continue it."""
        generations = [step.script_generation]
        for key in range(step.script_generation + 1, step.generation + 1):
            if key in self.rewinds and self.rewinds[key].source in generations:
                generations.append(key)
        earlier = [key for key in generations if key <= step.first_read_generation]
        return generations[max(len(earlier) - 1, 0) :]

    def _inherit_steps(self, generation: int) -> None:
        rewind, first_origin = self.rewinds[generation], self.first_origins[generation]
        sources = self.get_lineage(rewind.source, np.arange(self.step_count))[0]
        later = [step for step in self.steps if step.generation >= generation]
        survivors = {step.process_id for step in later}
        computed = {
            (item.step, item.worker_index) for item in later if item.generation == generation
        }
        for step in list(self.steps):
            if step.step < first_origin or step.generation != sources[step.step]:
                continue
            is_replaced = step.process_id not in survivors and (
                step.worker_index in rewind.successors or (step.step, step.worker_index) in computed
            )
            if step.step < rewind.first_step or not is_replaced:
                self.steps.append(inherited := copy.copy(step))
                inherited.generation, inherited.is_inherited = generation, True

    def _read_checkpoint(self, path: Path) -> Observation:
        """Evaluation scripts get no generation, so derive it from the newest element.

        Only the logs tell apart the generations that rewinds connect.
        """
        load_values = functools.partial(record.read_checkpoint, path, self.worker_count)
        values = load_values()[..., : record.TABLE_ROW_COUNT]  # Dense rows can hold estimates.
        newest = np.unravel_index(np.flatnonzero(values).max(initial=0), values.shape)
        step = int(path.name.split("-")[0])
        generation = max(
            sorted(self.first_steps),
            key=lambda candidate: (
                self.is_sent[slot := self.slots[candidate, newest[0]], newest[1]],
                self._decode_value(values[newest], slot, newest[1]) != NEVER,
                (candidate, step) in self._claims.saved_versions,
                candidate * (candidate in self.rewinds and self.first_steps[candidate] < step),
            ),
        )
        return Observation("checkpoint", generation, step, 0, True, load_values)

    def get_lineage(
        self, last_generation: int, steps: np.ndarray, is_origin: bool = True
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the generation of each of `steps`, and the step at which its successor started.

        That generation has the step's slot or, unless `is_origin`, has closed it.
        """
        generations, stop_steps = np.zeros_like(steps), np.full_like(steps, NEVER)
        for generation, first_step in sorted(self.first_steps.items()):
            if generation <= last_generation:
                is_computed = steps >= (self.first_origins[generation] if is_origin else first_step)
                generations[is_computed] = generation
                stop_steps = np.where(is_computed, NEVER, np.minimum(stop_steps, first_step))
        return generations, stop_steps

    def load_observation(self, observation: Observation) -> tuple[np.ndarray, ...]:
        """Return the values, and each origin step's slot and `get_lineage` stop step."""
        values = observation.load_values()[: self.step_count - observation.first_origin_step]
        steps = observation.first_origin_step + np.arange(len(values))
        generations, stop_steps = self.get_lineage(observation.generation, steps)
        return values, self.slots[generations, steps], stop_steps[:, None, None]

    def get_final_generations(self, is_origin: bool = True) -> np.ndarray:
        """Return the generation that computed each step of the newest checkpoint."""
        newest = self.checkpoints[-1]
        return self.get_lineage(newest.generation, np.arange(newest.step), is_origin)[0]

    def list_exact_observations(self) -> list[Observation]:
        observations = self.checkpoints + self.reads
        return [item for item in observations if item.is_exact and not item.earlier_generations]

    def decode_elements(self) -> None:
        """Set `values` and `applied_steps`."""
        self.values = np.zeros((*self.is_sent.shape, record.ROW_COUNT), np.float32)
        for values, slots, _ in map(self.load_observation, self.list_exact_observations()):
            self.values[slots] = np.where(values, values, self.values[slots])
            self.values[0] += abs(values[slots == 0]).sum(axis=0)
        self.applied_steps = np.full(self.values.shape, NEVER, np.int32)
        for slot, worker in np.argwhere(self.values.any(axis=2)):
            values = self.values[slot, worker]
            for value in np.unique(values[values != 0]):
                step = self._decode_value(value, slot, worker)
                self.applied_steps[slot, worker, values == value] = step
        self.rewound_elements: list[str] = []
        """Those that were applied before a rewind's first step, and have another value after it."""
        for generation in (*sorted(self.rewinds), *sorted(self.rewinds, reverse=True)):
            self._share_kept_elements(generation)

    def _share_kept_elements(self, generation: int) -> None:
        """A rewind and its source agree on every element that was applied before its first step."""
        rewind = self.rewinds[generation]
        steps = np.arange(self.first_origins[generation], rewind.first_step)
        old_slots = self.slots[self.get_lineage(rewind.source, steps)[0], steps]
        for pair in zip(old_slots, self.slots[generation, steps], strict=True):
            for source, target in (pair, pair[::-1]) if all(pair) else ():
                is_kept = self.applied_steps[source] < rewind.first_step
                values, is_unknown = self.values[source], self.values[target] == 0
                if (is_kept & ~is_unknown & (values != self.values[target])).any():
                    self.rewound_elements.append(f"(generation, step)={self.slot_versions[source]}")
                for array in self.values, self.applied_steps:
                    array[target] = np.where(is_kept & is_unknown, array[source], array[target])

    def _decode_value(self, value: float, slot: int, worker: int) -> int:
        """Return the applying step, or NEVER unless it is one update of weight 1 / worker_count."""
        generation, origin_step = self.slot_versions[slot]
        steps = origin_step + DECODED_AGES
        for gradient in self._gradient_sets.get((slot, worker), [record.get_gradient(generation)]):
            updates = gradient * record.get_learning_rate(steps)
            matches = steps[abs(updates / self.worker_count / value - 1) < RELATIVE_TOLERANCE]
            if len(matches):
                return matches[0]
        return NEVER

    def is_trained(self, step: record.WorkerStep) -> bool:
        return self.values[self.slots[step.generation, step.step], step.worker_index].any()
