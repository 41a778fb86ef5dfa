"""The hash function that kernels share. Checkpoints and seeded initial values depend on it."""

import numba
import numpy as np

READ_ONLY_IDS = numba.types.Array(numba.int64, 1, "A", readonly=True)


@numba.njit(inline="always")
def generate_bits(key: np.uint64, index: int) -> np.uint64:
    """Return output `index` of the SplitMix64 generator with seed `key`."""
    bits = key + np.uint64(index) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))
