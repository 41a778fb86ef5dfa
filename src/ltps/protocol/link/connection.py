"""The exchange of statuses between two incarnations. Keys derive from their ids: no handshake.

Liveness invariant: an ack-eliciting status is repeated until one is acknowledged. One is sent
- after the last datagram of a priority or of the credit, which reveals a lost tail;
- when the backlog exceeds the credit;
- when new credit unblocks the peer.
"""

import functools
import math
from collections import defaultdict

from ltps.events.transport import PathMtuReduced, PeerUnresponsive
from ltps.protocol.interfaces import Address, Peer, PeerId
from ltps.protocol.link.burst import PACKET_OVERHEAD, Burst
from ltps.protocol.link.credit import CreditAccount
from ltps.protocol.link.frames import (
    ACK_DELAYED,
    ACK_IMMEDIATE,
    ACK_IMMEDIATE_AFTER_LOSS,
    ACK_NONE,
    MAX_COPY_COUNT,
    STATUS_OVERHEAD,
    Acknowledgment,
    ProtocolError,
    Segment,
    Status,
    UnreliableMessage,
    decode_frame,
    encode,
)
from ltps.protocol.link.receive_history import (
    UNDELAYED_PEER_COUNT,
    ReceiveHistory,
    ReplayWindow,
    convert_timestamp_difference,
)
from ltps.protocol.link.recovery import SentBurst
from ltps.protocol.link.shared_state import EndpointState, Path
from ltps.protocol.link.stream import ReceiveStream, Record
from ltps.protocol.link.transmitter import Transmitter

_FEEDBACK_PACKET_COUNT = 48
_FEEDBACK_INTERVAL_S = 0.0015
_IDLE_TIMEOUT_S = 0.01
# Each status costs CPU time, so a process with many peers delays those that nothing waits for.
_ACK_DELAY_PER_PEER_S = 150e-6
_MAX_ACK_DELAY_S = 0.025
_ACK_TIMER_RESOLUTION_S = 0.004
"""Delayed acknowledgments are due at multiples of this, so that one wake-up sends many."""
_LOSSY_DOUBLING_S = 0.008
_CLEAN_DOUBLING_S = 0.04
_PROBE_DATAGRAM_BUDGET = 640
"""The most copies that all peers of a stalled process send in one round of probes."""
_UNRESPONSIVE_PROBE_COUNT = 6
_UNRESPONSIVE_DURATION_S = 0.1


@functools.lru_cache
def _compute_ack_delay(peer_count: int) -> float:
    excess_count = max(peer_count - UNDELAYED_PEER_COUNT, 0)
    return min(excess_count * _ACK_DELAY_PER_PEER_S, _MAX_ACK_DELAY_S)


class Connection:
    def __init__(self, shared: EndpointState, path: Path, peer_id: PeerId, address: Address):
        self.peer_id = peer_id
        self.address = address
        self.peer: Peer | None = None
        self.is_closed = False
        self.armed_time = math.inf
        """The time of this connection's live entry in the endpoint's timer heap."""
        self.transmitter = Transmitter(shared, path, peer_id, address, self._request_flush)
        self.history = ReceiveHistory()
        self.discovery_window = ReplayWindow()
        self.unverified_message: bytes | None = None
        self._shared = shared
        self._streams: dict[int, ReceiveStream] = defaultdict(ReceiveStream)
        self._account = CreditAccount(path.grant_scheduler, self._request_status)
        self._last_status_payload: bytes | None = None
        self._sent_serial = self._received_serial = 0
        self._acknowledged_largest = self._acknowledged_count = 0
        self._announced_demand = 0
        self._ack_delay = 0.0
        self._max_peer_count = shared.process_count
        self._unanswered_count = 0
        self._feedback_time = self._data_time = self._acknowledged_time = -math.inf
        self._status_due_time = math.inf
        self._requested_copy_count = 0
        self._has_unreported_loss = False

    def set_peer(self, peer: Peer, path: Path) -> None:
        self.peer = peer
        self.unverified_message = None
        self.transmitter.path = path
        self._account.scheduler = path.grant_scheduler

    def close(self) -> None:
        self.is_closed = True
        self.transmitter.queues.clear()
        self._shared.credit_pool.release_account(self._account)

    def get_timer(self) -> float:
        return min(self._status_due_time, self.transmitter.recovery.get_timer())

    def record_burst(self, burst: Burst, advance: int, now: float) -> None:
        """Record new datagrams that raised the largest packet number by `advance`."""
        history, transmitter = self.history, self.transmitter
        self._unanswered_count = 0
        previous_time = history.arrival_time
        history.record_burst(burst, now)
        lost_count = advance - len(burst.packet_numbers)
        transmitter.loss.add_packets(advance, lost_count)
        if lost_count > 0:
            self._has_unreported_loss = True
        account = self._account
        if (
            not self._shared.credit_pool.allowance
            and account.granted_count > account.consumed_count
        ):
            min_rtt = min(transmitter.recovery.min_rtt, transmitter.path.rtt)
            controller = account.scheduler.controller
            send_time = max(previous_time, account.grant_time)
            controller.add_loss_sample(history.peak_queue_delay, advance, lost_count, send_time)
            controller.add_delay_sample(
                history.queue_delay, min(account.grant_time, burst.arrival_time), min_rtt, now
            )

    def consume_credit(self, count: int, now: float) -> None:
        """Account for `count` data datagrams, and send feedback during a long transfer."""
        pool = self._shared.credit_pool
        pool.consume_credit(self._account, count)
        if now - self._data_time > _IDLE_TIMEOUT_S:
            self._feedback_time = now
        self._data_time = now
        max_count = max(pool.allowance * 3 // 4, _FEEDBACK_PACKET_COUNT)
        is_due = (
            self.history.count_unacknowledged_packets() >= max_count
            or now - self._feedback_time >= _FEEDBACK_INTERVAL_S + self._ack_delay / 2
        )
        # Without an allowance, grants are the feedback.
        if (is_due and pool.allowance) or self._account.is_sender_blocked():
            self._request_status()

    def handle_frames(self, burst: Burst, payloads: list[bytes], now: float) -> list[Record]:
        """Return the messages and chunks that `payloads` complete."""
        records: list[Record] = []
        segment_count = 0
        for payload in payloads:
            if payload == self._last_status_payload:
                continue
            try:
                frame = decode_frame(payload)
                if isinstance(frame, Segment):
                    segment_count += 1
                    records += self._streams[frame.priority].add_segment(frame)
                elif isinstance(frame, Status):
                    self._handle_status(frame, burst, now)
                    self._last_status_payload = payload
                    segment_count = 0  # `frame.sent_count` includes the preceding segments.
                    for segment in frame.segments:
                        records += self._streams[segment.priority].add_segment(segment)
                elif isinstance(frame, UnreliableMessage):
                    records.append((frame.data, False))
            except ProtocolError:
                self._shared.rejected_count += 1
        if segment_count:
            self.consume_credit(segment_count, now)
        return records

    def send_unreliable(self, frame: bytes) -> None:
        self.transmitter.send_payloads([frame])
        self._unanswered_count += 1
        # After two unanswered heartbeats, probes find out whether the path still works.
        if self._unanswered_count == 3:
            self.transmitter.request_acknowledgment()

    def handle_timer(self, now: float, input_time: float) -> None:
        """Handle the timeouts up to `input_time`, when the socket was last read."""
        transmitter, recovery = self.transmitter, self.transmitter.recovery
        self._request_flush()
        transmitter.requeue_bursts(recovery.take_lost_bursts(input_time))
        was_unresponsive = self._is_unresponsive()
        statuses = recovery.take_timed_out_statuses(input_time)
        if statuses is None or self.unverified_message is not None:
            return
        transmitter.requeue_bursts(statuses)
        transmitter.request_acknowledgment()
        if self._is_unresponsive() and not was_unresponsive:
            duration_ms = (now - recovery.wait_start_time) * 1e3
            count = transmitter.last_number - self._acknowledged_largest
            self._shared.events.emit(PeerUnresponsive(self._get_name(), duration_ms, count))

    def flush(self, now: float) -> None:
        """Send a status if one is due, with the control messages that fit in it."""
        transmitter = self.transmitter
        if transmitter.path_mtu.probe_size:
            transmitter.send_mtu_probe()
        segments: list[Segment] = []
        if transmitter.has_new_segments:
            status_size = STATUS_OVERHEAD + self.history.get_bitmap_size()
            segments = transmitter.take_small_segments(status_size)
        backlog_count, backlog_priority = transmitter.count_backlog()
        demand = transmitter.sent_count + backlog_count
        needs_credit = False
        if demand != self._announced_demand:
            self._announced_demand = -1
            needs_credit = backlog_count > 0 and demand > transmitter.credit_limit
        if (segments or needs_credit) and not transmitter.ack_request:
            transmitter.ack_request = ACK_DELAYED
        if transmitter.ack_request or now >= self._status_due_time:
            self._send_status(backlog_count, backlog_priority, segments, now)

    def _send_status(
        self, backlog_count: int, backlog_priority: int, segments: list[Segment], now: float
    ) -> None:
        pool, account, transmitter = self._shared.credit_pool, self._account, self.transmitter
        was_blocked = account.is_sender_blocked()
        if self.history.received_count:
            account.advertised_limit = pool.get_limit(account)
        unblocks_sender = was_blocked and not account.is_sender_blocked()
        ack_request = transmitter.ack_request or (ACK_DELAYED if unblocks_sender else ACK_NONE)
        needs_copies = ack_request or self._requested_copy_count
        copy_count = self._choose_copy_count(now) if needs_copies else 1
        self._sent_serial += 1
        status = Status(
            self._sent_serial,
            ack_request,
            copy_count,
            pool.peer_count,
            self.history.build_acknowledgment(pool.peer_count, now),
            account.advertised_limit,
            transmitter.sent_count,
            backlog_count,
            backlog_priority,
            segments,
        )
        first_number = transmitter.last_number + 1
        transmitter.send_payloads([encode(status)] * copy_count)
        if ack_request:
            recovery = transmitter.recovery
            burst = SentBurst(transmitter.last_number, (segments,), copy_count, is_status=True)
            recovery.record_burst(burst)
            ack_delay = 0.0 if ack_request == ACK_IMMEDIATE else self._ack_delay
            recovery.await_status(first_number, ack_delay, transmitter.path.rtt, now)
            transmitter.ack_request = ACK_NONE
            self._announced_demand = transmitter.sent_count + backlog_count
        self._feedback_time, self._status_due_time = now, math.inf
        self._requested_copy_count = 0
        self._has_unreported_loss = False

    def _choose_copy_count(self, now: float) -> int:
        recovery, loss_rate = self.transmitter.recovery, self.transmitter.loss.get_rate()
        count = 1 + (loss_rate > 0.005) + (loss_rate > 0.08)
        if recovery.probe_count:
            # More copies outlast a burst of loss. On a clean path the peer is probably just busy.
            doubling_s = _LOSSY_DOUBLING_S if loss_rate > 0.002 else _CLEAN_DOUBLING_S
            exponent = min((now - recovery.wait_start_time) / doubling_s, MAX_COPY_COUNT)
            max_count = min(_PROBE_DATAGRAM_BUDGET // self._max_peer_count, MAX_COPY_COUNT)
            count = max(count, min(int(2**exponent), max_count))
        return max(count, self._requested_copy_count)

    def _handle_status(self, status: Status, burst: Burst, now: float) -> None:
        acknowledgment = status.acknowledgment
        pool, account = self._shared.credit_pool, self._account
        largest = acknowledgment.largest
        if not acknowledgment.received_count <= largest <= self.transmitter.last_number:
            raise ProtocolError(f"acknowledgment of unsent packet {largest}")
        self._request_flush()
        self._max_peer_count = max(pool.peer_count, status.peer_count)
        self._ack_delay = _compute_ack_delay(self._max_peer_count)
        if status.ack_request:
            self._schedule_acknowledgment(status, burst.arrival_time)
        if status.serial <= self._received_serial:
            return
        self._received_serial = status.serial
        is_idle = (
            status.sent_count
            == account.consumed_count
            == account.reported_count
            == account.demand_count
        )
        if status.backlog_count or not is_idle:
            later_count = self.history.window.largest - max(burst.packet_numbers)
            pool.handle_status(account, status, later_count)
            if account.advertised_limit < min(account.demand_count, pool.get_limit(account)):
                self._status_due_time = now
        if acknowledgment.received_count > self._acknowledged_count:
            self._handle_acknowledgment(acknowledgment, burst, now)
        self.transmitter.set_credit_limit(status.credit_limit)

    def _schedule_acknowledgment(self, status: Status, arrival_time: float) -> None:
        self._requested_copy_count = status.copy_count
        threshold = ACK_IMMEDIATE_AFTER_LOSS if self._has_unreported_loss else ACK_IMMEDIATE
        if status.ack_request >= threshold or not self._ack_delay:
            self._status_due_time = -math.inf
        elif self._status_due_time == math.inf:
            due_time = arrival_time + self._ack_delay
            self._status_due_time = due_time - due_time % _ACK_TIMER_RESOLUTION_S

    def _handle_acknowledgment(
        self, acknowledgment: Acknowledgment, burst: Burst, now: float
    ) -> None:
        transmitter = self.transmitter
        recovery, path = transmitter.recovery, transmitter.path
        rtt = convert_timestamp_difference(acknowledgment.transit_us + burst.transit_us)
        recovery.record_rtt(max(rtt, 0.0))
        path.rtt = recovery.smoothed_rtt
        min_rtts = self._shared.min_rtts
        min_rtts[self.peer_id] = min(rtt, min_rtts.get(self.peer_id, rtt))
        packet_count = max(acknowledgment.largest - self._acknowledged_largest, 0)
        received_count = acknowledgment.received_count - self._acknowledged_count
        lost_count = packet_count - received_count  # Negative after reordering.
        self._acknowledged_largest += packet_count
        self._acknowledged_count += received_count
        path.acknowledged_count += received_count
        path.lost_count += lost_count
        transmitter.loss.add_packets(packet_count, lost_count)
        controller = path.send_scheduler.controller
        # With many peers in the site, acknowledgments of data are enough samples.
        has_data = transmitter.send_time >= self._acknowledged_time or lost_count < 0
        if has_data or path.is_inter_site or not self._ack_delay:
            peak_delay = acknowledgment.peak_queue_delay_us * 1e-6
            controller.add_loss_sample(peak_delay, packet_count, lost_count, transmitter.send_time)
            delay = acknowledgment.queue_delay_us * 1e-6
            send_time = min(transmitter.send_time, burst.arrival_time - rtt)
            controller.add_delay_sample(delay, send_time, recovery.min_rtt, now)
        self._acknowledged_time = burst.arrival_time - rtt - _ACK_TIMER_RESOLUTION_S
        recovery.handle_acknowledgment(acknowledgment, now)
        if lost_bursts := recovery.take_lost_bursts(now):
            transmitter.requeue_bursts(lost_bursts)
        if transmitter.path_mtu.handle_acknowledgment(acknowledgment, now):
            mtu = transmitter.path_mtu.payload_size + PACKET_OVERHEAD
            self._shared.events.emit(PathMtuReduced(self._get_name(), mtu))

    def _request_flush(self) -> None:
        self._shared.pending_connections[self] = None

    def _request_status(self) -> None:
        self._status_due_time = -math.inf
        self._request_flush()

    def _is_unresponsive(self) -> bool:
        recovery = self.transmitter.recovery
        return (
            recovery.probe_count >= _UNRESPONSIVE_PROBE_COUNT
            and recovery.last_probe_time - recovery.wait_start_time >= _UNRESPONSIVE_DURATION_S
        )

    def _get_name(self) -> str:
        return self.peer.name if self.peer else f"{self.address[0]}:{self.address[1]}"
