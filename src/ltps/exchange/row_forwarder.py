"""Answers row requests from a read-through cache, and merges its misses into few requests."""

import math
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.chunks import PREFETCH
from ltps.exchange.context import DataContext
from ltps.exchange.row_requests import ReplyWriter, RowRequest
from ltps.exchange.row_set import LOCATION, VERSION, RowSet
from ltps.exchange.upstream import Upstream
from ltps.link.interfaces import PeerId
from ltps.tensors.layout import Ids

MERGE_FRACTION = 0.15
"""Of a step: how long a prefetch waits for those of the other clients."""
MAX_CACHED_BLOCK_COUNT = 1 << 19
"""Bounds the memory that lookups within one version, as in a validation pass, can take."""


@dataclass(slots=True)
class _Cache:
    rows: RowSet
    requested_count: int = 0
    request_time: float = math.inf
    clients: set[PeerId] = field(default_factory=set)
    reads: list[tuple[RowRequest, Ids, int]] = field(default_factory=list)
    """Unanswered requests, their blocks' positions, and the block count after their insertion."""


class RowForwarder:
    def __init__(self, context: DataContext, shard: int, upstream: Upstream) -> None:
        self._context = context
        self._shard = shard
        self._upstream = upstream
        self._caches: dict[tuple[int, int], _Cache] = {}
        """By flags and minimum version."""
        self._capacities: dict[int, int] = {}
        self._close_time = -math.inf
        self._step_durations_s = [0.0, 0.0, 0.0]

    def record_close(self, now: float) -> None:
        """The clients have pushed, so no further prefetch is worth waiting for."""
        self._step_durations_s = [*self._step_durations_s[1:], now - self._close_time]
        self._close_time = now
        for cache in self._caches.values():
            if cache.request_time < math.inf:
                cache.request_time = now

    def add_request(self, request: RowRequest, client_count: int, now: float) -> bool:
        """Return whether every client has made such a request."""
        key = request.flags, request.min_version
        cache = self._caches.get(key)
        if cache is None or (cache.rows.count > MAX_CACHED_BLOCK_COUNT and not cache.reads):
            self._caches = {
                (flags, version): item
                for (flags, version), item in self._caches.items()
                if item.reads or flags != request.flags or version > request.min_version
            }
            capacity = self._capacities.get(request.flags, 0)
            cache = self._caches[key] = _Cache(self._upstream.create_row_set(capacity))
        rows = cache.rows
        cache.reads.append((request, rows.insert_keys(request.ids, request.stripes), rows.count))
        cache.clients.add(request.client.peer_id)
        self._capacities[request.flags] = min(rows.capacity, MAX_CACHED_BLOCK_COUNT)
        is_merging = request.flags & PREFETCH and len(cache.clients) < client_count
        delay_s = MERGE_FRACTION * min(self._step_durations_s) if is_merging else 0
        cache.request_time = min(cache.request_time, now + delay_s)
        return len(cache.clients) >= client_count

    def poll(self, now: float) -> float:
        timer = math.inf
        for (flags, min_version), cache in self._caches.items():
            rows = cache.rows
            if cache.request_time <= now:
                positions = np.arange(cache.requested_count, rows.count)
                self._upstream.request_blocks(rows, positions, min_version, flags)
                cache.requested_count, cache.request_time = rows.count, math.inf
            timer = min(timer, cache.request_time)
            if cache.reads and cache.reads[0][2] <= rows.arrived_count:
                self._answer_reads(cache)
        return timer

    def _answer_reads(self, cache: _Cache) -> None:
        rows = cache.rows
        ready = [read for read in cache.reads if read[2] <= rows.arrived_count]
        del cache.reads[: len(ready)]
        requests = [read[0] for read in ready]
        entries = [rows.entries.take(read[1], axis=0) for read in ready]
        versions = (int(item[:, VERSION].min(initial=2**31)) for item in entries)
        writer = ReplyWriter(self._context, self._shard, requests, versions)
        locations = np.concatenate([item[:, LOCATION] for item in entries])
        writer.add_blocks(slice(None), rows.data, locations)
        writer.send_replies()
