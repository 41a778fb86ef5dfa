"""The state that two incarnations share. There is no handshake: keys derive from both ids.

Liveness invariant: after the last datagram of a priority, after the last datagram that credit
allows, and whenever a backlog exceeds the credit, an ack-eliciting status follows, and it is
repeated until one is acknowledged. Its acknowledgment reveals lost tails and renews the credit.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from ltps.events.base import EventSink
from ltps.events.transport import PathMtuReduced, PeerUnresponsive
from ltps.protocol.interfaces import Address, ChunkBatch, Peer, PeerId, Priority
from ltps.protocol.link.burst import PACKET_OVERHEAD, Burst, Kind
from ltps.protocol.link.congestion import LossCounter
from ltps.protocol.link.credit import CreditAccount, CreditPool
from ltps.protocol.link.frames import (
    STATUS_OVERHEAD,
    Acknowledgment,
    ProtocolError,
    Segment,
    Status,
    encode,
    encode_padding,
)
from ltps.protocol.link.path_mtu import MIN_PAYLOAD_SIZE, PathMtu
from ltps.protocol.link.receive_history import (
    ReceiveHistory,
    ReplayWindow,
    convert_timestamp_difference,
)
from ltps.protocol.link.recovery import LossRecovery, SentBurst
from ltps.protocol.link.scheduler import Scheduler
from ltps.protocol.link.send_queue import ChunkTransfer, SendQueue
from ltps.protocol.link.stream import ReceiveStream

_CONTROL = int(Priority.CONTROL)
_ACKNOWLEDGMENT_PACKET_COUNT = 32
_ACKNOWLEDGMENT_INTERVAL_S = 0.0015
_MAX_REPEATED_TAIL_COUNT = 3
_UNRESPONSIVE_PROBE_COUNT = 6
_UNRESPONSIVE_DURATION_S = 0.1


@dataclass(eq=False)
class Path:
    """What the connections to one site share."""

    send_scheduler: "Scheduler[Connection]"
    grant_scheduler: Scheduler[CreditAccount]
    sent_bytes: int = 0
    acknowledged_count: int = 0
    lost_count: int = 0


@dataclass
class EndpointState:
    """What all connections of an endpoint share."""

    events: EventSink
    credit_pool: CreditPool
    max_payload_size: int
    bursts: list[Burst] = field(default_factory=list)
    pending_connections: "dict[Connection, None]" = field(default_factory=dict)
    """Connections that may have a status to send or a new timer."""
    sent_transfers: list[ChunkTransfer] = field(default_factory=list)
    max_rtt: float = 0.0


class Connection:
    def __init__(self, shared: EndpointState, path: Path, peer_id: PeerId, address: Address):
        self.peer_id = peer_id
        self.address = address
        self.peer: Peer | None = None
        self.path = path
        self.is_closed = False
        self.timer = math.inf
        """The time of this connection's live entry in the endpoint's timer heap."""
        self._shared = shared

        self.history = ReceiveHistory()
        self.discovery_window = ReplayWindow()
        self.unverified_message: bytes | None = None
        self.receive_streams: defaultdict[int, ReceiveStream] = defaultdict(ReceiveStream)
        self.credit_account = CreditAccount(path.grant_scheduler, self.request_status)
        self.last_status_payload: bytes | None = None
        self._received_serial = 0

        self.recovery = LossRecovery()
        self.path_mtu = PathMtu(shared.max_payload_size)
        self._queues: dict[int, SendQueue] = {}
        self._last_number = 0
        self._sent_count = 0
        self._credit_limit = 0
        self._announced_demand = 0
        self._loss = LossCounter(300)
        self._acknowledged_largest = 0
        self._acknowledged_count = 0

        self._serial = 0
        self._status_time = -math.inf
        self._needs_status = False
        self._needs_acknowledgment = False
        self._needs_copies = False

    def get_name(self) -> str:
        return self.peer.name if self.peer else f"{self.address[0]}:{self.address[1]}"

    def get_queue(self, priority: int) -> SendQueue:
        if priority not in self._queues:
            self._queues[priority] = SendQueue(int(priority))
        return self._queues[priority]

    def schedule_queue(self, priority: int) -> None:
        """Arrange to send what was added to the queue of `priority`."""
        self._shared.pending_connections[self] = None
        if priority != _CONTROL:  # `flush` decides whether control data fits in a status.
            self.path.send_scheduler.add_item(self, priority)

    def close(self) -> None:
        self.is_closed = True
        self._queues.clear()
        self._shared.credit_pool.release_account(self.credit_account)

    def has_undelivered_messages(self) -> bool:
        size = self.path_mtu.payload_size
        return any(queue.stream.count_segments(size) for queue in self._queues.values()) or any(
            burst.transfer is None and any(burst.get_pending_items())
            for burst in self.recovery.sent_bursts
        )

    def request_status(self, is_ack_eliciting: bool) -> None:
        self._needs_status = True
        self._needs_acknowledgment |= is_ack_eliciting
        self._shared.pending_connections[self] = None

    def record_burst(self, burst: Burst, advance: int, now: float) -> None:
        """Record new datagrams that raised the largest packet number by `advance`."""
        history = self.history
        history.record_burst(burst)
        lost_count = advance - len(burst.packet_numbers)
        self._loss.add_packets(advance, lost_count)
        if not self._shared.credit_pool.allowance:
            min_rtt = min(self.recovery.min_rtt, self.recovery.smoothed_rtt)
            controller = self.path.grant_scheduler.controller
            controller.add_sample(history.queue_delay, advance, lost_count, min_rtt, now)

    def consume_credit(self, count: int, now: float) -> None:
        self._shared.credit_pool.consume_credit(self.credit_account, count)
        if (
            self.history.count_unacknowledged_packets() >= _ACKNOWLEDGMENT_PACKET_COUNT
            or now - self._status_time >= _ACKNOWLEDGMENT_INTERVAL_S
        ):
            self.request_status(False)

    def handle_status(self, status: Status, burst: Burst, now: float) -> None:
        acknowledgment = status.acknowledgment
        if not acknowledgment.received_count <= acknowledgment.largest <= self._last_number:
            raise ProtocolError(f"acknowledgment of unsent packet {acknowledgment.largest}")
        self._shared.pending_connections[self] = None
        if status.is_ack_eliciting:
            self._needs_status = self._needs_copies = True
        if status.serial <= self._received_serial:
            return
        self._received_serial = status.serial
        later_count = self.history.window.largest - max(burst.packet_numbers)
        self._shared.credit_pool.handle_status(self.credit_account, status, later_count)
        if acknowledgment.received_count > self._acknowledged_count:
            self._handle_acknowledgment(acknowledgment, burst.transit_us, now)
        was_blocked = self._credit_limit <= self._sent_count
        self._credit_limit = status.credit_limit
        for priority, queue in self._queues.items():
            is_blocked = self._credit_limit <= self._sent_count
            if was_blocked != is_blocked and queue.count_datagrams(self.path_mtu.payload_size):
                self.schedule_queue(priority)
                self._needs_acknowledgment |= is_blocked

    def _handle_acknowledgment(
        self, acknowledgment: Acknowledgment, transit_us: int, now: float
    ) -> None:
        recovery, path = self.recovery, self.path
        rtt = convert_timestamp_difference(acknowledgment.transit_us + transit_us)
        recovery.record_rtt(max(rtt, 0.0))
        self._shared.max_rtt = max(self._shared.max_rtt, recovery.smoothed_rtt)
        packet_count = max(acknowledgment.largest - self._acknowledged_largest, 0)
        received_count = acknowledgment.received_count - self._acknowledged_count
        lost_count = packet_count - received_count  # Negative after reordering.
        self._acknowledged_largest += packet_count
        self._acknowledged_count += received_count
        path.acknowledged_count += received_count
        path.lost_count += lost_count
        self._loss.add_packets(packet_count, lost_count)
        path.send_scheduler.controller.add_sample(
            acknowledgment.queue_delay_us * 1e-6, packet_count, lost_count, recovery.min_rtt, now
        )
        recovery.handle_acknowledgment(acknowledgment, now)
        self._requeue_bursts(recovery.take_lost_bursts(now))
        if self.path_mtu.handle_acknowledgment(acknowledgment, now):
            mtu = self.path_mtu.payload_size + PACKET_OVERHEAD
            self._shared.events.emit(PathMtuReduced(self.get_name(), mtu))

    def handle_timer(self, now: float) -> None:
        recovery = self.recovery
        self._shared.pending_connections[self] = None
        self._requeue_bursts(recovery.take_lost_bursts(now))
        was_unresponsive = self._is_unresponsive(recovery.last_probe_time)
        statuses = recovery.take_timed_out_statuses(now)
        if statuses is None or self.unverified_message is not None:
            return
        self._requeue_bursts(statuses)
        self.request_status(True)
        if self._is_unresponsive(now) and not was_unresponsive:
            duration_ms = (now - recovery.wait_start_time) * 1e3
            self._shared.events.emit(PeerUnresponsive(self.get_name(), duration_ms))

    def _is_unresponsive(self, time: float) -> bool:
        return (
            self.recovery.probe_count >= _UNRESPONSIVE_PROBE_COUNT
            and time - self.recovery.wait_start_time >= _UNRESPONSIVE_DURATION_S
        )

    def _requeue_bursts(self, bursts: list[SentBurst]) -> None:
        for burst in bursts:
            if burst.transfer is not None:
                burst.transfer.queue.requeue_chunks(burst.transfer, burst.get_pending_items())
                self.schedule_queue(burst.transfer.queue.priority)
                continue
            for segments in burst.get_pending_items():
                for segment in segments:
                    self._queues[segment.priority].stream.requeue_segment(segment)
                    self.schedule_queue(segment.priority)
            if self.recovery.is_newest_status(burst):
                self.request_status(True)

    def send_queued(self, priority: int, max_count: int) -> int:
        """Send up to `max_count` datagrams of `priority` and return their size on the wire."""
        queue = self._queues.get(priority)
        payload_size = self.path_mtu.payload_size
        max_count = min(max_count, self._credit_limit - self._sent_count)
        if queue is None or max_count <= 0:
            return 0
        if queue.stream.count_segments(payload_size):
            size = self._send_segments(queue, max_count)
        else:
            size = self._send_chunks(queue, max_count) if queue.chunk_count else 0
        if queue.sent_transfers and not queue.stream.count_segments(payload_size):
            self._shared.sent_transfers += queue.sent_transfers
            queue.sent_transfers.clear()
        if self._sent_count < self._credit_limit and queue.count_datagrams(payload_size):
            self.path.send_scheduler.add_item(self, priority)
        else:
            self.request_status(True)
        return size

    def _send_segments(self, queue: SendQueue, max_count: int) -> int:
        segments = queue.stream.take_segments(max_count, self.path_mtu.payload_size)
        copy_count = self._get_tail_copy_count(queue, len(segments))
        size = self.send_payloads(list(map(encode, segments)) * copy_count)
        items = [(segment,) for segment in segments]
        self.recovery.record_burst(SentBurst(self._last_number, items, copy_count))
        self._sent_count += len(segments)
        return size

    def _send_chunks(self, queue: SendQueue, max_count: int) -> int:
        transfer, indices = queue.take_chunks(max_count)
        is_repair = not isinstance(indices, range)
        copy_count = self._get_tail_copy_count(queue, len(indices)) if is_repair else 1
        chunks = transfer.get_chunks(indices, copy_count)
        payload_size = self.path_mtu.payload_size
        if chunks.payloads.shape[1] > payload_size and chunks.lengths.max() > payload_size:
            for payload, length in zip(chunks.payloads, chunks.lengths, strict=True):
                queue.stream.write_record(payload[:length].tobytes(), is_chunk=True)
            return self._send_segments(queue, max_count)
        size = self.send_payloads(chunks)
        if transfer.needs_repair:
            self.recovery.record_burst(SentBurst(self._last_number, indices, copy_count, transfer))
        self._sent_count += len(indices)
        return size

    def send_payloads(self, payloads: ChunkBatch | list[bytes]) -> int:
        """Send one datagram per payload at once and return their size on the wire."""
        kind = Kind.CHUNK if isinstance(payloads, ChunkBatch) else Kind.FRAME
        count = len(payloads)
        packet_numbers = range(self._last_number + 1, self._last_number + 1 + count)
        self._last_number += count
        burst = Burst(kind, self.peer_id, self.address, packet_numbers, payloads)
        self._shared.bursts.append(burst)
        payload_sizes = burst.get_payload_sizes()
        self.path_mtu.record_sent(max(payload_sizes), self._last_number)
        size = sum(payload_sizes) + count * PACKET_OVERHEAD
        self.path.sent_bytes += size
        return size

    def _get_tail_copy_count(self, queue: SendQueue, count: int) -> int:
        """Repeat a short tail on a lossy path: losing it would cost a whole round trip."""
        if count > _MAX_REPEATED_TAIL_COUNT or queue.priority == Priority.BULK:
            return 1
        is_tail = not queue.count_datagrams(self.path_mtu.payload_size)
        return 2 if is_tail and self._loss.get_rate() > 0.05 else 1

    def flush(self, now: float) -> None:
        """Send a status if one is due, with the control messages that fit in it."""
        if self.path_mtu.probe_size:
            self.send_payloads([encode_padding(self.path_mtu.probe_size)] * 2)
            self.path_mtu.probe_size = 0
            self._needs_acknowledgment = True
        segments = self._take_control_segments()
        backlog_count, backlog_priority = 0, int(Priority.BULK)
        for priority, queue in self._queues.items():
            if count := queue.count_datagrams(self.path_mtu.payload_size):
                backlog_count += count
                backlog_priority = min(backlog_priority, priority)
        demand = self._sent_count + backlog_count
        if demand != self._announced_demand:
            self._announced_demand = -1
            self._needs_acknowledgment |= backlog_count > 0 and demand > self._credit_limit
        if segments or self._needs_acknowledgment:
            self._announced_demand = demand
            self._send_status(True, backlog_count, backlog_priority, segments, now)
        elif self._needs_status:
            self._send_status(False, backlog_count, backlog_priority, segments, now)

    def _take_control_segments(self) -> list[Segment]:
        """Take all control data if it fits in a status; otherwise leave it to the scheduler."""
        queue = self._queues.get(_CONTROL)
        payload_size = self.path_mtu.payload_size
        if queue is None or not (count := queue.count_datagrams(payload_size)):
            return []
        # Repeated probes are small, so that they pass a path MTU black hole.
        status_size = MIN_PAYLOAD_SIZE if self.recovery.probe_count > 2 else payload_size
        free_size = status_size - STATUS_OVERHEAD - self.history.get_bitmap_size()
        if not (queue.chunk_count or queue.sent_transfers) and queue.stream.fits_in(free_size):
            return queue.stream.take_segments(count, payload_size)
        if self._sent_count < self._credit_limit:
            self.path.send_scheduler.add_item(self, _CONTROL)
        return []

    def _send_status(
        self,
        is_ack_eliciting: bool,
        backlog_count: int,
        backlog_priority: int,
        segments: list[Segment],
        now: float,
    ) -> None:
        self._serial += 1
        status = Status(
            self._serial,
            is_ack_eliciting,
            self.history.build_acknowledgment(now),
            self._shared.credit_pool.get_limit(self.credit_account),
            self._sent_count,
            backlog_count,
            backlog_priority,
            segments,
        )
        copy_count = 1
        if is_ack_eliciting or self._needs_copies:
            loss_rate = self._loss.get_rate()
            copy_count += (loss_rate > 0.005 or not self._acknowledged_count) + (loss_rate > 0.08)
        self.send_payloads([encode(status)] * copy_count)
        if is_ack_eliciting:
            items: Sequence[list[Segment]] = (segments,)
            self.recovery.record_burst(SentBurst(self._last_number, items, copy_count, None, True))
            self.recovery.start_probe_timer(self._last_number - copy_count + 1, now)
        self._status_time = now
        self._needs_status = self._needs_acknowledgment = self._needs_copies = False
