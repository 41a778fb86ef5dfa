"""A small model with a table, a random buffer and a schedule. Argument: the hidden width."""

import sys
from pathlib import Path

import torch
from torch import nn

import ltps

PATH = Path(__file__)


class Regression(nn.Module):
    def __init__(self, width=4):
        super().__init__()
        self.table = nn.EmbeddingBag(50, 6, sparse=True)
        self.projection = nn.Buffer(torch.randn(6, 6))
        self.tower = nn.Sequential(nn.Linear(6, width), nn.Tanh(), nn.Linear(width, 1))

    def forward(self, ids):
        return (self.tower(self.table(ids) @ self.projection) - ids[:, :1].sin()).square().mean()


def build_optimizers(model):
    optimizers = [
        torch.optim.SparseAdam(model.table.parameters(), lr=0.05, eps=1e-4),
        torch.optim.AdamW(model.tower.parameters(), lr=0.02, eps=1e-4),
    ]
    return optimizers, torch.optim.lr_scheduler.ExponentialLR(optimizers[1], 0.9)


def generate_global_batch(step):
    return torch.randint(50, (12, 3), generator=torch.Generator().manual_seed(step))


if __name__ == "__main__":
    torch.manual_seed(ltps.torch.get_job_config().job.seed)
    model = Regression(*map(int, sys.argv[1:]))
    with ltps.torch.Trainer(model, *build_optimizers(model)) as trainer:
        for ids in trainer.iterate_batches(
            lambda partition, step: generate_global_batch(step)[partition :: trainer.worker_count]
        ):
            loss = model(ids)
            loss.backward()
            trainer.step(loss)
            trainer.log_metrics({"held_out_loss": model(generate_global_batch(1000))})
        trainer.log_metrics({"final_bias": model.tower[2].bias})
