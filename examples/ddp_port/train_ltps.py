"""The port of train_ddp.py. Run: ltps run job.toml"""

import torch
from recommender import EPOCH_COUNT, Recommender, build_loader

import ltps

torch.manual_seed(0)
model = Recommender()
table_optimizer = torch.optim.SparseAdam([model.users.weight, model.items.weight], lr=0.03)
head_optimizer = torch.optim.AdamW(model.head.parameters(), lr=0.03)
scheduler = torch.optim.lr_scheduler.StepLR(table_optimizer, step_size=100, gamma=0.5)

with ltps.torch.Trainer(model, [table_optimizer, head_optimizer], [scheduler]) as trainer:
    loader = build_loader(trainer.worker_index, trainer.worker_count)
    for users, items, ratings in trainer.iterate_batches(loader, epoch_count=EPOCH_COUNT):
        loss = torch.nn.functional.mse_loss(model(users, items), ratings)
        trainer.minimize_loss(loss)
