"""The rows of one table that a worker reads during one step.

Each row is pulled once per step, so every lookup in the step sees the same value.
"""

import functools
from dataclasses import dataclass

import numpy as np

from ltps.exchange.chunks import OLDEST_STEP, add_values, read_field, read_ids
from ltps.exchange.gradient import locate_ids
from ltps.exchange.shard_client import ShardClient
from ltps.exchange.worker_gradient import sort_rows_by_shard
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.layout import Ids, Layout, Values


@dataclass(slots=True)
class _RowSet:
    ids: Ids
    rows: Values


class StepRows:
    def __init__(self, layout: Layout, table: str, clients: list[ShardClient]) -> None:
        self._layout = layout
        self._segment_index = layout.table_segments[table]
        self._segment = layout.segments[self._segment_index]
        self._clients = clients
        self._row_sets: tuple[_RowSet, ...] = ()
        self.pending_fetch_count = 0
        self.versions: set[int] = set()

    def request_rows(self, ids: Ids, minimum_version: int) -> None:
        """Pull those of ascending `ids` that have not been requested for this step."""
        if self._find_row_set(ids):
            return
        for row_set in self._row_sets:
            ids = ids[~locate_ids(row_set.ids, ids)[1]]
        if not len(ids):
            return
        segment = self._segment
        blocks = np.zeros((len(ids) * segment.blocks_per_row, segment.block_width), np.float32)
        order, block_ids, slices = sort_rows_by_shard(self._layout, segment, ids)
        positions = segment.get_block_ids(order)
        for shard, span in slices.items():
            self.pending_fetch_count += 1
            self._clients[shard].fetch_blocks(
                self._segment_index,
                block_ids[span],
                minimum_version,
                functools.partial(self._store_blocks, blocks, block_ids[span], positions[span]),
            )
        rows = blocks.reshape(len(ids), -1)[:, : segment.row_width]
        self._row_sets += (_RowSet(ids, rows),)

    def _store_blocks(
        self, blocks: Values, block_ids: Ids, positions: Ids, chunks: ChunkBatch
    ) -> None:
        add_values(
            chunks.payloads, 1.0, blocks, positions[block_ids.searchsorted(read_ids(chunks))]
        )
        self.versions.add(int(read_field(chunks, OLDEST_STEP).min()))
        self.pending_fetch_count -= 1

    def _find_row_set(self, ids: Ids) -> _RowSet | None:
        return next((item for item in self._row_sets if np.array_equal(item.ids, ids)), None)

    def gather_rows(self, ids: Ids) -> Values | None:
        """Return the rows, for reading only, or None if any is pending or was not requested."""
        if self.pending_fetch_count:
            return None
        if matching_set := self._find_row_set(ids):
            return matching_set.rows
        values = np.empty((len(ids), self._segment.row_width), np.float32)
        found_count = 0
        for row_set in self._row_sets:
            positions, is_present = locate_ids(row_set.ids, ids)
            values[is_present] = row_set.rows[positions[is_present]]
            found_count += int(np.count_nonzero(is_present))
        return values if found_count == len(ids) else None
