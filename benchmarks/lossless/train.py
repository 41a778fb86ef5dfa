"""The training script of every system. It imports nothing of this package, so any release runs it.

Arguments: the model, the loop and a file to which worker 0 appends the time of each step.
"""

import itertools
import os
import sys
import time

import numpy as np
import torch
from torch import Tensor, nn

LAYER_WIDTH, DENSE_BATCH_SIZE = 1000, 16
TABLE_MODELS = {"dlrm": (26, 100_000, 64, 512), "1-table": (1, 200_000, 64, 2000)}
TABLE_MODELS["200-tables"] = 200, 1000, 64, 10
"""The numbers of tables, of rows and columns in each, and of samples in a batch."""
MAX_NORM = 1.0


class Dense(nn.Sequential):
    def __init__(self, layer_count: int) -> None:
        super().__init__()
        for _ in range(layer_count):
            self.extend([nn.Tanh(), nn.Linear(LAYER_WIDTH, LAYER_WIDTH)])

    def load_batch(self, partition: int, step: int) -> Tensor:
        generator = torch.Generator().manual_seed(partition << 20 | step)
        return torch.randn(DENSE_BATCH_SIZE, LAYER_WIDTH, generator=generator)

    def forward(self, inputs: Tensor) -> Tensor:
        return nn.functional.mse_loss(super().forward(inputs), inputs.roll(1, 1))


class Ranker(nn.Module):
    """DLRM: dot products of all features, and a tower. The other models average the rows."""

    def __init__(self, name: str, tables: nn.Module | None = None) -> None:
        super().__init__()
        self.table_count, self.row_count, width, self.batch_size = TABLE_MODELS[name]
        self.tables = tables or nn.ModuleList(
            nn.EmbeddingBag(self.row_count, width, mode="sum", sparse=True)
            for _ in range(self.table_count)
        )
        self.is_dlrm = name == "dlrm"
        self.bottom = nn.Sequential(nn.Linear(13, 256), nn.ReLU(), nn.Linear(256, width))
        layers = nn.Linear(width + 27 * 27, 512), nn.ReLU(), nn.Linear(512, 256), nn.ReLU()
        self.top = nn.Sequential(*layers, nn.Linear(256, 1)) if self.is_dlrm else None

    def load_batch(self, partition: int, step: int) -> tuple[Tensor, Tensor]:
        generator, shape = (
            np.random.default_rng([partition, step]),
            (self.table_count, self.batch_size),
        )
        ids = (
            generator.zipf(1.2, shape) if self.is_dlrm else generator.integers(1 << 30, size=shape)
        )
        features = generator.standard_normal(
            (self.batch_size if self.is_dlrm else 1, 13), np.float32
        )
        return torch.from_numpy(ids % self.row_count), torch.from_numpy(features)

    def get_ids(self, batch: tuple[Tensor, Tensor]) -> dict[str, Tensor]:
        return {f"tables.{index}.weight": ids for index, ids in enumerate(batch[0])}

    def look_up_rows(self, ids: Tensor) -> Tensor:
        if isinstance(self.tables, nn.ModuleList):
            pairs = zip(self.tables, ids[:, :, None], strict=True)
            return torch.stack([table(column) for table, column in pairs], 1)
        from torchrec import KeyedJaggedTensor

        keys, lengths = list(map(str, range(len(ids)))), torch.ones(ids.numel(), dtype=torch.int32)
        rows = self.tables(KeyedJaggedTensor(keys, ids.flatten(), lengths=lengths)).values()
        return rows.view(self.batch_size, len(ids), -1)

    def forward(self, batch: tuple[Tensor, Tensor]) -> Tensor:
        rows, dense = self.look_up_rows(batch[0]), self.bottom(batch[1])
        if self.top is None:
            return (rows - dense).square().mean()
        rows = torch.cat([dense[:, None], rows], 1)
        scores = self.top(torch.cat([dense, (rows @ rows.mT).flatten(1)], 1))[:, 0]
        return nn.functional.binary_cross_entropy_with_logits(scores, (batch[0][0] % 2).float())


def build_model(name: str) -> Dense | Ranker:
    torch.manual_seed(0)
    return Ranker(name) if name in TABLE_MODELS else Dense(int(name.removeprefix("dense-")[:-1]))


def train_with_ltps(name: str, loop: str, path: str) -> None:
    from ltps.torch import RowwiseAdagrad, Trainer

    model, get_ids = build_model(name), None
    if isinstance(model, Ranker):
        dense = (item for key, item in model.named_parameters() if not key.startswith("tables."))
        optimizers = [
            torch.optim.AdamW(dense, 1e-4),
            RowwiseAdagrad(model.tables.parameters(), 0.01),
        ]
        get_ids = None if loop == "on-demand" else model.get_ids
    else:
        optimizers = [torch.optim.AdamW(model.parameters(), 1e-4)]
    with Trainer(model, optimizers, get_ids=get_ids) as trainer:
        file = open(path if trainer.worker_index == 0 else os.devnull, "a", buffering=1)  # noqa: SIM115
        for batch in trainer.iterate_batches(model.load_batch):
            print(time.time(), file=file)
            loss = model(batch)
            if loop == "separate":
                loss.backward()
                trainer.step(loss)
            else:
                trainer.minimize_loss(loss, MAX_NORM if loop == "clipped" else None)


def shard_ranker(name: str) -> tuple[nn.Module, Ranker]:
    import torchrec
    from torch.distributed.optim import _apply_optimizer_in_backward
    from torchrec.distributed import DistributedModelParallel
    from torchrec.optim.rowwise_adagrad import RowWiseAdagrad

    table_count, row_count, width, _ = TABLE_MODELS[name]
    configs = [
        torchrec.EmbeddingBagConfig(row_count, width, f"table_{index}", feature_names=[str(index)])
        for index in range(table_count)
    ]
    model = Ranker(name, torchrec.EmbeddingBagCollection(configs, device=torch.device("meta")))
    _apply_optimizer_in_backward(RowWiseAdagrad, model.tables.parameters(), {"lr": 0.01})
    return DistributedModelParallel(model, device=torch.device("cpu")), model


def train_with_gloo(name: str, path: str) -> None:
    """DistributedDataParallel, and TorchRec's default sharding for tables."""
    torch.distributed.init_process_group("gloo")
    if name in TABLE_MODELS:
        wrapper, model = shard_ranker(name)
    else:
        wrapper = nn.parallel.DistributedDataParallel(model := build_model(name))
    dense = [item for key, item in model.named_parameters() if not key.startswith("tables.")]
    optimizer, rank = torch.optim.AdamW(dense, 1e-4), torch.distributed.get_rank()
    with open(path if rank == 0 else os.devnull, "a", buffering=1) as file:
        for step in itertools.count():
            batch = model.load_batch(rank, step)
            print(time.time(), file=file)
            wrapper(batch).backward()
            optimizer.step()
            optimizer.zero_grad()


if __name__ == "__main__":
    model_name, loop_name, progress_path = sys.argv[1:]
    if loop_name == "gloo":
        train_with_gloo(model_name, progress_path)
    else:
        train_with_ltps(model_name, loop_name, progress_path)
