"""Tuning tasks in which one worker has all examples of some parameters, once sites are sorted."""

from numpy.random import Generator
from torch import Tensor, nn

from benchmarks.quality_suite.task import (
    SITES,
    Batch,
    RegressionTask,
    build_table,
    sample_normal,
    sample_uniform_ids,
)


class Stores(RegressionTask):
    """A linear demand model per store, on 8 correlated features. Each site has its own stores."""

    batch_size, table_names = 6_144, ("stores",)
    stores_per_site = 64

    def build_teacher(self, generator: Generator) -> None:
        self.rows = sample_normal(generator, len(SITES) * self.stores_per_site, 8) / 8**0.5

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"stores": build_table(len(self.rows), 8, 0.01)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        stores = sample_uniform_ids(generator, self.stores_per_site, count)
        stores += site_index * self.stores_per_site
        context = sample_normal(generator, count, 1) + 0.2 * sample_normal(generator, count, 8)
        labels = (self.rows[stores] * context).sum(1) + 0.05 * sample_normal(generator, count)
        return {"stores": stores, "context": context, "labels": labels}

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        return (model["stores"](batch["stores"]) * batch["context"]).sum(1)


class Tenants(RegressionTask):
    """A shared layer, and a dense output layer per tenant. Each site has its own 16 tenants."""

    batch_size, has_sparse_dense_gradients = 1_536, True

    def build_teacher(self, generator: Generator) -> None:
        self.weights = sample_normal(generator, 16, 12) / 4
        self.heads = sample_normal(generator, 48, 12) / 12**0.5

    def build_model(self) -> nn.Module:
        return nn.ModuleDict({"body": nn.Linear(16, 48), "heads": nn.Linear(48, 48)})

    def sample_examples(self, generator: Generator, count: int, site_index: int) -> Batch:
        tenants = 16 * site_index + sample_uniform_ids(generator, 16, count)
        features = sample_normal(generator, count, 16)
        labels = ((features @ self.weights).relu() * self.heads[tenants]).sum(1)
        labels += 0.1 * sample_normal(generator, count)
        return {"tenants": tenants, "features": features, "labels": labels}

    def get_partition_keys(self, batch: Batch) -> Tensor:
        return batch["tenants"]

    def predict_labels(self, model: nn.Module, batch: Batch) -> Tensor:
        outputs = model["heads"](model["body"](batch["features"]).relu())
        return outputs.take_along_dim(batch["tenants"][:, None], 1)[:, 0]
