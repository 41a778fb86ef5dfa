"""Reassembly and sealing of the gradient messages that one receiver gets.

A message is *ended* when its end marker has arrived and either enough of its chunks have, or
they had time to. The missing chunks of a critical one are requested at once. A *sealed* message
has a receipt and accepts nothing more.
"""

import heapq
import itertools
import math
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.wire.chunk_collector import ChunkCollector
from ltps.exchange.wire.chunks import (
    CHUNK_INDEX,
    ORIGIN_STEP,
    Stage,
    concatenate_chunks,
    count_carried_chunks,
    read_field,
)
from ltps.exchange.wire.messages import EndMarker, Receipt, RetransmitRequest
from ltps.link.interfaces import ChunkBatch, Peer
from ltps.logs.exchange_events import Hop

SIZE_HISTORY_LENGTH = 16
MAX_REORDER_WINDOW_S = 0.025
REORDER_WINDOW_DECAY = 0.9


def list_sent_stages(marker: EndMarker, hop: Hop) -> list[Stage]:
    """Return the later stages with a message to `hop`. A relay gets private rows in the first."""
    return [stage for stage in marker.later_stages if (hop, stage) != ("relay", Stage.PRIVATE)]


@dataclass(eq=False)
class MessageStream:
    """One sender's messages for one stage."""

    messages: dict[int, "IncomingMessage"] = field(default_factory=dict)
    """The unsealed ones, by step."""
    min_step: int = 0
    """Chunks of earlier steps are delayed datagrams for a previous receiver in this process."""
    last_marked: "IncomingMessage | None" = None
    recent_chunk_counts: tuple[int, ...] = ()
    """The own chunks of its last SIZE_HISTORY_LENGTH messages that had any, newest first."""

    def is_sealed(self, step: int) -> bool:
        """End markers arrive in order, so a step up to the last marked one has had its marker."""
        stop_step = self.last_marked.step + 1 if self.last_marked else self.min_step
        return step < stop_step and step not in self.messages

    def record_marker(self, message: "IncomingMessage", chunk_count: int) -> None:
        if (previous := self.last_marked) and previous.reported_lost_count is not None:
            overstated_count = previous.reported_lost_count - previous.unreceived_count
            message.reordered_count = previous.reordered_count + overstated_count
        self.last_marked = message
        if chunk_count:
            counts = (chunk_count, *self.recent_chunk_counts)
            self.recent_chunk_counts = counts[:SIZE_HISTORY_LENGTH]


@dataclass(eq=False)
class Sender:
    peer: Peer
    first_step: float
    """Infinite until a rejoining worker has subscribed."""
    is_established: bool
    """False until a rejoining worker has pushed its first gradient."""
    is_joining: bool = False
    """Whether its next `Join` sets `first_step`."""
    stop_step: float = math.inf
    last_ended_step: int = -1
    """Of a first stage."""
    accepted_stop_step: int = 0
    """Follows the last step of which a sealed message had a chunk."""
    worker_count: int = 1
    """Of a relay's subscription, until an end marker states it."""
    min_worker_count: int = 0
    """Of a relay that workers have joined, until an end marker includes them."""
    streams: dict[Stage, MessageStream] = field(
        default_factory=lambda: {stage: MessageStream() for stage in Stage}
    )
    residual_counts: Counter[int] = field(default_factory=Counter)
    """Of a worker, by origin step: the missing chunks that no sealed message has carried since."""

    def record_residual(self, message: "IncomingMessage", received: list[ChunkBatch]) -> None:
        """Call this when `message` is sealed."""
        carried = Counter(message.marker.carried_chunk_counts)
        self.residual_counts -= carried
        if message.missing_count:
            missing = carried - count_carried_chunks(received if carried else [], message.step)
            missing[message.step] = message.missing_count - missing.total()
            self.residual_counts += missing

    def find_oldest_undelivered_step(self, open_step: int, hop: Hop) -> float:
        """Return a lower bound on the origin steps of what it has yet to deliver to `hop`.

        Return infinity if it needs a version after `open_step` to deliver anything more.
        """
        steps: list[float] = [
            message.oldest_step
            for stream in self.streams.values()
            for message in stream.messages.values()
            if (message.step, message.stage) <= (open_step, Stage.FIRST)
            and message.marker_time is not None
            and not message.is_ended
        ]
        last = self.streams[Stage.FIRST].last_marked
        next_step = max(self.first_step, last.step + 1 if last else 0)
        has_next_message = next_step <= open_step and next_step < self.stop_step
        if last is None:  # It may hold gradients of any age from its previous route.
            return -math.inf if has_next_message else math.inf
        parts = self._list_last_messages(last, hop)
        if len(parts) <= len(list_sent_stages(last.marker, hop)) and last.step < open_step:
            steps.append(last.step)
        if has_next_message:
            steps += [next_step, *(item.oldest_step for item in parts if item.has_residual)]
            marker = [item.marker for item in parts if item.stage != Stage.PRIVATE][-1]
            if marker.oldest_absent_step is not None:
                steps.append(marker.oldest_absent_step)
        return min(steps, default=math.inf)

    def find_incomplete_steps(self, hop: Hop) -> tuple[float, set[int]]:
        """Return the step from which `hop` lacks part of each gradient, and earlier such ones."""
        if (last := self.streams[Stage.FIRST].last_marked) is None:
            return self.first_step, set()
        parts = self._list_last_messages(last, hop)
        first_step = last.step + (len(parts) > len(list_sent_stages(last.marker, hop)))
        steps = set(self.residual_counts)
        for stream in self.streams.values():
            for message in stream.messages.values():
                steps.add(message.step)
                if message.marker_time is not None:
                    steps.update(message.marker.carried_chunk_counts)
        return first_step, {step for step in steps if step < first_step}

    def _list_last_messages(self, first: "IncomingMessage", hop: Hop) -> list["IncomingMessage"]:
        """Return `first`, and the messages that it announces whose markers have arrived."""
        later = [self.streams[stage].last_marked for stage in list_sent_stages(first.marker, hop)]
        return [first, *(item for item in later if item and item.step == first.step)]

    def get_worker_count(self) -> int:
        last_marked = self.streams[Stage.FIRST].last_marked
        if last_marked is None:
            return self.worker_count
        return max(last_marked.marker.worker_count, min(self.min_worker_count, self.worker_count))

    def get_ended_message(self, step: int, stage: Stage = Stage.FIRST) -> "IncomingMessage | None":
        message = self.streams[stage].messages.get(step)
        return message if message and message.is_ended else None


@dataclass(eq=False)
class IncomingMessage:
    sender: Sender
    step: int
    stage: Stage = Stage.FIRST
    collector: ChunkCollector = field(default_factory=ChunkCollector)
    marker: EndMarker = field(init=False)
    marker_time: float | None = None
    end_time: float | None = None
    requested_indices: set[int] = field(default_factory=set)
    needs_all_chunks: bool = False
    """A missing chunk could not be carried into a later step."""
    has_residual: bool = False
    """Whether it was sealed with missing chunks, which the sender's next message will carry."""
    reported_lost_count: int | None = None
    """`lost_count` when it was sealed."""
    reordered_count: int = 0
    """The chunks of its sender's earlier messages that were reported as lost, and then arrived."""

    @property
    def unreceived_count(self) -> int:
        """The chunks whose first transmission has not arrived."""
        return self.marker.chunk_count - self.collector.first_transmission_count

    @property
    def lost_count(self) -> int:
        """Parity can overtake a chunk and close its step, so the next message corrects this."""
        return max(self.unreceived_count - self.reordered_count, self.missing_count)

    @property
    def oldest_step(self) -> int:
        """The lowest origin step of its chunks."""
        return self.step - self.marker.max_age

    @property
    def is_ended(self) -> bool:
        """A chunk beyond the end marker's count shows that another marker is on its way."""
        return self.end_time is not None and self.collector.stop_index <= self.marker.chunk_count

    @property
    def is_pending(self) -> bool:
        """False once it is sealed, or its sender is removed."""
        return self.sender.streams[self.stage].messages.get(self.step) is self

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

    def add_counts(self, later: "SealedMessage") -> None:
        """Count the sender's message for a later stage of the same step as a part of this one."""
        chunk_count = self.marker.chunk_count + later.marker.chunk_count
        self.marker = msgspec.structs.replace(self.marker, chunk_count=chunk_count)
        self.accepted_count += later.accepted_count
        self.lost_count += later.lost_count


class Inbox:
    def __init__(self, context: DataContext, shard: int) -> None:
        self._context = context
        self._shard = shard
        self.duplicate_count = 0
        self.refused_count = 0
        self._reorder_window_s = 0.0
        self._end_timers: list[tuple[float, int, IncomingMessage]] = []
        self._timer_ids = itertools.count()

    def add_chunks(
        self, sender: Sender, step: int, stage: Stage, chunks: ChunkBatch, now: float
    ) -> ChunkBatch | None:
        """Store and return those of `chunks` that are new, unless their message is sealed."""
        if (message := self._get_message(sender, step, stage)) is None:
            self.refused_count += len(chunks)
            if (last_marked := sender.streams[stage].last_marked) and step == last_marked.step:
                self._collect_chunks(last_marked, chunks, now)
                last_marked.collector.batches = []
            return None
        new_chunks = self._collect_chunks(message, chunks, now)
        self.duplicate_count += len(chunks) - len(new_chunks)
        if message.marker_time is not None and not message.is_ended and not message.missing_count:
            self._schedule_end(message, now)
        return new_chunks

    def _get_message(self, sender: Sender, step: int, stage: Stage) -> IncomingMessage | None:
        """Return None if the message is sealed."""
        stream = sender.streams[stage]
        if step not in stream.messages and not stream.is_sealed(step):
            stream.messages[step] = IncomingMessage(sender, step, stage)
        return stream.messages.get(step)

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
        if (message := self._get_message(sender, marker.step, marker.stage)) is None:
            return
        if message.marker_time is None:
            sender.streams[marker.stage].record_marker(
                message, marker.chunk_count - marker.carried_chunk_count
            )
        message.marker, message.marker_time, message.end_time = marker, now, None
        if marker.stage == Stage.FIRST and marker.worker_count >= min(
            sender.min_worker_count, sender.worker_count
        ):
            sender.min_worker_count = 0
        sync = self._context.config.sync
        message.needs_all_chunks = (
            marker.is_flush
            or marker.step < open_step  # Its sender's next message may be late too.
            # The receipt of a private message can arrive after the next first message has left.
            or marker.max_age + (marker.stage == Stage.PRIVATE) >= sync.staleness_bound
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
            if message.end_time is not None or not message.is_pending:
                continue
            if message.missing_count and (
                message.needs_all_chunks or message.stage != Stage.PRIVATE
            ):
                self.request_chunks(message, message.missing_count)
            if not (message.missing_count and message.needs_all_chunks):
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
                RetransmitRequest(self._shard, message.step, indices, message.stage),
            )
        return len(indices)

    def seal_message(self, message: IncomingMessage, open_step: int) -> SealedMessage:
        """Accept the chunks that are fresh enough for `open_step`, and send the receipt."""
        context, collector, marker = self._context, message.collector, message.marker
        del message.sender.streams[message.stage].messages[message.step]
        batches, collector.batches = collector.batches, []
        message.has_residual = message.missing_count > 0
        if message.sender.peer.role == "worker":
            message.sender.record_residual(message, batches)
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
        peer, lost_count = message.sender.peer, message.lost_count
        message.reported_lost_count = lost_count
        accepted_count = marker.chunk_count - len(missing_indices)
        if accepted_count:
            sender = message.sender
            sender.accepted_stop_step = max(sender.accepted_stop_step, message.step + 1)
        repaired_count = max(lost_count - len(missing_indices), 0)
        receipt = Receipt(
            self._shard,
            message.step,
            marker.chunk_count,
            missing_indices,
            repaired_count,
            open_step,
            message.stage,
            marker.carried_chunk_count,
        )
        context.outbox.add_message(peer.peer_id, receipt)
        return SealedMessage(peer, marker, batches, accepted_count, lost_count)

    def start_step(self) -> None:
        self.duplicate_count = self.refused_count = 0
        self._reorder_window_s *= REORDER_WINDOW_DECAY
