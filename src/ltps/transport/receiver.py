"""Groups decrypted datagrams by source into bursts."""

import functools

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId
from ltps.protocol.link.burst import Burst, Kind
from ltps.transport import cipher, native, socket_reader
from ltps.transport import socket_abi as abi
from ltps.transport.io_thread import EventCounter, IoThread, create_poll_entries, wait_for_input
from ltps.transport.native import get_pointer
from ltps.transport.socket_reader import DESCRIPTOR, ENTRY_SIZE, SOURCE_HIGH, SOURCE_LOW

_BATCH_SIZE = 1024
_CHUNK = int(Kind.CHUNK)
# A group, the datagrams of one kind from one source, is its newest entry and these columns.
_KIND, _END, _COUNT = range(ENTRY_SIZE, ENTRY_SIZE + 3)

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]


@njit("i8(i8[:, ::1], i8[::1], i8)", cache=True, nogil=True)
def _find_group(groups: _Words, entry: _Words, kind: int) -> int:
    for index in range(len(groups) - 1, -1, -1):
        if (
            groups[index, SOURCE_LOW] == entry[SOURCE_LOW]
            and groups[index, SOURCE_HIGH] == entry[SOURCE_HIGH]
            and groups[index, _KIND] == kind
        ):
            return index
    return len(groups)


@njit("i8(u1[:, ::1], i8[:, ::1], i8[:, ::1], u1[:, ::1], i4[::1], i8[::1], i8, i8)", cache=True)
def _group_rows(
    plaintexts: _Bytes,
    entries: _Words,
    groups: _Words,
    payloads: _Bytes,
    lengths: NDArray[np.int32],
    packet_numbers: _Words,
    first_row: int,
    row_count: int,
) -> int:
    """Copy `row_count` rows of the ring to `payloads`, sorted by group. Return the group count."""
    group_count = 0
    group_indices = np.empty(row_count, np.int64)
    for offset in range(row_count):
        entry = entries[(first_row + offset) % len(entries)]
        number, _, kind = cipher.unpack_descriptor(entry[DESCRIPTOR])
        group_indices[offset] = index = _find_group(groups[:group_count], entry, kind)
        if index == group_count:
            groups[index, _KIND], groups[index, _COUNT], groups[index, DESCRIPTOR] = kind, 0, 0
            group_count += 1
        if number >= cipher.unpack_descriptor(groups[index, DESCRIPTOR])[0]:
            native.mempcpy(get_pointer(groups[index]), get_pointer(entry), entry.nbytes)
        groups[index, _COUNT] += 1
    start = 0
    for index in range(group_count):
        groups[index, _END] = start
        start += groups[index, _COUNT]
    for offset in range(row_count):
        index = group_indices[offset]
        source, row = (first_row + offset) % len(entries), groups[index, _END]
        groups[index, _END] += 1
        packet_numbers[row], lengths[row], _ = cipher.unpack_descriptor(entries[source, DESCRIPTOR])
        native.mempcpy(get_pointer(payloads[row]), get_pointer(plaintexts[source]), lengths[row])
    return group_count


@functools.lru_cache(maxsize=16384)
def _unpack_source(low: int, high: int, address: int) -> tuple[PeerId, Address]:
    return np.array([low, high], np.int64).tobytes(), abi.unpack_address(address)


class DatagramReceiver:
    def __init__(self, descriptor: int, key_context: _Words, max_payload_size: int) -> None:
        self.wakeup = EventCounter()
        """Adding to it ends the current or next wait."""
        self._descriptor = descriptor
        self._buffers = socket_reader.create_buffers(key_context, max_payload_size)
        self._state, _, _, self._plaintexts, self._entries, *_ = self._buffers
        self._poll_entries = create_poll_entries(self.wakeup.descriptor, descriptor)
        self._thread: IoThread | None = None
        self._first_row = self._row_count = 0
        self._groups = np.empty((_BATCH_SIZE, _COUNT + 1), np.int64)
        self._payloads = np.zeros((_BATCH_SIZE, self._plaintexts.shape[1]), np.uint8)
        self._payload_view = self._payloads.data.cast("B")
        self._lengths = np.empty(_BATCH_SIZE, np.int32)
        self._packet_numbers = np.empty(_BATCH_SIZE, np.int64)

    def get_rejected_count(self) -> int:
        return int(self._state[socket_reader.REJECTED_COUNT])

    def start_thread(self) -> None:
        """Read and decrypt in a background thread from now on."""
        arguments = (self._buffers, self._descriptor, self._first_row, self._row_count)
        self._thread = IoThread("ltps-receiver", socket_reader.run_reader, arguments)
        self._poll_entries = create_poll_entries(
            self.wakeup.descriptor, self._thread.filled_rows.descriptor
        )

    def close(self) -> None:
        if self._thread is not None:
            self._thread.stop(self._thread.freed_rows)

    def receive_bursts(self, timeout: float, pause: float = 0.0) -> list[Burst]:
        """Let datagrams accumulate for `pause` seconds, then wait for one for up to `timeout`.

        The result is valid until the next call. Chunks precede frames in it, so that no message
        overtakes the chunks sent before it.
        """
        if not self._row_count:
            self._fill_ring(int(timeout * 1e9), int(pause * 1e9))
        row_count = min(self._row_count, _BATCH_SIZE)
        if not row_count:
            return []
        group_count = _group_rows(
            self._plaintexts,
            self._entries,
            self._groups,
            self._payloads,
            self._lengths,
            self._packet_numbers,
            self._first_row,
            row_count,
        )
        self._first_row += row_count
        self._row_count -= row_count
        if self._thread is not None:
            self._thread.freed_rows.add_count(row_count)
        return self._build_bursts(group_count, row_count)

    def _fill_ring(self, timeout_ns: int, pause_ns: int) -> None:
        poll_entries = self._poll_entries
        if pause_ns > 0 and wait_for_input(poll_entries[:1], pause_ns)[0]:
            timeout_ns = 0
        if self._thread is None:
            self._first_row = 0
            self._row_count = socket_reader.read_batch(
                self._buffers, poll_entries, timeout_ns, 0, socket_reader.RING_SIZE
            )
        elif wait_for_input(poll_entries, timeout_ns)[1]:
            self._row_count = self._thread.filled_rows.take_count()

    def _build_bursts(self, group_count: int, row_count: int) -> list[Burst]:
        numbers = self._packet_numbers[:row_count].tolist()
        lengths = self._lengths[:row_count].tolist()
        view, row_size = self._payload_view, self._payloads.shape[1]
        chunk_bursts: list[Burst] = []
        frame_bursts: list[Burst] = []
        payloads: ChunkBatch | list[bytes]
        for group in self._groups[:group_count].tolist():
            low, high, _, packed_address, arrival_ns, transit_us, kind, end, count = group
            start = end - count
            if kind == _CHUNK:
                payloads = ChunkBatch(self._payloads[start:end], self._lengths[start:end])
            else:
                payloads = [
                    view[row * row_size : row * row_size + lengths[row]].tobytes()
                    for row in range(start, end)
                ]
            peer_id, address = _unpack_source(low, high, packed_address)
            burst = Burst(
                kind, peer_id, address, numbers[start:end], payloads, arrival_ns * 1e-9, transit_us
            )
            (chunk_bursts if kind == _CHUNK else frame_bursts).append(burst)
        return chunk_bursts + frame_bursts
