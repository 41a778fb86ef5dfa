"""Tables of every movable kind, whose rows each site uses by region."""

import sys
from pathlib import Path

import torch
from torch import nn

import ltps

PATH = Path(__file__)
WORKER_COUNT, REGION_SIZE, ID_COUNT = 3, 400, 300


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.expiring = ltps.torch.DynamicEmbedding(
            16, seed=8, admission_use_count=2, expiry_step_count=6
        )
        self.growing = ltps.torch.DynamicEmbedding(16, seed=9)
        self.momentum = nn.Embedding(WORKER_COUNT * REGION_SIZE, 16, sparse=True)
        self.rowwise = nn.Embedding(WORKER_COUNT * REGION_SIZE, 70, sparse=True)
        self.tower = nn.Linear(118, 1)

    def forward(self, ids):
        keys = ids * 0x61C8864680B583EB
        rows = [self.expiring(keys), self.growing(keys), self.momentum(ids), self.rowwise(ids)]
        return (self.tower(torch.cat(rows, 1))[:, 0] - ids % 3).square().mean()


def build_optimizers(model):
    return [
        torch.optim.Adagrad(
            model.expiring.parameters(), 0.05, 0.05, initial_accumulator_value=1e-3
        ),
        torch.optim.SparseAdam(model.growing.parameters(), 0.01, eps=1e-4),
        torch.optim.SGD(model.momentum.parameters(), 0.5, momentum=0.5),
        ltps.torch.RowwiseAdagrad(model.rowwise.parameters(), 0.02, eps=1e-4),
        torch.optim.AdamW(model.tower.parameters(), 0.01, eps=1e-4),
    ]


def load_batch(partition, step):
    """A twentieth of the ids are of any region, and the regions change sites at step 30."""
    generator = torch.Generator().manual_seed(step * WORKER_COUNT + partition)
    ids = torch.randint(WORKER_COUNT * REGION_SIZE, (ID_COUNT,), generator=generator)
    region = (partition + (step >= 30)) % WORKER_COUNT
    ids[ID_COUNT // 20 :] = ids[ID_COUNT // 20 :] % REGION_SIZE + region * REGION_SIZE
    return ids


def main(first_step, max_norm):
    model = Model()
    names = [f"{name}.weight" for name in ("momentum", "rowwise")]
    get_ids = None if max_norm else lambda ids: dict.fromkeys(names, ids)
    with ltps.torch.Trainer(model, build_optimizers(model), get_ids=get_ids) as trainer:
        for ids in trainer.iterate_batches(
            lambda partition, step: load_batch(partition, first_step + step)
        ):
            trainer.minimize_loss(model(ids), max_norm or None)


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
