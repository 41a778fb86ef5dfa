import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from ltps.exchange.compact.stripes import ANY_ID
from ltps.exchange.wire.chunk_collector import ChunkCollector
from ltps.exchange.wire.chunk_writer import Bucket, ChunkWriter
from ltps.exchange.wire.chunks import ChunkKind, MessageKey, concatenate_chunks

from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import BF16, E4M3, FP32, INT8, INT12, INT16, find_finite_rows
from tests.exchange.support import GENERATION, create_context, decode_chunks


def encode_rows(context, ids, values, encoding, seed=0, kind=ChunkKind.GRADIENT):
    writer = ChunkWriter(context, kind, encoding, [Bucket(300, 100_000, 0, 7)], seed)
    writer.add_blocks(np.ones_like(ids), ids, np.zeros_like(ids), values, np.arange(len(ids)))
    return writer.build_messages()[0]


def round_values(values, encoding, seed=0):
    context = create_context(*values.shape)
    chunks = encode_rows(context, np.arange(len(values)), values, encoding, seed)
    _, ids, decoded = decode_chunks(context, chunks)
    return decoded[ids.argsort(), : values.shape[1]]


@settings(deadline=None)
@given(
    ids=st.lists(st.integers(0, 300) | st.integers(-(2**63), 2**63 - 1), min_size=1, max_size=200),
    width=st.integers(1, 64),
    chunk_size=st.integers(400, 9000),
    encoding=st.sampled_from([FP32, BF16, INT16, INT12, INT8, E4M3]),
)
def test_chunks_round_trip_with_any_int64_ids(ids, width, chunk_size, encoding):
    context, ids = create_context(width=width, chunk_size=chunk_size), np.array(ids, np.int64)
    context.stripes.row_counts[1] = ANY_ID
    values = np.random.default_rng(0).standard_normal((len(ids), width), np.float32)
    [(key, chunks)] = context.split_runs(encode_rows(context, ids, values, encoding))
    _, decoded_ids, decoded = decode_chunks(context, chunks)
    assert key == MessageKey(ChunkKind.GRADIENT, GENERATION, 300, 100_000)
    assert chunks.lengths.max() <= chunk_size
    assert np.array_equal(decoded_ids, ids)
    if divisor := {INT16: 64_000, INT12: 4050, INT8: 251}.get(encoding):
        limits = abs(values).max(axis=1, keepdims=True) / divisor
        assert (abs(decoded[:, :width] - values) <= limits).all()
    elif encoding == E4M3:
        assert (abs(decoded[:, :width] - values) <= abs(values) / 8).all()
    else:
        dtype = torch.float32 if encoding == FP32 else torch.bfloat16
        assert np.array_equal(
            decoded[:, :width], torch.from_numpy(values).to(dtype).float().numpy()
        )


def test_parser_passes_only_chunks_that_are_safe_to_decode():
    context, generator = create_context(), np.random.default_rng(0)
    ids = np.sort(generator.choice(5000, 60, replace=False))
    original = encode_rows(context, ids, np.ones((60, 8), np.float32), INT8)
    accepted_count = 0
    for _ in range(5000):
        chunks = ChunkBatch(original.payloads.copy(), original.lengths.copy())
        chunks.payloads[0, generator.integers(chunks.lengths[0], size=2)] = generator.integers(256)
        if generator.random() < 0.1:
            chunks.lengths[0] = generator.integers(-5, 2000)
        for _, run in context.split_runs(chunks):
            accepted_count += 1
            stripes, decoded_ids, _ = decode_chunks(context, run)
            assert ((stripes == 1) & (decoded_ids >= 0) & (decoded_ids < 5000)).all()
    assert 500 < accepted_count < 4500


@pytest.mark.parametrize("row_id", [-1, 5000, 2**40, -(2**63)])
@pytest.mark.parametrize("kind", sorted(set(ChunkKind) - {ChunkKind.MESSAGE}))
def test_parser_drops_an_id_outside_its_table(kind, row_id):
    context, values = create_context(), np.ones((2, 8), np.float32)
    chunks = encode_rows(context, np.array([3, row_id]), 0 * values, E4M3, kind=kind)
    assert list(context.split_runs(chunks)) == []


def test_collector_keeps_one_copy_and_counts_first_transmissions():
    context = create_context(width=64)
    chunks = encode_rows(context, np.arange(4000), np.ones((4000, 64), np.float32), FP32)
    collector = ChunkCollector()
    assert len(collector.add_chunks(ChunkBatch(chunks.payloads[:3], chunks.lengths[:3], True))) == 3
    assert len(collector.add_chunks(chunks[np.array([2, 700, 700, 5])])) == 2
    assert collector.first_transmission_count == 3
    assert np.flatnonzero(collector.get_received_mask(len(chunks))).tolist() == [0, 1, 2, 5, 700]
    assert len(decode_chunks(context, concatenate_chunks(collector.batches))[1]) == 25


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
    context, ids = create_context(width=64), np.arange(1000)
    values = np.random.default_rng(0).standard_normal((1000, 64), np.float32)
    values[::2, 16:] = 0
    assert encode_rows(context, ids, values, E4M3).lengths.sum() < 1.1 * values.size


@pytest.mark.parametrize("encoding", [E4M3, INT8, INT12, INT16, BF16])
def test_non_finite_values_survive_every_encoding(encoding):
    values = np.float32([[np.nan, 1, 0, 0], [0, -np.inf, 3e38, 2]])
    assert np.array_equal(round_values(values, encoding), values, equal_nan=True)


def test_values_that_would_overflow_an_optimizer_are_not_finite():
    values = np.float32([[1, 1e18], [np.nan, 0], [0, -np.inf], [-2e18, 0]])
    assert find_finite_rows(values, False).tolist() == [True, False, False, False]
    assert find_finite_rows(values, True).tolist() == [True, False, False, True]
