"""Measures the CPU time of a step's snapshots of the script, and of its encoded record.

Run `python -m benchmarks.step_record` in a checkout. No cluster takes part.
"""

import statistics
import time
from collections import defaultdict
from typing import Any

import torch
import torchmetrics
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from ltps.torch import Trainer, mark_transient
from tests.training.scripted_client import ScriptedClient

STEP_COUNT = 300
durations_ms: defaultdict[str, list[float]] = defaultdict(list)
mark_transient(durations_ms)


def measure_call(name: str, function: Any) -> Any:
    start_time = time.thread_time()
    result = function()
    durations_ms[name].append(1000 * (time.thread_time() - start_time))
    return result


def train_model(layer_count: int, has_loader: bool) -> None:
    model = nn.Sequential()
    for _ in range(layer_count):
        model.extend([nn.Linear(64, 64), nn.ReLU()])
    data = TensorDataset(torch.randn(256 * STEP_COUNT, 64), torch.zeros(256 * STEP_COUNT).long())
    loader = DataLoader(data, 256, shuffle=True)

    def load_batch(partition_index: int, step: int) -> Any:
        if step == STEP_COUNT:
            raise StopIteration
        return data[256 * step : 256 * (step + 1)]

    mean_loss, losses = torchmetrics.MeanMetric(), []
    with Trainer(model, torch.optim.AdamW(model.parameters())) as trainer:
        state = trainer._steps.state
        for inputs, labels in trainer.iterate_batches(loader if has_loader else load_batch):
            record = measure_call("record", state.encode_record)
            durations_ms["KiB"].append((len(record.buffers) + len(record.trainer_state)) / 1024)
            logits = model(inputs)
            trainer.minimize_loss(loss := nn.functional.cross_entropy(logits, labels))
            if has_loader:
                mean_loss.update(loss.detach())
                losses.append(loss.item())
            measure_call("poll", state.variables.observe_values)


def main() -> None:
    torch.set_num_threads(1)
    print("layers, source: median and 99th percentile of poll (ms), record (ms), size (KiB)")
    for layer_count, has_loader in (4, False), (4, True), (50, True):
        durations_ms.clear()
        ScriptedClient({}).run_script(lambda: train_model(layer_count, has_loader))  # noqa: B023
        figures = [
            f"{name} {statistics.median(values):.2f}, {statistics.quantiles(values, n=100)[-1]:.2f}"
            for name, values in sorted(durations_ms.items(), key=lambda item: item[0] == "KiB")
        ]
        print(f"{layer_count}, {'loader and meters' if has_loader else 'function'}:", *figures)


if __name__ == "__main__":
    main()
