"""Waits for datagrams, reads them with `recvmmsg` and GRO, decrypts them and groups them.

One kernel does all of it, so the event loop releases the GIL once per batch.
"""

import functools
import select

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.protocol.interfaces import ChunkBatch
from ltps.protocol.link.burst import (
    HEADER_SIZE,
    TAG_SIZE,
    TIMESTAMP_MODULUS,
    Burst,
    Kind,
    get_row_size,
)
from ltps.transport import cipher, native
from ltps.transport import socket_abi as abi
from ltps.transport.native import get_pointer

_MESSAGE_COUNT = 16
_MESSAGE_SIZE = 65536
_BATCH_SIZE = 1024
"""No system call starts after this many datagrams."""
_ROW_COUNT = _BATCH_SIZE + _MESSAGE_COUNT * abi.MAX_GSO_SEGMENT_COUNT
_CHUNK, _DISCOVERY = int(Kind.CHUNK), int(Kind.DISCOVERY)
_CLOCK_STEP_NS = 200_000

# Columns of a group: the datagrams of one kind from one source.
_KIND, _ADDRESS, _END, _COUNT, _ARRIVAL_NS, _TRANSIT_US, _SOURCE_LOW, _SOURCE_HIGH, _KEY = range(9)
# Words of the state array, after the header of the current datagram.
_GROUP_COUNT, _ACCEPTED_COUNT, _REJECTED_COUNT, _CLOCK_OFFSET_NS, _MAX_PAYLOAD_SIZE = range(4, 9)

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]


@njit("i8(i8[::1], i8[:, ::1], i8[::1], i8)", cache=True, nogil=True)
def _find_group(state: _Words, groups: _Words, key_context: _Words, kind: int) -> int:
    """Return the group of the current header, or initialize the first unused one."""
    low, high = state[cipher.SOURCE_LOW], state[cipher.SOURCE_HIGH]
    for index in range(state[_GROUP_COUNT] - 1, -1, -1):
        if (
            groups[index, _SOURCE_LOW] == low
            and groups[index, _SOURCE_HIGH] == high
            and groups[index, _KIND] == kind
        ):
            return index
    group = groups[state[_GROUP_COUNT]]
    group[_SOURCE_LOW], group[_SOURCE_HIGH], group[_KIND], group[_COUNT] = low, high, kind, 0
    local_low, local_high = key_context[cipher.LOCAL_ID], key_context[cipher.LOCAL_ID + 1]
    if kind == _DISCOVERY:
        local_low = local_high = 0
    cipher.derive_key(key_context, low, high, local_low, local_high, get_pointer(group[_KEY:]))
    return state[_GROUP_COUNT]


@njit(
    "b1(i8[::1], i8[:, ::1], i8[::1], u1[:, ::1], i8[:, ::1], i8, i8, i8, i8)",
    cache=True,
    nogil=True,
)
def _accept_datagram(
    state: _Words,
    groups: _Words,
    key_context: _Words,
    plaintexts: _Bytes,
    entries: _Words,
    pointer: int,
    size: int,
    address: int,
    arrival_ns: int,
) -> bool:
    """Append the datagram at `pointer` to `plaintexts` and `entries` if it is authentic."""
    row, body_size = state[_ACCEPTED_COUNT], size - HEADER_SIZE - TAG_SIZE
    if not 0 <= body_size <= state[_MAX_PAYLOAD_SIZE] or row == len(plaintexts):
        return False
    native.mempcpy(get_pointer(state), pointer, HEADER_SIZE)
    _, payload_size, kind = cipher.unpack_descriptor(state[cipher.DESCRIPTOR])
    if payload_size > body_size or kind > _DISCOVERY:
        return False
    index = _find_group(state, groups, key_context, kind)
    group = groups[index]
    key_pointer = get_pointer(group[_KEY:])
    if not cipher.decrypt_datagram(pointer, size, key_pointer, get_pointer(plaintexts[row])):
        return False
    state[_GROUP_COUNT] = max(state[_GROUP_COUNT], index + 1)
    state[_ACCEPTED_COUNT] += 1
    entries[row, 0], entries[row, 1] = index, state[cipher.DESCRIPTOR]
    group[_COUNT] += 1
    group[_ADDRESS], group[_ARRIVAL_NS] = address, arrival_ns
    group[_TRANSIT_US] = (arrival_ns // 1000 - state[cipher.TIMESTAMP]) % TIMESTAMP_MODULUS
    return True


@njit("UniTuple(i8, 2)(i8[::1], i8)", cache=True, nogil=True)
def _parse_control_messages(control: _Words, size: int) -> tuple[int, int]:
    """Return the GRO segment size and the kernel's timestamp in ns, each 0 if absent."""
    segment_size = timestamp_ns = word = 0
    while 8 * (word + 2) < size:
        if control[word + 1] == abi.GRO_CONTROL_TYPE:
            segment_size = control[word + 2] & 0xFFFF
        elif control[word + 1] == abi.TIMESTAMP_CONTROL_TYPE:
            timestamp_ns = control[word + 2] * 1_000_000_000 + control[word + 3]
        word += (control[word] + 7) // 8
    return segment_size, timestamp_ns


@njit("Tuple((i8, b1))(i8[::1])", cache=True, nogil=True)
def _read_clocks(state: _Words) -> tuple[int, bool]:
    """Update the real-time clock's offset. Return the monotonic time and whether it stepped."""
    while True:
        before_ns = native.read_clock_ns(native.CLOCK_MONOTONIC, state)
        real_ns = native.read_clock_ns(native.CLOCK_REALTIME, state)
        now_ns = native.read_clock_ns(native.CLOCK_MONOTONIC, state)
        if now_ns - before_ns < _CLOCK_STEP_NS // 4:  # Otherwise the thread was preempted.
            has_stepped = abs(real_ns - now_ns - state[_CLOCK_OFFSET_NS]) > _CLOCK_STEP_NS
            state[_CLOCK_OFFSET_NS] = real_ns - now_ns
            return now_ns, has_stepped


@njit("b1(i8[::1], i4[:, ::1], i8)", cache=True, nogil=True)
def _wait_for_input(state: _Words, poll_entries: NDArray[np.int32], timeout_ns: int) -> bool:
    """Return whether the socket is readable. A row of `poll_entries` is a `struct pollfd`."""
    state[0], state[1] = divmod(timeout_ns, 1_000_000_000)
    if native.ppoll(get_pointer(poll_entries), len(poll_entries), get_pointer(state), 0) <= 0:
        return False
    if poll_entries[1, 1] >> 16:
        native.eventfd_read(poll_entries[1, 0], get_pointer(state))
    return poll_entries[0, 1] >> 16 != 0


@njit(
    "void(i8[::1], i8[:, ::1], u1[:, ::1], i8[:, ::1], u1[:, ::1], i4[::1], i8[::1])",
    cache=True,
    nogil=True,
)
def _sort_by_group(
    state: _Words,
    groups: _Words,
    plaintexts: _Bytes,
    entries: _Words,
    payloads: _Bytes,
    lengths: NDArray[np.int32],
    packet_numbers: _Words,
) -> None:
    start = 0
    for index in range(state[_GROUP_COUNT]):
        groups[index, _END] = start
        start += groups[index, _COUNT]
    for entry in range(state[_ACCEPTED_COUNT]):
        row = groups[entries[entry, 0], _END]
        groups[entries[entry, 0], _END] += 1
        packet_numbers[row], lengths[row], _ = cipher.unpack_descriptor(entries[entry, 1])
        native.mempcpy(get_pointer(payloads[row]), get_pointer(plaintexts[entry]), lengths[row])


@njit(
    "UniTuple(i8, 2)(i8[::1], i8[:, ::1], i8[::1], u1[:, ::1], i8[:, ::1], u1[:, ::1], i4[::1],"
    " i8[::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], u1[:, ::1], i4[:, ::1], i8)",
    cache=True,
    nogil=True,
)
def _receive_batch(
    state: _Words,
    groups: _Words,
    key_context: _Words,
    plaintexts: _Bytes,
    entries: _Words,
    payloads: _Bytes,
    lengths: NDArray[np.int32],
    packet_numbers: _Words,
    headers: _Words,
    names: _Words,
    controls: _Words,
    buffers: _Bytes,
    poll_entries: NDArray[np.int32],
    timeout_ns: int,
) -> tuple[int, int]:
    """Return the number of groups and the number of rows of `payloads`."""
    if not _wait_for_input(state, poll_entries, timeout_ns):
        return 0, 0
    state[_GROUP_COUNT] = state[_ACCEPTED_COUNT] = datagram_count = 0
    message_count = len(headers)
    has_clock_stepped = False
    while message_count == len(headers) and datagram_count < _BATCH_SIZE:
        headers[:, abi.CONTROL_SIZE] = 8 * abi.CONTROL_WORD_COUNT
        message_count = native.recvmmsg(
            poll_entries[0, 0], get_pointer(headers), len(headers), abi.MSG_DONTWAIT, 0
        )
        now_ns, has_stepped = _read_clocks(state)
        has_clock_stepped |= has_stepped
        for message in range(message_count):
            size = headers[message, abi.TRANSFERRED_SIZE]
            segment_size, timestamp_ns = _parse_control_messages(
                controls[message], headers[message, abi.CONTROL_SIZE]
            )
            segment_size = segment_size or _MESSAGE_SIZE
            arrival_ns = now_ns
            if timestamp_ns and not has_clock_stepped:
                arrival_ns = min(timestamp_ns - state[_CLOCK_OFFSET_NS], now_ns)
            for offset in range(0, max(size, 1), segment_size):
                datagram_count += 1
                state[_REJECTED_COUNT] += not _accept_datagram(
                    state,
                    groups,
                    key_context,
                    plaintexts,
                    entries,
                    get_pointer(buffers[message]) + offset,
                    min(segment_size, size - offset),
                    names[message, 0],
                    arrival_ns,
                )
    _sort_by_group(state, groups, plaintexts, entries, payloads, lengths, packet_numbers)
    return state[_GROUP_COUNT], state[_ACCEPTED_COUNT]


@functools.lru_cache(maxsize=16384)
def _unpack_source(address: int, low: int, high: int) -> tuple[bytes, tuple[str, int]]:
    return np.array([low, high], np.int64).tobytes(), abi.unpack_address(address)


class DatagramReceiver:
    def __init__(
        self, descriptor: int, wakeup_descriptor: int, key_context: _Words, max_payload_size: int
    ) -> None:
        self._state = np.zeros(_MAX_PAYLOAD_SIZE + 1, np.int64)
        self._state[_MAX_PAYLOAD_SIZE] = max_payload_size
        _read_clocks(self._state)
        self._groups = np.empty((_ROW_COUNT, _KEY + 2), np.int64)
        self._payloads = np.zeros((_ROW_COUNT, get_row_size(max_payload_size)), np.uint8)
        self._payload_view = self._payloads.data.cast("B")
        self._lengths = np.empty(_ROW_COUNT, np.int32)
        self._packet_numbers = np.empty(_ROW_COUNT, np.int64)
        buffers = np.empty((_MESSAGE_COUNT, _MESSAGE_SIZE), np.uint8)
        self._iovecs = np.full((_MESSAGE_COUNT, 2), _MESSAGE_SIZE, np.int64)
        self._iovecs[:, 0] = abi.get_row_pointers(buffers)
        messages = abi.MessageHeaders(_MESSAGE_COUNT)
        messages.headers[:, abi.IOVECS] = abi.get_row_pointers(self._iovecs)
        messages.headers[:, abi.IOVEC_COUNT] = 1
        self._arguments = (
            self._state,
            self._groups,
            key_context,
            np.empty_like(self._payloads),
            np.empty((_ROW_COUNT, 2), np.int64),
            self._payloads,
            self._lengths,
            self._packet_numbers,
            messages.headers,
            messages.names,
            messages.controls,
            buffers,
            np.array([[descriptor, select.POLLIN], [wakeup_descriptor, select.POLLIN]], np.int32),
        )

    def get_rejected_count(self) -> int:
        return int(self._state[_REJECTED_COUNT])

    def receive_bursts(self, timeout: float) -> list[Burst]:
        """Wait up to `timeout` seconds. The result is valid until the next call.

        Chunks precede frames, so that no message overtakes the chunks sent before it.
        """
        group_count, row_count = _receive_batch(*self._arguments, int(timeout * 1e9))
        if not group_count:
            return []
        numbers = self._packet_numbers[:row_count].tolist()
        lengths = self._lengths[:row_count].tolist()
        view, row_size = self._payload_view, self._payloads.shape[1]
        chunk_bursts: list[Burst] = []
        frame_bursts: list[Burst] = []
        payloads: ChunkBatch | list[bytes]
        for group in self._groups[:group_count, :_KEY].tolist():
            kind, packed_address, end, count, arrival_ns, transit_us, low, high = group
            start = end - count
            if kind == _CHUNK:
                payloads = ChunkBatch(self._payloads[start:end], self._lengths[start:end])
            else:
                payloads = [
                    view[row * row_size : row * row_size + lengths[row]].tobytes()
                    for row in range(start, end)
                ]
            peer_id, address = _unpack_source(packed_address, low, high)
            burst = Burst(
                kind, peer_id, address, numbers[start:end], payloads, arrival_ns * 1e-9, transit_us
            )
            (chunk_bursts if kind == _CHUNK else frame_bursts).append(burst)
        return chunk_bursts + frame_bursts
