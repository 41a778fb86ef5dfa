"""A sender's count of its gradient rows, for the log."""

import msgspec

from ltps.exchange.context import Context
from ltps.logs.exchange_events import (
    AccountClosed,
    DiscardReason,
    GradientAccount,
    GradientDiscarded,
    GradientForwarded,
)


class Account:
    """A row is pending until every owner that the sender reaches has applied its step."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._totals = GradientAccount()
        self._initial_counts = context.flows.get_sent_counts()
        self._delivery_counts = context.flows.get_delivery_counts()
        self._lost_count = 0.0
        self._pending: dict[int, tuple[int, int]] = {}
        """By step: the numbers of rows and of chunks."""
        self._table_row_count = self._remote_row_count = 0

    def record_message(self, step: int, row_count: int, chunk_count: int) -> None:
        self._totals.computed += row_count
        self._totals.pending += row_count
        self._totals.sent_chunk_count += chunk_count
        counts = self._pending.get(step, (0, 0))
        self._pending[step] = counts[0] + row_count, counts[1] + chunk_count

    def record_table_rows(self, receiver_site: str, row_count: int) -> None:
        self._table_row_count += row_count
        self._remote_row_count += row_count * (receiver_site != self._context.identity.site)

    def log_forwarded_step(self, shard: int, step: int, settled_step: int) -> None:
        counts = self._table_row_count, self._remote_row_count
        self._table_row_count = self._remote_row_count = 0
        context, totals = self._context, self.settle_steps(settled_step)
        context.events.emit(GradientForwarded(context.generation, shard, step, totals, *counts))

    def discard_rows(self, shard: int | None, step: int, reason: DiscardReason, count: int) -> None:
        context = self._context
        self._totals.discarded += count
        context.events.emit(GradientDiscarded(context.generation, shard, step, reason, count, {}))

    def refuse_rows(self, step: int, row_count: int) -> None:
        self._totals.computed += row_count
        self.discard_rows(None, step, "non_finite", row_count)

    def settle_steps(self, stop_step: int) -> GradientAccount:
        """Count the steps below `stop_step` as applied, and return a copy of the totals."""
        totals = self._totals
        for step in [key for key in self._pending if key < stop_step]:
            row_count, chunk_count = self._pending.pop(step)
            totals.pending -= row_count
            totals.applied += row_count
            totals.accepted_chunk_count += chunk_count
        self._count_lost_chunks()
        # The transport counts repairs for all payloads, so gradients get their share.
        counts, initial = self._context.flows.get_sent_counts(), self._initial_counts
        fraction = (counts.lost_count - initial.lost_count) / max(
            counts.chunk_count - initial.chunk_count, 1
        )
        repair_count = max(
            round(fraction * totals.sent_chunk_count), totals.retransmitted_chunk_count
        )
        totals.retransmitted_chunk_count = repair_count
        return msgspec.structs.replace(totals, oldest_pending_step=min(self._pending, default=None))

    def _count_lost_chunks(self) -> None:
        """The newly accepted chunks have had the loss rate of the recent datagrams."""
        totals, previous = self._totals, self._delivery_counts
        if chunk_count := totals.accepted_chunk_count - totals.sealed_chunk_count:
            counts = self._delivery_counts = self._context.flows.get_delivery_counts()
            datagram_count = max(counts.chunk_count - previous.chunk_count, 1)
            self._lost_count += (
                chunk_count * (counts.lost_count - previous.lost_count) / datagram_count
            )
            totals.sealed_chunk_count += chunk_count
            repaired_count = totals.repaired_chunk_count
            totals.repaired_chunk_count += min(
                max(round(self._lost_count) - repaired_count, 0), chunk_count
            )

    def close(
        self, shard: int | None, stop_step: int, reason: DiscardReason, is_evicted: bool = False
    ) -> None:
        self.settle_steps(stop_step)
        for step, (row_count, _) in sorted(self._pending.items()):
            self._totals.pending -= row_count
            self.discard_rows(shard, step, reason, row_count)
        context, self._pending = self._context, {}
        context.events.emit(AccountClosed(context.generation, shard, self._totals, is_evicted))
