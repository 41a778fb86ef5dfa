"""Gradients, dense deltas, the precision of rows, and messages that travel as chunks."""

import numpy as np
import pytest
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.pull.row_keys import decode_keys, encode_keys
from ltps.exchange.push.gradient_encoder import GradientEncoder
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.chunked_messages import SERIAL_COUNT, MessageAssembler, split_message
from ltps.exchange.wire.chunks import concatenate_chunks

from ltps.exchange.compact.row_precision import RowPrecision
from ltps.exchange.worker.gradient import Gradient
from ltps.tensors.codec import FP32, INT16, select_integer_encoding
from ltps.tensors.shard_state import ShardState
from tests.exchange.support import create_context, decode_chunks


def test_rounding_errors_of_a_constant_dense_gradient_average_out():
    context, generator = create_context(dense_row_count=50, shard_count=3), np.random.default_rng(0)
    encoder, total = GradientEncoder(context, [0, 1, 2]), StepSum(context, 0, "shard")
    gradient = Gradient(np.arange(50), generator.uniform(-1, 1, (50, 64)).astype(np.float32), {})
    for _ in range(1000):
        for chunks in encoder.encode_gradient(gradient, 0, None).critical:
            total.add_batch(chunks)
    expected = 1000 * gradient.dense_values[total.blocks.ids]
    assert total.blocks.values[:50] == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("width", [1, 64, 65, 200])
def test_rows_of_any_width_reach_their_shards(width):
    context, ids = create_context(width=width, shard_count=4), np.arange(0, 5000, 7)
    values = np.random.default_rng(0).standard_normal((len(ids), width), np.float32)
    gradient = Gradient(ids[:0], np.empty((0, 64), np.float32), {"table": (ids, values)})
    encoder, received = GradientEncoder(context, [0, 1, 2, 3]), np.zeros_like(values)
    encoded = encoder.encode_gradient(gradient, 0, lambda table, ids: ids < 0)
    for shard, chunks in enumerate(encoded.critical):
        total = StepSum(context, 0, "shard", None)
        total.add_batch(chunks)
        positions = np.arange(total.blocks.count)
        row_ids, rows = context.stripes.join_blocks(1, total.blocks, positions)
        assert (context.layout.locate_rows(1, row_ids) == shard).all()
        received[row_ids // 7] += rows
    assert (abs(received - values) <= abs(values) / 8).all()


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
        subscriber = DenseCopy(context, [0])
        for key, run in context.split_runs(concatenate_chunks(copy.list_chunks(0, -1))):
            subscriber.add_chunks(key, run)
        subscriber.update_values()
        assert subscriber.values.tobytes() == copy.values.tobytes() == shard.values.tobytes()
    assert abs(shard.values - values).max() < 2e-5
    assert len(decode_chunks(context, early_batches[-1])[1]) == 300
    assert early_batches[-1].lengths.sum() < 1.1 * values.size


@pytest.mark.parametrize("first_serial", [0, SERIAL_COUNT - 3])
def test_chunked_messages_arrive_once_despite_duplicates_and_reordering(first_serial):
    context, generator = create_context(chunk_size=100), np.random.default_rng(0)
    messages = [bytearray(generator.bytes(size)) for size in (1, 79, 80, 158, 5000, 3)]
    batches = [
        split_message(data, context.generation, serial, 100)
        for serial, data in enumerate(messages, first_serial)
    ]
    chunks, assembler, received = concatenate_chunks(3 * batches), MessageAssembler(100), []
    assembler._first_serials[b"peer"] = first_serial
    for key, run in context.split_runs(chunks[generator.permutation(len(chunks))]):
        if (data := assembler.add_chunks(b"peer", key.message_id, run)) is not None:
            received.append(data.tobytes())
    assert sorted(received) == sorted(messages)
    assert not assembler._messages


@pytest.mark.parametrize("key", [(-1, 1), (5000, 1), (-(2**63), 1), (2**63 - 1, 1), (0, 0), (0, 2)])
def test_request_with_a_key_outside_the_tables_is_empty(key):
    stripes, keys = create_context().stripes, np.array([(4999, 1), (0, 1), key])
    assert np.array_equal(decode_keys(encode_keys(keys, np.arange(2)).data, stripes), keys[:2].T)
    assert not len(decode_keys(encode_keys(keys, np.arange(3)).data, stripes)[0])


def test_precision_of_rows_follows_the_smallest_column_of_the_typical_row():
    context = create_context(width=8)
    state, ids = ShardState(context.layout, 0), np.arange(32)
    precision, update = RowPrecision(context.stripes, state), np.ones((32, 8), np.float32)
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
    context = create_context(width=8)
    state, ids = ShardState(context.layout, 0), np.arange(32)
    precision = RowPrecision(context.stripes, state)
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


def test_precision_of_rows_follows_the_median_of_all_stages():
    context = create_context(width=8)
    state = ShardState(context.layout, 0)
    precision = RowPrecision(context.stripes, state)
    for _ in range(50):
        for ids, size in (np.arange(40), 100), (np.arange(40, 400), 1):
            precision.sample_rows({1: (ids, None)}, is_first_stage=size == 100)
            state.parameters[1][ids] += size
    assert precision.get_max_errors()[1] == pytest.approx(0.25, rel=0.01)
