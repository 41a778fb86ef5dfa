"""The sending side of a gradient hop, with bounded residual carry.

Invariants:
- Every pending block is in exactly one of: an unsent message, a message without a receipt, or
  the residual. Only a receipt moves a sent block anywhere, so none is delivered twice.
- No chunk contains a part older than `staleness_bound` relative to its message's step.
"""

import functools
from collections import deque
from dataclasses import dataclass, field

import msgspec
import numpy as np

from ltps.exchange.chunks import (
    IS_RETRANSMISSION,
    ChunkKind,
    MessageKey,
    concatenate_chunks,
    write_field,
)
from ltps.exchange.context import DataContext
from ltps.exchange.gradient import GradientPart, encode_gradient, merge_ids
from ltps.exchange.messages import EndMarker, Receipt, RetransmitRequest
from ltps.link.interfaces import ChunkBatch, Peer, Priority, Transfer
from ltps.logs.exchange_events import DiscardReason, GradientAccount, GradientDiscarded
from ltps.tensors.layout import DENSE_SEGMENT, Ids

MAX_LOGGED_ROW_COUNT = 128
DISCARD_WINDOW_STEP_COUNT = 16
MIN_DEFERRED_ATTEMPT_COUNT = 3
"""A part is deferred only if that leaves it this many steps in which to arrive."""
_NO_POSITIONS = np.empty(0, np.int64)


def log_discard(
    context: DataContext,
    shard: int,
    part: GradientPart,
    reason: DiscardReason,
    is_in_account: bool = True,
) -> None:
    segment = context.layout.segments[part.segment]
    local_rows = merge_ids([part.ids // segment.blocks_per_row])
    rows = {}
    if part.segment != DENSE_SEGMENT and len(local_rows) <= MAX_LOGGED_ROW_COUNT:
        rows[segment.name] = context.layout.get_global_rows(shard, local_rows).tolist()
    context.events.emit(
        GradientDiscarded(
            context.generation, shard, part.origin_step, reason, len(part.ids), rows, is_in_account
        )
    )


@dataclass(slots=True)
class _SentMessage:
    """One step's chunks: those deferred from the previous step, if any, then its own."""

    batches: list[ChunkBatch] = field(default_factory=list)
    parts: list[tuple[GradientPart, Ids]] = field(default_factory=list)
    rounding_errors: list[tuple[GradientPart, Ids]] = field(default_factory=list)
    transfers: list[Transfer] = field(default_factory=list)
    retransmitted_indices: list[int] = field(default_factory=list)
    chunk_count: int = 0
    unsent_transfer_count: int = 0
    marker: EndMarker | None = None


class GradientSender:
    def __init__(
        self, context: DataContext, shard: int, receiver: Peer, account: GradientAccount
    ) -> None:
        self._context = context
        self._shard = shard
        self._receiver = receiver
        self._account = account
        self._unsent: deque[tuple[EndMarker, list[GradientPart]]] = deque()
        self._sent: dict[int, _SentMessage] = {}
        self._residual: list[GradientPart] = []
        self._rounding_errors: list[GradientPart] = []
        self._recent_computed_count = 0.0
        self._recent_discarded_count = 0.0
        self._generator = np.random.default_rng(
            (context.config.job.seed, context.generation, context.identity.index, shard)
        )

    @property
    def is_idle(self) -> bool:
        """Whether every pushed message has its receipt."""
        return not self._unsent and not self._sent

    def has_unsent_chunks(self, stop_step: int) -> bool:
        """Return whether a message of a step below `stop_step` still waits for the network."""
        return any(
            message.unsent_transfer_count
            for step, message in self._sent.items()
            if step < stop_step
        )

    def queue_message(self, marker: EndMarker, parts: list[GradientPart]) -> None:
        """Enter `parts` in the account; `send_messages` encodes and sends them."""
        block_count = sum(len(part.ids) for part in parts)
        self._account.computed += block_count
        self._account.pending += block_count
        decay = 1 - 1 / DISCARD_WINDOW_STEP_COUNT
        self._recent_computed_count = self._recent_computed_count * decay + block_count
        self._recent_discarded_count *= decay
        self._unsent.append((marker, parts))

    def send_messages(self, defer_rows: bool = False) -> None:
        """Send the queued messages. A flush waits for the receipts of all earlier messages.

        With `defer_rows`, table parts become the start of the next step's message, which the
        caller must then push. They use idle link time, and no step waits for them meanwhile.
        """
        while self._unsent:
            marker, parts = self._unsent[0]
            if marker.is_flush and any(step < marker.step for step in self._sent):
                return
            self._unsent.popleft()
            self._send_message(marker, parts, defer_rows and not marker.is_flush)

    def _send_message(self, marker: EndMarker, parts: list[GradientPart], defer_rows: bool) -> None:
        oldest_step = marker.step - self._context.config.sync.staleness_bound
        current_parts: list[GradientPart] = []
        deferred_parts: list[GradientPart] = []
        for part in parts:
            can_wait = part.origin_step - oldest_step >= MIN_DEFERRED_ATTEMPT_COUNT
            is_deferred = defer_rows and can_wait and part.segment != DENSE_SEGMENT
            (deferred_parts if is_deferred else current_parts).append(part)
        for part in self._residual:
            if part.origin_step < oldest_step:
                self._discard_part(part, "expired")
            else:
                current_parts.append(part)
        # Each rounding error goes into one encoding only.
        deferred_segments = {part.segment for part in deferred_parts}
        errors = self._rounding_errors
        deferred_errors = [error for error in errors if error.segment in deferred_segments]
        current_errors = [error for error in errors if error.segment not in deferred_segments]
        self._residual, self._rounding_errors = [], []
        message = self._send_parts(marker.step, current_parts, current_errors, Priority.GRADIENTS)
        discarded_fraction = self._recent_discarded_count / max(1, self._recent_computed_count)
        message.marker = msgspec.structs.replace(
            marker,
            chunk_count=message.chunk_count,
            discarded_fraction=marker.discarded_fraction + discarded_fraction,
        )
        self._send_marker_if_due(message)
        if deferred_parts:
            priority = Priority.DEFERRED_GRADIENTS
            self._send_parts(marker.step + 1, deferred_parts, deferred_errors, priority)

    def _send_parts(
        self,
        step: int,
        parts: list[GradientPart],
        rounding_errors: list[GradientPart],
        priority: Priority,
    ) -> _SentMessage:
        context, message = self._context, self._sent.setdefault(step, _SentMessage())
        gradient = encode_gradient(
            MessageKey(ChunkKind.GRADIENT, context.generation, self._shard, step),
            parts,
            rounding_errors,
            # An aggregator rounds to its shard's encoding, so it needs no more precise input.
            functools.partial(context.get_encoding, context.shard_servers[self._shard]),
            context.chunk_size,
            self._generator,
            first_index=message.chunk_count,
        )

        def handle_sent() -> None:
            message.unsent_transfer_count -= 1
            self._send_marker_if_due(message)

        if chunks := gradient.chunks:
            self._account.sent_chunk_count += len(chunks)
            message.chunk_count += len(chunks)
            message.batches.append(chunks)
            message.parts += gradient.parts
            message.rounding_errors += gradient.rounding_errors
            message.unsent_transfer_count += 1
            peer_id = self._receiver.peer_id
            message.transfers.append(
                context.network.send_chunks(peer_id, chunks, priority, on_sent=handle_sent)
            )
        return message

    def _send_marker_if_due(self, message: _SentMessage) -> None:
        if message.marker and not message.unsent_transfer_count:
            self._context.network.send_message(self._receiver.peer_id, message.marker)

    def handle_retransmit_request(self, request: RetransmitRequest) -> None:
        message = self._sent[request.step]
        chunks = concatenate_chunks(message.batches)[np.array(request.chunk_indices)]
        write_field(chunks, IS_RETRANSMISSION, np.ones(len(chunks), np.int64))
        message.retransmitted_indices += request.chunk_indices
        self._account.retransmitted_chunk_count += len(chunks)
        # The open step waits for these chunks, so they precede the gradients of later steps.
        message.transfers.append(
            self._context.network.send_chunks(
                self._receiver.peer_id, chunks, Priority.PARAMETERS, repair=True
            )
        )

    def handle_receipt(self, receipt: Receipt) -> None:
        message = self._sent.pop(receipt.step)
        for transfer in message.transfers:
            transfer.cancel()
        bitmap = np.frombuffer(receipt.bitmap, np.uint8)
        is_missing = np.unpackbits(bitmap, count=message.chunk_count) == 0
        accepted_chunk_count = len(is_missing) - int(np.count_nonzero(is_missing))
        self._account.accepted_chunk_count += accepted_chunk_count
        self._account.sealed_chunk_count += len(is_missing)
        if indices := message.retransmitted_indices:
            self._account.repaired_chunk_count += int(np.count_nonzero(~is_missing[indices]))
        compensation = self._context.config.sync.get_compensation()
        is_complete = accepted_chunk_count == message.chunk_count
        for part, chunk_indices in message.parts:
            positions = _NO_POSITIONS if is_complete else is_missing[chunk_indices].nonzero()[0]
            applied_count = len(part.ids) - len(positions)
            self._account.applied += applied_count
            self._account.pending -= applied_count
            if part.origin_step < receipt.joined_step:
                self._context.carry_log.add_accepted_blocks(
                    part.origin_step, receipt.joined_step, applied_count
                )
            if not len(positions):
                continue
            missing = part.select_blocks(positions)
            if compensation == "residual":
                self._residual.append(missing)
            elif compensation == "rescale" and accepted_chunk_count:
                self._account.rescaled += len(missing.ids)
                self._account.pending -= len(missing.ids)
            else:
                self._discard_part(missing, "uncompensated")
        for error, chunk_indices in message.rounding_errors:
            if not is_complete:
                error.values[is_missing[chunk_indices]] = 0
            self._rounding_errors.append(error)
        self.send_messages()

    def discard_pending(self, reason: DiscardReason) -> None:
        """Stop sending. Blocks without a receipt count as discarded, though some may be applied."""
        parts = self._residual + [part for _, parts in self._unsent for part in parts]
        for message in self._sent.values():
            parts += [part for part, _ in message.parts]
            for transfer in message.transfers:
                transfer.cancel()
        self._residual, self._unsent, self._sent = [], deque(), {}
        for part in parts:
            self._discard_part(part, reason)

    def _discard_part(self, part: GradientPart, reason: DiscardReason) -> None:
        self._account.pending -= len(part.ids)
        self._account.discarded += len(part.ids)
        self._recent_discarded_count += len(part.ids)
        log_discard(self._context, self._shard, part, reason)
