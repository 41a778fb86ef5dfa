"""A LightningModule with a table. Only the lines that end with "# ltps" are particular to ltps.

Needs the extra `lightning`. Run: ltps run job.toml
"""

import lightning
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.utils.data import DataLoader, TensorDataset
from torchmetrics.classification import BinaryAUROC

from ltps.torch.integrations.lightning import LtpsStrategy  # ltps

ITEM_COUNT = 300


class Ranker(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.items = nn.EmbeddingBag(ITEM_COUNT, 8, sparse=True)
        self.tower = nn.Sequential(nn.Linear(8, 32), nn.ReLU(), nn.Linear(32, 1))
        self.auroc = BinaryAUROC()

    def forward(self, items):
        return self.tower(self.items(items)).squeeze(1)

    def training_step(self, batch, batch_index):
        return binary_cross_entropy_with_logits(self(batch[0]), batch[1])

    def validation_step(self, batch, batch_index):
        self.auroc.update(self(batch[0]).sigmoid(), batch[1].long())
        self.log("auc", self.auroc)

    def configure_optimizers(self):
        optimizer = torch.optim.Adagrad(self.parameters(), lr=0.3)
        return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)]


def generate_clicks(sample_count):
    items = torch.randint(ITEM_COUNT, (sample_count, 3))
    return TensorDataset(items, ((items % 2).sum(1) > 1).float())


lightning.seed_everything(0)
training_loader = DataLoader(generate_clicks(8_000), batch_size=200, shuffle=True)
held_out_loader = DataLoader(generate_clicks(2_000), batch_size=500)
trainer = lightning.Trainer(
    max_epochs=3,
    gradient_clip_val=1.0,
    logger=False,
    strategy=LtpsStrategy(),  # ltps
    enable_checkpointing=False,  # ltps
)
trainer.fit(Ranker(), training_loader, held_out_loader)
