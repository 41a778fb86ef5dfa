"""Merges the row requests of a relay's or aggregator's clients, and passes the replies on."""

import math
from dataclasses import dataclass, field

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_client import RequestedPlan, RowClient
from ltps.exchange.pull.row_reads import MAX_CACHED_BLOCK_COUNT, Read
from ltps.exchange.pull.row_uses import UseCounter
from ltps.exchange.wire.chunks import ALL_SHARDS
from ltps.exchange.wire.messages import RowRequest, RowUses
from ltps.link.interfaces import PeerId

MERGE_FRACTION = 0.15
"""Of a step: how long a prefetch waits for those of the other clients."""


@dataclass(slots=True)
class _Step:
    plan: RequestedPlan
    uses: UseCounter
    reads: list[Read] = field(default_factory=list)
    """Those without a final reply."""
    clients: set[PeerId] = field(default_factory=set)
    request_time: float = math.inf
    is_prefetch: bool = True
    final_count: int = -1
    reply_count: int = 0
    """Both are the plan's when `reads` were last served."""


class RowForwarder:
    def __init__(self, context: DataContext, shard: int, client: RowClient) -> None:
        self._context = context
        self._client = client
        self._forwards_early = shard != ALL_SHARDS
        """A relay's workers get all rows in one reply, since shared memory is no bottleneck."""
        self._steps: dict[int, _Step] = {}
        self._close_time = -math.inf
        self._step_durations_s = [0.0, 0.0, 0.0]

    def record_close(self, step: int, now: float) -> None:
        """The clients have pushed `step`, so no further prefetch is worth waiting for."""
        self._step_durations_s = [*self._step_durations_s[1:], now - self._close_time]
        self._close_time = now
        self._steps = {key: item for key, item in self._steps.items() if key >= step or item.reads}
        for item in self._steps.values():
            self._request_blocks(item)

    def has_pending_reads(self, step: int) -> bool:
        return step in self._steps and bool(self._steps[step].reads)

    def has_pending_unannounced_reads(self, step: int) -> bool:
        return self.has_pending_reads(step) and not self._steps[step].is_prefetch

    def add_request(
        self, client_id: PeerId, request: RowRequest | RowUses, client_count: int, now: float
    ) -> None:
        item = self._steps.get(request.step)
        if item is None or (item.plan.count > MAX_CACHED_BLOCK_COUNT and not item.reads):
            previous = self._steps.get(request.step - 1)
            plan = RequestedPlan(
                request.step, self._context.stripes, previous.plan.count if previous else 0
            )
            item = self._steps[request.step] = _Step(plan, UseCounter(plan, self._context.stripes))
        if isinstance(request, RowUses):
            item.uses.add_report(request)
        else:
            item.reads.append(Read(self._context, item.plan, client_id, request))
            item.clients.add(client_id)
            item.final_count, item.reply_count = -1, 0
            item.is_prefetch &= request.is_prefetch
            if self._context.row_threshold:
                item.uses.add_request(item.reads[-1].positions)
        is_merging = item.is_prefetch and len(item.clients) < client_count
        delay_s = MERGE_FRACTION * min(self._step_durations_s) if is_merging else 0
        item.request_time = min(item.request_time, now + delay_s)

    def _request_blocks(self, item: _Step) -> None:
        if self._context.row_threshold:
            uses = item.uses.take_unreported_uses(item.plan.requested_count)
            self._client.report_uses(item.plan, *uses)
        self._client.request_blocks(item.plan, item.is_prefetch)
        item.request_time = math.inf

    def poll(self, now: float, is_idle: bool) -> float:
        """Send the final replies that are ready, or else one early reply if `is_idle`."""
        timer, has_final_replies = math.inf, False
        for item in self._steps.values():
            if item.request_time <= now:
                self._request_blocks(item)
            timer, plan = min(timer, item.request_time), item.plan
            if item.final_count != plan.final_count:
                reads, item.reads, item.final_count = item.reads, [], plan.final_count
                for read in reads:
                    if read.stop_position <= plan.final_count:
                        read.send_reply(plan.version)
                        has_final_replies = True
                    else:
                        item.reads.append(read)
        for item in self._steps.values() if self._forwards_early and is_idle else ():
            if item.reply_count != (count := item.plan.reply_count):
                if has_final_replies:
                    return now
                for read in item.reads:
                    if read.revision < count:
                        read.revision = count
                        read.send_reply(None)
                        return now
                item.reply_count = count
        return timer
