"""A click model, and synthetic impressions whose click rate differs by region."""

import torch
from torch import nn
from torch.utils.data import TensorDataset

ITEM_COUNT = 200
REGION_COUNT = 3


class ClickModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.items = nn.Embedding(ITEM_COUNT, 1, sparse=True)
        self.regions = nn.Embedding(REGION_COUNT, 1)
        nn.init.zeros_(self.items.weight)
        nn.init.zeros_(self.regions.weight)

    def forward(self, items, regions):
        return (self.items(items) + self.regions(regions)).squeeze(1)


def generate_impressions(worker_index, sample_count, seed):
    """Each worker sees one region, so its own AUC cannot show that regions are ranked correctly."""
    item_logits = 0.5 * torch.randn(ITEM_COUNT, generator=torch.Generator().manual_seed(0))
    generator = torch.Generator().manual_seed(1000 * seed + worker_index)
    items = torch.randint(ITEM_COUNT, (sample_count,), generator=generator)
    regions = torch.full_like(items, worker_index % REGION_COUNT)
    clicks = torch.bernoulli((item_logits[items] + 2 * regions - 2).sigmoid(), generator=generator)
    return TensorDataset(items, regions, clicks)


def generate_held_out(worker_index):
    return generate_impressions(worker_index, 20_000 + 5_000 * worker_index, seed=2)
