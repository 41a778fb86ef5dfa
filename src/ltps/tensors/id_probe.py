"""Linear probing of a hash table whose slots hold positions into an array of ids."""

import numba
import numpy as np
from numba import int32, int64

from ltps.tensors.hashing import READ_ONLY_IDS, generate_bits
from ltps.tensors.layout import Ids

ABSENT = -1
GROUP_STRIDE = 0x3C79AC492BA7B653
"""A key's hash is that of `id + group * GROUP_STRIDE`."""
_BLOCK_SIZE = 512


@numba.njit(inline="always")
def get_home_slot(slots: np.ndarray, row_id: int) -> int:
    return int(np.int64(generate_bits(np.uint64(0), row_id)) & (len(slots) - 1))


@numba.njit(inline="always")
def find_slot(slots: np.ndarray, ids: Ids, row_id: int) -> int:
    """Return the slot that holds the position of `row_id`, or the empty slot where it belongs."""
    slot = get_home_slot(slots, row_id)
    while slots[slot] != ABSENT and ids[slots[slot]] != row_id:
        slot = (slot + 1) & (len(slots) - 1)
    return slot


@numba.njit(
    int64[::1](int32[::1], int64[:, ::1], READ_ONLY_IDS, READ_ONLY_IDS), cache=True, nogil=True
)
def find_keys(slots: np.ndarray, keys: Ids, groups: Ids, ids: Ids) -> Ids:
    """Return the position of each id in `keys`, whose optional second column has the groups.

    `groups` may have one entry for all. Each pass probes one slot for a block of ids, in loops
    without data-dependent branches, which overlap their cache misses (journal/server-cpu.md).
    """
    positions, index_type = np.empty(len(ids), np.int64), np.uint64
    indices, probes, found = np.empty((3, _BLOCK_SIZE), np.int64)
    last_group, has_groups = len(groups) - 1, keys.shape[1] > 1
    for start in range(0, len(ids), _BLOCK_SIZE):
        count = min(_BLOCK_SIZE, len(ids) - start)
        for item in range(count):
            index = indices[item] = start + item
            group = groups[index_type(min(index, last_group))]
            probes[item] = get_home_slot(slots, ids[index_type(index)] + group * GROUP_STRIDE)
        while count:
            for item in range(count):
                found[item] = positions[index_type(indices[item])] = slots[index_type(probes[item])]
            occupied_count = 0
            for item in range(count):
                target, position = index_type(occupied_count), found[item]
                indices[target], probes[target] = indices[item], probes[item]
                found[target] = position
                occupied_count += position != ABSENT
            for item in range(occupied_count):
                index, key = indices[item], index_type(found[item])
                found[item] = keys[key, 0] ^ ids[index_type(index)]
                if has_groups:
                    found[item] |= keys[key, 1] ^ groups[index_type(min(index, last_group))]
            count = 0
            for item in range(occupied_count):
                target = index_type(count)
                indices[target], probes[target] = indices[item], probes[item] + 1 & len(slots) - 1
                count += found[item] != 0
    return positions
