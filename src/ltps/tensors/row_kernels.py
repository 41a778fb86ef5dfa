"""Numba kernels that generate the rows of dynamic tables."""

import functools
import hashlib
import statistics

import numba
import numpy as np
from numba import float32, uint64

from ltps.tensors.hashing import READ_ONLY_IDS, generate_bits
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import Initializer

_QUANTILE_COUNT = 1 << 16


def generate_dynamic_rows(initializer: Initializer, seed: int, ids: Ids, width: int) -> Values:
    """Return rows that depend only on `seed` and their id. Exported models depend on this."""
    samples = np.empty((len(ids), width + -width % 4), np.float32)
    _sample_quantiles(samples, ids, derive_key(str(seed)), compute_quantiles(initializer))
    values = np.ascontiguousarray(samples[:, :width])
    if initializer.padding_row is not None:
        values[ids == initializer.padding_row] = 0
    return values


def read_dynamic_rows(
    initializer: Initializer, seed: int, ids: Ids, stored_values: Values, rows: Ids
) -> Values:
    """Return `stored_values[rows]`, with the initial values of the ids whose row is negative."""
    absent_indices = np.flatnonzero(rows < 0)
    generated = generate_dynamic_rows(
        initializer, seed, ids[absent_indices], stored_values.shape[1]
    )
    if len(absent_indices) == len(ids):
        return generated
    values = stored_values.take(rows, axis=0, mode="clip")
    values[absent_indices] = generated
    return values


def derive_key(text: str) -> np.uint64:
    return np.uint64(int.from_bytes(hashlib.sha256(text.encode()).digest()[:8], "little"))


@functools.cache
def compute_quantiles(initializer: Initializer) -> Values:
    """Rows are generated within steps, and a table lookup is faster than a Box-Muller transform."""
    if initializer.kind == "constant":
        return np.full(_QUANTILE_COUNT, initializer.arguments[0], np.float32)
    first, second = initializer.arguments
    if initializer.kind == "normal":
        return (first + second * _compute_normal_quantiles()).astype(np.float32)
    return np.linspace(first, second, 2 * _QUANTILE_COUNT + 1, dtype=np.float32)[1::2].copy()


@functools.cache
def _compute_normal_quantiles() -> np.ndarray:
    return np.array(statistics.NormalDist().quantiles(_QUANTILE_COUNT + 1))


@numba.njit(
    numba.void(float32[:, ::1], READ_ONLY_IDS, uint64, float32[::1]), cache=True, nogil=True
)
def _sample_quantiles(values: Values, ids: Ids, key: np.uint64, quantiles: Values) -> None:
    for i in range(len(ids)):
        row_key = generate_bits(key, ids[i])
        for group in range(values.shape[1] // 4):
            bits = generate_bits(row_key, group)
            for j in range(4):
                values[i, 4 * group + j] = quantiles[(bits >> np.uint64(16 * j)) & np.uint64(65535)]
