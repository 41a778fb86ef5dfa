"""Selects the best checkpoint by the exact AUC of all workers' held-out samples.

Needs torchmetrics. Run: ltps run job.toml
"""

import torch
from clicks import ClickModel, generate_held_out, generate_impressions
from torch.nn.functional import binary_cross_entropy_with_logits
from torch.utils.data import DataLoader
from torchmetrics.classification import BinaryAUROC

import ltps


@torch.no_grad()
def validate(model, trainer, held_out):
    auroc = BinaryAUROC()  # It keeps every score. For many millions, count with thresholds=10_000.
    totals = {"predicted": 0.0, "clicks": 0}
    model.eval()
    for items, regions, clicks in DataLoader(held_out, batch_size=5_000):
        scores = model(items, regions).sigmoid()
        auroc.update(scores, clicks.long())
        totals["predicted"] += scores.sum()
        totals["clicks"] += clicks.long().sum()
    model.train()
    totals = trainer.sum_tensors(totals)
    # Both values cover all workers. The call logs them, and selects the best checkpoint.
    values = {"auc": auroc.compute(), "calibration": totals["predicted"] / totals["clicks"]}
    return trainer.average_metrics(values)


model = ClickModel()
with ltps.torch.Trainer(model, torch.optim.Adagrad(model.parameters(), lr=0.3)) as trainer:
    loader = DataLoader(generate_impressions(trainer.worker_index, 10_000, seed=1), batch_size=500)
    held_out = generate_held_out(trainer.worker_index)
    for epoch in range(3):
        for items, regions, clicks in trainer.iterate_batches(loader):
            trainer.minimize_loss(binary_cross_entropy_with_logits(model(items, regions), clicks))
        if not trainer.is_skipping:
            metrics = validate(model, trainer, held_out)
            if trainer.worker_index == 0:
                print(f"epoch {epoch}: {metrics}")
