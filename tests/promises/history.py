"""Derives from a record when each gradient element was applied. Reads no event log."""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from tests.promises import record
from tests.promises.record import ROW_COUNT, ROW_WIDTH, WINDOW_STEP_COUNT, WORKER_COUNT

NEVER = 2**30
DECODED_AGES = np.arange(-8, 72)
RELATIVE_TOLERANCE = 2e-6


@dataclass
class Observation:
    """Parameter values that a worker read, or that a checkpoint holds."""

    source: str
    generation: int
    step: int
    origin_steps: np.ndarray
    values: np.ndarray
    """Indexed by position in `origin_steps`, worker and row."""

    def describe_element(self, mask: np.ndarray) -> str:
        position, worker_index, row = np.argwhere(mask)[0]
        return (
            f"{self.source} at ({self.generation}, {self.step}): {mask.sum()} elements, first "
            f"origin_step={self.origin_steps[position]} worker={worker_index} row={row} "
            f"value={self.values[position, worker_index, row]}"
        )


def _index_by_step(first_window: int, values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    columns = values[:, :, : WINDOW_STEP_COUNT * WORKER_COUNT].transpose(0, 2, 1)
    elements = columns.reshape(-1, WORKER_COUNT, ROW_COUNT).copy()
    return first_window * WINDOW_STEP_COUNT + np.arange(len(elements)), elements


def _load_checkpoint(path: Path) -> tuple[np.ndarray, np.ndarray]:
    tensors = load_file(path)
    table = tensors["table.weight"].reshape(-1, record.TABLE_ROW_COUNT, ROW_WIDTH)
    dense = np.stack([tensors[f"dense.{window}"] for window in range(len(table))])
    return _index_by_step(0, np.concatenate([table, dense], axis=1))


class History:
    """Arrays with an entry per element are indexed by generation, origin step, worker and row."""

    def __init__(self, directory: Path, step_count: int) -> None:
        self.step_count = step_count
        self.steps = record.read_steps(directory)
        self.first_steps: dict[int, int] = {}
        self.runs: dict[tuple[int, int], list[record.WorkerStep]] = defaultdict(list)
        """Steps by pid and generation."""
        for step in self.steps:
            self.runs[step.pid, step.generation].append(step)
            first_step = self.first_steps.get(step.generation, NEVER)
            self.first_steps[step.generation] = min(step.step, first_step)
        self.is_sent = np.zeros((max(self.first_steps) + 1, step_count, WORKER_COUNT), bool)
        for step in self.steps:
            self.is_sent[step.generation, step.step, step.worker_index] = True
        self.reads = [
            Observation(
                f"worker:{step.worker_index}",
                step.generation,
                step.step,
                *_index_by_step(step.first_window, step.values),
            )
            for step in self.steps
        ]
        paths = directory.glob("checkpoint-*.safetensors")
        self.checkpoints = sorted(map(self._read_checkpoint, paths), key=lambda item: item.step)

    def _read_checkpoint(self, path: Path) -> Observation:
        """Evaluation scripts get no generation, so derive it from the newest element."""
        origin_steps, values = _load_checkpoint(path)
        newest = tuple(np.argwhere(values)[-1])
        generation = max(
            self.first_steps,
            key=lambda candidate: (
                self.is_sent[candidate, newest[0], newest[1]],
                decode_value(values[newest], candidate, newest[0])[1] > 0,
            ),
        )
        step = int(path.name.split("-")[1])
        return Observation("checkpoint", generation, step, origin_steps, values)

    def get_lineage(self, observation: Observation) -> tuple[np.ndarray, np.ndarray]:
        """Return each origin step's generation, and the step at which its successor started."""
        generations = np.zeros(self.step_count, int)
        stop_steps = np.full(self.step_count, NEVER)
        for generation, first_step in sorted(self.first_steps.items()):
            if generation <= observation.generation:
                generations[first_step:], stop_steps[first_step:] = generation, NEVER
                stop_steps[:first_step] = np.minimum(stop_steps[:first_step], first_step)
        steps = observation.origin_steps
        return generations[steps], stop_steps[steps, None, None]

    def decode_elements(self, observations: list[Observation]) -> None:
        """Set `values`, `applied_steps` and `divisors` from unrounded `observations`."""
        self.values = np.zeros((*self.is_sent.shape, ROW_COUNT), np.float32)
        for observation in observations:
            index = self.get_lineage(observation)[0], observation.origin_steps
            self.values[index] = np.where(
                observation.values, observation.values, self.values[index]
            )
        self.applied_steps = np.full(self.values.shape, NEVER, np.int32)
        self.divisors = np.zeros(self.values.shape, np.int8)
        for generation, step in np.argwhere(self.values.any(axis=(2, 3))):
            values = self.values[generation, step]
            for value in np.unique(values[values != 0]):
                index = generation, step, values == value
                self.applied_steps[index], self.divisors[index] = decode_value(
                    value, generation, step
                )


def decode_value(value: float, generation: int, origin_step: int) -> tuple[int, int]:
    """Return the applying step and its worker count, or (NEVER, 0) if no single update fits."""
    steps = origin_step + DECODED_AGES
    divisors = record.get_gradient(generation) * record.get_learning_rate(steps) / value
    rounded = np.clip(divisors.round(), 1, WORKER_COUNT)
    matches = np.flatnonzero(abs(divisors / rounded - 1) < RELATIVE_TOLERANCE)
    return (steps[matches[0]], int(rounded[matches[0]])) if len(matches) else (NEVER, 0)
