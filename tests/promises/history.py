"""Derives from a record when each gradient element was applied. Reads no event log."""

import functools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tests.promises import record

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

    def __init__(self, directory: Path, step_count: int, worker_count: int) -> None:
        self.step_count, self.worker_count = step_count, worker_count
        self.steps = list(record.read_steps(directory))
        self.first_steps: dict[int, int] = {}
        self.runs: dict[tuple[str, int], list[record.WorkerStep]] = defaultdict(list)
        """Steps by process id and generation."""
        for step in self.steps:
            self.runs[step.process_id, step.generation].append(step)
            first_step = self.first_steps.get(step.generation, NEVER)
            self.first_steps[step.generation] = min(step.step, first_step)
        versions = sorted({(step.generation, step.step) for step in self.steps})
        self.slot_versions = np.array([(0, 0), *versions])
        self.slots = np.zeros((max(self.first_steps) + 1, step_count), int)
        """Indexed by generation and origin step."""
        self.slots[tuple(self.slot_versions[1:].T)] = 1 + np.arange(len(versions))
        self.is_sent = np.zeros((len(self.slot_versions), worker_count), bool)
        for step in self.steps:
            self.is_sent[self.slots[step.generation, step.step], step.worker_index] = True
        self.reads = [
            Observation(
                f"worker:{step.worker_index}",
                *(step.generation, step.step, step.first_origin_step, step.is_exact),
                functools.partial(record.decompress_values, step.values),
            )
            for step in self.steps
        ]
        checkpoints = map(self._read_checkpoint, directory.rglob("*.checkpoint"))
        self.checkpoints = sorted(checkpoints, key=lambda item: (item.step, item.generation))

    def _read_checkpoint(self, path: Path) -> Observation:
        """Evaluation scripts get no generation, so derive it from the newest element."""
        load_values = functools.partial(record.read_checkpoint, path, self.worker_count)
        values = load_values()[..., : record.TABLE_ROW_COUNT]  # Dense rows can hold estimates.
        newest = np.unravel_index(np.flatnonzero(values).max(initial=0), values.shape)
        generation = max(
            sorted(self.first_steps),
            key=lambda candidate: (
                self.is_sent[self.slots[candidate, newest[0]], newest[1]],
                self._decode_value(values[newest], candidate, newest[0]) != NEVER,
            ),
        )
        step = int(path.name.split("-")[0])
        return Observation("checkpoint", generation, step, 0, True, load_values)

    def get_lineage(self, last_generation: int, steps: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the generation of each of `steps`, and the step at which its successor started."""
        generations, stop_steps = np.zeros_like(steps), np.full_like(steps, NEVER)
        for generation, first_step in sorted(self.first_steps.items()):
            if generation <= last_generation:
                is_computed = steps >= first_step
                generations[is_computed] = generation
                stop_steps = np.where(is_computed, NEVER, np.minimum(stop_steps, first_step))
        return generations, stop_steps

    def load_observation(self, observation: Observation) -> tuple[np.ndarray, ...]:
        """Return the values, and each origin step's slot and `get_lineage` stop step."""
        values = observation.load_values()[: self.step_count - observation.first_origin_step]
        steps = observation.first_origin_step + np.arange(len(values))
        generations, stop_steps = self.get_lineage(observation.generation, steps)
        return values, self.slots[generations, steps], stop_steps[:, None, None]

    def get_final_generations(self) -> np.ndarray:
        """Return the generation that computed each step of the newest checkpoint."""
        newest = self.checkpoints[-1]
        return self.get_lineage(newest.generation, np.arange(newest.step))[0]

    def list_exact_observations(self) -> list[Observation]:
        return [item for item in self.checkpoints + self.reads if item.is_exact]

    def decode_elements(self) -> None:
        """Set `values` and `applied_steps`."""
        self.values = np.zeros((*self.is_sent.shape, record.ROW_COUNT), np.float32)
        for values, slots, _ in map(self.load_observation, self.list_exact_observations()):
            self.values[slots] = np.where(values, values, self.values[slots])
            self.values[0] += abs(values[slots == 0]).sum(axis=0)
        self.applied_steps = np.full(self.values.shape, NEVER, np.int32)
        for slot, values in enumerate(self.values):
            for value in np.unique(values[values != 0]):
                step = self._decode_value(value, *self.slot_versions[slot])
                self.applied_steps[slot, values == value] = step

    def _decode_value(self, value: float, generation: int, origin_step: int) -> int:
        """Return the applying step, or NEVER unless it is one update of weight 1 / worker_count."""
        steps = origin_step + DECODED_AGES
        updates = record.get_gradient(generation) * record.get_learning_rate(steps)
        matches = steps[abs(updates / self.worker_count / value - 1) < RELATIVE_TOLERANCE]
        return matches[0] if len(matches) else NEVER

    def is_trained(self, step: record.WorkerStep) -> bool:
        return self.values[self.slots[step.generation, step.step], step.worker_index].any()
