"""Tuning tasks that a default of release 0.3.0 harmed, by rounding or by omitting a late worker."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.sensor_tasks import Boilers, DenseBoilers
from benchmarks.quality_suite.task import (
    Batch,
    RegressionTask,
    build_mlp,
    sample_normal,
    sample_uniform_ids,
)


class UnfrozenBoilers(DenseBoilers):
    """Only a bias is trained in the first 10 steps, so the rows' sparse gradient begins later."""

    def build_model(self) -> nn.Module:
        model = super().build_model()
        model.bias = nn.Parameter(torch.zeros(1))
        return model

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        batch = self.sample_examples(generator, count, site_index)
        return batch | {"is_frozen": torch.full((count,), step < 10)}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        labels = super().predict_labels(model, batch)
        is_frozen = "is_frozen" in batch and batch["is_frozen"][0]
        return (labels.detach() if is_frozen else labels) + model.bias


class Regions(Boilers):
    """Each of three regions has 8 rows of its own, and supplies 6 consecutive steps."""

    batch_size, row_count, reading_mean = 1_536, 24, 3

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        ids = sample_uniform_ids(generator, 8, count) + 8 * (step // 6 % 3)
        return self.sample_for_ids(generator, ids)


class Segments(RegressionTask):
    """A road segment's travel time, from a frozen table of its ends' coordinates in degrees."""

    segment_count = 5_000

    def build_teacher(self, generator: Generator) -> None:
        offsets = torch.from_numpy(generator.random((self.segment_count, 2))).float()
        starts = torch.tensor([47.5, -122.4]) + 0.2 * offsets
        ends = starts + 0.003 * sample_normal(generator, self.segment_count, 2)
        self.coordinates = torch.cat([starts, ends])

    def build_model(self) -> nn.Module:
        nodes = nn.Embedding.from_pretrained(self.coordinates.clone(), sparse=True)
        return nn.ModuleDict({"nodes": nodes, "tower": build_mlp(5, 32, 1)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        segments = sample_uniform_ids(generator, self.segment_count, count)
        nodes = torch.stack([segments, segments + self.segment_count], 1)
        minutes_per_km = torch.tensor([0.7, 1.2, 2.0, 3.0])[segments % 4, None]
        labels = _compute_lengths_km(self.coordinates[nodes]) * minutes_per_km
        labels += 0.1 * sample_normal(generator, count, 1)
        return {"nodes": nodes, "road_classes": segments % 4, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        lengths_km = _compute_lengths_km(model["nodes"](batch["nodes"]))
        classes = nn.functional.one_hot(batch["road_classes"], 4)
        return model["tower"](torch.cat([lengths_km, classes], 1))


def _compute_lengths_km(coordinates: Tensor) -> Tensor:
    offsets_km = (coordinates[:, 1] - coordinates[:, 0]) * torch.tensor([111.0, 75.0])
    return offsets_km.norm(dim=1, keepdim=True)
