"""A training script for `benchmarks.late_workers`: a linear layer, and a sleep as the computation.

Arguments: the computation time in ms, the lateness in ms, and the probability of a late step.
"""

import random
import sys
import time

import torch

from ltps.torch import Trainer

BATCH_SIZE, WIDTH = 16, 128
compute_ms, lateness_ms, late_probability = map(float, sys.argv[1:])


def load_batch(partition_index: int, step: int) -> tuple[torch.Tensor, bool]:
    seed = partition_index << 20 | step
    inputs = torch.randn(BATCH_SIZE, WIDTH, generator=torch.Generator().manual_seed(seed))
    return inputs, random.Random(seed).random() < late_probability


model = torch.nn.Linear(WIDTH, WIDTH)
with Trainer(model, torch.optim.AdamW(model.parameters(), 1e-4)) as trainer:
    for inputs, is_late in trainer.iterate_batches(load_batch):
        time.sleep((compute_ms + is_late * lateness_ms) / 1000)
        loss = torch.nn.functional.mse_loss(model(inputs), inputs.roll(1, 1))
        loss.backward()
        trainer.step(loss)
