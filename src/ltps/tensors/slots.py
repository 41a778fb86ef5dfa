"""The hash from rows to slots, and its inverse. Checkpoints depend on both (journal/slots.md).

A *run* is the SLOT_COUNT consecutive ids that share their high bits. It has one id in each slot:
the id's low bits, plus a hash of the segment and the high bits, give its *phase*, and the phase
times an odd constant gives its slot. That constant is close to a golden section of SLOT_COUNT, so
consecutive ids, however few, spread evenly over any division of the slots into ranges.
"""

import functools

import numpy as np
from numba import int64, njit, types
from numpy.typing import NDArray

from ltps.tensors.hashing import READ_ONLY_IDS, generate_bits

Ids = NDArray[np.int64]

_SLOT_BITS = 12
SLOT_COUNT = 1 << _SLOT_BITS
_MASK = SLOT_COUNT - 1
_MULTIPLIER = 1567
_INVERSE_MULTIPLIER = pow(_MULTIPLIER, -1, SLOT_COUNT)
_SEGMENT_STRIDE = 0xD1B54A32D192ED03

_PhaseTable = NDArray[np.int16]
_PHASE_TABLE = types.int16[::1]


@njit(inline="always")
def _get_first_phase(segment: int, run: int) -> int:
    key = np.uint64(segment) * np.uint64(_SEGMENT_STRIDE)
    return np.int64(generate_bits(key, run) >> np.uint64(64 - _SLOT_BITS))  # type: ignore[return-value]


@njit(inline="always")
def compute_slot(segment: int, row_id: int) -> int:
    """For kernels; `compute_slots` takes arrays."""
    phase = (row_id & _MASK) + _get_first_phase(segment, row_id >> _SLOT_BITS)
    return phase * _MULTIPLIER & _MASK


def compute_slots(segment: int | Ids, ids: Ids) -> Ids:
    """Return the slot of each of `ids` (any int64). `segment` may have one entry per id."""
    if not isinstance(segment, np.ndarray):
        return _compute_segment_slots(segment, ids)
    if len(segment) != len(ids):
        raise ValueError(f"segment has {len(segment)} entries, expected {len(ids)}")
    return _compute_mixed_slots(segment.astype(np.int64, copy=False), ids)


@njit(int64[::1](int64, READ_ONLY_IDS), cache=True, nogil=True)
def _compute_segment_slots(segment: int, ids: Ids) -> Ids:
    slots = np.empty(len(ids), np.int64)
    for index in range(len(ids)):
        slots[index] = compute_slot(segment, ids[index])
    return slots


@njit(int64[::1](READ_ONLY_IDS, READ_ONLY_IDS), cache=True, nogil=True)
def _compute_mixed_slots(segments: Ids, ids: Ids) -> Ids:
    slots = np.empty(len(ids), np.int64)
    for index in range(len(ids)):
        slots[index] = compute_slot(segments[index], ids[index])
    return slots


def divide_slots(index: int, count: int) -> range:
    """Return range `index` of `count` equal ranges: slot s is in `s * count // SLOT_COUNT`."""
    return range(-(-index * SLOT_COUNT // count), -(-(index + 1) * SLOT_COUNT // count))


class SlotRows:
    """The rows of a segment with `row_count` rows that lie in a range of slots.

    A *local row* is a row's index among them in the order of ids, and its *position* is its index
    in the order of slots and then ids. Neither needs memory per row.
    """

    def __init__(self, segment: int, row_count: int, slots: range) -> None:
        self.slots = slots
        self._segment = segment
        self._segment_row_count = row_count
        self._ranks, self._phases = _build_phase_tables(slots)
        self.count = self.count_rows_below(row_count)

    def count_rows_below(self, row_id: int) -> int:
        return _count_rows_below(self._segment, self._ranks, row_id)

    def get_local_range(self, ids: range) -> range:
        return range(self.count_rows_below(ids.start), self.count_rows_below(ids.stop))

    def find_rows(self, ids: Ids) -> Ids:
        """Return the local rows of `ids`. Raises IndexError if one is not among the rows."""
        return _find_rows(self._segment, self._segment_row_count, self._ranks, ids)

    def list_ids(self, local_rows: Ids | None = None) -> Ids:
        """Invert `find_rows`. The default is all local rows."""
        local_rows = np.arange(self.count) if local_rows is None else local_rows
        return _list_ids(self._segment, self._ranks, self._phases, local_rows)

    @functools.cached_property
    def slot_sizes(self) -> Ids:
        """The number of rows in each of `slots`."""
        run_count, remainder = divmod(self._segment_row_count, SLOT_COUNT)
        last_slots = compute_slots(self._segment, run_count * SLOT_COUNT + np.arange(remainder))
        sizes = np.bincount(last_slots, minlength=SLOT_COUNT)[self.slots.start : self.slots.stop]
        return run_count + sizes

    def get_position(self, slot: int) -> int:
        """Return the number of rows in lower slots."""
        return int(self.slot_sizes[: max(slot - self.slots.start, 0)].sum())

    def find_rows_by_slot(self, start: int, stop: int) -> Ids:
        """Return the local rows at the positions from `start` to `stop` (at most `count`)."""
        return _find_rows_by_slot(
            self._ranks, self._first_ranks, self.slots.start, self.slot_sizes, start, stop
        )

    def list_ids_by_slot(self) -> Ids:
        """Return the id at each position."""
        return self.list_ids(self.find_rows_by_slot(0, self.count))

    @functools.cached_property
    def _first_ranks(self) -> _PhaseTable:
        """By run: the rank of its first phase."""
        first_slots = compute_slots(
            self._segment, np.arange(0, self._segment_row_count, SLOT_COUNT)
        )
        return self._ranks[first_slots * _INVERSE_MULTIPLIER & _MASK]


def compute_slot_ranks(ids: Ids) -> Ids:
    """Return the number of lower ids in the slot of each of `ids` (not negative)."""
    return ids >> _SLOT_BITS


@functools.lru_cache(1024)
def _build_phase_tables(slots: range) -> tuple[_PhaseTable, _PhaseTable]:
    """Return, of the phases of `slots`, how many lie below each value, and a sorted list."""
    phase_slots = np.arange(SLOT_COUNT) * _MULTIPLIER & _MASK
    is_member = (phase_slots >= slots.start) & (phase_slots < slots.stop)
    ranks = np.concatenate([[0], is_member.cumsum()])
    return ranks.astype(np.int16), np.flatnonzero(is_member).astype(np.int16)


@njit(inline="always")
def _rank_row(segment: int, ranks: _PhaseTable, row_id: int) -> tuple[int, bool]:
    """Return the number of members below `row_id`, and whether it is a member."""
    run = row_id >> _SLOT_BITS
    first_phase = _get_first_phase(segment, run)
    phase = first_phase + (row_id & _MASK)
    index = np.uint64(phase & _MASK)
    rank = (run + (phase >> _SLOT_BITS)) * ranks[SLOT_COUNT] + ranks[index]
    return rank - ranks[np.uint64(first_phase)], ranks[index + np.uint64(1)] > ranks[index]


@njit(int64(int64, _PHASE_TABLE, int64), cache=True, nogil=True)
def _count_rows_below(segment: int, ranks: _PhaseTable, row_id: int) -> int:
    return _rank_row(segment, ranks, row_id)[0]


@njit(int64[::1](int64, int64, _PHASE_TABLE, READ_ONLY_IDS), cache=True, nogil=True)
def _find_rows(segment: int, row_count: int, ranks: _PhaseTable, ids: Ids) -> Ids:
    local_rows, is_valid = np.empty(len(ids), np.int64), True
    for index in range(len(ids)):
        local_rows[index], is_member = _rank_row(segment, ranks, ids[index])
        is_valid &= is_member & (ids[index] >= 0) & (ids[index] < row_count)
    if not is_valid:
        raise IndexError("a row id is negative, not below row_count, or in another shard's slot")
    return local_rows


@njit(int64[::1](int64, _PHASE_TABLE, _PHASE_TABLE, READ_ONLY_IDS), cache=True, nogil=True)
def _list_ids(segment: int, ranks: _PhaseTable, phases: _PhaseTable, local_rows: Ids) -> Ids:
    ids = np.empty(len(local_rows), np.int64)
    for index in range(len(ids)):
        run, rank = divmod(local_rows[index], len(phases))
        first_phase = _get_first_phase(segment, run)
        rank += ranks[first_phase]
        phase = phases[rank - len(phases) * (rank >= len(phases))]
        ids[index] = run << _SLOT_BITS | phase - first_phase & _MASK
    return ids


@njit(
    int64[::1](_PHASE_TABLE, _PHASE_TABLE, int64, int64[::1], int64, int64), cache=True, nogil=True
)
def _find_rows_by_slot(
    ranks: _PhaseTable, first_ranks: _PhaseTable, first_slot: int, sizes: Ids, start: int, stop: int
) -> Ids:
    local_rows, position = np.empty(stop - start, np.int64), 0
    for index, size in enumerate(sizes):
        rank = ranks[(first_slot + index) * _INVERSE_MULTIPLIER & _MASK]
        first_run = max(start - position, 0)
        sources, targets = first_ranks[first_run:], local_rows[position + first_run - start :]
        for offset in range(min(stop - position, size) - first_run):
            run = first_run + offset + (rank < sources[offset])
            targets[offset] = run * len(sizes) + rank - sources[offset]
        position += size
    return local_rows
