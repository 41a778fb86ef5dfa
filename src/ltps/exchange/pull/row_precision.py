"""The rounding error that a table's rows may have on their way to the workers.

It is a fraction of the size of the table's recent updates, so a row that is read is as close to the
shard's as one that is a fraction of a step old. The size is the median over rows, of the column
with the smallest updates: neither a few new rows nor a dominant column can raise it. Nor can a
majority of new rows, since the size is also limited by the rows that change least.

Where int16 exceeds that error, it still serves unless it also erases the digits of a small column.
"""

import numpy as np

from ltps.exchange.sparse_rows import SegmentRows
from ltps.exchange.wire.stripes import Stripes
from ltps.tensors.layout import DENSE_SEGMENT, Values
from ltps.tensors.shard_state import ShardState

ERROR_FRACTION = 0.25
CONVERGED_ROW_QUANTILE = 0.125
MAX_MEDIAN_RATIO = 2
"""The size counts as at most this multiple of the update at CONVERGED_ROW_QUANTILE."""
SAMPLE_ROW_COUNT = 32
AVERAGING_STEP_COUNT = 8
MAX_RELATIVE_ERROR = 2**-12
"""Of a column's mean magnitude. int16 exceeds it beside a value that is 28 times as large."""
EXACT = -1
"""The maximum error of a stripe that is sent as fp32."""
_INT16_ERROR = 1 / (12**0.5 * np.iinfo(np.int16).max)
"""The root mean square, relative to the largest magnitude of a block."""


def _select_quantile(values: Values, quantile: float) -> Values:
    return np.sort(values, axis=0)[int(quantile * (len(values) - 1))]


class RowPrecision:
    def __init__(self, stripes: Stripes, state: ShardState) -> None:
        self._stripes = stripes
        self._state = state
        self._max_errors = np.zeros(len(stripes.widths), np.float32)
        """By stripe."""
        self._current_segments: set[int] = set()
        """Those whose `_max_errors` follow from their present `_update_sizes`."""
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
        sample, self.sample, self._current_segments = self.sample, {}, set()
        for segment, (ids, previous) in sample.items():
            updates = np.abs(self._state.read_rows(segment, ids) - previous)
            medians, sizes = _select_quantile(updates, 0.5), self._update_sizes[segment]
            if median_norm := _select_quantile(norms := updates.sum(axis=1), 0.5):
                converged_norm = _select_quantile(norms[norms > 0], CONVERGED_ROW_QUANTILE)
                medians *= min(MAX_MEDIAN_RATIO * converged_norm, median_norm) / median_norm
            sizes += (medians - sizes) / AVERAGING_STEP_COUNT
            np.fmin(sizes, 2 * medians, out=sizes)  # Follows a drop of the learning rate at once.

    def get_max_errors(self, segment: int, rows: Values, is_exact: bool = False) -> Values:
        """Return them by stripe, for a read of `rows`. A table may be read before any update."""
        if is_exact:
            return np.full_like(self._max_errors, EXACT)
        if segment not in self._current_segments:
            if len(rows) >= SAMPLE_ROW_COUNT:
                self._current_segments.add(segment)
            stripes = self._stripes.by_segment[segment]
            columns, magnitudes = self._stripes.columns[stripes], np.abs(rows[:SAMPLE_ROW_COUNT])
            errors = ERROR_FRACTION * self._update_sizes[segment]
            limits = np.maximum(errors, MAX_RELATIVE_ERROR * magnitudes.mean(axis=0))
            int16_errors = _INT16_ERROR * np.maximum.reduceat(magnitudes, columns, axis=1).mean(0)
            needs_fp32 = int16_errors > np.minimum.reduceat(limits, columns)
            errors = np.minimum.reduceat(errors, columns)
            self._max_errors[stripes] = np.where(needs_fp32, EXACT, errors)
        return self._max_errors
