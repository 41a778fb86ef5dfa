"""The interface of a task: a model, a synthetic data distribution and a held-out metric."""

from abc import ABC, abstractmethod

import numpy as np
import torch
from numpy.random import Generator
from torch import Tensor, nn

SITES = ("a", "b", "c")
Batch = dict[str, Tensor]
Metrics = dict[str, float]
"""The held-out metric under the key OVERALL, and that of each slice. Lower is better."""
OVERALL = "overall"


def sample_normal(generator: Generator, *shape: int) -> Tensor:
    return torch.from_numpy(generator.standard_normal(shape, dtype=np.float32))


def sample_uniform_ids(generator: Generator, row_count: int, *shape: int) -> Tensor:
    return torch.from_numpy(generator.integers(row_count, size=shape))


def sample_skewed_ids(generator: Generator, row_count: int, *shape: int, offset: int = 1) -> Tensor:
    """Sample id `i` with a probability that is about proportional to `1 / (i + offset)`."""
    values = offset * (row_count / offset + 1) ** generator.random(shape)
    return torch.from_numpy(values).long() - offset


def sample_mask(generator: Generator, probability: float, *shape: int) -> Tensor:
    return torch.from_numpy(generator.random(shape) < probability)


def sample_binary_labels(generator: Generator, logits: Tensor) -> Tensor:
    return (torch.from_numpy(generator.random(len(logits))) < logits.sigmoid()).float()


def sample_classes(generator: Generator, logits: Tensor) -> Tensor:
    """Sample from the softmax over the last dimension of `logits`."""
    return (logits + torch.from_numpy(generator.gumbel(size=logits.shape))).argmax(-1)


def build_table(row_count: int, width: int, std: float) -> nn.Embedding:
    table = nn.Embedding(row_count, width, sparse=True)
    nn.init.normal_(table.weight, std=std)
    return table


def build_pretrained_table(rows: Tensor) -> nn.Embedding:
    return nn.Embedding.from_pretrained(rows.clone(), freeze=False, sparse=True)


def build_mlp(*widths: int) -> nn.Sequential:
    layers = []
    for index in range(1, len(widths)):
        layers += [nn.Linear(widths[index - 1], widths[index]), nn.ReLU()]
    return nn.Sequential(*layers[:-1])


class Task(ABC):
    batch_size = 384
    """Examples per step, summed over all workers. A multiple of every worker count."""
    evaluation_size = 8_000
    """Held-out examples per site."""
    table_names: tuple[str, ...] = ()
    """The keys of the model's sparse tables, and of their ids in a batch."""
    max_gradient_norm: float | None = None
    """Clips the total norm of each step's gradient."""
    has_sparse_dense_gradients = False
    """Whether a worker's batch leaves a dense parameter, or most of one, without a gradient."""

    def __init__(self, has_drift: bool = False) -> None:
        generator = np.random.default_rng(1)
        self.build_teacher(generator)
        if has_drift:
            self.apply_drift(generator)

    @abstractmethod
    def build_teacher(self, generator: Generator) -> None:
        """Draw the hidden parameters that determine the labels."""

    def apply_drift(self, generator: Generator) -> None:
        """Change the teacher slightly, as between two nightly jobs."""
        raise NotImplementedError(f"{type(self).__name__} has no warm-start variant")

    @abstractmethod
    def build_model(self) -> nn.Module: ...

    @abstractmethod
    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch: ...

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        """Override this if training data depends on `step`, or has outliers."""
        return self.sample_examples(generator, count, site_index)

    def get_partition_keys(self, batch: Batch) -> Tensor:
        """Return one key per example, by which `Workload.has_sorted_sites` partitions the data."""
        keys = batch[self.table_names[0] if self.table_names else "labels"]
        return keys.reshape(len(keys), -1)[:, 0]

    @abstractmethod
    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        """Return one loss per example."""

    def convert_to_metric(self, mean_loss: float) -> float:
        return mean_loss

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {}

    @torch.no_grad()
    def evaluate_model(self, model: nn.Module) -> Metrics:
        generator = np.random.default_rng(3)
        batch = concatenate_batches(
            [self.sample_examples(generator, self.evaluation_size, i) for i in range(len(SITES))]
        )
        losses = self.compute_losses(model, batch).double()
        masks = {OVERALL: slice(None), **self.get_slice_masks(batch)}
        return {
            name: self.convert_to_metric(losses[mask].mean().item()) for name, mask in masks.items()
        }


class RegressionTask(Task):
    """The metric is the root mean squared error."""

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model(batch["features"])

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        errors = self.predict_labels(model, batch) - batch["labels"]
        return errors.square().reshape(len(errors), -1).mean(1)

    def convert_to_metric(self, mean_loss: float) -> float:
        return mean_loss**0.5


class TimeOrderedTask(RegressionTask):
    """Training reads a log in time order. Held-out examples are from all of its steps."""

    log_step_count = 300

    @abstractmethod
    def sample_at_steps(self, generator: Generator, steps: Tensor) -> Batch:
        """Return one example for each element of `steps`."""

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        steps = sample_uniform_ids(generator, self.log_step_count, count)
        return self.sample_at_steps(generator, steps)

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        return self.sample_at_steps(generator, torch.full((count,), step % self.log_step_count))


class BinaryTask(Task):
    """The metric is the log loss."""

    @abstractmethod
    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor: ...

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        return nn.functional.binary_cross_entropy_with_logits(
            self.predict_logits(model, batch), batch["labels"], reduction="none"
        )


def concatenate_batches(batches: list[Batch]) -> Batch:
    return {key: torch.cat([batch[key] for batch in batches]) for key in batches[0]}


def get_site_masks(batch: Batch) -> dict[str, Tensor]:
    return {f"site:{site}": batch["site_indices"] == index for index, site in enumerate(SITES)}
