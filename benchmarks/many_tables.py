"""A training script with 28 tables, shaped like DLRM on Criteo. Its argument enables `get_ids`."""

import sys

import numpy as np
import torch
from torch import nn

import ltps

TABLE_COUNT, ROW_COUNT, WIDTH, BATCH_SIZE = 28, 100_000, 16, 512


def load_batch(partition: int, step: int) -> tuple[torch.Tensor, torch.Tensor]:
    ranks = np.random.default_rng([partition, step]).zipf(1.2, (BATCH_SIZE, TABLE_COUNT))
    ids = torch.from_numpy(ranks % ROW_COUNT)
    return ids, (ids[:, :1] % 2).float()


def get_ids(batch: tuple[torch.Tensor, torch.Tensor]) -> dict[str, torch.Tensor]:
    return {f"tables.{index}.weight": batch[0][:, index] for index in range(TABLE_COUNT)}


def main() -> None:
    tables = nn.ModuleList(nn.Embedding(ROW_COUNT, WIDTH, sparse=True) for _ in range(TABLE_COUNT))
    tower = nn.Sequential(nn.Linear(TABLE_COUNT * WIDTH, 512), nn.ReLU(), nn.Linear(512, 256))
    tower.extend([nn.ReLU(), nn.Linear(256, 1)])
    model = nn.ModuleDict({"tables": tables, "tower": tower})
    optimizer = torch.optim.Adagrad(model.parameters(), 0.01)
    with ltps.torch.Trainer(
        model, optimizer, get_ids=get_ids if "--get-ids" in sys.argv else None
    ) as trainer:
        for ids, labels in trainer.iterate_batches(load_batch):
            scores = tower(torch.cat([table(ids[:, i]) for i, table in enumerate(tables)], 1))
            loss = nn.functional.binary_cross_entropy_with_logits(scores, labels)
            loss.backward()
            trainer.step(loss)


if __name__ == "__main__":
    main()
