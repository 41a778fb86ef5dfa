"""TorchRec's optimizers and wrappers. Arguments: a key of CASES, and a directory."""

import os
import signal
import sys
from pathlib import Path

import torch
import torchrec
from torch import nn, optim
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.optim.clipping import GradientClipping, GradientClippingOptimizer
from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper
from torchrec.optim.rowwise_adagrad import RowWiseAdagrad
from torchrec.optim.warmup import WarmupOptimizer, WarmupPolicy, WarmupStage

import ltps

PATH = Path(__file__)
MAX_NORM = 0.05


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        tables = [torchrec.EmbeddingBagConfig(60, 8, name, feature_names=[name]) for name in "ab"]
        self.bags = torchrec.EmbeddingBagCollection(tables)
        self.tower = nn.Sequential(nn.Linear(16, 70), nn.Tanh(), nn.Linear(70, 1))

    def forward(self, features):
        targets = features.lengths()[:6, None].float()
        return (self.tower(self.bags(features).values()) - targets).square().mean()


def wrap_optimizer(module, optimizer_class, **options):
    parameters = dict(module.named_parameters())
    return KeyedOptimizerWrapper(parameters, lambda items: optimizer_class(items, **options))


def add_warmup(optimizer, rate):
    stages = [WarmupStage(WarmupPolicy.LINEAR, 9, 0.1), WarmupStage(WarmupPolicy.INVSQRT, 99)]
    return WarmupOptimizer(optimizer, stages, lr=rate)


def build_wrapped(model):
    """The shards run all of it."""
    tables = wrap_optimizer(model.bags, RowWiseAdagrad, lr=0.1, lr_decay=0.01, eps=1e-4)
    tower = wrap_optimizer(model.tower, optim.Adam, eps=1e-4)
    tower = GradientClippingOptimizer(tower, GradientClipping.NORM, MAX_NORM)
    optimizer = CombinedOptimizer([tables, add_warmup(tower, 0.02)])
    return optimizer, [optim.lr_scheduler.ExponentialLR(tables, 0.9)], lambda: None


def build_in_backward(model):
    """The script clips, and the workers run the tower's optimizer."""
    options = {"lr": 0.1, "initial_accumulator_value": 0.01}
    _apply_optimizer_in_backward(RowWiseAdagrad, model.bags.parameters(), options)
    optimizer = add_warmup(wrap_optimizer(model.tower, optim.NAdam, eps=1e-4), 0.02)
    return optimizer, [], lambda: nn.utils.clip_grad_norm_(model.parameters(), MAX_NORM)


def build_dense(model):
    """Weight decay changes every row, and no shard clips by value, so the workers run both."""
    tables = wrap_optimizer(model.bags, RowWiseAdagrad, lr=0.1, weight_decay=0.01)
    tower = add_warmup(wrap_optimizer(model.tower, optim.SGD, momentum=0.9), 0.1)
    tower = GradientClippingOptimizer(tower, GradientClipping.VALUE, MAX_NORM)
    clipped = [*model.tower[2].parameters(), model.bags.embedding_bags["b"].weight]
    return CombinedOptimizer([tables, tower]), [], lambda: nn.utils.clip_grad_norm_(clipped, 0.5)


CASES = {"wrapped": build_wrapped, "in_backward": build_in_backward, "dense": build_dense}


def load_batch(partition, step):
    generator = torch.Generator().manual_seed(2 * step + partition)
    lengths = torch.randint(4, (12,), generator=generator)
    values = torch.randint(60, (int(lengths.sum()),), generator=generator)
    return torchrec.KeyedJaggedTensor(["a", "b"], values, lengths=lengths)


def kill_once():
    if not os.path.exists(marker := f"{sys.argv[2]}/killed"):
        Path(marker).touch()
        os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    model = Model()
    optimizer, schedulers, clip_gradients = CASES[sys.argv[1]](model)
    with ltps.torch.Trainer(model, optimizer, schedulers, state={}) as trainer:
        for features in trainer.iterate_batches(load_batch):
            if (trainer.worker_index, trainer.step_index) == (1, 11):
                kill_once()
            model(features).backward()
            clip_gradients()
            trainer.step()
