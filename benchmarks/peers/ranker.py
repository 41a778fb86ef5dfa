"""The route ranker for the peers, with the initial values and optimizer kernels of ltps.

Table row r is row r // shard_count of shard r % shard_count.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.torch
import torch
from numba import njit
from torch.nn.functional import embedding_bag, pad
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from benchmarks.peers.lookahead import Lookahead, RowLookahead
from ltps.config.schema import JobConfig
from ltps.tensors.initializers import generate_rows
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, OptimizerKind, ParameterSpec
from ltps.tensors.optimizers import apply_update, get_slot_count, select_options
from ltps.workloads import train
from ltps.workloads.data import Batch, RouteDataset
from ltps.workloads.model import TABLE_NAME, TABLE_WIDTH, build_ranker, compute_loss
from ltps.workloads.options import parse_options
from ltps.workloads.padding import add_padding


@njit("void(f4[:, ::1], i8[::1], f4[:, ::1])", cache=True, nogil=True)
def add_rows(target: np.ndarray, positions: np.ndarray, values: np.ndarray) -> None:
    """Compute `target[positions] += values` without temporary arrays."""
    for row, position in enumerate(positions):
        for column in range(values.shape[1]):
            target[position, column] += values[row, column]


class ShardedBatch(NamedTuple):
    batch: Batch
    local_ids: list[torch.Tensor]
    """The unique local rows of each shard, as int32."""
    positions: torch.Tensor
    """The index of each of `batch.segment_ids` in the concatenation of `local_ids`."""
    keys: np.ndarray
    """An ascending, table-wide index for each row of that concatenation."""


class ParameterShard:
    """A matrix of parameters with its optimizer state."""

    def __init__(self, values: torch.Tensor, kind: OptimizerKind, group: dict) -> None:
        self.values = values
        self._kind = kind
        self._options = select_options(kind, group)
        is_table = kind == "rowwise_adagrad"
        self._slots = [
            np.full((len(values), 1 if is_table else TABLE_WIDTH), 0, np.float32)
            for _ in range(get_slot_count(kind, self._options))
        ]
        self._update_counts = np.zeros(1 if is_table else len(values), np.int64)

    def apply_dense_gradient(self, gradient: torch.Tensor, learning_rate_factor: float) -> None:
        options = self._options | {"lr": self._options["lr"] * learning_rate_factor}
        self._apply_update(options, np.arange(len(gradient)), gradient.numpy(), is_table=False)

    def apply_row_gradients(
        self, ids: Sequence[torch.Tensor], gradients: Sequence[torch.Tensor]
    ) -> None:
        """Apply the mean over the workers, each of which has one entry in both arguments."""
        rows, positions = np.unique(torch.cat(list(ids)).long().numpy(), return_inverse=True)
        total = np.zeros((len(rows), TABLE_WIDTH), np.float32)
        positions_by_worker = torch.from_numpy(positions).split(list(map(len, ids)))
        for worker_positions, gradient in zip(positions_by_worker, gradients, strict=True):
            add_rows(total, worker_positions.numpy(), gradient.float().numpy())
        total /= len(ids)
        self._apply_update(self._options, rows, total, is_table=True)

    def _apply_update(
        self, options: dict, rows: np.ndarray, gradient: np.ndarray, is_table: bool
    ) -> None:
        state = self.values.numpy(), self._slots, self._update_counts
        apply_update(self._kind, options, *state, rows, gradient, is_table=is_table)


class ShardedRanker:
    def __init__(self, config: JobConfig, shard_count: int) -> None:
        self.config = config
        self.shard_count = shard_count
        self.options = parse_options(config.job.arguments)
        self._dataset = RouteDataset(config, self.options)
        self.model = build_ranker(self.options, config.job.seed)
        add_padding(self.model, self.options.compute_ms)
        self.table_optimizer, self.tower_optimizer = train.build_optimizers(
            self.model, self.options
        )
        self.dense = self._split_dense(list(self.model.tower.parameters()))
        """float32[shard, row, TABLE_WIDTH]. The tower's parameters are views of it."""
        vector_to_parameters(self.dense.view(-1), self.model.tower.parameters())

    def _split_dense(self, tensors: list[torch.Tensor]) -> torch.Tensor:
        vector = parameters_to_vector(tensors).detach()
        vector = pad(vector, (0, -len(vector) % (self.shard_count * TABLE_WIDTH)))
        return vector.view(self.shard_count, -1, TABLE_WIDTH)

    def create_table_shard(self, shard: int) -> ParameterShard:
        rows = np.arange(shard, self.options.segment_count, self.shard_count)
        initializer = train.INITIALIZERS[TABLE_NAME]
        values = generate_rows(initializer, self.config.job.seed, TABLE_NAME, rows, TABLE_WIDTH)
        group = self.table_optimizer.param_groups[0]
        return ParameterShard(torch.from_numpy(values), "rowwise_adagrad", group)

    def create_dense_shard(self, shard: int) -> ParameterShard:
        group = self.tower_optimizer.param_groups[0]
        return ParameterShard(self.dense[shard].clone(), "adamw", group)

    def compute_learning_rate_factor(self, step: int) -> float:
        return train.compute_learning_rate_factor(self.config.job.step_count, step)

    def load_batch(self, partition_index: int, step: int) -> ShardedBatch:
        batch = self._dataset.load_batch(partition_index, step)
        local_ids, shards = np.divmod(batch.segment_ids.numpy().ravel(), self.shard_count)
        keys, positions = np.unique(shards << 32 | local_ids, return_inverse=True)
        counts = np.bincount(keys >> 32, minlength=self.shard_count).tolist()
        return ShardedBatch(
            batch,
            list(torch.from_numpy(keys.astype(np.int32)).split(counts)),
            torch.from_numpy(positions).view(-1, self.options.route_length),
            (keys >> 32) * self.options.segment_count + keys.astype(np.int32),
        )

    def compute_row_gradients(
        self, tower: torch.nn.Module, batch: ShardedBatch, rows: torch.Tensor
    ) -> torch.Tensor:
        """Run the forward and backward pass, which also sets the gradients of `tower`."""
        tower.zero_grad()
        routes = embedding_bag(batch.positions, rows, mode="sum").requires_grad_()
        compute_loss(tower(routes, batch.batch), batch.batch.relevance).backward()
        gradients = np.zeros(rows.shape, np.float32)
        for positions in batch.positions.T.contiguous().numpy():
            add_rows(gradients, positions, routes.grad.contiguous().numpy())
        return torch.from_numpy(gradients)

    def get_dense_gradient(self) -> torch.Tensor:
        return self._split_dense([parameter.grad for parameter in self.model.tower.parameters()])


class TowerLookahead:
    """The correction of a tower that is one step old."""

    def __init__(self, ranker: ShardedRanker) -> None:
        self._ranker = ranker
        self._options = select_options("adamw", ranker.tower_optimizer.param_groups[0])
        parameter = ParameterSpec("tower", tuple(ranker.dense.shape), group_index=0)
        model = ModelSpec((parameter,), (GroupSpec("adamw", self._options),))
        self._lookahead = Lookahead(Layout(model, shard_count=1))

    def subtract_update(self, gradient: torch.Tensor, step: int) -> None:
        rate = self._options["lr"] * self._ranker.compute_learning_rate_factor(step)
        self._lookahead.set_hyperparameters([self._options | {"lr": rate}], step)
        dense = self._ranker.dense.view(-1, TABLE_WIDTH).numpy()
        rows = np.arange(len(dense))
        self._lookahead.subtract_update(dense, rows, gradient.view(dense.shape).numpy())


class TableLookahead:
    """The correction of rows that are `row_age` steps old."""

    def __init__(self, ranker: ShardedRanker, row_age: int) -> None:
        self._row_age = row_age
        self._options = select_options("rowwise_adagrad", ranker.table_optimizer.param_groups[0])
        self._lookahead = RowLookahead(ranker.options.segment_count, 0, row_age)

    def add_updates(self, batch: ShardedBatch, rows: torch.Tensor, step: int) -> torch.Tensor:
        first_step = step - self._row_age
        return torch.from_numpy(self._lookahead.add_updates(batch.keys, rows.numpy(), first_step))

    def record_gradient(self, batch: ShardedBatch, gradient: torch.Tensor, step: int) -> None:
        self._lookahead.record_gradient(step, batch.keys, gradient.numpy(), [self._options])


def save_shard(directory: Path, shard: int, dense: torch.Tensor, table: torch.Tensor) -> None:
    tensors = {"dense": dense, "table": table}
    safetensors.torch.save_file(tensors, directory / f"shard-{shard:05}.safetensors")


def load_state(directory: Path, config: JobConfig) -> dict[str, torch.Tensor]:
    """Join the files of `save_shard` into a state_dict of the route ranker."""
    paths = sorted(directory.glob("shard-*.safetensors"))
    ranker = ShardedRanker(config, len(paths))
    table = torch.empty(ranker.options.segment_count, TABLE_WIDTH)
    for shard, tensors in enumerate(map(safetensors.torch.load_file, paths)):
        ranker.dense[shard] = tensors["dense"]
        table[shard :: len(paths)] = tensors["table"]
    return ranker.model.state_dict() | {TABLE_NAME: table}
