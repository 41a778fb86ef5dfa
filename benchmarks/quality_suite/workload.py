"""A workload: a task with its optimizers, learning rates, schedule and batches."""

import functools
import math
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor, nn, optim
from torch.optim.lr_scheduler import LambdaLR

from benchmarks.quality_suite.task import SITES, Batch, Task
from ltps.torch import RowwiseAdagrad

OPTIMIZERS = {
    "sgd": optim.SGD,
    "momentum": functools.partial(optim.SGD, momentum=0.9),
    "nesterov": functools.partial(optim.SGD, momentum=0.9, nesterov=True, weight_decay=1e-4),
    "adagrad": optim.Adagrad,
    "rowwise_adagrad": RowwiseAdagrad,
    "adam": optim.Adam,
    "adamw": functools.partial(optim.AdamW, weight_decay=0.05),
    "sparse_adam": optim.SparseAdam,
    "rmsprop": optim.RMSprop,
    "high_momentum": functools.partial(optim.SGD, momentum=0.98),
    "amsgrad": functools.partial(optim.Adam, betas=(0.9, 0.95), amsgrad=True),
    "centered_rmsprop": functools.partial(optim.RMSprop, momentum=0.9, centered=True),
    # The shards lack these two, so they run on the workers.
    "nadam": optim.NAdam,
    "adafactor": optim.Adafactor,
}
RATE_DECAYS = {
    "none": lambda progress: 1.0,
    "linear": lambda progress: 2 * (1 - progress),
    "cosine": lambda progress: (1 + math.cos(math.pi * progress)) / 2,
    "steps": lambda progress: 0.1 ** ((progress >= 0.6) + (progress >= 0.85)),
}


@dataclass(frozen=True)
class Workload:
    task_class: type[Task]
    step_count: int
    dense: tuple[str, float] | None = None
    """The key in OPTIMIZERS and the peak learning rate for dense parameters."""
    tables: tuple[str, float] | None = None
    """The same for tables."""
    pretraining: "Workload | None" = None
    """Makes this a warm start: from that workload's PyTorch model, on drifted labels."""
    has_sorted_sites: bool = False
    """A site's examples go to its workers by descending partition key."""
    rate_decay: str = "linear"
    """The key in RATE_DECAYS."""

    @functools.cached_property
    def task(self) -> Task:
        return self.task_class(has_drift=self.pretraining is not None)

    @property
    def needs_complete_steps(self) -> bool:
        """Whether ltps is expected to wait for every late worker."""
        names = {item[0] for item in (self.dense, self.tables) if item}
        return bool(names - {"sgd", "adagrad", "rowwise_adagrad"} or self.task.max_gradient_norm)

    def build_model(self, seed: int) -> nn.Module:
        torch.manual_seed(seed)
        return self.task.build_model()

    def build_optimizers(self, model: nn.Module) -> tuple[list[optim.Optimizer], list[LambdaLR]]:
        dense, tables = [], []
        for name, parameter in model.named_parameters():
            is_table = name.removesuffix(".weight") in self.task.table_names
            if parameter.requires_grad:
                (tables if is_table else dense).append(parameter)
        optimizers = [
            OPTIMIZERS[choice[0]](parameters, lr=choice[1])
            for choice, parameters in ((self.dense, dense), (self.tables, tables))
            if parameters
        ]
        return optimizers, [LambdaLR(item, self.compute_rate_factor) for item in optimizers]

    def compute_rate_factor(self, step: int) -> float:
        """Warm up for 5% of the steps, and then follow `rate_decay`, up to a factor of 1."""
        warm_up = (step + 1) / (0.05 * self.step_count)
        return max(0.0, min(warm_up, 1.0, RATE_DECAYS[self.rate_decay](step / self.step_count)))

    def load_batch(self, seed: int, worker_count: int, partition_index: int, step: int) -> Batch:
        count = self.task.batch_size // worker_count
        site_index = get_site_index(partition_index, worker_count)
        if not self.has_sorted_sites:
            generator = np.random.default_rng([2, seed, step, partition_index])
            return self.task.sample_training_batch(generator, count, site_index, step)
        batch, order = _sample_site_batch(self.task, seed, site_index, step)
        indices = order.view(-1, count)[partition_index % (worker_count // len(SITES))]
        return {key: values[indices] for key, values in batch.items()}

    def get_ids(self, batch: Batch) -> Batch:
        return {f"{name}.weight": batch[name] for name in self.task.table_names}


@functools.lru_cache(1)
def _sample_site_batch(task: Task, seed: int, site_index: int, step: int) -> tuple[Batch, Tensor]:
    """Return a site's examples of one step, and their indices in sorted order."""
    generator, count = (
        np.random.default_rng([5, seed, step, site_index]),
        task.batch_size // len(SITES),
    )
    batch = task.sample_training_batch(generator, count, site_index, step)
    return batch, task.get_partition_keys(batch).argsort(descending=True, stable=True)


def get_site_index(worker_index: int, worker_count: int) -> int:
    """Return the site in which `ltps run` starts the worker."""
    return worker_index * len(SITES) // worker_count
