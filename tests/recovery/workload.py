"""A training script without PyTorch, and its single-process reference.

Gradients are small integers that depend on the parameters, so their sums are exact in any order.
Synchronous training without missing chunks therefore has exactly one trajectory.
"""

import functools
import os
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from ltps.checkpoint.format import compute_checksum
from ltps.checkpoint.parts import encode_shard_part
from ltps.exchange.assignment import WorkerState
from ltps.exchange.worker.gradient import Gradient
from ltps.tensors.initializers import create_initial_state
from ltps.tensors.layout import DENSE_WIDTH, Layout
from ltps.tensors.model import GroupSpec, Initializer, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState
from ltps.worker.client import get_current_client

DENSE_ROWS = np.arange(96)
TABLE_ROW_COUNT = int(os.environ.get("TABLE_ROW_COUNT", 12_000))
TABLE_WIDTH = 16
ADAM = {"lr": 0.01, "betas": [0.9, 0.999], "eps": 1e-8, "weight_decay": 0.0}
ADAGRAD = {"lr": 0.1, "lr_decay": 0.0, "eps": 1e-10, "weight_decay": 0.0}
MODEL = ModelSpec(
    (
        ParameterSpec("tower", (len(DENSE_ROWS), DENSE_WIDTH), 0),
        ParameterSpec(
            "table", (TABLE_ROW_COUNT, TABLE_WIDTH), 1, True, Initializer("normal", (0.0, 1.0))
        ),
    ),
    (GroupSpec("adam", ADAM), GroupSpec("adagrad", ADAGRAD)),
)
INITIAL_VALUES = {
    "tower": np.random.default_rng(0).standard_normal((len(DENSE_ROWS), DENSE_WIDTH), np.float32)
}


def select_rows(partition: int, step: int) -> np.ndarray:
    return np.unique(np.random.default_rng([partition, step]).integers(TABLE_ROW_COUNT, size=200))


def compute_gradient(partition: int, step: int, values: np.ndarray) -> np.ndarray:
    noise = np.random.default_rng([partition, step]).integers(-8, 9, values.shape)
    return (noise + np.sign(values)).astype(np.float32)


def iterate_reference_states(
    worker_count: int, shard_count: int, site_count: int
) -> Iterator[list[ShardState]]:
    """Yield the shards of a run without faults before step 0, 1, 2, ..."""
    from tests.support.initial_rows import encode_initial_rows  # Not on a worker's import path.

    layout = Layout(MODEL, shard_count, min(site_count, shard_count))
    states = [
        create_initial_state(layout, shard, 0, encode_initial_rows(layout, shard, INITIAL_VALUES))
        for shard in range(shard_count)
    ]
    for step in range(2**31):
        yield states
        for segment in (0, 1):
            parameters = np.empty(MODEL.parameters[segment].shape, np.float32)
            shard_ids = [state.default_rows[segment].list_ids() for state in states]
            for state, ids in zip(states, shard_ids, strict=True):
                parameters[ids] = state.read_rows(segment, ids)
            total, is_used = np.zeros_like(parameters), np.zeros(len(parameters), bool)
            for partition in range(worker_count):
                rows = select_rows(partition, step) if segment else DENSE_ROWS
                total[rows] += compute_gradient(partition, step, parameters[rows])
                is_used[rows] = True
            for state, ids in zip(states, shard_ids, strict=True):
                mean = total[ids[is_used[ids]]] / np.float32(worker_count)
                state.apply_rows(segment, ids[is_used[ids]], mean, [ADAM, ADAGRAD], step)


def compute_reference_checksums(
    steps: set[int], worker_count: int, shard_count: int, site_count: int
) -> dict[tuple[int, int], str]:
    """Return the checksum of parameters and optimizer state by step and shard."""
    trajectory = iterate_reference_states(worker_count, shard_count, site_count)
    return {
        (step, state.shard): compute_checksum(encode_shard_part(state.take_snapshot()))
        for step, states in zip(range(max(steps) + 1), trajectory, strict=False)
        if step in steps
        for state in states
    }


def wait_while_held(worker_index: int, step: int | None = None) -> None:
    """The counterpart of `support.hold_worker`. A new process waits before it has a step."""
    if directory := os.environ.get("HOLD_DIRECTORY"):
        path = Path(directory, f"hold-{worker_index}")
        if step is not None and path.exists():
            path.write_text(str(step))
        while path.exists():
            time.sleep(0.02)


def main() -> None:
    client = get_current_client()
    worker_index = client.wait_for_identity().index
    wait_while_held(worker_index)
    client.declare_model(MODEL, INITIAL_VALUES, client.config.data.scope)
    while True:
        while start := client.begin_step():
            step, partition = start.step, client.get_partition(start.step)
            if start.needs_state:
                client.submit_state(WorkerState(step, b"", b""))
            rows = select_rows(partition, step)
            table_gradient = compute_gradient(partition, step, client.pull_rows("table", rows))
            dense_gradient = compute_gradient(partition, step, start.dense)
            time.sleep(float(os.environ.get("COMPUTE_TIME_S", 0.02)))
            wait_while_held(worker_index, step)
            gradient = Gradient(DENSE_ROWS, dense_gradient, {"table": (rows, table_gradient)})
            client.push_gradient(gradient, [ADAM, ADAGRAD])
            encode_state = functools.partial(WorkerState, step + 1, b"", b"")
            client.offer_state(start.generation, step + 1, encode_state)
        if client.finish(WorkerState(client.config.job.step_count, b"", b"")):
            return


if __name__ == "__main__":
    main()
