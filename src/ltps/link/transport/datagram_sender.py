"""A ring of datagrams that are encrypted and sent with `sendmmsg` and segmentation offload."""

import errno
from typing import Annotated, NamedTuple

import numpy as np

from ltps.link.burst import HEADER_SIZE, TAG_SIZE, get_row_size
from ltps.link.compilation import Bytes, Record, Words, compile_kernel, jitable
from ltps.link.transport import cipher, io_thread, native
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.io_thread import NO_DESCRIPTOR
from ltps.tensors.memory import get_pointer, memmove

RING_SIZE = 2048
_MAX_SLICE_SIZE = 128
_MIN_SYSCALL_ROW_COUNT = 16
"""Rows are timestamped per system call, so a call is short enough to keep timestamps accurate."""
_MAX_INLINE_ROW_COUNT = 24
"""Sending this many rows costs little more than waking an idle sender thread."""
_ENCRYPTED = 0
"""The descriptor of a row that is ready to send. No datagram has packet number 0."""


class OutgoingDatagram(Record):
    address: int
    key: Annotated[Words, int, 2]
    descriptor: int
    datagram_size: int
    queue_time: float
    timestamp_us: int
    """The header's send time if positive, and otherwise its offset from the real send time."""
    corrupt_bit: int
    """The index of the bit to flip after encryption, or -1."""


class RingState(Record):
    """The descriptors of the counters are those of the sender's `IoThread`, if it has one."""

    socket_descriptor: int
    filled_descriptor: int = NO_DESCRIPTOR
    freed_descriptor: int = NO_DESCRIPTOR
    uses_gso: bool
    is_loop_busy: bool
    """The event loop leaves even a few rows to the thread, if they have several addresses."""
    next_row: int
    unflushed_count: int
    unsent_count: int
    """The flushed rows that the thread still owns."""


class SendRing(NamedTuple):
    state: np.ndarray
    rows: Bytes
    datagrams: np.ndarray
    header: Words
    messages: Words
    names: Words
    controls: Words
    iovecs: Words


def create_ring(
    descriptor: int, key_context: Words, max_payload_size: int, uses_gso: bool
) -> SendRing:
    state = RingState.create_array(1)
    state["socket_descriptor"], state["uses_gso"] = descriptor, uses_gso
    rows = np.empty((RING_SIZE, get_row_size(HEADER_SIZE + max_payload_size + TAG_SIZE)), np.uint8)
    header = np.zeros(cipher.HEADER_WORD_COUNT, np.int64)
    header[: cipher.DESCRIPTOR] = key_context[cipher.LOCAL_ID :]
    messages = abi.MessageHeaders(_MIN_SYSCALL_ROW_COUNT)
    messages.controls[:, :2] = abi.SEGMENT_CONTROL_SIZE, abi.SEGMENT_CONTROL_TYPE
    iovecs = np.zeros((RING_SIZE, 2), np.int64)
    iovecs[:, 0] = abi.get_row_pointers(rows)
    arrays = messages.headers, messages.names, messages.controls, iovecs
    return SendRing(state, rows, OutgoingDatagram.create_array(RING_SIZE), header, *arrays)


@jitable
def _encrypt_rows(ring: SendRing, start: int, end: int) -> None:
    now_us = int(native.read_time() * 1e6)
    for row in range(start, end):
        datagram, pointer = ring.datagrams[row], ring.iovecs[row, 0]
        if datagram.descriptor == _ENCRYPTED:
            continue
        ring.header[cipher.DESCRIPTOR], datagram.descriptor = datagram.descriptor, _ENCRYPTED
        timestamp_us = datagram.timestamp_us
        ring.header[cipher.TIMESTAMP] = timestamp_us if timestamp_us > 0 else now_us + timestamp_us
        memmove(pointer, get_pointer(ring.header), HEADER_SIZE)
        cipher.encrypt_datagram(pointer, datagram.datagram_size, get_pointer(datagram.key))
        if datagram.corrupt_bit >= 0:
            ring.rows[row, datagram.corrupt_bit >> 3] ^= 1 << (datagram.corrupt_bit & 7)


@jitable
def _count_segments(datagrams: np.ndarray, start: int, end: int) -> int:
    """Return how many rows from `start` form a GSO packet: equal sizes, except for the last."""
    address, size = datagrams[start].address, datagrams[start].datagram_size
    max_count = min(end - start, abi.MAX_GSO_SEGMENT_COUNT, abi.MAX_GSO_SIZE // size)
    for count in range(1, max_count):
        datagram = datagrams[start + count]
        if datagram.address != address or datagram.datagram_size > size:
            return count
        if datagram.datagram_size < size:
            return count + 1
    return max_count


@jitable
def _transmit_rows(ring: SendRing, start: int, stop: int) -> None:
    """Send the rows, dropping those that the kernel refuses."""
    state, datagrams, messages = ring.state[0], ring.datagrams, ring.messages
    unsegmented_end = 0
    while start < stop:
        end, message_count = start, 0
        while end < min(stop, start + _MIN_SYSCALL_ROW_COUNT):
            count = 1
            if state.uses_gso and end >= unsegmented_end:
                count = _count_segments(datagrams, end, stop)
            for row in range(end, end + count):
                ring.iovecs[row, 1] = datagrams[row].datagram_size
            ring.names[message_count, 0] = datagrams[end].address
            ring.controls[message_count, 2] = datagrams[end].datagram_size
            messages[message_count, abi.IOVECS] = get_pointer(ring.iovecs[end])
            messages[message_count, abi.IOVEC_COUNT] = count
            messages[message_count, abi.CONTROL_SIZE] = abi.SEGMENT_CONTROL_SIZE if count > 1 else 0
            message_count += 1
            end += count
        _encrypt_rows(ring, start, end)
        result = native.sendmmsg(state.socket_descriptor, get_pointer(messages), message_count, 0)
        for index in range(result):
            start += messages[index, abi.IOVEC_COUNT]
        error_number = native.read_errno() if result <= 0 else 0
        if error_number == errno.EAGAIN:
            break
        if result > 0 or error_number == errno.EINTR:
            continue
        if messages[0, abi.IOVEC_COUNT] == 1:
            start += 1
        else:
            unsegmented_end = start + messages[0, abi.IOVEC_COUNT]
            state.uses_gso = error_number != errno.EIO  # The device has no checksum offload.


@jitable
def _is_short_burst(ring: SendRing, start: int, stop: int) -> bool:
    if not 0 <= start < stop <= start + _MAX_INLINE_ROW_COUNT:
        return False
    has_one_address = ring.datagrams[start].address == ring.datagrams[stop - 1].address
    return has_one_address or not ring.state[0].is_loop_busy


@jitable
def flush_rows(ring: SendRing) -> None:
    """Send the rows that were added, or pass them to the thread."""
    state = ring.state[0]
    count, state.unflushed_count = state.unflushed_count, 0
    if state.filled_descriptor == NO_DESCRIPTOR:
        _transmit_rows(ring, state.next_row - count, count)
        state.next_row = 0
    elif not state.unsent_count and _is_short_burst(ring, state.next_row - count, state.next_row):
        state.next_row -= count  # The thread's position stays the same.
        _transmit_rows(ring, state.next_row, state.next_row + count)
    elif count:
        state.unsent_count += count
        io_thread.add_count(state.filled_descriptor, count)


@jitable
def add_row(ring: SendRing) -> int:
    """Return the next row, which the caller fills. Waits for the thread while the ring is full."""
    state = ring.state[0]
    if state.unflushed_count == _MAX_SLICE_SIZE:
        flush_rows(ring)
    while state.unsent_count + state.unflushed_count == RING_SIZE:
        state.unsent_count -= io_thread.wait_for_count(state.freed_descriptor, io_thread.TIMEOUT_S)
    row, state.next_row = state.next_row, (state.next_row + 1) % RING_SIZE
    state.unflushed_count += 1
    return row


@jitable
def measure_backlog(ring: SendRing, now: float) -> tuple[int, float]:
    """After a flush, return how many rows the thread has yet to send, and the oldest one's age."""
    state = ring.state[0]
    if state.unsent_count:
        state.unsent_count -= io_thread.take_count(state.freed_descriptor)
    oldest = ring.datagrams[(state.next_row - state.unsent_count) % RING_SIZE]
    return state.unsent_count, now - oldest.queue_time if state.unsent_count else 0.0


@compile_kernel(create_ring(0, cipher.create_key_context(b"", bytes(16)), 0, False), nogil=True)
def run_sender(ring: SendRing) -> None:
    """The kernel of an `IoThread`."""
    state, start, is_stopping = ring.state[0], 0, 0
    while not is_stopping:
        filled_count = io_thread.wait_for_count(state.filled_descriptor, io_thread.TIMEOUT_S)
        is_stopping, filled_count = divmod(filled_count, io_thread.STOP_COUNT)
        while filled_count:
            count = min(filled_count, RING_SIZE - start, _MAX_SLICE_SIZE)
            _transmit_rows(ring, start, start + count)
            io_thread.add_count(state.freed_descriptor, count)
            start, filled_count = (start + count) % RING_SIZE, filled_count - count
