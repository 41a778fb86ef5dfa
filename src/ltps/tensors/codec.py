"""Wire encodings of one block of values.

fp32 and bf16 are little-endian values, and `ZERO` has no bytes. The others start with 2 bytes.

E4M3 is a float with a sign, 4 exponent bits and 3 mantissa bits. A value's *level* is its fp32
exponent and leading mantissa bits. The block stores a base level, and each value its level minus
the base, or 0 for zero. So a value's relative error does not depend on its neighbors, down to 2^-15
of the largest.

An integer encoding is the block's largest magnitude as bf16, followed by each value as a multiple
of 1/127, 1/2047 or 1/32767 of it. int12 has each value's high 8 bits, then the low 4 bits of the
block's two halves.
"""

from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.tensors.layout import MAX_BLOCK_WIDTH, Values
from ltps.tensors.memory import NO_ALLOCATION, view_elements
from ltps.tensors.model import NormLimit

ZERO, E4M3, INT8, INT12, INT16, BF16, FP32 = range(7)
MAX_GRADIENT_MAGNITUDE = np.float32(1e18)
"""Optimizers square gradients, so a much larger value would make their state infinite."""
_MAX_CLIPPED_MAGNITUDE = np.finfo(np.float32).max
INLINED: dict[str, Any] = NO_ALLOCATION | {"forceinline": True, "no_cfunc_wrapper": True}
_FULL_WIDTH: Any = np.int64(MAX_BLOCK_WIDTH)
"""Numba would compile a second version of a function for a built-in integer literal."""
_LEVEL_SHIFT = 20
"""The number of fp32 mantissa bits that a level omits."""
_MAX_CODE, _SIGN_BIT = 127, 128
_WEYL_STRIDE = 0x9E3779B9
_WEYL_SEQUENCE = np.arange(MAX_BLOCK_WIDTH, dtype=np.uint32) * np.uint32(_WEYL_STRIDE)
"""The offsets of stochastic rounding, which are uniform for a random phase."""
_MIN_MAGNITUDE_BITS = int(np.float32(1e-33).view(np.uint32))
"""The scale of a smaller block would overflow, so it is encoded as zero."""
_MAX_MAGNITUDE_BITS = 0x7F000000
"""Rounding a larger value could overflow, so its block is encoded as fp32."""

Bytes = NDArray[np.uint8]


@njit(**INLINED)
def get_encoded_size(encoding: int, width: int) -> int:
    if encoding == ZERO:
        return 0
    if encoding <= INT8:
        return 2 + width
    if encoding == INT12:
        return 2 + width + (width + 1) // 2
    return 4 * width if encoding >= FP32 else 2 * width + 2 * (encoding == INT16)


# Unsigned indices remove the negative-index check, which prevents vectorization.
@njit(**INLINED)
def _read_uint16(data: Bytes, offset: int) -> np.uint32:
    return np.uint32(data[np.uint64(offset)] | np.uint32(data[np.uint64(offset + 1)]) << 8)


@njit(**INLINED)
def _write_uint16(data: Bytes, offset: int, value: int) -> None:
    data[np.uint64(offset)], data[np.uint64(offset + 1)] = value & 0xFF, value >> 8 & 0xFF


@njit(**INLINED)
def _get_magnitude_bits(value: np.float32) -> np.uint32:
    return np.uint32(np.float32(value).view(np.uint32) & 0x7FFFFFFF)


@njit(**INLINED)
def _find_largest_bits(block: Values, width: int) -> np.uint32:
    largest_bits = np.uint32(0)
    for column in range(width):
        largest_bits = max(largest_bits, _get_magnitude_bits(block[column]))
    return largest_bits


@njit(**INLINED)
def _encode_floats(block: Values, width: int, largest_bits: int, phase: int, data: Bytes) -> bool:
    """Return False if `phase` is nonzero and a value is too small for the block's range."""
    base = max((largest_bits >> _LEVEL_SHIFT) + 1 - _MAX_CODE, 0)
    smallest_bits = np.uint32(0xFFFFFFFF)  # Minus 1, so that zeros wrap around.
    for column in range(width):
        smallest_bits = min(smallest_bits, np.uint32(_get_magnitude_bits(block[column]) - 1))
    if phase and base and smallest_bits + 1 >> _LEVEL_SHIFT <= base:
        return False
    _write_uint16(data, 0, base)
    codes, mask = view_elements(data, 2, width), np.uint32(0xFFFFFFFF if phase else 0)
    start = np.uint32(phase * _WEYL_STRIDE if phase else 1 << 31)
    for column in range(width):
        # Unlike Numba's operators, a ufunc does not widen its operands to 64 bits.
        fraction = np.add(start, np.bitwise_and(_WEYL_SEQUENCE[column], mask))
        offset = np.right_shift(fraction, np.uint32(32 - _LEVEL_SHIFT))
        level = np.int32(np.uint32(_get_magnitude_bits(block[column]) + offset) >> _LEVEL_SHIFT)
        code = max(np.int32(level - base), np.int32(0))
        codes[column] = code | (_SIGN_BIT if block[column] < 0 else 0)
    return True


@njit(**INLINED)
def _add_floats(data: Bytes, scale: np.float32, block: Values, width: int) -> None:
    base, codes = _read_uint16(data, 0), view_elements(data, 2, width)
    for column in range(width):
        level = np.uint32(codes[column] & _MAX_CODE)
        bits = np.uint32(level + base << _LEVEL_SHIFT) | np.uint32(
            (codes[column] & _SIGN_BIT) << 24
        )
        block[column] += scale * np.uint32(bits if level else 0).view(np.float32)


@njit(**INLINED)
def _get_level_count(encoding: int) -> np.float32:
    return np.float32(127 if encoding == INT8 else 2047 if encoding == INT12 else 32767)


@njit(**INLINED)
def _encode_integers(
    block: Values, width: int, encoding: int, largest_bits: int, data: Bytes
) -> None:
    magnitude_bits = largest_bits + 0xFFFF >> 16
    _write_uint16(data, 0, magnitude_bits)
    scale = _get_level_count(encoding) / np.uint32(magnitude_bits << 16).view(np.float32)
    levels, half = view_elements(data, 2, 2 * width), (width + 1) // 2
    if encoding == INT8:
        for column in range(width):
            levels[column] = np.int32(np.rint(block[column] * scale))
    elif encoding == INT16:
        for column in range(width):
            _write_uint16(levels, 2 * column, np.int32(np.rint(block[column] * scale)))
    else:
        for column in range(half):
            level = np.int32(np.rint(block[column] * scale))
            levels[column], levels[np.uint64(width + column)] = level >> 4, level & 15
        for column in range(width - half):
            level = np.int32(np.rint(block[np.uint64(half + column)] * scale))
            levels[np.uint64(half + column)] = level >> 4
            levels[np.uint64(width + column)] |= level << 4


@njit(**INLINED)
def _add_integers(data: Bytes, encoding: int, scale: np.float32, block: Values, width: int) -> None:
    magnitude = np.uint32(_read_uint16(data, 0) << 16).view(np.float32)
    unit = scale * magnitude / _get_level_count(encoding)
    levels, half = view_elements(data, 2, 2 * width), (width + 1) // 2
    if encoding == INT8:
        for column in range(width):
            block[column] += unit * np.float32(np.int8(levels[column]))
    elif encoding == INT16:
        for column in range(width):
            block[column] += unit * np.float32(np.int16(_read_uint16(levels, 2 * column)))
    else:
        for column in range(half):
            level = np.int16(
                np.int8(levels[column]) * 16 + (levels[np.uint64(width + column)] & 15)
            )
            block[column] += unit * np.float32(level)
        for column in range(width - half):
            high, low = levels[np.uint64(half + column)], levels[np.uint64(width + column)] >> 4
            level = np.int16(np.int8(high) * 16 + np.int8(low))
            block[np.uint64(half + column)] += unit * np.float32(level)


@njit(**INLINED)
def _encode_columns(block: Values, width: int, encoding: int, phase: int, data: Bytes) -> int:
    largest_bits = np.int64(_find_largest_bits(block, width))
    if encoding == FP32 or largest_bits > _MAX_MAGNITUDE_BITS:
        for column in range(width):
            bits = np.float32(block[column]).view(np.uint32)
            _write_uint16(data, 4 * column, bits)
            _write_uint16(data, 4 * column + 2, bits >> 16)
        return FP32
    if largest_bits < _MIN_MAGNITUDE_BITS:
        return ZERO
    if INT8 <= encoding <= INT16:
        _encode_integers(block, width, encoding, largest_bits, data)
    elif encoding == BF16 or not _encode_floats(block, width, largest_bits, phase, data):
        start = np.uint32(phase * _WEYL_STRIDE)
        for column in range(width):
            bits = np.float32(block[column]).view(np.uint32)
            random_offset = np.uint32(np.add(start, _WEYL_SEQUENCE[column]) >> 16)
            offset = random_offset if phase else np.uint32(0x7FFF + (bits >> 16 & 1))
            _write_uint16(data, 2 * column, np.uint32(bits + offset) >> 16)
        return BF16
    return encoding


@njit(**INLINED)
def encode_block(block: Values, encoding: int, phase: int, data: Bytes) -> int:
    """Write `block` to the start of `data`, and return the encoding that was used.

    With a nonzero `phase`, E4M3 and bf16 round stochastically, which is unbiased for a random one,
    and E4M3 gives way to bf16 if its range is too small. Everything else rounds to nearest.
    """
    if len(block) == _FULL_WIDTH:  # A constant width unrolls the loops, which halves the time.
        return _encode_columns(block, _FULL_WIDTH, encoding, phase, data)
    return _encode_columns(block, len(block), encoding, phase, data)


@njit(**INLINED)
def select_integer_encoding(block: Values, max_error: float) -> int:
    """Return the narrowest one whose root mean square error is within `max_error`, else fp32."""
    magnitude = np.uint32(_find_largest_bits(block, len(block))).view(np.float32)
    for encoding in INT8, INT12, INT16:
        if magnitude <= max_error * 12**0.5 * _get_level_count(encoding):
            return encoding
    return FP32


@njit(**INLINED)
def _add_columns(data: Bytes, encoding: int, scale: np.float32, block: Values, width: int) -> None:
    if encoding == E4M3:
        _add_floats(data, scale, block, width)
    elif encoding >= FP32:
        for column in range(width):
            bits = _read_uint16(data, 4 * column) | _read_uint16(data, 4 * column + 2) << 16
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding == BF16:
        for column in range(width):
            bits = np.uint32(_read_uint16(data, 2 * column) << 16)
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding != ZERO:
        _add_integers(data, encoding, scale, block, width)


@njit(**INLINED)
def add_block(data: Bytes, encoding: int, scale: np.float32, block: Values) -> None:
    """Add `scale` times the values at the start of `data` to `block`."""
    if len(block) == _FULL_WIDTH:
        _add_columns(data, encoding, scale, block, _FULL_WIDTH)
    else:
        _add_columns(data, encoding, scale, block, len(block))


def limits_magnitude(norm_limit: NormLimit | None) -> bool:
    """Return whether it keeps all values within MAX_GRADIENT_MAGNITUDE."""
    if norm_limit is None or norm_limit[2:]:
        return False
    return norm_limit[0] <= float(MAX_GRADIENT_MAGNITUDE)


@njit("b1[::1](f4[:, ::1], b1)", cache=True, nogil=True)
def find_finite_rows(values: Values, is_clipped: bool) -> NDArray[np.bool_]:
    """Return which rows are finite and, unless `is_clipped`, within MAX_GRADIENT_MAGNITUDE."""
    max_magnitude = _MAX_CLIPPED_MAGNITUDE if is_clipped else MAX_GRADIENT_MAGNITUDE
    is_finite = np.empty(len(values), np.bool_)
    for row in range(len(values)):
        largest_bits = _find_largest_bits(values[row], values.shape[1])
        is_finite[row] = largest_bits <= _get_magnitude_bits(max_magnitude)
    return is_finite
