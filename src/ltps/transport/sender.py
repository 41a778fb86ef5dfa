"""Encrypts bursts and sends them with `sendmmsg` and UDP segmentation offload (GSO).

Short kernels keep the GIL: reacquiring it from a busy training thread takes longer than they do.
"""

import errno
import functools

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId
from ltps.protocol.link.burst import HEADER_SIZE, TAG_SIZE, UNKNOWN_PEER_ID, Burst, get_row_size
from ltps.transport import cipher, io_thread, native
from ltps.transport import socket_abi as abi
from ltps.transport.native import get_pointer

_RING_SIZE = 2048
_MAX_BURST_SIZE = 256
_MAX_PADDING_SIZE = 64
"""GSO needs equal sizes, so a payload that is at most this much shorter than others is padded."""
_MIN_SYSCALL_ROW_COUNT = 16
"""Rows are timestamped per system call, so a call is short enough to keep timestamps accurate."""
_ADDRESS, _DESTINATION_LOW, _DESTINATION_HIGH, _DESCRIPTOR = range(4)
_ENCRYPTED = 0
"""The descriptor of a row that is ready to send. No datagram has packet number 0."""
_KEY_WORD = cipher.HEADER_WORD_COUNT

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]
_BUFFER_TYPES = (types.uint8[:, ::1], types.int32[::1], types.int64[:, ::1])
_READ_ONLY_BYTES = types.Array(types.uint8, 1, "C", readonly=True)
_CIPHER_TYPES = (types.int64[::1], types.int64[::1])
_TRANSMIT_TYPE = types.Tuple((*_BUFFER_TYPES, *_CIPHER_TYPES, *[types.int64[:, ::1]] * 4))


@njit(
    types.void(
        *_BUFFER_TYPES,
        types.int64,
        _READ_ONLY_BYTES,
        types.int64,
        types.Array(types.int32, 1, "A", readonly=True),
        *[types.int64] * 6,
    ),
    cache=True,
)
def _stage_payloads(
    rows: _Bytes,
    sizes: NDArray[np.int32],
    routes: _Words,
    first_row: int,
    data: _Bytes,
    stride: int,
    lengths: NDArray[np.int32],
    max_payload_size: int,
    kind: int,
    first_number: int,
    address: int,
    destination_low: int,
    destination_high: int,
) -> None:
    """Copy payloads that are `stride` apart in `data`, or adjacent if `stride` is 0."""
    max_length = lengths.max()
    offset = 0
    for index, length in enumerate(lengths):
        row = (first_row + index) % len(rows)
        if not 0 <= length <= max_payload_size or offset + length > len(data):
            raise ValueError("a payload length exceeds its array or transport.mtu")
        native.mempcpy(get_pointer(rows[row]) + HEADER_SIZE, get_pointer(data) + offset, length)
        offset += stride if stride else length
        padded_length = max_length if max_length - length <= _MAX_PADDING_SIZE else length
        rows[row, HEADER_SIZE + length : HEADER_SIZE + padded_length] = 0
        sizes[row] = HEADER_SIZE + padded_length + TAG_SIZE
        routes[row, _ADDRESS] = address
        routes[row, _DESTINATION_LOW] = destination_low
        routes[row, _DESTINATION_HIGH] = destination_high
        routes[row, _DESCRIPTOR] = cipher.pack_descriptor(first_number + index, length, kind)


@njit(
    types.void(*_BUFFER_TYPES, _READ_ONLY_BYTES, types.int32[::1], types.int64, types.int64[::1]),
    cache=True,
)
def _stage_frames(
    rows: _Bytes,
    sizes: NDArray[np.int32],
    routes: _Words,
    data: _Bytes,
    lengths: NDArray[np.int32],
    max_payload_size: int,
    burst_fields: _Words,
) -> None:
    """Stage the adjacent payloads of many bursts, each described by 7 `burst_fields`."""
    for index in range(0, len(burst_fields), 7):
        count, first_row, kind, number, address, low, high = burst_fields[index : index + 7]
        payloads = (data, 0, lengths[:count], max_payload_size)
        _stage_payloads(
            *(rows, sizes, routes, first_row, *payloads, kind, number, address, low, high)
        )
        data, lengths = data[lengths[:count].sum() :], lengths[count:]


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
    scratch[cipher.SOURCE_LOW] = source_low = key_context[cipher.LOCAL_ID]
    scratch[cipher.SOURCE_HIGH] = source_high = key_context[cipher.LOCAL_ID + 1]
    key_pointer = get_pointer(scratch[_KEY_WORD:])
    has_key, low, high = False, 0, 0
    for row in range(start, end):
        route = routes[row]
        if route[_DESCRIPTOR] == _ENCRYPTED:
            continue
        if not has_key or low != route[_DESTINATION_LOW] or high != route[_DESTINATION_HIGH]:
            has_key, low, high = True, route[_DESTINATION_LOW], route[_DESTINATION_HIGH]
            cipher.derive_key(key_context, source_low, source_high, low, high, key_pointer)
        scratch[cipher.DESCRIPTOR] = route[_DESCRIPTOR]
        native.mempcpy(get_pointer(rows[row]), get_pointer(scratch), HEADER_SIZE)
        cipher.encrypt_datagram(get_pointer(rows[row]), sizes[row], key_pointer)
        route[_DESCRIPTOR] = _ENCRYPTED


@njit("i8(i4[::1], i8[:, ::1], i8, i8)", cache=True, nogil=True)
def _count_segments(sizes: NDArray[np.int32], routes: _Words, start: int, end: int) -> int:
    """Return how many rows from `start` form a GSO packet: equal sizes, except for the last."""
    max_count = min(end - start, abi.MAX_GSO_SEGMENT_COUNT, abi.MAX_GSO_SIZE // sizes[start])
    for count in range(1, max_count):
        row = start + count
        if routes[row, _ADDRESS] != routes[start, _ADDRESS] or sizes[row] > sizes[start]:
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
        end, message_count = start, 0
        while end < min(stop, start + _MIN_SYSCALL_ROW_COUNT):
            count = 1
            if uses_gso and end >= unsegmented_end:
                count = _count_segments(sizes, routes, end, stop)
            for row in range(end, end + count):
                iovecs[row, 1] = sizes[row]
            names[message_count, 0] = routes[end, _ADDRESS]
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
        native.mempcpy(get_pointer(scratch), native.errno_location(), 4)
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
            count = min(filled_count, _RING_SIZE - start, _MAX_BURST_SIZE)
            uses_gso = _transmit_rows(buffers, descriptor, start, start + count, uses_gso)
            io_thread.add_count(freed_descriptor, count)
            start, filled_count = (start + count) % _RING_SIZE, filled_count - count


@functools.lru_cache(maxsize=16384)
def _pack_route(address: Address, peer_id: PeerId) -> tuple[int, int, int]:
    low, high = np.frombuffer(peer_id, np.int64).tolist()
    return abi.pack_address(address), low, high


class _RowBuffer:
    def __init__(self, row_count: int, key_context: _Words, max_payload_size: int) -> None:
        self._max_payload_size = max_payload_size
        row_size = get_row_size(HEADER_SIZE + max_payload_size + TAG_SIZE)
        self.rows = np.empty((row_count, row_size), np.uint8)
        self.sizes = np.zeros(row_count, np.int32)
        self.routes = np.zeros((row_count, 4), np.int64)
        scratch = np.zeros(_KEY_WORD + 2, np.int64)
        self.arrays = (self.rows, self.sizes, self.routes, key_context.copy(), scratch)
        self._frames: list[bytes] = []
        self._burst_fields: list[int] = []

    def stage_burst(self, burst: Burst, first_row: int) -> int:
        """Return the number of rows used, which is 0 if the host name does not resolve.

        Frames are only collected, until `write_frames`.
        """
        try:
            route = _pack_route(burst.address, burst.peer_id)
        except OSError:
            return 0
        payloads, fields = burst.payloads, (int(burst.kind), burst.packet_numbers[0], *route)
        if isinstance(payloads, list):
            self._frames += payloads
            self._burst_fields += (len(payloads), first_row, *fields)
        else:
            source = (payloads.payloads.ravel(), payloads.payloads.shape[1], payloads.lengths)
            _stage_payloads(*self.arrays[:3], first_row, *source, self._max_payload_size, *fields)
        return len(burst.packet_numbers)

    def write_frames(self) -> None:
        if self._frames:
            data = np.frombuffer(b"".join(self._frames), np.uint8)
            lengths = np.array(list(map(len, self._frames)), np.int32)
            fields = np.array(self._burst_fields, np.int64)
            self._frames, self._burst_fields = [], []
            _stage_frames(*self.arrays[:3], data, lengths, self._max_payload_size, fields)


class DatagramSender:
    """Collects datagrams in a ring until `flush`."""

    def __init__(
        self, descriptor: int, key_context: _Words, max_payload_size: int, uses_gso: bool
    ) -> None:
        self._descriptor = descriptor
        self._uses_gso = uses_gso
        self._ring = _RowBuffer(_RING_SIZE, key_context, max_payload_size)
        self._encrypted = _RowBuffer(_MAX_BURST_SIZE, key_context, max_payload_size)
        self._thread: io_thread.IoThread | None = None
        self._next_row = self._unflushed_count = self._flushed_count = 0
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

    def add_burst(self, burst: Burst) -> None:
        self._reserve_rows(len(burst.packet_numbers))
        self._commit_rows(self._ring.stage_burst(burst, self._next_row))

    def encrypt_burst(self, burst: Burst) -> ChunkBatch:
        """Return the datagrams of `burst` without sending them; valid until the next call."""
        if self._flushed_count + self._unflushed_count >= _MIN_SYSCALL_ROW_COUNT:
            self.drain()  # Otherwise the time in the ring would appear as network delay.
        buffer = self._encrypted
        count = buffer.stage_burst(burst, 0)
        buffer.write_frames()
        _encrypt_rows(*buffer.arrays, 0, min(count, _MAX_BURST_SIZE))
        return ChunkBatch(buffer.rows[:count], buffer.sizes[:count])

    def add_datagrams(self, address: Address, datagrams: ChunkBatch) -> None:
        """Buffer rows that `encrypt_burst` returned."""
        packed_address, ring = _pack_route(address, UNKNOWN_PEER_ID)[0], self._ring
        while len(datagrams):
            self._reserve_rows(_MAX_BURST_SIZE)
            count = min(len(datagrams), _MAX_BURST_SIZE, _RING_SIZE - self._next_row)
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
        self._ring.write_frames()
        if self._thread is None:
            self._next_row = 0
            self._uses_gso = _transmit_rows(
                self._buffers, self._descriptor, 0, count, self._uses_gso
            )
        else:
            self._flushed_count += count
            self._thread.filled_rows.add_count(count)

    def count_unsent_rows(self) -> int:
        """Return how many flushed datagrams the thread has yet to send."""
        if self._thread is not None and self._flushed_count:
            self._flushed_count -= self._thread.freed_rows.take_count()
        return self._flushed_count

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
