"""The table rows that a worker reads, by step.

Each row is pulled once per step, so every lookup in the step sees the same value.
"""

from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.chunks import COLD, EARLY, PREFETCH
from ltps.exchange.context import DataContext
from ltps.exchange.hot_rows import HotRowDetector
from ltps.exchange.row_set import VERSION, RowSet
from ltps.exchange.upstream import Upstream
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values


@dataclass(frozen=True)
class Lookup:
    """Some rows of one table. Another thread may gather them, since arrived rows never change."""

    rows: RowSet
    segment: int
    ids: Ids
    positions: Ids
    stop_position: int

    def gather_rows(self, ids: Ids) -> Values | None:
        """Return the rows, or None if any is pending or `ids` differ from the requested ones."""
        if self.rows.arrived_count < self.stop_position or not np.array_equal(ids, self.ids):
            return None
        return self.rows.decode_rows(self.segment, self.positions)

    def get_versions(self) -> Ids:
        """Return the version of each row."""
        return self.rows.entries[self.positions[: len(self.ids)], VERSION]


@dataclass
class _Step:
    rows: RowSet
    lookups: dict[str, Lookup] = field(default_factory=dict)
    """The first of each table."""
    hot_masks: list[np.ndarray] = field(default_factory=list)
    """Of the blocks from `requested_count` on."""
    requested_count: int = 0
    spare_rows: RowSet | None = None
    """Older copies of the hot blocks that the previous step lacks, in case a shard is late."""
    needs_spare_rows: bool = True


class StepRows:
    def __init__(self, context: DataContext, upstream: Upstream) -> None:
        self._context = context
        self._upstream = upstream
        self.detector = HotRowDetector(context.config.sync)
        self._steps: dict[int, _Step] = {}
        self._previous: RowSet | None = None

    def add_rows(self, step: int, table: str, ids: Ids, is_current: bool = False) -> Lookup:
        """Add the rows with ascending `ids` to those of `step`, for the next `send_requests`.

        With `is_current`, cold rows also get the version that a lookup during `step` would read.
        """
        if step not in self._steps:
            capacity = 9 * self._previous.count // 8 if self._previous else 0
            self._steps[step] = _Step(self._upstream.create_row_set(capacity))
        state, segment = self._steps[step], self._context.layout.table_segments[table]
        if (first := state.lookups.get(table)) and np.array_equal(first.ids, ids):
            return first
        start = state.rows.count
        lookup = self._insert_rows(state.rows, segment, ids)
        new_ids = ids[lookup.positions[: len(ids)] >= start] if first else ids
        self.detector.record_rows(segment, new_ids, is_first=first is None)
        is_hot = self.detector.find_hot_rows(segment, new_ids) | is_current
        state.needs_spare_rows &= not is_current
        state.hot_masks += [is_hot] * self._context.layout.segments[segment].blocks_per_row
        state.lookups.setdefault(table, lookup)
        return lookup

    def _insert_rows(self, rows: RowSet, segment: int, ids: Ids) -> Lookup:
        stripes, block_ids = self._context.stripes.list_keys(segment, ids)
        positions = rows.insert_keys(block_ids, stripes)
        return Lookup(rows, segment, ids, positions, rows.count)

    def request_final_rows(self, table: str, ids: Ids, version: int) -> Lookup:
        rows = self._upstream.create_row_set(0)
        lookup = self._insert_rows(rows, self._context.layout.table_segments[table], ids)
        self._upstream.request_blocks(rows, lookup.positions, version, 0)
        return lookup

    def send_requests(self, current_step: int, dense_version: int) -> None:
        """Request the added rows. No shard is known to have more than `dense_version`."""
        sync, request_blocks = self._context.config.sync, self._upstream.request_blocks
        for step, state in self._steps.items():
            if not state.hot_masks:
                continue
            rows, is_hot = state.rows, np.concatenate(state.hot_masks)
            hot, cold = (state.requested_count + mask.nonzero()[0] for mask in (is_hot, ~is_hot))
            state.hot_masks, state.requested_count = [], rows.count
            hot_version = cold_version = max(dense_version, step - sync.staleness_bound)
            flags = PREFETCH if step > current_step else 0
            if flags:
                hot_version = max(step - sync.get_pipeline_depth(), cold_version)
            request_blocks(rows, hot, hot_version, flags)
            is_late = flags and cold_version > dense_version
            is_early = step == cold_version + 1 and sync.prefetch_depth == 1 < sync.staleness_bound
            flags |= COLD | (EARLY if flags and is_early else 0)
            request_blocks(rows, cold, cold_version, COLD if is_late else flags)
            if hot_version > cold_version and sync.step_deadline_ms and state.needs_spare_rows:
                self._request_spare_rows(step, hot, cold_version, flags)

    def _request_spare_rows(self, step: int, positions: Ids, version: int, flags: int) -> None:
        state = self._steps[step]
        ids, stripes = state.rows.ids.take(positions), state.rows.groups.take(positions)
        if previous := self._steps.get(step - 1):
            is_absent = previous.rows.find_positions(ids, stripes) == ABSENT
            ids, stripes = ids[is_absent], stripes[is_absent]
        spare = state.spare_rows = state.spare_rows or self._upstream.create_row_set(0)
        self._upstream.request_blocks(spare, spare.insert_keys(ids, stripes), version, flags)

    def has_rows(self, step: int) -> bool:
        return step not in self._steps or self._steps[step].rows.is_complete

    def use_older_copies(self, step: int, min_version: int) -> None:
        """Stop waiting for the rows of `step` of which this worker has an older copy."""
        state = self._steps[step]
        for source in filter(None, (self._previous, state.spare_rows)):
            state.rows.copy_blocks(source, min_version)

    def copy_lookups(self, step: int) -> dict[str, Lookup]:
        return dict(self._steps[step].lookups) if step in self._steps else {}

    def end_step(self, step: int) -> int | None:
        """Drop the rows up to `step`, and return the oldest version that `step` used."""
        self.detector.start_step()
        state = self._steps.get(step)
        self._steps = {key: item for key, item in self._steps.items() if key > step}
        if state is None:
            return None
        self._previous, versions = (
            state.rows,
            state.rows.entries[: state.rows.arrived_count, VERSION],
        )
        return int(versions.min()) if len(versions) else None
