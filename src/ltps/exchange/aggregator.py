"""An aggregator: a remote shard's representative in one site.

It sums the site's gradients and forwards them as one message, taking over the residual for what
it accepted. It relays dense parameters and caches rows, both with their versions unchanged.
"""

import copy
import functools

from ltps.exchange.chunks import ChunkKind, MessageKey
from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.messages import Join, RowRequest
from ltps.exchange.row_cache import RowCache
from ltps.exchange.shard_client import ShardClient, decode_request_ids
from ltps.exchange.shard_service import ShardService
from ltps.link.interfaces import ChunkBatch, DataPlaneMessage, Peer, PeerId
from ltps.logs.exchange_events import (
    AccountClosed,
    DiscardReason,
    GradientAccount,
    GradientForwarded,
)
from ltps.tensors.codec import get_record_size

MAX_CUT_THROUGH_FAN_OUT = 16
"""With more workers per site, a transfer per worker and received batch costs more than it saves."""


class Aggregator(ShardService):
    def __init__(self, context: DataContext, shard: int) -> None:
        super().__init__(context, shard, is_aggregator=True)
        self._account = GradientAccount()
        self._upstream = ShardClient(context, shard, context.shard_servers[shard], self._account)
        self._get_encoding = functools.partial(context.get_encoding, self._upstream.server)
        cluster = context.config.cluster
        self._is_cut_through = cluster.worker_count <= MAX_CUT_THROUGH_FAN_OUT * len(cluster.sites)
        self.checkpoint_step: int | None = None
        """Nothing is deferred across this step, since a restore would lose it."""
        self._caches = {}
        for index in context.layout.table_segments.values():
            segment = context.layout.segments[index]
            record_size = get_record_size(self._get_encoding(index), segment.block_width)
            self._caches[index] = RowCache(
                self._upstream, index, segment.local_block_count, record_size
            )

    def get_version(self) -> int:
        return self._upstream.dense.newest_version

    def handle_join(self, first_step: int) -> None:
        self._upstream.send_participation(Join, first_step)

    def handle_closed_step(self, closed: ClosedStep) -> None:
        self._upstream.sender.queue_message(closed.marker, closed.parts)
        self._upstream.sender.send_messages(
            defer_rows=self.context.config.has_deferred_rows()
            and closed.marker.step + 1 != self.checkpoint_step
        )
        self.context.log_carried_blocks()
        self.context.events.emit(
            GradientForwarded(
                self.context.generation, self.shard, closed.marker.step, copy.copy(self._account)
            )
        )

    def serve_rows(self, client: Peer, request: RowRequest) -> None:
        self._caches[request.segment].read_blocks(
            decode_request_ids(request),
            request.minimum_version,
            functools.partial(self.send_rows, client, request, self._get_encoding(request.segment)),
        )

    def handle_message(self, source: PeerId, message: DataPlaneMessage, now: float) -> None:
        if source == self._upstream.server.peer_id:
            self._upstream.handle_message(message)
        else:
            super().handle_message(source, message, now)

    def handle_chunks(
        self, source: PeerId, key: MessageKey, chunks: ChunkBatch, now: float
    ) -> None:
        if source != self._upstream.server.peer_id:
            super().handle_chunks(source, key, chunks, now)
        elif key.kind == ChunkKind.DENSE:
            self._relay_dense(key.message_id, chunks)
        else:
            self._upstream.handle_chunks(key, chunks)

    def _relay_dense(self, version: int, chunks: ChunkBatch) -> None:
        dense = self._upstream.dense
        batch_count = len(dense.get_batches(version))
        dense.add_chunks(version, chunks)
        if self._is_cut_through:
            for batch in dense.get_batches(version)[batch_count:]:
                self.publisher.relay_chunks(version, batch)
        if dense.complete_version > self.publisher.version:
            complete_chunks = dense.get_complete_chunks()
            self.publisher.publish_version(dense.complete_version, lambda _: complete_chunks)
            # Without workers in this site, the shard's open step gets an empty message.
            self.receiver.allow_empty_steps(dense.complete_version + 1)

    def poll(self, now: float) -> float:
        timer = super().poll(now)
        for cache in self._caches.values():
            cache.send_fetch()
        return timer

    def close(self, reason: DiscardReason) -> None:
        super().close(reason)
        self._upstream.sender.discard_pending(reason)
        self.context.log_carried_blocks()
        self.context.events.emit(AccountClosed(self.context.generation, self.shard, self._account))
