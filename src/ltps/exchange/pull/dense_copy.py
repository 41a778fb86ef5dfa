"""A receiver's copy of the published dense parameters.

A version is either whole values, or deltas from the previous version. A shard's deltas apply once
and in order, so every receiver's copy is bit-identical to the shard's own.

A worker applies chunks as they arrive, so its rows can be newer than their shard's version. Other
receivers pass their copy on to subscribers, and apply only complete versions, when they are idle.

The NORM field of a version's chunks holds the fp32 norm of the gradient that led to it, or
NaN if that step was not clipped. So the norm needs no message, and never arrives late.
"""

import functools
import math

import numpy as np
from numba import njit

from ltps.exchange.context import DataContext
from ltps.exchange.wire.chunk_collector import ChunkCollector
from ltps.exchange.wire.chunk_writer import NO_VALUES, Bucket, ChunkWriter
from ltps.exchange.wire.chunks import (
    NORM,
    ChunkKind,
    MessageKey,
    add_values,
    create_empty_chunk,
    read_keys,
)
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.codec import E4M3, FP32, Bytes
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout, Values


@njit("void(u1[:, ::1], i8[::1], i4[::1], i8, i4[::1], i8, b1, f4[:, ::1])", cache=True, nogil=True)
def _apply_batch(
    payloads: Bytes,
    widths: Ids,
    local_rows: np.ndarray,
    offset: int,
    row_versions: np.ndarray,
    version: int,
    is_replaced: bool,
    values: Values,
) -> None:
    """Give the rows of one shard's chunks `version`, except those that already have it."""
    positions = read_keys(payloads, widths, 0)[1]
    for index in range(len(positions)):
        position = positions[index] = local_rows[positions[index]] + offset
        if row_versions[position] >= version:
            positions[index] = -1
            continue
        row_versions[position] = version
        for column in range(DENSE_WIDTH if is_replaced else 0):
            values[position, column] = 0
    add_values(payloads, widths, 0, np.empty(0, np.float32), values, positions)


def _view_norms(chunks: ChunkBatch) -> Values:
    offset, size = NORM
    return chunks.payloads[:, offset : offset + size].view("<f4")


def list_dense_rows(layout: Layout, shard: int) -> Ids:
    """Return the global id of each of the shard's dense rows."""
    return layout.get_default_rows(DENSE_SEGMENT, shard).list_ids()


class DenseCopy:
    def __init__(self, context: DataContext, shards: list[int]) -> None:
        self._context = context
        layout = context.layout
        row_count = layout.max_dense_row_count
        self.values: Values = allocate_rows(len(shards) * row_count, DENSE_WIDTH, np.zeros)
        """By shard and local row, so that a chunk's rows are adjacent in memory."""
        self._offsets = {shard: index * row_count for index, shard in enumerate(shards)}
        self._local_rows = layout.dense_local_rows
        self.versions = dict.fromkeys(shards, -1)
        self.averaged_norm: tuple[int, float] | None = None
        """The newest step that is known to be clipped, and its averaged gradient's norm."""
        self._row_versions = np.full(len(self.values), -1, np.int32)
        self._block_counts = {shard: len(list_dense_rows(layout, shard)) for shard in shards}
        self._get_ids = functools.cache(functools.partial(list_dense_rows, layout))
        self._collectors: dict[int, dict[tuple[int, int], ChunkCollector]] = {
            shard: {} for shard in shards
        }
        """By shard, then by version and chunk kind."""
        self._unapplied: dict[int, tuple[int, int, ChunkCollector]] = {}
        """By shard: the version that `values` lacks, with its chunk kind and chunks."""

    def get_oldest_version(self) -> int:
        return min(self.versions.values())

    @functools.cached_property
    def _positions(self) -> Ids:
        """By global id, in a copy of all shards."""
        layout = self._context.layout
        positions = np.empty(layout.segments[DENSE_SEGMENT].row_count, np.int64)
        for shard, offset in self._offsets.items():
            positions[list_dense_rows(layout, shard)] = offset + np.arange(
                self._block_counts[shard]
            )
        return positions

    def read_values(self, dense: Values) -> None:
        """Write the rows of all shards to `dense`, in the order of their ids."""
        self.values.take(self._positions, axis=0, out=dense, mode="clip")

    def add_chunks(self, key: MessageKey, chunks: ChunkBatch) -> ChunkBatch | None:
        """Advance to the versions that `chunks` complete. Return those of `chunks` that are new."""
        if key.message_id <= self.versions.get(key.shard, key.message_id):
            return None
        collectors, collector_key = self._collectors[key.shard], (key.message_id, key.kind)
        if not (collector := collectors.get(collector_key)):
            collector = collectors[collector_key] = ChunkCollector()
            norm, step = float(_view_norms(chunks)[0, 0]), key.message_id - 1
            if not math.isnan(norm):
                self.averaged_norm = max(self.averaged_norm or (-1, 0), (step, norm))
        new_chunks = collector.add_chunks(chunks)
        is_worker = self._context.identity.role == "worker"
        if is_worker and self._can_apply(key.shard, *collector_key):
            self._apply_chunks(key.shard, *collector_key, collector)
        block_count = self._block_counts[key.shard]
        for version, kind in sorted(collectors) if collector.block_count == block_count else ():
            is_next = self._can_apply(key.shard, version, kind)
            if version <= self.versions[key.shard]:
                del collectors[version, kind]
            elif is_next and collectors[version, kind].block_count == block_count:
                if key.shard in self._unapplied:
                    self.update_values()
                self._unapplied[key.shard] = version, kind, collectors.pop((version, kind))
                self.versions[key.shard] = version
        if is_worker:
            self.update_values()
        return new_chunks

    def update_values(self) -> None:
        while self._unapplied:
            shard, item = self._unapplied.popitem()
            self._apply_chunks(shard, *item)

    def _can_apply(self, shard: int, version: int, kind: int) -> bool:
        return kind == ChunkKind.DENSE_VALUES or version == self.versions[shard] + 1

    def _apply_chunks(self, shard: int, version: int, kind: int, collector: ChunkCollector) -> None:
        batches, collector.batches = collector.batches, []
        widths, offset = self._context.stripes.widths, self._offsets[shard]
        rows = self._row_versions, version, kind == ChunkKind.DENSE_VALUES, self.values
        for batch in batches:
            _apply_batch(batch.payloads, widths, self._local_rows, offset, *rows)

    def set_version(self, shard: int, version: int, values: Values, is_exact: bool) -> ChunkBatch:
        """Move the only shard's copy towards `values`, and return the chunks that do the same."""
        self.versions[shard] = version
        if is_exact or self._context.is_exact:
            self.values[: len(values)] = values
            return self._encode_version(shard, values, NO_VALUES)
        return self._encode_version(shard, values, self.values)

    def list_chunks(self, shard: int, known_version: int) -> list[ChunkBatch]:
        """Return what brings a receiver from `known_version` to the state of this copy."""
        batches = [batch for item in self._collectors[shard].values() for batch in item.batches]
        if known_version < self.versions[shard]:
            self.update_values()
            batches.append(self._encode_version(shard, self.values, NO_VALUES))
        return batches

    def _encode_version(self, shard: int, values: Values, reference: Values) -> ChunkBatch:
        """Encode `values` whole, or as deltas from `reference`."""
        kind, encoding = ChunkKind.DENSE_DELTAS, E4M3
        if reference is NO_VALUES:
            kind, encoding = ChunkKind.DENSE_VALUES, FP32
        ids, version = self._get_ids(shard), self.versions[shard]
        if not len(ids):
            key = MessageKey(kind, self._context.generation, shard, version)
            return self._write_norm(create_empty_chunk(key), version)
        writer = ChunkWriter(self._context, kind, encoding, [Bucket(shard, version, 0, version)])
        zeros = np.zeros(len(ids), np.int64)
        positions = np.arange(len(ids)) + self._offsets[shard]
        writer.add_blocks(zeros, ids, zeros, values, positions, reference)
        return self._write_norm(writer.build_messages()[0], version)

    def _write_norm(self, chunks: ChunkBatch, version: int) -> ChunkBatch:
        step, norm = self.averaged_norm or (None, math.nan)
        _view_norms(chunks)[:] = norm if step == version - 1 else math.nan
        return chunks
