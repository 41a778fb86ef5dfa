import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.exchange import chunks as chunk_format
from ltps.exchange.chunks import ChunkCollector, ChunkKind, ChunkParser, MessageKey
from ltps.exchange.gradient import GradientPart, encode_gradient, sum_chunks
from ltps.exchange.worker_gradient import Gradient, split_gradient
from ltps.tensors.codec import BF16, FP32, INT4, INT8, encode_records, find_finite_rows
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec

KEY = MessageKey(ChunkKind.GRADIENT, generation=70_000, shard=300, message_id=100_000)


def create_parser(row_count, width):
    table = ParameterSpec("table", (row_count, width), None, is_table=True)
    return ChunkParser(Layout(ModelSpec((table,), ()), 1), KEY.generation)


def pack_values(ids, values, encoding, chunk_size=1400):
    records = encode_records(values, np.arange(len(ids)), encoding)
    return chunk_format.pack_chunks(KEY, 1, encoding, ids, records, 7, chunk_size)


def decode_values(chunks, width):
    ids = chunk_format.read_ids(chunks)
    values = np.zeros((len(ids), width), np.float32)
    chunk_format.add_values(chunks.payloads, 1.0, values, np.arange(len(ids)))
    return ids, values


@settings(deadline=None)
@given(
    ids=st.sets(st.integers(0, 300) | st.integers(0, 2**32 - 1), max_size=200),
    width=st.integers(1, 64),
    chunk_size=st.integers(400, 9000),
    encoding=st.sampled_from([FP32, BF16, INT8, INT4]),
)
def test_chunks_round_trip(ids, width, chunk_size, encoding):
    ids = np.array(sorted(ids), np.int64)
    values = np.random.default_rng(0).standard_normal((len(ids), width), np.float32)
    packed = pack_values(ids, values, encoding, chunk_size)
    [(key, chunks)] = create_parser(2**32, width).split_runs(packed)
    decoded_ids, decoded = decode_values(chunks, width)
    assert key == KEY
    assert chunks.lengths.max() <= chunk_size
    assert np.array_equal(decoded_ids, ids)
    if divisor := {INT8: 251, INT4: 13.8}.get(encoding):
        assert (abs(decoded - values) <= abs(values).max(axis=1, keepdims=True) / divisor).all()
    else:
        dtype = torch.float32 if encoding == FP32 else torch.bfloat16
        assert np.array_equal(decoded, torch.from_numpy(values).to(dtype).float().numpy())


def test_parser_passes_only_chunks_that_are_safe_to_decode():
    generator = np.random.default_rng(0)
    parser = create_parser(5000, 8)
    valid_count = total_count = 0
    for _ in range(3000):
        ids = np.unique(generator.integers(0, 5000, 200))
        chunks = pack_values(ids, np.ones((len(ids), 8), np.float32), BF16, 200)
        indices = np.arange(len(chunks))
        offsets = generator.integers(-12, chunk_format.HEADER_SIZE, len(chunks)) % chunks.lengths
        chunks.payloads[indices, offsets] = generator.integers(0, 256, len(chunks))
        chunks.lengths[0] = generator.integers(-5, 300)
        total_count += len(chunks)
        for _, run in parser.split_runs(chunks):
            decoded_ids, _ = decode_values(run, 8)
            assert decoded_ids.min() >= 0 and decoded_ids.max() < 5000
            valid_count += len(run)
    assert 0.2 < valid_count / total_count < 0.8


def test_collector_keeps_each_chunk_once():
    chunks = pack_values(np.arange(3000), np.ones((3000, 64), np.float32), BF16)
    collector = ChunkCollector()
    assert collector.add_chunks(chunks[np.array([299, 3, 3, 299])]) == 2
    assert collector.add_chunks(chunks[1:]) == 297
    assert collector.get_received_mask(300).tolist() == [False] + [True] * 299
    [part] = sum_chunks([(batch, 1.0) for batch in collector.batches], [64, 64], by_origin=False)
    assert np.array_equal(part.ids, np.arange(10, 3000))
    assert (part.values == 1).all()


def test_residual_ages_only_the_blocks_that_contain_it():
    fresh = GradientPart(1, 9, np.arange(6), np.ones((6, 4), np.float32))
    residual = GradientPart(1, 7, np.array([2, 8]), np.full((2, 4), 2, np.float32))
    gradient = encode_gradient(
        KEY, [fresh, residual], [], lambda _: FP32, 1400, np.random.default_rng(0)
    )
    parts = sum_chunks([(gradient.chunks, 1.0)], [64, 4], by_origin=True)
    sums = {p.origin_step: dict(zip(p.ids, p.values[:, 0], strict=True)) for p in parts}
    assert sums == {7: {2: 3, 8: 2}, 9: {0: 1, 1: 1, 3: 1, 4: 1, 5: 1}}


@pytest.mark.parametrize(("encoding", "tolerance"), [(INT8, 0.01), (INT4, 0.1)])
def test_rounding_error_is_carried_forward(encoding, tolerance):
    values = np.array([[1, 0.001]], np.float32)  # Alone, 0.001 always rounds to zero.
    total, errors = np.zeros((1, 2)), []
    for step in range(1000):
        part = GradientPart(1, step, np.array([5]), values)
        gradient = encode_gradient(
            KEY, [part], errors, lambda _: encoding, 1400, np.random.default_rng(0)
        )
        errors = [error for error, _ in gradient.rounding_errors]
        total += decode_values(gradient.chunks, 2)[1]
    assert total[0] == pytest.approx([1000, 1], abs=tolerance)


def test_values_that_would_overflow_optimizer_state_are_not_finite():
    values = np.array([[1, -1e18], [np.nan, 0], [0, -np.inf], [1e20, 0]], np.float32)
    assert find_finite_rows(values).tolist() == [True, False, False, False]


def test_split_gradient_gives_each_row_to_its_shard():
    layout = Layout(ModelSpec((ParameterSpec("table", (90, 70), None, is_table=True),), ()), 3)
    ids = np.arange(0, 90, 2)
    values = np.tile(ids[:, None], 70).astype(np.float32)
    sharded = split_gradient(layout, Gradient(ids[:0], values[:0], {"table": (ids, values)}), 0)
    found_ids = []
    for shard, [part] in enumerate(sharded.parts_by_shard):
        local_rows, rows = layout.segments[1].join_blocks(part.ids, part.values)
        assert (rows == layout.get_global_rows(shard, local_rows)[:, None]).all()
        found_ids += rows[:, 0].tolist()
    assert sorted(found_ids) == ids.tolist()


def test_stochastic_int4_is_unbiased_and_keeps_the_largest_value():
    block = np.array([1.002, -0.5, 0.03, 0.0], np.float32)
    ids = np.arange(20_000)
    records = encode_records(np.tile(block, (len(ids), 1)), ids, INT4, seed=12345)
    key = MessageKey(ChunkKind.GRADIENT, 1, 0, 0)
    chunks = chunk_format.pack_chunks(key, 1, INT4, ids, records, 0, 1400)
    decoded = np.zeros((len(ids), len(block)), np.float32)
    chunk_format.add_values(chunks.payloads, 1.0, decoded, ids)
    np.testing.assert_allclose(decoded[:, 0], block[0], rtol=2**-7)
    np.testing.assert_allclose(decoded.mean(0, dtype=np.float64), block, atol=3e-4)
