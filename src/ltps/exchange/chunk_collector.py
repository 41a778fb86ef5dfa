"""Deduplication of the chunks of one message."""

import numpy as np
from numba import njit

from ltps.exchange.chunks import (
    BLOCK_COUNT,
    CHUNK_INDEX,
    FLAGS,
    NO_STEP,
    OLDEST_STEP,
    RETRANSMITTED,
    Lengths,
    read_integer,
)
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import Bytes
from ltps.tensors.memory import get_pointer, memmove

_FIRST_TRANSMISSION, _REPAIR = 1, 2


@njit("Tuple((u1[:, ::1], i4[::1], i8, i8, i8, i8))(u1[:, ::1], i4[::1], b1, u1[::1])", cache=True)
def _copy_new_chunks(
    payloads: Bytes, lengths: Lengths, is_recovered: bool, marks: Bytes
) -> tuple[Bytes, Lengths, int, int, int, int]:
    """Mark the chunks by index, unless `marks` is too short.

    Return the previously unmarked chunks, their block count and oldest step, the number of new
    first transmissions, and the highest chunk index plus 1.
    """
    count = block_count = first_transmission_count = stop_index = 0
    oldest_step = NO_STEP
    new_payloads, new_lengths = np.empty_like(payloads), np.empty_like(lengths)
    for chunk in range(len(payloads)):
        stop_index = max(stop_index, read_integer(payloads[chunk], CHUNK_INDEX) + 1)
    for chunk in range(len(payloads) if stop_index <= len(marks) else 0):
        data = payloads[chunk]
        index = read_integer(data, CHUNK_INDEX)
        is_repair = is_recovered or read_integer(data, FLAGS) & RETRANSMITTED != 0
        if not marks[index]:
            memmove(get_pointer(new_payloads[count]), get_pointer(data), lengths[chunk])
            new_lengths[count] = lengths[chunk]
            count += 1
            block_count += read_integer(data, BLOCK_COUNT)
            oldest_step = min(oldest_step, read_integer(data, OLDEST_STEP))
        first_transmission_count += not is_repair and not marks[index] & _FIRST_TRANSMISSION
        marks[index] |= _REPAIR if is_repair else _FIRST_TRANSMISSION
    counts = block_count, oldest_step, first_transmission_count, stop_index
    return (new_payloads[:count], new_lengths[:count], *counts)


class ChunkCollector:
    """Keeps one copy of each chunk of a message."""

    def __init__(self) -> None:
        self.batches: list[ChunkBatch] = []
        self.chunk_count = 0
        self.block_count = 0
        self.first_transmission_count = 0
        self.stop_index = 0
        self.oldest_step = NO_STEP
        self._marks = np.zeros(512, np.uint8)

    def add_chunks(self, chunks: ChunkBatch) -> ChunkBatch:
        """Copy the chunks that are new, and return them."""
        payloads, lengths, block_count, oldest_step, first_transmission_count, stop_index = (
            _copy_new_chunks(chunks.payloads, chunks.lengths, chunks.is_recovered, self._marks)
        )
        if stop_index > len(self._marks):
            self._marks = np.concatenate((self._marks, np.zeros(2 * stop_index, np.uint8)))
            return self.add_chunks(chunks)
        batch = ChunkBatch(payloads, lengths)
        if len(lengths):
            self.batches.append(batch)
            self.chunk_count += len(lengths)
            self.block_count += block_count
            self.stop_index = max(self.stop_index, stop_index)
            self.oldest_step = min(self.oldest_step, oldest_step)
        self.first_transmission_count += first_transmission_count
        return batch

    def get_received_mask(self, chunk_count: int) -> np.ndarray:
        is_received = np.zeros(chunk_count, np.bool_)
        is_received[: len(self._marks)] = self._marks[:chunk_count]
        return is_received
