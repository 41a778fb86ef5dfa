"""Decides which table rows must be current, from their frequency in this worker's own batches.

A row is *cold* only if it is clearly less frequent than its table's most frequent rows. A table
without such rows, whose ids are uniform or all rare, is therefore wholly hot. So is a model
that uses so few rows that a delay would save no time.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.config.schema import SyncSection
from ltps.tensors.id_probe import get_home_slot
from ltps.tensors.layout import Ids

HOT_FRACTION = 0.5
"""Of the frequency of the table's most frequent rows."""
NOISE_FRACTION = 0.125
"""Of the counted steps: the margin by which a cold row's count is below the threshold."""
TOP_ROW_FRACTION = 0.01
"""A padding or default id alone does not make the other rows cold."""
WARM_UP_STEP_COUNT = 7
"""So few steps cannot reveal a long tail. They assume one, in order to meet the deadline."""
MAX_STEP_COUNT = 64
"""All counts are halved when they cover this many steps."""
_SLOT_BIT_COUNT = 21
"""Rows that share a slot add up, which errs towards hot."""


@njit("u1[::1](u1[::1], i8, i8[:], u1)", cache=True, nogil=True)
def _add_counts(counts: NDArray[np.uint8], segment: int, ids: Ids, increment: int) -> np.ndarray:
    result = np.empty(len(ids), np.uint8)
    for index, row_id in enumerate(ids):
        slot = get_home_slot(counts, row_id + (segment << 48))
        result[index] = min(counts[slot] + increment, 255)
        if increment:
            counts[slot] = result[index]
    return result


class HotRowDetector:
    def __init__(self, sync: SyncSection) -> None:
        self._sync = sync
        self._counts = np.zeros(1 << _SLOT_BIT_COUNT, np.uint8)
        self._step_count = 1
        self._row_counts: dict[int, int] = {}
        self._cold_counts: dict[int, float] = {}
        """By segment: the highest count of a cold row."""

    def start_step(self) -> None:
        self._step_count += 1
        if self._step_count >= MAX_STEP_COUNT and self._cold_counts:
            self._step_count = MAX_STEP_COUNT // 2
            self._counts >>= 1

    def record_rows(self, segment: int, ids: Ids, is_first: bool) -> None:
        """Count rows that a step uses. Its first rows of a table set the table's threshold."""
        counts = _add_counts(self._counts, segment, ids, 1)
        if is_first and len(ids):
            self._row_counts[segment] = len(ids)
            self._cold_counts[segment] = self._compute_cold_count(np.sort(counts, kind="stable"))

    def _compute_cold_count(self, sorted_counts: NDArray[np.uint8]) -> float:
        last_rank, step_count = len(sorted_counts) - 1, self._step_count
        cold_fraction = 1 - self._sync.min_hot_row_count / sum(self._row_counts.values())
        if cold_fraction <= 0:
            return -1
        if step_count <= WARM_UP_STEP_COUNT:
            return max(1, 0.75 * step_count)
        top_count = int(sorted_counts[max(last_rank - 1 - int(TOP_ROW_FRACTION * last_rank), 0)])
        threshold = HOT_FRACTION * min(top_count, step_count) - NOISE_FRACTION * (step_count + 2)
        return min(threshold, int(sorted_counts[int(cold_fraction * last_rank)]) - 1)

    def find_hot_rows(self, segment: int, ids: Ids) -> NDArray[np.bool_]:
        """Safe on the script's thread."""
        sync = self._sync
        if not sync.get_prefetch_depth() or sync.stale_hot_rows:
            return np.full(len(ids), not sync.get_prefetch_depth())
        return _add_counts(self._counts, segment, ids, 0) > self._cold_counts.get(segment, -1)
