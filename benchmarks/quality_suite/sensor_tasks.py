"""Tuning tasks on raw measurements: ill-conditioned, or with very little label noise."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    RegressionTask,
    TimeOrderedTask,
    build_pretrained_table,
    build_table,
    sample_normal,
    sample_uniform_ids,
)


class Temperatures(RegressionTask):
    """Linear regression on 32 readings that are not centered: their mean is 10 deviations."""

    evaluation_size, output_count = 1_000, 128

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 32, self.output_count) / 32**0.5

    def build_model(self) -> nn.Module:
        return nn.Linear(32, self.output_count)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = 10 + sample_normal(generator, count, 32)
        labels = features @ self.weights + 0.05 * sample_normal(generator, count, self.output_count)
        return {"features": features, "labels": labels}


class WideTemperatures(Temperatures):
    """Its messages have enough chunks for the loss limit to let a step close without one."""

    output_count = 1_536


class Kilns(RegressionTask):
    """Like Temperatures, with a row of weights for each of 50 kilns."""

    batch_size, table_names = 6_144, ("kilns",)

    def build_teacher(self, generator: Generator) -> None:
        self.rows = sample_normal(generator, 50, 16) / 4

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"kilns": build_table(50, 16, 0.01)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        kilns = sample_uniform_ids(generator, 50, count)
        readings = 10 + sample_normal(generator, count, 16)
        labels = (self.rows[kilns] * readings).sum(1) + 0.05 * sample_normal(generator, count)
        return {"kilns": kilns, "readings": readings, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["kilns"](batch["kilns"]) * batch["readings"]).sum(1)


class Barometers(RegressionTask):
    """Recalibrates each sensor's offset, near 100,000 Pa, and 3 coefficients of raw readings.

    The coefficients are about 1, the readings about 100, and the label noise is 1 Pa.
    """

    batch_size, table_names = 3_072, ("sensors",)

    def build_teacher(self, generator: Generator) -> None:
        self.initial_rows, drift = sample_normal(generator, 2, 1_000, 4)
        self.initial_rows[:, 0] = 100_000 + 500 * self.initial_rows[:, 0]
        self.rows = self.initial_rows + 0.05 * drift

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"sensors": build_pretrained_table(self.initial_rows)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        sensors = sample_uniform_ids(generator, len(self.rows), count)
        readings = 100 * sample_normal(generator, count, 4)
        readings[:, 0] = 1
        labels = (self.rows[sensors] * readings).sum(1) + sample_normal(generator, count)
        return {"sensors": sensors, "readings": readings, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["sensors"](batch["sensors"]) * batch["readings"]).sum(1)


class Lots(TimeOrderedTask):
    """A row per production lot, with hashed ids and label noise of 0.002.

    Each step adds 40 lots. A lot is measured for 12 steps, and converges only in the last ones.
    """

    batch_size, table_names, log_step_count = 18_432, ("lots",), 200

    def build_teacher(self, generator: Generator) -> None:
        row_count = 40 * (self.log_step_count + 12)
        self.rows = sample_normal(generator, row_count, 4)
        self.hashes = torch.from_numpy(generator.permutation(row_count))

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"lots": build_table(len(self.rows), 4, 0.01)})

    def sample_at_steps(self, generator: Generator, steps: Tensor) -> Batch:
        count = len(steps)
        first_ids = 40 * (steps + sample_uniform_ids(generator, 12, count))
        lots = self.hashes[first_ids + sample_uniform_ids(generator, 40, count)]
        context = sample_normal(generator, count, 4)
        labels = (self.rows[lots] * context).sum(1) + 0.002 * sample_normal(generator, count)
        return {"lots": lots, "context": context, "labels": labels}

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        steps = 12 + sample_uniform_ids(generator, self.log_step_count - 24, count)
        return self.sample_at_steps(generator, steps)

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["lots"](batch["lots"]) * batch["context"]).sum(1)


class Boilers(RegressionTask):
    """Like Kilns, with so many rows that each has a gradient in about 2 of 3 steps."""

    batch_size, table_names = 1_536, ("boilers",)
    row_count, reading_mean = 1_500, 3

    def build_teacher(self, generator: Generator) -> None:
        self.rows = sample_normal(generator, self.row_count, 8) / 4

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"boilers": build_table(self.row_count, 8, 0.01)})

    def sample_for_ids(self, generator: Generator, boilers: Tensor) -> Batch:
        readings = self.reading_mean + sample_normal(generator, len(boilers), 8)
        noise = 0.05 * sample_normal(generator, len(boilers))
        labels = (self.rows[boilers] * readings).sum(1) + noise
        return {"boilers": boilers, "readings": readings, "labels": labels}

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        return self.sample_for_ids(generator, sample_uniform_ids(generator, self.row_count, count))

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["boilers"](batch["boilers"]) * batch["readings"]).sum(1)


class Shifts(Boilers):
    """Steps alternate between two halves of the rows, which are private and have many writers."""

    batch_size, row_count, reading_mean = 49_152, 12_000, 10

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        half_count = self.row_count // 2
        ids = sample_uniform_ids(generator, half_count, count) + step % 2 * half_count
        return self.sample_for_ids(generator, ids)


class FewShifts(Shifts):
    """With so few rows, gradient noise of 0.2% moves the result by 4%."""

    batch_size, row_count = 1_536, 24


class DenseBoilers(Boilers):
    """The rows are a dense parameter. With sorted sites, each has about one writer per site."""

    table_names, has_sparse_dense_gradients = (), True
    row_count, reading_mean = 50, 10

    def build_model(self) -> nn.Module:
        model = super().build_model()
        model["boilers"].sparse = False
        return model

    def get_partition_keys(self, batch: Batch) -> Tensor:
        return batch["boilers"]


class DenseShifts(Shifts):
    """Steps alternate between two rows of a dense parameter. The other row's gradient is zero."""

    batch_size, table_names, row_count = 1_536, (), 2

    def build_model(self) -> nn.Module:
        model = super().build_model()
        model["boilers"].sparse = False
        return model


class ShiftHeads(DenseShifts):
    """Each row is a layer of its own, so that the other one has no gradient."""

    has_sparse_dense_gradients = True

    def build_model(self) -> nn.Module:
        return nn.ModuleList(nn.Linear(8, 1) for _ in range(self.row_count))

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        ids, readings = batch["boilers"], batch["readings"]
        return sum(model[index](readings)[:, 0] * (ids == index) for index in ids.unique())
