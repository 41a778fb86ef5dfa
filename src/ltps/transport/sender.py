"""Encrypts bursts and sends them with `sendmmsg` and UDP segmentation offload (GSO).

Short kernels keep the GIL: reacquiring it from a busy training thread takes longer than they do.
"""

import errno
import functools

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId
from ltps.protocol.link.burst import HEADER_SIZE, TAG_SIZE, Burst, get_row_size
from ltps.transport import cipher, native
from ltps.transport import socket_abi as abi
from ltps.transport.native import get_pointer

_ROW_COUNT = 512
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
_CIPHER_TYPES = (types.int64[::1], types.int64[::1])


@njit(
    types.void(
        *_BUFFER_TYPES,
        types.int64,
        types.Array(types.uint8, 1, "C", readonly=True),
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
        row = first_row + index
        if not 0 <= length <= max_payload_size or offset + length > len(data) or row >= len(rows):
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


@njit(
    types.boolean(
        *_BUFFER_TYPES,
        *_CIPHER_TYPES,
        *[types.int64[:, ::1]] * 4,
        types.int64,
        types.int64,
        types.boolean,
    ),
    cache=True,
    nogil=True,
)
def _transmit_rows(
    rows: _Bytes,
    sizes: NDArray[np.int32],
    routes: _Words,
    key_context: _Words,
    scratch: _Words,
    headers: _Words,
    names: _Words,
    controls: _Words,
    iovecs: _Words,
    descriptor: int,
    row_count: int,
    uses_gso: bool,
) -> bool:
    """Send the rows, dropping those that the kernel refuses. Return whether GSO still works."""
    start = unsegmented_end = 0
    while start < row_count:
        end, message_count = start, 0
        while end < min(row_count, start + _MIN_SYSCALL_ROW_COUNT):
            count = 1
            if uses_gso and end >= unsegmented_end:
                count = _count_segments(sizes, routes, end, row_count)
            for row in range(end, end + count):
                iovecs[row, 1] = sizes[row]
            names[message_count, 0] = routes[end, _ADDRESS]
            controls[message_count, 2] = sizes[end]
            headers[message_count, abi.IOVECS] = get_pointer(iovecs[end])
            headers[message_count, abi.IOVEC_COUNT] = count
            headers[message_count, abi.CONTROL_SIZE] = 24 if count > 1 else 0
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


@functools.lru_cache(maxsize=16384)
def _pack_route(address: Address, peer_id: PeerId) -> tuple[int, ...]:
    return abi.pack_address(address), *np.frombuffer(peer_id, np.int64).tolist()


class DatagramSender:
    """Collects datagrams in a buffer until `flush`. Drops those to unresolvable hosts."""

    def __init__(
        self, descriptor: int, key_context: _Words, max_payload_size: int, uses_gso: bool
    ) -> None:
        self._descriptor = descriptor
        self._max_payload_size = max_payload_size
        self._uses_gso = uses_gso
        row_size = get_row_size(HEADER_SIZE + max_payload_size + TAG_SIZE)
        self._rows = np.empty((_ROW_COUNT, row_size), np.uint8)
        self._sizes = np.zeros(_ROW_COUNT, np.int32)
        self._routes = np.zeros((_ROW_COUNT, 4), np.int64)
        self._row_count = 0
        messages = abi.MessageHeaders(_MIN_SYSCALL_ROW_COUNT)
        messages.controls[:, :2] = 18, abi.SEGMENT_CONTROL_TYPE
        iovecs = np.zeros((_ROW_COUNT, 2), np.int64)
        iovecs[:, 0] = abi.get_row_pointers(self._rows)
        self._buffers = (self._rows, self._sizes, self._routes)
        self._cipher_state = (key_context, np.zeros(_KEY_WORD + 2, np.int64))
        self._syscall_state = (messages.headers, messages.names, messages.controls, iovecs)

    def add_burst(self, burst: Burst) -> int:
        """Buffer `burst` and return the number of datagrams added."""
        try:
            route = _pack_route(burst.address, burst.peer_id)
        except OSError:
            return 0
        payloads = burst.payloads
        if isinstance(payloads, ChunkBatch):
            data, stride = payloads.payloads.ravel(), payloads.payloads.shape[1]
            lengths = payloads.lengths
        else:
            data, stride = np.frombuffer(b"".join(payloads), np.uint8), 0
            lengths = np.array(burst.get_payload_sizes(), np.int32)
        if self._row_count + len(lengths) > _ROW_COUNT:
            self.flush()
        _stage_payloads(
            *self._buffers,
            self._row_count,
            data,
            stride,
            lengths,
            self._max_payload_size,
            int(burst.kind),
            burst.packet_numbers[0],
            *route,
        )
        self._row_count += len(lengths)
        return len(lengths)

    def encrypt_burst(self, burst: Burst) -> ChunkBatch:
        """Return the datagrams of `burst` without sending them; valid until the next call."""
        count = self.add_burst(burst)
        end = self._row_count
        self._row_count = start = end - count
        _encrypt_rows(*self._buffers, *self._cipher_state, start, end)
        return ChunkBatch(self._rows[start:end], self._sizes[start:end])

    def add_datagrams(self, address: Address, datagrams: ChunkBatch) -> None:
        """Buffer rows that `encrypt_burst` returned."""
        packed_address = _pack_route(address, b"")[0]
        while len(datagrams):
            if self._row_count == _ROW_COUNT:
                self.flush()
            start = self._row_count
            self._row_count = end = min(start + len(datagrams), _ROW_COUNT)
            self._rows[start:end] = datagrams.payloads[: end - start]
            self._sizes[start:end] = datagrams.lengths[: end - start]
            self._routes[start:end] = packed_address, 0, 0, _ENCRYPTED
            datagrams = datagrams[end - start :]
        if self._row_count >= _MIN_SYSCALL_ROW_COUNT:  # These rows have their timestamps.
            self.flush()

    def flush(self) -> None:
        row_count, self._row_count = self._row_count, 0
        if row_count:
            self._uses_gso = _transmit_rows(
                *self._buffers,
                *self._cipher_state,
                *self._syscall_state,
                self._descriptor,
                row_count,
                self._uses_gso,
            )
