"""Error feedback, dense deltas and the choice of hot rows."""

import numpy as np
import pytest

from ltps.config.schema import SyncSection
from ltps.exchange.chunks import concatenate_chunks
from ltps.exchange.dense_copy import DenseCopy
from ltps.exchange.gradient_encoder import GradientEncoder
from ltps.exchange.hot_rows import HotRowDetector
from ltps.exchange.step_sum import StepSum
from ltps.exchange.worker_gradient import Gradient
from tests.exchange.support import create_context, decode_chunks


def test_rounding_errors_of_dense_gradients_do_not_accumulate():
    context, generator = create_context(dense_row_count=50, shard_count=3), np.random.default_rng(0)
    encoder, total = GradientEncoder(context, [0, 1, 2]), StepSum(context, 0, "shard", None)
    gradient = Gradient(np.arange(50), generator.uniform(-1, 1, (50, 64)).astype(np.float32), {})
    for _ in range(200):
        for chunks in encoder.encode_gradient(gradient, 0, HotRowDetector(SyncSection())).critical:
            total.add_batch(chunks)
    errors = total.critical.values[:50] - 200 * gradient.dense_values[total.critical.ids]
    assert abs(errors).max() < 0.08


@pytest.mark.parametrize("width", [1, 64, 65, 200])
def test_rows_of_any_width_reach_their_shards(width):
    context, ids = create_context(width=width, shard_count=4), np.arange(0, 5000, 7)
    values = np.random.default_rng(0).standard_normal((len(ids), width), np.float32)
    gradient = Gradient(ids[:0], np.empty((0, 64), np.float32), {"table": (ids, values)})
    encoder, received = GradientEncoder(context, [0, 1, 2, 3]), np.zeros_like(values)
    encoded = encoder.encode_gradient(gradient, 0, HotRowDetector(SyncSection()))
    for shard, chunks in enumerate(encoded.critical):
        total = StepSum(context, 0, "shard", None)
        total.add_batch(chunks)
        positions = np.arange(total.critical.count)
        row_ids, rows = context.stripes.join_blocks(1, total.critical, positions)
        assert (context.layout.locate_rows(row_ids)[0] == shard).all()
        received[row_ids // 7] += rows
    assert abs(received - values).max() < 0.02


def test_copies_are_bit_identical_with_duplicates_reordering_and_a_late_subscriber():
    context, generator = create_context(dense_row_count=300), np.random.default_rng(0)
    shard, early, late = (DenseCopy(context, [0]) for _ in range(3))
    values = generator.standard_normal((300, 64), np.float32)
    early_batches, late_batches = [shard.set_version(0, 0, values, is_exact=True)], []
    for version in range(1, 30):
        values = values + 0.7**version * generator.standard_normal((300, 64), np.float32)
        early_batches.append(shard.set_version(0, version, values, is_exact=False))
        if version >= 10:
            late_batches += shard.list_chunks(0, -1) if version == 10 else early_batches[-1:]
    for copy, batches in (early, early_batches), (late, late_batches):
        chunks = concatenate_chunks(2 * batches)
        for key, run in context.split_runs(chunks[generator.permutation(len(chunks))]):
            copy.add_chunks(key, run)
        assert copy.versions == {0: 29}
        assert copy.values.tobytes() == shard.values.tobytes()
    assert abs(shard.values - values).max() < 2e-5
    assert len(decode_chunks(context, early_batches[-1])[1]) == 300
    assert early_batches[-1].lengths.sum() < 0.6 * values.size


def classify_rows(draw_ids, step_count):
    detector, generator = HotRowDetector(SyncSection()), np.random.default_rng(0)
    for _ in range(step_count):
        ids = np.unique(draw_ids(generator))
        detector.record_rows(1, ids, is_first=True)
        is_hot = detector.find_hot_rows(1, ids)
        detector.start_step()
    return ids, is_hot


@pytest.mark.parametrize("step_count", [8, 70, 200])
def test_only_the_frequent_rows_of_a_skewed_table_are_hot(step_count):
    ids, is_hot = classify_rows(lambda rng: (1e6 ** rng.random(20_000)).astype(int), step_count)
    assert is_hot[ids < 500].all()
    assert is_hot[ids > 50_000].mean() < 0.01
    assert is_hot.mean() < 0.35


@pytest.mark.parametrize("step_count", [8, 70, 200])
@pytest.mark.parametrize(
    "draw_ids",
    [
        lambda rng: rng.integers(8000, size=8000),
        lambda rng: rng.integers(100_000, size=8000),
        lambda rng: rng.integers(2**62, size=8000),
        lambda rng: np.append(rng.integers(100_000, size=8000), 0),
        lambda rng: (1e6 ** rng.random(1000)).astype(int),
    ],
    ids=["uniform", "sparse_uniform", "all_rare", "padding_id", "few_rows"],
)
def test_a_table_without_a_long_tail_is_hot(draw_ids, step_count):
    assert classify_rows(draw_ids, step_count)[1].mean() > 0.93
