"""Counts the uses of an owner's rows of one table by site, and proposes better homes."""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.exchange.plans.plan import NO_POSITIONS, Mask
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import Ids

COUNTS, IS_LEAVING = "counts", "is_leaving"
MAX_COUNT = 8
"""A row's counts are halved when one reaches it, so that they follow a change in the data."""
MIN_PREDICTED_FRACTION, MIN_STANDARD_SCORE, OUTCOME_DECAY = 0.1, 4.5, 0.8
"""Rows move only while recent counts have predicted uses better than the sites' shares would."""

_RESTORED_COUNT = 2
_SCANS_PER_EXPIRY_PERIOD = 2


@njit("void(u1[:, ::1], i8[::1], b1[:, ::1], i8[::1], f8[:, ::1], i8[::1])", cache=True, nogil=True)
def _count_uses(
    counts: NDArray[np.uint8],
    rows: Ids,
    is_used: Mask,
    homes: Ids,
    outcomes: NDArray[np.float64],
    best_homes: Ids,
) -> None:
    """Add to `outcomes[predicted home, user]`. A better home leads by a standard deviation."""
    home_count = counts.shape[1]
    for index, row in enumerate(rows):
        row_counts, leader, is_tied = counts[row], 0, False
        for home in range(1, home_count):
            if row_counts[home] > row_counts[leader]:
                leader, is_tied = home, False
            elif row_counts[home] == row_counts[leader]:
                is_tied = True
        best = current = homes[index]
        for home in range(home_count):
            outcomes[leader, home] += is_used[index, home] and not is_tied
            row_counts[home] += is_used[index, home]
        for home in range(home_count):
            if row_counts[home] > row_counts[best]:
                best = home
        best_count, current_count = np.int64(row_counts[best]), np.int64(row_counts[current])
        is_clear = (best_count - current_count) ** 2 >= best_count + current_count
        best_homes[index] = best if is_clear else current
        if best_count >= MAX_COUNT:
            for home in range(home_count):
                row_counts[home] >>= 1


class UseCounts:
    def __init__(self, home_count: int) -> None:
        self.store = KeyedRowStore()
        """An entry's last step is that of its last use."""
        self.store.add_column(COUNTS, (home_count,), np.uint8)
        self.store.add_column(IS_LEAVING, (), np.bool_)
        self._outcomes = np.zeros((home_count, home_count))

    def _find_entries(self, ids: Ids, step: int) -> Ids:
        store = self.store
        rows = store.find_rows(ids)
        if (is_new := rows == ABSENT).any():
            rows[is_new] = new_rows = store.insert_ids(ids[is_new], step)
            store.columns[COUNTS][new_rows], store.columns[IS_LEAVING][new_rows] = 0, False
        return rows

    def add_restored_rows(self, ids: Ids, home: int, step: int) -> None:
        """Counts are not saved, but a row that has moved to `home` was used there."""
        rows = self._find_entries(ids, step)
        self.store.columns[COUNTS][rows, home] = _RESTORED_COUNT

    def record_uses(
        self, ids: Ids, is_used: Mask, homes: Ids, step: int, shares: NDArray[np.float64]
    ) -> Ids:
        """Return the home that each row should have.

        `is_used` has a column for each home, and `shares` its fraction of the workers.
        """
        rows, best_homes = self._find_entries(ids, step), np.empty_like(homes)
        columns = self.store.columns
        columns[LAST_STEPS][rows] = step
        self._outcomes *= OUTCOME_DECAY
        _count_uses(columns[COUNTS], rows, is_used, homes, self._outcomes, best_homes)
        if not self._is_predictive(shares):
            return homes
        return np.where(columns[IS_LEAVING][rows], homes, best_homes)

    def _is_predictive(self, shares: NDArray[np.float64]) -> bool:
        """An owner cannot count the shares itself: once rows have moved, its site has most uses."""
        outcomes = self._outcomes
        if not (total := outcomes.sum()):
            return False
        expected = outcomes.sum(axis=1) @ shares
        excess = outcomes.trace() - expected
        deviation = math.sqrt(max(expected * (1 - expected / total), 1))
        return excess > max(
            MIN_PREDICTED_FRACTION * (total - expected), MIN_STANDARD_SCORE * deviation
        )

    def mark_leaving_rows(self, ids: Ids) -> None:
        self.store.columns[IS_LEAVING][self.store.find_rows(ids)] = True

    def list_expired_ids(self, step: int, expiry_step_count: int) -> Ids:
        """Scan some entries for the staying rows that were not used in that many steps."""
        if not (store := self.store).row_count:
            return NO_POSITIONS
        start = store.scan_position % store.row_count
        count = 1 + _SCANS_PER_EXPIRY_PERIOD * store.row_count // expiry_step_count
        window = slice(start, stop := min(start + count, store.row_count))
        store.scan_position, steps = stop, store.columns[LAST_STEPS][window]
        is_expired = (steps >= store.min_live_step) & (steps < step - expiry_step_count)
        return store.columns[IDS][window][is_expired & ~store.columns[IS_LEAVING][window]]
