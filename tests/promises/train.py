"""The tracer workload. Arguments: the repository root and the record directory."""

import os
import sys
import time
from pathlib import Path

import torch

import ltps

sys.path.insert(0, sys.argv[1])

from tests.promises import record

THROTTLED_STEP_TIME_S = 0.35

directory = Path(sys.argv[2])
window_count = -(-ltps.torch.get_job_config().job.step_count // record.WINDOW_STEP_COUNT)
model = torch.nn.Module()
model.table = torch.nn.Embedding.from_pretrained(
    torch.zeros(window_count * record.TABLE_ROW_COUNT, record.ROW_WIDTH), freeze=False, sparse=True
)
model.dense = torch.nn.ParameterList(
    torch.zeros(record.DENSE_ROW_COUNT, record.ROW_WIDTH) for _ in range(window_count)
)
optimizer = torch.optim.SGD(model.parameters(), lr=1, maximize=True)
scheduler = torch.optim.lr_scheduler.LambdaLR(
    optimizer, lambda step: float(record.get_learning_rate(step))
)


def load_windows(partition_index: int, step: int) -> range:
    window = step // record.WINDOW_STEP_COUNT
    return range(max(window - 1, 0), window + 1)


def get_ids(windows: range) -> dict[str, torch.Tensor]:
    row_count = record.TABLE_ROW_COUNT
    return {"table.weight": torch.arange(windows.start * row_count, windows.stop * row_count)}


state = {"previous_push": []}
with ltps.torch.Trainer(model, optimizer, scheduler, state, get_ids=get_ids) as trainer:
    for windows in trainer.iterate_batches(load_windows):
        generation, step = trainer.generation, trainer.step_index
        ids = get_ids(windows)["table.weight"].view(len(windows), -1)
        values = [
            torch.cat([model.table(window_ids), model.dense[window]])
            for window, window_ids in zip(windows, ids, strict=True)
        ]
        column = step % record.WINDOW_STEP_COUNT * record.WORKER_COUNT + trainer.worker_index
        (values[-1][:, column].sum() * record.get_gradient(generation)).backward()
        record.append_step(
            directory,
            record.WorkerStep(
                generation,
                step,
                trainer.worker_index,
                trainer.site,
                os.getpid(),
                time.monotonic(),
                state["previous_push"],
                windows.start,
                torch.stack(values).detach().numpy(),
            ),
        )
        if (directory / record.THROTTLE_FILE_NAME).exists():
            time.sleep(THROTTLED_STEP_TIME_S)
        state["previous_push"] = [generation, step]
        trainer.step()
