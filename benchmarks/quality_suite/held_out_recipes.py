"""More held-out tasks, each of which follows a common training recipe."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    BinaryTask,
    Task,
    build_mlp,
    build_table,
    sample_binary_labels,
    sample_classes,
    sample_normal,
    sample_skewed_ids,
    sample_uniform_ids,
)


class Species(Task):
    """A classifier of 48 classes, of which each site sees 16. The metric is cross entropy."""

    batch_size = 1_536

    def build_teacher(self, generator: Generator) -> None:
        self.centers = sample_normal(generator, 48, 3, 16)

    def build_model(self) -> nn.Module:
        return build_mlp(16, 96, 48)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        labels = 16 * site_index + sample_uniform_ids(generator, 16, count)
        centers = self.centers[labels, sample_uniform_ids(generator, 3, count)]
        return {"features": centers + 0.7 * sample_normal(generator, count, 16), "labels": labels}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        logits = model(batch["features"])
        return nn.functional.cross_entropy(logits, batch["labels"], reduction="none")


class Lstm(Task):
    """A language model with a table, whose every step is clipped. The metric is cross entropy."""

    batch_size, evaluation_size, table_names, max_gradient_norm = 192, 1_500, ("tokens",), 0.1

    def build_teacher(self, generator: Generator) -> None:
        self.logits = 4 * sample_normal(generator, 2, 100, 100)

    def build_model(self) -> nn.Module:
        lstm, head = nn.LSTM(32, 64, batch_first=True), nn.Linear(64, 100)
        return nn.ModuleDict({"tokens": build_table(100, 32, 1.0), "lstm": lstm, "head": head})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        tokens = list(sample_skewed_ids(generator, 100, 2, count))
        while len(tokens) < 9:
            logits = self.logits[0, tokens[-1]] + self.logits[1, tokens[-2]]
            tokens.append(sample_classes(generator, logits))
        return {"tokens": torch.stack(tokens[:-1], 1), "labels": torch.stack(tokens[2:], 1)}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        logits = model["head"](model["lstm"](model["tokens"](batch["tokens"]))[0][:, 1:])
        return nn.functional.cross_entropy(logits.mT, batch["labels"], reduction="none").mean(1)


class Spam(BinaryTask):
    """Logistic regression on 30 skewed words, with rows of one value."""

    batch_size, table_names = 3_072, ("words",)

    def build_teacher(self, generator: Generator) -> None:
        self.weights = 1.5 * sample_normal(generator, 5_000)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"words": build_table(5_000, 1, 0.01)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        words = sample_skewed_ids(generator, 5_000, count, 30)
        labels = sample_binary_labels(generator, self.weights[words].sum(1))
        return {"words": words, "labels": labels}

    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["words"](batch["words"]).sum((1, 2))


class Claims(Task):
    """Median regression of heavy-tailed amounts, with a dense embedding of skewed postal codes.

    The metric is the mean absolute error.
    """

    batch_size = 768

    def build_teacher(self, generator: Generator) -> None:
        self.levels = 0.7 * sample_normal(generator, 4_000)
        self.weights = sample_normal(generator, 8) / 4

    def build_model(self) -> nn.Module:
        codes = nn.Embedding(4_000, 8)
        nn.init.normal_(codes.weight, std=0.05)
        return nn.ModuleDict({"codes": codes, "tower": build_mlp(16, 64, 1)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        codes = sample_skewed_ids(generator, 4_000, count)
        features = sample_normal(generator, count, 8)
        noise = 0.1 * sample_normal(generator, count)
        labels = (self.levels[codes] + features @ self.weights + noise).exp()
        return {"codes": codes, "features": features, "labels": labels}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        inputs = torch.cat([model["codes"](batch["codes"]), batch["features"]], 1)
        return (model["tower"](inputs)[:, 0] - batch["labels"]).abs()
