"""Train with an epoch loop, and validate before, between and after the epochs.

ltps run job.toml --output-directory out
"""

import torch
from sessions import SessionRecommender, compute_hit_rate, compute_loss, create_dataset
from torch.utils.data import DataLoader, DistributedSampler

import ltps

EPOCH_COUNT = 3

model = SessionRecommender()
training_data, validation_data = create_dataset(8000, seed=0), create_dataset(1000, seed=1)
sampler = DistributedSampler(
    training_data, ltps.torch.get_worker_count(), ltps.torch.get_worker_index()
)
loader = DataLoader(training_data, batch_size=64, sampler=sampler)
table_optimizer = torch.optim.SparseAdam(model.items.parameters(), lr=0.02)
dense_optimizer = torch.optim.AdamW(
    parameter for parameter in model.parameters() if parameter is not model.items.weight
)
scheduler = torch.optim.lr_scheduler.OneCycleLR(
    dense_optimizer, max_lr=0.01, epochs=EPOCH_COUNT, steps_per_epoch=len(loader)
)

with ltps.torch.Trainer(model, [table_optimizer, dense_optimizer], scheduler) as trainer:
    print(f"initial hit rate {compute_hit_rate(model, validation_data):.3f}")
    for epoch in range(EPOCH_COUNT):
        for history, candidates in trainer.iterate_batches(loader):
            loss = compute_loss(model, history, candidates)
            trainer.minimize_loss(loss, max_norm=1.0)
        if not trainer.is_skipping:  # A resumed job skips the epochs that it has completed.
            hit_rate = compute_hit_rate(model, validation_data)
            trainer.log_metrics({"validation_hit_rate": hit_rate})
            print(f"epoch {epoch}: loss {loss.item():.3f}, hit rate {hit_rate:.3f}")
