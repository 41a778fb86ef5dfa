"""A model with one branch for each optimizer that the workers run. Argument: a Case's fields."""

import json
import sys
import time
from pathlib import Path
from typing import NamedTuple

import pytorch_optimizer
import torch
from safetensors.torch import save_file
from torch import nn, optim

import ltps
from ltps.torch.restore import step_recorder
from ltps.worker.client import get_current_client

PATH = Path(__file__)
SAMPLE_COUNT = 12


class Case(NamedTuple):
    directory: str
    """Each worker writes its final tower there."""
    seed: int = 0
    pause_steps: tuple[int, ...] = ()
    """A worker writes "STEP-INDEX" in each, and waits until the directory has "continue-STEP"."""
    has_records: bool = False
    """Whether every step has a record, whatever it costs, or none."""


class CustomAdamW(optim.AdamW):
    pass


class CustomSGD(optim.SGD):
    pass


OPTIMIZERS = {
    "subclass": lambda items: CustomAdamW(items, lr=0.01, eps=1e-4),
    "lamb": lambda items: pytorch_optimizer.Lamb(items, lr=0.01, eps=1e-4),
    "adafactor": lambda items: optim.Adafactor(items, lr=0.01),
    "lion": lambda items: pytorch_optimizer.Lion(items, lr=0.002, weight_decay=0.1),
    "shampoo": lambda items: pytorch_optimizer.Shampoo(items, lr=0.002, matrix_eps=0.01),
    "prodigy": lambda items: pytorch_optimizer.Prodigy(items, d0=0.001),
    "lookahead": lambda items: pytorch_optimizer.Lookahead(optim.NAdam(items, eps=1e-4), k=4),
    "muon": lambda items: optim.Muon(items, lr=0.0002),
    "shards": lambda items: optim.AdamW(items, lr=0.01, eps=1e-4),
    "rarely_used": lambda items: optim.RAdam(items, lr=0.01, weight_decay=0.1),
}


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.EmbeddingBag(50, 20, sparse=True)
        self.counter = nn.Parameter(torch.zeros(1))
        """Its optimizer adds 1 in each step."""
        self.tower = nn.ModuleDict({name: nn.Linear(20, 7, name != "muon") for name in OPTIMIZERS})

    def forward(self, ids, step=0):
        features, targets = self.table(ids), (ids[:, :1] * torch.arange(1, 8)).sin()
        layers = [item for name, item in self.tower.items() if name != "rarely_used" or step % 3]
        return (
            sum((layer(features) - targets).square().mean() for layer in layers)
            - (self.counter - self.counter.detach()).sum()
        )


def build_training(seed):
    torch.manual_seed(seed)
    model = Model()
    optimizers = [build(list(model.tower[name].parameters())) for name, build in OPTIMIZERS.items()]
    optimizers.append(optim.Adagrad(model.table.parameters(), lr=0.05, eps=1e-4))
    optimizers.append(CustomSGD([model.counter], lr=1))
    return model, optimizers, [optim.lr_scheduler.ExponentialLR(optimizers[1], 0.9)]


def generate_global_batch(step):
    return torch.randint(50, (SAMPLE_COUNT, 3), generator=torch.Generator().manual_seed(step))


def has_delivered_records():
    client = get_current_client()
    records, network = client._node.control.records, client._node.context.network
    return client._run_operation(
        lambda set_result, _: set_result(
            not (records._unsent_count or network.has_undelivered_messages())
        )
    )


def wait_at_step(case, trainer):
    step, directory = trainer.step_index, Path(case.directory)
    if step in case.pause_steps and not trainer.is_skipping:
        while case.has_records and not has_delivered_records():  # A kill follows the marker.
            time.sleep(0.02)
        (directory / f"{step}-{trainer.worker_index}").touch()
        while not (directory / f"continue-{step}").exists():
            time.sleep(0.02)


if __name__ == "__main__":
    case = Case(**json.loads(sys.argv[1]))
    if case.has_records:
        step_recorder.StepRecorder.get_interval = lambda self: 1
    else:
        step_recorder.MAX_RECORD_BYTES = 0
    model, *arguments = build_training(case.seed)
    with ltps.torch.Trainer(model, *arguments) as trainer:
        for ids in trainer.iterate_batches(
            lambda partition, step: generate_global_batch(step)[partition :: trainer.worker_count]
        ):
            loss = model(ids, trainer.step_index)
            wait_at_step(case, trainer)
            trainer.minimize_loss(loss)
    save_file(model.tower.state_dict(), f"{case.directory}/{trainer.worker_index}.safetensors")
