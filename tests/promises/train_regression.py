"""A model whose gradients depend on its parameters, and whose optimizers have state."""

import sys
import time
from pathlib import Path

import torch

import ltps

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.promises import record

TABLE_ROW_COUNT = 500


def build_model() -> tuple[torch.nn.Module, list[torch.optim.Optimizer]]:
    torch.manual_seed(0)
    table = torch.nn.Embedding(TABLE_ROW_COUNT, 32, sparse=True)
    tower = torch.nn.Linear(32, 32)
    optimizers = [
        torch.optim.SparseAdam(table.parameters(), lr=0.01),
        torch.optim.AdamW(tower.parameters(), lr=0.003),
    ]
    return torch.nn.Sequential(table, tower), optimizers


def load_batch(partition_index: int, step: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the same batch for all partitions, so that evicting a worker changes no mean."""
    generator = torch.Generator().manual_seed(step)
    ids = torch.randint(TABLE_ROW_COUNT, (64,), generator=generator)
    return ids, ids[:, None] % 7 + torch.randn(64, 32, generator=generator)


def compute_loss(model: torch.nn.Module, batch: tuple[torch.Tensor, torch.Tensor]) -> torch.Tensor:
    return (model(batch[0]) - batch[1]).square().mean()


if __name__ == "__main__":
    model, optimizers = build_model()
    with ltps.torch.Trainer(model, optimizers) as trainer:
        for batch in trainer.iterate_batches(load_batch):
            compute_loss(model, batch).backward()
            is_throttled = sys.argv[1:] and Path(sys.argv[1], record.THROTTLE_FILE_NAME).exists()
            time.sleep(record.THROTTLED_STEP_TIME_S if is_throttled else 0.1)
            trainer.step()
