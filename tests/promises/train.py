"""The tracer workload."""

import argparse
import os
import socket
import sys
import time
from pathlib import Path

import torch

import ltps
from ltps.torch.job_client import open_client

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.promises import record

MAX_EXACT_WORKER_COUNT = 6
"""Larger jobs record the exact values of one worker per step."""
CLIPPED_NORM = 4
"""That of one parameter's gradient, since the others differ between the workers after a rewind."""

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
parser.add_argument("--step-time-s", type=float, default=0)
parser.add_argument("--clip", action="store_true", help="double the gradient, and clip it to half")
parser.add_argument("--straggle-s", type=float, default=0, help="worker 0's pause every 30 steps")
parser.add_argument("--stateless", action="store_true", help="rejoin without a rollback")
arguments = parser.parse_args()
arguments.directory.mkdir(parents=True, exist_ok=True)

config = ltps.torch.get_job_config()
worker_count = config.cluster.worker_count
window_step_count = record.get_window_step_count(worker_count)
window_count = -(-config.job.step_count // window_step_count)
has_exact_reads = config.transport.encoding == "fp32"
model = torch.nn.Module()
model.table = torch.nn.Embedding.from_pretrained(
    torch.zeros(window_count * record.TABLE_ROW_COUNT, record.ROW_WIDTH), freeze=False, sparse=True
)
model.dense = torch.nn.ParameterList(
    torch.zeros(record.DENSE_ROW_COUNT, record.ROW_WIDTH) for _ in range(window_count)
)
model.largest = torch.nn.ParameterList([torch.zeros(worker_count)])  # Its rows follow the others.
optimizer = torch.optim.SGD(model.parameters(), lr=1, maximize=True)
scheduler = torch.optim.lr_scheduler.LambdaLR(
    optimizer, lambda step: float(record.get_learning_rate(step))
)
window_ids = torch.arange(model.table.num_embeddings).view(window_count, -1)


def load_batch(partition_index: int, step: int) -> tuple[int, range, int]:
    first_window = max(step - record.READ_STEP_COUNT, 0) // window_step_count
    return partition_index, range(first_window, step // window_step_count + 1), step


def get_ids(batch: tuple[int, range, int]) -> dict[str, torch.Tensor]:
    """The rows that an odd step omits are private in the step before, and are read all the same."""
    _, windows, step = batch
    row_count = record.SHARED_ROW_COUNT if step % 2 else None
    return {"table.weight": window_ids[windows.start : windows.stop, :row_count].ravel()}


process_id, host = os.urandom(6).hex(), f"{socket.gethostname()}:{os.getppid()}"
state, pushed = {"previous_push": []}, {"generation": 0}
ltps.torch.mark_transient(pushed)  # Otherwise it would make a stateless job sequential.
get_job_generation = open_client().get_generation
saved_state = None if arguments.stateless else state
with ltps.torch.Trainer(model, optimizer, scheduler, saved_state, get_ids=get_ids) as trainer:
    for partition_index, windows, _ in trainer.iterate_batches(load_batch):
        step, index = trainer.step_index, trainer.worker_index
        rows = [torch.cat([model.table(window_ids[item]), model.dense[item]]) for item in windows]
        generation = get_job_generation()
        gradient = record.get_gradient(trainer.generation) * (1 + arguments.clip)
        (rows[-1][:, step % window_step_count * worker_count + index].sum() * gradient).backward()
        if arguments.clip:  # As in PyTorch, the scale is max_norm / (norm + 1e-6).
            (model.largest[0][index] * CLIPPED_NORM * worker_count).backward()
            trainer.clip_gradient_norm((CLIPPED_NORM + 1e-6) / 2, torch.inf)
        values = record.index_by_step(torch.stack(rows).detach().numpy(), worker_count)
        is_exact = has_exact_reads and (
            worker_count <= MAX_EXACT_WORKER_COUNT or step % worker_count == index
        )
        record.append_step(
            arguments.directory,
            process_id,
            record.WorkerStep(
                *(generation, step, index, partition_index, trainer.site, host, process_id),
                time.monotonic(),
                state["previous_push"],
                windows.start * window_step_count,
                is_exact,
                record.compress_values(values if is_exact else values != 0),
                trainer.generation,
                max(pushed["generation"], trainer.generation),
            ),
        )
        is_throttled = (arguments.directory / record.THROTTLE_FILE_NAME).exists()
        time.sleep(record.THROTTLED_STEP_TIME_S if is_throttled else arguments.step_time_s)
        time.sleep(arguments.straggle_s * (index == 0 and step % 30 == 15))
        if not arguments.stateless:
            state["previous_push"] = [generation, step]
        record.append_step(arguments.directory, process_id, None)
        pushed["generation"] = get_job_generation()
        trainer.step()
