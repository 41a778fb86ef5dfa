"""A pipelined worker's estimate of the dense update that is still in flight.

Shards extrapolate their last update, which predicts Adam's momentum but not its reaction to the
newest gradient. Without that reaction, directions of high curvature oscillate. In those
directions all workers have similar gradients, so each worker adds the reaction to its own.
Only the point at which the gradient is evaluated moves, by a fraction of one learning rate.
"""

import numpy as np
from numba import njit

from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters

GAIN = 1.5
"""Between 1 and 2 the cost of pipelining vanishes; see journal/pipelining.md."""
SQUARE_DECAY = 0.999
MAX_LEARNING_RATE_MULTIPLE = 2.0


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
    for index, row in enumerate(rows):
        step_size, limit = group_factors[row_groups[row], 0], group_factors[row_groups[row], 1]
        if step_size == 0:
            continue
        square_sum = np.float32(0)
        for column in range(DENSE_WIDTH):
            square_sum += gradient[index, column] * gradient[index, column]
        averages[row, 0] = SQUARE_DECAY * averages[row, 0] + square_sum / DENSE_WIDTH
        averages[row, 1] = SQUARE_DECAY * averages[row, 1] + 1
        scale = np.float32(step_size / (np.sqrt(averages[row, 0] / averages[row, 1]) + 1e-8))
        bound = np.float32(limit)
        for column in range(DENSE_WIDTH):
            dense[row, column] -= min(max(scale * gradient[index, column], -bound), bound)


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
                step_size = GAIN * rate * (1 - beta) / (1 - beta ** (step + 1))
                self._group_factors[index] = step_size, MAX_LEARNING_RATE_MULTIPLE * rate

    def subtract_update(self, dense: Values, rows: Ids, gradient: Values) -> None:
        """Move `dense[rows]` against this worker's `gradient` of the step in flight."""
        _subtract_update(
            dense, rows, gradient, self._averages, self._row_groups, self._group_factors
        )
