"""The `Network` of one process, as a state machine over plaintext bursts.

The owner repeats: `receive_burst` for each input, `Node.poll`, `poll`, `take_bursts`.
"""

import heapq
import math
from collections.abc import Callable

import numpy as np

from ltps.config import JobConfig
from ltps.events.base import EventSink
from ltps.events.transport import TransportCounters
from ltps.protocol.interfaces import (
    Address,
    ChunkBatch,
    Message,
    Node,
    Peer,
    PeerId,
    Priority,
    Transfer,
)
from ltps.protocol.link.burst import PACKET_OVERHEAD, UNKNOWN_PEER_ID, Burst, Kind, get_row_size
from ltps.protocol.link.congestion import RateController
from ltps.protocol.link.connection import Connection, EndpointState, Path
from ltps.protocol.link.credit import CreditPool
from ltps.protocol.link.frames import (
    MAX_MESSAGE_SIZE,
    ProtocolError,
    Segment,
    Status,
    UnreliableMessage,
    decode_frame,
    decode_message,
    encode,
)
from ltps.protocol.link.scheduler import Scheduler
from ltps.protocol.link.send_queue import ChunkTransfer, SendQueue

STOCK_RECEIVE_CAPACITY = 184
"""Datagrams of 1,500 bytes that a socket holds with Linux's default `net.core.rmem_max`."""
_INITIAL_LOCAL_RATE = 100e6
_INITIAL_INTER_SITE_RATE = 12.5e6
_UNKNOWN_SITE = ""


class Endpoint:
    """Implements `Network`. The cost of a call does not depend on the number of idle peers."""

    def __init__(
        self,
        config: JobConfig,
        peer_id: PeerId,
        events: EventSink,
        receive_capacity: int = STOCK_RECEIVE_CAPACITY,
    ) -> None:
        self.peer_id = peer_id
        self.identity: Peer | None = None
        self.rejected_count = 0
        self._config = config
        transport = config.transport
        credit_pool = CreditPool(receive_capacity, transport.mtu, transport.congestion_control)
        self._shared = EndpointState(events, credit_pool, transport.mtu - PACKET_OVERHEAD)
        self._connections: dict[PeerId, Connection] = {}
        self._removed_addresses: dict[PeerId, Address | None] = {}
        self._paths: dict[str, Path] = {}
        self._timers: list[tuple[float, PeerId]] = []
        self._active_peer_count = 0
        self._discovery_number = 0
        self._sent_count = self._received_count = self._duplicate_count = 0

    def set_identity(self, identity: Peer) -> None:
        is_new_site = self.identity is None or self.identity.site != identity.site
        self.identity = identity
        if is_new_site:
            for site, path in self._paths.items():
                self._configure_path(site, path)

    def add_peer(self, peer: Peer) -> None:
        if peer.peer_id in self._removed_addresses:
            return
        connection = self._connections.get(peer.peer_id)
        if connection is None:
            connection = self._create_connection(peer.peer_id, peer.address)
        connection.peer = peer
        connection.unverified_message = None
        connection.path = self._get_path(peer.site)
        connection.credit_account.scheduler = connection.path.grant_scheduler

    def remove_peer(self, peer_id: PeerId) -> None:
        connection = self._connections.pop(peer_id, None)
        self._removed_addresses.setdefault(peer_id, connection.address if connection else None)
        if connection is not None:
            connection.close()
            if connection.history.received_count:
                self._change_active_peer_count(-1)

    def get_peer(self, peer_id: PeerId) -> Peer | None:
        """Return what `add_peer` was given for `peer_id`, if anything."""
        connection = self._connections.get(peer_id)
        return connection.peer if connection else None

    def get_address(self, peer_id: PeerId) -> Address:
        return self._removed_addresses.get(peer_id) or self._connections[peer_id].address

    def get_chunk_size(self) -> int:
        sizes = (connection.path_mtu.payload_size for connection in self._connections.values())
        return min(sizes, default=self._shared.max_payload_size)

    def send_unreliable(self, destination: PeerId | Address, message: Message) -> None:
        data = encode(message)
        frame = encode(UnreliableMessage(data))
        _check_message_size(message, len(frame), self._shared.max_payload_size)
        if not isinstance(destination, bytes):
            self._discovery_number += 1
            numbers = [self._discovery_number]
            burst = Burst(Kind.DISCOVERY, UNKNOWN_PEER_ID, destination, numbers, [data])
            self._shared.bursts.append(burst)
        elif connection := self._find_connection(destination):
            connection.send_payloads([frame])

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        if connection := self._find_connection(peer_id):
            data = encode(message)
            _check_message_size(message, len(data), MAX_MESSAGE_SIZE)
            connection.get_queue(priority).stream.write_record(data)
            connection.schedule_queue(priority)

    def send_chunks(
        self,
        peer_id: PeerId,
        chunks: ChunkBatch,
        priority: Priority,
        *,
        repair: bool = False,
        on_sent: Callable[[], None] | None = None,
    ) -> Transfer:
        connection = self._find_connection(peer_id)
        queue = connection.get_queue(priority) if connection else SendQueue(priority)
        transfer = ChunkTransfer(queue, chunks, repair, on_sent)
        if connection and len(chunks):
            queue.add_transfer(transfer)
            connection.schedule_queue(priority)
        else:
            self._shared.sent_transfers.append(transfer)
        return transfer

    def receive_burst(self, burst: Burst, node: Node, now: float) -> None:
        """Process authenticated datagrams and pass their messages and chunks to `node`."""
        count = len(burst.packet_numbers)
        self._received_count += count
        connection = self._connections.get(burst.peer_id)
        if connection is None:
            if burst.peer_id in self._removed_addresses:
                return
            connection = self._create_connection(burst.peer_id, burst.address)
        is_discovery = burst.kind == Kind.DISCOVERY
        window = connection.discovery_window if is_discovery else connection.history.window
        previous_largest = window.largest
        indices = window.accept_packets(burst.packet_numbers)
        if len(indices) < count:
            self._duplicate_count += count - len(indices)
            if not indices:
                return
            burst = burst.select_datagrams(indices)
        if not is_discovery:
            is_first_contact = not connection.history.received_count
            connection.record_burst(burst, window.largest - previous_largest, now)
            if is_first_contact:
                self._handle_first_contact(connection, node, now)
        if isinstance(burst.payloads, ChunkBatch):
            connection.consume_credit(window.largest - previous_largest, now)
            node.handle_chunks(burst.peer_id, burst.payloads, now)
        elif is_discovery:
            for payload in burst.payloads:
                self._handle_discovery(connection, payload, node, now)
        else:
            self._handle_frames(connection, burst, burst.payloads, node, now)

    def poll(self, now: float, input_time: float = math.inf) -> float:
        """Run timers, queue what may be sent now and return the time of the next call.

        The result is `now` after an `on_sent` callback, so that the node is polled again.
        Timeouts after `input_time`, when the socket was last read, wait for the next call.
        """
        shared, timers = self._shared, self._timers
        while timers and timers[0][0] <= min(now, input_time):
            time, peer_id = heapq.heappop(timers)
            connection = self._connections.get(peer_id)
            if connection is not None and connection.timer == time:
                connection.timer = math.inf
                connection.handle_timer(now)
        next_time = self._grant_credit(now)
        while True:
            send_time = math.inf
            for path in self._paths.values():
                if path.send_scheduler.has_items():
                    release_time = path.send_scheduler.serve_items(Connection.send_queued, now)
                    send_time = min(send_time, release_time)
            if shared.sent_transfers:
                next_time = now
                transfers, shared.sent_transfers = shared.sent_transfers, []
                for transfer in transfers:
                    transfer.notify_sent()
            elif shared.pending_connections:
                self._flush_connections(now)
            else:
                return min(next_time, send_time, self._get_next_timer())

    def take_bursts(self) -> list[Burst]:
        """Remove and return the bursts to transmit, in order."""
        bursts, self._shared.bursts = self._shared.bursts, []
        for burst in bursts:
            self._sent_count += len(burst.packet_numbers)
        return bursts

    def has_undelivered_messages(self) -> bool:
        return any(map(Connection.has_undelivered_messages, self._connections.values()))

    def collect_counters(self) -> TransportCounters:
        """Return the counters, with zero for those of the socket and the process."""
        paths = {site: path for site, path in self._paths.items() if site != _UNKNOWN_SITE}
        max_rtt, self._shared.max_rtt = self._shared.max_rtt, 0.0
        return TransportCounters(
            sent_datagram_count=self._sent_count,
            received_datagram_count=self._received_count,
            sent_bytes_by_site={site: path.sent_bytes for site, path in paths.items()},
            rejected_datagram_count=self.rejected_count,
            socket_overflow_count=0,
            fault_counts={},
            cpu_s=0.0,
            max_rss_bytes=0,
            duplicate_datagram_count=self._duplicate_count,
            acknowledged_datagrams_by_site={
                site: path.acknowledged_count for site, path in paths.items()
            },
            lost_datagrams_by_site={site: path.lost_count for site, path in paths.items()},
            max_rtt_ms=max_rtt * 1e3,
            rate_limited_s=max(
                (path.send_scheduler.limited_duration for path in paths.values()), default=0.0
            ),
        )

    def _find_connection(self, peer_id: PeerId) -> Connection | None:
        connection = self._connections.get(peer_id)
        if connection is None and peer_id not in self._removed_addresses:
            raise KeyError(f"peer_id {peer_id.hex()} is unknown: add_peer was not called")
        return connection

    def _create_connection(self, peer_id: PeerId, address: Address) -> Connection:
        connection = Connection(self._shared, self._get_path(_UNKNOWN_SITE), peer_id, address)
        self._connections[peer_id] = connection
        return connection

    def _change_active_peer_count(self, change: int) -> None:
        self._active_peer_count += change
        self._shared.credit_pool.set_peer_count(self._active_peer_count)

    def _get_path(self, site: str) -> Path:
        if site not in self._paths:
            mtu = self._config.transport.mtu
            path = Path(Scheduler(_INITIAL_LOCAL_RATE, mtu), Scheduler(_INITIAL_LOCAL_RATE, mtu))
            self._configure_path(site, path)
            self._paths[site] = path
        return self._paths[site]

    def _configure_path(self, site: str, path: Path) -> None:
        path.send_scheduler.is_controlled = self._config.transport.congestion_control
        if self.identity is not None and site not in (self.identity.site, _UNKNOWN_SITE):
            path.send_scheduler.controller = RateController(_INITIAL_INTER_SITE_RATE)
            path.send_scheduler.max_rate = _compute_site_rate_share(self._config)

    def _grant_credit(self, now: float) -> float:
        pool = self._shared.credit_pool
        pool.expire_reservations(now)
        next_time = math.inf
        for path in self._paths.values():
            scheduler = path.grant_scheduler
            if scheduler.has_items():
                scheduler.is_controlled = not pool.allowance
                next_time = min(next_time, scheduler.serve_items(pool.grant_credit, now))
        return min(next_time, pool.get_timer())

    def _flush_connections(self, now: float) -> None:
        connections, self._shared.pending_connections = self._shared.pending_connections, {}
        for connection in connections:
            if not connection.is_closed:
                connection.flush(now)
                self._arm_timer(connection)

    def _arm_timer(self, connection: Connection) -> None:
        time = connection.recovery.get_timer()
        if time < connection.timer:
            connection.timer = time
            heapq.heappush(self._timers, (time, connection.peer_id))

    def _get_next_timer(self) -> float:
        """Return the earliest timer, discarding those that acknowledgments have cancelled."""
        while self._timers:
            time, peer_id = self._timers[0]
            connection = self._connections.get(peer_id)
            if connection is not None and connection.recovery.get_timer() == time:
                return time
            heapq.heappop(self._timers)
            if connection is not None and connection.timer == time:
                connection.timer = math.inf
                self._arm_timer(connection)
        return math.inf

    def _handle_discovery(
        self, connection: Connection, payload: bytes, node: Node, now: float
    ) -> None:
        if connection.history.received_count or connection.peer is not None:
            self._deliver_message(connection, payload, node, now)
        else:
            # The datagram is not bound to this incarnation, so it may be a recording of an
            # earlier run. Only a live sender can answer a status.
            connection.unverified_message = payload
            connection.request_status(True)

    def _handle_first_contact(self, connection: Connection, node: Node, now: float) -> None:
        self._change_active_peer_count(1)
        payload, connection.unverified_message = connection.unverified_message, None
        if payload is not None:
            self._deliver_message(connection, payload, node, now)

    def _handle_frames(
        self, connection: Connection, burst: Burst, payloads: list[bytes], node: Node, now: float
    ) -> None:
        records: list[tuple[bytes | bytearray, bool]] = []
        streams = connection.receive_streams
        segment_count = 0
        for payload in payloads:
            if payload == connection.last_status_payload:
                continue
            try:
                frame = decode_frame(payload)
                if isinstance(frame, Segment):
                    segment_count += 1
                    records += streams[frame.priority].add_segment(frame)
                elif isinstance(frame, Status):
                    connection.handle_status(frame, burst, now)
                    connection.last_status_payload = payload
                    segment_count = 0  # `frame.sent_count` includes the preceding segments.
                    for segment in frame.segments:
                        records += streams[segment.priority].add_segment(segment)
                elif isinstance(frame, UnreliableMessage):
                    records.append((frame.data, False))
            except ProtocolError:
                self.rejected_count += 1
        if segment_count:
            connection.consume_credit(segment_count, now)
        for data, is_chunk in records:
            if is_chunk:
                self._deliver_chunk(connection, data, node, now)
            else:
                self._deliver_message(connection, data, node, now)

    def _deliver_chunk(
        self, connection: Connection, data: bytes | bytearray, node: Node, now: float
    ) -> None:
        if not connection.is_closed:
            payloads = np.zeros((1, get_row_size(len(data))), np.uint8)
            payloads[0, : len(data)] = np.frombuffer(data, np.uint8)
            chunks = ChunkBatch(payloads, np.array([len(data)], np.int32))
            node.handle_chunks(connection.peer_id, chunks, now)

    def _deliver_message(
        self, connection: Connection, data: bytes | bytearray, node: Node, now: float
    ) -> None:
        try:
            message = decode_message(data)
        except ProtocolError:
            self.rejected_count += 1
            return
        if not connection.is_closed:
            node.handle_message(connection.peer_id, message, now)


def _check_message_size(message: Message, size: int, max_size: int) -> None:
    if size > max_size:
        raise ValueError(f"{type(message).__name__} has {size} bytes; the limit is {max_size}")


def _compute_site_rate_share(config: JobConfig) -> float:
    """Return one process's equal share of `transport.site_rate_mbit`, in bytes per second."""
    if config.transport.site_rate_mbit is None:
        return math.inf
    cluster = config.cluster
    sender_count = cluster.shard_count + (0 if config.sync.aggregation else cluster.worker_count)
    return config.transport.site_rate_mbit * 125e3 / math.ceil(sender_count / len(cluster.sites))
