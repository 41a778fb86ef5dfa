"""Copies scattered rows of a column. Wide rows are prefetched, which NumPy does not do."""

import math

import numpy as np
from numba import njit, types

from ltps.tensors.alignment import CACHE_LINE_SIZE
from ltps.tensors.hashing import READ_ONLY_IDS
from ltps.tensors.layout import Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, prefetch_later_row

_MATRIX = types.float32[:, ::1]


def get_row_size(column: np.ndarray) -> int:
    return column.itemsize * math.prod(column.shape[1:])


def take_rows(column: np.ndarray, rows: Ids) -> np.ndarray:
    if not _is_wide(column):
        return column.take(rows, axis=0)
    values = np.empty((len(rows), column.shape[1]), np.float32)
    _copy_rows(values, column, np.ascontiguousarray(rows, np.int64), False)
    return values


def put_rows(column: np.ndarray, rows: Ids, values: np.ndarray) -> None:
    if values.shape != (len(rows), *column.shape[1:]):
        raise ValueError(f"{len(rows)} rows of {column.shape} cannot take {values.shape} values")
    if _is_wide(column):
        _copy_rows(column, np.ascontiguousarray(values), np.ascontiguousarray(rows, np.int64), True)
    else:  # NumPy scatters opaque items several times faster than the rows of a matrix.
        row_type = np.dtype((np.void, get_row_size(column)))
        column.reshape(-1).view(row_type).put(rows, values.reshape(-1).view(row_type))


def _is_wide(column: np.ndarray) -> bool:
    return column.dtype == np.float32 and get_row_size(column) >= CACHE_LINE_SIZE


@njit(
    types.void(_MATRIX, _MATRIX.copy(readonly=True), READ_ONLY_IDS, types.boolean),
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _copy_rows(target: Values, source: Values, rows: Ids, is_scatter: bool) -> None:
    for index in range(len(rows)):
        row = np.uint64(rows[index])
        if row >= (len(target) if is_scatter else len(source)):
            raise IndexError("a row is out of bounds")
        if is_scatter:
            prefetch_later_row(target, rows, index)
            target_row, source_row = target[row], source[index]
        else:
            prefetch_later_row(source, rows, index)
            target_row, source_row = target[index], source[row]
        for column in range(len(target_row)):
            target_row[column] = source_row[column]
