"""The rounding error that a table's rows may have on their way to the workers.

It is a fraction of the size of the table's recent updates, so a row that is read is as close to the
shard's as one that is a fraction of a step old. The size is the median over rows, of the column
with the smallest updates: neither a few new rows nor a dominant column can raise it.
"""

import numpy as np

from ltps.exchange.sparse_rows import SegmentRows
from ltps.exchange.wire.stripes import Stripes
from ltps.tensors.layout import DENSE_SEGMENT, Values
from ltps.tensors.shard_state import ShardState

ERROR_FRACTION = 0.25
SAMPLE_ROW_COUNT = 32
AVERAGING_STEP_COUNT = 8


class RowPrecision:
    def __init__(self, stripes: Stripes, state: ShardState) -> None:
        self._stripes = stripes
        self._state = state
        self.max_errors: Values = np.zeros(len(stripes.widths), np.float32)
        """By stripe."""
        self._update_sizes = [np.zeros(width, np.float32) for width in stripes.row_widths]
        self.sample: SegmentRows = {}
        """Some rows of the last step, before their update."""

    def sample_rows(self, gradient: SegmentRows) -> None:
        """Call this before a step's first update."""
        self.sample = {
            segment: (sample_ids, self._state.read_rows(segment, sample_ids))
            for segment, (ids, _) in gradient.items()
            if segment != DENSE_SEGMENT and len(sample_ids := ids[:SAMPLE_ROW_COUNT].copy())
        }

    def measure_updates(self) -> None:
        """Call this after a step's last update."""
        sample, self.sample = self.sample, {}
        for segment, (ids, previous) in sample.items():
            updates = np.sort(np.abs(self._state.read_rows(segment, ids) - previous), axis=0)
            medians, sizes = updates[(len(ids) - 1) // 2], self._update_sizes[segment]
            sizes += (medians - sizes) / AVERAGING_STEP_COUNT
            np.fmin(sizes, 2 * medians, out=sizes)  # Follows a drop of the learning rate at once.
            stripes = self._stripes.by_segment[segment]
            minimums = np.minimum.reduceat(sizes, self._stripes.columns[stripes])
            self.max_errors[stripes] = ERROR_FRACTION * minimums
