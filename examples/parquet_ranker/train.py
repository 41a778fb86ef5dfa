"""Trains the ranker. Each worker reads its own files; the partitions need not be equal."""

import torch
from ranker import DATA_DIRECTORY, QueryDataset, Ranker
from torch.utils.data import DataLoader

from ltps.torch import RowwiseAdagrad, Trainer, normal_initializer

paths = sorted(DATA_DIRECTORY.glob("train-*.parquet"))
if not paths:
    raise FileNotFoundError(f"{DATA_DIRECTORY} has no training files; run generate_data.py")

model = Ranker(table_device="meta")
with Trainer(
    model,
    [
        RowwiseAdagrad(model.segments.parameters(), lr=0.05),
        torch.optim.AdamW(model.tower.parameters(), lr=0.003),
    ],
    initializers={"segments.weight": normal_initializer(std=0.01)},
    get_ids=lambda queries: {"segments.weight": queries.segments},
) as trainer:
    dataset = QueryDataset(paths[trainer.worker_index :: trainer.worker_count], batch_size=128)
    loader = DataLoader(dataset, batch_size=None, num_workers=1)  # A process allows prefetching.
    for queries in trainer.iterate_batches(loader, epoch_count=2):
        loss = torch.nn.functional.cross_entropy(model(queries), queries.choices)
        trainer.minimize_loss(loss, max_norm=1.0)
