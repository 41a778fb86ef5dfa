"""What a shard and an aggregator have in common: the service that they offer to clients."""

import abc
from collections import deque

from ltps.exchange.chunks import ChunkKind, MessageKey, pack_chunks
from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.gradient_receiver import GradientReceiver
from ltps.exchange.messages import EndMarker, Join, Leave, RowRequest, Subscribe
from ltps.exchange.parameters import DensePublisher
from ltps.link.interfaces import ChunkBatch, DataPlaneMessage, Peer, PeerId, Priority
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.codec import Records
from ltps.tensors.layout import Ids

MAX_BLOCK_COUNT_PER_POLL = 4096


class ShardService(abc.ABC):
    def __init__(self, context: DataContext, shard: int, is_aggregator: bool) -> None:
        self.context = context
        self.shard = shard
        self.receiver = GradientReceiver(context, shard, is_aggregator)
        self.publisher = DensePublisher(context)
        self._early_subscribers: set[PeerId] = set()
        self._deferred_requests: dict[int, deque[tuple[Peer, RowRequest]]] = {}

    @abc.abstractmethod
    def get_version(self) -> int:
        """Return the newest version that the shard is known to have."""

    @abc.abstractmethod
    def handle_closed_step(self, closed: ClosedStep) -> None: ...

    @abc.abstractmethod
    def handle_join(self, first_step: int) -> None:
        """Let the shard reach `first_step` even if no worker contributes before it."""

    @abc.abstractmethod
    def serve_rows(self, client: Peer, request: RowRequest) -> None:
        """Answer `request`, whose minimum version the shard has reached."""

    def add_clients(self, peers: list[Peer], is_initial: bool) -> None:
        self.receiver.add_senders(peers, is_initial)
        for peer in peers:
            self.context.network.add_peer(peer)
            if peer.peer_id in self._early_subscribers:
                self._early_subscribers.remove(peer.peer_id)
                self._subscribe_client(peer)

    def remove_client(self, peer_id: PeerId) -> None:
        if peer_id in self.receiver.senders:
            self.receiver.remove_sender(peer_id)
            self.publisher.remove_subscriber(peer_id)

    def _subscribe_client(self, peer: Peer) -> None:
        self.context.network.send_message(peer.peer_id, self.receiver.subscribe_sender(peer))
        self.publisher.add_subscriber(peer)

    def handle_message(self, source: PeerId, message: DataPlaneMessage, now: float) -> None:
        sender = self.receiver.senders.get(source)
        if sender is None:
            # A rejoining worker can learn of its membership before this server does.
            if isinstance(message, Subscribe):
                self._early_subscribers.add(source)
        elif isinstance(message, EndMarker | Join | Leave):
            self.receiver.handle_message(source, message, now)
            if isinstance(message, Join):
                self.handle_join(message.first_step)
        elif isinstance(message, RowRequest):
            requests = self._deferred_requests.setdefault(message.minimum_version, deque())
            requests.append((sender.peer, message))
        elif isinstance(message, Subscribe):
            self._subscribe_client(sender.peer)

    def handle_chunks(
        self, source: PeerId, key: MessageKey, chunks: ChunkBatch, now: float
    ) -> None:
        if key.kind == ChunkKind.GRADIENT:
            self.receiver.handle_chunks(source, key.message_id, chunks, now)

    def poll(self, now: float) -> float:
        """Close one step or serve some rows. Return `now` if more work may be pending."""
        if closed := self.receiver.poll(now):
            self.handle_closed_step(closed)
            return now
        block_count = 0
        while self._deferred_requests and min(self._deferred_requests) <= self.get_version():
            requests = self._deferred_requests[min(self._deferred_requests)]
            client, request = requests.popleft()
            if not requests:
                del self._deferred_requests[request.minimum_version]
            self.serve_rows(client, request)
            block_count += len(request.deltas) // request.delta_size
            if block_count >= MAX_BLOCK_COUNT_PER_POLL:
                return now
        return self.receiver.get_timer()

    def send_rows(
        self,
        client: Peer,
        request: RowRequest,
        encoding: int,
        ids: Ids,
        records: Records,
        versions: Ids | int,
    ) -> None:
        context = self.context
        if client.peer_id in self.receiver.senders:
            key = MessageKey(ChunkKind.ROWS, context.generation, self.shard, request.request_id)
            chunks = pack_chunks(
                key, request.segment, encoding, ids, records, versions, context.chunk_size
            )
            context.network.send_chunks(client.peer_id, chunks, Priority.ROWS, repair=True)

    def close(self, reason: DiscardReason) -> None:
        self.receiver.discard_late_messages(reason)
        for peer_id in self.receiver.senders:
            self.publisher.remove_subscriber(peer_id)
