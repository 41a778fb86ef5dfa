"""The rounding error that "compact" allows a table's rows."""

import numpy as np
import pytest

from ltps.exchange.compact.row_precision import RowPrecision
from ltps.tensors.codec import FP32, INT16, select_integer_encoding
from ltps.tensors.shard_state import ShardState
from tests.exchange.support import create_layout


def test_precision_of_rows_follows_the_smallest_column_of_the_typical_row():
    layout = create_layout(width=8)
    state, ids = ShardState(layout, 0), np.arange(32)
    precision, update = RowPrecision(layout, state), np.ones((32, 8), np.float32)
    update[:10], update[:, 3] = 1000, 0.01

    def apply_update(scale):
        precision.sample_rows({1: (ids, update)})
        state.parameters[1][ids] = state.parameters[1][ids] * (scale == 1) + scale * update
        precision.measure_updates()
        return precision.get_max_errors()[1]

    assert precision.get_max_errors()[1] == 0
    assert [apply_update(1) for _ in range(50)][-1] == pytest.approx(0.0025, rel=0.01)
    state.parameters[1][:] = 0
    assert apply_update(1e-3) == pytest.approx(2 * 0.0025e-3, rel=0.01)


def measure_max_error(update, step_count=50):
    layout = create_layout(width=8)
    state, ids = ShardState(layout, 0), np.arange(32)
    precision = RowPrecision(layout, state)
    for _ in range(step_count):
        state.parameters[1][ids] = 0
        precision.sample_rows({1: (ids, update)})
        state.parameters[1][ids] = update
        precision.measure_updates()
    return precision.get_max_errors()[1]


@pytest.mark.parametrize(("smallest_update", "expected"), [(1e-3, 5e-4), (0.5, 0.25), (0, 0.25)])
def test_majority_of_new_rows_does_not_coarsen_converged_rows(smallest_update, expected):
    update = np.ones((32, 8), np.float32)
    update[::5] = smallest_update
    assert measure_max_error(update) == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize(
    ("offset", "update", "step_count", "expected"),
    [(1e5, 0, 0, FP32), (1e5, 0.01, 50, FP32), (1e5, 8, 50, INT16), (10, 0, 0, FP32)],
)
def test_block_is_fp32_if_int16_would_exceed_the_error(offset, update, step_count, expected):
    block = np.array([offset, *[1] * 7], np.float32)
    max_error = measure_max_error(np.full((32, 8), update, np.float32), step_count)
    assert max_error == pytest.approx(update / 4, rel=0.01)
    assert select_integer_encoding(block, max_error) == expected


def test_precision_of_rows_follows_the_median_of_both_buckets():
    layout = create_layout(width=8)
    state = ShardState(layout, 0)
    precision = RowPrecision(layout, state)
    for _ in range(50):
        for ids, size in (np.arange(40), 100), (np.arange(40, 400), 1):
            precision.sample_rows({1: (ids, None)}, is_first_bucket=size == 100)
            state.parameters[1][ids] += size
    assert precision.get_max_errors()[1] == pytest.approx(0.25, rel=0.01)
