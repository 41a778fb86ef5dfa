"""The sending half of a connection: turns its queues into numbered datagrams, within credit."""

import math
from collections.abc import Callable

from ltps.protocol.interfaces import Address, ChunkBatch, PeerId, Priority
from ltps.protocol.link.burst import PACKET_OVERHEAD, Burst, Kind
from ltps.protocol.link.frames import Segment, encode, encode_padding
from ltps.protocol.link.path_mtu import MIN_PAYLOAD_SIZE, PathMtu
from ltps.protocol.link.rate_ceiling import LossCounter
from ltps.protocol.link.recovery import LossRecovery, SentBurst
from ltps.protocol.link.send_queue import SendQueue
from ltps.protocol.link.shared_state import EndpointState, Path

_CONTROL, _BULK = int(Priority.CONTROL), int(Priority.BULK)
_CHUNK, _FRAME = Kind.CHUNK, Kind.FRAME
_MAX_REPEATED_TAIL_COUNT = 3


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
        self.needs_acknowledgment = False
        """Whether the next status must be ack-eliciting."""
        self.is_feedback_urgent = False
        """Whether repair or rate control waits for the acknowledgment of that status."""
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
        self._request_flush()
        if priority != _CONTROL:  # See `take_control_segments`.
            self.path.send_scheduler.add_item(self, priority)

    def request_acknowledgment(self) -> None:
        self.needs_acknowledgment = self.is_feedback_urgent = True
        self._request_flush()

    def count_backlog(self) -> tuple[int, int]:
        """Return the number of queued datagrams and their highest priority."""
        backlog_count, backlog_priority = 0, _BULK
        for priority, queue in self.queues.items():
            if count := queue.count_datagrams(self.path_mtu.payload_size):
                backlog_count += count
                backlog_priority = min(backlog_priority, priority)
        return backlog_count, backlog_priority

    def has_undelivered_messages(self) -> bool:
        size = self.path_mtu.payload_size
        return any(queue.stream.count_segments(size) for queue in self.queues.values()) or any(
            burst.transfer is None and any(burst.get_pending_items())
            for burst in self.recovery.sent_bursts
        )

    def set_credit_limit(self, limit: int) -> None:
        was_blocked, is_blocked = self.credit_limit <= self.sent_count, limit <= self.sent_count
        self.credit_limit = limit
        if was_blocked != is_blocked:
            for priority, queue in self.queues.items():
                if queue.count_datagrams(self.path_mtu.payload_size):
                    self.schedule_queue(priority)
                    self.needs_acknowledgment |= is_blocked

    def requeue_bursts(self, bursts: list[SentBurst]) -> None:
        for burst in bursts:
            if burst.transfer is not None:
                burst.transfer.queue.requeue_chunks(burst.transfer, burst.get_pending_items())
                self.schedule_queue(burst.transfer.queue.priority)
                continue
            for segments in burst.get_pending_items():
                for segment in segments:
                    self.queues[segment.priority].stream.requeue_segment(segment)
                    self.schedule_queue(segment.priority)
            if self.recovery.is_newest_status(burst):
                self.request_acknowledgment()

    def take_control_segments(self, status_size: int) -> list[Segment]:
        """Take all control data if it fits in a status; otherwise leave it to the scheduler."""
        queue = self.queues.get(_CONTROL)
        payload_size = self.path_mtu.payload_size
        if queue is None or not (count := queue.count_datagrams(payload_size)):
            return []
        # Later probes are small: they have many copies and must pass a path MTU black hole.
        max_size = MIN_PAYLOAD_SIZE if self.recovery.probe_count > 3 else payload_size
        has_transfers = queue.chunk_count or queue.sent_transfers
        if not has_transfers and queue.stream.fits_in(max_size - status_size):
            return queue.stream.take_segments(count, payload_size)
        if self.sent_count < self.credit_limit:
            self.path.send_scheduler.add_item(self, _CONTROL)
        return []

    def send_queued(self, priority: int, max_count: int, now: float) -> int:
        """Send up to `max_count` datagrams of `priority` and return their size on the wire."""
        queue = self.queues.get(priority)
        payload_size = self.path_mtu.payload_size
        max_count = min(max_count, self.credit_limit - self.sent_count)
        if queue is None or max_count <= 0:
            return 0
        self.send_time = now
        self.is_feedback_urgent |= self.path.is_inter_site
        if queue.stream.count_segments(payload_size):
            size = self._send_segments(queue, max_count)
        else:
            size = self._send_chunks(queue, max_count) if queue.chunk_count else 0
        if queue.sent_transfers and not queue.stream.count_segments(payload_size):
            self._shared.sent_transfers += queue.sent_transfers
            queue.sent_transfers.clear()
        if self.sent_count < self.credit_limit and queue.count_datagrams(payload_size):
            self.path.send_scheduler.add_item(self, priority)
        else:
            self.needs_acknowledgment = True
            self._request_flush()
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
        self.path_mtu.record_sent(max(payload_sizes), self.last_number)
        size = sum(payload_sizes) + count * PACKET_OVERHEAD
        self.path.sent_bytes += size
        return size

    def _send_segments(self, queue: SendQueue, max_count: int) -> int:
        segments = queue.stream.take_segments(max_count, self.path_mtu.payload_size)
        copy_count = self._get_tail_copy_count(queue, len(segments))
        size = self.send_payloads(list(map(encode, segments)) * copy_count)
        items = [(segment,) for segment in segments]
        self.recovery.record_burst(SentBurst(self.last_number, items, copy_count))
        self.is_feedback_urgent = True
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
                self.is_feedback_urgent = True
            self.sent_count += len(indices)
            max_count -= len(indices)
        return size

    def _get_tail_copy_count(self, queue: SendQueue, count: int) -> int:
        """Repeat a short tail on a lossy path: losing it would cost a whole round trip."""
        if count > _MAX_REPEATED_TAIL_COUNT or queue.priority == _BULK:
            return 1
        is_tail = not queue.count_datagrams(self.path_mtu.payload_size)
        return 2 if is_tail and self.loss.get_rate() > 0.05 else 1
