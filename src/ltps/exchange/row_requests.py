"""Clients' requests for table rows, and the encoding of their replies."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from ltps.exchange.chunk_writer import Bucket, ChunkWriter
from ltps.exchange.chunks import (
    COLD,
    FLAGS,
    OLDEST_STEP,
    PREFETCH,
    ChunkKind,
    read_field,
    read_keys,
)
from ltps.exchange.context import DataContext
from ltps.link.interfaces import ChunkBatch, Peer, Priority
from ltps.tensors.layout import Ids

BACKGROUND = COLD | PREFETCH


class RowRequest(NamedTuple):
    client: Peer
    set_id: int
    flags: int
    min_version: int
    stripes: Ids
    ids: Ids

    @property
    def is_background(self) -> bool:
        return self.flags & BACKGROUND == BACKGROUND

    @property
    def step(self) -> int:
        """The step that uses the rows, in a synchronous job that prefetches one step ahead."""
        return self.min_version + self.is_background


def parse_requests(client: Peer, set_id: int, chunks: ChunkBatch, widths: Ids) -> list[RowRequest]:
    """Return a request for each run of chunks with equal flags and minimum version."""
    flags, versions = chunks.payloads[:, FLAGS[0]], read_field(chunks, OLDEST_STEP)
    fields = list(zip(flags.tolist(), versions.tolist(), strict=True))
    requests, start = [], 0
    for stop in range(1, len(fields) + 1):
        if stop == len(fields) or fields[stop] != fields[start]:
            keys = read_keys(chunks.payloads[start:stop], widths, 0)
            requests.append(RowRequest(client, set_id, *fields[start], *keys))
            start = stop
    return requests


class ReplyWriter:
    """Answers several requests in one pass. `stripes` and `ids` are their keys, concatenated."""

    def __init__(
        self, context: DataContext, shard: int, requests: list[RowRequest], versions: Iterable[int]
    ) -> None:
        self._outbox = context.outbox
        self._requests = requests
        buckets = []
        for request, version in zip(requests, versions, strict=False):
            encodings = context.get_encodings(shard, request.client.site)
            encoding = encodings.cold_rows if request.flags & COLD else encodings.hot_rows
            buckets.append(Bucket(shard, request.set_id, 0, version, encoding, encoding))
        self._writer = ChunkWriter(context, ChunkKind.ROWS, buckets)
        self.stripes = np.concatenate([request.stripes for request in requests])
        self.ids = np.concatenate([request.ids for request in requests])
        self._buckets = np.arange(len(requests)).repeat([len(item.ids) for item in requests])

    def add_blocks(self, indices: Ids | slice, values: np.ndarray, rows: Ids) -> None:
        """Answer the keys at `indices` as in `ChunkWriter.add_blocks`."""
        keys = self.stripes[indices], self.ids[indices], self._buckets[indices]
        self._writer.add_blocks(*keys, values, rows)

    def send_replies(self) -> None:
        for request, chunks in zip(self._requests, self._writer.build_messages(), strict=True):
            priority = Priority.ROWS if request.is_background else Priority.PARAMETERS
            if len(chunks.lengths):
                # Rows take longer to forward than the dense chunks that share their transfer.
                self._outbox.add_chunks(request.client.peer_id, chunks, priority, is_first=True)
