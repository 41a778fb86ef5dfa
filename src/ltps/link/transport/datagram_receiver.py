"""Groups decrypted datagrams by source into bursts."""

from collections.abc import Callable

import numba
import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from ltps.link.burst import MAX_BATCH_SIZE, BurstBatch, BurstHeader, Kind
from ltps.link.interfaces import Address, PeerId
from ltps.link.transport import cipher, socket_reader
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.io_thread import (
    EventCounter,
    IoThread,
    create_poll_entries,
    wait_for_input,
)
from ltps.link.transport.socket_reader import (
    ADDRESS,
    ARRIVAL_NS,
    DESCRIPTOR,
    SOURCE_HIGH,
    SOURCE_LOW,
    TRANSIT_US,
)
from ltps.tensors.memory import get_pointer, memmove

_CHUNK_KINDS = int(Kind.CHUNK), int(Kind.PROTECTED)
_SLOT_COUNT = 2 * MAX_BATCH_SIZE

_Bytes = NDArray[np.uint8]
_Words = NDArray[np.int64]
_BYTE_ROWS, _WORD_ROWS = types.uint8[:, ::1], types.int64[:, ::1]
_HEADERS = numba.typeof(BurstHeader.create_array(1))


@njit(
    types.int64(
        *(_BYTE_ROWS, _WORD_ROWS, _WORD_ROWS, _BYTE_ROWS),
        *(_HEADERS, types.int64[::1], types.int32[::1], types.int64, types.int64),
    ),
    cache=True,
)
def _group_rows(
    plaintexts: _Bytes,
    entries: _Words,
    sources: _Words,
    payloads: _Bytes,
    headers: np.ndarray,
    packet_numbers: _Words,
    lengths: NDArray[np.int32],
    first_row: int,
    row_count: int,
) -> int:
    """Copy `row_count` rows of the ring to one burst per source and kind. Return the burst count.

    `sources` receives the start of each burst's newest entry.
    """
    slots = np.zeros(_SLOT_COUNT, np.int32)  # A hash table of burst indices plus 1.
    burst_indices = np.zeros(row_count, np.int32)
    burst_count = 0
    for is_chunk in (True, False):
        for offset in range(row_count):
            row = (first_row + offset) % len(entries)
            number, _, kind = cipher.unpack_descriptor(entries[row, DESCRIPTOR])
            if (kind in _CHUNK_KINDS) != is_chunk:
                continue
            low, high = entries[row, SOURCE_LOW], entries[row, SOURCE_HIGH]
            slot = (low + kind) % _SLOT_COUNT
            index = slots[slot] - 1
            while index >= 0 and not (
                sources[index, SOURCE_LOW] == low
                and sources[index, SOURCE_HIGH] == high
                and headers[index].kind == kind
            ):
                slot = (slot + 1) % _SLOT_COUNT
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
    start = 0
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
            get_pointer(payloads) + row * payloads.shape[1],
            get_pointer(plaintexts) + source * plaintexts.shape[1],
            lengths[row],
        )
    return burst_count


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
        self._batch = BurstBatch(max_payload_size)
        self._sources = np.empty((MAX_BATCH_SIZE, ADDRESS + 1), np.int64)
        self._peer_ids = self._sources.view("V16")[:, 0]
        self._indices_by_peer: dict[PeerId, int] = {}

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

    def receive_batch(
        self, resolve_source: Callable[[PeerId, Address], int], timeout: float, pause: float
    ) -> BurstBatch:
        """Let datagrams accumulate for `pause` seconds, then wait for one for up to `timeout`.

        The result is valid until the next call. Chunks precede frames in it, so that no message
        overtakes the chunks sent before it.
        """
        if not self._row_count:
            self._fill_ring(int(timeout * 1e9), int(pause * 1e9))
        batch, row_count = self._batch, min(self._row_count, MAX_BATCH_SIZE)
        batch.burst_count = 0
        if not row_count:
            return batch
        batch.burst_count = _group_rows(
            self._plaintexts,
            self._entries,
            self._sources,
            batch.payloads,
            *batch.arrays[:3],
            self._first_row,
            row_count,
        )
        self._first_row += row_count
        self._row_count -= row_count
        if self._thread is not None:
            self._thread.freed_rows.add_count(row_count)
        self._resolve_sources(resolve_source, batch.burst_count)
        return batch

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

    def _resolve_sources(
        self, resolve_source: Callable[[PeerId, Address], int], count: int
    ) -> None:
        indices, peer_ids = self._indices_by_peer, self._peer_ids[:count].tolist()
        for position, peer_id in enumerate(peer_ids):
            if peer_id not in indices:
                address = abi.unpack_address(int(self._sources[position, ADDRESS]))
                indices[peer_id] = resolve_source(peer_id, address)
        self._batch.connection_indices[:count] = [indices[peer_id] for peer_id in peer_ids]
