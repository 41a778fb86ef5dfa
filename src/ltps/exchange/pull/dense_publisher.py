"""Sends the chunks of dense versions to subscribers.

A subscriber whose link is too slow gets no further deltas until its queue is empty, and then whole
values, so its queue is bounded. Neither does a relay until it has removed its evicted workers.
"""

import functools
from collections import deque
from dataclasses import dataclass, field

from ltps.exchange.context import DataContext
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.link.interfaces import ChunkBatch, Peer, PeerId, Priority


@dataclass(slots=True)
class _Subscriber:
    peer: Peer
    unsent_versions: deque[int] = field(default_factory=deque)
    is_lagging: bool = False


class DensePublisher:
    def __init__(self, context: DataContext, copy: DenseCopy) -> None:
        self._outbox = context.outbox
        self._max_queued_version_count = context.config.sync.staleness_bound + 2
        self._copy = copy
        self._stale_relay_ids = context.stale_relay_ids
        self._subscribers: dict[PeerId, _Subscriber] = {}

    def add_subscriber(self, peer: Peer, known_version: int) -> None:
        subscriber = _Subscriber(peer)
        if peer.role == "server":  # Aggregators go first, since their workers are a hop further.
            self._subscribers = {peer.peer_id: subscriber} | self._subscribers
        self._subscribers[peer.peer_id] = subscriber
        self._send_state(subscriber, known_version)

    def remove_subscriber(self, peer_id: PeerId) -> None:
        self._subscribers.pop(peer_id, None)

    def has_unsent_chunks(self) -> bool:
        return any(subscriber.unsent_versions for subscriber in self._subscribers.values())

    def publish_chunks(self, version: int, chunks: ChunkBatch) -> None:
        for subscriber in self._subscribers.values():
            if unsent_versions := subscriber.unsent_versions:
                subscriber.is_lagging |= (
                    version > unsent_versions[0] + self._max_queued_version_count
                )
            if not subscriber.is_lagging:
                self._send_chunks(subscriber, version, chunks)

    def _send_state(self, subscriber: _Subscriber, known_version: int) -> None:
        for shard, version in self._copy.versions.items():
            for chunks in self._copy.list_chunks(shard, known_version):
                self._send_chunks(subscriber, version, chunks)

    def _send_chunks(self, subscriber: _Subscriber, version: int, chunks: ChunkBatch) -> None:
        if subscriber.peer.peer_id in self._stale_relay_ids:
            subscriber.is_lagging = True
            return
        subscriber.unsent_versions.append(version)
        on_sent = functools.partial(self._handle_sent_chunks, subscriber)
        self._outbox.add_chunks(subscriber.peer.peer_id, chunks, Priority.PARAMETERS, True, on_sent)

    def _handle_sent_chunks(self, subscriber: _Subscriber) -> None:
        subscriber.unsent_versions.popleft()
        self.resume_subscriber(subscriber.peer.peer_id)

    def resume_subscriber(self, peer_id: PeerId) -> None:
        subscriber = self._subscribers.get(peer_id)
        if subscriber and subscriber.is_lagging and not subscriber.unsent_versions:
            subscriber.is_lagging = False
            self._send_state(subscriber, -1)
