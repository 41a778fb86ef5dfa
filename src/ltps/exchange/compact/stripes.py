"""The division of a model into blocks, the unit of transfer.

A *stripe* is a range of at most MAX_BLOCK_WIDTH columns of one segment. A block is one row of one
stripe, so its key is a stripe index and a global row id. The dense segment is stripe 0.
"""

import numpy as np

from ltps.tensors.layout import Layout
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
