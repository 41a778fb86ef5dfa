"""The sending half of a connection: turns its queues into numbered datagrams, within credit."""

import math
from collections.abc import Callable

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId, Priority
from ltps.protocol.link.burst import PACKET_OVERHEAD, Burst, Kind
from ltps.protocol.link.frames import (
    ACK_DELAYED,
    ACK_IMMEDIATE,
    ACK_IMMEDIATE_AFTER_LOSS,
    ACK_NONE,
    Segment,
    encode,
    encode_padding,
)
from ltps.protocol.link.path_mtu import MIN_PAYLOAD_SIZE, PathMtu
from ltps.protocol.link.rate_ceiling import LossCounter
from ltps.protocol.link.recovery import LossRecovery, SentBurst
from ltps.protocol.link.send_queue import SendQueue
from ltps.protocol.link.shared_state import EndpointState, Path

_BULK = int(Priority.BULK)
_CHUNK, _FRAME = Kind.CHUNK, Kind.FRAME
_MAX_REPEATED_TAIL_COUNT = 3
_LOCAL_FEEDBACK_INTERVAL_S = 0.003


class Transmitter:
    def __init__(
        self,
        shared: EndpointState,
        path: Path,
        peer_id: PeerId,
        address: Address,
        request_flush: Callable[[], None],
    ) -> None:
        self.path = path
        self.recovery = LossRecovery()
        self.path_mtu = PathMtu(shared.max_payload_size)
        self.loss = LossCounter(300)
        """Of both directions. It starts at 5%, so that the first statuses are sent twice."""
        self.loss.add_packets(20, 1)
        self.queues: dict[int, SendQueue] = {}
        self.last_number = 0
        self.sent_count = 0
        self.credit_limit = 0
        self.send_time = -math.inf
        self.ack_request = ACK_NONE
        """For the next status. Any other value makes a status due."""
        self.has_new_segments = False
        self._may_have_backlog = False
        self._shared = shared
        self._peer_id = peer_id
        self._address = address
        self._request_flush = request_flush

    def get_queue(self, priority: int) -> SendQueue:
        if priority not in self.queues:
            self.queues[int(priority)] = SendQueue(int(priority))
        return self.queues[priority]

    def schedule_queue(self, priority: int) -> None:
        """Arrange to send what was added to the queue of `priority`."""
        self._may_have_backlog = True
        self._request_flush()
        if self.sent_count < self.credit_limit:
            self.path.send_scheduler.add_item(self, priority)

    def schedule_segments(self) -> None:
        """Arrange a call of `take_small_segments`, after data was added to a stream."""
        self.has_new_segments = True
        self._request_flush()

    def request_acknowledgment(self, ack_request: int = ACK_IMMEDIATE) -> None:
        if ack_request > self.ack_request:
            self.ack_request = ack_request
            self._request_flush()

    def count_backlog(self) -> tuple[int, int]:
        """Return the number of scheduled datagrams and their highest priority."""
        backlog_count, backlog_priority = 0, _BULK
        if self._may_have_backlog:
            for priority, queue in self.queues.items():
                if queue.chunk_count or queue.stream.has_data:
                    backlog_count += queue.count_datagrams(self.path_mtu.payload_size)
                    backlog_priority = min(backlog_priority, priority)
            self._may_have_backlog = backlog_count > 0
        return backlog_count, backlog_priority

    def has_undelivered_messages(self) -> bool:
        return any(queue.stream.has_data for queue in self.queues.values()) or any(
            burst.transfer is None and any(burst.get_pending_items())
            for burst in self.recovery.sent_bursts
        )

    def set_credit_limit(self, limit: int) -> None:
        was_blocked, is_blocked = self.credit_limit <= self.sent_count, limit <= self.sent_count
        self.credit_limit = limit
        if was_blocked != is_blocked and self._may_have_backlog:
            for priority, queue in self.queues.items():
                if queue.chunk_count or queue.stream.has_data:
                    self.schedule_queue(priority)
                    self.request_acknowledgment(ACK_DELAYED if is_blocked else ACK_NONE)

    def requeue_bursts(self, bursts: list[SentBurst]) -> None:
        for burst in bursts:
            if burst.transfer is not None:
                burst.transfer.queue.requeue_chunks(burst.transfer, burst.get_pending_items())
                self.schedule_queue(burst.transfer.queue.priority)
                continue
            for segments in burst.get_pending_items():
                for segment in segments:
                    self.queues[segment.priority].stream.requeue_segment(segment)
                    self.schedule_segments()
            if self.recovery.is_newest_status(burst):
                self.request_acknowledgment()

    def take_small_segments(self, status_size: int) -> list[Segment]:
        """Empty the streams that fit in a status, and leave the others to the scheduler."""
        self.has_new_segments = False
        payload_size = self.path_mtu.payload_size
        # Later probes are small: they have many copies and must pass a path MTU black hole.
        max_size = MIN_PAYLOAD_SIZE if self.recovery.probe_count > 3 else payload_size
        segments: list[Segment] = []
        for priority in sorted(self.queues):
            queue = self.queues[priority]
            if not queue.stream.has_data:
                continue
            size = status_size + queue.stream.get_encoded_size()
            if size <= max_size and priority != _BULK and not queue.sent_transfers:
                segments += queue.stream.take_segments(max_size, payload_size)
                status_size = size
            else:
                self.schedule_queue(priority)
        return segments

    def send_queued(self, priority: int, max_count: int, now: float) -> int:
        """Send up to `max_count` datagrams of `priority` and return their size on the wire."""
        queue = self.queues.get(priority)
        max_count = min(max_count, self.credit_limit - self.sent_count)
        if queue is None or max_count <= 0:
            return 0
        self.send_time = now
        if queue.stream.has_data:
            size = self._send_segments(queue, max_count)
        else:
            size = self._send_chunks(queue, max_count) if queue.chunk_count else 0
        if queue.sent_transfers and not queue.stream.has_data:
            self._shared.sent_transfers += queue.sent_transfers
            queue.sent_transfers.clear()
        path = self.path
        if self.sent_count < self.credit_limit and (queue.chunk_count or queue.stream.has_data):
            path.send_scheduler.add_item(self, priority)
        elif path.is_inter_site or now > path.feedback_request_time + _LOCAL_FEEDBACK_INTERVAL_S:
            path.feedback_request_time = now  # Rate control needs a recent sample.
            self.request_acknowledgment(ACK_IMMEDIATE)
        else:
            can_repair = any(not burst.is_status for burst in self.recovery.sent_bursts)
            self.request_acknowledgment(ACK_IMMEDIATE_AFTER_LOSS if can_repair else ACK_DELAYED)
        return size

    def send_mtu_probe(self) -> None:
        self.send_payloads([encode_padding(self.path_mtu.probe_size)] * 2)
        self.path_mtu.probe_size = 0
        self.request_acknowledgment()

    def send_payloads(self, payloads: ChunkBatch | list[bytes]) -> int:
        """Send one datagram per payload at once and return their size on the wire."""
        kind = _FRAME if isinstance(payloads, list) else _CHUNK
        count = len(payloads)
        packet_numbers = range(self.last_number + 1, self.last_number + 1 + count)
        self.last_number += count
        burst = Burst(kind, self._peer_id, self._address, packet_numbers, payloads)
        self._shared.bursts.append(burst)
        payload_sizes = burst.get_payload_sizes()
        size = sum(payload_sizes)
        if size > MIN_PAYLOAD_SIZE:
            self.path_mtu.record_sent(max(payload_sizes), self.last_number)
        size += count * PACKET_OVERHEAD
        self.path.sent_bytes += size
        return size

    def _send_segments(self, queue: SendQueue, max_count: int) -> int:
        segments = queue.stream.take_segments(max_count, self.path_mtu.payload_size)
        copy_count = self._get_tail_copy_count(queue, len(segments))
        size = self.send_payloads(list(map(encode, segments)) * copy_count)
        items = [(segment,) for segment in segments]
        self.recovery.record_burst(SentBurst(self.last_number, items, copy_count))
        self.sent_count += len(segments)
        return size

    def _send_chunks(self, queue: SendQueue, max_count: int) -> int:
        payload_size, size = self.path_mtu.payload_size, 0
        while max_count and queue.chunk_count:
            transfer, indices = queue.take_chunks(max_count)
            is_repair = not isinstance(indices, range)
            copy_count = self._get_tail_copy_count(queue, len(indices)) if is_repair else 1
            chunks = transfer.get_chunks(indices, copy_count)
            if chunks.payloads.shape[1] > payload_size and chunks.lengths.max() > payload_size:
                for payload, length in zip(chunks.payloads, chunks.lengths, strict=True):
                    queue.stream.write_record(payload[:length].tobytes(), is_chunk=True)
                return size + self._send_segments(queue, max_count)
            size += self.send_payloads(chunks)
            if transfer.needs_repair:
                burst = SentBurst(self.last_number, indices, copy_count, transfer)
                self.recovery.record_burst(burst)
            self.sent_count += len(indices)
            max_count -= len(indices)
        return size

    def _get_tail_copy_count(self, queue: SendQueue, count: int) -> int:
        """Repeat a short tail on a lossy path: losing it would cost a whole round trip."""
        if count > _MAX_REPEATED_TAIL_COUNT or queue.priority == _BULK:
            return 1
        is_tail = not queue.count_datagrams(self.path_mtu.payload_size)
        return 2 if is_tail and self.loss.get_rate() > 0.05 else 1
