"""More held-out tasks, each of which follows a common training recipe."""

import torch
from numpy.random import Generator, default_rng
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    BinaryTask,
    RegressionTask,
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


class Dialects(RegressionTask):
    """A shared network with an input layer for each of 5 sources. A step reads one source."""

    has_sparse_dense_gradients = True

    def build_teacher(self, generator: Generator) -> None:
        self.mixings = torch.eye(10) + 0.3 * sample_normal(generator, 5, 10, 10)
        self.weights = sample_normal(generator, 10, 6) / 10**0.5

    def build_model(self) -> nn.Module:
        adapters = nn.ModuleList(nn.Linear(10, 32) for _ in self.mixings)
        return nn.ModuleDict({"adapters": adapters, "tower": build_mlp(32, 32, 1)})

    def _sample_for_sources(self, generator: Generator, sources: Tensor) -> Batch:
        latents = sample_normal(generator, len(sources), 10)
        labels = (latents @ self.weights).tanh().sum(1)
        labels += 0.2 * sample_normal(generator, len(sources))
        features = (latents[:, None] @ self.mixings[sources])[:, 0]
        return {"sources": sources, "features": features, "labels": labels}

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        return self._sample_for_sources(generator, sample_uniform_ids(generator, 5, count))

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        source = int(default_rng([6, step]).integers(5))
        return self._sample_for_sources(generator, torch.full((count,), source))

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        sources, adapters = batch["sources"], model["adapters"]
        hidden = sum(
            adapters[index](batch["features"]) * (sources == index)[:, None]
            for index in sources.unique()
        )
        return model["tower"](hidden.tanh())[:, 0]


class Matches(RegressionTask):
    """Predicts a match's margin from its conditions and the skills of two teams of 3 players."""

    batch_size, table_names = 1_536, ("players",)

    def build_teacher(self, generator: Generator) -> None:
        self.skills = sample_normal(generator, 6_000, 4)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"players": build_table(len(self.skills), 4, 0.01)})

    def _compute_margins(self, skills: Tensor, conditions: Tensor) -> Tensor:
        return (skills.sum(2).diff(dim=1)[:, 0] * conditions).sum(1)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        players = sample_skewed_ids(generator, len(self.skills), count, 2, 3, offset=300)
        conditions = 1 + sample_normal(generator, count, 4)
        labels = self._compute_margins(self.skills[players], conditions)
        labels += 0.3 * sample_normal(generator, count)
        return {"players": players, "conditions": conditions, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return self._compute_margins(model["players"](batch["players"]), batch["conditions"])
