"""With "compact", the rounding errors of a row that recurs must not accumulate."""

import msgspec
import numpy as np
import pytest

from ltps.exchange.client.upstream import create_tile_plan
from ltps.exchange.compact.gradient_rounder import GradientRounder
from ltps.exchange.compact.row_encoding import decode_rows
from ltps.exchange.plans.plan import Rows
from ltps.exchange.wire.payloads import FIRST_TILE, SHARED, Description
from ltps.tensors.model import GroupSpec
from tests.exchange.support import TABLE_SEGMENT, create_context, create_layout, create_rows

DENSE_ROW_COUNT, ROW_COUNT, HOT_IDS = 40, 5000, np.arange(0, 60, 3)
DENSE_SIZE = 64 * DENSE_ROW_COUNT
CLIPPED = Description(norm_limit=(1.0, 2.0))
UNCLIPPED = Description()


class Sender:
    """A gradient is the tile's values, followed by those of the rows in `ids`."""

    def __init__(self, width=8, index=0, group=None):
        context = create_context(create_layout(ROW_COUNT, width, DENSE_ROW_COUNT, group), index)
        self._widths, self._rounder = context.topology.widths, GradientRounder(context)
        self._tile_plan = create_tile_plan(self._widths, np.arange(DENSE_ROW_COUNT))

    def round_gradient(
        self, step, values, ids=HOT_IDS, description=UNCLIPPED, norm=None, is_late=False
    ):
        """Return what the next hop decodes. `norm` is that of the previous step, if it is known."""
        tile, parts = Rows(self._tile_plan), []
        tile.store_rows(np.arange(DENSE_ROW_COUNT), np.float32(values[:DENSE_SIZE]))
        table = create_rows(self._widths, TABLE_SEGMENT, ids, values[DENSE_SIZE:])
        averaged_norm = None if norm is None else (step - 1, norm)
        for bucket, rows in (FIRST_TILE, tile), (SHARED, table):
            self._rounder.begin_bucket(step, bucket, rows.plan, description, averaged_norm, is_late)
            for positions in np.array_split(rows.list_positions(), 3):  # One for each next hop.
                encoded = self._rounder.encode_rows(rows, positions)
                parts.append(decode_rows(rows.plan, positions, *encoded)[0])
        return np.concatenate(parts).astype(np.float64)


def draw_values(generator, width=8, ids=HOT_IDS, scale=1.0):
    values = scale * generator.uniform(0.5, 1, DENSE_SIZE + width * len(ids))
    return np.float32(values * generator.choice((-1, 1))).astype(np.float64)


@pytest.mark.parametrize("width", [5, 64, 100])
@pytest.mark.parametrize("has_aggregator", [False, True])
def test_total_error_stays_that_of_one_step_per_hop(width, has_aggregator):
    worker, aggregator = Sender(width), Sender(width, index=1)
    generator, error = np.random.default_rng(0), 0
    for step in range(100):
        ids = np.union1d(HOT_IDS, generator.integers(100, ROW_COUNT, 10 + 5 * step))
        values = draw_values(generator, width, ids)
        received = worker.round_gradient(step, values, ids)
        if has_aggregator:  # Without the factor, no rounding would be left to do.
            received = aggregator.round_gradient(step, 1.1 * received, ids) / 1.1
        error += (received - values)[: DENSE_SIZE + width * len(HOT_IDS)]
    assert abs(error).max() < 0.126 * (1 + has_aggregator)  # About 1 without feedback.


def test_rounding_errors_of_a_constant_gradient_average_out():
    sender, values = (
        Sender(),
        np.random.default_rng(0).uniform(-1, 1, DENSE_SIZE + 8 * len(HOT_IDS)),
    )
    total = sum(sender.round_gradient(step, values) for step in range(1000))
    assert total == pytest.approx(1000 * values, rel=0.01)


def test_small_values_beside_large_ones_add_up():
    sender, values = Sender(), np.ones(DENSE_SIZE + 8 * len(HOT_IDS))
    is_small = np.arange(len(values)) % 64 < 16
    values[is_small] = 5e-5
    total = sum(sender.round_gradient(step, values)[is_small].mean() for step in range(2860))
    assert total == pytest.approx(2860 * 5e-5, rel=0.02)


@pytest.mark.parametrize("norm", [None, 1e6])
@pytest.mark.parametrize("sends_zeros", [False, True])
def test_error_of_a_clipped_outlier_reaches_no_later_step(norm, sends_zeros):
    sender, generator = Sender(), np.random.default_rng(0)
    outlier = draw_values(generator, scale=1e6)
    received = sender.round_gradient(0, outlier, description=CLIPPED, norm=0.0)
    assert abs(received - outlier).max() > 0.03e6
    values = draw_values(generator, scale=float(not sends_zeros))
    received = sender.round_gradient(1, values, description=CLIPPED, norm=norm)
    assert abs(received - values).max() < 2**-7
    values = draw_values(generator)
    received = sender.round_gradient(2, values, description=CLIPPED, norm=0.0)
    assert received == pytest.approx(values, 0.13)


def test_dense_values_keep_their_errors_through_steps_without_a_gradient():
    sender, generator, error = Sender(), np.random.default_rng(0), 0
    for step in range(300):
        values = draw_values(generator, scale=float(step % 3 == 0))
        error += sender.round_gradient(step, values) - values
    assert abs(error[:DENSE_SIZE]).max() < 0.126  # About 1 without feedback.


def test_zeros_get_no_error():
    sender, generator = Sender(), np.random.default_rng(0)
    sender.round_gradient(0, draw_values(generator, scale=1e6))
    assert not sender.round_gradient(1, draw_values(generator, scale=0)).any()


@pytest.mark.parametrize("is_late", [False, True])
def test_skipped_or_late_table_rows_get_no_error(is_late):
    sender, generator = Sender(), np.random.default_rng(0)
    sender.round_gradient(0, draw_values(generator, scale=1e6))
    if not is_late:
        sender.round_gradient(1, draw_values(generator), HOT_IDS + 1)
    values = draw_values(generator)
    received = sender.round_gradient(0 if is_late else 2, values, is_late=is_late)
    assert received[DENSE_SIZE:] == pytest.approx(values[DENSE_SIZE:], 0.13)


@pytest.mark.parametrize(
    ("group", "later_options", "is_bf16"),
    [
        (GroupSpec("sparse_adam", {}), None, True),
        (GroupSpec("sgd", {"momentum": 0.9}), None, True),
        (GroupSpec("sgd", {}), {"momentum": 0.9}, True),
        (GroupSpec("adagrad", {}), None, False),
    ],
)
def test_only_the_rows_of_a_table_with_momentum_are_bf16(group, later_options, is_bf16):
    ids = np.arange(500)
    description = Description(msgspec.msgpack.encode([later_options]) if later_options else b"")
    values = draw_values(np.random.default_rng(0), 100, ids)
    received = Sender(100, group=group).round_gradient(0, values, ids, description)
    dense, rows = np.split(np.stack([received, values]), [DENSE_SIZE], axis=1)
    assert np.abs(dense[0] / dense[1] - 1).max() > 2**-5
    actual_bits, exact_bits = rows.astype(np.float32).view(np.uint32)
    is_bf16_neighbor = np.isin(actual_bits - (exact_bits & 0xFFFF0000), (0, 0x10000))
    assert is_bf16_neighbor.all() == is_bf16


def test_rounding_to_bf16_is_unbiased():
    sender = Sender(64, group=GroupSpec("sparse_adam", {}))
    values = np.full(DENSE_SIZE + 64 * ROW_COUNT, 1.003)
    rows = sender.round_gradient(0, values, np.arange(ROW_COUNT))[DENSE_SIZE:].reshape(-1, 64)
    np.testing.assert_allclose(rows.mean(axis=0), 1.003, atol=1e-4)


def test_errors_of_late_dense_gradients_do_not_accumulate():
    hop, generator, error = Sender(), np.random.default_rng(0), 0
    for step in range(1, 100):
        for origin_step in step - 1, step:
            values = draw_values(generator)
            error += hop.round_gradient(origin_step, values, is_late=origin_step < step) - values
    assert abs(error[:DENSE_SIZE]).max() < 0.126  # About 1 without feedback.
