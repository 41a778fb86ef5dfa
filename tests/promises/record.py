"""The record of what training scripts sent and read, and the arithmetic of the tracer workload.

Each (step, worker) pair owns one column in each of ROW_COUNT rows, so every parameter element gets
one gradient per generation. SGD sets it to `gradient * learning_rate / worker_count`. The gradient
identifies the generation and the learning rate the step, so the value reveals when the element was
applied, and how often. File names are unique across hosts, so record directories can be merged.
"""

import hashlib
import os
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

ROW_WIDTH = 64
TABLE_ROW_COUNT = 72
DENSE_ROW_COUNT = 3
ROW_COUNT = TABLE_ROW_COUNT + DENSE_ROW_COUNT
"""Rows per window."""
SHARED_ROW_COUNT = 12
"""A window's first rows are announced in every step, and the others in every second one."""
READ_STEP_COUNT = 10
"""A worker reads the elements of at least this many previous steps."""
SEGMENT_WINDOW_COUNT = 20
THROTTLE_FILE_NAME = "throttle"
THROTTLED_STEP_TIME_S = 0.35
SEEDS = [int(seed) for seed in os.getenv("PROMISE_SEEDS", "0").split()]


def get_window_step_count(worker_count: int) -> int:
    """Return how many consecutive steps share rows."""
    return min(READ_STEP_COUNT, ROW_WIDTH // worker_count)


def get_gradient(generation):
    """Return a value that every encoding represents exactly."""
    return (-1.0) ** generation * (1 + generation // 2 % 4 / 8)


def get_learning_rate(step):
    """Return a value in [1, 1.125), so that no sum of two equals a third."""
    return 1 + np.sqrt(step % 128) / 91


def index_by_step(windows: np.ndarray, worker_count: int) -> np.ndarray:
    """Convert from (window, row, column) to (step, worker, row)."""
    columns = windows[:, :, : get_window_step_count(worker_count) * worker_count]
    return columns.transpose(0, 2, 1).reshape(-1, worker_count, ROW_COUNT)


def compress_values(values: np.ndarray) -> bytes:
    """Store the distinct values, and each element's index into them as bit planes."""
    palette, indices = np.unique(values.astype(np.float32).ravel(), return_inverse=True)
    planes = [np.packbits(indices >> bit & 1) for bit in range((len(palette) - 1).bit_length())]
    return zlib.compress(msgspec.msgpack.encode([values.shape, *map(bytes, [palette, *planes])]))


def decompress_values(data: bytes) -> np.ndarray:
    shape, palette, *planes = msgspec.msgpack.decode(zlib.decompress(data))
    indices = np.zeros(np.prod(shape), np.int32)
    for plane in reversed(planes):
        indices = indices << 1 | np.unpackbits(np.frombuffer(plane, np.uint8), count=len(indices))
    return np.frombuffer(palette, np.float32)[indices].reshape(shape)


class WorkerStep(msgspec.Struct, array_like=True):
    """Written after a worker has read its parameters, and before it pushes."""

    generation: int
    """The job's, after the reads. `History` replaces one that a rollback has begun."""
    step: int
    worker_index: int
    partition_index: int
    site: str
    host: str
    process_id: str
    time: float
    """Monotonic, so it is comparable only on one machine."""
    previous_push: list[int]
    """The job's generation and the step of the previous push, from the Trainer's `state`; or []."""
    first_origin_step: int
    is_exact: bool
    """If False, `values` only tells which elements were nonzero."""
    values: bytes
    script_generation: int
    """`Trainer.generation`, which a rewind does not change. It determines the gradient."""
    first_read_generation: int
    """The job's, before the reads."""
    is_pushed: bool = False
    """Whether the script went on to call `Trainer.step`; set by `read_steps`."""
    is_inherited: bool = False
    """Whether `History` has copied it from the generation that a rewind continues."""


def append_step(directory: Path, process_id: str, step: WorkerStep | None) -> None:
    """None records that the process is about to push the step that it appended last."""
    data = msgspec.msgpack.encode(step)
    with (directory / f"worker-{process_id}.record").open("ab", buffering=0) as file:
        file.write(len(data).to_bytes(4) + data)


def read_steps(directory: Path) -> Iterator[WorkerStep]:
    """Yield each process's steps in order. Subdirectories are included."""
    for path in sorted(directory.rglob("worker-*.record")):
        steps = []
        with path.open("rb") as file:
            while (size := int.from_bytes(file.read(4))) and len(data := file.read(size)) == size:
                if step := msgspec.msgpack.decode(data, type=WorkerStep | None):
                    steps.append(step)
                else:
                    steps[-1].is_pushed = True
        yield from steps


def _write_atomically(path: Path, data: bytes) -> None:
    partial_path = path.with_suffix(f".{os.getpid()}.partial")
    partial_path.write_bytes(data)
    partial_path.rename(path)


def write_checkpoint(directory: Path, step: int, windows: np.ndarray) -> None:
    """Checkpoints share the files of the segments in which they are equal."""
    names = []
    for start in range(0, len(windows), SEGMENT_WINDOW_COUNT):
        segment = windows[start : start + SEGMENT_WINDOW_COUNT].transpose(0, 2, 1)
        names.append(hashlib.sha256(segment.tobytes()).hexdigest()[:24] + ".segment")
        if not (directory / names[-1]).exists():
            _write_atomically(directory / names[-1], compress_values(segment))
    path = directory / f"{step}-{os.urandom(4).hex()}.checkpoint"
    _write_atomically(path, " ".join(names).encode())


def read_checkpoint(path: Path, worker_count: int) -> np.ndarray:
    paths = map(path.with_name, path.read_text().split())
    columns = np.concatenate([decompress_values(item.read_bytes()) for item in paths])
    return index_by_step(columns.transpose(0, 2, 1), worker_count)
