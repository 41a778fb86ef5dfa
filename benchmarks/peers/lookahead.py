"""A pipelined TCP worker's estimates of the updates that are still in flight.

Shards extrapolate their last update, which predicts Adam's momentum but not its reaction to the
newest gradient. Without that reaction, directions of high curvature oscillate. In those
directions all workers have similar gradients, so each worker adds the reaction to its own.
Stale rows of frequent ids oscillate likewise, and get the same correction.
Only the point at which the gradient is evaluated moves, by a fraction of one learning rate.
"""

import math
from typing import Any

import numpy as np
from numba import njit

from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters

GAIN = 1.5
"""Between 1 and 2 the cost of pipelining vanishes; see journal/pipelining.md."""
SQUARE_DECAY = 0.999
MAX_LEARNING_RATE_MULTIPLE = 2.0
MIN_ROW_FREQUENCY = 0.75
"""The fraction of a worker's gradients that must contain a table row for it to be corrected."""
MAX_ROW_SLOT_COUNT = 2**18
"""Rows share their statistics modulo this count, so memory does not grow with the table."""


@njit(
    "void(f4[:, ::1], i8[::1], f4[:, ::1], f8[:, ::1], i8[::1], f8[:, ::1])",
    cache=True,
    nogil=True,
    error_model="numpy",
    fastmath={"reassoc", "nnan"},
)
def _subtract_update(
    dense: Values,
    rows: Ids,
    gradient: Values,
    averages: np.ndarray,
    row_groups: Ids,
    group_factors: np.ndarray,
) -> None:
    width = gradient.shape[1]
    for index, row in enumerate(rows):
        step_size, limit = group_factors[row_groups[row], 0], group_factors[row_groups[row], 1]
        if step_size == 0:
            continue
        square_sum = np.float32(0)
        for column in range(width):
            square_sum += gradient[index, column] * gradient[index, column]
        averages[row, 0] = SQUARE_DECAY * averages[row, 0] + square_sum / width
        averages[row, 1] = SQUARE_DECAY * averages[row, 1] + 1
        scale = np.float32(step_size / (np.sqrt(averages[row, 0] / averages[row, 1]) + 1e-8))
        bound = np.float32(limit)
        for column in range(width):
            dense[row, column] -= min(max(scale * gradient[index, column], -bound), bound)


def _get_gain(options: dict[str, Any]) -> float:
    return -GAIN if options.get("maximize") else GAIN


class Lookahead:
    """Applies to Adam and AdamW groups; other optimizers use extrapolation alone."""

    def __init__(self, layout: Layout) -> None:
        self._groups = layout.model.groups
        row_count = layout.segments[DENSE_SEGMENT].row_count
        self._row_groups = np.full(row_count, len(self._groups))
        for parameter in layout.model.parameters:
            if not parameter.is_table and parameter.group_index is not None:
                rows = layout.dense_rows[parameter.name]
                self._row_groups[rows.start : rows.stop] = parameter.group_index
        self._averages = np.zeros((row_count, 2))
        """Per row: the decayed sums of this worker's mean squared gradient, and of 1."""
        self._group_factors = np.zeros((len(self._groups) + 1, 2))

    def set_hyperparameters(self, hyperparameters: Hyperparameters, step: int) -> None:
        for index, group in enumerate(self._groups):
            if group.optimizer in ("adam", "adamw"):
                rate, beta = hyperparameters[index]["lr"], hyperparameters[index]["betas"][0]
                step_size = (
                    _get_gain(hyperparameters[index]) * rate * (1 - beta) / (1 - beta ** (step + 1))
                )
                self._group_factors[index] = step_size, MAX_LEARNING_RATE_MULTIPLE * rate

    def subtract_update(self, dense: Values, rows: Ids, gradient: Values) -> None:
        """Move `dense[rows]` against this worker's `gradient` of the step in flight."""
        _subtract_update(
            dense, rows, gradient, self._averages, self._row_groups, self._group_factors
        )


class RowLookahead:
    """Applies to a table with Adagrad or row-wise Adagrad whose accumulators start at zero."""

    def __init__(self, row_count: int, group_index: int, staleness_bound: int) -> None:
        self._group_index = group_index
        self._staleness_bound = staleness_bound
        self._gradient_count = 0
        slot_count = min(row_count, MAX_ROW_SLOT_COUNT)
        self._row_counts = np.zeros(slot_count, np.int32)
        self._averages = np.zeros((len(self._row_counts), 2))
        self._updates: dict[int, tuple[Ids, Values]] = {}

    def record_gradient(
        self, step: int, ids: Ids, gradient: Values, hyperparameters: Hyperparameters
    ) -> None:
        options = hyperparameters[self._group_index]
        if options["lr_decay"]:
            return  # The shard's step size would be below the estimate.
        slots = ids % len(self._row_counts)
        self._gradient_count += 1
        self._row_counts[slots] = counts = self._row_counts[slots] + 1
        positions = np.flatnonzero(counts >= MIN_ROW_FREQUENCY * (self._gradient_count + 1))
        slots, gradient = slots[positions], gradient.take(positions, axis=0)
        # The shard has accumulated a frequent row's squared gradient in every step.
        rate = options["lr"] / math.sqrt(step + 1)
        factors = np.array([[_get_gain(options) * rate, GAIN * MAX_LEARNING_RATE_MULTIPLE * rate]])
        update, averages = np.zeros_like(gradient), self._averages.take(slots, axis=0)
        rows = np.arange(len(slots))
        _subtract_update(update, rows, gradient, averages, np.zeros_like(rows), factors)
        self._averages[slots] = averages
        oldest_step = step - self._staleness_bound
        self._updates = {key: item for key, item in self._updates.items() if key >= oldest_step}
        self._updates[step] = ids[positions], update

    def add_updates(self, ids: Ids, values: Values, first_step: int) -> Values:
        """Return `values` plus this worker's estimated updates from `first_step` on."""
        if updates := [item for step, item in self._updates.items() if step >= first_step]:
            values = values.copy()
        for update_ids, update in updates:
            _, targets, sources = np.intersect1d(ids, update_ids, True, return_indices=True)
            values[targets] += update[sources]
        return values
