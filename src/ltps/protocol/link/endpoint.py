"""The `Network` of one process, as a state machine over plaintext bursts.

The owner repeats: `receive_burst` for each input, `Node.poll`, `poll`, `take_bursts`.
"""

import heapq
import math
from collections import deque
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
from ltps.protocol.link.connection import Connection
from ltps.protocol.link.credit import INCAST_PEER_COUNT, CreditPool
from ltps.protocol.link.frames import (
    MAX_MESSAGE_SIZE,
    ProtocolError,
    UnreliableMessage,
    decode_message,
    encode,
)
from ltps.protocol.link.scheduler import Scheduler
from ltps.protocol.link.send_queue import ChunkTransfer, SendQueue
from ltps.protocol.link.shared_state import EndpointState, Path
from ltps.protocol.link.transmitter import Transmitter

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
        get_overflow_count: Callable[[], int] = lambda: 0,
    ) -> None:
        self.peer_id = peer_id
        self.identity: Peer | None = None
        self._config = config
        self._get_overflow_count = get_overflow_count
        transport = config.transport
        credit_pool = CreditPool(receive_capacity, transport.mtu, transport.congestion_control)
        process_count = config.cluster.worker_count + config.cluster.get_server_count()
        payload_size = transport.mtu - PACKET_OVERHEAD
        self._shared = EndpointState(events, credit_pool, payload_size, process_count)
        self._connections: dict[PeerId, Connection] = {}
        self._removed_addresses: dict[PeerId, Address | None] = {}
        self._paths: dict[str, Path] = {}
        self._grant_order: deque[Scheduler] = deque()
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
        connection.set_peer(peer, self._get_path(peer.site))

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
        sizes = (transmitter.path_mtu.payload_size for transmitter in self._list_transmitters())
        return min(sizes, default=self._shared.max_payload_size)

    def get_peer_count(self) -> int:
        """Return the number of peers that share this process's receive capacity."""
        return self._shared.credit_pool.peer_count

    def get_receive_counts(self) -> tuple[int, int]:
        return self._received_count, self._get_overflow_count()

    def send_unreliable(self, destination: PeerId | Address, message: Message) -> None:
        data = encode(message)
        frame = encode(UnreliableMessage(data))
        _check_message_size(message, len(frame), self._shared.max_payload_size)
        if not isinstance(destination, bytes):
            self._discovery_number += 1
            numbers = [self._discovery_number]
            burst = Burst(Kind.DISCOVERY, UNKNOWN_PEER_ID, destination, numbers, [data])
            self._shared.bursts.append(burst)
        elif self._find_transmitter(destination):
            self._connections[destination].send_unreliable(frame)

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        if transmitter := self._find_transmitter(peer_id):
            data = encode(message)
            _check_message_size(message, len(data), MAX_MESSAGE_SIZE)
            transmitter.get_queue(priority).stream.write_record(data)
            transmitter.schedule_segments()

    def send_chunks(
        self,
        peer_id: PeerId,
        chunks: ChunkBatch,
        priority: Priority,
        *,
        repair: bool = False,
        on_sent: Callable[[], None] | None = None,
    ) -> Transfer:
        transmitter = self._find_transmitter(peer_id)
        queue = transmitter.get_queue(priority) if transmitter else SendQueue(priority)
        transfer = ChunkTransfer(queue, chunks, repair, on_sent)
        if transmitter and len(chunks):
            queue.add_transfer(transfer)
            transmitter.schedule_queue(priority)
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
            for data, is_chunk in connection.handle_frames(burst, burst.payloads, now):
                deliver = self._deliver_chunk if is_chunk else self._deliver_message
                deliver(connection, data, node, now)

    def poll(self, now: float, input_time: float = math.inf, can_send_data: bool = True) -> float:
        """Run timers, queue what may be sent now and return the time of the next call.

        The result is `now` after an `on_sent` callback, so that the node is polled again.
        Timeouts after `input_time`, when the socket was last read, wait for the next call.
        Without `can_send_data`, only statuses are sent.
        """
        shared, timers = self._shared, self._timers
        input_time = min(now, input_time)
        while timers and timers[0][0] <= input_time:
            time, peer_id = heapq.heappop(timers)
            connection = self._connections.get(peer_id)
            if connection is not None and connection.armed_time == time:
                connection.armed_time = math.inf
                connection.handle_timer(now, input_time)
        next_time = self._grant_credit(now)
        while True:
            send_time = math.inf
            for path in self._paths.values():
                if can_send_data and path.send_scheduler.has_items():
                    release_time = path.send_scheduler.serve_items(Transmitter.send_queued, now)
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

    def has_waiting_senders(self) -> bool:
        """Return whether any peer waits for credit."""
        return any(map(Scheduler.has_items, self._grant_order))

    def has_undelivered_messages(self) -> bool:
        return any(map(Transmitter.has_undelivered_messages, self._list_transmitters()))

    def collect_counters(self) -> TransportCounters:
        """Return the counters, with zero for those of the fault layer and the process."""
        paths = {site: path for site, path in self._paths.items() if site != _UNKNOWN_SITE}
        max_rtt = max([0.0, *self._shared.min_rtts.values()])
        self._shared.min_rtts.clear()
        return TransportCounters(
            sent_datagram_count=self._sent_count,
            received_datagram_count=self._received_count,
            sent_bytes_by_site={site: path.sent_bytes for site, path in paths.items()},
            rejected_datagram_count=self._shared.rejected_count,
            socket_overflow_count=self._get_overflow_count(),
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

    def _list_transmitters(self) -> list[Transmitter]:
        return [connection.transmitter for connection in self._connections.values()]

    def _find_transmitter(self, peer_id: PeerId) -> Transmitter | None:
        connection = self._connections.get(peer_id)
        if connection is None and peer_id not in self._removed_addresses:
            raise KeyError(f"peer_id {peer_id.hex()} is unknown: add_peer was not called")
        return connection.transmitter if connection else None

    def _create_connection(self, peer_id: PeerId, address: Address) -> Connection:
        connection = Connection(self._shared, self._get_path(_UNKNOWN_SITE), peer_id, address)
        self._connections[peer_id] = connection
        self._change_active_peer_count(0)
        return connection

    def _change_active_peer_count(self, change: int) -> None:
        self._active_peer_count += change
        # Peers that have been silent so far count only where they could cause incast.
        known_count = len(self._connections)
        is_incast = known_count > INCAST_PEER_COUNT
        self._shared.credit_pool.set_peer_count(
            known_count if is_incast else self._active_peer_count
        )

    def _get_path(self, site: str) -> Path:
        if site not in self._paths:
            mtu = self._config.transport.mtu
            path = Path(Scheduler(_INITIAL_LOCAL_RATE, mtu), Scheduler(_INITIAL_LOCAL_RATE, mtu))
            self._configure_path(site, path)
            self._paths[site] = path
            self._grant_order.append(path.grant_scheduler)
        return self._paths[site]

    def _configure_path(self, site: str, path: Path) -> None:
        path.send_scheduler.is_controlled = self._config.transport.congestion_control
        if self.identity is not None and site not in (self.identity.site, _UNKNOWN_SITE):
            path.is_inter_site = True
            mtu, sender_count = self._config.transport.mtu, _count_site_link_senders(self._config)
            path.send_scheduler.controller = RateController(
                _INITIAL_INTER_SITE_RATE, mtu, sender_count
            )
            path.grant_scheduler.controller = RateController(2 * _INITIAL_INTER_SITE_RATE, mtu)
            if rate_mbit := self._config.transport.site_rate_mbit:
                path.send_scheduler.max_rate = rate_mbit * 125e3 / sender_count

    def _grant_credit(self, now: float) -> float:
        pool = self._shared.credit_pool
        pool.expire_reservations(now)
        next_time = math.inf
        # Sites take turns at going first, because they share the pool.
        self._grant_order.rotate()
        for scheduler in self._grant_order:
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
        time = connection.get_timer()
        if time < connection.armed_time:
            connection.armed_time = time
            heapq.heappush(self._timers, (time, connection.peer_id))

    def _get_next_timer(self) -> float:
        """Return the earliest timer, discarding those that acknowledgments have cancelled."""
        while self._timers:
            time, peer_id = self._timers[0]
            connection = self._connections.get(peer_id)
            if connection is not None and connection.get_timer() == time:
                return time
            heapq.heappop(self._timers)
            if connection is not None and connection.armed_time == time:
                connection.armed_time = math.inf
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
            connection.transmitter.request_acknowledgment()

    def _handle_first_contact(self, connection: Connection, node: Node, now: float) -> None:
        self._change_active_peer_count(1)
        payload, connection.unverified_message = connection.unverified_message, None
        if payload is not None:
            self._deliver_message(connection, payload, node, now)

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
            self._shared.rejected_count += 1
            return
        if not connection.is_closed:
            node.handle_message(connection.peer_id, message, now)


def _check_message_size(message: Message, size: int, max_size: int) -> None:
    if size > max_size:
        raise ValueError(f"{type(message).__name__} has {size} bytes; the limit is {max_size}")


def _count_site_link_senders(config: JobConfig) -> int:
    cluster = config.cluster
    sender_count = cluster.get_server_count() + (
        0 if config.sync.aggregation else cluster.worker_count
    )
    return math.ceil(sender_count / len(cluster.sites))
