"""The recent versions of a parameter, to identify the version of pulled rows by their values."""

import numpy as np

from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.shard_state import ShardState

VERSION_CAPACITY = 256
DELTA_ERROR_FRACTION = 0.059
"""Of an E4M3 delta: 17/16 is rounded to 18/16."""
DELTA_RANGE = 2**-14
"""Of a block's largest delta: a smaller one can be rounded to zero."""


class ValueHistory:
    def __init__(self, layout: Layout, segment: int, row_count: int, has_deltas: bool) -> None:
        """Track the first `row_count` rows of `segment`."""
        self._segment = segment
        row_width = layout.segments[segment].row_width
        self._block_starts = np.arange(0, row_width, layout.segments[segment].block_width)
        self._values = np.zeros((VERSION_CAPACITY, row_count, row_width), np.float32)
        self._versions = np.full((VERSION_CAPACITY, row_count), -1)
        self._read_steps = np.full(row_count, -1)
        """The newest step that has read each row."""
        self._newest_version = 0
        self._has_deltas = has_deltas
        self._max_errors = np.zeros_like(self._values)

    def record_version(self, state: ShardState, version: int, ids: range) -> list[int]:
        """Record a stage of `version` for the rows in `ids`.

        Return the rows that a later stage should not have changed: those that the first stage has
        changed too, or that step `version` has read.
        """
        rows = state.list_ids(self._segment)
        rows = rows[(rows >= ids.start) & (rows < min(ids.stop, len(self._read_steps)))]
        return self.record_values(rows, state.read_rows(self._segment, rows), version)

    def record_values(self, rows: Ids, values: Values, version: int) -> list[int]:
        """Like `record_version`."""
        current, previous = version % VERSION_CAPACITY, (version - 1) % VERSION_CAPACITY
        recorded, is_recorded = (
            self._values[current, rows],
            self._versions[current, rows] == version,
        )
        self._values[current, rows], self._versions[current, rows] = values, version
        is_final = (recorded != self._values[previous, rows]).any(axis=1)
        is_final |= self._read_steps[rows] >= version
        changed_rows = rows[is_recorded & is_final & (values != recorded).any(axis=1)].tolist()
        rows, values = rows[~is_recorded], values[~is_recorded]
        self._newest_version = max(self._newest_version, version)
        if self._has_deltas and (self._versions[previous, rows] == max(version - 1, 0)).all():
            deltas = (
                np.abs(values - self._values[previous, rows]) + self._max_errors[previous, rows]
            )
            floors = DELTA_RANGE * deltas.max(axis=1, keepdims=True)
            self._max_errors[current, rows] = np.maximum(DELTA_ERROR_FRACTION * deltas, floors)
        return changed_rows

    def has_evicted(self, version: int) -> bool:
        return version <= self._newest_version - VERSION_CAPACITY + 1

    def find_stale_rows(self, rows: Ids, values: Values, step: int, tolerance: float) -> list[int]:
        """Return those of `rows` whose `values`, as `step` read them, equal no version from it on.

        `tolerance` is relative to the largest magnitude in the row.
        """
        self._read_steps[rows] = np.maximum(self._read_steps[rows], step)
        versions = np.arange(step, self._newest_version + 1)[:, None]
        candidates = self._values[versions % VERSION_CAPACITY, rows]
        max_errors = tolerance * np.abs(candidates).max(axis=2, keepdims=True)
        max_errors = max_errors + self._max_errors[versions % VERSION_CAPACITY, rows]
        # A late worker may get a wide row's blocks from two versions.
        is_close = np.abs(values - candidates) <= max_errors
        is_match = np.logical_and.reduceat(is_close, self._block_starts, axis=2)
        is_match &= (self._versions[versions % VERSION_CAPACITY, rows] == versions)[..., None]
        return rows[~np.all(is_match.any(axis=0), axis=1)].tolist()
