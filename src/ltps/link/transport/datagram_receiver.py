"""Groups decrypted datagrams by source into bursts."""

from typing import NamedTuple

import numpy as np

from ltps.link.burst import MAX_BATCH_SIZE, BatchArrays, BurstBatch, Kind
from ltps.link.compilation import Record, Words, compile_kernel, jitable
from ltps.link.transport import cipher, io_thread
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.io_thread import NO_DESCRIPTOR
from ltps.link.transport.native import read_time
from ltps.link.transport.routes import UNKNOWN_SOURCE, find_source
from ltps.link.transport.socket_reader import (
    ADDRESS,
    ARRIVAL_NS,
    DESCRIPTOR,
    RING_SIZE,
    SOURCE_HIGH,
    SOURCE_LOW,
    TRANSIT_US,
    ReaderBuffers,
    create_buffers,
    read_batch,
)
from ltps.tensors.memory import get_pointer, memmove

_CHUNK_KINDS = int(Kind.CHUNK), int(Kind.PROTECTED)


class ReceiverState(Record):
    """The descriptors of the counters are those of the reader's `IoThread`, if it has one."""

    socket_descriptor: int
    wakeup_descriptor: int
    filled_descriptor: int = NO_DESCRIPTOR
    freed_descriptor: int = NO_DESCRIPTOR
    first_row: int
    row_count: int
    """The rows of the ring that were read but not yet grouped."""


class ReceiverArrays(NamedTuple):
    state: np.ndarray
    buffers: ReaderBuffers
    batch: BatchArrays
    sources: Words
    """The start of the newest ring entry of each burst."""
    slots: Words
    """A hash table of burst indices plus 1."""
    burst_indices: Words


def create_receiver(
    buffers: ReaderBuffers, batch: BatchArrays, socket_descriptor: int, wakeup_descriptor: int
) -> ReceiverArrays:
    state = ReceiverState.create_array(1)
    state["socket_descriptor"], state["wakeup_descriptor"] = socket_descriptor, wakeup_descriptor
    shapes = (MAX_BATCH_SIZE, ADDRESS + 1), 2 * MAX_BATCH_SIZE, MAX_BATCH_SIZE
    return ReceiverArrays(state, buffers, batch, *(np.empty(shape, np.int64) for shape in shapes))


@jitable
def _group_rows(receiver: ReceiverArrays, first_row: int, row_count: int, start: int) -> int:
    """Copy `row_count` rows of the ring to one burst per source and kind. Count the bursts."""
    _, buffers, batch, sources, slots, burst_indices = receiver
    plaintexts, entries = buffers[3:5]
    headers, packet_numbers, lengths, data, row_size = batch
    slot_count, burst_count = 2 * row_count, 0
    for slot in range(slot_count):
        slots[slot] = 0
    for is_chunk in (True, False):
        for offset in range(row_count):
            row = (first_row + offset) % len(entries)
            number, _, kind = cipher.unpack_descriptor(entries[row, DESCRIPTOR])
            if (kind in _CHUNK_KINDS) != is_chunk:
                continue
            low, high = entries[row, SOURCE_LOW], entries[row, SOURCE_HIGH]
            slot = (low + kind) % slot_count
            index = slots[slot] - 1
            while index >= 0 and not (
                sources[index, SOURCE_LOW] == low
                and sources[index, SOURCE_HIGH] == high
                and headers[index].kind == kind
            ):
                slot = (slot + 1) % slot_count
                index = slots[slot] - 1
            if index < 0:
                index = burst_count
                slots[slot] = burst_count = index + 1
                headers[index].kind, headers[index].stop, sources[index, DESCRIPTOR] = kind, 0, 0
            header, burst_indices[offset] = headers[index], index
            header.stop += 1
            if number >= cipher.unpack_descriptor(sources[index, DESCRIPTOR])[0]:
                for column in range(sources.shape[1]):
                    sources[index, column] = entries[row, column]
                header.arrival_time = entries[row, ARRIVAL_NS] * 1e-9
                header.transit_us = entries[row, TRANSIT_US]
    for index in range(burst_count):
        count = headers[index].stop
        headers[index].start = headers[index].stop = start
        start += count
    for offset in range(row_count):
        header = headers[burst_indices[offset]]
        source, row = (first_row + offset) % len(entries), header.stop
        header.stop += 1
        packet_numbers[row], lengths[row], _ = cipher.unpack_descriptor(entries[source, DESCRIPTOR])
        memmove(
            get_pointer(data) + row * row_size,
            get_pointer(plaintexts) + source * plaintexts.shape[1],
            lengths[row],
        )
    return burst_count


@jitable
def receive_bursts(
    receiver: ReceiverArrays, pause_end: float, deadline: float, start: int
) -> tuple[int, bool]:
    """Let datagrams accumulate until `pause_end`, then wait for one until `deadline`.

    Fill the batch from row `start`. Return the number of bursts, and whether a wake-up or a signal
    ended the wait.
    Chunks precede frames in the batch, so that no message overtakes the chunks sent before it.
    """
    state, pause = receiver.state[0], pause_end - read_time()
    has_thread, wakeup = state.filled_descriptor != NO_DESCRIPTOR, state.wakeup_descriptor
    is_woken, count = False, 0
    if state.row_count:
        count = io_thread.take_count(wakeup)
    else:
        if pause > 0 and io_thread.wait_for_count(wakeup, pause):
            is_woken, deadline = True, 0.0
        if has_thread:
            timeout = deadline - read_time()
            count, is_readable = io_thread.wait_for_input(wakeup, state.filled_descriptor, timeout)
            state.row_count = io_thread.take_count(state.filled_descriptor) if is_readable else 0
        else:
            state.first_row = 0
            state.row_count, count = read_batch(
                receiver.buffers, state.socket_descriptor, wakeup, deadline, 0, RING_SIZE
            )
    row_count = min(state.row_count, MAX_BATCH_SIZE - start)
    burst_count = _group_rows(receiver, state.first_row, row_count, start)
    state.first_row += row_count
    state.row_count -= row_count
    if has_thread and row_count:
        io_thread.add_count(state.freed_descriptor, row_count)
    return burst_count, is_woken or count > 0 or (not row_count and read_time() < deadline)


@jitable
def resolve_sources(receiver: ReceiverArrays, known_sources: Words, burst_count: int) -> bool:
    """Set the connection of every burst. Return False if a source is not in `known_sources`."""
    for index in range(burst_count):
        low, high = receiver.sources[index, SOURCE_LOW], receiver.sources[index, SOURCE_HIGH]
        header = receiver.batch.headers[index]
        header.connection_index = find_source(known_sources, low, high)
        if header.connection_index == UNKNOWN_SOURCE:
            return False
    return True


@compile_kernel(
    create_receiver(create_buffers(np.arange(1), 1), BurstBatch(1).arrays, 0, 0), 0, 0, nogil=True
)
def run_reader(receiver: ReceiverArrays, first_row: int, row_count: int) -> None:
    """The kernel of an `IoThread`. The event loop still owns `row_count` rows at `first_row`."""
    state = receiver.state[0]
    next_row, free_count = first_row + row_count, RING_SIZE - row_count
    while free_count < io_thread.STOP_COUNT:
        if free_count < abi.MAX_GSO_SEGMENT_COUNT:
            free_count += io_thread.wait_for_count(state.freed_descriptor, io_thread.TIMEOUT_S)
            continue
        deadline = read_time() + io_thread.TIMEOUT_S
        count, _ = read_batch(
            receiver.buffers, state.socket_descriptor, NO_DESCRIPTOR, deadline, next_row, free_count
        )
        if count:
            io_thread.add_count(state.filled_descriptor, count)
        next_row += count
        free_count += io_thread.take_count(state.freed_descriptor) - count
