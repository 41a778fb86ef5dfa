"""The rounding errors of a block that recurs must not accumulate."""

import numpy as np
import pytest
from ltps.exchange.push import gradient_encoder
from ltps.exchange.push.gradient_encoder import GradientEncoder
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.chunks import concatenate_chunks

from ltps.exchange.worker.gradient import Gradient
from ltps.tensors.model import GroupSpec
from tests.exchange.support import create_context, decode_chunks

DENSE_ROW_COUNT, ROW_COUNT, HOT_IDS = 40, 5000, np.arange(0, 60, 3)


def mark_no_rows(table, ids):
    return np.zeros(len(ids), np.bool_)


def draw_gradient(generator, width, cold_count=10, scale=1.0):
    ids = np.union1d(HOT_IDS, generator.integers(100, ROW_COUNT, cold_count))
    dense, rows = (
        (scale * generator.uniform(0.5, 1, shape) * generator.choice((-1, 1))).astype(np.float32)
        for shape in ((DENSE_ROW_COUNT, 64), (len(ids), width))
    )
    return Gradient(np.arange(10), dense[:10], {"table": (ids, rows)}, [(10, dense[10:])])


def flatten_gradient(gradient):
    """Return the values that every step has."""
    dense = np.concatenate([values for _, values in gradient.iterate_dense_parts()])
    return np.append(dense, gradient.tables["table"][1][: len(HOT_IDS)]).astype(np.float64)


def flatten_chunks(context, batches):
    totals = np.zeros((len(context.stripes.widths), ROW_COUNT, 64))
    stripes, ids, values = decode_chunks(context, concatenate_chunks(batches))
    np.add.at(totals, (stripes, ids), values)
    widths = enumerate(context.stripes.widths[1:], 1)
    rows = np.hstack([totals[stripe, HOT_IDS, :width] for stripe, width in widths])
    return np.append(totals[0, :DENSE_ROW_COUNT], rows)


@pytest.mark.parametrize("width", [5, 64, 100])
@pytest.mark.parametrize("has_aggregators", [False, True])
@pytest.mark.parametrize("slice_size", [7, gradient_encoder.SLICE_ROW_COUNT])
def test_total_error_stays_that_of_one_step_per_hop(
    width, has_aggregators, slice_size, monkeypatch
):
    monkeypatch.setattr(gradient_encoder, "SLICE_ROW_COUNT", slice_size)
    context = create_context(width=width, dense_row_count=DENSE_ROW_COUNT, shard_count=3)
    worker, generator, error = GradientEncoder(context, [0, 1, 2]), np.random.default_rng(0), 0
    aggregators = [GradientEncoder(context, [shard]) for shard in range(3)]
    for step in range(100):
        gradient = draw_gradient(generator, width, cold_count=10 + 5 * step)
        batches = worker.encode_gradient(gradient, step, mark_no_rows).critical
        for shard, aggregator in enumerate(aggregators if has_aggregators else ()):
            total = StepSum(context, step, "aggregator")
            total.add_batch(batches[shard])
            total.blocks.values[: total.blocks.count] *= 1.1  # Or no rounding would be left to do.
            (batches[shard],) = aggregator.encode_sum(total.blocks, step)
        scale = 1.1 if has_aggregators else 1
        error += flatten_chunks(context, batches) / scale - flatten_gradient(gradient)
    assert abs(error).max() < 0.126 * (1 + has_aggregators)  # About 1 without feedback.


@pytest.mark.parametrize("is_norm_known", [False, True])
def test_error_of_a_clipped_outlier_is_clipped_too(is_norm_known):
    context, generator = create_context(dense_row_count=DENSE_ROW_COUNT), np.random.default_rng(0)
    encoder = GradientEncoder(context, [0], lambda: (0, 1e6) if is_norm_known else None)
    encoder.errors.norm_limit, errors = (1.0, 2.0), []
    for step, scale in enumerate((1e6, 1)):
        gradient = draw_gradient(generator, 8, scale=scale)
        batches = encoder.encode_gradient(gradient, step, mark_no_rows).critical
        errors.append((flatten_chunks(context, batches) - flatten_gradient(gradient)) / scale)
    assert abs(errors[0]).max() > 0.03
    assert abs(errors[1] + is_norm_known * errors[0]).max() < 2**-7


@pytest.mark.parametrize("sends_zeros", [False, True])
def test_dense_values_keep_their_errors_through_steps_without_a_gradient(sends_zeros):
    context, generator = create_context(dense_row_count=DENSE_ROW_COUNT), np.random.default_rng(0)
    encoder, error = GradientEncoder(context, [0]), 0
    for step in range(0, 300, 1 if sends_zeros else 3):
        gradient = draw_gradient(generator, 8, scale=float(step % 3 == 0))
        batches = encoder.encode_gradient(gradient, step, mark_no_rows).critical
        error += flatten_chunks(context, batches) - flatten_gradient(gradient)
    assert abs(error[: 64 * DENSE_ROW_COUNT]).max() < 0.126  # About 1 without feedback.


@pytest.mark.parametrize("sends_zeros", [False, True])
def test_error_of_a_clipped_outlier_reaches_no_later_step(sends_zeros):
    context, generator = create_context(dense_row_count=DENSE_ROW_COUNT), np.random.default_rng(0)
    norms = {0: 1e6, 1: 0.0}
    encoder = GradientEncoder(context, [0], lambda: (step - 1, norms.get(step - 1, 0.0)))
    encoder.errors.norm_limit = 1.0, 2.0
    for step, scale in [(0, 1e6), *[(1, 0.0)] * sends_zeros, (2, 1.0)]:
        gradient = draw_gradient(generator, 8, scale=scale)
        batches = encoder.encode_gradient(gradient, step, mark_no_rows).critical
    assert flatten_chunks(context, batches) == pytest.approx(flatten_gradient(gradient), 0.13)


def test_zeros_and_skipped_or_late_table_rows_get_no_error():
    context, generator = create_context(dense_row_count=DENSE_ROW_COUNT), np.random.default_rng(0)
    encoder = GradientEncoder(context, [0])
    for step, later_step, scale, start in (0, 1, 0.0, 0), (10, 12, 1.0, 64 * DENSE_ROW_COUNT):
        encoder.encode_gradient(draw_gradient(generator, 8, scale=1e6), step, mark_no_rows)
        gradient = draw_gradient(generator, 8, scale=scale)
        batches = encoder.encode_gradient(gradient, later_step, mark_no_rows).critical
        expected = flatten_gradient(gradient)[start:]
        assert flatten_chunks(context, batches)[start:] == pytest.approx(expected, 0.13)
    encoder.encode_gradient(draw_gradient(generator, 8, scale=1e6), 13, mark_no_rows)
    total = StepSum(context, 14, "aggregator")
    total.add_batch(batches[0])
    forwarded = encoder.encode_sum(total.blocks, 14)
    rows, expected = (flatten_chunks(context, item)[start:] for item in (forwarded, batches))
    assert np.array_equal(rows, expected)


@pytest.mark.parametrize(
    ("group", "is_bf16"),
    [
        (GroupSpec("sparse_adam", {}), True),
        (GroupSpec("sgd", {"momentum": 0.9}), True),
        (GroupSpec("adagrad", {}), False),
    ],
)
def test_only_the_rows_of_a_table_with_momentum_are_bf16(group, is_bf16):
    context = create_context(width=100, dense_row_count=DENSE_ROW_COUNT, table_group=group)
    gradient = draw_gradient(np.random.default_rng(0), 100, cold_count=500)
    batches = GradientEncoder(context, [0]).encode_gradient(gradient, 0, mark_no_rows).critical
    values = np.stack([flatten_chunks(context, batches), flatten_gradient(gradient)])
    dense, rows = np.split(values, [64 * DENSE_ROW_COUNT], axis=1)
    assert np.abs(dense[0] / dense[1] - 1).max() > 2**-5
    actual_bits, exact_bits = rows.astype(np.float32).view(np.uint32)
    is_bf16_neighbor = np.isin(actual_bits - (exact_bits & 0xFFFF0000), (0, 0x10000))
    assert is_bf16_neighbor.all() == is_bf16


def test_rounding_to_bf16_is_unbiased():
    context = create_context(width=64, table_group=GroupSpec("sparse_adam", {}))
    rows = np.full((ROW_COUNT, 64), 1.003, np.float32)
    gradient = Gradient(np.arange(0), rows[:0], {"table": (np.arange(ROW_COUNT), rows)})
    batches = GradientEncoder(context, [0]).encode_gradient(gradient, 0, mark_no_rows).critical
    _, _, values = decode_chunks(context, concatenate_chunks(batches))
    np.testing.assert_allclose(values.mean(axis=0, dtype=np.float64), 1.003, atol=1e-4)


@pytest.mark.parametrize("is_forwarded_alone", [False, True])
@pytest.mark.parametrize("slice_size", [7, gradient_encoder.SLICE_ROW_COUNT])
def test_errors_of_late_dense_gradients_do_not_accumulate(
    is_forwarded_alone, slice_size, monkeypatch
):
    """A relay forwards a late gradient by itself, and an aggregator with the open step's."""
    monkeypatch.setattr(gradient_encoder, "SLICE_ROW_COUNT", slice_size)
    context, generator = create_context(dense_row_count=DENSE_ROW_COUNT), np.random.default_rng(0)
    punctual, late, hop = (GradientEncoder(context, [0]) for _ in range(3))
    hop.encode_sum(StepSum(context, 0, "aggregator").blocks, 0)
    error = 0
    for step in range(1, 100):
        total = StepSum(context, step, "aggregator")
        late_total = StepSum(context, step - 1, "aggregator") if is_forwarded_alone else total
        for worker, origin, target in (late, step - 1, late_total), (punctual, step, total):
            gradient = draw_gradient(generator, 8)
            (chunks,) = worker.encode_gradient(gradient, origin, mark_no_rows).critical
            target.add_batch(chunks)
            error -= 1.1 * flatten_chunks(context, [chunks])
        for target in {total, late_total}:
            target.blocks.values[: target.blocks.count] *= 1.1
        batches = hop.encode_sum(late_total.blocks) if is_forwarded_alone else []
        error += flatten_chunks(context, batches + hop.encode_sum(total.blocks, step))
    assert abs(error[: 64 * DENSE_ROW_COUNT]).max() < 0.126  # About 1 without feedback.
