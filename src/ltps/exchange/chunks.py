"""The chunk format: a header, records of equal size, and the gaps between ascending block ids.

A chunk decodes on its own. `ChunkParser.split_runs` validates received chunks; every other
function here requires chunks that passed it or came from `pack_chunks`.
"""

import enum
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import INT4, Records, add_record, get_record_size
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.memory import NO_ALLOCATION

# Header fields as (offset, size); unsigned and little-endian.
Field = tuple[int, int]
KIND = (0, 1)
ENCODING = (1, 1)
GAP_SIZE = (2, 1)  # Bytes per id gap; 0 if the ids are consecutive.
IS_RETRANSMISSION = (3, 1)
SHARD = (4, 2)
SEGMENT = (6, 2)
GENERATION = (8, 4)
MESSAGE_ID = (12, 4)  # The step of a gradient, the version of dense parameters, or a request id.
CHUNK_INDEX = (16, 3)
BLOCK_COUNT = (19, 2)
OLDEST_STEP = (21, 4)  # The oldest origin step of a gradient, or the oldest parameter version.
FIRST_ID = (25, 4)
HEADER_SIZE = 29
NO_STEP = 2**32
KEY_ID_BITS, KEY_STEP_BITS = 32, 15

Payloads = NDArray[np.uint8]
Lengths = NDArray[np.int32]


class ChunkKind(enum.IntEnum):
    GRADIENT = 1
    DENSE = 2
    ROWS = 3


class MessageKey(NamedTuple):
    """The header fields that all chunks of one message share."""

    kind: int
    generation: int
    shard: int
    message_id: int


@njit(inline="always")
def _read(payloads: Payloads, chunk: int, field: Field) -> int:
    value = 0
    for index in range(field[1]):
        value |= int(np.int64(payloads[chunk, np.uint64(field[0] + index)])) << 8 * index
    return value


@njit(inline="always")
def _write(payloads: Payloads, chunk: int, field: Field, value: int) -> None:
    for index in range(field[1]):
        payloads[chunk, field[0] + index] = value >> 8 * index & 0xFF


@njit(inline="always")
def _copy_bytes(target: Payloads, source: Payloads, size: int) -> None:
    for index in range(size):
        target[index] = source[index]


@njit("i8[::1](u1[:, ::1], i8, i8)", cache=True)
def _read_column(payloads: Payloads, offset: int, size: int) -> Ids:
    return np.array([_read(payloads, chunk, (offset, size)) for chunk in range(len(payloads))])


@njit("void(u1[:, ::1], i8, i8, i8[::1])", cache=True)
def _write_column(payloads: Payloads, offset: int, size: int, values: Ids) -> None:
    for chunk in range(len(payloads)):
        _write(payloads, chunk, (offset, size), values[chunk])


def read_field(chunks: ChunkBatch, field: Field) -> Ids:
    return _read_column(chunks.payloads, *field)


def write_field(chunks: ChunkBatch, field: Field, values: Ids) -> None:
    _write_column(chunks.payloads, *field, values)


@njit(
    "Tuple((u1[:, ::1], i4[::1]))(UniTuple(i8, 4), i8, i8, i8[::1], u1[:, ::1], i8[::1], i8)",
    cache=True,
    nogil=True,
)
def _pack_chunks(
    key: tuple[int, ...],
    segment: int,
    encoding: int,
    ids: Ids,
    records: Records,
    steps: Ids,
    chunk_size: int,
) -> tuple[Payloads, Lengths]:
    kind, generation, shard, message_id = key
    largest_gap = np.diff(ids).max() - 1 if len(ids) > 1 else 0
    gap_size = 0
    while largest_gap >> 8 * gap_size > 0:
        gap_size += 1
    record_size = records.shape[1]
    capacity = (chunk_size - HEADER_SIZE + gap_size) // (record_size + gap_size)
    chunk_count = max(1, -(-len(ids) // capacity))
    payloads = np.zeros((chunk_count, chunk_size), np.uint8)
    lengths = np.empty(chunk_count, np.int32)
    record_bytes = records.reshape(-1)
    for chunk in range(chunk_count):
        start = chunk * capacity
        stop = min(start + capacity, len(ids))
        _write(payloads, chunk, KIND, kind)
        _write(payloads, chunk, ENCODING, encoding)
        _write(payloads, chunk, GAP_SIZE, gap_size)
        _write(payloads, chunk, SHARD, shard)
        _write(payloads, chunk, SEGMENT, segment)
        _write(payloads, chunk, GENERATION, generation)
        _write(payloads, chunk, MESSAGE_ID, message_id)
        _write(payloads, chunk, CHUNK_INDEX, chunk)
        _write(payloads, chunk, BLOCK_COUNT, stop - start)
        oldest_step = steps[0] if len(steps) == 1 else steps[start:stop].min()
        _write(payloads, chunk, OLDEST_STEP, oldest_step)
        _write(payloads, chunk, FIRST_ID, ids[start] if stop > start else 0)
        size = (stop - start) * record_size
        _copy_bytes(payloads[chunk, HEADER_SIZE:], record_bytes[start * record_size :], size)
        length = HEADER_SIZE + size
        for block in range(start + 1, stop):
            _write(payloads, chunk, (length, gap_size), ids[block] - ids[block - 1] - 1)
            length += gap_size
        lengths[chunk] = length
    return payloads, lengths


def pack_chunks(
    key: MessageKey,
    segment: int,
    encoding: int,
    ids: Ids,
    records: Records,
    steps: Ids | int,
    chunk_size: int,
) -> ChunkBatch:
    """Pack `records` with strictly ascending `ids` into one or more chunks.

    `steps` is the origin step or version of all blocks, or of each block.
    """
    step_array = np.array(steps, np.int64, ndmin=1)
    return ChunkBatch(
        *_pack_chunks(tuple(map(int, key)), segment, encoding, ids, records, step_array, chunk_size)
    )


@njit(inline="always")
def _read_gap(payloads: Payloads, lengths: Lengths, chunk: int, remaining_count: int) -> int:
    """Return the id increment that precedes the chunk's last `remaining_count` blocks."""
    gap_size = _read(payloads, chunk, GAP_SIZE)
    end = lengths[chunk] - (remaining_count - 1) * gap_size
    # A field of constant size is several times faster to read.
    return 1 + (_read(payloads, chunk, (end - 4, 4)) >> 8 * (4 - gap_size))


@njit("i8[::1](u1[:, ::1], i4[::1])", cache=True)
def _read_ids(payloads: Payloads, lengths: Lengths) -> Ids:
    block_counts = _read_column(payloads, *BLOCK_COUNT)
    ids = np.empty(block_counts.sum(), np.int64)
    position = 0
    for chunk, block_count in enumerate(block_counts):
        block_id = _read(payloads, chunk, FIRST_ID)
        for block in range(block_count):
            if block:
                block_id += _read_gap(payloads, lengths, chunk, block_count - block)
            ids[position] = block_id
            position += 1
    return ids


def read_ids(chunks: ChunkBatch) -> Ids:
    """Return the id of every block, in chunk order."""
    return _read_ids(chunks.payloads, chunks.lengths)


@njit("i8[::1](u1[:, ::1], i4[::1], i8, i8[::1])", cache=True)
def read_block_keys(payloads: Payloads, lengths: Lengths, step_mask: int, oldest_steps: Ids) -> Ids:
    """Return each block's segment, `oldest step & step_mask` and id as one integer.

    Also lower `oldest_steps[segment]` to each chunk's oldest step.
    """
    keys = _read_ids(payloads, lengths)
    position = 0
    for chunk in range(len(payloads)):
        segment, step = _read(payloads, chunk, SEGMENT), _read(payloads, chunk, OLDEST_STEP)
        oldest_steps[segment] = min(oldest_steps[segment], step)
        for _ in range(_read(payloads, chunk, BLOCK_COUNT)):
            keys[position] |= (segment << KEY_STEP_BITS | step & step_mask) << KEY_ID_BITS
            position += 1
    return keys


@njit("u1[:, ::1](u1[:, ::1], i8)", cache=True, nogil=True)
def read_records(payloads: Payloads, record_size: int) -> Records:
    """Return the record of every block, in chunk order."""
    sizes = _read_column(payloads, *BLOCK_COUNT) * record_size
    record_bytes = np.empty(sizes.sum(), np.uint8)
    offset = 0
    for chunk, size in enumerate(sizes):
        _copy_bytes(record_bytes[offset:], payloads[chunk, HEADER_SIZE:], size)
        offset += size
    return record_bytes.reshape(-1, record_size)


@njit("void(u1[:, ::1], f4, f4[:, ::1], i8[::1], b1)", cache=True, nogil=True, **NO_ALLOCATION)
def _decode_values(
    payloads: Payloads, scale: float, target: Values, positions: Ids, overwrite: bool
) -> None:
    index = 0
    for chunk in range(len(payloads)):
        encoding = _read(payloads, chunk, ENCODING)
        record_size = get_record_size(encoding, target.shape[1])
        for block in range(_read(payloads, chunk, BLOCK_COUNT)):
            if positions[index] >= 0:
                values = target[positions[index]]
                for column in range(len(values) if overwrite else 0):
                    values[column] = 0
                record = payloads[chunk, HEADER_SIZE + block * record_size :]
                add_record(record, encoding, np.float32(scale), values)
            index += 1


def add_values(payloads: Payloads, scale: float, target: Values, positions: Ids) -> None:
    """Add `scale` times block i of the chunks to `target[positions[i]]`."""
    _decode_values(payloads, scale, target, positions, False)


def write_values(payloads: Payloads, target: Values, positions: Ids) -> None:
    """Write block i of the chunks to `target[positions[i]]`, unless that position is negative."""
    _decode_values(payloads, 1.0, target, positions, True)


@njit(inline="always")
def _is_valid(payloads: Payloads, lengths: Lengths, chunk: int, segment_shapes: Ids) -> bool:
    if not HEADER_SIZE <= lengths[chunk] <= payloads.shape[1]:
        return False
    segment, encoding = _read(payloads, chunk, SEGMENT), _read(payloads, chunk, ENCODING)
    block_count, gap_size = _read(payloads, chunk, BLOCK_COUNT), _read(payloads, chunk, GAP_SIZE)
    if segment >= len(segment_shapes) or encoding > INT4 or gap_size > 4:
        return False
    if block_count == 0:
        return lengths[chunk] == HEADER_SIZE
    record_size = get_record_size(encoding, segment_shapes[segment, 1])
    if lengths[chunk] != HEADER_SIZE + block_count * (record_size + gap_size) - gap_size:
        return False
    last_id = _read(payloads, chunk, FIRST_ID)
    for remaining_count in range(1, block_count):
        last_id += _read_gap(payloads, lengths, chunk, remaining_count)
    return last_id < segment_shapes[segment, 0]


@njit(
    "Tuple((i8, UniTuple(i8, 4)))(u1[:, ::1], i4[::1], i8[:, ::1], i8)", cache=True, **NO_ALLOCATION
)
def _find_run(
    payloads: Payloads, lengths: Lengths, segment_shapes: Ids, start: int
) -> tuple[int, tuple[int, ...]]:
    """Return the end and the `MessageKey` of the run of one message's chunks from `start`.

    The key of invalid chunks is all -1.
    """
    run_key = invalid_key = (-1, -1, -1, -1)
    for chunk in range(start, len(payloads)):
        key = invalid_key
        if _is_valid(payloads, lengths, chunk, segment_shapes):
            key = (
                _read(payloads, chunk, KIND),
                _read(payloads, chunk, GENERATION),
                _read(payloads, chunk, SHARD),
                _read(payloads, chunk, MESSAGE_ID),
            )
        if chunk > start and key != run_key:
            return chunk, run_key
        run_key = key
    return len(payloads), run_key


class ChunkParser:
    """Validates received chunks against a layout and groups them by message."""

    def __init__(self, layout: Layout, generation: int) -> None:
        self._generation = generation
        self._segment_shapes = np.array(
            [(segment.local_block_count, segment.block_width) for segment in layout.segments]
        )

    def split_runs(self, chunks: ChunkBatch) -> Iterator[tuple[MessageKey, ChunkBatch]]:
        """Yield each run of one message's chunks, omitting invalid ones and other generations."""
        start, count = 0, len(chunks.lengths)
        while start < count:
            stop, fields = _find_run(chunks.payloads, chunks.lengths, self._segment_shapes, start)
            key = MessageKey(*fields)
            if key.generation == self._generation:
                yield key, chunks if stop - start == count else chunks[start:stop]
            start = stop


def concatenate_chunks(batches: list[ChunkBatch]) -> ChunkBatch:
    if len(batches) == 1:
        return batches[0]
    lengths = np.concatenate([batch.lengths for batch in batches])
    width = max(batch.payloads.shape[1] for batch in batches)
    payloads = np.empty((len(lengths), width), np.uint8)
    start = 0
    for batch in batches:
        row_count, column_count = batch.payloads.shape
        payloads[start : start + row_count, :column_count] = batch.payloads
        start += row_count
    return ChunkBatch(payloads, lengths)


@njit("void(u1[:, ::1], i4[::1], u1[:, ::1], i4[::1], i8[::1], i8)", cache=True, **NO_ALLOCATION)
def _scatter_chunks(
    payloads: Payloads,
    lengths: Lengths,
    target: Payloads,
    target_lengths: Lengths,
    positions: Ids,
    first_index: int,
) -> None:
    for chunk in range(len(payloads)):
        position = positions[chunk]
        _copy_bytes(target[position], payloads[chunk], payloads.shape[1])
        _write(target, position, CHUNK_INDEX, first_index + position)
        target_lengths[position] = lengths[chunk]


def shuffle_chunks(batches: list[ChunkBatch], positions: Ids, first_index: int) -> ChunkBatch:
    """Move chunk i of equally wide `batches` to `positions[i]`, and number the result in order."""
    payloads = np.empty((len(positions), batches[0].payloads.shape[1]), np.uint8)
    lengths = np.empty(len(positions), np.int32)
    for batch in batches:
        _scatter_chunks(batch.payloads, batch.lengths, payloads, lengths, positions, first_index)
        positions = positions[len(batch.lengths) :]
    return ChunkBatch(payloads, lengths)


@njit("UniTuple(i8, 4)(u1[:, ::1], i4[::1], u1[::1])", cache=True, **NO_ALLOCATION)
def _keep_new_chunks(payloads: Payloads, lengths: Lengths, marks: Payloads) -> tuple[int, ...]:
    """Set bit 0 of `marks[chunk index]` for a first transmission and bit 1 for a retransmission.

    Move the previously unmarked chunks to the front. Return their number, block count and oldest
    step, and the number of new first transmissions. If `marks` is too short, the first is -1.
    """
    for chunk in range(len(payloads)):
        if _read(payloads, chunk, CHUNK_INDEX) >= len(marks):
            return -1, 0, 0, 0
    count = block_count = first_transmission_count = 0
    oldest_step = NO_STEP
    for chunk in range(len(payloads)):
        index = _read(payloads, chunk, CHUNK_INDEX)
        bit = 2 if _read(payloads, chunk, IS_RETRANSMISSION) else 1
        if marks[index] == 0:
            if count < chunk:
                _copy_bytes(payloads[count], payloads[chunk], payloads.shape[1])
                lengths[count] = lengths[chunk]
            count += 1
            block_count += _read(payloads, chunk, BLOCK_COUNT)
            oldest_step = min(oldest_step, _read(payloads, chunk, OLDEST_STEP))
        if bit == 1 and not marks[index] & 1:
            first_transmission_count += 1
        marks[index] |= bit
    return count, block_count, oldest_step, first_transmission_count


class ChunkCollector:
    """Keeps one copy of each chunk of a message."""

    def __init__(self) -> None:
        self.batches: list[ChunkBatch] = []
        self.chunk_count = 0
        self.block_count = 0
        self.first_transmission_count = 0
        self.oldest_step = NO_STEP
        self._marks = np.zeros(64, np.uint8)

    def add_chunks(self, chunks: ChunkBatch) -> int:
        """Copy the chunks that are new, and return how many there are."""
        batch = ChunkBatch(chunks.payloads.copy(), chunks.lengths.copy())
        while (result := _keep_new_chunks(batch.payloads, batch.lengths, self._marks))[0] < 0:
            self._marks = np.concatenate((self._marks, np.zeros(7 * len(self._marks), np.uint8)))
        count, block_count, oldest_step, first_transmission_count = result
        if count:
            self.batches.append(batch if count == len(batch.lengths) else batch[:count])
        self.chunk_count += count
        self.block_count += block_count
        self.first_transmission_count += first_transmission_count
        self.oldest_step = min(self.oldest_step, oldest_step)
        return count

    def get_received_mask(self, chunk_count: int) -> NDArray[np.bool_]:
        is_received = np.zeros(chunk_count, np.bool_)
        is_received[: len(self._marks)] = self._marks[:chunk_count]
        return is_received
