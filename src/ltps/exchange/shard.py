"""A shard: applies each closed step and serves the resulting parameters."""

import functools
from collections.abc import Callable

import msgspec
import numpy as np

from ltps.exchange.chunks import ChunkKind, MessageKey, pack_chunks
from ltps.exchange.closed_step import ClosedStep
from ltps.exchange.context import DataContext
from ltps.exchange.gradient import GradientPart
from ltps.exchange.gradient_sender import log_discard
from ltps.exchange.messages import RowRequest
from ltps.exchange.parameters import list_dense_rows
from ltps.exchange.shard_client import decode_request_ids
from ltps.exchange.shard_service import ShardService
from ltps.link.interfaces import ChunkBatch, Peer
from ltps.tensors.codec import FP32, encode_records, find_finite_rows
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.shard_state import ShardState

SnapshotCallback = Callable[[int, ShardState], None]


class Shard(ShardService):
    def __init__(self, context: DataContext, shard: int, state: ShardState) -> None:
        super().__init__(context, shard, is_aggregator=False)
        self._state = state
        self._hyperparameters = [group.options for group in context.layout.model.groups]
        self._dense_ids = np.arange(len(list_dense_rows(context.layout, shard)))
        self._snapshot_request: tuple[int, SnapshotCallback] | None = None
        self._publish_dense(state.parameters[DENSE_SEGMENT].copy(), is_exact=True)

    def get_version(self) -> int:
        return self.receiver.open_step

    def handle_join(self, first_step: int) -> None:
        self.receiver.allow_empty_steps(first_step)

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> None:
        self._snapshot_request = (step, on_reached)
        self._serve_snapshot_request()

    def _serve_snapshot_request(self) -> None:
        if self._snapshot_request and self._snapshot_request[0] == self.get_version():
            on_reached, self._snapshot_request = self._snapshot_request[1], None
            on_reached(self.shard, self._state)

    def handle_closed_step(self, closed: ClosedStep) -> None:
        marker, sync = closed.marker, self.context.config.sync
        if marker.hyperparameters:
            self._hyperparameters = msgspec.msgpack.decode(marker.hyperparameters)
        dense = self._state.parameters[DENSE_SEGMENT]
        age = sync.get_pipeline_depth() if sync.extrapolation and not marker.is_flush else 0
        previous_dense = dense.copy() if age else None
        parts = {part.segment: part for part in closed.parts}
        for segment in sorted({*marker.segments, *parts}):
            rows, gradient = self._average_rows(segment, parts.get(segment), closed.divisor)
            self._state.apply_gradient(segment, rows, gradient, self._hyperparameters)
        if previous_dense is None:
            published = dense.copy()
        else:
            # Workers use this version `age` steps from now: dense + age * (dense - previous).
            published = np.subtract(dense, previous_dense, out=previous_dense)
            if age > 1:
                published *= age
            published += dense
        self._publish_dense(published, is_exact=marker.is_flush)
        self._serve_snapshot_request()

    def _average_rows(
        self, segment_index: int, part: GradientPart | None, divisor: int
    ) -> tuple[Ids, Values]:
        segment = self.context.layout.segments[segment_index]
        if part is None:
            return np.empty(0, np.int64), np.empty((0, segment.row_width), np.float32)
        part.values /= np.float32(divisor)
        is_finite = find_finite_rows(part.values)
        if not is_finite.all():
            refused = part.select_blocks(~is_finite)
            log_discard(self.context, self.shard, refused, "non_finite", is_in_account=False)
            part = part.select_blocks(is_finite)
        return segment.join_blocks(part.ids, part.values)

    def _publish_dense(self, values: Values, is_exact: bool) -> None:
        """Publish `values`. A version that may be the last is exact: scripts keep it."""
        context, version, ids = self.context, self.get_version(), self._dense_ids
        key = MessageKey(ChunkKind.DENSE, context.generation, self.shard, version)

        @functools.cache
        def encode_chunks(encoding: int) -> ChunkBatch:
            records = encode_records(values, ids, encoding)
            return pack_chunks(
                key, DENSE_SEGMENT, encoding, ids, records, version, context.chunk_size
            )

        self.publisher.publish_version(
            version, lambda encoding: encode_chunks(FP32 if is_exact else encoding)
        )

    def serve_rows(self, client: Peer, request: RowRequest) -> None:
        segment = self.context.layout.segments[request.segment]
        blocks = self._state.parameters[request.segment]
        ids = indices = decode_request_ids(request)
        if segment.blocks_per_row > 1:
            rows, positions = np.unique(ids // segment.blocks_per_row, return_inverse=True)
            blocks = segment.split_rows(blocks[rows])
            indices = positions * segment.blocks_per_row + ids % segment.blocks_per_row
        encoding = self.context.get_encoding(client, request.segment)
        records = encode_records(blocks, indices, encoding)
        self.send_rows(client, request, encoding, ids, records, self.get_version())
