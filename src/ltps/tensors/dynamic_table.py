"""Admission, expiry and the row limit of a dynamic table, on a shard or in a single process.

A *use* of an id is a step in which it has a gradient. A row expires at an exact step, and a
background scan frees it later, so results depend neither on that scan nor on the shard count.
"""

import numpy as np

from ltps.logs.base import EventSink
from ltps.logs.table_events import DynamicTableChanged, ModelNotice
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import LAST_STEPS, MIN_STEP, KeyedRowStore, TableMemoryError
from ltps.tensors.layout import Ids
from ltps.tensors.model import ParameterSpec
from ltps.tensors.row_store import NO_ROWS

USE_COUNTS = "use_counts"
CANDIDATES_PER_ROW = 8
"""With `max_row_count`, the least recently used candidates beyond this ratio are forgotten."""

_SCANS_PER_EXPIRY_PERIOD = 8
_MAX_SCAN_ROW_COUNT = 1 << 20
_MIN_REMOVAL_LIMIT = 4096
_EVICTION_SAMPLE_RATIO = 16
_MIN_EVICTION_SAMPLE_COUNT = 4096
_LOG_INTERVAL_STEP_COUNT = 100


class DynamicTable:
    def __init__(
        self,
        parameter: ParameterSpec,
        shard: int = 0,
        shard_count: int = 1,
        events: EventSink | None = None,
    ) -> None:
        if (options := parameter.dynamic) is None or parameter.initializer is None:
            raise ValueError(f"{parameter.name!r} lacks its dynamic options or its initializer")
        self.options = options
        self.initializer = parameter.initializer
        self.rows = KeyedRowStore()
        self.candidates = KeyedRowStore()
        """The ids that await admission."""
        self.candidates.add_column(USE_COUNTS, (), np.int32)
        self.failure: str | None = None
        """Why training must stop: the table exceeds its row limit or the available memory."""
        self.name = parameter.name
        self._shard = shard
        self._shard_count = shard_count
        self._events = events
        self._max_row_count = options.max_row_count
        if options.max_row_count is not None:
            self._max_row_count = len(range(shard, options.max_row_count, shard_count))
        self._new_id_count = 0
        self._admitted_count = self._evicted_count = 0
        self._logged_row_count: int | None = None
        self._next_log_step = 0
        self._has_evicted = False

    def start_logging(self, events: EventSink) -> None:
        """Log the changes from now on; the earlier ones are in another server's log."""
        self._events, self._logged_row_count = events, None
        self._admitted_count = self._evicted_count = 0

    def use_ids(self, ids: Ids, step: int) -> tuple[Ids, Ids]:
        """Record a use of `ids` (unique) in `step`; a repeated use in one step counts once.

        Returns the row of each id, or ABSENT if it is not admitted, and the indices of the ids
        whose rows are new. The caller initializes those rows.
        """
        self._record_initial_row_count()
        rows = self.rows.find_rows(ids)
        is_absent = rows == ABSENT
        stored_rows = rows[~is_absent]
        self.rows.prepare_write(stored_rows, [LAST_STEPS])
        self.rows.columns[LAST_STEPS][stored_rows] = step
        new_indices = np.flatnonzero(is_absent)
        if not len(new_indices):
            return rows, new_indices
        self._new_id_count += len(new_indices)
        try:
            if self.options.admission_use_count > 1:
                new_indices = new_indices[self._count_uses(ids[new_indices], step)]
            new_indices = new_indices[: self._enforce_row_limit(len(new_indices), step)]
            rows[new_indices] = self.rows.insert_ids(ids[new_indices], step)
        except TableMemoryError as error:
            self.failure = (
                f"{self._describe()} cannot grow beyond {self.rows.id_count:,} rows: {error}; add "
                "memory or shards, or set expiry_step_count, or max_row_count with overflow='evict'"
            )
            return rows, NO_ROWS
        self._admitted_count += len(new_indices)
        return rows, new_indices

    def end_step(self, step: int) -> None:
        """Call this after every step, also after one in which the table had no gradient."""
        self.apply_limits(step + 1)
        if self._events and step >= self._next_log_step:
            self._log_changes(self._events, step)

    def apply_limits(self, next_step: int) -> None:
        """Apply the expiry and the row limit, also to rows that were saved under other limits."""
        self._record_initial_row_count()
        if (expiry_step_count := self.options.expiry_step_count) is not None:
            for store in (self.rows, self.candidates):
                store.min_live_step = max(next_step - expiry_step_count, MIN_STEP)
                scan_count = 1 + _SCANS_PER_EXPIRY_PERIOD * store.row_count // expiry_step_count
                removal_limit = _MIN_REMOVAL_LIMIT + 2 * self._new_id_count
                _remove_expired_rows(store, min(scan_count, _MAX_SCAN_ROW_COUNT), removal_limit)
        self._new_id_count = 0
        self._enforce_row_limit(0, next_step)

    def record_moves(self, added_count: int) -> None:
        """Rows that change their shard are neither admitted nor expired."""
        if self._logged_row_count is not None:
            self._logged_row_count += added_count

    def _record_initial_row_count(self) -> None:
        if self._logged_row_count is None:
            self._logged_row_count = self.rows.id_count

    def _count_uses(self, ids: Ids, step: int) -> np.ndarray:
        """Return which of `ids`, none of which has a row, are admitted by this use."""
        store = self.candidates
        rows = store.find_rows(ids)
        is_known = rows != ABSENT
        rows = rows[is_known]
        store.prepare_write(rows)
        store.columns[USE_COUNTS][rows] += store.columns[LAST_STEPS][rows] != step
        store.columns[LAST_STEPS][rows] = step
        is_complete = store.columns[USE_COUNTS][rows] >= self.options.admission_use_count
        store.remove_rows(rows[is_complete])
        new_ids = ids[~is_known]
        if self._max_row_count is not None:
            limit = CANDIDATES_PER_ROW * self._max_row_count
            _evict_rows(store, store.id_count + len(new_ids) - limit, step)
            new_ids = new_ids[: max(limit - store.id_count, 0)]
        new_rows = store.insert_ids(new_ids, step)
        store.columns[USE_COUNTS][new_rows] = 1
        is_known[is_known] = is_complete
        return is_known

    def _enforce_row_limit(self, new_count: int, step: int) -> int:
        """Make room for `new_count` rows, and return how many of them may be inserted."""
        store, limit = self.rows, self._max_row_count
        if limit is None or store.id_count + new_count <= limit:
            return new_count
        if self.options.overflow == "evict":
            evicted_count = _evict_rows(store, store.id_count + new_count - limit, step)
            # If one step uses more ids than fit, the surplus is admitted and evicted at once.
            surplus_count = min(max(store.id_count + new_count - limit, 0), new_count)
            self._admitted_count += surplus_count
            self._record_evictions(evicted_count + surplus_count)
            return new_count - surplus_count
        _remove_expired_rows(store, store.row_count, store.id_count + new_count - limit)
        if store.id_count + new_count > limit:
            share = f"its share of {limit:,} rows of " if self._shard_count > 1 else ""
            self.failure = (
                f"{self._describe()} exceeds {share}max_row_count={self.options.max_row_count}; "
                "raise max_row_count, or set expiry_step_count or overflow='evict'"
            )
        # The rows are stored all the same, so that the last checkpoint lacks no gradient.
        return new_count

    def _record_evictions(self, count: int) -> None:
        self._evicted_count += count
        if count and self._events and not self._has_evicted:
            self._has_evicted, self._next_log_step = True, 0
            message = (
                f"table {self.name!r} has reached max_row_count={self.options.max_row_count} "
                "and evicts its least recently used rows"
            )
            self._events.emit(ModelNotice(message, is_warning=True))

    def _log_changes(self, events: EventSink, step: int) -> None:
        row_count = self.rows.id_count
        removed_count = (self._logged_row_count or 0) + self._admitted_count - row_count
        events.emit(
            DynamicTableChanged(
                table=self.name,
                shard=self._shard,
                step=step,
                row_count=row_count,
                candidate_count=self.candidates.id_count,
                admitted_count=self._admitted_count,
                expired_count=removed_count - self._evicted_count,
                evicted_count=self._evicted_count,
            )
        )
        self._admitted_count = self._evicted_count = 0
        self._logged_row_count, self._next_log_step = row_count, step + _LOG_INTERVAL_STEP_COUNT

    def _describe(self) -> str:
        suffix = f" on shard {self._shard}" if self._shard_count > 1 else ""
        return f"table {self.name!r}{suffix}"


def _scan_rows(store: KeyedRowStore, scan_count: int, stop_step: int) -> tuple[Ids, int]:
    """Scan up to `scan_count` rows; return those last used before `stop_step`, and the count."""
    start = store.scan_position % store.row_count
    store.scan_position = min(start + scan_count, store.row_count)
    steps = store.columns[LAST_STEPS][start : store.scan_position]
    return start + np.flatnonzero((steps >= MIN_STEP) & (steps < stop_step)), len(steps)


def _remove_expired_rows(store: KeyedRowStore, scan_count: int, removal_limit: int) -> None:
    scan_count = min(scan_count, store.row_count)
    while scan_count > 0 and removal_limit > 0:
        window_count = min(scan_count, _MAX_SCAN_ROW_COUNT)
        rows, scanned_count = _scan_rows(store, window_count, store.min_live_step)
        if len(rows) > removal_limit:
            store.scan_position, rows = int(rows[removal_limit]), rows[:removal_limit].copy()
        store.remove_rows(rows)
        scan_count -= scanned_count
        removal_limit -= len(rows)


def _evict_rows(store: KeyedRowStore, count: int, step: int) -> int:
    """Remove the `count` least recently used rows of a sample; return how many had not expired."""
    if count <= 0:
        return 0
    sample_count = max(_EVICTION_SAMPLE_RATIO * count, _MIN_EVICTION_SAMPLE_COUNT)
    sample, unscanned_count = NO_ROWS, store.row_count
    while unscanned_count and len(sample) < sample_count:
        rows, scanned_count = _scan_rows(store, min(sample_count, unscanned_count), step)
        sample = np.concatenate([sample, rows])
        unscanned_count -= scanned_count
    if len(sample) > count:
        sample = sample[store.columns[LAST_STEPS][sample].argpartition(count)[:count]]
    live_count = np.count_nonzero(store.columns[LAST_STEPS][sample] >= store.min_live_step)
    store.remove_rows(sample)
    return int(live_count)
