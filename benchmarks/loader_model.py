"""A training script for `benchmarks.lost_time`: a DataLoader, a table, and a sleep as computation.

Arguments: the computation time of a step, and the loading time of a batch, both in ms.
"""

import sys
import time

import torch
from torch import nn
from torch.utils import data

import ltps.torch

BATCH_SIZE, ROW_COUNT, WIDTH = 64, 200_000, 64
compute_ms, load_ms = map(float, sys.argv[1:])


class Samples(data.Dataset):
    def __len__(self) -> int:
        return 20_000 * BATCH_SIZE

    def __getitem__(self, index: int) -> tuple[int, torch.Tensor]:
        time.sleep(load_ms / 1000 * (index % BATCH_SIZE == 0))
        return index * 7919 % ROW_COUNT, torch.rand(())


torch.manual_seed(0)
table = nn.Embedding(ROW_COUNT, WIDTH, sparse=True)
tower = nn.Sequential(nn.Linear(WIDTH, 256), nn.BatchNorm1d(256), nn.Dropout(), nn.Linear(256, 1))
model = nn.Sequential(table, tower)
optimizers = [torch.optim.SparseAdam(table.parameters()), torch.optim.AdamW(tower.parameters())]
with ltps.torch.Trainer(model, optimizers) as trainer:
    sampler = data.DistributedSampler(Samples(), trainer.worker_count, trainer.worker_index)
    loader = data.DataLoader(Samples(), BATCH_SIZE, sampler=sampler, num_workers=2)
    losses = []
    for ids, labels in trainer.iterate_batches(loader, epoch_count=100):
        time.sleep(compute_ms / 1000)
        trainer.minimize_loss(loss := (model(ids).squeeze(1) - labels).square().mean())
        losses.append(loss.item())
