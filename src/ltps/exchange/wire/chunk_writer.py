"""Encodes blocks straight into the chunks of many messages, in one pass over the values."""

import itertools
from typing import NamedTuple

import numpy as np
from numba import njit

from ltps.exchange.context import DataContext
from ltps.exchange.wire.chunks import (
    BLOCK_COUNT,
    CHUNK_INDEX,
    FLAGS,
    GENERATION,
    HEADER_SIZE,
    KIND,
    MAX_KEY_SIZE,
    MESSAGE_ID,
    ORIGIN_STEP,
    SHARD,
    TAG_HAS_STRIPE,
    TAG_ID_SIZE_SHIFT,
    Lengths,
    write_integer,
)
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.codec import (
    BF16,
    E4M3,
    FP32,
    INLINED,
    Bytes,
    add_block,
    encode_block,
    get_encoded_size,
)
from ltps.tensors.layout import DENSE_WIDTH, MAX_BLOCK_WIDTH, Ids, Values
from ltps.tensors.memory import (
    NO_ALLOCATION,
    get_pointer,
    memmove,
    prefetch_later_row,
    view_elements,
)

NO_VALUES: Values = np.empty((0, 0), np.float32)
RELAY_CHUNK_SIZE = 8192
"""A worker's chunks reach its relay through shared memory. Each header costs it a cache miss."""
_MAX_RECORD_SIZE = MAX_KEY_SIZE + get_encoded_size.py_func(FP32, MAX_BLOCK_WIDTH)
# Columns of a bucket's state, after the fields of `Bucket`; and of a chunk's state.
_SHARD, _MESSAGE_ID, _FLAGS, _STEP, _CHUNK, _STRIPE, _ID = range(7)
_BUCKET, _LENGTH, _BLOCK_COUNT = range(3)


class Bucket(NamedTuple):
    """The header of some chunks. Blocks of two buckets never share a chunk."""

    shard: int
    message_id: int
    flags: int
    origin_step: int


class Feedback(NamedTuple):
    """Block i gets `scale * errors[sources[i]]` added, and leaves its error in row `targets[i]`.

    A negative index omits that part. A `scale` below 1 means that clipping is active. It scales an
    error and its compensation differently, so the blocks with a source are then encoded as bf16.
    """

    errors: Values
    sources: Ids
    targets: Ids
    scale: float

    def select_blocks(self, part: slice) -> "Feedback":
        return self._replace(sources=self.sources[part], targets=self.targets[part])


NO_FEEDBACK = Feedback(NO_VALUES, np.empty(0, np.int64), np.empty(0, np.int64), 1.0)


@njit(**INLINED)
def _write_key(data: Bytes, offset: int, state: Ids, stripe: int, block_id: int) -> int:
    """Write a record's tag without its encoding, and its key. Return the offset of its values."""
    difference = block_id - state[_ID]
    code, id_size = difference << 1 ^ difference >> 63, 0
    while id_size < 8 and code >> 8 * id_size:
        id_size += 1
    data[offset] = id_size << TAG_ID_SIZE_SHIFT
    if stripe != state[_STRIPE]:
        data[offset] |= TAG_HAS_STRIPE
        write_integer(data, (offset + 1, 2), stripe)
        offset += 2
    write_integer(data, (offset + 1, id_size), code)
    state[_STRIPE], state[_ID] = stripe, block_id
    return offset + 1 + id_size


@njit(**INLINED)
def _add_error(block: Values, error: Values, scale: float, total: Values) -> None:
    """A zero stays zero: ever smaller errors would soon exceed the range of E4M3."""
    for column in range(len(block)):
        value = block[column] + scale * error[column]
        total[column] = value if block[column] else np.float32(0)


@njit(**INLINED)
def _store_error(
    block: Values, total: Values, encoded: Bytes, encoding: int, keeps_errors: bool, error: Values
) -> None:
    """Other encodings leave no error, so that a non-finite value cannot persist.

    With `keeps_errors`, the zeros of `block` keep the `error` that `total` has omitted.
    """
    for column in range(len(block)):
        value, previous = total[column], error[column]
        value = value if encoding == E4M3 else np.float32(0)
        error[column] = previous if keeps_errors & (block[column] == 0) else value
    if encoding == E4M3:
        add_block(encoded, E4M3, np.float32(-1), error)


@njit(
    "UniTuple(i8, 2)(u1[:, ::1], i8[:, ::1], i8, i8[:, ::1], i8, i8[::1], i8[::1], i8[::1],"
    " f4[:, ::1], i8[::1], i8[::1], i8[::1], f4[:, ::1], f4[:, ::1], i8[::1], i8[::1], f4,"
    " f4[::1], i8[::1], i8)",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _write_records(
    pool: Bytes,
    chunk_states: Ids,
    chunk_count: int,
    bucket_states: Ids,
    start: int,
    stripes: Ids,
    ids: Ids,
    buckets: Ids,
    values: Values,
    rows: Ids,
    columns: Ids,
    widths: Ids,
    reference: Values,
    errors: Values,
    sources: Ids,
    targets: Ids,
    error_scale: float,
    scratch: Values,
    encodings: Ids,
    seed: int,
) -> tuple[int, int]:
    """Write blocks from `start` on until the pool is full. Return the next, and the chunk count."""
    chunk_size = pool.shape[1] - _MAX_RECORD_SIZE
    for index in range(max(start, 0), len(ids)):
        if chunk_count + 1 >= len(pool):
            return index, chunk_count
        prefetch_later_row(values, rows, index)
        if len(reference):
            prefetch_later_row(reference, rows, index)
        source_row = target_row = -1
        if len(targets):
            source_row, target_row = sources[index], targets[index]
            prefetch_later_row(errors, sources, index)
            prefetch_later_row(errors, targets, index)
        bucket, stripe, block_id = buckets[index], stripes[index], ids[index]
        state, width = bucket_states[bucket], widths[stripe]
        # A bucket's first record is written to the spare chunk, as if that were full.
        chunk = state[_CHUNK] - 1 if state[_CHUNK] else len(pool) - 1
        tag_offset = chunk_states[chunk, _LENGTH] if state[_CHUNK] else chunk_size
        offset = _write_key(pool[chunk], tag_offset, state, stripe, block_id)
        encoded = view_elements(pool[chunk], offset, _MAX_RECORD_SIZE)
        block = view_elements(values[rows[index]], columns[stripe], width)
        reference_row = view_elements(reference, rows[index] * DENSE_WIDTH, DENSE_WIDTH)
        if len(reference):
            for column in range(DENSE_WIDTH):
                value, previous = block[column], reference_row[column]
                # The difference of two equal infinities would be NaN.
                scratch[column] = np.float32(0) if value == previous else value - previous
        elif source_row >= 0:
            _add_error(block, errors[source_row], error_scale, scratch)
        source = view_elements(scratch, 0, width) if len(reference) or source_row >= 0 else block
        encoding = BF16 if source_row >= 0 and error_scale < 1 else encodings[stripe]
        phase = seed + index * MAX_BLOCK_WIDTH if seed else 0
        encoding = encode_block(source, encoding, phase, encoded)
        if len(reference):
            add_block(encoded, encoding, np.float32(1), reference_row)
        elif target_row >= 0:
            error = view_elements(errors[target_row], 0, width)
            keeps_errors = source_row == target_row and error_scale == 1
            _store_error(block, source, encoded, encoding, keeps_errors, error)
        size = get_encoded_size(encoding, width)
        if offset + size > chunk_size:  # Move the record to a new chunk.
            chunk = chunk_count
            state[_CHUNK] = chunk_count = chunk_count + 1
            state[_STRIPE] = state[_ID] = chunk_states[chunk, _BLOCK_COUNT] = 0
            chunk_states[chunk, _BUCKET], tag_offset = bucket, HEADER_SIZE
            offset = _write_key(pool[chunk], tag_offset, state, stripe, block_id)
            memmove(get_pointer(pool[chunk]) + offset, get_pointer(encoded), size)
        pool[chunk, tag_offset] |= encoding
        chunk_states[chunk, _LENGTH] = offset + size
        chunk_states[chunk, _BLOCK_COUNT] += 1
    return len(ids), chunk_count


@njit(
    "void(u1[:, ::1], i8[:, ::1], i8[:, ::1], i8, i8, i8, i8, i8[::1], u1[:, ::1], i4[::1],"
    " i8[::1])",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _gather_chunks(
    pool: Bytes,
    chunk_states: Ids,
    bucket_states: Ids,
    kind: int,
    generation: int,
    buckets_per_message: int,
    seed: int,
    order: Ids,
    payloads: Bytes,
    lengths: Lengths,
    starts: Ids,
) -> None:
    """Sort the chunks by message, shuffle each message's if `seed` is set, and write the headers.

    `starts` is zero, has two more entries than there are messages, and receives their bounds.
    """
    for chunk in range(len(order)):
        starts[chunk_states[chunk, _BUCKET] // buckets_per_message + 2] += 1
    for message in range(1, len(starts)):
        starts[message] += starts[message - 1]
    for chunk in range(len(order)):
        message = chunk_states[chunk, _BUCKET] // buckets_per_message
        order[starts[message + 1]] = chunk
        starts[message + 1] += 1
    for message in range(len(starts) - 2):
        start, stop = starts[message], starts[message + 1]
        for position in range(start, stop):
            if seed:
                seed = seed * 0x5851F42D4C957F2D | 1
                other = position + (seed >> 33 & 0x7FFFFFFF) % (stop - position)
                order[position], order[other] = order[other], order[position]
            chunk, data = order[position], payloads[position]
            state = bucket_states[chunk_states[chunk, _BUCKET]]
            lengths[position] = chunk_states[chunk, _LENGTH]
            memmove(get_pointer(data), get_pointer(pool[chunk]), chunk_states[chunk, _LENGTH])
            write_integer(data, KIND, kind)
            write_integer(data, FLAGS, state[_FLAGS])
            write_integer(data, SHARD, state[_SHARD] + 1)
            write_integer(data, GENERATION, generation)
            write_integer(data, MESSAGE_ID, state[_MESSAGE_ID])
            write_integer(data, CHUNK_INDEX, position - start)
            write_integer(data, BLOCK_COUNT, chunk_states[chunk, _BLOCK_COUNT])
            write_integer(data, ORIGIN_STEP, state[_STEP])


class ChunkWriter:
    def __init__(
        self, context: DataContext, kind: int, encoding: int, buckets: list[Bucket], seed: int = 0
    ) -> None:
        """A nonzero `seed` shuffles the chunks, and is the first `phase` of `encode_block`."""
        self._encoding = encoding
        self._encodings = np.full(len(context.stripes.widths), encoding, np.int64)
        """By stripe."""
        if encoding == E4M3:
            self._encodings[context.stripes.needs_bf16] = BF16
        self._context = context
        self._chunk_size = RELAY_CHUNK_SIZE if context.relay else context.chunk_size
        self._kind = int(kind)
        self._seed = seed
        self._bucket_states = np.zeros((len(buckets), _ID + 1), np.int64)
        self._bucket_states[:, :_CHUNK] = buckets
        self._pool: Bytes = np.empty((0, self._chunk_size + _MAX_RECORD_SIZE), np.uint8)
        self._chunk_states: Ids = np.empty((0, _BLOCK_COUNT + 1), np.int64)
        self._chunk_count = 0

    def add_blocks(
        self,
        stripes: Ids,
        ids: Ids,
        buckets: Ids,
        values: Values,
        rows: Ids,
        reference: Values = NO_VALUES,
        feedback: Feedback = NO_FEEDBACK,
    ) -> None:
        """Encode `values[rows[i]]` for `buckets[i]`. `values` holds blocks, or whole rows.

        With `reference`, encode the difference from its row, and add the rounded one to that row.
        """
        layout = self._context.stripes
        columns = layout.columns if values.shape[1] > MAX_BLOCK_WIDTH else 0 * layout.columns
        source = stripes, ids, buckets, values, rows, columns, layout.widths, reference
        scratch, start = allocate_rows(1, DENSE_WIDTH)[0], 0
        while start < len(ids):
            self._reserve_chunks(len(ids) - start)
            state = self._pool, self._chunk_states, self._chunk_count, self._bucket_states
            start, self._chunk_count = _write_records(
                *state, start, *source, *feedback, scratch, self._encodings, self._seed
            )
        self._seed += self._seed and len(ids) * MAX_BLOCK_WIDTH

    def _reserve_chunks(self, block_count: int) -> None:
        size = block_count * (
            MAX_KEY_SIZE + get_encoded_size.py_func(self._encoding, MAX_BLOCK_WIDTH)
        )
        count = self._chunk_count + size // self._chunk_size + 2
        if count > len(self._pool):
            count += self._chunk_count + len(self._bucket_states)
            used = slice(self._chunk_count)
            pool, states = self._pool[used], self._chunk_states[used]
            self._pool = np.empty((count, pool.shape[1]), np.uint8)
            self._chunk_states = np.empty((count, states.shape[1]), np.int64)
            self._pool[used], self._chunk_states[used] = pool, states

    def build_messages(self, buckets_per_message: int = 1) -> list[ChunkBatch]:
        """Return the chunks of each `buckets_per_message` consecutive buckets, indexed from 0."""
        context, count = self._context, self._chunk_count
        payloads = np.empty((count, self._chunk_size), np.uint8)
        lengths = np.empty(count, np.int32)
        starts = np.zeros(len(self._bucket_states) // buckets_per_message + 2, np.int64)
        _gather_chunks(
            self._pool,
            self._chunk_states,
            self._bucket_states,
            self._kind,
            context.generation,
            buckets_per_message,
            0 if context.relay else self._seed,  # Shared memory loses no chunk.
            np.empty(count, np.int64),
            payloads,
            lengths,
            starts,
        )
        return [
            ChunkBatch(payloads[start:stop], lengths[start:stop])
            for start, stop in itertools.pairwise(starts[:-1].tolist())
        ]
