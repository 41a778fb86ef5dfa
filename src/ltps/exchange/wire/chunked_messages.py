"""Messages that travel as chunks: with parity, and without delaying the ordered stream.

The link repairs lost chunks, and may deliver one twice. A message is delivered once, when it is
complete, in any order. Its chunks have its serial number, per receiver, as their MESSAGE_ID.
"""

from collections import defaultdict

import numpy as np
from numba import njit

from ltps.exchange.wire.chunks import (
    CHUNK_INDEX,
    GENERATION,
    HEADER_SIZE,
    KIND,
    MESSAGE_ID,
    MESSAGE_SIZE,
    ChunkKind,
    Lengths,
    read_field,
    read_integer,
    write_integer,
)
from ltps.link.interfaces import ChunkBatch, PeerId
from ltps.tensors.codec import Bytes
from ltps.tensors.memory import NO_ALLOCATION, get_pointer, memmove

SERIAL_COUNT = 2**32


@njit("void(u1[::1], i8, i8, u1[:, ::1], i4[::1])", cache=True, nogil=True, **NO_ALLOCATION)
def _write_slices(
    data: Bytes, generation: int, serial: int, payloads: Bytes, lengths: Lengths
) -> None:
    slice_size = payloads.shape[1] - HEADER_SIZE
    for index in range(len(payloads)):
        chunk, size = payloads[index], min(slice_size, len(data) - index * slice_size)
        for offset in range(HEADER_SIZE):
            chunk[offset] = 0
        write_integer(chunk, KIND, ChunkKind.MESSAGE.value)
        write_integer(chunk, GENERATION, generation)
        write_integer(chunk, MESSAGE_ID, serial)
        write_integer(chunk, CHUNK_INDEX, index)
        write_integer(chunk, MESSAGE_SIZE, len(data))
        memmove(get_pointer(chunk) + HEADER_SIZE, get_pointer(data) + index * slice_size, size)
        lengths[index] = HEADER_SIZE + size


@njit("i8(u1[:, ::1], i4[::1], i8, b1[::1], u1[::1])", cache=True, nogil=True, **NO_ALLOCATION)
def _read_slices(
    payloads: Bytes, lengths: Lengths, slice_size: int, is_received: np.ndarray, data: Bytes
) -> int:
    """Copy the new chunks that fit the message into `data`, and return their number."""
    count = 0
    for chunk in range(len(payloads)):
        index = read_integer(payloads[chunk], CHUNK_INDEX)
        size = min(slice_size, len(data) - index * slice_size)
        if size > 0 and lengths[chunk] == HEADER_SIZE + size and not is_received[index]:
            source = get_pointer(payloads[chunk]) + HEADER_SIZE
            memmove(get_pointer(data) + index * slice_size, source, size)
            is_received[index], count = True, count + 1
    return count


def split_message(data: bytearray, generation: int, serial: int, chunk_size: int) -> ChunkBatch:
    count = -(-len(data) // (chunk_size - HEADER_SIZE))
    chunks = ChunkBatch(np.empty((count, chunk_size), np.uint8), np.empty(count, np.int32))
    source = np.frombuffer(data, np.uint8)
    _write_slices(source, generation, serial % SERIAL_COUNT, chunks.payloads, chunks.lengths)
    return chunks


class _PartialMessage:
    def __init__(self, size: int, slice_size: int) -> None:
        self.data: Bytes = np.empty(size, np.uint8)
        self.missing_count = -(-size // slice_size)
        self.is_received = np.zeros(self.missing_count, np.bool_)


class MessageAssembler:
    def __init__(self, chunk_size: int) -> None:
        self._slice_size = chunk_size - HEADER_SIZE
        self._first_serials: dict[PeerId, int] = defaultdict(int)
        """Every earlier message of the source is complete."""
        self._messages: dict[tuple[PeerId, int], _PartialMessage | None] = {}
        """From the source's first serial on. None stands for a complete message."""

    def add_chunks(self, source: PeerId, serial: int, chunks: ChunkBatch) -> Bytes | None:
        """Return the message that `chunks` complete, if any."""
        first_serial, key = self._first_serials[source], (source, serial)
        if (serial - first_serial) % SERIAL_COUNT >= SERIAL_COUNT // 2:
            return None
        if key not in self._messages:
            size = int(read_field(chunks[:1], MESSAGE_SIZE)[0])
            self._messages[key] = _PartialMessage(size, self._slice_size)
        if (message := self._messages[key]) is None:
            return None
        message.missing_count -= _read_slices(
            chunks.payloads, chunks.lengths, self._slice_size, message.is_received, message.data
        )
        if message.missing_count:
            return None
        self._messages[key] = None
        while self._messages.get((source, first_serial), message) is None:
            del self._messages[source, first_serial]
            first_serial = (first_serial + 1) % SERIAL_COUNT
        self._first_serials[source] = first_serial
        return message.data
