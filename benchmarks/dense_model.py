"""A training script for `benchmarks.timings`: a multilayer perceptron without tables.

Arguments: the width and the number of layers.
"""

import resource
import sys

import torch

from ltps.torch import Trainer

BATCH_SIZE = 16
width, layer_count = map(int, sys.argv[1:])


def load_batch(partition_index: int, step: int) -> torch.Tensor:
    generator = torch.Generator().manual_seed(partition_index << 20 | step)
    return torch.randn(BATCH_SIZE, width, generator=generator)


model = torch.nn.Sequential()
for _ in range(layer_count):
    model.extend([torch.nn.Tanh(), torch.nn.Linear(width, width)])
with Trainer(model, torch.optim.AdamW(model.parameters(), 1e-4)) as trainer:
    for inputs in trainer.iterate_batches(load_batch):
        loss = torch.nn.functional.mse_loss(model(inputs), inputs.roll(1, 1))
        loss.backward()
        trainer.step(loss)
    trainer.log_metrics({"peak_rss_kib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss})
