"""A RowStore whose rows are inserted and removed by int64 id, and that grows without a pause.

Columns are anonymous memory maps, which `mremap` enlarges without copying. The index stays in use
while each insertion builds a bounded part of its larger successor (journal/dynamic-tables.md).
A row costs 12 bytes for its id and last step, and 7 to 20 bytes of index.
"""

import contextlib
import math
import mmap
from typing import Any

import numba
import numpy as np
from numpy.typing import DTypeLike, NDArray

from ltps.tensors.id_probe import ABSENT, find_keys, find_slot, get_home_slot
from ltps.tensors.layout import Ids
from ltps.tensors.memory_limit import read_memory_limit
from ltps.tensors.row_store import NO_ROWS, RowStore

IDS = "ids"
LAST_STEPS = "last_steps"
MIN_STEP = -(2**31) + 1
MAX_ROW_COUNT = 2**31 - 1

Slots = NDArray[np.int32]

_FREE = MIN_STEP - 1
"""The last step of a row that holds no id."""
_STRUCTURE_NAMES = "row_count", "id_count", "min_live_step", "scan_position"
_MIN_CAPACITY = 1024
_NO_GROUP = np.zeros(1, np.int64)
_REBUILD_LOAD = 0.57
_MAX_LOAD = 0.8
# At these rates, the next index is cleared at a load of 0.6, and complete at 0.69.
_CLEARED_SLOTS_PER_INSERTION = 64
_INDEXED_ROWS_PER_INSERTION = 8
_MIN_HUGE_PAGE_MAP_SIZE = 32 << 20
_MEMORY_CHECK_INTERVAL_BYTES = 4 << 20
_RESERVED_MEMORY_FRACTION = 0.05


class TableMemoryError(MemoryError):
    """More rows would leave the host or the cgroup too little memory."""


class KeyedRowStore(RowStore):
    """`row_count` includes free rows. A view of a column must not outlive the next insertion."""

    def __init__(self) -> None:
        super().__init__(0)
        self.id_count = 0
        """The number of stored ids, including expired ones that are not yet removed."""
        self.min_live_step = MIN_STEP
        """A row with an earlier last step has expired, and counts as absent."""
        self.scan_position = 0
        self._capacity = _MIN_CAPACITY
        self._maps: dict[str, mmap.mmap] = {}
        self._free_rows: list[Ids] = []
        self._slots: Slots = np.full(_MIN_CAPACITY, ABSENT, np.int32)
        self._next_slots: Slots | None = None
        self._cleared_slot_count = 0
        self._indexed_row_count = 0
        """The rows below this are in `_next_slots` too."""
        self._unchecked_bytes = 0
        self.add_column(IDS, (), np.int64)
        self.add_column(LAST_STEPS, (), np.int32)

    def add_column(self, name: str, row_shape: tuple[int, ...], dtype: DTypeLike) -> None:
        self._maps[name] = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        self.columns[name] = np.empty((0, *row_shape), dtype)
        self._resize_column(name, self._capacity)

    def find_rows(self, ids: Ids) -> Ids:
        """Return the row of each id, or ABSENT."""
        return self._find_rows(ids, self.min_live_step)

    def list_live_rows(self) -> Ids:
        return np.flatnonzero(self.columns[LAST_STEPS][: self.row_count] >= self.min_live_step)

    def insert_ids(self, ids: Ids, step: int) -> Ids:
        """Return rows for `ids` (unique, absent). The caller sets the columns that it has added."""
        if not len(ids):
            return NO_ROWS
        if self.min_live_step > MIN_STEP:
            self.remove_ids(ids)
        self._reserve_rows(max(self.row_count, self.id_count + len(ids)))
        self._grow_index(len(ids))
        rows = self._allocate_rows(len(ids))
        self.prepare_write(rows)
        self.columns[IDS][rows] = ids
        self.columns[LAST_STEPS][rows] = step
        self._update_indexes(_index_rows, rows)
        self.id_count += len(ids)
        return rows

    def remove_ids(self, ids: Ids) -> None:
        """Remove those of `ids` (unique) that are stored."""
        rows = self._find_rows(ids, MIN_STEP)
        self.remove_rows(rows[rows != ABSENT])

    def remove_rows(self, rows: Ids) -> None:
        if not len(rows):
            return
        self.prepare_write(rows, [LAST_STEPS])
        for changes in self.trackers:
            if changes.tracks_removals:
                changes.removed_ids.append(self.columns[IDS][rows])
        self._update_indexes(_unindex_rows, rows)
        self.columns[LAST_STEPS][rows] = _FREE
        self._free_rows.append(rows)
        self.id_count -= len(rows)

    def write_rows(self, rows: Ids, columns: dict[str, np.ndarray]) -> None:
        if (row_count := int(rows.max(initial=0)) + 1) > self.row_count:
            self._reserve_rows(row_count)
            self.row_count = row_count
        super().write_rows(rows, columns)

    def get_structure(self) -> dict[str, int]:
        return super().get_structure() | {name: getattr(self, name) for name in _STRUCTURE_NAMES}

    def set_structure(self, structure: dict[str, int]) -> None:
        super().set_structure(structure)
        vars(self).update({name: structure[name] for name in _STRUCTURE_NAMES})
        self._maps = {name: self._maps[name] for name in self.columns}

    def get_free_rows(self) -> list[Ids]:
        return self._free_rows.copy()

    def rebuild_index(self, free_rows: list[Ids] | None = None) -> None:
        is_free = self.columns[LAST_STEPS][: self.row_count] == _FREE
        self._free_rows = [np.flatnonzero(is_free)] if free_rows is None else free_rows.copy()
        slot_count = max(_MIN_CAPACITY, 1 << int(self.id_count / _REBUILD_LOAD).bit_length())
        self._slots, self._next_slots = np.full(slot_count, ABSENT, np.int32), None
        _index_rows(self._slots, self.columns[IDS], np.flatnonzero(~is_free))

    def _find_rows(self, ids: Ids, min_step: int) -> Ids:
        rows = find_keys(self._slots, self.columns[IDS][:, None], _NO_GROUP, ids)
        if min_step > MIN_STEP:
            rows[self.columns[LAST_STEPS].take(rows) < min_step] = ABSENT
        return rows

    def _update_indexes(self, kernel: Any, rows: Ids) -> None:
        kernel(self._slots, self.columns[IDS], rows)
        if self._next_slots is not None:
            kernel(self._next_slots, self.columns[IDS], rows[rows < self._indexed_row_count])

    def _allocate_rows(self, count: int) -> Ids:
        pieces = []
        while count and self._free_rows:
            rows = self._free_rows.pop()
            if len(rows) > count:
                self._free_rows.append(rows[count:])
            pieces.append(rows[:count])
            count -= len(pieces[-1])
        pieces.append(np.arange(self.row_count, self.row_count + count))
        self.row_count += count
        return np.concatenate(pieces)

    def _reserve_rows(self, row_count: int) -> None:
        if row_count > MAX_ROW_COUNT:
            raise TableMemoryError(f"a shard holds at most {MAX_ROW_COUNT:,} rows of a table")
        added_bytes = (row_count - self.row_count) * self.get_row_size()
        self._unchecked_bytes += added_bytes
        if self._unchecked_bytes >= _MEMORY_CHECK_INTERVAL_BYTES:
            available_bytes, total_bytes = read_memory_limit()
            required_bytes = added_bytes + 2 * self._slots.nbytes
            if available_bytes - required_bytes < _RESERVED_MEMORY_FRACTION * total_bytes:
                raise TableMemoryError(
                    f"only {available_bytes >> 20:,} of {total_bytes >> 20:,} MiB of memory are "
                    "available"
                )
            self._unchecked_bytes = 0
        if row_count > self._capacity:
            capacity = row_count + row_count // 4
            try:
                for name in self._maps:
                    self._resize_column(name, capacity)
            except OSError as error:
                raise TableMemoryError(f"cannot map {capacity:,} rows: {error}") from error
            self._capacity = capacity

    def _resize_column(self, name: str, capacity: int) -> None:
        dtype, row_shape = self.columns[name].dtype, self.columns[name].shape[1:]
        row_size, memory = dtype.itemsize * math.prod(row_shape), self._maps[name]
        size = capacity * row_size
        if is_large := size >= _MIN_HUGE_PAGE_MAP_SIZE:
            # Linux aligns a map of whole huge pages, so that mremap moves whole page tables.
            size += -size % (2 << 20)
        with self._resize_lock:
            self.columns[name] = NO_ROWS  # A map with an exported buffer cannot be resized.
            try:
                memory.resize(size)
            finally:
                value_count = len(memory) // row_size * math.prod(row_shape)
                values = np.frombuffer(memory, dtype, value_count)
                self.columns[name] = values.reshape(-1, *row_shape)
        if is_large:
            with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
                memory.madvise(mmap.MADV_HUGEPAGE)

    def _grow_index(self, insertion_count: int) -> None:
        """Do the share of the index's growth that `insertion_count` insertions require."""
        id_count = self.id_count + insertion_count
        if id_count > _MAX_LOAD * len(self._slots):
            # Only a batch of at least a seventh of the table, such as a checkpoint's, gets here.
            self._start_next_index(1 << int(id_count / _REBUILD_LOAD).bit_length())
            insertion_count = max(id_count, self.row_count)
        elif self._next_slots is None and id_count > _REBUILD_LOAD * len(self._slots):
            self._start_next_index(2 * len(self._slots))
        if (slots := self._next_slots) is None:
            return
        start = self._cleared_slot_count
        self._cleared_slot_count += _CLEARED_SLOTS_PER_INSERTION * insertion_count
        slots[start : self._cleared_slot_count] = ABSENT
        if self._cleared_slot_count < len(slots):
            return
        start = self._indexed_row_count
        stop = min(start + _INDEXED_ROWS_PER_INSERTION * insertion_count, self.row_count)
        rows = start + np.flatnonzero(self.columns[LAST_STEPS][start:stop] != _FREE)
        _index_rows(slots, self.columns[IDS], rows)
        self._indexed_row_count = stop
        if stop == self.row_count:
            self._slots, self._next_slots = slots, None

    def _start_next_index(self, slot_count: int) -> None:
        self._next_slots = np.empty(slot_count, np.int32)
        self._cleared_slot_count = self._indexed_row_count = 0

    def __getstate__(self) -> dict[str, Any]:
        omitted = ("_maps", "_resize_lock", "snapshots", "trackers", "before_images")
        state = {name: value for name, value in vars(self).items() if name not in omitted}
        columns = {name: column[: self.row_count].copy() for name, column in self.columns.items()}
        return state | {"columns": columns}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__init__(0)
        vars(self).update(state | {"columns": {}, "_maps": {}})
        for name, column in state["columns"].items():
            self.add_column(name, column.shape[1:], column.dtype)
            self.columns[name][: len(column)] = column


@numba.njit("void(i4[::1], i8[::1], i8[::1])", cache=True, nogil=True)
def _index_rows(slots: Slots, ids: Ids, rows: Ids) -> None:
    """The ids are absent, so probing compares none. The first pass overlaps its cache misses."""
    pending_rows, pending_count = np.empty_like(rows), 0
    for row in rows:
        slot = get_home_slot(slots, ids[row])
        is_taken = slots[slot] != ABSENT
        slots[slot] += (row - ABSENT) * (1 - is_taken)
        pending_rows[pending_count] = row
        pending_count += is_taken
    for row in pending_rows[:pending_count]:
        slot = get_home_slot(slots, ids[row])
        while slots[slot] != ABSENT:
            slot = (slot + 1) & (len(slots) - 1)
        slots[slot] = row


@numba.njit("void(i4[::1], i8[::1], i8[::1])", cache=True, nogil=True)
def _unindex_rows(slots: Slots, ids: Ids, rows: Ids) -> None:
    """Backward-shift deletion, which leaves no tombstones."""
    mask = len(slots) - 1
    for row in rows:
        hole = find_slot(slots, ids, ids[row])
        slot = (hole + 1) & mask
        while slots[slot] != ABSENT:
            if (slot - get_home_slot(slots, ids[slots[slot]])) & mask >= (slot - hole) & mask:
                slots[hole] = slots[slot]
                hole = slot
            slot = (slot + 1) & mask
        slots[hole] = ABSENT
