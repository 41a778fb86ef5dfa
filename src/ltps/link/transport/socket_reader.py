"""Kernels that read datagrams with `recvmmsg` and GRO, and decrypt them into a ring."""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.link.burst import HEADER_SIZE, TAG_SIZE, TIMESTAMP_MODULUS, Kind, get_row_size
from ltps.link.transport import cipher, io_thread, native
from ltps.link.transport import socket_abi as abi
from ltps.tensors.memory import get_pointer, memmove

RING_SIZE = 8192
_MESSAGE_COUNT = 32
_MESSAGE_SIZE = 65536
_MAX_READ_COUNT = 1024
"""No system call starts after this many datagrams, authentic or not."""
_DISCOVERY = int(Kind.DISCOVERY)
_CLOCK_STEP_NS = 200_000
_COALESCING_S = 0.0002
"""The pause between reads during a transfer, which saves a loop iteration per datagram."""
_MAX_COALESCING_S = 0.001
_MIN_DATA_SIZE = 1000

# Columns of a ring entry. The first three are the datagram's header.
SOURCE_LOW, SOURCE_HIGH, DESCRIPTOR, ADDRESS, ARRIVAL_NS, TRANSIT_US, ENTRY_SIZE = range(7)
# Words of the state array, after the header of the current datagram.
REJECTED_COUNT, _CLOCK_OFFSET_NS, _CLOCK_STEP_TIME_NS, _MAX_PAYLOAD_SIZE, _STATE_SIZE = range(4, 9)
# Columns of the key cache, after the source id.
_KEY_SCOPE, _KEY = 2, 3
_KEY_CACHE_SIZE = 2048

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]


ReaderBuffers = tuple[
    _Words, _Words, _Words, _Bytes, _Words, _Words, _Words, _Words, _Words, _Bytes
]
_DECRYPTION_TYPES = "i8[::1], i8[::1], i8[:, ::1], u1[:, ::1], i8[:, ::1]"
_BUFFER_TYPES = f"Tuple(({_DECRYPTION_TYPES}, {'i8[:, ::1], ' * 4}u1[:, ::1]))"


def create_buffers(key_context: _Words, max_payload_size: int) -> ReaderBuffers:
    """Return the arrays that `read_batch` unpacks."""
    state = np.zeros(_STATE_SIZE, np.int64)
    _read_clocks(state)
    state[_MAX_PAYLOAD_SIZE], state[_CLOCK_STEP_TIME_NS] = max_payload_size, 0
    packets = np.empty((_MESSAGE_COUNT, _MESSAGE_SIZE), np.uint8)
    iovecs = np.full((_MESSAGE_COUNT, 2), _MESSAGE_SIZE, np.int64)
    iovecs[:, 0] = abi.get_row_pointers(packets)
    messages = abi.MessageHeaders(_MESSAGE_COUNT)
    messages.headers[:, abi.IOVECS] = abi.get_row_pointers(iovecs)
    messages.headers[:, abi.IOVEC_COUNT] = 1
    return (
        state,
        key_context.copy(),
        np.zeros((_KEY_CACHE_SIZE, _KEY + 2), np.int64),
        np.empty((RING_SIZE, get_row_size(max_payload_size)), np.uint8),
        np.empty((RING_SIZE, ENTRY_SIZE), np.int64),
        messages.headers,
        messages.names,
        messages.controls,
        iovecs,
        packets,
    )


@njit("i8(i8[::1], i8[:, ::1], i8, i8, b1)", cache=True, nogil=True)
def _find_key(key_context: _Words, keys: _Words, low: int, high: int, is_discovery: bool) -> int:
    """Return a pointer to the key of a source, from a direct-mapped cache."""
    row, scope = low % len(keys), 1 + is_discovery
    pointer = get_pointer(keys) + row * keys.strides[0] + 8 * _KEY
    if (keys[row, SOURCE_LOW], keys[row, SOURCE_HIGH], keys[row, _KEY_SCOPE]) != (low, high, scope):
        keys[row, SOURCE_LOW], keys[row, SOURCE_HIGH], keys[row, _KEY_SCOPE] = low, high, scope
        local_low, local_high = key_context[cipher.LOCAL_ID], key_context[cipher.LOCAL_ID + 1]
        if is_discovery:
            local_low = local_high = 0
        cipher.derive_key(key_context, low, high, local_low, local_high, pointer)
    return pointer


@njit(f"b1({_DECRYPTION_TYPES}, i8, i8, i8, i8, i8)", cache=True, nogil=True)
def _accept_datagram(
    state: _Words,
    key_context: _Words,
    keys: _Words,
    plaintexts: _Bytes,
    entries: _Words,
    row: int,
    pointer: int,
    size: int,
    address: int,
    arrival_ns: int,
) -> bool:
    """Decrypt the datagram at `pointer` into `row`, and return whether it is authentic."""
    body_size = size - HEADER_SIZE - TAG_SIZE
    if not 0 <= body_size <= state[_MAX_PAYLOAD_SIZE]:
        return False
    memmove(get_pointer(state), pointer, HEADER_SIZE)
    _, payload_size, kind = cipher.unpack_descriptor(state[DESCRIPTOR])
    if payload_size > body_size:
        return False
    key = _find_key(key_context, keys, state[SOURCE_LOW], state[SOURCE_HIGH], kind == _DISCOVERY)
    for column in range(ADDRESS):
        entries[row, column] = state[column]
    entries[row, ADDRESS], entries[row, ARRIVAL_NS] = address, arrival_ns
    entries[row, TRANSIT_US] = (arrival_ns // 1000 - state[cipher.TIMESTAMP]) % TIMESTAMP_MODULUS
    return cipher.decrypt_datagram(pointer, size, key, get_pointer(plaintexts[row]))


@njit("UniTuple(i8, 2)(i8[::1], i8)", cache=True, nogil=True)
def parse_control_messages(control: _Words, size: int) -> tuple[int, int]:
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
    """Return the monotonic time, and whether the real-time clock stepped in the last second."""
    while True:
        before_ns = native.read_clock_ns(native.CLOCK_MONOTONIC)
        real_ns = native.read_clock_ns(native.CLOCK_REALTIME)
        now_ns = native.read_clock_ns(native.CLOCK_MONOTONIC)
        if now_ns - before_ns < _CLOCK_STEP_NS // 4:  # Otherwise the thread was preempted.
            if abs(real_ns - now_ns - state[_CLOCK_OFFSET_NS]) > _CLOCK_STEP_NS:
                state[_CLOCK_STEP_TIME_NS] = now_ns
            state[_CLOCK_OFFSET_NS] = real_ns - now_ns
            return now_ns, now_ns - state[_CLOCK_STEP_TIME_NS] < 1_000_000_000


@njit(f"UniTuple(i8, 2)({_BUFFER_TYPES}, i8, i8, f8, i8, i8)", cache=True, nogil=True)
def read_batch(
    buffers: ReaderBuffers,
    descriptor: int,
    wakeup_descriptor: int,
    deadline: float,
    first_row: int,
    free_count: int,
) -> tuple[int, int]:
    """Wait for the socket or the wake-up counter. Return the rows filled and the wake-up count."""
    state, key_context, keys, plaintexts, entries, headers, names, controls, iovecs, _ = buffers
    timeout = deadline - native.read_time()
    event_count, is_readable = io_thread.wait_for_input(wakeup_descriptor, descriptor, timeout)
    deadline = min(deadline, native.read_time() + _MAX_COALESCING_S)
    row_count = read_count = size = 0
    while is_readable and read_count < _MAX_READ_COUNT:
        max_count = min((free_count - row_count) // abi.MAX_GSO_SEGMENT_COUNT, len(headers))
        headers[:, abi.CONTROL_SIZE] = 8 * abi.CONTROL_WORD_COUNT
        message_count = native.recvmmsg(
            descriptor, get_pointer(headers), max_count, abi.MSG_DONTWAIT, 0
        )
        if message_count <= 0:
            break
        now_ns, has_clock_stepped = _read_clocks(state)
        for message in range(message_count):
            size = headers[message, abi.TRANSFERRED_SIZE]
            segment_size, timestamp_ns = parse_control_messages(
                controls[message], headers[message, abi.CONTROL_SIZE]
            )
            segment_size = segment_size or _MESSAGE_SIZE
            arrival_ns = now_ns
            if timestamp_ns and not has_clock_stepped:
                arrival_ns = min(timestamp_ns - state[_CLOCK_OFFSET_NS], now_ns)
            for offset in range(0, max(size, 1), segment_size):
                read_count += 1
                row_count += row_count < free_count and _accept_datagram(
                    state,
                    key_context,
                    keys,
                    plaintexts,
                    entries,
                    (first_row + row_count) % RING_SIZE,
                    iovecs[message, 0] + offset,
                    min(segment_size, size - offset),
                    names[message, 0],
                    arrival_ns,
                )
        if message_count < max_count:
            # A transfer ends with a small status, so a large datagram announces more.
            if event_count or size < _MIN_DATA_SIZE or now_ns / 1e9 + _COALESCING_S > deadline:
                break
            event_count = io_thread.wait_for_count(wakeup_descriptor, _COALESCING_S)
    state[REJECTED_COUNT] += read_count - row_count
    return row_count, event_count
