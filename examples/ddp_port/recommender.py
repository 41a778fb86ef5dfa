"""A matrix factorization model and synthetic ratings, shared by both training scripts."""

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset

USER_COUNT = 200
ITEM_COUNT = 100
EPOCH_COUNT = 5


class Recommender(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.users = nn.Embedding(USER_COUNT, 8, sparse=True)
        self.items = nn.Embedding(ITEM_COUNT, 8, sparse=True)
        self.head = nn.Linear(8, 1)
        nn.init.normal_(self.users.weight, std=0.1)
        nn.init.normal_(self.items.weight, std=0.1)

    def forward(self, users: Tensor, items: Tensor) -> Tensor:
        return self.head(self.users(users) * self.items(items)).squeeze(1)


def generate_ratings(rating_count: int, seed: int) -> TensorDataset:
    """Return users, items and their ratings, which have rank 2 and a variance of about 2."""
    generator = torch.Generator().manual_seed(0)
    user_factors = torch.randn(USER_COUNT, 2, generator=generator)
    item_factors = torch.randn(ITEM_COUNT, 2, generator=generator)
    generator.manual_seed(seed)
    users = torch.randint(USER_COUNT, (rating_count,), generator=generator)
    items = torch.randint(ITEM_COUNT, (rating_count,), generator=generator)
    return TensorDataset(users, items, (user_factors[users] * item_factors[items]).sum(1))


def build_loader(rank: int, world_size: int) -> DataLoader:
    dataset = generate_ratings(10_000, seed=1)
    return DataLoader(dataset, 128, sampler=DistributedSampler(dataset, world_size, rank))
