"""Encrypts bursts and sends them with `sendmmsg` and UDP segmentation offload (GSO).

Short kernels keep the GIL: reacquiring it from a busy training thread takes longer than they do.
"""

import errno
import time
from collections import deque
from collections.abc import Iterator, Sequence

import numba
import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from ltps.link.burst import (
    HEADER_SIZE,
    MAX_BATCH_SIZE,
    TAG_SIZE,
    BurstBatch,
    BurstHeader,
    get_row_size,
)
from ltps.link.interfaces import Address, ChunkBatch, PeerId
from ltps.link.transport import cipher, io_thread, native
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.routes import ADDRESS, KEY, ROUTE_SIZE, RouteTable, resolve_address
from ltps.tensors.memory import get_pointer, memmove

_RING_SIZE = 2048
_MAX_SLICE_SIZE = 256
_MAX_PADDING_SIZE = 64
"""GSO needs equal sizes, so a payload that is at most this much shorter than others is padded."""
_MIN_SYSCALL_ROW_COUNT = 16
"""Rows are timestamped per system call, so a call is short enough to keep timestamps accurate."""
_DESCRIPTOR = ROUTE_SIZE
"""The column that follows a row's route."""
_ENCRYPTED = 0
"""The descriptor of a row that is ready to send. No datagram has packet number 0."""

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]
_BUFFER_TYPES = (types.uint8[:, ::1], types.int32[::1], types.int64[:, ::1])
_CIPHER_TYPES = (types.int64[::1], types.int64[::1])
_TRANSMIT_TYPE = types.Tuple((*_BUFFER_TYPES, *_CIPHER_TYPES, *[types.int64[:, ::1]] * 4))


@njit(
    types.int64(
        *_BUFFER_TYPES,
        *(types.int64[:, ::1], types.uint8[:, ::1], numba.typeof(BurstHeader.create_array(1))),
        *(types.int64[::1], types.int32[::1], types.int64, types.int64),
    ),
    cache=True,
)
def _stage_bursts(
    rows: _Bytes,
    sizes: NDArray[np.int32],
    routes: _Words,
    connection_routes: _Words,
    payloads: _Bytes,
    headers: np.ndarray,
    packet_numbers: _Words,
    lengths: NDArray[np.int32],
    burst_count: int,
    first_row: int,
) -> int:
    """Copy a batch to the rows from `first_row`, and return its number of datagrams."""
    for index in range(burst_count):
        burst, max_length = headers[index], 0
        for source in range(burst.start, burst.stop):
            max_length = max(max_length, lengths[source])
        for source in range(burst.start, burst.stop):
            row, length = (first_row + source) % len(rows), lengths[source]
            memmove(
                get_pointer(rows) + row * rows.shape[1] + HEADER_SIZE,
                get_pointer(payloads) + source * payloads.shape[1],
                length,
            )
            padded_length = max_length if max_length - length <= _MAX_PADDING_SIZE else length
            for column in range(HEADER_SIZE + length, HEADER_SIZE + padded_length):
                rows[row, column] = 0
            sizes[row] = HEADER_SIZE + padded_length + TAG_SIZE
            for column in range(ROUTE_SIZE):
                routes[row, column] = connection_routes[burst.connection_index, column]
            number = packet_numbers[source]
            routes[row, _DESCRIPTOR] = cipher.pack_descriptor(number, length, burst.kind)
    return headers[burst_count - 1].stop


@njit(types.void(*_BUFFER_TYPES, *_CIPHER_TYPES, types.int64, types.int64), cache=True)
def _encrypt_rows(
    rows: _Bytes,
    sizes: NDArray[np.int32],
    routes: _Words,
    key_context: _Words,
    scratch: _Words,
    start: int,
    end: int,
) -> None:
    scratch[cipher.TIMESTAMP] = native.read_clock_ns(native.CLOCK_MONOTONIC, scratch) // 1000
    scratch[cipher.SOURCE_LOW] = key_context[cipher.LOCAL_ID]
    scratch[cipher.SOURCE_HIGH] = key_context[cipher.LOCAL_ID + 1]
    for row in range(start, end):
        if routes[row, _DESCRIPTOR] != _ENCRYPTED:
            scratch[cipher.DESCRIPTOR] = routes[row, _DESCRIPTOR]
            routes[row, _DESCRIPTOR] = _ENCRYPTED
            pointer = get_pointer(rows) + row * rows.strides[0]
            memmove(pointer, get_pointer(scratch), HEADER_SIZE)
            key_pointer = get_pointer(routes) + row * routes.strides[0] + 8 * KEY
            cipher.encrypt_datagram(pointer, sizes[row], key_pointer)


@njit("i8(i4[::1], i8[:, ::1], i8, i8)", cache=True, nogil=True)
def _count_segments(sizes: NDArray[np.int32], routes: _Words, start: int, end: int) -> int:
    """Return how many rows from `start` form a GSO packet: equal sizes, except for the last."""
    max_count = min(end - start, abi.MAX_GSO_SEGMENT_COUNT, abi.MAX_GSO_SIZE // sizes[start])
    for count in range(1, max_count):
        row = start + count
        if routes[row, ADDRESS] != routes[start, ADDRESS] or sizes[row] > sizes[start]:
            return count
        if sizes[row] < sizes[start]:
            return count + 1
    return max_count


@njit(types.boolean(_TRANSMIT_TYPE, *[types.int64] * 3, types.boolean), cache=True, nogil=True)
def _transmit_rows(
    buffers: tuple[np.ndarray, ...], descriptor: int, start: int, stop: int, uses_gso: bool
) -> bool:
    """Send the rows, dropping those that the kernel refuses. Return whether GSO still works."""
    rows, sizes, routes, key_context, scratch, headers, names, controls, iovecs = buffers
    unsegmented_end = 0
    while start < stop:
        if not routes[start, ADDRESS]:  # The host name did not resolve.
            start += 1
            continue
        end, message_count = start, 0
        while end < min(stop, start + _MIN_SYSCALL_ROW_COUNT) and routes[end, ADDRESS]:
            count = 1
            if uses_gso and end >= unsegmented_end:
                count = _count_segments(sizes, routes, end, stop)
            for row in range(end, end + count):
                iovecs[row, 1] = sizes[row]
            names[message_count, 0] = routes[end, ADDRESS]
            controls[message_count, 2] = sizes[end]
            headers[message_count, abi.IOVECS] = get_pointer(iovecs[end])
            headers[message_count, abi.IOVEC_COUNT] = count
            headers[message_count, abi.CONTROL_SIZE] = abi.SEGMENT_CONTROL_SIZE if count > 1 else 0
            message_count += 1
            end += count
        _encrypt_rows(rows, sizes, routes, key_context, scratch, start, end)
        sent_count = native.sendmmsg(descriptor, get_pointer(headers), message_count, 0)
        if sent_count > 0:
            start += headers[:sent_count, abi.IOVEC_COUNT].sum()
            continue
        scratch[0] = 0
        memmove(get_pointer(scratch), native.errno_location(), 4)
        if scratch[0] == errno.EAGAIN:
            break
        if scratch[0] == errno.EINTR:
            continue
        if headers[0, abi.IOVEC_COUNT] == 1:
            start += 1
        else:
            unsegmented_end = start + headers[0, abi.IOVEC_COUNT]
            uses_gso = scratch[0] != errno.EIO  # The device has no checksum offload.
    return uses_gso


@njit(types.void(_TRANSMIT_TYPE, types.boolean, *[types.int64] * 3), cache=True, nogil=True)
def _run_sender(
    buffers: tuple[np.ndarray, ...],
    uses_gso: bool,
    descriptor: int,
    filled_descriptor: int,
    freed_descriptor: int,
) -> None:
    """The kernel of an `IoThread`."""
    poll_entries = io_thread.create_poll_entries(filled_descriptor, -1)
    start = is_stopping = 0
    while not is_stopping:
        filled_count = io_thread.wait_for_input(poll_entries, io_thread.TIMEOUT_NS)[0]
        is_stopping, filled_count = divmod(filled_count, io_thread.STOP_COUNT)
        while filled_count:
            count = min(filled_count, _RING_SIZE - start, _MAX_SLICE_SIZE)
            uses_gso = _transmit_rows(buffers, descriptor, start, start + count, uses_gso)
            io_thread.add_count(freed_descriptor, count)
            start, filled_count = (start + count) % _RING_SIZE, filled_count - count


class _RowBuffer:
    def __init__(self, row_count: int, key_context: _Words, max_payload_size: int) -> None:
        row_size = get_row_size(HEADER_SIZE + max_payload_size + TAG_SIZE)
        self.rows = np.empty((row_count, row_size), np.uint8)
        self.sizes = np.zeros(row_count, np.int32)
        self.routes = np.zeros((row_count, _DESCRIPTOR + 1), np.int64)
        scratch = np.zeros(cipher.HEADER_WORD_COUNT, np.int64)
        self.arrays = (self.rows, self.sizes, self.routes, key_context, scratch)

    def stage_batch(self, batch: BurstBatch, routes: _Words, first_row: int) -> int:
        """Copy a nonempty `batch`, and return the number of rows used."""
        source = (routes, batch.payloads, *batch.arrays[:3], batch.burst_count)
        return _stage_bursts(self.rows, self.sizes, self.routes, *source, first_row)


class DatagramSender:
    """Collects datagrams in a ring until `flush`."""

    def __init__(
        self, descriptor: int, key_context: _Words, max_payload_size: int, uses_gso: bool
    ) -> None:
        self._descriptor = descriptor
        self._uses_gso = uses_gso
        self._ring = _RowBuffer(_RING_SIZE, key_context, max_payload_size)
        self._encrypted = _RowBuffer(MAX_BATCH_SIZE, key_context, max_payload_size)
        self._routes = RouteTable(key_context)
        self._thread: io_thread.IoThread | None = None
        self._next_row = self._unflushed_count = self._flushed_count = 0
        self._total_flushed_count = 0
        self._flushes: deque[tuple[int, float]] = deque()
        """`_total_flushed_count` and the time after each flush that the thread has not finished."""
        messages = abi.MessageHeaders(_MIN_SYSCALL_ROW_COUNT)
        messages.controls[:, :2] = abi.SEGMENT_CONTROL_SIZE, abi.SEGMENT_CONTROL_TYPE
        iovecs = np.zeros((_RING_SIZE, 2), np.int64)
        iovecs[:, 0] = abi.get_row_pointers(self._ring.rows)
        syscall_arrays = (messages.headers, messages.names, messages.controls, iovecs)
        self._buffers = self._ring.arrays + syscall_arrays

    def start_thread(self) -> None:
        """Encrypt and send in a background thread from now on."""
        self.flush()
        arguments = (self._buffers, self._uses_gso, self._descriptor)
        self._thread = io_thread.IoThread("ltps-sender", _run_sender, arguments)

    def close(self) -> None:
        if self._thread is not None:
            self._thread.stop(self._thread.filled_rows)

    def add_batch(self, batch: BurstBatch, destinations: Sequence[tuple[PeerId, Address]]) -> None:
        self._reserve_rows(batch.count_datagrams())
        routes = self._routes.update_routes(batch, destinations)
        self._commit_rows(self._ring.stage_batch(batch, routes, self._next_row))

    def encrypt_bursts(
        self, batch: BurstBatch, destinations: Sequence[tuple[PeerId, Address]]
    ) -> Iterator[tuple[int, ChunkBatch]]:
        """Yield each burst's connection index and its datagrams, without sending them."""
        buffer = self._encrypted
        buffer.stage_batch(batch, self._routes.update_routes(batch, destinations), 0)
        for index, _, start, stop, _, _ in batch.list_headers():
            if self._flushed_count + self._unflushed_count >= _MIN_SYSCALL_ROW_COUNT:
                self.drain()  # Otherwise the time in the ring would appear as network delay.
            if buffer.routes[start, ADDRESS]:
                _encrypt_rows(*buffer.arrays, start, stop)
                yield index, ChunkBatch(buffer.rows[start:stop], buffer.sizes[start:stop])

    def add_datagrams(self, address: Address, datagrams: ChunkBatch) -> None:
        """Buffer rows that `encrypt_bursts` yielded."""
        packed_address, ring = resolve_address(address), self._ring
        while len(datagrams):
            self._reserve_rows(_MAX_SLICE_SIZE)
            count = min(len(datagrams), _MAX_SLICE_SIZE, _RING_SIZE - self._next_row)
            rows = slice(self._next_row, self._next_row + count)
            ring.rows[rows] = datagrams.payloads[:count]
            ring.sizes[rows] = datagrams.lengths[:count]
            ring.routes[rows] = packed_address, 0, 0, _ENCRYPTED
            self._commit_rows(count)
            datagrams = datagrams[count:]

    def flush(self) -> None:
        count, self._unflushed_count = self._unflushed_count, 0
        if not count:
            return
        if self._thread is None:
            self._next_row = 0
            self._uses_gso = _transmit_rows(
                self._buffers, self._descriptor, 0, count, self._uses_gso
            )
        else:
            self._flushed_count += count
            self._total_flushed_count += count
            self._flushes.append((self._total_flushed_count, time.monotonic()))
            self._thread.filled_rows.add_count(count)

    def count_unsent_rows(self) -> int:
        """Return how many flushed datagrams the thread has yet to send."""
        if self._thread is not None and self._flushed_count:
            self._flushed_count -= self._thread.freed_rows.take_count()
            sent_count = self._total_flushed_count - self._flushed_count
            while self._flushes and self._flushes[0][0] <= sent_count:
                self._flushes.popleft()
        return self._flushed_count

    def get_output_delay(self, now: float) -> float:
        """Return the age of the oldest datagram that was unsent at `count_unsent_rows`."""
        return now - self._flushes[0][1] if self._flushes else 0.0

    def drain(self) -> None:
        """Return once the kernel has every buffered datagram."""
        self._reserve_rows(_RING_SIZE)

    def _reserve_rows(self, count: int) -> None:
        if self._flushed_count + self._unflushed_count + count > _RING_SIZE:
            self.flush()
            while self._thread is not None and self.count_unsent_rows() + count > _RING_SIZE:
                entries = io_thread.create_poll_entries(-1, self._thread.freed_rows.descriptor)
                io_thread.wait_for_input(entries, io_thread.TIMEOUT_NS)

    def _commit_rows(self, count: int) -> None:
        self._next_row = (self._next_row + count) % _RING_SIZE
        self._unflushed_count += count
