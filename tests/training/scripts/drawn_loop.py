"""A training script whose source and loop a test chooses, and that waits at the test's faults.

Each row of `counts` is the number of times that its sample was trained.
"""

import dataclasses
import itertools
import json
import sys
import time
from pathlib import Path

import torch
from torch import nn
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader, IterableDataset

import ltps

PATH = Path(__file__)
BATCH_SIZE = 4
EPOCH_COUNT = 3
PARTITION_SIZE = 400
SOURCES = ["function", "list", "shuffled", "processes", "stream", "stateful"]
STEP_SCHEDULES = ["constant", "trainer", "state_per_step", "edit"]
EPOCH_SCHEDULES = ["state_per_epoch", "plateau"]


@dataclasses.dataclass(frozen=True)
class Loop:
    source: str
    batch_counts: list[int]
    """Per epoch, by worker. A function has one loop over the batches of all epochs."""
    ending: str = "end_of_data"
    """Or "islice", "break_by_index" or "break_by_step"."""
    has_index: bool = False
    batches_per_step: int = 1
    validation: str | None = None
    """Where the script calls `average_metrics`: "in_loop", "after_loop" or "around_loop"."""
    schedule: str = "constant"
    has_state: bool = False
    has_batch_norm: bool = False
    has_dropout: bool = False


class Model(nn.Module):
    def __init__(self, loop):
        super().__init__()
        sample_count = PARTITION_SIZE * len(loop.batch_counts)
        zeros = torch.zeros(sample_count, 1)
        self.counts = nn.Embedding.from_pretrained(zeros, freeze=False, sparse=True)
        self.tower = nn.Sequential(
            nn.Linear(3, 8),
            nn.BatchNorm1d(8) if loop.has_batch_norm else nn.Identity(),
            nn.Tanh(),
            nn.Dropout(0.25 * loop.has_dropout),
            nn.Linear(8, 1),
        )

    def forward(self, ids):
        features = torch.sin(ids[:, None] * torch.tensor([1.0, 2.0, 5.0]))
        return (self.tower(features)[:, 0] - features.sum(1)).square().mean()


class Stream(IterableDataset):
    def __init__(self, ids):
        self.ids = ids

    def __iter__(self):
        return iter(self.ids[torch.randperm(len(self.ids))])


def build_source(loop, worker_index):
    def load_batch(partition, step):
        if step >= EPOCH_COUNT * loop.batch_counts[partition]:
            raise StopIteration
        return torch.arange(BATCH_SIZE) + partition * PARTITION_SIZE + step * BATCH_SIZE

    ids = torch.arange(loop.batch_counts[worker_index] * BATCH_SIZE) + worker_index * PARTITION_SIZE
    match loop.source:
        case "function":
            return load_batch
        case "list":
            return ids.split(BATCH_SIZE)
        case "stream":
            return DataLoader(Stream(ids), BATCH_SIZE)
        case "stateful":
            from torchdata.stateful_dataloader import StatefulDataLoader

            return StatefulDataLoader(ids, BATCH_SIZE, shuffle=True)
    return DataLoader(ids, BATCH_SIZE, shuffle=True, num_workers=int(loop.source == "processes"))


def wait_for_faults(trainer, faults, location):
    """Let the test inject each fault that is due, once."""
    for number, fault in enumerate(faults):
        path = Path(fault["directory"], f"fault-{number}")
        is_target = (fault["worker_index"], fault["location"]) == (trainer.worker_index, location)
        if is_target and trainer.step_index >= fault["step"] and not trainer.is_skipping:
            path.with_suffix(".due").touch()
            while not path.with_suffix(".injected").exists():
                time.sleep(0.01)


def train_model(loop, faults):
    torch.manual_seed(0)
    model = Model(loop)
    optimizer = torch.optim.SGD(model.tower.parameters(), lr=0.02, momentum=0.5)
    counter = torch.optim.SGD(model.counts.parameters(), lr=len(loop.batch_counts))
    state, schedulers = {"loss_weight": 1.0} if loop.has_state else {}, []
    if loop.schedule == "trainer":
        schedulers = [lr_scheduler.ExponentialLR(optimizer, 0.98)]
    elif loop.schedule == "plateau":
        state["scheduler"] = lr_scheduler.ReduceLROnPlateau(optimizer, "max", 0.5, patience=0)
    elif loop.schedule.startswith("state"):
        state["scheduler"] = lr_scheduler.StepLR(optimizer, 2, 0.9)
    trainer = ltps.torch.Trainer(model, [optimizer, counter], schedulers, state or None)
    loop_count = 1 if loop.source == "function" else EPOCH_COUNT
    step_count = (min(loop.batch_counts) // loop.batches_per_step - 1) * EPOCH_COUNT // loop_count
    batch_count = step_count * loop.batches_per_step

    def wrap_batches(batches):
        batches = itertools.islice(batches, batch_count) if loop.ending == "islice" else batches
        return enumerate(batches) if loop.has_index else batches

    def validate_model():
        wait_for_faults(trainer, faults, "validation")
        model.eval()
        with torch.no_grad():
            loss = model(torch.arange(16) + trainer.worker_index)
        model.train()
        return trainer.average_metrics({"loss": loss})["loss"]

    with trainer:
        source = build_source(loop, trainer.worker_index)
        if loop.validation == "around_loop":
            validate_model()
        for _ in range(loop_count):
            for item in wrap_batches(trainer.iterate_batches(source)):
                index, ids = item if loop.has_index else (0, item)
                loss = model(ids)
                (state.get("loss_weight", 1) * loss - model.counts(ids).sum()).backward()
                wait_for_faults(trainer, faults, "before_step")
                if (index + 1) % loop.batches_per_step:
                    continue
                time.sleep(0.04 * bool(faults))  # So that periodic checkpoints precede the faults.
                trainer.step(loss)
                wait_for_faults(trainer, faults, "after_step")
                if loop.has_state:
                    state["loss_weight"] *= 0.98
                if loop.schedule == "state_per_step":
                    state["scheduler"].step()
                if loop.schedule == "edit" and trainer.step_index % 9 == 8:
                    optimizer.param_groups[0]["lr"] *= 0.7
                is_validation_due = trainer.step_index % 5 == 4 and not trainer.is_skipping
                if loop.validation == "in_loop" and is_validation_due:
                    validate_model()
                if loop.ending == "break_by_index" and index + 1 == batch_count:
                    break
                if loop.ending == "break_by_step" and (trainer.step_index + 1) % step_count == 0:
                    break
            if loop.validation in ("after_loop", "around_loop") and not trainer.is_skipping:
                metric = validate_model()
                if loop.schedule == "plateau":
                    state["scheduler"].step(metric)
            if loop.schedule == "state_per_epoch":
                state["scheduler"].step()


if __name__ == "__main__":
    train_model(Loop(**json.loads(sys.argv[1])), json.loads(sys.argv[2]))
