"""Publication and reception of a shard's dense parameters.

A version supersedes all earlier ones. A subscriber has at most one version waiting to be sent,
so a slow subscriber skips versions instead of building a queue.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.chunks import ChunkCollector, concatenate_chunks, read_ids, write_values
from ltps.exchange.context import DataContext
from ltps.link.interfaces import ChunkBatch, Peer, PeerId, Priority, Transfer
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
    queued_transfer_count: int = 0
    transfers_by_version: dict[int, list[Transfer]] = field(default_factory=dict)

    def cancel_oldest_version(self) -> None:
        for transfer in self.transfers_by_version.pop(min(self.transfers_by_version)):
            transfer.cancel()


class DensePublisher:
    def __init__(self, context: DataContext) -> None:
        self._context = context
        self._subscribers: dict[PeerId, _Subscriber] = {}
        self.version = self._relayed_version = -1
        self._get_chunks: Callable[[int], ChunkBatch]

    def add_subscriber(self, peer: Peer) -> None:
        subscriber = self._subscribers[peer.peer_id] = _Subscriber(peer)
        self._send_newest(subscriber)

    def remove_subscriber(self, peer_id: PeerId) -> None:
        if subscriber := self._subscribers.pop(peer_id, None):
            while subscriber.transfers_by_version:
                subscriber.cancel_oldest_version()

    def publish_version(self, version: int, get_chunks: Callable[[int], ChunkBatch]) -> None:
        """Send `get_chunks(encoding)` to every subscriber."""
        self.version, self._get_chunks = version, get_chunks
        # Aggregators go first, because their workers are a further hop away.
        for subscriber in sorted(self._subscribers.values(), key=lambda item: item.peer.role):
            self._send_newest(subscriber)

    def relay_chunks(self, version: int, chunks: ChunkBatch) -> None:
        """Forward the next `chunks` of an incomplete version, so that two hops repair at once.

        A subscriber that is busy at a version's first chunks waits for `publish_version`.
        """
        is_first = version > self._relayed_version
        self._relayed_version = max(version, self._relayed_version)
        for subscriber in self._subscribers.values():
            is_starting = is_first and not subscriber.queued_transfer_count
            if is_starting or version in subscriber.transfers_by_version:
                self._send_chunks(subscriber, version, chunks)

    def _send_newest(self, subscriber: _Subscriber) -> None:
        if not subscriber.queued_transfer_count and subscriber.sent_version < self.version:
            chunks = self._get_chunks(self._context.get_encoding(subscriber.peer, DENSE_SEGMENT))
            self._send_chunks(subscriber, self.version, chunks)

    def _send_chunks(self, subscriber: _Subscriber, version: int, chunks: ChunkBatch) -> None:
        def handle_sent() -> None:
            subscriber.queued_transfer_count -= 1
            self._send_newest(subscriber)

        context = self._context
        if version > subscriber.sent_version:  # No transfer is queued, so none loses its callback.
            subscriber.sent_version = version
            if len(subscriber.transfers_by_version) >= context.config.sync.staleness_bound + 2:
                subscriber.cancel_oldest_version()
        subscriber.queued_transfer_count += 1
        transfer = context.network.send_chunks(
            subscriber.peer.peer_id, chunks, Priority.PARAMETERS, repair=True, on_sent=handle_sent
        )
        subscriber.transfers_by_version.setdefault(version, []).append(transfer)


class DenseCache:
    """Holds the newest complete version, and the chunks of newer ones."""

    def __init__(self, layout: Layout, shard: int) -> None:
        self.global_rows = list_dense_rows(layout, shard)
        self._collectors: dict[int, ChunkCollector] = {}
        self.complete_version = -1
        self.newest_version = -1
        """The highest version of any received chunk."""

    def get_batches(self, version: int) -> list[ChunkBatch]:
        """Return the chunks of `version` in order of arrival, unless it is superseded."""
        return self._collectors[version].batches if version in self._collectors else []

    def has_fraction(self, version: int, fraction: float) -> bool:
        """Return whether at least `fraction` of the rows have `version`, or all a newer one."""
        if (collector := self._collectors.get(version)) is None:
            return version <= self.complete_version
        return collector.block_count >= fraction * len(self.global_rows)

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
        """Write each row's newest copy up to `target_version`, or of the complete version."""
        unwritten_rows = self.global_rows.copy()
        for version, collector in sorted(self._collectors.items(), reverse=True):
            if version <= max(target_version, self.complete_version):
                chunks = concatenate_chunks(collector.batches)
                ids = read_ids(chunks)
                write_values(chunks.payloads, dense, unwritten_rows[ids])
                unwritten_rows[ids] = -1
