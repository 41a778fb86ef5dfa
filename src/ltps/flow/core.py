"""`Flows` without I/O. A socket or a simulator moves its datagrams, and supplies the time."""

import contextlib
import ctypes
import math
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from ltps.config.schema import JobConfig
from ltps.flow import congestion, core_kernels, state, wire
from ltps.flow.interfaces import (
    PRIORITY_COUNT,
    ChunkCounts,
    PartialPayload,
    Payload,
    PayloadHandler,
)
from ltps.flow.parity import SYMBOL_TABLE_SIZE
from ltps.link.burst import BASE_MTU
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.base import EventSink
from ltps.logs.link_events import PeerResponsive, PeerUnresponsive, TransportCounters
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.memory import libc

DEFAULT_RECEIVE_CAPACITY = 4 * 2**20
_PTHREAD_MUTEX_RECURSIVE = 1
_BYTE = np.dtype(np.uint8)
_SITE_COUNTERS = {
    "sent_size": "sent_bytes_by_site",
    "acked_count": "acknowledged_datagrams_by_site",
    "lost_count": "lost_datagrams_by_site",
}


class _Buffer(ctypes.Array):
    """Owns the memory of an incoming payload, and frees it with the last view."""

    _type_, _length_ = ctypes.c_uint8, 2 * wire.MAX_PAYLOAD_SIZE

    def __del__(
        self, free: Any = core_kernels.free_buffer, get_address: Any = ctypes.addressof
    ) -> None:
        free(get_address(self))  # The defaults outlive the module's globals at exit.


@dataclass(slots=True)
class Remote:
    peer: Peer
    connection: Any
    """A record of `state.Connection`."""
    address: int
    path: np.ndarray


class FlowCore:
    """Implements `Flows`."""

    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        peer_id: PeerId,
        site: str,
        events: EventSink | None = None,
        receive_capacity: int = DEFAULT_RECEIVE_CAPACITY,
    ) -> None:
        """`receive_capacity` is the number of bytes that can wait to be read."""
        self._config, self._secret, self._peer_id, self._site = config, secret, peer_id, site
        self._events = events
        self._remotes: dict[PeerId, Remote] = {}
        self._remotes_by_address: dict[int, Remote] = {}
        self._removed_ids: set[PeerId] = set()
        """Never pruned: a second connection to an incarnation would reuse its nonces."""
        self._removed_counts: dict[str, Counter[str]] = {name: Counter() for name in _SITE_COUNTERS}
        self._site_paths: dict[str, np.ndarray] = {}
        self._serial = 0
        self._outgoing: dict[int, Payload] = {}
        self._deliveries: deque[tuple[PeerId, int, Payload, ChunkCounts]] = deque()
        self._output_buffer = allocate_rows(1, state.OUTPUT_BUFFER_SIZE // 4).view(np.uint8)[0]
        self._symbol_table = allocate_rows(1, SYMBOL_TABLE_SIZE // 4)
        records = state.Core.create_array(1)
        self._address: int = records.ctypes.data
        self._core = core = records[0]
        self._completions = core.taken_completions.reshape(-1, state.COMPLETION_SIZE)
        self._released_serials = core.released_serials
        self._unsent_size = records["unsent_size"]
        core.source_word, core.receive_capacity = wire.get_source_word(peer_id), receive_capacity
        core.has_error_correction = config.transport.error_correction
        core.output_buffer = self._output_buffer.ctypes.data
        core.symbol_table = self._symbol_table.ctypes.data
        self._mutex, attributes = ctypes.c_void_p(core.mutex.ctypes.data), (ctypes.c_int64 * 1)()
        libc.pthread_mutexattr_init(attributes)
        libc.pthread_mutexattr_settype(attributes, _PTHREAD_MUTEX_RECURSIVE)
        libc.pthread_mutex_init(self._mutex, attributes)
        self.set_mtu(BASE_MTU)

    def set_mtu(self, mtu: int) -> None:
        mtu = min(mtu, self._config.transport.mtu)
        self._core.max_chunk_size = (mtu - wire.PACKET_OVERHEAD) // 8 * 8
        for address in self._remotes_by_address:
            core_kernels.restart_oversized_payloads(self._address, address)

    def add_peer(self, peer: Peer) -> None:
        if remote := self._remotes.get(peer.peer_id):
            remote.peer = peer
            return
        if peer.peer_id in self._removed_ids:
            return
        records, path = state.Connection.create_array(1), self._find_path(peer.site)
        connection, address = records[0], records.ctypes.data
        connection.address, connection.path = address, path.ctypes.data
        connection.source_word = wire.get_source_word(peer.peer_id)
        connection.free_slots[:] = np.arange(wire.SLOT_COUNT)
        ids = self._peer_id, peer.peer_id
        connection.send_key[:] = np.frombuffer(wire.derive_key(self._secret, *ids), np.int64)
        key = wire.derive_key(self._secret, *reversed(ids))
        connection.receive_key[:] = np.frombuffer(key, np.int64)
        buckets, bucket = self._core.buckets, connection.source_word % state.BUCKET_COUNT
        connection.next_in_bucket, buckets[bucket] = buckets[bucket], address
        remote = Remote(peer, connection, address, path)
        self._remotes[peer.peer_id] = self._remotes_by_address[address] = remote

    def remove_peer(self, peer_id: PeerId) -> None:
        self._removed_ids.add(peer_id)
        if not (remote := self._remotes.get(peer_id)):
            return
        core_kernels.close_connection(self._address, remote.address)
        self._collect_results()
        del self._remotes[peer_id], self._remotes_by_address[remote.address]
        self._deliveries = deque(item for item in self._deliveries if item[0] != peer_id)
        for name, counts in self._removed_counts.items():
            counts[remote.peer.site] += int(remote.connection[name])

    def close(self) -> None:
        """Free the memory that the kernels allocated."""
        for peer_id in list(self._remotes):
            self.remove_peer(peer_id)

    def allocate_payload(self, peer_id: PeerId, size: int) -> Payload:
        return np.empty(size, np.uint8)

    def send_payload(self, peer_id: PeerId, tag: int, payload: Payload, priority: int) -> None:
        if not (remote := self._find_remote(peer_id)):
            return
        if payload.dtype != _BYTE or payload.ndim != 1 or not payload.flags.c_contiguous:
            raise TypeError(f"payload must be contiguous bytes, not {payload.dtype}{payload.shape}")
        if not 0 < len(payload) <= wire.MAX_PAYLOAD_SIZE:
            raise ValueError(f"payload size {len(payload)} is not in [1, {wire.MAX_PAYLOAD_SIZE}]")
        if not 0 <= priority < PRIORITY_COUNT or tag >> 63:
            raise ValueError(f"priority={priority} or tag={tag} is out of range")
        self._serial = serial = self._serial + 1
        self._outgoing[serial] = payload
        core_kernels.queue_payload(self._address, remote.address, serial, tag, payload, priority)

    def get_partial_payload(self, peer_id: PeerId, tag: int) -> PartialPayload | None:
        """The result is a copy, since the kernels move parity within the buffer and may free it."""
        with self._lock_records():
            self._collect_results()
            for source, other_tag, payload, _ in self._deliveries:
                if (source, other_tag) == (peer_id, tag):
                    return PartialPayload(payload, len(payload), np.ones(1, np.bool_))
            for slot in self._list_incomplete_slots(peer_id):
                if slot.tag == tag:
                    chunk_size, count = int(slot.chunk_size), int(slot.chunk_count)
                    buffer = np.empty(count * (chunk_size + 1), np.uint8)
                    ctypes.memmove(buffer.ctypes.data, int(slot["data"]), len(buffer))
                    is_received = buffer[-count:] == state.RECEIVED
                    return PartialPayload(buffer[: slot.payload_size], chunk_size, is_received)
        return None

    def get_round_trip_time(self, peer_id: PeerId) -> float:
        remote = self._remotes.get(peer_id)
        return float(remote.connection["rtt"]) if remote else state.Connection.rtt

    def count_unsent_bytes(self) -> int:
        return self._unsent_size.item()

    def list_backlogged_peers(self) -> set[PeerId]:
        """Return the peers that have not acknowledged all their payloads."""
        return {
            peer_id
            for peer_id, remote in self._remotes.items()
            if remote.connection["first_payload"] or remote.connection["used_slot_count"]
        }

    def get_sent_counts(self) -> ChunkCounts:
        return ChunkCounts(int(self._core.sent_chunk_count), int(self._core.repaired_chunk_count))

    def get_delivery_counts(self) -> ChunkCounts:
        acked_count, lost_count = (
            self._removed_counts[name].total()
            + sum(int(remote.connection[name]) for remote in self._remotes.values())
            for name in ("acked_count", "lost_count")
        )
        return ChunkCounts(acked_count + lost_count, lost_count)

    def has_undelivered_payloads(self) -> bool:
        return bool(self._outgoing)

    def deliver_payloads(self, handler: PayloadHandler, now: float) -> int:
        """Pass the complete payloads to `handler`, and return their number."""
        self._collect_results()
        count = len(self._deliveries)
        while self._deliveries:
            handler.handle_payload(*self._deliveries.popleft(), now)
        return count

    def add_counters(self, counters: TransportCounters) -> None:
        core = self._core
        counters.sent_datagram_count += int(core.sent_count)
        counters.received_datagram_count += int(core.received_count)
        counters.rejected_datagram_count += int(core.rejected_count)
        counters.unknown_source_count += int(core.unknown_count)
        counters.duplicate_datagram_count += int(core.duplicate_count)
        counters.recovered_chunk_count += int(core.recovered_count)
        for name, field in _SITE_COUNTERS.items():
            counts = Counter(getattr(counters, field))
            counts.update(self._removed_counts[name])
            for remote in self._remotes.values():
                counts[remote.peer.site] += int(remote.connection[name])
            setattr(counters, field, dict(counts))
        for remote in self._remotes.values():
            counters.rate_limited_s = max(counters.rate_limited_s, remote.path["limited_s"].item())
            if (rtt := float(remote.connection["min_rtt"])) < math.inf:
                counters.max_rtt_ms = max(counters.max_rtt_ms, rtt * 1e3)

    @contextlib.contextmanager
    def _lock_records(self) -> Iterator[None]:
        libc.pthread_mutex_lock(self._mutex)
        try:
            yield
        finally:
            libc.pthread_mutex_unlock(self._mutex)

    def _collect_results(self) -> None:
        release_count = state.MAX_RELEASE_COUNT
        while release_count == state.MAX_RELEASE_COUNT:
            completion_count, notice_count, release_count = core_kernels.take_results(self._address)
            if release_count:
                for serial in self._released_serials[:release_count].tolist():
                    del self._outgoing[serial]
            for index in range(notice_count):
                self._handle_notice(self._core.taken_notices[index])
            if completion_count:
                for row in self._completions[:completion_count].tolist():
                    connection, tag, data, size, chunk_count, lost_count = row
                    source = self._remotes_by_address[connection].peer.peer_id
                    buffer: Any = _Buffer.from_address(data)
                    payload = np.frombuffer(buffer, _BYTE, size)
                    counts = ChunkCounts(chunk_count, lost_count)
                    self._deliveries.append((source, tag, payload, counts))

    def _handle_notice(self, notice: Any) -> None:
        peer = self._remotes_by_address[notice.connection].peer
        if notice.kind == state.SIZE_SUSPECTED:
            self._verify_path(peer)
        elif self._events:
            event_type = (
                PeerResponsive if notice.kind == state.PEER_RESPONSIVE else PeerUnresponsive
            )
            duration_ms = round(1000 * float(notice.duration_s), 3)
            self._events.emit(event_type(peer.name, duration_ms, int(notice.datagram_count)))

    def _verify_path(self, peer: Peer) -> None:
        """Called when the path's MTU may have fallen. A real socket has the link measure it."""

    def _find_remote(self, peer_id: PeerId) -> Remote | None:
        """Return None if the peer was removed."""
        remote = self._remotes.get(peer_id)
        if not remote and peer_id not in self._removed_ids:
            raise KeyError(f"peer_id {peer_id.hex()} is unknown: add_peer was not called")
        return remote

    def _list_incomplete_slots(self, peer_id: PeerId) -> list[Any]:
        if not (remote := self._remotes.get(peer_id)):
            return []
        slots = remote.connection.incoming
        return [slots[index] for index in np.flatnonzero(slots["state"] == state.RECEIVING)]

    def _find_path(self, site: str) -> np.ndarray:
        """The peers of another site share a path, and each local peer has its own."""
        if site in self._site_paths:
            return self._site_paths[site]
        records = state.Path.create_array(1)
        path, cluster = records[0], self._config.cluster
        path.rate = congestion.INITIAL_LOCAL_RATE
        if site != self._site:
            self._site_paths[site], path.is_inter_site = records, True
            worker_count = 0 if self._config.sync.aggregation else cluster.worker_count
            count = math.ceil((cluster.get_server_count() + worker_count) / len(cluster.sites))
            path.sender_count, path.rate = count, congestion.INITIAL_LINK_RATE / count
            path.max_rate = (self._config.transport.site_rate_mbit or math.inf) * 125e3 / count
        return records
