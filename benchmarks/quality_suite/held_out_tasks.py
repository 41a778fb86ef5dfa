"""Tasks whose ltps results must not inform any design decision or constant of ltps."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    BinaryTask,
    RegressionTask,
    Task,
    TimeOrderedTask,
    build_mlp,
    build_pretrained_table,
    build_table,
    get_site_masks,
    sample_binary_labels,
    sample_classes,
    sample_mask,
    sample_normal,
    sample_skewed_ids,
    sample_uniform_ids,
)


class ConvNet(Task):
    """Finds one of 8 patterns at a random offset in noise. The metric is cross entropy."""

    batch_size = 192

    def build_teacher(self, generator: Generator) -> None:
        self.patterns = nn.functional.pad(sample_normal(generator, 8, 2, 7), (0, 17))

    def build_model(self) -> nn.Module:
        return nn.Sequential(
            nn.Conv1d(2, 24, 5, padding=2, padding_mode="circular"),
            nn.GroupNorm(4, 24),
            nn.GELU(),
            nn.Conv1d(24, 24, 5, padding=2, padding_mode="circular"),
            nn.GELU(),
            nn.AdaptiveAvgPool1d(1),
            nn.Flatten(),
            nn.Linear(24, 8),
        )

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        labels = sample_uniform_ids(generator, 8, count)
        positions = (torch.arange(24) + sample_uniform_ids(generator, 24, count, 1, 1)) % 24
        signals = self.patterns[labels].take_along_dim(positions, 2)
        return {"signals": signals + 0.7 * sample_normal(generator, count, 2, 24), "labels": labels}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        logits = model(batch["signals"])
        return nn.functional.cross_entropy(logits, batch["labels"], reduction="none")


class Gru(RegressionTask):
    """Predicts the state of a nonlinear dynamical system after 6 inputs."""

    batch_size = 192

    def build_teacher(self, generator: Generator) -> None:
        self.transition = 0.3 * sample_normal(generator, 6, 6)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"gru": nn.GRU(6, 32, batch_first=True), "head": nn.Linear(32, 6)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features, state = sample_normal(generator, count, 6, 6), torch.zeros(count, 6)
        for inputs in features.unbind(1):
            state = (state @ self.transition + 0.5 * inputs).tanh()
        return {"features": features, "labels": state + 0.05 * sample_normal(generator, count, 6)}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["head"](model["gru"](batch["features"])[0][:, -1])


class Autoencoder(RegressionTask):
    """A linear autoencoder reconstructs 48 readings of rank 6, with noise of 0.01."""

    def build_teacher(self, generator: Generator) -> None:
        self.mixing = sample_normal(generator, 6, 48) / 6**0.5

    def apply_drift(self, generator: Generator) -> None:
        self.mixing += 0.004 * sample_normal(generator, 6, 48)

    def build_model(self) -> nn.Module:
        return nn.Sequential(nn.Linear(48, 6), nn.Linear(6, 48))

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        readings = sample_normal(generator, count, 6) @ self.mixing
        readings += 0.01 * sample_normal(generator, count, 48)
        return {"features": readings, "labels": readings}


class Fares(RegressionTask):
    """Tabular regression on raw features: 3 heavy-tailed amounts and 29 sparse indicators."""

    def build_teacher(self, generator: Generator) -> None:
        self.effects = 0.5 * sample_normal(generator, 29)

    def build_model(self) -> nn.Module:
        return nn.Sequential(nn.Linear(32, 48), nn.ELU(), nn.Linear(48, 1))

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        amounts = (0.6 * sample_normal(generator, count, 3) + 0.2 * site_index).exp()
        indicators = (sample_normal(generator, count, 29) > 1.3).float()
        labels = amounts.mean(1) + indicators @ self.effects + 0.1 * sample_normal(generator, count)
        return {
            "features": torch.cat([amounts * torch.tensor([30.0, 8.0, 1.0]), indicators], 1),
            "site_indices": torch.full((count,), site_index),
            "labels": labels[:, None],
        }

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return get_site_masks(batch)


class Ratings(RegressionTask):
    """Factorization with uniform users and skewed films. Column 0 is a dominant bias."""

    batch_size, table_names = 1_536, ("users", "films")

    def build_teacher(self, generator: Generator) -> None:
        scales = torch.tensor([2.0] + [0.25] * 7)
        self.users, self.films = scales * sample_normal(generator, 2, 1_000, 8)

    def apply_drift(self, generator: Generator) -> None:
        self.films += 0.03 * sample_normal(generator, 1_000, 8)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({name: build_table(1_000, 8, 0.05) for name in self.table_names})

    @staticmethod
    def combine_rows(users: Tensor, films: Tensor) -> Tensor:
        return users[:, 0] + films[:, 0] + (users * films)[:, 1:].sum(1)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        users = sample_uniform_ids(generator, 1_000, count)
        films = sample_skewed_ids(generator, 1_000, count)
        labels = self.combine_rows(self.users[users], self.films[films])
        labels += 0.05 * sample_normal(generator, count)
        return {"users": users, "films": films, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return self.combine_rows(*(model[name](batch[name]) for name in self.table_names))

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": batch["films"] >= 300}


class Dlrm(BinaryTask):
    """Dot-product interactions of dense features and 3 tables whose frequent ids differ by site."""

    batch_size, table_names = 768, ("devices", "publishers", "campaigns")
    row_counts = (12, 300, 6_000)

    def build_teacher(self, generator: Generator) -> None:
        self.tables = [sample_normal(generator, row_count, 2) for row_count in self.row_counts]

    def build_model(self) -> nn.Module:
        tables = {
            name: build_table(row_count, 12, 0.1)
            for name, row_count in zip(self.table_names, self.row_counts, strict=True)
        }
        return nn.ModuleDict(tables | {"bottom": build_mlp(6, 24, 12), "top": build_mlp(28, 48, 1)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 6)
        batch = {"features": features, "site_indices": torch.full((count,), site_index)}
        logits = features[:, 0].clone()
        for name, table in zip(self.table_names, self.tables, strict=True):
            ranks = sample_skewed_ids(generator, len(table), count)
            batch[name] = (ranks + site_index * len(table) // 3) % len(table)
            rows = table[batch[name]]
            logits += rows[:, 0] + rows[:, 1] * features[:, 1]
        return batch | {"labels": sample_binary_labels(generator, logits)}

    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        dense = model["bottom"](batch["features"])
        vectors = torch.stack([dense, *(model[name](batch[name]) for name in self.table_names)], 1)
        return model["top"](torch.cat([dense, (vectors @ vectors.mT).flatten(1)], 1))[:, 0]

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": batch["campaigns"] % 2_000 >= 500, **get_site_masks(batch)}


class Retrieval(Task):
    """A two-tower model with rows of 80 values picks 1 of 6 documents for a skewed query.

    The metric is cross entropy.
    """

    table_names = ("queries", "documents")

    def build_teacher(self, generator: Generator) -> None:
        self.queries, self.documents = 1.3 * sample_normal(generator, 2, 600, 4)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({name: build_table(600, 80, 0.02) for name in self.table_names})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        queries = sample_skewed_ids(generator, 600, count, 1)
        documents = sample_uniform_ids(generator, 600, count, 6)
        logits = (self.queries[queries] * self.documents[documents]).sum(2)
        labels = sample_classes(generator, logits)
        return {"queries": queries, "documents": documents, "labels": labels}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        queries, documents = (model[name](batch[name]) for name in self.table_names)
        logits = (queries * documents).sum(2)
        return nn.functional.cross_entropy(logits, batch["labels"], reduction="none")

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": batch["queries"][:, 0] >= 200}


class Reviews(RegressionTask):
    """A bag of 24 skewed words predicts 2 scores through a linear layer, with noise of 0.1.

    Each of 6 workers uses about 5,000 distinct rows per step.
    """

    batch_size, table_names = 3_840, ("words",)

    def build_teacher(self, generator: Generator) -> None:
        self.scores = 0.2 * sample_normal(generator, 30_000, 2)

    def build_model(self) -> nn.Module:
        words = nn.EmbeddingBag(30_000, 4, mode="sum", sparse=True)
        nn.init.normal_(words.weight, std=0.01)
        return nn.ModuleDict({"words": words, "head": nn.Linear(4, 2)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        words = sample_skewed_ids(generator, 30_000, count, 24)
        labels = self.scores[words].sum(1) + 0.1 * sample_normal(generator, count, 2)
        return {"words": words, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["head"](model["words"](batch["words"]))

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": batch["words"].amax(1) >= 27_000}


class RareAccounts(RegressionTask):
    """A tower reads the row of an account that occurs in 4% of the steps."""

    batch_size, table_names = 768, ("accounts",)

    def build_teacher(self, generator: Generator) -> None:
        self.levels = sample_normal(generator, 20_000, 1)

    def build_model(self) -> nn.Module:
        tower = nn.Sequential(nn.Linear(10, 32), nn.Tanh(), nn.Linear(32, 1))
        return nn.ModuleDict({"accounts": build_table(20_000, 8, 0.01), "tower": tower})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        accounts = sample_uniform_ids(generator, 20_000, count)
        features = sample_normal(generator, count, 2)
        labels = self.levels[accounts] + features[:, :1].sin()
        labels += 0.1 * sample_normal(generator, count, 1)
        return {"accounts": accounts, "features": features, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        rows = model["accounts"](batch["accounts"])
        return model["tower"](torch.cat([rows, batch["features"]], 1))


class Assays(RegressionTask):
    """Two outputs from 40 measurements, of which 5 are concentrations of about 0.003."""

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 40, 2) / 40**0.5

    def build_model(self) -> nn.Module:
        return nn.Sequential(nn.Linear(40, 16), nn.Linear(16, 2))

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 40)
        labels = features @ self.weights + 0.05 * sample_normal(generator, count, 2)
        features[:, 3::8] *= 0.003
        return {"features": features, "labels": labels}


class Meters(RegressionTask):
    """A tower with clipping reads a meter's row and 12 readings, which overflow in 15% of steps."""

    table_names, max_gradient_norm = ("meters",), 0.5

    def build_teacher(self, generator: Generator) -> None:
        self.offsets = 0.5 * sample_normal(generator, 200, 1)
        self.weights = sample_normal(generator, 12, 6) / 12**0.5

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"meters": build_table(200, 4, 0.1), "tower": build_mlp(16, 48, 1)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        meters = sample_uniform_ids(generator, 200, count)
        readings = sample_normal(generator, count, 12)
        labels = self.offsets[meters] + 0.5 * (readings @ self.weights).relu().sum(1, keepdim=True)
        labels += 0.1 * sample_normal(generator, count, 1)
        return {"meters": meters, "readings": readings, "labels": labels}

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        batch = self.sample_examples(generator, count, site_index)
        batch["readings"][sample_mask(generator, 0.15 / self.batch_size, count)] *= 65_535
        return batch

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["tower"](torch.cat([model["meters"](batch["meters"]), batch["readings"]], 1))


class Listings(TimeOrderedTask):
    """Prices as the sum of a listing's and a district's row, times a context, with noise of 0.1.

    Each step adds 240 listings, whose popularity halves every 4 steps. No listing is old.
    """

    batch_size, table_names = 36_864, ("listings", "districts")
    ids_per_step, max_age, log_step_count = 240, 40, 150

    def build_teacher(self, generator: Generator) -> None:
        row_count = self.ids_per_step * (self.log_step_count + self.max_age)
        self.listings = 0.4 * sample_normal(generator, row_count, 4)
        self.districts = 0.4 * sample_normal(generator, 3_000, 4)

    def build_model(self) -> nn.Module:
        tables = (build_table(len(rows), 4, 0.01) for rows in (self.listings, self.districts))
        return nn.ModuleDict(zip(self.table_names, tables, strict=True))

    def sample_at_steps(self, generator: Generator, steps: Tensor) -> Batch:
        count = len(steps)
        ages = torch.from_numpy(generator.geometric(1 - 0.5**0.25, count)).clamp(max=self.max_age)
        listings = self.ids_per_step * (steps + self.max_age - ages)
        listings += sample_uniform_ids(generator, self.ids_per_step, count)
        districts = sample_uniform_ids(generator, len(self.districts), count)
        context = sample_normal(generator, count, 4)
        labels = ((self.listings[listings] + self.districts[districts]) * context).sum(1)
        labels += 0.1 * sample_normal(generator, count)
        return {"listings": listings, "districts": districts, "context": context, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        listings, districts = (model[name](batch[name]) for name in self.table_names)
        return ((listings + districts) * batch["context"]).sum(1)


class Baskets(RegressionTask):
    """The total of 12 skewed products out of 60,000, whose popularity differs by site.

    Each of 96 workers uses about 2,000 distinct rows per step. The label noise is 0.1.
    """

    batch_size, table_names, row_count = 19_200, ("products",), 60_000

    def build_teacher(self, generator: Generator) -> None:
        self.rows = 0.3 * sample_normal(generator, self.row_count, 2)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"products": build_table(self.row_count, 2, 0.01)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        ranks = sample_skewed_ids(generator, self.row_count, count, 12, offset=100)
        products = (ranks + site_index * self.row_count // 3) % self.row_count
        return {
            "products": products,
            "site_indices": torch.full((count,), site_index),
            "labels": self.rows[products].sum(1) + 0.1 * sample_normal(generator, count, 2),
        }

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["products"](batch["products"]).sum(1)

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return get_site_masks(batch)


class WarmPositions(RegressionTask):
    """Offsets between two of 40,000 beacons, with noise of 0.003, from positions before a drift.

    Positions are about 10, and the drift is 0.002.
    """

    batch_size, table_names = 18_432, ("beacons",)

    def build_teacher(self, generator: Generator) -> None:
        self.initial_positions = 10 * sample_normal(generator, 40_000, 6)
        self.positions = self.initial_positions + 0.002 * sample_normal(generator, 40_000, 6)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"beacons": build_pretrained_table(self.initial_positions)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        beacons = sample_uniform_ids(generator, len(self.positions), count, 2)
        offsets = self.positions[beacons].diff(dim=1)
        return {
            "beacons": beacons,
            "labels": offsets + 0.003 * sample_normal(generator, count, 1, 6),
        }

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return model["beacons"](batch["beacons"]).diff(dim=1)
