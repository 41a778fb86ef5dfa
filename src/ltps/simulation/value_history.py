"""The recent versions of a parameter, to identify the version of pulled rows by their values."""

import numpy as np

from ltps.tensors.layout import Ids, Layout, Segment, Values
from ltps.tensors.shard_state import ShardState

VERSION_CAPACITY = 256
DELTA_ERROR_FRACTION = 1.01 / 14
"""Of the largest value of a block of int4 deltas: half a level, and the magnitude's rounding."""


def _subtract_int4(segment: Segment, values: Values, candidates: Values) -> Values:
    """Return the distance of each value from the nearest int4 level of its candidate."""
    blocks = segment.split_rows(candidates.reshape(-1, segment.row_width))
    magnitude_bits = np.abs(blocks).max(axis=1).view(np.uint32)
    units = np.maximum((magnitude_bits + 0x8000 & 0xFFFF0000).view(np.float32) / 7, 1e-30)
    units = units.reshape(*candidates.shape[:-1], segment.blocks_per_row)
    units = units.repeat(segment.block_width, axis=-1)[..., : segment.row_width]
    # Either level is correct for a candidate halfway between two.
    levels = [np.rint(candidates / units + offset) for offset in (-1e-4, 1e-4)]
    return np.abs(values - units * np.array(levels)).min(axis=0)


class ValueHistory:
    def __init__(
        self,
        layout: Layout,
        segment: int,
        row_count: int,
        extrapolation_age: int,
        has_int4_copies: bool = False,
        has_deltas: bool = False,
    ) -> None:
        """Track the first `row_count` rows of `segment`."""
        self._segment = segment
        self._extrapolation_age = extrapolation_age
        self._int4_segment = layout.segments[segment] if has_int4_copies else None
        local_rows = np.arange(layout.segments[segment].local_row_count)
        shard_rows = (layout.get_global_rows(i, local_rows) for i in range(layout.shard_count))
        self._shard_rows = [rows[rows < row_count] for rows in shard_rows]
        row_width = layout.segments[segment].row_width
        self._block_starts = np.arange(0, row_width, layout.segments[segment].block_width)
        self._values = np.zeros((VERSION_CAPACITY, row_count, row_width), np.float32)
        self._first_stage_values = np.zeros_like(self._values)
        """Before a version's cold gradients were applied."""
        self._versions = np.full((VERSION_CAPACITY, row_count), -1)
        self._newest_version = 0
        self._has_deltas = has_deltas
        self._update_sizes = np.zeros(row_count)
        self._max_errors = np.zeros((VERSION_CAPACITY, row_count))

    def record_version(self, state: ShardState, version: int) -> None:
        rows = self._shard_rows[state.shard]
        self._values[version % VERSION_CAPACITY, rows] = state.parameters[self._segment][
            : len(rows)
        ]
        if (self._versions[version % VERSION_CAPACITY, rows] == version).all():
            return
        self._first_stage_values[version % VERSION_CAPACITY, rows] = self._values[
            version % VERSION_CAPACITY, rows
        ]
        self._versions[version % VERSION_CAPACITY, rows] = version
        self._newest_version = max(self._newest_version, version)
        current, previous = version % VERSION_CAPACITY, (version - 1) % VERSION_CAPACITY
        if self._has_deltas and (self._versions[previous, rows] == max(version - 1, 0)).all():
            sizes = np.abs(self._values[current, rows] - self._values[previous, rows]).max(axis=1)
            deltas = sizes + self._extrapolation_age * (sizes + self._update_sizes[rows])
            deltas += self._max_errors[previous, rows]
            self._max_errors[current, rows] = DELTA_ERROR_FRACTION * deltas
            self._update_sizes[rows] = sizes

    def has_evicted(self, version: int) -> bool:
        return version <= self._newest_version - VERSION_CAPACITY + 1

    def find_unmatched_rows(
        self,
        rows: Ids,
        values: Values,
        minimum_version: int,
        tolerance: float,
        max_offsets: Values | None = None,
    ) -> list[int]:
        """Return those of `rows` whose `values` equal no version from `minimum_version` on.

        `tolerance` is relative to the largest magnitude in the row. A row may also be displaced
        by between 0 and 1 times its row of `max_offsets`.
        """
        versions = np.arange(max(0, minimum_version), self._newest_version + 1)[:, None]
        candidates = self._values[versions % VERSION_CAPACITY, rows][None]
        if self._extrapolation_age:
            updates = candidates - self._values[(versions - 1) % VERSION_CAPACITY, rows]
            candidates = np.concatenate(
                [candidates, candidates + self._extrapolation_age * updates]
            )
        else:
            first_stage = self._first_stage_values[versions % VERSION_CAPACITY, rows][None]
            candidates = np.concatenate([candidates, first_stage])
        differences = values - candidates
        if self._int4_segment:
            int4_differences = _subtract_int4(self._int4_segment, values, candidates)
            differences = np.concatenate([differences, int4_differences])
            candidates = np.concatenate([candidates, candidates])
        max_errors = tolerance * np.abs(candidates).max(axis=3)
        max_errors += self._max_errors[versions % VERSION_CAPACITY, rows]
        if max_offsets is not None:
            # The middle of the factors that suit every value. Least squares can overshoot one.
            distances, sizes = differences * np.sign(max_offsets), np.abs(max_offsets) + 1e-30
            min_factors = ((distances - max_errors[..., None]) / sizes).max(axis=3)
            max_factors = ((distances + max_errors[..., None]) / sizes).min(axis=3)
            factors = (min_factors + max_factors) / 2
            differences -= factors.clip(0, 1)[..., None] * max_offsets
        # A request that is repeated on a new route may get a wide row's blocks from two versions.
        errors = np.maximum.reduceat(np.abs(differences), self._block_starts, axis=3)
        is_match = errors <= max_errors[..., None]
        is_match &= (self._versions[versions % VERSION_CAPACITY, rows] == versions)[..., None]
        return rows[~is_match.any(axis=(0, 1)).all(axis=1)].tolist()
