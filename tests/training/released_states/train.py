"""Commit db24485 saved the states beside this file at step 7. They hold its line numbers."""

import numpy as np
import torch

import ltps


class Annealer:
    count = 0

    def get_weight(self):
        self.count += 1
        return 1 / self.count


def train_epoch(trainer):
    total = 0.0
    for batch in trainer.iterate_batches(torch.arange(1.0, 6.0)[:, None]):
        error = batch.item() + trainer.is_skipping  # As newer weights change it in a repetition.
        weight = annealer.get_weight() * generator.random() * sum(history) * state["scale"]
        trainer.minimize_loss(weight * model(batch).sum())
        history.append(error)
        total += error
    return total


torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(1, 8), torch.nn.Dropout(0.0))
optimizer = torch.optim.SGD(model.parameters())
annealer, generator, history, state = Annealer(), np.random.default_rng(0), [1.0], {"scale": 1.0}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for _ in range(3):
        optimizer.param_groups[0]["lr"] = 1 / (1 + train_epoch(trainer))
        if not trainer.is_skipping:
            model[1].p, state["scale"] = 0.5, state["scale"] / 2
