"""The chunk format, and the reading of chunks; see docs/architecture.md.

A chunk is a header and one record per block, and decodes on its own; only one of the kind MESSAGE
has a slice of a message instead of records. `split_runs` validates
received chunks; every other function here requires chunks that passed it or that were written here.
"""

import enum
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.exchange.wire.stripes import ANY_ID, DENSE_STRIPE, Stripes
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import INLINED, Bytes, add_block, get_encoded_size
from ltps.tensors.layout import Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, prefetch_later_row, view_elements

# Header fields as (offset, size); unsigned and little-endian.
Field = tuple[int, int]
KIND = (0, 1)
FLAGS = (1, 1)
SHARD = (2, 2)  # Plus 1, because ALL_SHARDS is negative.
GENERATION = (4, 4)
MESSAGE_ID = (8, 4)  # The step of a gradient, the version of dense parameters, or a serial number.
CHUNK_INDEX = (12, 3)
BLOCK_COUNT = (15, 2)
ORIGIN_STEP = NORM = MESSAGE_SIZE = (17, 4)  # Of a gradient, dense parameters, and a message.
HEADER_SIZE = 21

# Bits of FLAGS.
RETRANSMITTED = 1
PRIVATE = 2
"""Tells a relay that the chunk has private rows."""

# A record is a tag byte, a stripe of 2 bytes if it differs from the previous record's, the zigzag
# code of the difference from the previous record's id, and the encoded block.
TAG_ENCODING_MASK = 7
TAG_ID_SIZE_SHIFT = 3
TAG_HAS_STRIPE = 128
MAX_KEY_SIZE = 11

ALL_SHARDS = -1
"""The shard of the traffic between a worker and its relay."""
NO_STEP = 2**32

Lengths = NDArray[np.int32]
NO_SCALES: Values = np.empty(0, np.float32)


class ChunkKind(enum.IntEnum):
    GRADIENT = 1
    DENSE_GRADIENT = 2
    PRIVATE_GRADIENT = 3
    DENSE_VALUES = 4
    DENSE_DELTAS = 5
    MESSAGE = 6


class Stage(enum.IntEnum):
    """The parts of a step that close in turn. A value is the kind of that part's chunks."""

    FIRST = ChunkKind.GRADIENT
    """The shared rows, and whatever no later stage takes."""
    DENSE = ChunkKind.DENSE_GRADIENT
    """The dense parameters, if their gradients are computed after the rows have left."""
    PRIVATE = ChunkKind.PRIVATE_GRADIENT


STAGES_BY_KIND = {int(stage): stage for stage in Stage}


class MessageKey(NamedTuple):
    """The header fields that all chunks of one message share."""

    kind: int
    generation: int
    shard: int
    message_id: int


@njit(**INLINED)
def read_integer(data: Bytes, field: Field) -> int:
    value = 0
    for index in range(field[1]):
        value |= int(np.int64(data[np.uint64(field[0] + index)])) << 8 * index
    return value


@njit(**INLINED)
def write_integer(data: Bytes, field: Field, value: int) -> None:
    for index in range(field[1]):
        data[np.uint64(field[0] + index)] = value >> 8 * index & 0xFF


@njit(**INLINED)
def read_key(data: Bytes, offset: int, stripe: int, block_id: int) -> tuple[int, int, int, int]:
    """Return the offset of a record's values, its encoding, its stripe and its id."""
    tag = int(np.int64(data[np.uint64(offset)]))
    offset += 1
    if tag & TAG_HAS_STRIPE:
        stripe = read_integer(data, (offset, 2))
        offset += 2
    id_size = tag >> TAG_ID_SIZE_SHIFT & 15
    code = read_integer(data, (offset, id_size))
    block_id += code >> 1 & 0x7FFFFFFFFFFFFFFF ^ -(code & 1)
    return offset + id_size, tag & TAG_ENCODING_MASK, stripe, block_id


@njit("i8[::1](u1[:, ::1], i8, i8)", cache=True)
def _read_column(payloads: Bytes, offset: int, size: int) -> Ids:
    values = np.empty(len(payloads), np.int64)
    for chunk in range(len(payloads)):
        values[chunk] = read_integer(payloads[chunk], (offset, size))
    return values


def read_field(chunks: ChunkBatch, field: Field) -> Ids:
    return _read_column(chunks.payloads, *field)


@njit("i8(u1[:, ::1])", cache=True, **NO_ALLOCATION)
def count_blocks(payloads: Bytes) -> int:
    count = 0
    for chunk in range(len(payloads)):
        count += read_integer(payloads[chunk], BLOCK_COUNT)
    return count


@njit("UniTuple(i8[::1], 2)(u1[:, ::1], i8[::1], i8)", cache=True, nogil=True)
def read_keys(payloads: Bytes, widths: Ids, step_factor: int) -> tuple[Ids, Ids]:
    """Return each block's stripe plus `step_factor` times its chunk's origin step, and its id."""
    groups = np.empty(count_blocks(payloads), np.int64)
    ids, index = np.empty_like(groups), 0
    for chunk in range(len(payloads)):
        data, offset, stripe, block_id = payloads[chunk], HEADER_SIZE, 0, 0
        first_group = step_factor * read_integer(data, ORIGIN_STEP)
        for _ in range(read_integer(data, BLOCK_COUNT)):
            offset, encoding, stripe, block_id = read_key(data, offset, stripe, block_id)
            groups[index], ids[index] = first_group + stripe, block_id
            offset += get_encoded_size(encoding, widths[stripe])
            index += 1
    return groups, ids


@njit(
    "void(u1[:, ::1], i8[::1], i8, f4[::1], f4[:, ::1], i8[::1])",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def add_values(
    payloads: Bytes, widths: Ids, step: int, scales: Values, target: Values, positions: Ids
) -> None:
    """Add block i to `target[positions[i]]`, unless that position is negative.

    A chunk whose origin is n steps before `step` is multiplied by `scales[n]`, if that exists.
    """
    index = 0
    for chunk in range(len(payloads)):
        data, offset, stripe = payloads[chunk], HEADER_SIZE, 0
        age = step - read_integer(data, ORIGIN_STEP)
        scale = scales[age] if 0 <= age < len(scales) else np.float32(1)
        for _ in range(read_integer(data, BLOCK_COUNT)):
            offset, encoding, stripe, _ = read_key(data, offset, stripe, 0)
            size = get_encoded_size(encoding, widths[stripe])
            prefetch_later_row(target, positions, index)
            if positions[index] >= 0:
                block = view_elements(target[positions[index]], 0, widths[stripe])
                add_block(view_elements(data, offset, size), encoding, scale, block)
            offset += size
            index += 1


@njit(**INLINED)
def _is_valid(data: Bytes, length: int, widths: Ids, row_counts: Ids) -> bool:
    if not HEADER_SIZE <= length <= len(data):
        return False
    if read_integer(data, KIND) == ChunkKind.MESSAGE:
        return True
    is_dense = ChunkKind.DENSE_VALUES <= read_integer(data, KIND) <= ChunkKind.DENSE_DELTAS
    stripe_count = DENSE_STRIPE + 1 if is_dense else len(widths)
    offset, stripe, block_id = HEADER_SIZE, 0, 0
    for _ in range(read_integer(data, BLOCK_COUNT)):
        if offset >= length:
            return False
        id_size = int(np.int64(data[offset])) >> TAG_ID_SIZE_SHIFT & 15
        if id_size > 8 or offset + id_size + 2 * (data[offset] >= TAG_HAS_STRIPE) >= length:
            return False
        offset, encoding, stripe, block_id = read_key(data, offset, stripe, block_id)
        if stripe >= stripe_count:
            return False
        if row_counts[stripe] != ANY_ID and not 0 <= block_id < row_counts[stripe]:
            return False
        offset += get_encoded_size(encoding, widths[stripe])
    return offset == length


@njit(
    "Tuple((i8, UniTuple(i8, 4)))(u1[:, ::1], i4[::1], i8[::1], i8[::1], i8, b1)",
    cache=True,
    **NO_ALLOCATION,
)
def _find_run(
    payloads: Bytes, lengths: Lengths, widths: Ids, row_counts: Ids, start: int, is_local: bool
) -> tuple[int, tuple[int, ...]]:
    """Return the end and the `MessageKey` of the run of one message's chunks from `start`.

    The key of invalid chunks is all -1.
    """
    run_key = invalid_key = (-1, -1, -1, -1)
    for chunk in range(start, len(payloads)):
        data, key = payloads[chunk], invalid_key
        if is_local or _is_valid(data, lengths[chunk], widths, row_counts):
            key = (
                read_integer(data, KIND),
                read_integer(data, GENERATION),
                read_integer(data, SHARD) - 1,
                read_integer(data, MESSAGE_ID),
            )
        if chunk > start and key != run_key:
            return chunk, run_key
        run_key = key
    return len(payloads), run_key


def split_runs(
    chunks: ChunkBatch, stripes: Stripes, generation: int
) -> Iterator[tuple[MessageKey, ChunkBatch]]:
    """Yield each run of one message's chunks, omitting invalid ones and other generations."""
    start, count = 0, len(chunks.lengths)
    arrays = chunks.payloads, chunks.lengths, stripes.widths, stripes.row_counts
    while start < count:
        stop, fields = _find_run(*arrays, start, chunks.is_local)
        if fields[1] == generation:
            yield MessageKey(*fields), chunks if stop - start == count else chunks[start:stop]
        start = stop


def concatenate_chunks(batches: list[ChunkBatch]) -> ChunkBatch:
    if len(batches) == 1:
        return batches[0]
    lengths = np.concatenate([batch.lengths for batch in batches])
    width = max([batch.payloads.shape[1] for batch in batches])
    payloads = np.empty((len(lengths), width), np.uint8)
    start = 0
    for batch in batches:
        row_count, column_count = batch.payloads.shape
        payloads[start : start + row_count, :column_count] = batch.payloads
        start += row_count
    return ChunkBatch(payloads, lengths)


def count_carried_chunks(batches: list[ChunkBatch], step: int) -> Counter[int]:
    """Return the number of chunks of each origin step below `step`."""
    origins = (read_field(batch, ORIGIN_STEP) for batch in batches)
    return Counter(origin for steps in origins for origin in steps[steps < step].tolist())


def create_empty_chunk(key: MessageKey) -> ChunkBatch:
    """Return the only chunk of a message without blocks."""
    payloads = np.zeros((1, HEADER_SIZE), np.uint8)
    fields = KIND, GENERATION, SHARD, MESSAGE_ID, ORIGIN_STEP
    values = key.kind, key.generation, key.shard + 1, key.message_id, key.message_id
    for (offset, size), value in zip(fields, values, strict=True):
        payloads[0, offset : offset + size] = list(value.to_bytes(size, "little"))
    return ChunkBatch(payloads, np.array([HEADER_SIZE], np.int32))
