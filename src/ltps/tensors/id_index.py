"""A hash table that gives keys consecutive positions, in order of first insertion.

A key is an int64 id within an int64 group.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.tensors.id_probe import ABSENT, get_home_slot
from ltps.tensors.layout import Ids
from ltps.tensors.memory import NO_ALLOCATION

_GROUP_STRIDE = 0x3C79AC492BA7B653


@njit(
    "i8(i4[::1], i8[::1], i8[::1], i8, i8[:], i8[:], i8[::1], b1)",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _look_up_keys(
    slots: NDArray[np.int32],
    stored_groups: Ids,
    stored_ids: Ids,
    count: int,
    groups: Ids,
    ids: Ids,
    positions: Ids,
    inserts: bool,
) -> int:
    mask = len(slots) - 1
    for index in range(len(ids)):
        group, key_id = groups[min(index, len(groups) - 1)], ids[index]
        slot = get_home_slot(slots, key_id + group * _GROUP_STRIDE)
        position = slots[slot]
        while position != ABSENT and (
            stored_ids[position] != key_id or stored_groups[position] != group
        ):
            slot = slot + 1 & mask
            position = slots[slot]
        if position == ABSENT and inserts:
            slots[slot] = position = count
            stored_groups[count], stored_ids[count] = group, key_id
            count += 1
        positions[index] = position
    return count


class IdIndex:
    def __init__(self, capacity: int = 0) -> None:
        self.count = 0
        self._groups: Ids = np.empty(capacity, np.int64)
        self._ids: Ids = np.empty(capacity, np.int64)
        self._slots = np.full(2 << capacity.bit_length(), ABSENT, np.int32)

    @property
    def groups(self) -> Ids:
        """By position."""
        return self._groups[: self.count]

    @property
    def ids(self) -> Ids:
        """By position."""
        return self._ids[: self.count]

    @property
    def capacity(self) -> int:
        return len(self._ids)

    def find_positions(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        """Return the position of each key, or ABSENT."""
        return self._look_up_keys(ids, groups, False)

    def insert_keys(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        """Add the keys that are absent, and return the position of each key."""
        if self.count + len(ids) > self.capacity:
            stored_ids, stored_groups = self.ids, self.groups
            IdIndex.__init__(self, 2 * self.count + len(ids))
            self._look_up_keys(stored_ids, stored_groups, True)
        return self._look_up_keys(ids, groups, True)

    def _look_up_keys(self, ids: Ids, groups: Ids | int, inserts: bool) -> Ids:
        positions = np.empty(len(ids), np.int64)
        groups = groups if isinstance(groups, np.ndarray) else np.array([groups])
        self.count = _look_up_keys(
            self._slots, self._groups, self._ids, self.count, groups, ids, positions, inserts
        )
        return positions
