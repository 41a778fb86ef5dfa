"""Answers a shard's row requests once it has their minimum versions.

A cold stage changes only rows that its step has read. The other rows of an EARLY request are
therefore sent while the stage is open, which overlaps their transfer with that of the gradients.
"""

import itertools
import math
from collections import defaultdict

import numpy as np

from ltps.exchange.chunks import COLD, EARLY
from ltps.exchange.context import DataContext
from ltps.exchange.row_requests import ReplyWriter, RowRequest
from ltps.tensors.id_index import IdIndex
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.shard_state import ShardState

MAX_BLOCK_COUNT_PER_POLL = 8192
"""Of background work, since the pacer sends nothing meanwhile."""
MAX_RECORDED_BLOCK_COUNT = 1 << 20
"""Bounds the memory that lookups within one version, as in a validation pass, can take."""


class ShardRows:
    def __init__(self, context: DataContext, state: ShardState) -> None:
        self._context = context
        self._state = state
        self.has_work = False
        """The owner sets this when a version changes."""
        self._requests: list[RowRequest] = []
        self._requests_by_step: dict[int, list[RowRequest]] = defaultdict(list)
        self._recorded_count = 0
        self._first_recorded_step = math.inf
        self._read_blocks = -1, IdIndex()
        """A step, and the blocks that it has read."""

    def add_request(self, request: RowRequest, version: int) -> None:
        self._requests.append(request)
        self.has_work = True
        if request.flags & EARLY:
            # Another server may have answered the requests for earlier steps.
            self._first_recorded_step = min(self._first_recorded_step, request.step + 1)
        if request.step < self._first_recorded_step:
            return
        self._requests_by_step[request.step].append(request)
        self._recorded_count += len(request.ids)
        for step in [step for step in self._requests_by_step if step < version]:
            self._recorded_count -= sum(len(item.ids) for item in self._requests_by_step.pop(step))
        if self._recorded_count > MAX_RECORDED_BLOCK_COUNT:
            self._requests_by_step.clear()
            self._recorded_count, self._first_recorded_step = 0, math.inf

    def serve_requests(self, version: int, published_version: int) -> None:
        """Answer the critical requests that are ready, or else some background ones.

        `published_version` is `version + 1` between the stages of a step.
        """
        ready = [
            item
            for item in self._requests
            if item.min_version <= (version if item.flags & COLD else published_version)
        ]
        is_early = not ready and version >= self._first_recorded_step
        if is_early:
            ready = [
                item
                for item in self._requests
                if item.flags & EARLY and item.min_version <= published_version
            ]
        requests = [item for item in ready if not item.is_background]
        if not requests:
            sizes = itertools.accumulate((len(item.ids) for item in ready), initial=0)
            requests = ready[: sum(size < MAX_BLOCK_COUNT_PER_POLL for size in sizes)]
        answered = set(map(id, requests))
        self._requests = [item for item in self._requests if id(item) not in answered]
        self.has_work = bool(requests and self._requests)
        if is_early:
            requests = [self._postpone_read_blocks(item, version) for item in requests]
        if requests:
            self._send_replies(requests, version)

    def _postpone_read_blocks(self, request: RowRequest, step: int) -> RowRequest:
        """Queue the part of `request` that `step` has read, and return the rest."""
        if self._read_blocks[0] != step:
            reads = self._requests_by_step[step]
            self._read_blocks = step, IdIndex(sum(len(item.ids) for item in reads))
            for item in reads:
                self._read_blocks[1].insert_keys(item.ids, item.stripes)
        is_read = self._read_blocks[1].find_positions(request.ids, request.stripes) != ABSENT
        postponed, rest = (
            request._replace(
                flags=request.flags & ~EARLY, stripes=request.stripes[mask], ids=request.ids[mask]
            )
            for mask in (is_read, ~is_read)
        )
        self._requests.append(postponed)
        return rest

    def _send_replies(self, requests: list[RowRequest], version: int) -> None:
        writer = ReplyWriter(self._context, self._state.shard, requests, itertools.repeat(version))
        for segment, indices in self._context.stripes.group_blocks(writer.stripes):
            values = self._state.read_rows(segment, writer.ids.take(indices))
            writer.add_blocks(indices, values, np.arange(len(indices)))
        writer.send_replies()
