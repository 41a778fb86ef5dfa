"""The sending side of a gradient hop.

The *backlog* holds deferred chunks and the residual: the chunks that a receipt lists as missing.
It becomes the start of the next message.

Invariants:
- Every pending chunk is in exactly one of: a queued message, a message without a receipt, or the
  backlog. Only the receiver's statement that it did not accept a chunk lets it be sent again.
- No chunk is older than `staleness_bound` relative to its message's step.
- End markers leave in the order of their steps.
- A step and an index denote one chunk, also after a change of route: the new receiver may be in
  the same process as the old one, and get the old one's delayed datagrams.
"""

import functools
from collections import deque
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numba import njit

from ltps.exchange.chunks import (
    BLOCK_COUNT,
    CHUNK_INDEX,
    FLAGS,
    MESSAGE_ID,
    OLDEST_STEP,
    RETRANSMITTED,
    ChunkKind,
    MessageKey,
    concatenate_chunks,
    count_blocks,
    create_empty_chunk,
    read_field,
    read_integer,
    write_integer,
)
from ltps.exchange.context import DataContext
from ltps.exchange.discards import log_discarded_chunks
from ltps.exchange.messages import EndMarker, Receipt, RetransmitRequest
from ltps.link.interfaces import ChunkBatch, PeerId, Priority
from ltps.logs.exchange_events import DiscardReason, GradientAccount, MessageAbandoned
from ltps.tensors.codec import Bytes
from ltps.tensors.layout import Ids
from ltps.tensors.memory import NO_ALLOCATION

DISCARD_WINDOW_STEP_COUNT = 16


@njit("void(u1[:, ::1], i8, i8)", cache=True, **NO_ALLOCATION)
def _number_chunks(payloads: Bytes, step: int, first_index: int) -> None:
    for chunk in range(len(payloads)):
        write_integer(payloads[chunk], MESSAGE_ID, step)
        write_integer(payloads[chunk], CHUNK_INDEX, first_index + chunk)


@njit("void(u1[:, ::1], i8, i8[::1])", cache=True, **NO_ALLOCATION)
def _count_blocks_by_age(payloads: Bytes, step: int, counts: Ids) -> None:
    for chunk in range(len(payloads)):
        age = step - read_integer(payloads[chunk], OLDEST_STEP)
        counts[min(max(age, 0), len(counts) - 1)] += read_integer(payloads[chunk], BLOCK_COUNT)


@dataclass(slots=True)
class _Message:
    step: int
    marker: EndMarker | None = None
    batches: list[ChunkBatch] = field(default_factory=list)
    chunk_count: int = 0
    unsent_batch_count: int = 0
    sent_marker: EndMarker | None = None


class GradientSender:
    def __init__(self, context: DataContext, shard: int, account: GradientAccount) -> None:
        self._context = context
        self._shard = shard
        self._account = account
        self._receiver: PeerId | None = None
        self._queued: deque[tuple[EndMarker, list[ChunkBatch]]] = deque()
        self._sent: dict[int, _Message] = {}
        self._backlog: list[ChunkBatch] = []
        self._recent_computed_count = 0.0
        self._recent_discarded_count = 0.0

    def get_first_pending_step(self) -> int | None:
        """Return the lowest step whose message has no receipt."""
        return next(iter(self._sent), self._queued[0][0].step if self._queued else None)

    def needs_flush(self) -> bool:
        """Return whether chunks can be left over once the pending messages have their receipts."""
        markers = [item.marker for item in self._sent.values()] + [item[0] for item in self._queued]
        if markers and not (markers[-1] and markers[-1].is_flush):
            return True
        return bool(self._backlog and not self._queued)

    def has_unsent_chunks(self, stop_step: int) -> bool:
        """Return whether a message of a step below `stop_step` still waits for the network."""
        for step, message in self._sent.items():
            if step < stop_step and message.unsent_batch_count:
                return True
        return False

    def connect_receiver(self, receiver: PeerId) -> None:
        """Send the messages without a receipt again, with the same chunk indices."""
        self._receiver = receiver
        for message in self._sent.values():
            batches, message.batches, message.chunk_count = message.batches, [], 0
            self._send_batches(message, batches, Priority.GRADIENTS)
        self._send_due_markers()
        self._send_queued_messages()

    def disconnect_receiver(self, is_lost: bool) -> None:
        """Keep the messages without a receipt, except what a lost receiver may have used."""
        self._receiver = None
        for step, message in self._sent.items():
            batches = [ChunkBatch(item.payloads.copy(), item.lengths) for item in message.batches]
            if is_lost and message.sent_marker:
                self._context.events.emit(
                    MessageAbandoned(self._context.generation, self._shard, step)
                )
                self._discard_chunks(batches, "lost_server")
                batches = []
            self._sent[step] = _Message(step, message.marker, batches, sum(map(len, batches)))

    def queue_message(self, marker: EndMarker, batches: list[ChunkBatch]) -> None:
        decay = 1 - 1 / DISCARD_WINDOW_STEP_COUNT
        self._recent_computed_count *= decay
        self._recent_discarded_count *= decay
        self._queued.append((marker, self._add_to_account(batches)))
        self._send_queued_messages()

    def amend_message(self, marker: EndMarker, batches: list[ChunkBatch]) -> None:
        """Add `batches` to the message of `marker.step` if it has no receipt, else defer them."""
        batches = self._add_to_account(batches)
        # A flush that waits for receipts is queued, and in `_sent` without a marker.
        for index, (queued_marker, queued_batches) in enumerate(self._queued):
            if queued_marker.step == marker.step:
                self._queued[index] = marker, queued_batches + batches
                return
        if message := self._sent.get(marker.step):
            message.marker = marker
            self._send_batches(message, batches, Priority.GRADIENTS)
            self._send_due_markers()
            return
        self._backlog += batches

    def defer_chunks(self, chunks: ChunkBatch) -> None:
        self._backlog += self._add_to_account([chunks])

    def send_backlog(self, step: int) -> None:
        """Start the message of `step`, which is the next to be queued, as background traffic."""
        if self._backlog and self._receiver and not self._queued:
            batches = self._take_backlog(step)
            self._send_batches(self._open_message(step), batches, Priority.DEFERRED_GRADIENTS)

    def _add_to_account(self, batches: list[ChunkBatch]) -> list[ChunkBatch]:
        batches = [batch for batch in batches if len(batch.lengths)]
        for batch in batches:
            block_count = count_blocks(batch.payloads)
            self._account.computed += block_count
            self._account.pending += block_count
            self._recent_computed_count += block_count
        return batches

    def _take_backlog(self, step: int) -> list[ChunkBatch]:
        if not self._backlog:
            return []
        chunks, self._backlog = concatenate_chunks(self._backlog), []
        ages, bound = (
            step - read_field(chunks, OLDEST_STEP),
            self._context.config.sync.staleness_bound,
        )
        if (ages.view(np.uint64) <= bound).all():
            return [chunks]
        self._discard_chunks([chunks[ages > bound]], "expired")
        self._backlog = list(filter(None, [chunks[ages < 0]]))
        return list(filter(None, [chunks[(ages >= 0) & (ages <= bound)]]))

    def _open_message(self, step: int) -> _Message:
        for message in self._sent.values():
            if message.step < step and not message.marker:  # The worker has skipped that step.
                message.marker = EndMarker(self._shard, message.step, worker_count=0)
                self._send_due_markers()
        return self._sent.setdefault(step, _Message(step))

    def _send_queued_messages(self) -> None:
        """A flush waits for the receipts of all earlier messages."""
        while self._queued and self._receiver:
            marker, batches = self._queued[0]
            message = self._open_message(marker.step)
            if marker.is_flush and len(self._sent) > 1:
                return
            self._queued.popleft()
            message.marker, batches = marker, self._take_backlog(marker.step) + batches
            self._send_batches(message, batches, Priority.GRADIENTS)
            if not batches:
                self._send_due_markers()

    def _send_batches(
        self, message: _Message, batches: list[ChunkBatch], priority: Priority
    ) -> None:
        if not (batches or message.chunk_count) and message.marker and message.marker.worker_count:
            # The loss limit counts chunks, so a worker without any would have no weight in it.
            key = ChunkKind.GRADIENT, self._context.generation, self._shard, message.step
            batches = [create_empty_chunk(MessageKey(*key))]
        on_sent = functools.partial(self._handle_sent_batch, message)
        for batch in batches:
            _number_chunks(batch.payloads, message.step, message.chunk_count)
            message.batches.append(batch)
            message.chunk_count += len(batch.lengths)
            if self._receiver:
                message.unsent_batch_count += 1
                self._account.sent_chunk_count += len(batch.lengths)
                self._context.outbox.add_chunks(self._receiver, batch, priority, False, on_sent)

    def _handle_sent_batch(self, message: _Message) -> None:
        message.unsent_batch_count -= 1
        self._send_due_markers()

    def _send_due_markers(self) -> None:
        for message in self._sent.values():
            if not (marker := message.marker) or message.unsent_batch_count or not self._receiver:
                return
            if marker is not message.sent_marker:
                message.sent_marker = marker
                fraction = self._recent_discarded_count / max(1, self._recent_computed_count)
                marker = msgspec.structs.replace(
                    marker,
                    shard=self._shard,
                    chunk_count=message.chunk_count,
                    discarded_fraction=marker.discarded_fraction + fraction,
                )
                self._context.outbox.add_message(self._receiver, marker)

    def handle_retransmit_request(self, request: RetransmitRequest) -> None:
        if self._receiver and (message := self._sent.get(request.step)):
            chunks = concatenate_chunks(message.batches)[np.array(request.chunk_indices)]
            chunks.payloads[:, FLAGS[0]] |= RETRANSMITTED
            self._account.retransmitted_chunk_count += len(chunks)
            self._context.outbox.add_chunks(self._receiver, chunks, Priority.GRADIENTS)

    def handle_receipt(self, receipt: Receipt) -> None:
        context, account = self._context, self._account
        message = self._sent.pop(receipt.step)
        accepted, accepted_count = (
            message.batches,
            receipt.chunk_count - len(receipt.missing_indices),
        )
        account.accepted_chunk_count += accepted_count
        account.repaired_chunk_count += receipt.repaired_count
        account.sealed_chunk_count += receipt.chunk_count
        if accepted_count < message.chunk_count:
            is_missing = np.arange(message.chunk_count) >= receipt.chunk_count
            is_missing[receipt.missing_indices] = True
            chunks = concatenate_chunks(message.batches)
            accepted = [chunks[~is_missing]]
            self._compensate_chunks(chunks[is_missing], accepted_count > 0)
        block_counts = np.zeros(context.config.sync.staleness_bound + 1, np.int64)
        for batch in accepted:
            _count_blocks_by_age(batch.payloads, message.step, block_counts)
        for age, count in enumerate(block_counts.tolist()):
            if count:
                account.applied += count
                account.pending -= count
                context.carry_log.add_accepted_blocks(
                    message.step - age, receipt.joined_step, count
                )
        self._send_due_markers()
        self._send_queued_messages()

    def _compensate_chunks(self, chunks: ChunkBatch, has_accepted_chunks: bool) -> None:
        compensation = self._context.config.sync.get_compensation()
        if not (block_count := count_blocks(chunks.payloads)):
            return
        if compensation == "residual":
            self._backlog.append(chunks)
        elif compensation == "rescale" and has_accepted_chunks:
            self._account.rescaled += block_count
            self._account.pending -= block_count
        else:
            self._discard_chunks([chunks], "uncompensated")

    def discard_pending(self, reason: DiscardReason) -> None:
        """Stop sending. Chunks without a receipt count as discarded, though some may be applied."""
        self.disconnect_receiver(is_lost=False)
        batches = self._backlog + [batch for _, queued in self._queued for batch in queued]
        batches += [batch for message in self._sent.values() for batch in message.batches]
        self._backlog, self._queued, self._sent = [], deque(), {}
        self._discard_chunks(batches, reason)

    def _discard_chunks(self, batches: list[ChunkBatch], reason: DiscardReason) -> None:
        if batches:
            chunks = concatenate_chunks(batches)
            block_count = count_blocks(chunks.payloads)
            self._account.pending -= block_count
            self._account.discarded += block_count
            self._recent_discarded_count += block_count
            log_discarded_chunks(self._context, self._shard, chunks, reason, is_in_account=True)
