"""The `Network` of one process, as a state machine over batches of plaintext datagrams.

A simulator repeats `receive_burst`, `Node.poll`, `poll` and `take_bursts`; a socket runs the same
kernels from `transport.io_kernel`. Python runs only per message, transfer and burst of chunks.
"""

import math
from collections.abc import Callable

import numpy as np

from ltps.config.schema import JobConfig
from ltps.link import state, tables
from ltps.link.burst import (
    MAX_BATCH_SIZE,
    PACKET_OVERHEAD,
    UNKNOWN_PEER_ID,
    Burst,
    BurstBatch,
    Kind,
    count_units,
    get_row_size,
)
from ltps.link.compilation import NULL
from ltps.link.credit import configure_pool
from ltps.link.frames import ACK_IMMEDIATE, FRAME_TYPE_SIZE, TRAILER_SIZE, UNRELIABLE_FRAME
from ltps.link.interfaces import (
    Address,
    ChunkBatch,
    Message,
    Node,
    Peer,
    PeerId,
    Priority,
)
from ltps.link.message_codec import ProtocolError, decode_message, encode_message
from ltps.link.path_mtu import start_probing
from ltps.link.paths import PathTable
from ltps.link.remotes import Remote, SenderCounter
from ltps.link.stream import encode_record
from ltps.link.transfers import TransferTable
from ltps.logs.base import EventSink
from ltps.logs.link_events import (
    PathMtuReduced,
    PeerResponsive,
    PeerUnresponsive,
    TransportCounters,
)

STOCK_RECEIVE_CAPACITY = 184
"""Datagrams of 1,500 bytes that a socket holds with Linux's default `net.core.rmem_max`."""


class Endpoint:
    """Implements `Network`."""

    def __init__(
        self,
        config: JobConfig,
        peer_id: PeerId,
        events: EventSink,
        receive_capacity: int = STOCK_RECEIVE_CAPACITY,
        get_overflow_count: Callable[[], int] = lambda: 0,
        mtu: int | None = None,
    ) -> None:
        """`receive_capacity` is in the units of `count_units`. `mtu` replaces `transport.mtu`."""
        self.peer_id = peer_id
        self._own_label: Peer | None = None
        self.identity: Peer | None = None
        self.destinations: list[tuple[PeerId, Address]] = []
        """By connection index. Indices are never reused."""
        self.peer_count = 0
        """The number of peers that share this process's receive capacity."""
        self.revision = 0
        """Increases with every change of `destinations` or of a result of `get_peer_label`."""
        self.list_flow_backlog: Callable[[], set[PeerId]] = set
        """Returns the peers for which `ltps.flow` has a backlog."""
        self.on_mtu_reduced: Callable[[], None] = lambda: None
        self.has_new_output = False
        """Set by every request to send, and cleared by the socket."""
        self.busy_time = 0.0
        """Set by the socket."""
        self._config = config
        self._events = events
        self._get_overflow_count = get_overflow_count
        self._receive_capacity, self._ring_capacity = receive_capacity, 0
        self._max_payload_size = (mtu or config.transport.mtu) - PACKET_OVERHEAD
        self.tables = tables.LinkTables(self._max_payload_size)
        self._paths = PathTable(config, self.tables)
        self._transfers = TransferTable(self.tables)
        self.input_batch = BurstBatch(self._max_payload_size)
        self.delivery_batch = BurstBatch(self._max_payload_size, 2 * MAX_BATCH_SIZE)
        self.output_batch = BurstBatch(self._max_payload_size)
        self._remotes: list[Remote] = []
        self._indices: dict[PeerId, int] = {}
        self._discovery_indices: dict[Address, int] = {}
        self._removed_addresses: dict[PeerId, Address | None] = {}
        """Never pruned. A second connection to an incarnation would have the same key and start
        again at packet number 1, which reuses nonces and accepts replayed datagrams."""
        self._probed_indices: set[int] = set()
        """The connections with a pending `probe_path`."""
        self._recovered_count = 0
        self._senders = SenderCounter()
        self._close_connection(self._create_connection(UNKNOWN_PEER_ID, ("0.0.0.0", 0)))  # NULL
        self._update_peer_count()

    def set_identity(self, identity: Peer) -> None:
        self.identity = identity
        self.revision += 1
        self._paths.set_local_site(identity.site)

    def set_ring_capacity(self, capacity: int) -> None:
        """Declare that a thread moves up to `capacity` datagrams out of the socket buffer."""
        self._ring_capacity, self.peer_count = capacity, 0
        self._update_peer_count()

    def add_peer(self, peer: Peer) -> None:
        index = self.resolve_source(peer.peer_id, peer.address)
        remote = self._remotes[index]
        if index and remote.peer != peer:
            self._count_peer(remote, -1)
            remote.peer, remote.unverified_message = peer, None
            connection = self.tables.connections[index]
            connection.path_index = self._count_peer(remote, 1)
            connection.is_unverified = False
            self.revision += 1

    def resolve_source(self, peer_id: PeerId, address: Address, is_discovery: bool = False) -> int:
        """Return the index of a peer's connection, which is created if necessary."""
        index = self._indices.get(peer_id, NULL)
        if not index and peer_id not in self._removed_addresses:
            index = self._indices[peer_id] = self._create_connection(peer_id, address)
            self._count_peer(self._remotes[index], 1)
        if index and (remote := self._remotes[index]).is_address_provisional:
            remote.is_address_provisional = is_discovery
            if remote.address != address:
                remote.address, self.destinations[index] = address, (peer_id, address)
                self.revision += 1
        return index

    def remove_peer(self, peer_id: PeerId) -> None:
        index = self._indices.pop(peer_id, NULL)
        remote = self._remotes[index]
        self._removed_addresses.setdefault(peer_id, remote.address if index else None)
        if index:
            self._close_connection(index)
            self._count_peer(remote, -1)

    def get_peer_label(self, peer_id: PeerId) -> Peer | None:
        """Return what is known of the role, index and site of a peer or of this process."""
        if peer_id == self.peer_id:
            return self.identity or self._own_label
        remote = self._remotes[self._indices.get(peer_id, NULL)]
        return remote.peer or remote.label

    def get_address(self, peer_id: PeerId) -> Address:
        return self._removed_addresses.get(peer_id) or self._remotes[self._indices[peer_id]].address

    def set_peer_label(self, label: Peer) -> None:
        if label.peer_id == self.peer_id:
            self._own_label = label
        elif index := self._find_connection(label.peer_id):
            self._remotes[index].label = label
        self.revision += 1

    def probe_path(self, peer_id: PeerId) -> None:
        if index := self._find_connection(peer_id):
            connection = self.tables.connections[index]
            start_probing(connection.path_mtu, self._max_payload_size)
            if connection.path_mtu.is_probing:
                self._probed_indices.add(index)
                state.request_flush(connection)

    def repeat_path_probe(self, peer_id: PeerId) -> None:
        """Probe a path again whose large datagrams get lost. Nothing waits for the result."""
        if index := self._find_connection(peer_id):
            connection = self.tables.connections[index]
            connection.path_mtu.has_probed = connection.path_mtu.is_probing
            start_probing(connection.path_mtu, self._max_payload_size)
            state.request_flush(connection)

    def count_pending_probes(self) -> int:
        return len(self._probed_indices)

    def get_chunk_size(self) -> int:
        paths = self.tables.connections["path_mtu"][list(self._indices.values())]
        sizes = paths["payload_size"][paths["carries_chunks"]]
        return int(sizes.min(initial=self._max_payload_size)) - TRAILER_SIZE

    def get_receive_counts(self) -> tuple[int, int]:
        return int(self.tables.shared.received_count), self._get_overflow_count()

    def get_busy_time(self) -> float:
        return self.busy_time

    def list_backlogged_peers(self) -> set[PeerId]:
        return self.list_flow_backlog() | {
            self._remotes[transfer.connection_index].peer_id
            for transfer in self._transfers.transfers.values()
            if transfer.mode < state.STREAM and transfer.priority != Priority.BULK
        }

    def send_unreliable(self, destination: PeerId | Address, message: Message) -> None:
        data = encode_message(message, self._max_payload_size - FRAME_TYPE_SIZE)
        if not isinstance(destination, bytes):
            self.has_new_output = True
            indices = self._discovery_indices
            if destination not in indices:
                indices[destination] = self._create_connection(UNKNOWN_PEER_ID, destination)
            self._transfers.add_bytes(indices[destination], data, 0, state.DISCOVERY)
        elif index := self._find_connection(destination):
            self._transfers.add_bytes(index, bytes([UNRELIABLE_FRAME]) + data, 0, state.UNRELIABLE)

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        if index := self._find_connection(peer_id):
            data = encode_record(encode_message(message))
            self._transfers.add_bytes(index, data, priority, state.STREAM)

    def send_chunks(
        self,
        peer_id: PeerId,
        chunks: ChunkBatch,
        priority: Priority,
        *,
        repair: bool = False,
        protect: bool = False,
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        index = self._find_connection(peer_id)
        if index and not (remote := self._remotes[index]).was_sent_chunks:
            self._count_peer(remote, -1)
            remote.was_sent_chunks = True
            self._count_peer(remote, 1)
        self._transfers.add_chunks(index, chunks, priority, repair, protect, on_sent)

    def receive_batch(self, node: Node, now: float) -> None:
        """Process the authenticated datagrams of `input_batch`."""
        batch = self.input_batch
        arguments = batch.arrays, self.delivery_batch.arrays, batch.burst_count, now
        self.dispatch_notifications(tables.deliver_batch(self.tables.arrays, arguments), node, now)

    def dispatch_notifications(self, count: int, node: Node, now: float) -> None:
        """Handle what a kernel left for Python, and pass messages and chunks to `node`."""
        batch = self.input_batch
        for kind, index, start, stop, priority, offset in self.tables.list_notifications(count):
            if kind > state.FIRST_CONTACT:
                self._handle_notification(kind, index, start, stop)
                continue
            remote = self._remotes[index]
            if remote.is_closed:
                continue
            if kind <= state.CHUNKS_RECOVERED:
                chunks = self.delivery_batch.get_chunks(start, stop, kind == state.CHUNKS_RECOVERED)
                self._recovered_count += chunks.is_recovered * (stop - start)
                node.handle_chunks(remote.peer_id, chunks, now)
            elif kind == state.SEGMENT_RECEIVED:
                try:
                    records = remote.streams[priority].add_segment(offset, batch.view[start:stop])
                except ProtocolError:
                    self.tables.shared.rejected_count += 1
                    continue
                for data, is_chunk in records:
                    self._deliver_record(remote, data, is_chunk, node, now)
            elif kind == state.FIRST_CONTACT:
                self._handle_first_contact(remote, node, now)
            elif kind == state.MESSAGE_RECEIVED or remote.has_contact or remote.peer:
                self._deliver_record(remote, bytes(batch.view[start:stop]), False, node, now)
            else:
                self._verify_source(index, bytes(batch.view[start:stop]))

    def receive_burst(self, burst: Burst, node: Node, now: float) -> None:
        """`receive_batch` for a simulator."""
        index = self.resolve_source(burst.peer_id, burst.address, burst.kind == Kind.DISCOVERY)
        self.input_batch.load_burst(burst, index)
        self.receive_batch(node, now)

    def notify_empty_transfers(self) -> bool:
        """Call `on_sent` of the transfers that had nothing to send. Return whether any existed."""
        transfers, self._transfers.empty_transfers = self._transfers.empty_transfers, []
        for transfer in transfers:
            transfer.notify_sent()
        return bool(transfers)

    def poll(self, now: float) -> float:
        """For a simulator: run timers, queue what may be sent and return the time of the next call.

        The result is `now` after an `on_sent` callback, so that the node is polled again.
        """
        output, has_called_back = self.output_batch, False
        while True:
            next_time, output.burst_count, count, _, is_due = tables.fill_batch(
                self.tables.arrays, (output.arrays, now, now, 0, 0.0)
            )
            for kind, index, start, stop, _, _ in self.tables.list_notifications(count):
                self._handle_notification(kind, index, start, stop)
            if not self.notify_empty_transfers() and not is_due:
                return now if has_called_back else next_time
            has_called_back = True

    def take_bursts(self) -> list[Burst]:
        """Remove and return the bursts that `poll` queued."""
        output = self.output_batch
        if not output.burst_count:
            return []
        bursts = output.copy_bursts(self.destinations)
        output.burst_count, self.tables.shared.is_output_taken = 0, True
        return bursts

    def has_undelivered_messages(self) -> bool:
        return any(
            transfer.mode == state.STREAM and not self._remotes[transfer.connection_index].is_closed
            for transfer in self._transfers.transfers.values()
        )

    def collect_counters(self) -> TransportCounters:
        """Return the counters, with zero for those of the fault layer and the process."""
        shared, paths = self.tables.shared, self._paths
        min_rtts = self.tables.connections["interval_min_rtt"]
        max_rtt = float(min_rtts.max(initial=0.0, where=min_rtts < math.inf))
        min_rtts[:] = math.inf
        return TransportCounters(
            sent_datagram_count=int(shared.sent_count),
            received_datagram_count=int(shared.received_count),
            sent_bytes_by_site=paths.read_counter("sent_bytes"),
            rejected_datagram_count=int(shared.rejected_count),
            socket_overflow_count=self._get_overflow_count(),
            fault_counts={},
            cpu_s=0.0,
            max_rss_bytes=0,
            duplicate_datagram_count=int(shared.duplicate_count),
            acknowledged_datagrams_by_site=paths.read_counter("acknowledged_count"),
            lost_datagrams_by_site=paths.read_counter("lost_count"),
            recovered_chunk_count=self._recovered_count,
            max_rtt_ms=max_rtt * 1e3,
            rate_limited_s=float(self.tables.paths["send_scheduler"]["limited_duration"].max()),
        )

    def _find_connection(self, peer_id: PeerId) -> int:
        """Return the connection's index, or `NULL` if the peer was removed."""
        self.has_new_output = True
        index = self._indices.get(peer_id, NULL)
        if not index and peer_id not in self._removed_addresses:
            raise KeyError(f"peer_id {peer_id.hex()} is unknown: add_peer was not called")
        return index

    def _create_connection(self, peer_id: PeerId, address: Address) -> int:
        connection, cluster = self.tables.add_connection(), self._config.cluster
        connection.path_mtu.payload_size = self._max_payload_size
        connection.max_peer_count = cluster.worker_count + cluster.get_server_count()
        # The loss rate starts at 5%, so that the first statuses are sent twice.
        connection.loss.packet_count, connection.loss.lost_count = 20, 1
        self._remotes.append(Remote(peer_id, address))
        self.destinations.append((peer_id, address))
        self.revision += 1
        return len(self._remotes) - 1

    def _close_connection(self, index: int) -> None:
        self._remotes[index].is_closed = True
        self._remotes[index].streams.clear()
        self._probed_indices.discard(index)
        tables.close_connection(self.tables.arrays, (index,))

    def _count_peer(self, remote: Remote, change: int) -> int:
        """Call with -1 before `remote` changes, and with 1 after. Return the index of its path."""
        self._senders.count_remote(remote, change)
        path_index = self._paths.find_path(remote.get_site())
        if change > 0 or remote.is_closed:
            self._paths.set_peer_counts(self._senders.get_site_count)
            self._update_peer_count()
        return path_index

    def _update_peer_count(self) -> None:
        count = self._senders.get_sender_count()
        if count != self.peer_count:
            self.peer_count = count
            capacities = (
                self._receive_capacity,
                self._ring_capacity,
                count_units(self._max_payload_size),
            )
            configure_pool(self.tables.shared.pool, *capacities, count)

    def _handle_notification(self, kind: int, index: int, start: int, stop: int) -> None:
        transfers = self._transfers
        if kind == state.TRANSFER_RELEASED:
            transfers.release_transfer(index)
        elif kind == state.TRANSFER_SENT:
            transfers.transfers[index].notify_sent()
        elif kind == state.CHUNKS_OVERSIZED:
            if not self._remotes[transfers.transfers[index].connection_index].is_closed:
                transfers.move_to_stream(index, start, stop)
        elif kind == state.SYMBOLS_EXHAUSTED:
            self.tables.grow_symbols()
        elif kind == state.SPANS_EXHAUSTED:
            self.tables.reserve_spans(index)
        elif kind == state.PATH_PROBED:
            self._probed_indices.discard(index)
        elif kind == state.PEER_UNRESPONSIVE:
            self._events.emit(PeerUnresponsive(self._remotes[index].get_name(), start / 1e3, stop))
        elif kind == state.PEER_RESPONSIVE:
            self._events.emit(PeerResponsive(self._remotes[index].get_name(), start / 1e3, stop))
        else:
            self._events.emit(PathMtuReduced(self._remotes[index].get_name(), start))
            self.on_mtu_reduced()

    def _verify_source(self, index: int, message: bytes) -> None:
        # A discovery datagram is not bound to this incarnation, so it may be a recording of an
        # earlier run. Only a live sender can answer a status.
        self._remotes[index].unverified_message = message
        connection = self.tables.connections[index]
        connection.is_unverified = not connection.history.received_count
        state.request_acknowledgment(connection, ACK_IMMEDIATE)

    def _handle_first_contact(self, remote: Remote, node: Node, now: float) -> None:
        self._count_peer(remote, -1)
        remote.has_contact = True
        self._count_peer(remote, 1)
        data, remote.unverified_message = remote.unverified_message, None
        if data is not None:
            self._deliver_record(remote, data, False, node, now)

    def _deliver_record(
        self, remote: Remote, data: bytes | bytearray, is_chunk: bool, node: Node, now: float
    ) -> None:
        if remote.is_closed:
            return
        if is_chunk:
            payloads = np.zeros((1, get_row_size(len(data))), np.uint8)
            payloads[0, : len(data)] = np.frombuffer(data, np.uint8)
            chunks = ChunkBatch(payloads, np.array([len(data)], np.int32))
            node.handle_chunks(remote.peer_id, chunks, now)
            return
        try:
            message = decode_message(data)
        except ProtocolError:
            self.tables.shared.rejected_count += 1
        else:
            node.handle_message(remote.peer_id, message, now)
