"""Publication and reception of a shard's dense parameters.

A version supersedes all earlier ones. A subscriber has at most one version waiting to be sent,
so a slow subscriber skips versions instead of building a queue.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.protocol.data.chunks import ChunkCollector, add_values, concatenate_chunks, read_ids
from ltps.protocol.data.context import DataContext
from ltps.protocol.interfaces import ChunkBatch, Peer, PeerId, Priority, Transfer
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values


def list_dense_rows(layout: Layout, shard: int) -> Ids:
    """Return the global index of each of the shard's dense rows, without padding."""
    segment = layout.segments[DENSE_SEGMENT]
    rows = layout.get_global_rows(shard, np.arange(segment.local_row_count))
    return rows[rows < segment.row_count]


@dataclass(slots=True)
class _Subscriber:
    peer: Peer
    sent_version: int = -1
    is_sending: bool = False
    transfers: list[Transfer] = field(default_factory=list)


class DensePublisher:
    def __init__(self, context: DataContext) -> None:
        self._context = context
        self._subscribers: dict[PeerId, _Subscriber] = {}
        self.version = -1
        self._get_chunks: Callable[[int], ChunkBatch]

    def add_subscriber(self, peer: Peer) -> None:
        subscriber = self._subscribers[peer.peer_id] = _Subscriber(peer)
        self._send_newest(subscriber)

    def remove_subscriber(self, peer_id: PeerId) -> None:
        if subscriber := self._subscribers.pop(peer_id, None):
            for transfer in subscriber.transfers:
                transfer.cancel()

    def publish_version(self, version: int, get_chunks: Callable[[int], ChunkBatch]) -> None:
        """Send `get_chunks(encoding)` to every subscriber."""
        self.version, self._get_chunks = version, get_chunks
        # Aggregators go first, because their workers are a further hop away.
        for subscriber in sorted(self._subscribers.values(), key=lambda item: item.peer.role):
            self._send_newest(subscriber)

    def _send_newest(self, subscriber: _Subscriber) -> None:
        if subscriber.is_sending or subscriber.sent_version == self.version:
            return

        def handle_sent() -> None:
            subscriber.is_sending = False
            self._send_newest(subscriber)

        subscriber.is_sending, subscriber.sent_version = True, self.version
        context, peer = self._context, subscriber.peer
        chunks = self._get_chunks(context.get_encoding(peer))
        subscriber.transfers.append(
            context.network.send_chunks(
                peer.peer_id, chunks, Priority.PARAMETERS, repair=True, on_sent=handle_sent
            )
        )
        if len(subscriber.transfers) > context.config.sync.staleness_bound + 2:
            subscriber.transfers.pop(0).cancel()


class DenseCache:
    """Holds the newest complete version, and the chunks of newer ones."""

    def __init__(self, layout: Layout, shard: int) -> None:
        self.global_rows = list_dense_rows(layout, shard)
        self._collectors: dict[int, ChunkCollector] = {}
        self.complete_version = -1
        self.newest_version = -1
        """The highest version of any received chunk."""

    def add_chunks(self, version: int, chunks: ChunkBatch) -> None:
        if version <= self.complete_version:
            return
        self.newest_version = max(self.newest_version, version)
        if version not in self._collectors:
            self._collectors[version] = ChunkCollector()
        collector = self._collectors[version]
        collector.add_chunks(chunks)
        if collector.block_count == len(self.global_rows):
            self.complete_version = version
            self._collectors = {
                key: value for key, value in self._collectors.items() if key >= version
            }

    def get_complete_chunks(self) -> ChunkBatch:
        return concatenate_chunks(self._collectors[self.complete_version].batches)

    def decode_rows(self, dense: Values, target_version: int) -> None:
        """Write the complete version to `dense`, then newer chunks up to `target_version`."""
        for version, collector in sorted(self._collectors.items()):
            if version <= max(target_version, self.complete_version):
                for batch in collector.batches:
                    rows = self.global_rows[read_ids(batch)]
                    dense[rows] = 0
                    add_values(batch.payloads, 1.0, dense, rows)
