"""A hash table that gives keys consecutive positions, in order of first insertion.

A key is an int64 id within a group, which is not negative.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.tensors.id_probe import ABSENT, GROUP_STRIDE, find_keys, get_home_slot
from ltps.tensors.layout import Ids
from ltps.tensors.memory import NO_ALLOCATION, PREFETCH_DISTANCE, get_pointer, prefetch_address


@njit("i8(i4[::1], i8[:, ::1], i8, i8[:], i8[:], i8[::1])", cache=True, nogil=True, **NO_ALLOCATION)
def _insert_keys(
    slots: NDArray[np.int32], keys: Ids, count: int, groups: Ids, ids: Ids, positions: Ids
) -> int:
    """Fill `positions`, and return the new `count` of keys."""
    mask, position = len(slots) - 1, ABSENT
    for index in range(len(ids)):
        group, key_id = groups[min(index, len(groups) - 1)], ids[index]
        position += 1  # Senders list the same keys in the same order, which saves a cache miss.
        if position < count and keys[position, 0] == key_id and keys[position, 1] == group:
            positions[index] = position
            continue
        later_id = ids[min(index + PREFETCH_DISTANCE, len(ids) - 1)]
        later_slot = get_home_slot(slots, later_id + group * GROUP_STRIDE)
        prefetch_address(get_pointer(slots) + slots.itemsize * later_slot)
        slot = get_home_slot(slots, key_id + group * GROUP_STRIDE)
        position = slots[slot]
        while position != ABSENT and (keys[position, 0] != key_id or keys[position, 1] != group):
            slot = slot + 1 & mask
            position = slots[slot]
        if position == ABSENT:
            slots[slot] = position = count
            keys[count, 0], keys[count, 1] = key_id, group
            count += 1
        positions[index] = position
    return count


def extend_array(array: np.ndarray, length: int) -> np.ndarray:
    """Return a copy of `array` with uninitialized entries up to `length`."""
    extended = np.empty((length, *array.shape[1:]), array.dtype)
    extended[: len(array)] = array
    return extended


class IdIndex:
    def __init__(self, capacity: int = 0) -> None:
        self.count = 0
        self.keys: Ids = np.empty((capacity, 2), np.int64)
        self.slots = np.full(1 << (3 * capacity // 2).bit_length(), ABSENT, np.int32)

    @property
    def groups(self) -> Ids:
        """By position."""
        return self.keys[: self.count, 1]

    @property
    def ids(self) -> Ids:
        """By position."""
        return self.keys[: self.count, 0]

    @property
    def capacity(self) -> int:
        return len(self.keys)

    def find_positions(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        """Return the position of each key, or ABSENT."""
        return find_keys(self.slots, self.keys, _to_array(groups), ids)

    def find_keys_of(self, other: "IdIndex", positions: Ids) -> Ids:
        """Like `find_positions`, for the keys at `positions` of `other`."""
        keys = other.keys.take(positions, 0)
        return find_keys(self.slots, self.keys, keys[:, 1], keys[:, 0])

    def insert_keys(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        """Add the keys that are absent, and return the position of each key."""
        self.reserve_keys(len(ids))
        return self._insert_keys(ids, groups)

    def reserve_keys(self, added_count: int) -> None:
        if self.count + added_count > len(self.keys):
            stored_ids, stored_groups = self.ids, self.groups
            IdIndex.__init__(self, 2 * self.count + added_count)
            self._insert_keys(stored_ids, stored_groups)

    def _insert_keys(self, ids: Ids, groups: Ids | int) -> Ids:
        positions, groups = np.empty(len(ids), np.int64), _to_array(groups)
        self.count = _insert_keys(self.slots, self.keys, self.count, groups, ids, positions)
        return positions


def _to_array(groups: Ids | int) -> Ids:
    return groups if isinstance(groups, np.ndarray) else np.array([groups])
