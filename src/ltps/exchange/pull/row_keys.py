"""The encoding of the keys in a row request.

A key is an id and a stripe. Each is the zigzag LEB128 code of its difference from the previous one.
"""

import numpy as np
from numba import njit

from ltps.exchange.wire.stripes import ANY_ID, DENSE_STRIPE, Stripes
from ltps.tensors.codec import Bytes
from ltps.tensors.layout import Ids

_MAX_CODE_SIZE = 10


@njit("u1[::1](i8[:, ::1], i8[::1])", cache=True, nogil=True)
def encode_keys(keys: Ids, positions: Ids) -> Bytes:
    data, size = np.empty(2 * _MAX_CODE_SIZE * len(positions), np.uint8), 0
    previous = np.zeros(2, np.int64)
    for position in positions:
        for field in range(2):
            difference, previous[field] = (
                keys[position, field] - previous[field],
                keys[position, field],
            )
            code = np.uint64(difference << 1 ^ difference >> 63)
            while code >= 128:
                data[size], size, code = code | np.uint64(128), size + 1, code >> np.uint64(7)
            data[size], size = code, size + 1
    return data[:size]


@njit("i8[:, ::1](u1[::1], i8[::1])", cache=True, nogil=True)
def _decode_keys(data: Bytes, row_counts: Ids) -> Ids:
    fields, count, code, shift = np.empty(len(data), np.int64), 0, 0, 0
    for byte in data:
        code, shift = code | int(np.int64(byte & 127)) << min(shift, 63), shift + 7
        if byte < 128:
            difference = code >> 1 & 0x7FFFFFFFFFFFFFFF ^ -(code & 1)
            fields[count] = difference + (fields[count - 2] if count >= 2 else 0)
            count, code, shift = count + 1, 0, 0
    keys = fields[: count // 2 * 2].reshape(-1, 2)
    for row_id, stripe in keys:
        if not DENSE_STRIPE < stripe < len(row_counts):
            return keys[:0]
        if row_counts[stripe] != ANY_ID and not 0 <= row_id < row_counts[stripe]:
            return keys[:0]
    return keys


def decode_keys(data: memoryview, stripes: Stripes) -> tuple[Ids, Ids]:
    """Return the ids and the stripes, or none if a key is outside the model's tables."""
    keys = _decode_keys(np.array(data, np.uint8), stripes.row_counts)
    return keys[:, 0], keys[:, 1]
