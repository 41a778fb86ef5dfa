"""Loops that append each point that they pass to a trace, and pause where a file asks for it.

Arguments: the name of the loop, and the directory of those files.
"""

import os
import random
import sys
import time
from pathlib import Path

import numpy as np
import torch
import torchmetrics
from torch import nn
from torch.utils.data import DataLoader, Dataset

import ltps.torch
from ltps.torch.restore.step_recorder import StepRecorder

LOOP_NAME, DIRECTORY = sys.argv[1], Path(sys.argv[2])
INDEX = ltps.torch.get_worker_index()
BATCH_SIZE = 8
RECORD_INTERVAL = 8 if LOOP_NAME == "best_metric" else 4
StepRecorder.get_interval = lambda _: RECORD_INTERVAL  # Or it depends on the machine's speed.


def trace_point(point, *values):
    if trainer.is_skipping:
        return
    with (DIRECTORY / f"trace-{INDEX}").open("a") as file:
        print(os.getpid(), point, *values, file=file)
    request = DIRECTORY / f"pause-{INDEX}-{point}"
    if request.exists():
        request.write_text("paused")
    while request.exists():
        time.sleep(0.01)


class Model(nn.Module):
    def __init__(self, *layers):
        super().__init__()
        self.table = nn.Embedding(50, 8, sparse=True)
        self.layers = nn.Sequential(nn.Linear(8, 16), *layers, nn.ReLU(), nn.Linear(16, 1))

    def forward(self, ids, noise):
        return self.layers(self.table(ids) + noise[:, None]).squeeze(1)


class AugmentedSamples(Dataset):
    def __init__(self, batch_count):
        self.sample_count = batch_count * BATCH_SIZE

    def __len__(self):
        return self.sample_count

    def __getitem__(self, index):
        noise = random.random() + np.random.rand() + torch.rand(())
        return (7 * index + INDEX) % 50, noise / 10


class AverageMeter:
    total, count = 0.0, 0

    def update(self, value):
        self.total, self.count = self.total + value, self.count + 1


def load_batch(partition_index, step):
    generator = torch.Generator().manual_seed(1000 * step + partition_index)
    return torch.randint(50, [BATCH_SIZE], generator=generator), torch.zeros(BATCH_SIZE)


def compute_loss(ids, noise):
    return (model(ids, noise) - ids % 3).square().mean()


def train_with_function():
    for batch in trainer.iterate_batches(load_batch):
        trace_point(f"step-{trainer.step_index}")
        trainer.minimize_loss(compute_loss(*batch))


def train_with_loader():
    """Each step has two calls of all workers with the same names, and one precedes the loop."""
    loader = DataLoader(AugmentedSamples(25), BATCH_SIZE, shuffle=True, num_workers=2)
    total = trainer.sum_tensors({"count": INDEX})["count"].item()
    meter, scale, previous = AverageMeter(), 1.0, torch.zeros(5000)
    for batch in trainer.iterate_batches(loader, epoch_count=3):
        loss = compute_loss(*batch)
        mean = trainer.average_metrics({"loss": loss})["loss"]
        trace_point(f"step-{trainer.step_index}", mean)
        trainer.minimize_loss(loss * (scale + total + previous.mean()) / (1 + mean))
        meter.update(loss.item())
        previous = torch.rand(5000)
        scale = 1 / (1 + trainer.average_metrics({"loss": meter.total / meter.count})["loss"])


def train_with_validation():
    """The partitions have 12 to 15 batches, so that the shorter ones have idle steps."""
    loader = DataLoader(AugmentedSamples(12 + INDEX), BATCH_SIZE, shuffle=True)
    mean_error, mean_loss, scale = torchmetrics.MeanMetric(), torchmetrics.MeanMetric(), 1.0
    for epoch in range(4):
        model.train()
        for batch in trainer.iterate_batches(loader):
            trace_point(f"step-{trainer.step_index}")
            trainer.minimize_loss(scale * (loss := compute_loss(*batch)))
            mean_loss.update(loss.detach())
        model.eval()
        trace_point(f"validation-{15 * epoch + 14}")
        with torch.no_grad():
            mean_error.update(error := compute_loss(*load_batch(INDEX, 0)))
        pooled = mean_error.compute().item() + mean_loss.compute().item()
        trace_point(f"pooled-{15 * epoch + 14}", pooled)
        scale = 1 / (1 + pooled + trainer.average_metrics({"error": error})["error"])
        trace_point(f"validated-{epoch}", scale)
        mean_error.reset()


def train_with_best_metric():
    """A validation's local result scales the later losses. The second one is not the best."""
    scale = 1.0
    for batch in trainer.iterate_batches(DataLoader(AugmentedSamples(24), BATCH_SIZE)):
        trace_point(f"step-{trainer.step_index}", scale)
        trainer.minimize_loss(scale * compute_loss(*batch))
        if trainer.step_index in (2, 9) and not trainer.is_skipping:
            model.eval()
            with torch.no_grad():
                error = compute_loss(*load_batch(INDEX, 0)).item()
            trainer.average_metrics({"error": error + 100 * trainer.step_index})
            scale = 1 / (1 + error)
            model.train()


def train_with_phases():
    """A skipped epoch changes `state`, so that a restore needs a second run of the script."""
    while state["epoch"] < 3:
        loader = DataLoader(AugmentedSamples(5 + state["epoch"]), BATCH_SIZE, shuffle=True)
        for batch in trainer.iterate_batches(loader):
            trace_point(f"step-{trainer.step_index}")
            trainer.minimize_loss(compute_loss(*batch))
        state["epoch"] += 1


def train_with_late_tensor():
    """The loop defines a large tensor that its next iteration reads."""
    for batch in trainer.iterate_batches(DataLoader(AugmentedSamples(12), BATCH_SIZE)):
        trace_point(f"step-{trainer.step_index}")
        scale = previous.mean() if trainer.step_index else 1  # noqa: F821
        trainer.minimize_loss(scale * compute_loss(*batch))
        previous = torch.rand(5000)  # noqa: F841


torch.manual_seed(0)
model = Model(*[] if LOOP_NAME == "function" else [nn.BatchNorm1d(16), nn.Dropout(0.2)])
for seed_generator in torch.manual_seed, np.random.seed, random.seed:
    seed_generator(INDEX)
optimizers = [
    torch.optim.SparseAdam(model.table.parameters(), 0.01),
    torch.optim.AdamW(model.layers.parameters(), 0.01),
]
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizers[1], 0.99)
state = {"epoch": 0} if LOOP_NAME == "phases" else None
with ltps.torch.Trainer(model, optimizers, scheduler, state) as trainer:
    globals()[f"train_with_{LOOP_NAME}"]()
