import numpy as np
import pytest

from ltps.exchange.lookahead import GAIN, Lookahead, RowLookahead
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.optimizers import select_options


@pytest.mark.parametrize(("maximize", "sign"), [(False, -1), (True, 1)])
def test_dense_lookahead_moves_in_the_optimizer_direction(maximize, sign):
    options = select_options("adam", {"lr": 0.1, "maximize": maximize})
    model = ModelSpec((ParameterSpec("weight", (64,), 0),), (GroupSpec("adam", options),))
    lookahead, dense = Lookahead(Layout(model, 1)), np.zeros((1, 64), np.float32)
    lookahead.set_hyperparameters([options], step=0)
    lookahead.subtract_update(dense, np.arange(1), np.ones_like(dense))
    assert dense == pytest.approx(sign * GAIN * 0.1)


@pytest.mark.parametrize(("maximize", "sign"), [(False, -1), (True, 1)])
def test_row_lookahead_adds_only_updates_in_flight_to_frequent_rows(maximize, sign):
    options = select_options("rowwise_adagrad", {"lr": 0.1, "maximize": maximize})
    lookahead = RowLookahead(row_count=100, group_index=0, staleness_bound=4)
    for step in range(9):
        ids = np.array([3, 50 + step])
        lookahead.record_gradient(step, ids, np.full((2, 5), 7, np.float32), [options])
    ids, rows = np.array([1, 3, 58]), np.zeros((3, 5), np.float32)
    expected = sign * GAIN * 0.1 * (8**-0.5 + 9**-0.5)
    assert lookahead.add_updates(ids, rows, first_step=7)[:, 0] == pytest.approx([0, expected, 0])
    assert not lookahead.add_updates(ids, rows, first_step=9).any()
