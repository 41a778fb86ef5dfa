"""Tasks with other architectures, losses and data partitions than those of the other modules."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    SITES,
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


class Experts(RegressionTask):
    """A mixture of 8 experts with top-2 routing and layer normalization."""

    def build_teacher(self, generator: Generator) -> None:
        self.gates = sample_normal(generator, 12, 6)
        self.weights = sample_normal(generator, 12, 6) / 12**0.5

    def build_model(self) -> nn.Module:
        body = nn.Sequential(nn.Linear(12, 32), nn.LayerNorm(32))
        experts = nn.ModuleList(build_mlp(32, 16, 1) for _ in range(8))
        return nn.ModuleDict({"body": body, "router": nn.Linear(32, 8), "experts": experts})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 12)
        labels = ((features @ self.gates).softmax(1) * (features @ self.weights)).sum(1)
        return {"features": features, "labels": labels + 0.2 * sample_normal(generator, count)}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        hidden = model["body"](batch["features"])
        logits, indices = model["router"](hidden).topk(2)
        outputs = torch.cat([expert(hidden) for expert in model["experts"]], 1)
        return (logits.softmax(1) * outputs.take_along_dim(indices, 1)).sum(1)


class RoundRobin(RegressionTask):
    """Multi-task learning in which a step trains one of 4 heads. The others have no gradient."""

    has_sparse_dense_gradients = True

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 16, 12) / 4
        self.heads = sample_normal(generator, 4, 12) / 12**0.5

    def build_model(self) -> nn.Module:
        heads = nn.ModuleList(nn.Linear(64, 1) for _ in self.heads)
        return nn.ModuleDict({"body": nn.Linear(16, 64), "heads": heads})

    def _sample_for_heads(self, generator: Generator, heads: Tensor) -> Batch:
        features = sample_normal(generator, len(heads), 16)
        labels = ((features @ self.weights).relu() * self.heads[heads]).sum(1)
        labels += 0.1 * sample_normal(generator, len(heads))
        return {"heads": heads, "features": features, "labels": labels}

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        return self._sample_for_heads(generator, sample_uniform_ids(generator, 4, count))

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        return self._sample_for_heads(generator, torch.full((count,), step % 4))

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        hidden, heads = model["body"](batch["features"]).relu(), batch["heads"]
        return sum(model["heads"][i](hidden)[:, 0] * (heads == i) for i in heads.unique())


class Demand(Task):
    """Poisson regression whose features have another mean in each site. The metric is deviance."""

    def build_teacher(self, generator: Generator) -> None:
        self.means = 3 * sample_normal(generator, len(SITES), 16)
        self.weights = sample_normal(generator, 16, 4) / 6

    def build_model(self) -> nn.Module:
        return nn.Sequential(nn.Linear(16, 64), nn.LayerNorm(64), nn.GELU(), nn.Linear(64, 1))

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        deviations = sample_normal(generator, count, 16)
        rates = ((deviations @ self.weights).tanh().sum(1) + site_index).exp()
        labels = torch.from_numpy(generator.poisson(rates.numpy())).float()
        return {"features": deviations + self.means[site_index], "labels": labels}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        log_rates, labels = model(batch["features"])[:, 0], batch["labels"]
        return log_rates.exp() - labels * log_rates - labels + labels.xlogy(labels)


class Terrain(RegressionTask):
    """Fits a height map with interpolated grids of 3 resolutions and a small network."""

    batch_size, table_names = 1_536, ("corners",)

    def build_teacher(self, generator: Generator) -> None:
        self.frequencies = sample_normal(generator, 2, 40) * torch.logspace(0.3, 1.7, 40)

    def build_model(self) -> nn.Module:
        corners = build_table(3 * 100**2, 2, 1e-4)
        return nn.ModuleDict({"corners": corners, "tower": build_mlp(6, 32, 1)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        points = torch.from_numpy(generator.random((count, 2))).float()
        labels = ((points @ self.frequencies + 1).sin() / self.frequencies.norm(dim=0)).sum(1)
        scaled = points[:, None, None] * torch.tensor([6, 24, 96])[:, None, None]
        cells = scaled.long() + torch.tensor([[0, 0], [0, 1], [1, 0], [1, 1]])
        return {
            "corners": 100**2 * torch.arange(3)[:, None] + 100 * cells[..., 0] + cells[..., 1],
            "weights": (1 - (scaled - cells).abs()).prod(3, keepdim=True),
            "labels": labels + 0.005 * sample_normal(generator, count),
        }

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        features = (model["corners"](batch["corners"]) * batch["weights"]).sum(2)
        return model["tower"](features.flatten(1))[:, 0]


class SkipGram(Task):
    """Word vectors with 4 negative samples. The metric is their summed log loss."""

    batch_size, evaluation_size, table_names = 768, 3_000, ("words", "contexts")

    def build_teacher(self, generator: Generator) -> None:
        self.topic_logits = sample_normal(generator, 3_000, 6) @ sample_normal(generator, 6, 30)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({name: build_table(3_000, 24, 0.05) for name in self.table_names})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        words = sample_skewed_ids(generator, 3_000, count, offset=5)
        topics = sample_uniform_ids(generator, 30, count, 5)
        topics[:, 0] = sample_classes(generator, self.topic_logits[words])
        contexts = 100 * topics + sample_skewed_ids(generator, 100, count, 5)
        return {"words": words, "contexts": contexts}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        scores = model["contexts"](batch["contexts"]) @ model["words"](batch["words"])[..., None]
        return nn.functional.softplus(scores[..., 0] * torch.tensor([-1, 1, 1, 1, 1])).sum(1)


class Distances(RegressionTask):
    """Embeds 1,500 skewed places so that their distances match. The loss is Huber's."""

    batch_size, table_names = 1_536, ("places",)

    def build_teacher(self, generator: Generator) -> None:
        self.positions = 10 * sample_normal(generator, 1_500, 3)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"places": build_table(1_500, 6, 1.0)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        places = sample_skewed_ids(generator, 1_500, count, 2, offset=20)
        labels = self.positions[places].diff(dim=1).norm(dim=(1, 2))
        return {"places": places, "labels": labels + 0.05 * sample_normal(generator, count)}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        distances = model["places"](batch["places"]).diff(dim=1).norm(dim=(1, 2))
        return nn.functional.huber_loss(distances, batch["labels"], reduction="none")


class Vehicles(RegressionTask):
    """A linear model per vehicle, on readings that are not centered. Most rows are private."""

    batch_size, table_names = 768, ("vehicles",)

    def build_teacher(self, generator: Generator) -> None:
        self.rows = (1 + 0.02 * sample_normal(generator, 4_000, 16)) / 16
        self.rows *= 1 + 0.3 * sample_normal(generator, 4_000, 1)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"vehicles": build_table(4_000, 16, 0.001)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        vehicles = sample_uniform_ids(generator, 4_000, count)
        readings = 10 + sample_normal(generator, count, 16)
        labels = (self.rows[vehicles] * readings).sum(1) + 0.05 * sample_normal(generator, count)
        return {"vehicles": vehicles, "readings": readings, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["vehicles"](batch["vehicles"]) * batch["readings"]).sum(1)


class Ads(BinaryTask):
    """A factorization machine on 6 fields of 3 to 20,000 values. The first field is the site."""

    batch_size, table_names = 1_536, ("fields",)
    field_sizes = (3, 10, 50, 300, 2_000, 20_000)

    def build_teacher(self, generator: Generator) -> None:
        self.rows = 0.6 * sample_normal(generator, sum(self.field_sizes), 5)

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"fields": build_table(len(self.rows), 9, 0.05)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        fields = torch.stack([sample_skewed_ids(generator, n, count) for n in self.field_sizes], 1)
        fields += torch.tensor([0, *self.field_sizes[:-1]]).cumsum(0)
        fields[:, 0] = site_index
        labels = sample_binary_labels(generator, self._combine_rows(self.rows[fields]))
        return {"fields": fields, "labels": labels}

    def _combine_rows(self, rows: Tensor) -> Tensor:
        products = rows.sum(1).square() - rows.square().sum(1)
        return rows[..., 0].sum(1) + products[:, 1:].sum(1) / 2

    def predict_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        return self._combine_rows(model["fields"](batch["fields"]))


class Forecasts(Task):
    """Clipped convolutions forecast 3 quantiles of a raw series. The metric is the pinball loss."""

    max_gradient_norm, evaluation_size = 0.25, 3_000

    def build_teacher(self, generator: Generator) -> None:
        self.frequencies = 0.3 + torch.from_numpy(generator.random(len(SITES))).float()

    def build_model(self) -> nn.Module:
        layers = nn.Conv1d(1, 16, 4, 2), nn.SiLU(), nn.Conv1d(16, 16, 3, 2), nn.SiLU()
        return nn.Sequential(*layers, nn.Flatten(), nn.Linear(80, 3))

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        levels, amplitudes, phases = sample_normal(generator, 3, count, 1)
        waves = (self.frequencies[site_index] * torch.arange(25) + 3 * phases).sin()
        series = 5 + levels + amplitudes * waves + 0.2 * sample_normal(generator, count, 25)
        return {"features": series[:, None, :-1], "labels": series[:, -1:]}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        errors = batch["labels"] - model(batch["features"])
        return (errors * (torch.tensor([0.1, 0.5, 0.9]) - (errors < 0).float())).mean(1)
