"""Tuning tasks with tables."""

import functools

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    BinaryTask,
    RegressionTask,
    TimeOrderedTask,
    build_mlp,
    build_pretrained_table,
    build_table,
    get_site_masks,
    sample_binary_labels,
    sample_mask,
    sample_normal,
    sample_skewed_ids,
    sample_uniform_ids,
)


class Clicks(BinaryTask):
    """Bags of 3 skewed product ids and a tower. Each site has its own 3 categories."""

    batch_size, table_names = 768, ("products", "categories")
    row_count = 2_000

    def build_teacher(self, generator: Generator) -> None:
        self.products = sample_normal(generator, self.row_count, 3)
        self.categories = sample_normal(generator, 9, 3)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict(
            {
                "products": build_table(self.row_count, 16, 0.05),
                "categories": build_table(9, 16, 0.05),
                "tower": build_mlp(32, 64, 1),
            }
        )

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        products = sample_skewed_ids(generator, self.row_count, count, 3)
        categories = 3 * site_index + sample_uniform_ids(generator, 3, count)
        product, category = self.products[products].sum(1), self.categories[categories]
        logits = product[:, 0] + category[:, 0] + 0.5 * (product * category)[:, 1:].sum(1)
        return {
            "products": products,
            "categories": categories,
            "site_indices": torch.full((count,), site_index),
            "labels": sample_binary_labels(generator, logits),
        }

    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        products, categories = (model[name](batch[name]) for name in self.table_names)
        return model["tower"](torch.cat([products.sum(1), categories], 1))[:, 0]

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": batch["products"].amax(1) >= self.row_count // 2, **get_site_masks(batch)}


class LongTailClicks(Clicks):
    row_count = 30_000


class LargeClicks(Clicks):
    """Each of 6 workers uses about 4,500 distinct rows per step."""

    batch_size, row_count = 18_432, 200_000


class Factorization(RegressionTask):
    """Rank-16 matrix factorization with uniform ids, unit signal and label noise of 0.03."""

    batch_size, table_names = 1_536, ("users", "products")
    noise_std = 0.03
    sample_ids = staticmethod(sample_uniform_ids)

    def build_teacher(self, generator: Generator) -> None:
        self.users, self.products = 0.5 * sample_normal(generator, 2, 500, 16)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({name: build_table(500, 16, 0.1) for name in self.table_names})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        users, products = self.sample_ids(generator, len(self.users), 2, count)
        labels = (self.users[users] * self.products[products]).sum(1)
        labels += self.noise_std * sample_normal(generator, count)
        return {"users": users, "products": products, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["users"](batch["users"]) * model["products"](batch["products"])).sum(1)


class WarmFactorization(Factorization):
    """Rank 32 with skewed ids and label noise of 0.005, from the true rows before a drift of 0.2%.

    The drift is below the rounding error of 8-bit rows.
    """

    batch_size, noise_std = 18_432, 0.005
    sample_ids = staticmethod(functools.partial(sample_skewed_ids, offset=30))

    def build_teacher(self, generator: Generator) -> None:
        self.initial_rows, drift = 32**-0.25 * sample_normal(generator, 2, 2, 10_000, 32)
        self.users, self.products = self.initial_rows + 0.002 * drift

    def build_model(self) -> nn.Module:
        tables = map(build_pretrained_table, self.initial_rows)
        return nn.ModuleDict(zip(self.table_names, tables, strict=True))


class Eta(RegressionTask):
    """The travel time of a route in minutes, with uniform segment ids and label noise of 5 s.

    Column 0 of a row is the segment's base time, and 25 times the 15 weights of context features.
    """

    batch_size, table_names = 768, ("segments",)
    row_count, width, segments_per_route = 2_000, 16, 8
    sample_ids = staticmethod(sample_uniform_ids)

    def build_teacher(self, generator: Generator) -> None:
        self.rows = 0.04 * sample_normal(generator, self.row_count, self.width)
        self.rows[:, 0] = (0.4 * sample_normal(generator, self.row_count)).exp()

    def apply_drift(self, generator: Generator) -> None:
        self.rows[:, 0] += 0.02 * sample_normal(generator, self.row_count)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"segments": build_table(self.row_count, self.width, 0.01)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        segments = self.sample_ids(generator, self.row_count, count, self.segments_per_route)
        context = sample_normal(generator, count, self.width)
        context[:, 0] = 1
        labels = (self.rows[segments].sum(1) * context).sum(1)
        labels += sample_normal(generator, count) / 12
        return {"segments": segments, "context": context, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["segments"](batch["segments"]).sum(1) * batch["context"]).sum(1)


class SkewedEta(Eta):
    """Precise regression in which rows have every frequency, from each example to a few steps."""

    sample_ids = staticmethod(sample_skewed_ids)

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"rare": (batch["segments"] % Eta.row_count).amax(1) >= 0.8 * Eta.row_count}


class LargeEta(SkewedEta):
    """Ten cities like SkewedEta, so each of 6 workers uses about 4,000 distinct rows per step."""

    city_count = 10
    batch_size, row_count = city_count * Eta.batch_size, city_count * Eta.row_count

    def sample_ids(self, generator: Generator, row_count: int, count: int, length: int) -> Tensor:
        cities = sample_uniform_ids(generator, self.city_count, count, 1)
        city_row_count = row_count // self.city_count
        return cities * city_row_count + sample_skewed_ids(generator, city_row_count, count, length)


class Routes(LargeEta):
    """LargeEta with shorter routes and rows, for jobs that end while the table still converges."""

    width, segments_per_route = 8, 6


class MixedUnitsEta(Eta):
    """A quarter of the columns have small gradients, because their context features are small."""

    row_count, segments_per_route = 20, 2

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        batch = super().sample_examples(generator, count, site_index)
        batch["context"][:, 3::4] *= 0.001
        return batch


class RareEta(Eta):
    """Every row is rare: it occurs in 6% of the steps."""

    row_count, width, segments_per_route = 36_000, 4, 3


class News(TimeOrderedTask):
    """Dwell time as an article's row times a context, with label noise of 0.3.

    A fifth of the examples are about the 48 newest articles, each of which is new for 12 steps.
    The others have skewed ids from an archive.
    """

    batch_size, evaluation_size, table_names = 36_864, 40_000, ("articles",)
    archive_size, new_id_count, ids_per_step = 20_000, 48, 4

    def build_teacher(self, generator: Generator) -> None:
        row_count = self.archive_size + self.ids_per_step * self.log_step_count + self.new_id_count
        self.rows = sample_normal(generator, row_count, 8) / 8**0.5

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"articles": build_table(len(self.rows), 8, 0.01)})

    def sample_at_steps(self, generator: Generator, steps: Tensor) -> Batch:
        count = len(steps)
        first_new_ids = self.archive_size + self.ids_per_step * steps
        articles = torch.where(
            sample_mask(generator, 0.2, count),
            first_new_ids + sample_uniform_ids(generator, self.new_id_count, count),
            sample_skewed_ids(generator, self.archive_size, count, offset=30),
        )
        context = sample_normal(generator, count, 8)
        labels = (self.rows[articles] * context).sum(1) + 0.3 * sample_normal(generator, count)
        return {"articles": articles, "context": context, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["articles"](batch["articles"]) * batch["context"]).sum(1)

    def get_slice_masks(self, batch: Batch) -> dict[str, Tensor]:
        return {"new": batch["articles"] >= self.archive_size}


class LargeNews(News):
    """Each of 96 workers uses about 1,500 distinct rows per step."""

    batch_size, log_step_count = 196_608, 100
    archive_size, new_id_count, ids_per_step = 50_000, 480, 40


class Ranker(BinaryTask):
    """Pairwise route ranking with a tower, and a table with PyTorch's N(0, 1) initialization."""

    table_names = ("segments",)

    def build_teacher(self, generator: Generator) -> None:
        self.costs = sample_normal(generator, 2_000)

    def apply_drift(self, generator: Generator) -> None:
        self.costs += 0.15 * sample_normal(generator, 2_000)

    def build_model(self) -> nn.Module:
        tower = nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 1, bias=False))
        return nn.ModuleDict({"segments": build_table(2_000, 32, 1.0), "tower": tower})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        segments = sample_uniform_ids(generator, 2_000, count, 2, 4)
        costs = self.costs[segments].sum(2) + 0.2 * sample_normal(generator, count, 2)
        return {"segments": segments, "labels": costs.argmin(1).float()}

    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        scores = model["tower"](model["segments"](batch["segments"]).mean(2))
        return scores[:, 1, 0] - scores[:, 0, 0]
