"""The division of a model into blocks, the unit of transfer.

A *stripe* is a range of at most MAX_BLOCK_WIDTH columns of one segment. A block is one row of one
stripe, so its key is a stripe index and a global row id. The dense segment is stripe 0.
"""

from collections.abc import Iterator

import numpy as np

from ltps.tensors.alignment import allocate_rows
from ltps.tensors.id_index import IdIndex
from ltps.tensors.layout import MAX_BLOCK_WIDTH, Ids, Layout, Values
from ltps.tensors.model import GroupSpec, Hyperparameters

DENSE_STRIPE = 0
ANY_ID = -1


class Stripes:
    """The arrays are indexed by stripe."""

    def __init__(self, layout: Layout) -> None:
        self.by_segment: list[range] = []
        fields: list[tuple[int, int, int, int]] = []
        for index, segment in enumerate(layout.segments):
            self.by_segment.append(range(len(fields), len(fields) + segment.blocks_per_row))
            row_count = ANY_ID if segment.is_dynamic else segment.row_count
            for block in range(segment.blocks_per_row):
                column = block * segment.block_width
                width = min(segment.block_width, segment.row_width - column)
                fields.append((index, column, width, row_count))
        self.segments, self.columns, self.widths, self.row_counts = np.array(fields).T.copy()
        self.row_widths = [segment.row_width for segment in layout.segments]
        self.needs_bf16 = np.zeros(len(fields), np.bool_)
        """Of the gradients of tables with momentum. It accumulates the rounding errors of E4M3,
        which get no feedback in a row that the next step lacks (journal/number-formats.md)."""
        self._layout = layout
        self.record_hyperparameters([group.options for group in layout.model.groups])

    def record_hyperparameters(self, hyperparameters: Hyperparameters) -> None:
        """Extend `needs_bf16` to the tables that have momentum with these options."""
        model = self._layout.model
        for item in model.parameters:
            if item.is_table and (index := item.group_index) is not None:
                group = GroupSpec(model.groups[index].optimizer, hyperparameters[index])
                stripes = self.by_segment[self._layout.table_segments[item.name]]
                self.needs_bf16[stripes] |= group.has_momentum

    def list_keys(self, segment: int, ids: Ids) -> tuple[Ids, Ids]:
        """Return the stripe and the id of each block of the rows `ids`, stripe by stripe."""
        stripes = self.by_segment[segment]
        block_ids = ids if len(stripes) == 1 else np.tile(ids, len(stripes))
        return np.arange(stripes.start, stripes.stop).repeat(len(ids)), block_ids

    def group_blocks(self, stripes: Ids) -> Iterator[tuple[int, Ids]]:
        """Yield each segment that has one of `stripes`, in order, and the indices of its blocks."""
        segments = self.segments.take(stripes)
        order, start = segments.astype(np.uint16).argsort(kind="stable"), 0
        for segment, count in enumerate(np.bincount(segments).tolist()):
            if count:
                yield segment, order[start : start + count]
            start += count

    def join_blocks(self, segment: int, table: "BlockTable", positions: Ids) -> tuple[Ids, Values]:
        """Return the rows that contain the blocks at `positions`; their other blocks are zero."""
        ids, stripes = table.ids[positions], self.by_segment[segment]
        if self.row_widths[segment] == MAX_BLOCK_WIDTH:
            return ids, table.values.take(positions, axis=0, mode="clip")
        if len(stripes) == 1:
            return ids, table.values[positions, : self.row_widths[segment]]
        rows = IdIndex(len(ids))
        row_indices, block_stripes = rows.insert_keys(ids), table.groups[positions]
        values = np.zeros((rows.count, self.row_widths[segment]), np.float32)
        for stripe in stripes:
            mask, column, width = block_stripes == stripe, self.columns[stripe], self.widths[stripe]
            values[row_indices[mask], column : column + width] = table.values[
                positions[mask], :width
            ]
        return rows.ids, values


class BlockTable(IdIndex):
    """Blocks by key. A new block is uninitialized, and a narrow block uses the first columns."""

    def __init__(self, capacity: int = 0) -> None:
        super().__init__(capacity)
        self.values: Values = allocate_rows(capacity, MAX_BLOCK_WIDTH)

    def reserve_keys(self, added_count: int) -> None:
        if self.count + added_count > len(self.values):
            super().reserve_keys(added_count)
            stored, self.values = self.values, allocate_rows(self.capacity, MAX_BLOCK_WIDTH)
            self.values[: self.count] = stored[: self.count]
