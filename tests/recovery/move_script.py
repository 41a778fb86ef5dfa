"""A job for planned moves. Arguments: the kind of source, and a directory of marker files.

The script sleeps longer on a host whose environment has IS_SLOW_HOST, and fails on one with
IS_BROKEN_HOST. It trains ever more slowly until the marker `released` exists.
"""

import os
import sys
import time
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from ltps.torch import Trainer, get_worker_index

kind, marker_directory = sys.argv[1], Path(sys.argv[2])
if "IS_BROKEN_HOST" in os.environ:
    raise FileNotFoundError("this host lacks the data")


def create_samples(seed, count):
    generator = torch.Generator().manual_seed(seed)
    ids = torch.randint(50, (count, 3), generator=generator)
    return ids, torch.randn(count, 1, generator=generator) + ids[:, :1] / 50


def generate_epochs(trainer):
    if kind == "function":
        yield trainer.iterate_batches(lambda index, step: create_samples(index << 20 | step, 8))
        return
    loader = DataLoader(TensorDataset(*create_samples(get_worker_index(), 56)), 8, shuffle=True)
    while not trainer.is_finished:
        yield trainer.iterate_batches(loader)


torch.manual_seed(0)
model = nn.Sequential(nn.EmbeddingBag(50, 8, sparse=True), nn.Linear(8, 8), nn.Linear(8, 1))
if kind == "loader":
    model.insert(2, nn.Dropout(0.2))
optimizers = [
    torch.optim.Adagrad(model[0].parameters(), 0.1),
    torch.optim.Adam(model[1:].parameters(), 0.01),
]
mean_loss = 1.0
with Trainer(model, optimizers, get_ids=lambda batch: {"0.weight": batch[0]}) as trainer:
    torch.manual_seed(1 + trainer.worker_index)
    for batches in generate_epochs(trainer):
        for ids, targets in batches:
            if not (marker_directory / "released").exists():
                time.sleep(
                    (0.6 if "IS_SLOW_HOST" in os.environ else 0.2) * 1.02**trainer.step_index
                )
            loss = nn.functional.mse_loss(model(ids), targets)
            if kind == "loader":
                mean_loss = 0.9 * mean_loss + 0.1 * loss.item()
                loss = loss / mean_loss
            trainer.minimize_loss(loss)
