"""A checksum of float32 values that runs at memory speed, to notice any write by the script."""

import numba
import numpy as np
from numpy.typing import NDArray


@numba.njit("u8[::1](u4[::1], i8[::1])", cache=True, nogil=True)
def _sum_words(words: NDArray[np.uint32], bounds: NDArray[np.int64]) -> NDArray[np.uint64]:
    """The odd factor of each index makes every single change, and a reordering, alter the sum."""
    sums = np.empty(len(bounds) - 1, np.uint64)
    for part in range(len(sums)):
        values, total = words[bounds[part] : bounds[part + 1]], np.uint64(0)
        for index in range(len(values)):
            factor = np.uint32(np.uint32(index) * np.uint32(0x3C6EF362) + np.uint32(0x9E3779B1))
            total += np.uint64(values[index]) * np.uint64(factor)
        sums[part] = total
    return sums


def compute_checksums(values: NDArray[np.float32], bounds: NDArray[np.int64]) -> NDArray[np.uint64]:
    """Return a checksum of the flattened `values` between each two consecutive `bounds`."""
    return _sum_words(values.reshape(-1).view(np.uint32), bounds)
