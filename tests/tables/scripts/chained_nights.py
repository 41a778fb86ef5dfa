"""A model with every kind of state, whose nights continue one stream of batches."""

import sys
from pathlib import Path

import torch
from torch import nn

import ltps

PATH = Path(__file__)
BATCH_SIZE = 12
SEED = 3
INITIALIZER = ltps.torch.uniform_initializer(-0.5, 0.5)


class Model(nn.Module):
    def __init__(self, **segment_options):
        super().__init__()
        torch.manual_seed(0)
        self.segments = ltps.torch.DynamicEmbeddingBag(
            70, admission_use_count=2, expiry_step_count=3, padding_idx=0, **segment_options
        )
        self.drivers = ltps.torch.DynamicEmbedding(4, seed=9)
        self.hours = nn.Embedding(24, 4, sparse=True)
        self.tower = nn.Sequential(nn.Linear(78, 8), nn.Tanh(), nn.Linear(8, 1))
        self.register_buffer("batch_count", torch.tensor(0))

    def forward(self, ids):
        self.batch_count += 1
        features = [self.segments(ids), self.drivers(ids[:, 0]), self.hours(ids[:, 1] % 24)]
        return (self.tower(torch.cat(features, 1))[:, 0] - ids[:, 0] % 3).square().mean()


def build_optimizers(model):
    return [
        torch.optim.Adagrad(model.segments.parameters(), 0.1, 0.05, initial_accumulator_value=1e-3),
        torch.optim.SparseAdam(model.drivers.parameters(), 0.03, eps=1e-4),
        ltps.torch.RowwiseAdagrad(model.hours.parameters(), 0.1, eps=1e-4),
        torch.optim.AdamW(model.tower.parameters(), 0.01, eps=1e-4),
    ]


def load_global_batch(step):
    """Return ids that drift with `step`, spread over all of int64."""
    generator = torch.Generator().manual_seed(step)
    ranks = torch.randint(100, (BATCH_SIZE, 4), generator=generator) + 2 * step - 50
    return ranks * 0x61C8864680B583EB


def main(first_step):
    def load_batch(partition, step):
        return load_global_batch(first_step + step).chunk(trainer.worker_count)[partition]

    model, initializers = Model(), {"segments.weight": INITIALIZER}
    get_ids = (lambda ids: {"segments.weight": ids}) if first_step else None
    with ltps.torch.Trainer(
        model, build_optimizers(model), initializers=initializers, get_ids=get_ids
    ) as trainer:
        for ids in trainer.iterate_batches(load_batch):
            (loss := model(ids)).backward()
            model.drivers.weight.grad = model.drivers.weight.grad * 0.5
            trainer.step(loss)


if __name__ == "__main__":
    main(int(sys.argv[1]))
