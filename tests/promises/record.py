"""The record of what training scripts sent and read, and the arithmetic of the tracer workload.

Each (step, worker) pair owns one column in each of ROW_COUNT rows, so every parameter element gets
one gradient per generation. SGD sets it to `gradient * learning_rate / active_worker_count`. The
gradient identifies the generation and the learning rate the step, so the value reveals when the
element was applied, and how often.
"""

import io
import os
from dataclasses import dataclass
from pathlib import Path

import numpy as np

WORKER_COUNT = 6
WINDOW_STEP_COUNT = 10
"""Consecutive steps that share rows, so that residuals and other workers' values share chunks."""
ROW_WIDTH = 64
TABLE_ROW_COUNT = 72
DENSE_ROW_COUNT = 3
ROW_COUNT = TABLE_ROW_COUNT + DENSE_ROW_COUNT
"""Rows per window."""
THROTTLE_FILE_NAME = "throttle"
SEEDS = [int(seed) for seed in os.getenv("PROMISE_SEEDS", "0").split()]


def get_gradient(generation):
    """Return a value that bf16 and int8 represent exactly."""
    return (-1.0) ** generation * (1 + generation % 16 / 16)


def get_learning_rate(step):
    """Return a value in [1, 1.125), which no ratio of worker counts maps to another."""
    return 1 + np.sqrt(step % 128) / 91


@dataclass
class WorkerStep:
    """Written after a worker has read its parameters, and before it pushes."""

    generation: int
    step: int
    worker_index: int
    site: str
    pid: int
    time: float
    previous_push: list[int]
    """The generation and step of the previous push according to the Trainer's `state`, or []."""
    first_window: int
    values: np.ndarray
    """Indexed by window, row and column."""


def append_step(directory: Path, step: WorkerStep) -> None:
    buffer = io.BytesIO()
    np.savez_compressed(buffer, **vars(step))
    with (directory / f"worker-{os.getpid()}.record").open("ab", buffering=0) as file:
        file.write(buffer.tell().to_bytes(4) + buffer.getvalue())


def read_steps(directory: Path) -> list[WorkerStep]:
    steps = []
    for path in directory.glob("worker-*.record"):
        with path.open("rb") as file:
            while (size := int.from_bytes(file.read(4))) and len(data := file.read(size)) == size:
                fields = dict(np.load(io.BytesIO(data)))
                values = fields.pop("values")
                steps.append(
                    WorkerStep(
                        **{key: item.tolist() for key, item in fields.items()}, values=values
                    )
                )
    return sorted(steps, key=lambda step: step.time)
