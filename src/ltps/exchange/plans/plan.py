"""Plans, which give rows of any width consecutive positions, and values by position."""

import itertools
from collections.abc import Iterator

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from ltps.tensors.hashing import READ_ONLY_IDS
from ltps.tensors.id_index import IdIndex, extend_array
from ltps.tensors.layout import Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, get_pointer, view_elements

Mask = NDArray[np.bool_]

NO_POSITIONS: Ids = np.empty(0, np.int64)
NO_VALUES: Values = np.empty(0, np.float32)
_ALL_ROWS: Mask = np.empty(0, np.bool_)
_NO_START = 1 << 62
_IDS, _MASK, _VALUES = types.int64[::1], types.boolean[::1], types.float32[::1]
_INPUT = _VALUES.copy(readonly=True)
_OPTIONS = {"cache": True, "nogil": True, **NO_ALLOCATION}


@njit(types.int64(_IDS, _IDS), cache=True, **NO_ALLOCATION)
def _count_values(offsets: Ids, positions: Ids) -> int:
    count = 0
    for position in positions:
        count += offsets[position + 1] - offsets[position]
    return count


@njit("void(i8[::1], i8[::1], i8[:, ::1], i8, i8)", cache=True, **NO_ALLOCATION)
def _extend_offsets(offsets: Ids, widths: Ids, keys: Ids, start: int, stop: int) -> None:
    for position in range(start, stop):
        offsets[position + 1] = offsets[position] + widths[keys[position, 1]]


@njit(types.void(_VALUES, _INPUT, _IDS, _IDS, _IDS), **_OPTIONS)
def _gather_rows(packed: Values, values: Values, starts: Ids, offsets: Ids, positions: Ids) -> None:
    start = 0
    for position in positions:
        width = offsets[position + 1] - offsets[position]
        target = view_elements(packed, start, width)
        source = view_elements(values, starts[position], width)
        for column in range(width):
            target[column] = source[column]
        start += width


@njit(types.void(_VALUES, _IDS, _MASK, _IDS, _IDS, _INPUT, _MASK, types.boolean), **_OPTIONS)
def _scatter_rows(
    values: Values,
    starts: Ids,
    is_set: Mask,
    offsets: Ids,
    positions: Ids,
    packed: Values,
    is_selected: Mask,
    adds: bool,
) -> None:
    start = 0
    for index in range(len(positions)):
        position = positions[index]
        width = offsets[position + 1] - offsets[position]
        if starts[position] != _NO_START and (not len(is_selected) or is_selected[index]):
            target = view_elements(values, starts[position], width)
            source = view_elements(packed, start, width)
            if adds and is_set[position]:
                for column in range(width):
                    target[column] += source[column]
            else:
                for column in range(width):
                    target[column] = source[column]
            is_set[position] = True
        start += width


@njit(types.void(_IDS, _VALUES, _IDS, _IDS, _INPUT), cache=True, **NO_ALLOCATION)
def _assign_starts(starts: Ids, base: Values, offsets: Ids, positions: Ids, packed: Values) -> None:
    """Set `starts` to the locations of `positions` in `packed`, in values from `base`."""
    start = (get_pointer(packed) - get_pointer(base)) // base.itemsize
    for position in positions:
        starts[position] = start
        start += offsets[position + 1] - offsets[position]


@njit(types.int64(_MASK, _IDS, _MASK, _IDS), cache=True, **NO_ALLOCATION)
def _take_rows(is_set: Mask, positions: Ids, is_taken: Mask, taken: Ids) -> int:
    count = 0
    for index in range(len(positions)):
        position = positions[index]
        is_taken[index], taken[count] = is_set[position], position
        count += is_set[position]
        is_set[position] = False
    return count


class Plan(IdIndex):
    """A key's group is its segment. Row i has the values from `offsets[i]` to `offsets[i + 1]`."""

    def __init__(self, widths: Ids, capacity: int = 0) -> None:
        """`widths` is indexed by segment."""
        super().__init__(capacity)
        self.widths = widths
        self.offsets: Ids = np.zeros(capacity + 1, np.int64)
        self.peak_count = 0
        """The capacity that the insertions have needed."""

    def insert_rows(self, segments: Ids | int, ids: Ids) -> Ids:
        """Add the rows that are absent, and return the position of each row."""
        start = self.count
        self.peak_count = max(self.peak_count, start + len(ids))
        positions = self.insert_keys(ids, segments)
        if len(self.offsets) <= self.capacity:
            self.offsets = extend_array(self.offsets, self.capacity + 1)
        if self.count > start:
            _extend_offsets(self.offsets, self.widths, self.keys, start, self.count)
        return positions

    def count_values(self, positions: Ids) -> int:
        return _count_values(self.offsets, positions)

    def check_values(self, positions: Ids, packed: Values) -> None:
        """Call this for values from another process, since the kernels check no bounds."""
        if (count := self.count_values(positions)) != len(packed):
            raise ValueError(f"{len(positions)} rows have {count} values, but got {len(packed)}")

    def split_segments(self, positions: Ids) -> Iterator[tuple[int, Ids]]:
        """Yield each segment that has one of `positions`, in order, with its positions."""
        return split_by_label(positions, self.groups[positions])


@njit(types.Tuple([_IDS, _IDS])(READ_ONLY_IDS, READ_ONLY_IDS), cache=True, nogil=True)
def sort_by_label(items: Ids, labels: Ids) -> tuple[Ids, Ids]:
    """Sort stably by the small, non-negative `labels`. Also return where each label's items end."""
    stops = np.zeros(labels.max() + 1 if len(labels) else 0, np.int64)
    if len(labels) and labels.min() == len(stops) - 1:
        stops[-1] = len(items)
        return items.copy(), stops
    for label in labels:
        stops[label] += 1
    stops[:], ordered = stops.cumsum() - stops, np.empty(len(items), np.int64)
    for index, label in enumerate(labels):
        ordered[stops[label]] = items[index]
        stops[label] += 1
    return ordered, stops


def list_windows(stops: Ids) -> list[tuple[int, slice]]:
    """Return each label that has items, with their slice in the result of `sort_by_label`."""
    bounds = enumerate(itertools.pairwise([0, *stops.tolist()]))
    return [(label, slice(start, stop)) for label, (start, stop) in bounds if start < stop]


def split_by_label(items: Ids, labels: Ids) -> Iterator[tuple[int, Ids]]:
    """Yield each of `labels` in order, with its `items` in their order."""
    items, stops = sort_by_label(items, labels)
    return ((label, items[window]) for label, window in list_windows(stops))


class Rows:
    """Values for some positions of a plan, which may grow. Untouched memory is not committed."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.values = NO_VALUES
        self.is_set: Mask = _ALL_ROWS

    def reserve_rows(self) -> None:
        """Make room for every position of the plan. The previous `values` stay valid."""
        plan = self.plan
        if len(self.is_set) < plan.count:
            self.is_set = extend_zeros(self.is_set, plan.capacity)
        if len(self.values) < (size := plan.offsets[plan.count]):
            values = np.empty(size + size // 2 * bool(len(self.values)), np.float32)
            if len(positions := self.list_positions()):
                packed, offsets = self.gather_rows(positions), plan.offsets
                _scatter_rows(
                    values, offsets, self.is_set, offsets, positions, packed, _ALL_ROWS, False
                )
            self.values = values

    def list_positions(self) -> Ids:
        return self.is_set.nonzero()[0]

    def store_rows(self, positions: Ids, packed: Values) -> None:
        self._write_rows(positions, packed, _ALL_ROWS, False)

    def add_rows(self, positions: Ids, packed: Values, is_selected: Mask | None = None) -> None:
        """`packed` has the values of all `positions`, selected or not."""
        self._write_rows(positions, packed, _ALL_ROWS if is_selected is None else is_selected, True)

    def _write_rows(self, positions: Ids, packed: Values, mask: Mask, adds: bool) -> None:
        self.reserve_rows()
        offsets = self.plan.offsets
        _scatter_rows(self.values, offsets, self.is_set, offsets, positions, packed, mask, adds)

    def gather_rows(self, positions: Ids, packed: Values | None = None) -> Values:
        """Return the values of `positions`, which are set, one row after another."""
        if packed is None:
            packed = np.empty(self.plan.count_values(positions), np.float32)
        self.gather_parts([(positions, packed)])
        return packed

    def gather_parts(self, parts: list[tuple[Ids, Values]]) -> None:
        """Like `gather_rows`, for each of the disjoint `parts`."""
        for positions, packed in parts:
            _gather_rows(packed, self.values, self.plan.offsets, self.plan.offsets, positions)

    def take_rows(self, positions: Ids) -> tuple[Mask, Ids]:
        """Unset `positions`, but keep their values. Return which were set, as a mask and a list."""
        is_taken, taken = np.empty(len(positions), np.bool_), np.empty(len(positions), np.int64)
        return is_taken, taken[: _take_rows(self.is_set, positions, is_taken, taken)]


class DeferredRows(Rows):
    """Keeps the arguments of its writes, which must not change, and replays them in each gather.

    That saves a pass over rows that are gathered only once (journal/server-cpu.md).
    """

    def __init__(self, plan: Plan) -> None:
        super().__init__(plan)
        self._writes: list[tuple[Ids, Values, Mask, bool]] = []

    def reserve_rows(self) -> None:
        if len(self.is_set) < self.plan.count:
            self.is_set = extend_zeros(self.is_set, self.plan.capacity)

    def _write_rows(self, positions: Ids, packed: Values, mask: Mask, adds: bool) -> None:
        self.reserve_rows()
        self.is_set[positions[mask] if len(mask) else positions] = True
        self._writes.append((positions, packed, mask, adds))

    def gather_parts(self, parts: list[tuple[Ids, Values]]) -> None:
        offsets, count = self.plan.offsets, self.plan.count
        starts, is_written = np.full(count, _NO_START), np.zeros(count, np.bool_)
        for positions, packed in parts:
            _assign_starts(starts, NO_VALUES, offsets, positions, packed)
        for write in self._writes:
            _scatter_rows(NO_VALUES, starts, is_written, offsets, *write)


class ReferencedRows(Rows):
    """Keeps the stored arrays, which must not change, instead of copying their rows.

    That saves a pass over rows that are only stored and gathered (journal/server-cpu.md).
    """

    def __init__(self, plan: Plan) -> None:
        super().__init__(plan)
        self._arrays: list[Values] = []
        self._starts = NO_POSITIONS

    def store_rows(self, positions: Ids, packed: Values) -> None:
        if len(self._starts) < self.plan.count:
            self._starts = extend_zeros(self._starts, self.plan.capacity)
        self._arrays.append(packed)
        _assign_starts(self._starts, NO_VALUES, self.plan.offsets, positions, packed)

    def gather_parts(self, parts: list[tuple[Ids, Values]]) -> None:
        for positions, packed in parts:
            _gather_rows(packed, NO_VALUES, self._starts, self.plan.offsets, positions)


def extend_zeros(array: np.ndarray, length: int) -> np.ndarray:
    extended = np.zeros(length, array.dtype)
    extended[: len(array)] = array
    return extended
