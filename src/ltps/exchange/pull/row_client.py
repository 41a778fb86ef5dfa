"""The requesting side of row reads: sends a plan's keys, and stores the replies."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_keys import encode_keys
from ltps.exchange.pull.row_plan import RowPlan
from ltps.exchange.push.gradient_encoder import locate_shards
from ltps.exchange.wire.chunks import NO_STEP
from ltps.exchange.wire.messages import USE_COUNT_TYPE, RowReply, RowRequest, RowUses
from ltps.exchange.wire.stripes import Stripes
from ltps.link.interfaces import PeerId, Priority
from ltps.tensors.layout import Ids


@dataclass(slots=True)
class _Range:
    """The blocks that were requested together."""

    stop_position: int
    pending_count: int
    """Of requests without their final reply."""


class RequestedPlan(RowPlan):
    def __init__(self, step: int, stripes: Stripes, expected_count: int = 0) -> None:
        super().__init__(step, stripes, expected_count)
        self.requested_count = 0
        self.final_count = 0
        """The blocks below this position are current for `step`, and never change again."""
        self.version = NO_STEP
        """The lowest of the final replies."""
        self.reply_count = 0
        self.pending_ranges: deque[_Range] = deque()


@dataclass(slots=True)
class _Request:
    plan: RequestedPlan
    positions: Ids
    range: _Range
    is_prefetch: bool
    next_index: int = 0
    replies: dict[int, RowReply] = field(default_factory=dict)
    """Those that have overtaken an earlier one."""


class RowClient:
    def __init__(
        self, context: DataContext, shards: list[int], get_server: Callable[[int], PeerId | None]
    ) -> None:
        """`get_server` returns a shard's next hop, or None while there is no connection."""
        self._context = context
        self._shards = shards
        self._get_server = get_server
        self._requests: dict[int, dict[int, _Request]] = {shard: {} for shard in shards}
        """By shard and request id."""

    def request_blocks(self, plan: RequestedPlan, is_prefetch: bool) -> None:
        """Request the blocks that were added to `plan` since the last call."""
        start, plan.requested_count = plan.requested_count, plan.count
        if start == plan.count:
            return
        indices = locate_shards(self._context, self._shards, plan.groups[start:], plan.ids[start:])
        positions, sizes = (
            start + indices.astype(np.uint16).argsort(kind="stable"),
            np.bincount(indices),
        )
        plan.pending_ranges.append(blocks := _Range(plan.count, int(np.count_nonzero(sizes))))
        for shard, size in zip(self._shards, sizes.tolist(), strict=False):
            if size:
                self._send_request(shard, _Request(plan, positions[:size], blocks, is_prefetch))
                positions = positions[size:]

    def report_uses(self, plan: RequestedPlan, positions: Ids, counts: Ids) -> None:
        indices = locate_shards(
            self._context, self._shards, plan.groups[positions], plan.ids[positions]
        )
        for index, shard in enumerate(self._shards):
            part = (indices == index).nonzero()[0]
            if len(part) and (server_id := self._get_server(shard)):
                keys = encode_keys(plan.keys, positions[part]).data
                message = RowUses(shard, plan.step, keys, counts[part].astype(USE_COUNT_TYPE).data)
                self._context.outbox.add_chunked_message(server_id, message, Priority.CONTROL)

    def repeat_requests(self, shard: int) -> None:
        """Start the pending requests again. A new next hop cannot correct another's replies."""
        requests, self._requests[shard] = self._requests[shard], {}
        for item in requests.values():
            self._send_request(
                shard, _Request(item.plan, item.positions, item.range, item.is_prefetch)
            )

    def _send_request(self, shard: int, request: _Request) -> None:
        request_id, plan = next(self._context.request_ids), request.plan
        self._requests[shard][request_id] = request
        if server_id := self._get_server(shard):
            keys = encode_keys(plan.keys, request.positions).data
            message = RowRequest(shard, request_id, plan.step, request.is_prefetch, keys)
            # Behind a backlog of gradients, a request would make its worker later still.
            self._context.outbox.add_chunked_message(server_id, message, Priority.CONTROL)

    def handle_reply(self, reply: RowReply) -> None:
        requests = self._requests[reply.shard]
        if (request := requests.get(reply.request_id)) is None:
            return
        request.replies[reply.index], plan = reply, request.plan
        while next_reply := request.replies.pop(request.next_index, None):
            plan.store_blocks(request.positions, next_reply.tags, next_reply.data)
            request.next_index += 1
            plan.reply_count += 1
            if next_reply.final_version is not None:
                del requests[reply.request_id]
                plan.version = min(plan.version, next_reply.final_version)
                request.range.pending_count -= 1
        while plan.pending_ranges and not plan.pending_ranges[0].pending_count:
            plan.final_count = plan.pending_ranges.popleft().stop_position
