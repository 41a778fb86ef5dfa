"""Encodes a payload's values for `transport.encoding = "compact"`; see `tensors.codec`.

The header gets one encoding per block, which is a row or an equal slice of a wide one. The receiver
decodes a payload to fp32 at once, so nothing else depends on the encoding.
"""

from typing import NamedTuple

import numpy as np
from numba import njit, types

from ltps.exchange.plans.plan import Plan
from ltps.tensors.codec import (
    FP32,
    INT8,
    Bytes,
    add_block,
    encode_block,
    get_encoded_size,
    select_integer_encoding,
)
from ltps.tensors.layout import MAX_BLOCK_WIDTH, Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, view_elements

_IDS, _BYTES, _VALUES = types.int64[::1], types.uint8[::1], types.float32[::1]
_INPUT = _BYTES.copy(readonly=True)
_OPTIONS = {"cache": True, "nogil": True, **NO_ALLOCATION}


class EncodedRows(NamedTuple):
    encodings: bytes
    data: Bytes
    """Padded to a multiple of 4 bytes."""


@njit(inline="always")
def _get_block_width(width: int) -> int:
    return -(-width // -(-width // MAX_BLOCK_WIDTH))


@njit(
    types.UniTuple(types.int64, 2)(_VALUES, *[_IDS] * 3, _VALUES, types.int64, _BYTES, _BYTES),
    **_OPTIONS,
)
def _encode_rows(
    packed: Values,
    segments: Ids,
    widths: Ids,
    encodings: Ids,
    max_errors: Values,
    seed: int,
    tags: Bytes,
    data: Bytes,
) -> tuple[int, int]:
    start = block_count = size = 0
    for segment in segments:
        stop, block_width = start + widths[segment], _get_block_width(widths[segment])
        while start < stop:
            block = view_elements(packed, start, min(block_width, stop - start))
            encoding = encodings[segment]
            if encoding == INT8:
                encoding = select_integer_encoding(block, max_errors[segment])
            phase = seed + block_count * MAX_BLOCK_WIDTH if seed else 0
            encoding = encode_block(
                block, encoding, phase, view_elements(data, size, 4 * len(block))
            )
            tags[block_count] = encoding
            size += get_encoded_size(encoding, len(block))
            start, block_count = start + len(block), block_count + 1
    return block_count, size


@njit(types.boolean(_INPUT, _INPUT, _IDS, _VALUES, _IDS), **_OPTIONS)
def _decode_rows(tags: Bytes, data: Bytes, row_widths: Ids, packed: Values, sizes: Ids) -> bool:
    start = block_count = offset = 0
    for row, width in enumerate(row_widths):
        stop, block_width, row_offset = start + width, _get_block_width(width), offset
        while start < stop:
            block = view_elements(packed, start, min(block_width, stop - start))
            if block_count == len(tags):
                return False
            encoding = np.int64(tags[block_count])
            size = get_encoded_size(encoding, len(block))
            if encoding > FP32 or offset + size > len(data):
                return False
            add_block(view_elements(data, offset, size), encoding, np.float32(1), block)
            start, block_count, offset = start + len(block), block_count + 1, offset + size
        sizes[row] = offset - row_offset
    return block_count == len(tags) and len(data) - offset < 4


def encode_rows(
    plan: Plan,
    positions: Ids,
    packed: Values,
    encodings: Ids,
    max_errors: Values | None = None,
    seed: int = 0,
) -> EncodedRows:
    """`encodings` and `max_errors` are indexed by segment. A nonzero `seed` rounds stochastically.

    INT8 stands for the narrowest integer encoding that keeps a block within its maximum error.
    """
    tags = np.empty(len(positions) + len(packed) // (MAX_BLOCK_WIDTH // 2), np.uint8)
    data = np.empty(4 * len(packed) + 4, np.uint8)
    errors = packed[:0] if max_errors is None else max_errors
    arrays = packed, plan.groups[positions], plan.widths, encodings, errors
    block_count, size = _encode_rows(*arrays, seed, tags, data)
    data[size : size + 4] = 0
    return EncodedRows(tags[:block_count].tobytes(), data[: size + -size % 4])


def decode_rows(
    plan: Plan, positions: Ids, encodings: bytes, data: np.ndarray
) -> tuple[Values, Ids]:
    """Return the packed values of `positions`, and the size of each row in `data`, in bytes."""
    widths, sizes = plan.widths[plan.groups[positions]], np.empty(len(positions), np.int64)
    packed, tags = np.zeros(widths.sum(), np.float32), np.frombuffer(encodings, np.uint8)
    if not _decode_rows(tags, data.view(np.uint8), widths, packed, sizes):
        raise ValueError(f"{len(tags)} blocks in {data.nbytes} bytes are not {len(widths)} rows")
    return packed, sizes
