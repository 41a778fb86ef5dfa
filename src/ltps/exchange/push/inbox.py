"""Reassembly and sealing of the gradient messages that one receiver gets.

A message is *ended* when its end marker has arrived and either enough of its chunks have, or
they had time to. A *sealed* message has a receipt and accepts nothing more.
"""

import functools
import heapq
import itertools
import math
from dataclasses import dataclass, field

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.wire.chunk_collector import ChunkCollector
from ltps.exchange.wire.chunks import (
    CHUNK_INDEX,
    ORIGIN_STEP,
    concatenate_chunks,
    read_field,
)
from ltps.exchange.wire.messages import EndMarker, Receipt, RetransmitRequest
from ltps.link.interfaces import ChunkBatch, Peer

SIZE_HISTORY_LENGTH = 16
MAX_REORDER_WINDOW_S = 0.025
REORDER_WINDOW_DECAY = 0.9


@dataclass(eq=False)
class Sender:
    peer: Peer
    first_step: float
    """Infinite until a rejoining worker has joined."""
    is_established: bool
    """False while no step waits for a rejoining worker, because its first message may be late."""
    is_joining: bool = False
    """Whether its next `Join` sets `first_step`."""
    min_step: int = 0
    """Chunks of earlier steps are delayed datagrams for a previous receiver in this process."""
    stop_step: float = math.inf
    last_ended_step: int = -1
    worker_count: int = 1
    """Of a relay's subscription, until an end marker states it."""
    last_marked: "IncomingMessage | None" = None
    recent_chunk_counts: tuple[int, ...] = ()
    """Of its last SIZE_HISTORY_LENGTH messages that had any chunk, newest first."""
    messages: dict[int, "IncomingMessage"] = field(default_factory=dict)
    computing_times: dict[int, float] = field(default_factory=dict)
    """By step: until when it, or one of its workers, counts as computing that step's gradient."""
    silence_time: float = -math.inf
    """When it counts as silent, if it is behind, unless a message or a report arrives first."""

    def is_behind(self, open_step: int) -> bool:
        """Return whether it has yet to deliver the step before `open_step`."""
        return self.last_ended_step < open_step - 1 and self.first_step != open_step

    def get_worker_count(self) -> int:
        return self.last_marked.marker.worker_count if self.last_marked else self.worker_count

    def record_marker(self, message: "IncomingMessage", chunk_count: int) -> None:
        self.last_marked = message
        if chunk_count:
            counts = (chunk_count, *self.recent_chunk_counts)
            self.recent_chunk_counts = counts[:SIZE_HISTORY_LENGTH]

    def get_ended_message(self, step: int) -> "IncomingMessage | None":
        message = self.messages.get(step)
        return message if message and message.is_ended else None

    @functools.cached_property
    def private(self) -> "Sender":
        """The same client, as the sender of private messages."""
        return Sender(self.peer, 0, True)


@dataclass(eq=False)
class IncomingMessage:
    sender: Sender
    step: int
    collector: ChunkCollector = field(default_factory=ChunkCollector)
    marker: EndMarker = field(init=False)
    marker_time: float | None = None
    end_time: float | None = None
    requested_indices: set[int] = field(default_factory=set)
    needs_all_chunks: bool = False
    """A missing chunk could not be carried into a later step."""

    @property
    def is_ended(self) -> bool:
        """A chunk beyond the end marker's count shows that another marker is on its way."""
        return self.end_time is not None and self.collector.stop_index <= self.marker.chunk_count

    @property
    def missing_count(self) -> int:
        return self.marker.chunk_count - self.collector.chunk_count

    def find_unrequested_indices(self) -> list[int]:
        missing = (~self.collector.get_received_mask(self.marker.chunk_count)).nonzero()[0].tolist()
        return [index for index in missing if index not in self.requested_indices]


@dataclass(slots=True)
class SealedMessage:
    peer: Peer
    marker: EndMarker
    batches: list[ChunkBatch]
    accepted_count: int
    lost_count: int
    """Chunks whose first transmission did not arrive."""

    def add_counts(self, private: "SealedMessage") -> None:
        """Count the sender's private message of the same step as a part of this one."""
        chunk_count = self.marker.chunk_count + private.marker.chunk_count
        self.marker = msgspec.structs.replace(self.marker, chunk_count=chunk_count)
        self.accepted_count += private.accepted_count
        self.lost_count += private.lost_count


class Inbox:
    def __init__(self, context: DataContext, shard: int, is_private: bool = False) -> None:
        self._is_private = is_private
        self._context = context
        self._shard = shard
        self.duplicate_count = 0
        self.refused_count = 0
        self._reorder_window_s = 0.0
        self._end_timers: list[tuple[float, int, IncomingMessage]] = []
        self._timer_ids = itertools.count()

    def add_chunks(
        self, sender: Sender, step: int, chunks: ChunkBatch, now: float
    ) -> ChunkBatch | None:
        """Store and return those of `chunks` that are new, unless their message is sealed."""
        if self._is_sealed(sender, step):
            self.refused_count += len(chunks)
            if (last_marked := sender.last_marked) and step == last_marked.step:
                self._collect_chunks(last_marked, chunks, now)
                last_marked.collector.batches = []
            return None
        message = self._get_message(sender, step)
        new_chunks = self._collect_chunks(message, chunks, now)
        self.duplicate_count += len(chunks) - len(new_chunks)
        if message.marker_time is not None and not message.is_ended and not message.missing_count:
            self._schedule_end(message, now)
        return new_chunks

    def _is_sealed(self, sender: Sender, step: int) -> bool:
        """End markers arrive in order, so a step up to the last marked one has had its marker."""
        stop_step = sender.last_marked.step + 1 if sender.last_marked else sender.min_step
        return step < stop_step and step not in sender.messages

    def _get_message(self, sender: Sender, step: int) -> IncomingMessage:
        if step not in sender.messages:
            sender.messages[step] = IncomingMessage(sender, step)
        return sender.messages[step]

    def _collect_chunks(
        self, message: IncomingMessage, chunks: ChunkBatch, now: float
    ) -> ChunkBatch:
        """Widen the reorder window if the end marker overtook any of `chunks`."""
        previous_count = message.collector.first_transmission_count
        new_chunks = message.collector.add_chunks(chunks)
        has_first_transmissions = message.collector.first_transmission_count > previous_count
        if message.marker_time is not None and has_first_transmissions:
            window_s = min(1.25 * (now - message.marker_time), MAX_REORDER_WINDOW_S)
            self._reorder_window_s = max(self._reorder_window_s, window_s)
        return new_chunks

    def add_marker(self, sender: Sender, marker: EndMarker, open_step: int, now: float) -> None:
        """`open_step` is the earliest that the message can join."""
        if self._is_sealed(sender, marker.step):
            return
        message = self._get_message(sender, marker.step)
        if message.marker_time is None:
            sender.record_marker(message, marker.chunk_count)
        message.marker, message.marker_time, message.end_time = marker, now, None
        sync = self._context.config.sync
        message.needs_all_chunks = (
            marker.is_flush
            or marker.step < open_step  # Its sender's next message may be late too.
            or marker.max_age >= sync.staleness_bound
        )
        allowed_count = 0 if message.needs_all_chunks else sync.loss_limit * marker.chunk_count
        is_sufficient = message.missing_count <= allowed_count
        self._schedule_end(message, now if is_sufficient else now + self._reorder_window_s)

    def _schedule_end(self, message: IncomingMessage, time: float) -> None:
        heapq.heappush(self._end_timers, (time, next(self._timer_ids), message))

    def get_timer(self) -> float:
        return self._end_timers[0][0] if self._end_timers else math.inf

    def pop_ended_messages(self, now: float) -> list[IncomingMessage]:
        ended = []
        while self.get_timer() <= now:
            message = heapq.heappop(self._end_timers)[2]
            if message.end_time is not None or message.step not in message.sender.messages:
                continue
            if message.needs_all_chunks and message.missing_count > 0:
                self.request_chunks(message, message.missing_count)
            else:
                message.end_time = now
                ended.append(message)
        return ended

    def request_chunks(self, message: IncomingMessage, chunk_count: int) -> int:
        """Request up to `chunk_count` further missing chunks, and return how many that is."""
        # The sender assigns indices in shuffled order, so the lowest ones are a random sample.
        if indices := message.find_unrequested_indices()[:chunk_count]:
            message.requested_indices.update(indices)
            self._context.outbox.add_message(
                message.sender.peer.peer_id,
                RetransmitRequest(self._shard, message.step, indices, self._is_private),
            )
        return len(indices)

    def seal_message(self, message: IncomingMessage, open_step: int) -> SealedMessage:
        """Accept the chunks that are fresh enough for `open_step`, and send the receipt."""
        context, collector, marker = self._context, message.collector, message.marker
        del message.sender.messages[message.step]
        batches, collector.batches = collector.batches, []
        oldest_step = open_step - context.config.sync.staleness_bound
        missing_indices: list[int] = []
        if message.missing_count or collector.oldest_step < oldest_step:
            is_accepted = collector.get_received_mask(marker.chunk_count)
            if collector.oldest_step < oldest_step:
                chunks = concatenate_chunks(batches)
                is_stale = read_field(chunks, ORIGIN_STEP) < oldest_step
                is_accepted[read_field(chunks, CHUNK_INDEX)[is_stale]] = False
                self.refused_count += int(is_stale.sum())
                batches = [] if is_stale.all() else [chunks[~is_stale]]
            missing_indices = (~is_accepted).nonzero()[0].tolist()
        peer, first_count = message.sender.peer, collector.first_transmission_count
        accepted_count = marker.chunk_count - len(missing_indices)
        repaired_count = max(accepted_count - first_count, 0)
        receipt = Receipt(
            self._shard,
            message.step,
            marker.chunk_count,
            missing_indices,
            repaired_count,
            open_step,
            self._is_private,
        )
        context.outbox.add_message(peer.peer_id, receipt)
        return SealedMessage(
            peer, marker, batches, accepted_count, marker.chunk_count - first_count
        )

    def start_step(self) -> None:
        self.duplicate_count = self.refused_count = 0
        self._reorder_window_s *= REORDER_WINDOW_DECAY
