"""Tuning tasks without tables."""

import torch
from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    Batch,
    RegressionTask,
    Task,
    build_mlp,
    sample_classes,
    sample_mask,
    sample_normal,
    sample_uniform_ids,
)


class Mlp(RegressionTask):
    """A ReLU network fits a smaller one."""

    noise_std = 0.1
    feature_scales = torch.ones(32)

    def build_teacher(self, generator: Generator) -> None:
        self.input_weights = sample_normal(generator, 32, 24) / 32**0.5
        self.output_weights = sample_normal(generator, 24, 4) / 3

    def apply_drift(self, generator: Generator) -> None:
        self.output_weights += 0.01 * sample_normal(generator, 24, 4)

    def build_model(self) -> nn.Module:
        return build_mlp(32, 96, 96, 4)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 32)
        labels = (features @ self.input_weights).relu() @ self.output_weights
        labels += self.noise_std * sample_normal(generator, count, 4)
        return {"features": features * self.feature_scales, "labels": labels}


class PreciseMlp(Mlp):
    """The label noise is below the rounding error of 8-bit parameters."""

    noise_std = 0.005


class UnscaledMlp(Mlp):
    """Two features dominate every block of the first layer's gradient."""

    feature_scales = torch.tensor([40.0] * 2 + [1.0] * 26 + [0.4] * 4)


class UnscaledLinear(RegressionTask):
    """Precise linear regression in which the smallest weights have the largest gradients."""

    feature_scales = torch.logspace(-0.5, 2, 64)

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 64, 8) / 8

    def build_model(self) -> nn.Module:
        return nn.Linear(64, 8)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 64)
        labels = features @ self.weights + 0.02 * sample_normal(generator, count, 8)
        return {"features": features * self.feature_scales, "labels": labels}


class MixedUnits(RegressionTask):
    """Linear regression in which every fourth feature is small, but as informative as the rest."""

    small_scale = 1e-3

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 64, 1) / 8

    def build_model(self) -> nn.Module:
        return nn.Linear(64, 1)

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        features = sample_normal(generator, count, 64)
        labels = features @ self.weights + 0.1 * sample_normal(generator, count, 1)
        features[:, ::4] *= self.small_scale
        return {"features": features, "labels": labels}


class ExtremeUnits(MixedUnits):
    """The ratio of the feature scales exceeds the range of a float with 4 exponent bits."""

    small_scale = 1e-5


class MixedUnitsMlp(MixedUnits):
    small_scale = 0.01

    def build_model(self) -> nn.Module:
        return build_mlp(64, 64, 1)


class OutlierLinear(MixedUnits):
    """Linear regression with clipping. Every tenth step, on average, has a label of 1e6."""

    small_scale, max_gradient_norm = 1.0, 1.0

    def sample_training_batch(
        self, generator: Generator, count: int, site_index: int, step: int
    ) -> Batch:
        batch = self.sample_examples(generator, count, site_index)
        batch["labels"][sample_mask(generator, 0.1 / self.batch_size, count)] = 1e6
        return batch


class Transformer(Task):
    """A two-layer language model of a second-order Markov chain. The metric is cross entropy."""

    batch_size, evaluation_size = 96, 700
    token_count, sequence_length = 24, 16

    def build_teacher(self, generator: Generator) -> None:
        self.logits = 3 * sample_normal(generator, *[self.token_count] * 3)

    def build_model(self) -> nn.Module:
        layers = [
            nn.TransformerEncoderLayer(48, 4, 128, 0.0, batch_first=True, norm_first=True)
            for _ in range(2)
        ]
        return nn.ModuleDict(
            {
                "tokens": nn.Embedding(self.token_count, 48),
                "positions": nn.Embedding(self.sequence_length, 48),
                "layers": nn.ModuleList(layers),
                "head": nn.Sequential(nn.LayerNorm(48), nn.Linear(48, self.token_count)),
            }
        )

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        tokens = list(sample_uniform_ids(generator, self.token_count, 2, count))
        while len(tokens) <= self.sequence_length:
            tokens.append(sample_classes(generator, self.logits[tokens[-2], tokens[-1]]))
        return {"tokens": torch.stack(tokens, 1)}

    def compute_losses(self, model: nn.Module, batch: Batch) -> Tensor:
        tokens = batch["tokens"]
        mask = nn.Transformer.generate_square_subsequent_mask(self.sequence_length)
        hidden = model["tokens"](tokens[:, :-1]) + model["positions"].weight
        for layer in model["layers"]:
            hidden = layer(hidden, mask, is_causal=True)
        logits = model["head"](hidden[:, 1:]).transpose(1, 2)
        return nn.functional.cross_entropy(logits, tokens[:, 2:], reduction="none").mean(1)
