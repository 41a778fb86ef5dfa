"""A worker's or an aggregator's connection to the next hop of one shard."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from ltps.exchange.chunks import ChunkCollector, ChunkKind, MessageKey, concatenate_chunks
from ltps.exchange.context import DataContext
from ltps.exchange.gradient_sender import GradientSender
from ltps.exchange.messages import (
    Join,
    Leave,
    Receipt,
    RetransmitRequest,
    RowRequest,
    Subscribe,
    Subscribed,
)
from ltps.exchange.parameters import DenseCache
from ltps.link.interfaces import ChunkBatch, DataPlaneMessage, Peer, Priority
from ltps.logs.exchange_events import GradientAccount
from ltps.tensors.layout import Ids


def decode_request_ids(request: RowRequest) -> Ids:
    return np.frombuffer(request.deltas, f"<u{request.delta_size}").astype(np.int64).cumsum()


@dataclass(slots=True)
class _RowFetch:
    block_count: int
    collector: ChunkCollector
    on_complete: Callable[[ChunkBatch], None]


class ShardClient:
    def __init__(
        self, context: DataContext, shard: int, server: Peer, account: GradientAccount
    ) -> None:
        self._context = context
        self._shard = shard
        self.server = server
        self.sender = GradientSender(context, shard, server, account)
        self.dense = DenseCache(context.layout, shard)
        self.subscription: Subscribed | None = None
        self._fetches: dict[int, _RowFetch] = {}
        self._request_count = 0
        context.network.add_peer(server)
        context.network.send_message(server.peer_id, Subscribe(context.generation, shard))

    def send_participation(self, message_type: type[Join | Leave], step: int) -> None:
        message = message_type(self._context.generation, self._shard, step)
        self._context.network.send_message(self.server.peer_id, message)

    def fetch_blocks(
        self,
        segment: int,
        ids: Ids,
        minimum_version: int,
        on_complete: Callable[[ChunkBatch], None],
    ) -> None:
        """Pull the blocks with nonempty, ascending `ids` once the shard has `minimum_version`."""
        request_id = self._request_count = (self._request_count + 1) % 2**32
        self._fetches[request_id] = _RowFetch(len(ids), ChunkCollector(), on_complete)
        deltas = ids.copy()
        deltas[1:] -= ids[:-1]
        delta_size = np.min_scalar_type(deltas.max()).itemsize
        request = RowRequest(
            self._context.generation,
            self._shard,
            request_id,
            segment,
            minimum_version,
            delta_size,
            deltas.astype(f"<u{delta_size}").tobytes(),
        )
        # Each priority is its own ordered stream: a long request delays no end marker.
        self._context.network.send_message(self.server.peer_id, request, Priority.PARAMETERS)

    def handle_message(self, message: DataPlaneMessage) -> None:
        if isinstance(message, Receipt):
            self.sender.handle_receipt(message)
        elif isinstance(message, RetransmitRequest):
            self.sender.handle_retransmit_request(message)
        elif isinstance(message, Subscribed):
            self.subscription = message

    def handle_chunks(self, key: MessageKey, chunks: ChunkBatch) -> None:
        if key.kind == ChunkKind.DENSE:
            self.dense.add_chunks(key.message_id, chunks)
        elif key.kind == ChunkKind.ROWS and (fetch := self._fetches.get(key.message_id)):
            fetch.collector.add_chunks(chunks)
            if fetch.collector.block_count == fetch.block_count:
                del self._fetches[key.message_id]
                fetch.on_complete(concatenate_chunks(fetch.collector.batches))
