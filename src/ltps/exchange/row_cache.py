"""An aggregator's read-through cache of one table's blocks on one shard.

Records stay encoded as the shard sent them, with the version at which it read them.
"""

import functools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.chunks import BLOCK_COUNT, OLDEST_STEP, read_field, read_ids, read_records
from ltps.exchange.gradient import merge_ids
from ltps.exchange.shard_client import ShardClient
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import Records
from ltps.tensors.layout import Ids

MAX_CONCURRENT_FETCH_COUNT = 4
"""Misses beyond this many fetches are combined, which fills the datagrams between sites."""

ReadCallback = Callable[[Ids, Records, Ids], None]
"""Receives ids, records and versions."""


@dataclass(slots=True)
class _Fetch:
    id_arrays: list[Ids] = field(default_factory=list)
    minimum_version: int = 0
    reads: list[tuple[Ids, ReadCallback]] = field(default_factory=list)
    """Reads that depend on this fetch or on earlier ones."""
    is_complete: bool = False


class RowCache:
    def __init__(
        self, client: ShardClient, segment: int, block_count: int, record_size: int
    ) -> None:
        self._client = client
        self._segment = segment
        self._records = np.zeros((block_count, record_size), np.uint8)
        self._versions = np.full(block_count, -1, np.int32)
        self._requested_versions = np.full(block_count, -1, np.int32)
        self._sent_fetches: deque[_Fetch] = deque()
        self._next_fetch = _Fetch()

    def read_blocks(self, ids: Ids, minimum_version: int, on_ready: ReadCallback) -> None:
        stale_ids = ids[self._versions[ids] < minimum_version]
        if not len(stale_ids):
            self._complete_read(ids, on_ready)
            return
        fetch = self._next_fetch
        unrequested_ids = stale_ids[self._requested_versions[stale_ids] < minimum_version]
        if len(unrequested_ids):
            self._requested_versions[unrequested_ids] = minimum_version
            fetch.id_arrays.append(unrequested_ids)
            fetch.minimum_version = max(fetch.minimum_version, minimum_version)
        (fetch if fetch.id_arrays else self._sent_fetches[-1]).reads.append((ids, on_ready))

    def send_fetch(self) -> None:
        """Request the blocks that reads have missed since the last fetch."""
        fetch = self._next_fetch
        if fetch.id_arrays and len(self._sent_fetches) < MAX_CONCURRENT_FETCH_COUNT:
            self._sent_fetches.append(fetch)
            self._next_fetch = _Fetch()
            self._client.fetch_blocks(
                self._segment,
                merge_ids(fetch.id_arrays),
                fetch.minimum_version,
                functools.partial(self._complete_fetch, fetch),
            )

    def _complete_fetch(self, fetch: _Fetch, chunks: ChunkBatch) -> None:
        ids = read_ids(chunks)
        records = read_records(chunks.payloads, self._records.shape[1])
        versions = read_field(chunks, OLDEST_STEP).repeat(read_field(chunks, BLOCK_COUNT))
        newer = (versions > self._versions[ids]).nonzero()[0]
        self._records[ids[newer]] = records[newer]
        self._versions[ids[newer]] = versions[newer]
        fetch.is_complete = True
        while self._sent_fetches and self._sent_fetches[0].is_complete:
            for read in self._sent_fetches.popleft().reads:
                self._complete_read(*read)

    def _complete_read(self, ids: Ids, on_ready: ReadCallback) -> None:
        on_ready(ids, self._records.take(ids, axis=0), self._versions[ids].astype(np.int64))
