"""Numba kernels that locate and copy rows."""

import numba
import numpy as np
from numba import int64

from ltps.tensors.layout import Ids

_IDS = numba.types.Array(int64, 1, "A", readonly=True)


@numba.njit(int64[::1](_IDS, int64, int64), cache=True, nogil=True, error_model="numpy")
def compute_local_rows(ids: Ids, row_count: int, shard_count: int) -> Ids:
    """`Layout.locate_rows(ids)[1]`. Raises IndexError unless 0 <= id < `row_count`."""
    local_rows = np.empty(len(ids), np.int64)
    for i in range(len(ids)):
        if not 0 <= ids[i] < row_count:
            raise IndexError("a row id is negative or not below the segment's row_count")
        local_rows[i] = np.uint64(ids[i]) // np.uint64(shard_count)
    return local_rows
