"""A model whose values reveal every applied gradient and the version of every pulled row.

A *cell* is one value of a counter parameter. Each worker and step adds 1 to cells of its own,
which it reuses every CELL_REUSE_PERIOD steps. `row_counters` has a row per cell. In
`dense_counters`, steps and workers share rows, so hops must merge them, also with late
gradients. `weights` and `embeddings` get random gradients, so that each
version and its optimizer state are distinct.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.config.schema import DataScope, JobConfig
from ltps.exchange.worker.gradient import Gradient
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout
from ltps.tensors.model import GroupSpec, Initializer, ModelSpec, ParameterSpec

CELL_REUSE_PERIOD = DENSE_WIDTH // 2
ROW_COUNTERS, ROW_COUNTER_SEGMENT = "row_counters", 1
EMBEDDINGS, EMBEDDING_SEGMENT = "embeddings", 2

Cell = tuple[int, int, int]
"""Segment, row and column."""


@dataclass(frozen=True)
class WorkloadOptions:
    counter_rows_per_step: int = 8
    counter_width: int = 64
    weight_row_count: int = 24
    embedding_row_count: int = 24
    embedding_width: int = 16
    lookup_count: int = 8
    compute_s: float = 0.05
    straggler_probability: float = 0.0
    """Of a step that takes up to 10 times `compute_s`."""
    lag_factors: dict[int, float] = field(default_factory=dict)
    """By worker index: how many times `compute_s` each of its steps takes."""
    get_script_time: Callable[[str, int, int], float] | None = None
    """By host id, local index and step. It replaces the three options above."""
    start_s: float = 0.0
    """From a worker's identity to the declaration of its model."""
    non_finite_probability: float = 0.0
    flush_probability: float = 0.0
    """Of a step that is announced as possibly the last, as at the end of an epoch."""
    weight_gradient_fraction: float = 0.0
    """The mean part of the computation that follows the row gradients, in most steps."""
    reads_final_rows: bool = False
    stop_steps: tuple[int, ...] | None = None
    """For finite data: the step at which each worker's data ends."""
    breaks_loop: bool = False
    """Whether a worker learns of its stop step only after the previous push, as with `break`."""
    needs_complete_steps: bool = False
    """Whether `weights` has Adam and `embeddings` SparseAdam, instead of Adagrad."""
    sequential_step: int | None = None
    """From this step on, the script has state; -1 if it has from the start, as with a loader."""
    has_table_momentum: bool = False
    """Whether `embeddings` has SGD with momentum, which needs complete steps too."""
    region_step_count: int | None = None
    """If it is set, one site uses a row most, and the next one after that many steps.

    Workers likewise use the same rows of `row_counters` in every step, whose columns are the cells.
    """


class CountingWorkload:
    def __init__(self, config: JobConfig, options: WorkloadOptions) -> None:
        self.options = options
        self.data_scope: DataScope = "worker" if options.stop_steps else config.data.scope
        step_limits = [config.job.step_count, max(options.stop_steps or [0])]
        self.final_step = min(limit for limit in step_limits if limit)
        self._worker_count, self._site_count = (
            config.cluster.worker_count,
            len(config.cluster.sites),
        )
        slot_count = config.cluster.worker_count * CELL_REUSE_PERIOD
        counter_shape = (slot_count * options.counter_rows_per_step, options.counter_width)
        embedding_shape = (options.embedding_row_count, options.embedding_width)
        zeros = Initializer("constant", (0.0,))
        adam_options = {"lr": 1.0, "betas": (0.5, 0.9), "eps": 1e-8}
        dense_group = table_group = GroupSpec("adagrad", {"lr": 1.0})
        if options.needs_complete_steps:
            dense_group = GroupSpec("adam", adam_options)
            table_group = GroupSpec("sparse_adam", adam_options)
        if options.has_table_momentum:
            table_group = GroupSpec("sgd", {"lr": 1.0, "momentum": 0.5})
        self.model = ModelSpec(
            (
                ParameterSpec("weights", (options.weight_row_count, DENSE_WIDTH), 1),
                ParameterSpec("dense_counters", (slot_count,), 0, initializer=zeros),
                ParameterSpec(ROW_COUNTERS, counter_shape, 0, True, zeros),
                ParameterSpec(EMBEDDINGS, embedding_shape, 2, True, Initializer("normal", (0, 1))),
            ),
            (GroupSpec("sgd", {"lr": 1.0}), dense_group, table_group),
        )
        self.layout = Layout.from_config(self.model, config)
        self.hyperparameters = [group.options for group in self.model.groups]
        weights = _draw_rows(np.random.default_rng(0), options.weight_row_count, DENSE_WIDTH)
        self.initial_values = {"weights": weights}

    def list_cells(self, worker_index: int, step: int) -> list[Cell]:
        """Return the dense cell, followed by the cells of `row_counters`."""
        slot = worker_index * CELL_REUSE_PERIOD + step % CELL_REUSE_PERIOD
        dense_row, column = divmod(slot, DENSE_WIDTH)
        offsets = range(row_count := self.options.counter_rows_per_step)
        cells = [(slot * row_count + offset, 0) for offset in offsets]
        if self.options.region_step_count:
            stride, column_index = (
                -(-self._worker_count // self._site_count),
                step % CELL_REUSE_PERIOD,
            )
            slots = (worker_index + stride * self._count_shifts(item, step) for item in offsets)
            cells = [
                (item % self._worker_count * row_count + offset, column_index)
                for offset, item in enumerate(slots)
            ]
        return [
            (DENSE_SEGMENT, self.options.weight_row_count + dense_row, column),
            *((ROW_COUNTER_SEGMENT, *cell) for cell in cells),
        ]

    def _count_shifts(self, row: int, step: int) -> int:
        """Return how often a row has passed to the next site. Rows do so at different steps."""
        return (step + 7 * row) // (self.options.region_step_count or 1)

    def select_lookup_ids(self, partition: int, step: int) -> Ids:
        options = self.options
        indices = range(options.lookup_count)
        ids = {hash((partition, step, index)) % options.embedding_row_count for index in indices}
        if options.region_step_count:
            site = partition * self._site_count // self._worker_count
            ids = {
                row
                for row in ids
                if self._count_shifts(row, step) % self._site_count == site or row % 7 == step % 7
            }
        return np.array(sorted(ids | {0, 1}), np.int64)  # Rows 0 and 1 are always shared.

    def compute_gradient(self, cells: list[Cell], ids: Ids, rng: np.random.Generator) -> Gradient:
        options = self.options
        (_, dense_row, column), *row_cells = cells
        dense_values = _draw_rows(rng, options.weight_row_count + 1, DENSE_WIDTH)
        dense_values[-1] = 0
        dense_values[-1, column] = -1
        counter_rows = np.array([row for _, row, _ in row_cells], np.int64)
        counter_values = np.full((len(row_cells), options.counter_width), -1, np.float32)
        if options.region_step_count:
            counter_values *= np.arange(options.counter_width) == row_cells[0][2]
        return Gradient(
            np.array([*range(options.weight_row_count), dense_row], np.int64),
            dense_values,
            {
                ROW_COUNTERS: (counter_rows, counter_values),
                EMBEDDINGS: (ids, _draw_rows(rng, len(ids), options.embedding_width)),
            },
        )


def _draw_rows(rng: np.random.Generator, row_count: int, width: int) -> np.ndarray:
    """Return random values of -1 and 1."""
    return np.copysign(np.float32(1), rng.random((row_count, width), np.float32) - np.float32(0.5))
