"""The sending side of a gradient hop.

The *residual* holds the chunks that a receipt lists as missing. It joins the next first message:
the marks of its step do not hold for a later one.

Invariants:
- Every pending chunk is in exactly one of: a queued message, a message without a receipt, or the
  residual. Only the receiver's statement that it did not accept a chunk lets it be sent again.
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

from ltps.exchange.context import DataContext
from ltps.exchange.push.discards import log_discarded_chunks
from ltps.exchange.wire.chunks import (
    ALL_SHARDS,
    BLOCK_COUNT,
    CHUNK_INDEX,
    FLAGS,
    KIND,
    MESSAGE_ID,
    NO_STEP,
    ORIGIN_STEP,
    RETRANSMITTED,
    MessageKey,
    Stage,
    concatenate_chunks,
    count_blocks,
    count_carried_chunks,
    create_empty_chunk,
    read_field,
    read_integer,
    write_integer,
)
from ltps.exchange.wire.messages import EndMarker, Receipt, RetransmitRequest
from ltps.link.interfaces import ChunkBatch, PeerId, Priority
from ltps.logs.exchange_events import DiscardReason, GradientAccount, MessageAbandoned
from ltps.logs.training_events import BatchExpired
from ltps.tensors.codec import Bytes
from ltps.tensors.layout import Ids
from ltps.tensors.memory import NO_ALLOCATION

DISCARD_WINDOW_STEP_COUNT = 16


@njit("UniTuple(i8, 2)(u1[:, ::1], i8, i8, i8)", cache=True, **NO_ALLOCATION)
def _number_chunks(payloads: Bytes, kind: int, step: int, first_index: int) -> tuple[int, int]:
    """Return the lowest origin step, and the number of chunks whose origin precedes `step`."""
    oldest_step, carried_count = step, 0
    for chunk in range(len(payloads)):
        write_integer(payloads[chunk], KIND, kind)
        write_integer(payloads[chunk], MESSAGE_ID, step)
        write_integer(payloads[chunk], CHUNK_INDEX, first_index + chunk)
        origin_step = read_integer(payloads[chunk], ORIGIN_STEP)
        oldest_step = min(oldest_step, origin_step)
        carried_count += origin_step < step
    return oldest_step, carried_count


@njit("void(u1[:, ::1], i8, i8[::1])", cache=True, **NO_ALLOCATION)
def _count_blocks_by_age(payloads: Bytes, step: int, counts: Ids) -> None:
    for chunk in range(len(payloads)):
        age = step - read_integer(payloads[chunk], ORIGIN_STEP)
        counts[min(max(age, 0), len(counts) - 1)] += read_integer(payloads[chunk], BLOCK_COUNT)


def _get_priority(stage: Stage) -> Priority:
    return Priority.PRIVATE_GRADIENTS if stage == Stage.PRIVATE else Priority.GRADIENTS


@dataclass(slots=True)
class _Message:
    marker: EndMarker
    batches: list[ChunkBatch] = field(default_factory=list)
    chunk_count: int = 0
    carried_chunk_count: int = 0
    oldest_step: int = NO_STEP
    unsent_batch_count: int = 0
    sent_marker: EndMarker | None = None
    is_partial: bool = False
    """It has only slices so far, and `marker` is a placeholder."""
    sealed_stages: list[Stage] = field(default_factory=list)
    """Later stages of its step that have a receipt. A new receiver must not wait for them."""


class GradientSender:
    def __init__(self, context: DataContext, shard: int, account: GradientAccount) -> None:
        self._context = context
        self._shard = shard
        self._account = account
        self._receiver: PeerId | None = None
        self._queued: deque[tuple[EndMarker, list[ChunkBatch]]] = deque()
        self._sent: dict[tuple[int, Stage], _Message] = {}
        """By step and stage."""
        self._slices: list[ChunkBatch] = []
        """Of the next message to be queued."""
        self._residual: list[ChunkBatch] = []
        self._recent_computed_count = 0.0
        self._recent_discarded_count = 0.0

    def list_pending_markers(self) -> list[EndMarker]:
        """Return the markers of the messages without a receipt, in order."""
        return [item.marker for item in self._sent.values()] + [item[0] for item in self._queued]

    def find_oldest_pending_step(self, next_step: int) -> int:
        """Return a lower bound on the origin steps of the chunks held now, or added later."""
        if self._sent:
            next_step, _ = next(iter(self._sent))
        elif self._queued:
            next_step = self._queued[0][0].step
        oldest_step = next_step - self._context.config.sync.staleness_bound
        for chunks in self._residual:
            oldest_step = min(oldest_step, int(read_field(chunks, ORIGIN_STEP).min()))
        return oldest_step

    def needs_flush(self) -> bool:
        """Return whether chunks can be left over once the pending messages have their receipts."""
        if (markers := self.list_pending_markers()) and not markers[-1].is_flush:
            return True
        return bool(self._residual and not self._queued)

    def has_unsent_chunks(self, stop_step: int) -> bool:
        """Return whether the network still holds a message that was due before `stop_step`."""
        for (step, stage), message in self._sent.items():
            if step + (stage == Stage.PRIVATE) < stop_step and message.unsent_batch_count:
                return True
        return False

    def connect_receiver(self, receiver: PeerId) -> None:
        """Send the messages without a receipt again, with the same chunk indices."""
        self._receiver = receiver
        for message in self._sent.values():
            batches, message.batches, message.chunk_count = message.batches, [], 0
            message.carried_chunk_count = 0
            self._send_batches(message, batches)
        self._send_due_markers()
        self._send_queued_messages()

    def disconnect_receiver(self, is_lost: bool) -> None:
        """Keep the messages without a receipt, except what a lost receiver may have used."""
        self._receiver = None
        for key, message in self._sent.items():
            batches = [ChunkBatch(item.payloads.copy(), item.lengths) for item in message.batches]
            if is_lost and message.sent_marker:
                self._context.events.emit(
                    MessageAbandoned(self._context.generation, self._shard, key[0])
                )
                self._discard_chunks(batches, "lost_server")
                batches = []
            self._sent[key] = _Message(
                message.marker,
                batches,
                sum(map(len, batches)),
                message.carried_chunk_count if batches else 0,
                is_partial=message.is_partial,
                sealed_stages=message.sealed_stages,
            )

    def send_slice(self, step: int, stage: Stage, chunks: ChunkBatch) -> None:
        """Add `chunks` to the message of `step`, which the next `queue_message` completes."""
        self._slices += self._add_to_account([chunks])
        if self._receiver and not self._queued:
            marker = EndMarker(self._shard, step, stage=stage, worker_count=0)
            partial = _Message(marker, is_partial=True)
            batches, self._slices = self._slices, []
            self._send_batches(self._sent.setdefault((step, stage), partial), batches)

    def queue_message(self, marker: EndMarker, batches: list[ChunkBatch]) -> None:
        decay = 1 - (marker.stage == Stage.FIRST) / DISCARD_WINDOW_STEP_COUNT
        self._recent_computed_count *= decay
        self._recent_discarded_count *= decay
        self._queued.append((marker, self._slices + self._add_to_account(batches)))
        self._slices = []
        self._send_queued_messages()

    def amend_message(self, marker: EndMarker, batches: list[ChunkBatch]) -> None:
        """Add `batches` to the step's message if it has no receipt, else to the residual."""
        batches = self._add_to_account(batches)
        for index, (queued_marker, queued_batches) in enumerate(self._queued):
            if (queued_marker.step, queued_marker.stage) == (marker.step, marker.stage):
                self._queued[index] = marker, queued_batches + batches
                return
        if message := self._sent.get((marker.step, marker.stage)):
            message.marker = marker
            if batches and marker.stage == Stage.FIRST:  # It may be the job's last message.
                batches = self._take_residual(marker.step) + batches
            self._send_batches(message, batches)
            self._send_due_markers()
            return
        self._residual += batches

    def _add_to_account(self, batches: list[ChunkBatch]) -> list[ChunkBatch]:
        batches = [batch for batch in batches if len(batch.lengths)]
        for batch in batches:
            block_count = count_blocks(batch.payloads)
            self._account.computed += block_count
            self._account.pending += block_count
            self._recent_computed_count += block_count
        return batches

    def _take_residual(self, step: int) -> list[ChunkBatch]:
        if not self._residual:
            return []
        chunks, self._residual = concatenate_chunks(self._residual), []
        oldest_step = step - self._context.config.sync.staleness_bound
        is_expired = read_field(chunks, ORIGIN_STEP) < oldest_step
        if not is_expired.any():
            return [chunks]
        self._discard_chunks([chunks[is_expired]], "expired")
        return list(filter(None, [chunks[~is_expired]]))

    def _send_queued_messages(self) -> None:
        """A flush waits for the receipts of all earlier messages."""
        while self._queued and self._receiver:
            if self._queued[0][0].is_flush and not all(
                item.is_partial for item in self._sent.values()
            ):
                return
            marker, batches = self._queued.popleft()
            message = self._sent.setdefault((marker.step, marker.stage), _Message(marker))
            message.marker, message.is_partial = marker, False
            if marker.stage == Stage.FIRST:
                batches = self._take_residual(marker.step) + batches
            self._send_batches(message, batches)
            if not batches:
                self._send_due_markers()

    def _send_batches(self, message: _Message, batches: list[ChunkBatch]) -> None:
        marker = message.marker
        present_count = marker.worker_count - len(marker.absent_workers)
        min_count = present_count if marker.absent_workers else min(present_count, 1)
        for batch in batches:
            self._send_batch(message, batch)
        if (padding_count := min_count - message.chunk_count + message.carried_chunk_count) > 0:
            # The loss limit counts chunks, so a worker without any would have no weight in it.
            key = MessageKey(int(marker.stage), self._context.generation, self._shard, marker.step)
            self._send_batch(message, concatenate_chunks([create_empty_chunk(key)] * padding_count))

    def _send_batch(self, message: _Message, batch: ChunkBatch) -> None:
        stage, step = message.marker.stage, message.marker.step
        step, carried_count = _number_chunks(batch.payloads, int(stage), step, message.chunk_count)
        message.oldest_step = min(message.oldest_step, step)
        message.batches.append(batch)
        message.chunk_count += len(batch.lengths)
        message.carried_chunk_count += carried_count
        if self._receiver:
            message.unsent_batch_count += 1
            self._account.sent_chunk_count += len(batch.lengths)
            on_sent = functools.partial(self._handle_sent_batch, message)
            priority = _get_priority(stage)
            self._context.outbox.add_chunks(self._receiver, batch, priority, False, on_sent)

    def _handle_sent_batch(self, message: _Message) -> None:
        message.unsent_batch_count -= 1
        self._send_due_markers()

    def _send_due_markers(self) -> None:
        for message in self._sent.values():
            if message.is_partial or message.unsent_batch_count or not self._receiver:
                return
            if (marker := message.marker) is not message.sent_marker:
                message.sent_marker = marker
                carrying_batches = message.batches if message.carried_chunk_count else []
                fraction = self._recent_discarded_count / max(1, self._recent_computed_count)
                marker = msgspec.structs.replace(
                    marker,
                    shard=self._shard,
                    later_stages=[
                        stage for stage in marker.later_stages if stage not in message.sealed_stages
                    ],
                    chunk_count=message.chunk_count,
                    carried_chunk_counts=dict(count_carried_chunks(carrying_batches, marker.step)),
                    max_age=max(marker.step - message.oldest_step, 0),
                    discarded_fraction=marker.discarded_fraction + fraction,
                )
                self._context.outbox.add_message(self._receiver, marker)

    def handle_retransmit_request(self, request: RetransmitRequest) -> None:
        if self._receiver and (message := self._sent.get((request.step, request.stage))):
            chunks = concatenate_chunks(message.batches)[np.array(request.chunk_indices)]
            chunks.payloads[:, FLAGS[0]] |= RETRANSMITTED
            self._account.retransmitted_chunk_count += len(chunks)
            self._context.outbox.add_chunks(self._receiver, chunks, _get_priority(request.stage))

    def handle_receipt(self, receipt: Receipt) -> None:
        context, account = self._context, self._account
        message = self._sent.pop((receipt.step, receipt.stage))
        if first := self._sent.get((receipt.step, Stage.FIRST)):
            first.sealed_stages.append(receipt.stage)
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
            if count_blocks((missing := chunks[is_missing]).payloads):
                self._residual.append(missing)
        bound, is_worker = context.config.sync.staleness_bound, context.identity.role == "worker"
        is_batch = is_worker and receipt.stage == Stage.FIRST and message.marker.worker_count
        if (
            is_batch
            and self._shard in (0, ALL_SHARDS)
            and receipt.joined_step > receipt.step + bound
        ):
            context.events.emit(BatchExpired(context.generation, receipt.step))
        block_counts = np.zeros(bound + 1, np.int64)
        for batch in accepted:
            _count_blocks_by_age(batch.payloads, receipt.step, block_counts)
        for age, count in enumerate(block_counts.tolist()):
            if count:
                account.applied += count
                account.pending -= count
                context.carry_log.add_accepted_blocks(
                    receipt.step - age, receipt.joined_step, count
                )
        self._send_due_markers()
        self._send_queued_messages()

    def discard_pending(self, reason: DiscardReason) -> None:
        """Stop sending. Chunks without a receipt count as discarded, though some may be applied."""
        self.disconnect_receiver(is_lost=False)
        batches = (
            self._residual
            + self._slices
            + [batch for _, queued in self._queued for batch in queued]
        )
        batches += [batch for message in self._sent.values() for batch in message.batches]
        self._residual, self._slices, self._queued, self._sent = [], [], deque(), {}
        self._discard_chunks(batches, reason)

    def _discard_chunks(self, batches: list[ChunkBatch], reason: DiscardReason) -> None:
        if batches:
            chunks = concatenate_chunks(batches)
            block_count = count_blocks(chunks.payloads)
            self._account.pending -= block_count
            self._account.discarded += block_count
            self._recent_discarded_count += block_count
            log_discarded_chunks(self._context, self._shard, chunks, reason, is_in_account=True)
