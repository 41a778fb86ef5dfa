"""NumPy aligns arrays to 16 bytes, so every 64-byte vector access would span two cache lines."""

from collections.abc import Callable

import numpy as np

from ltps.tensors.layout import Values

CACHE_LINE_SIZE = 64


def allocate_rows(row_count: int, width: int, allocate: Callable[..., Values] = np.empty) -> Values:
    """Return a matrix that starts at a cache line. `allocate` is `np.empty` or `np.zeros`."""
    buffer = allocate(row_count * width + CACHE_LINE_SIZE // 4, np.float32)
    offset = -buffer.ctypes.data % CACHE_LINE_SIZE
    return np.ndarray((row_count, width), np.float32, buffer, offset)
