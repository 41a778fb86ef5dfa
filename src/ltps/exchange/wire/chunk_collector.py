"""Deduplication of the chunks of one message."""

import numpy as np
from numba import njit

from ltps.exchange.wire.chunks import (
    BLOCK_COUNT,
    CHUNK_INDEX,
    FLAGS,
    NO_STEP,
    ORIGIN_STEP,
    RETRANSMITTED,
    read_integer,
)
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import Bytes
from ltps.tensors.memory import NO_ALLOCATION

_FIRST_TRANSMISSION, _REPAIR = 1, 2


@njit("UniTuple(i8, 5)(u1[:, ::1], b1, u1[::1], b1[::1])", cache=True, **NO_ALLOCATION)
def _mark_chunks(
    payloads: Bytes, is_recovered: bool, marks: Bytes, is_new: np.ndarray
) -> tuple[int, int, int, int, int]:
    """Mark the chunks by index and fill `is_new`, unless `marks` is too short.

    Return the number of new chunks, their block count and oldest step, the number of new first
    transmissions, and the highest chunk index plus 1.
    """
    count = block_count = first_transmission_count = stop_index = 0
    oldest_step = NO_STEP
    for chunk in range(len(payloads)):
        stop_index = max(stop_index, read_integer(payloads[chunk], CHUNK_INDEX) + 1)
    for chunk in range(len(payloads) if stop_index <= len(marks) else 0):
        data = payloads[chunk]
        index = read_integer(data, CHUNK_INDEX)
        is_repair = is_recovered or read_integer(data, FLAGS) & RETRANSMITTED != 0
        is_new[chunk] = not marks[index]
        if is_new[chunk]:
            count += 1
            block_count += read_integer(data, BLOCK_COUNT)
            oldest_step = min(oldest_step, read_integer(data, ORIGIN_STEP))
        first_transmission_count += not is_repair and not marks[index] & _FIRST_TRANSMISSION
        marks[index] |= _REPAIR if is_repair else _FIRST_TRANSMISSION
    return count, block_count, oldest_step, first_transmission_count, stop_index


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
        """Keep the chunks that are new, and return them."""
        is_new = np.empty(len(chunks.lengths), np.bool_)
        count, block_count, oldest_step, first_transmission_count, stop_index = _mark_chunks(
            chunks.payloads, chunks.is_recovered, self._marks, is_new
        )
        if stop_index > len(self._marks):
            self._marks = np.concatenate((self._marks, np.zeros(2 * stop_index, np.uint8)))
            return self.add_chunks(chunks)
        if count < len(is_new):
            batch = ChunkBatch(chunks.payloads[is_new], chunks.lengths[is_new])
        elif chunks.is_local:
            batch = chunks
        else:
            batch = ChunkBatch(chunks.payloads.copy(), chunks.lengths.copy())
        if count:
            self.batches.append(batch)
            self.chunk_count += count
            self.block_count += block_count
            self.stop_index = max(self.stop_index, stop_index)
            self.oldest_step = min(self.oldest_step, oldest_step)
        self.first_transmission_count += first_transmission_count
        return batch

    def get_received_mask(self, chunk_count: int) -> np.ndarray:
        is_received = np.zeros(chunk_count, np.bool_)
        is_received[: len(self._marks)] = self._marks[:chunk_count]
        return is_received
