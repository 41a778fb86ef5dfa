"""Linear probing of a hash table whose slots hold positions into an array of ids."""

import numba
import numpy as np

from ltps.tensors.hashing import generate_bits
from ltps.tensors.layout import Ids

ABSENT = -1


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
