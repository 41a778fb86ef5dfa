import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from ltps.exchange.chunk_collector import ChunkCollector
from ltps.exchange.chunk_writer import Bucket, ChunkWriter
from ltps.exchange.chunks import ChunkKind, MessageKey, concatenate_chunks
from ltps.exchange.stripes import ANY_ID
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import ADAPTIVE, BF16, FP32, INT4, INT6, INT8, INT16, ZERO, find_finite_rows
from tests.exchange.support import GENERATION, create_context, decode_chunks


def encode_rows(context, ids, values, encoding, seed=0, kind=ChunkKind.GRADIENT):
    writer = ChunkWriter(context, kind, [Bucket(300, 100_000, 0, 7, encoding, encoding)], seed)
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
    encoding=st.sampled_from([FP32, BF16, INT16, INT8, INT6, INT4]),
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
    if divisor := {INT16: 64_000, INT8: 251, INT6: 61, INT4: 13.8}.get(encoding):
        limits = abs(values).max(axis=1, keepdims=True) / divisor
        assert (abs(decoded[:, :width] - values) <= limits).all()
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
@pytest.mark.parametrize("kind", list(ChunkKind))
def test_parser_drops_an_id_outside_its_table(kind, row_id):
    context, values = create_context(), np.ones((2, 8), np.float32)
    chunks = encode_rows(context, np.array([3, row_id]), values, ZERO, kind=kind)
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


@pytest.mark.parametrize(("encoding", "width"), [(INT4, 5), (INT6, 4)])
def test_stochastic_rounding_is_unbiased_and_keeps_the_largest_value(encoding, width):
    values = np.tile(np.float32([1.003, 0.01, -0.05, 0.3, 0][:width]), (20_000, 1))
    decoded = round_values(values, encoding, seed=12345)
    assert decoded.mean(axis=0, dtype=np.float64) == pytest.approx(values[0], abs=3e-4)
    assert abs(decoded[:, 0] - 1.003).max() < 2**-7


@pytest.mark.parametrize("encoding", [INT4 | ADAPTIVE, INT6, INT8 | ADAPTIVE])
@pytest.mark.parametrize("width", [4, 16, 64])
def test_dominant_column_does_not_erase_the_others(encoding, width):
    values = np.random.default_rng(0).uniform(0.5, 1, (100, width)).astype(np.float32)
    values[:, 0] = 100
    assert abs(round_values(values, encoding) - values).max() < 0.002


def test_adaptive_encoding_spends_no_bits_on_normal_or_sparse_blocks():
    context, ids = create_context(width=64), np.arange(1000)
    values = np.random.default_rng(0).standard_normal((1000, 64), np.float32)
    values[::2, 16:] = 0
    sizes = [encode_rows(context, ids, values, INT4 | flag).lengths.sum() for flag in (0, ADAPTIVE)]
    assert sizes[1] < 1.02 * sizes[0]


def test_values_that_would_overflow_an_optimizer_are_not_finite():
    values = np.float32([[1, 1e18], [np.nan, 0], [0, -np.inf], [-2e18, 0]])
    assert find_finite_rows(values).tolist() == [True, False, False, False]
