"""The values of a "compact" payload."""

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.exchange.client.tile import Tile
from ltps.exchange.client.upstream import create_tile_plan
from ltps.exchange.compact.encoded_row_cache import EncodedRowCache
from ltps.exchange.compact.row_encoding import decode_rows, encode_rows
from ltps.exchange.compact.tile_differences import PublishedTile, encode_differences
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.wire.payloads import FIRST_TILE, TileValues
from ltps.tensors.codec import BF16, E4M3, FP32, INT8, INT12, INT16, find_finite_rows

MAX_ERROR_DIVISORS = {INT8: 251, INT12: 4050, INT16: 64_000}
"""Of a block's largest magnitude."""


def encode_values(values, encoding, seed=0):
    """Return the plan, its positions and their encoding."""
    plan = Plan(np.array([values.shape[1]]))
    positions = plan.insert_rows(0, np.arange(len(values)))
    max_errors = np.full(1, np.inf, np.float32)  # So INT8 stands for itself.
    arguments = np.array([encoding]), max_errors, seed
    return plan, positions, encode_rows(plan, positions, values.reshape(-1), *arguments)


def round_values(values, encoding, seed=0):
    plan, positions, encoded = encode_values(values, encoding, seed)
    return decode_rows(plan, positions, *encoded)[0].reshape(values.shape)


@settings(deadline=None)
@given(
    row_count=st.integers(1, 200),
    width=st.integers(1, 200),
    encoding=st.sampled_from([FP32, BF16, INT16, INT12, INT8, E4M3]),
)
def test_rows_of_any_width_round_trip(row_count, width, encoding):
    values = np.random.default_rng(0).standard_normal((row_count, width), np.float32)
    decoded = round_values(values, encoding, seed=99 * (encoding == E4M3))
    if divisor := MAX_ERROR_DIVISORS.get(encoding):
        assert (abs(decoded - values) <= abs(values).max(axis=1, keepdims=True) / divisor).all()
    elif encoding == E4M3:
        assert (abs(decoded - values) <= abs(values) / 8).all()
    else:
        dtype = torch.float32 if encoding == FP32 else torch.bfloat16
        assert np.array_equal(decoded, torch.from_numpy(values).to(dtype).float().numpy())


@pytest.mark.parametrize("width", [5, 64, 200])
def test_forwarded_rows_are_not_rounded_again(width):
    values = np.random.default_rng(0).standard_normal((100, width), np.float32)
    plan, positions, encoded = encode_values(values, INT8)
    cache, selected = EncodedRowCache(plan), positions[::-3].copy()
    stored = cache.store_rows(positions, *encoded).reshape(values.shape)
    forwarded, _ = decode_rows(plan, selected, *cache.gather_rows(selected))
    assert forwarded.tobytes() == stored[selected].tobytes()


def test_tile_copies_are_bit_identical_with_duplicates_reordering_and_a_late_client():
    generator, positions = np.random.default_rng(0), np.arange(300)
    target = Rows(plan := create_tile_plan(np.array([64]), positions))
    target.store_rows(positions, generator.standard_normal(300 * 64, np.float32))
    published = PublishedTile(0, Rows(plan))
    published.rows.store_rows(positions, target.values)
    early, late = [(TileValues(FIRST_TILE, 0, 0, None), target.values.copy())], []
    for version in range(1, 30):
        target.values += 0.7**version * generator.standard_normal(300 * 64, np.float32)
        encodings, data = encode_differences(published.approach_values(version, target), positions)
        early.append((TileValues(FIRST_TILE, version, 0, None, version - 1, encodings), data))
        if version == 10:
            late.append((TileValues(FIRST_TILE, version, 0, None), published.rows.values.copy()))
    for messages in 2 * early, 2 * (late + early[11:]):
        tile, copy = Tile(plan, {b"server": positions}), Rows(plan)
        for index in generator.permutation(len(messages)):
            tile.add_values(b"server", *messages[index])
        tile.write_values(copy)
        assert (tile.version, copy.values.tobytes()) == (29, published.rows.values.tobytes())
    assert abs(published.rows.values - target.values).max() < 2e-5
    assert len(encodings) + len(data) < 1.1 * target.values.size


@pytest.mark.parametrize("width", [5, 64])
def test_stochastic_rounding_is_unbiased(width):
    values = np.tile(np.resize(np.float32([1.003, 0.01, -0.05, 1.99, 0]), width), (20_000, 1))
    decoded = round_values(values, E4M3, seed=12345)
    assert decoded.mean(axis=0, dtype=np.float64) == pytest.approx(values[0], rel=3e-4)


@pytest.mark.parametrize("width", [4, 16, 64])
@pytest.mark.parametrize("decade_count", [2, 4, 5, 30])
def test_relative_error_of_a_gradient_does_not_depend_on_its_neighbors(width, decade_count):
    generator = np.random.default_rng(0)
    values = 10 ** generator.uniform(-decade_count / 2, decade_count / 2, (2000, width))
    values = (values * generator.integers(-1, 2, values.shape)).astype(np.float32)
    assert (abs(round_values(values, E4M3, seed=99) - values) <= abs(values) / 8).all()


def test_delta_has_a_relative_error_of_a_seventeenth_within_its_range():
    generator = np.random.default_rng(0)
    values = (2 ** generator.uniform(-20, 0, (2000, 64)) * generator.choice([-1, 1], 64)).astype(
        "f4"
    )
    limits = np.maximum(abs(values) / 16.99, abs(values).max(axis=1, keepdims=True) * 2**-14)
    assert (abs(round_values(values, E4M3) - values) <= limits).all()


def test_normal_and_sparse_gradients_take_about_one_byte_per_value():
    values = np.random.default_rng(0).standard_normal((1000, 64), np.float32)
    values[::2, 16:] = 0
    assert sum(map(len, encode_values(values, E4M3)[2])) < 1.1 * values.size


@pytest.mark.parametrize("encoding", [E4M3, INT8, INT12, INT16, BF16])
def test_non_finite_values_survive_every_encoding(encoding):
    values = np.float32([[np.nan, 1, 0, 0], [0, -np.inf, 3e38, 2]])
    assert np.array_equal(round_values(values, encoding), values, equal_nan=True)


def test_values_that_would_overflow_an_optimizer_are_not_finite():
    values = np.float32([[1, 1e18], [np.nan, 0], [0, -np.inf], [-2e18, 0]])
    assert find_finite_rows(values, False).tolist() == [True, False, False, False]
    assert find_finite_rows(values, True).tolist() == [True, False, False, True]
