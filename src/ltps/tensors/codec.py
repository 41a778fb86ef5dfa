"""Wire encodings of one block of values.

fp32 and bf16 are little-endian values, and `ZERO` has no bytes. The others start with 2 bytes.

E4M3 and E4M1 are floats with a sign, 4 exponent bits and 3 or 1 mantissa bits. A value's *level* is
its fp32 exponent and leading mantissa bits. The block stores a base level, and each value its level
minus the base, or 0 for zero. So a value's relative error does not depend on its neighbors, down to
2^-15 of the largest.

An integer encoding is the block's largest magnitude as bf16, followed by each value as a multiple
of 1/127, 1/2047 or 1/32767 of it.

E4M1 has three quarters of the block in the high 6 bits of its bytes, and the rest in their low
bits. int12 has each value's high 8 bits, then the low 4 bits of the block's two halves.
"""

from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.tensors.layout import MAX_BLOCK_WIDTH, Values
from ltps.tensors.memory import NO_ALLOCATION

ZERO, E4M1, E4M3, INT8, INT12, INT16, BF16, FP32 = range(8)
MAX_GRADIENT_MAGNITUDE = np.float32(1e18)
"""Optimizers square gradients, so a much larger value would make their state infinite."""
INLINED: dict[str, Any] = NO_ALLOCATION | {"forceinline": True, "no_cfunc_wrapper": True}
_FULL_WIDTH: Any = np.int64(MAX_BLOCK_WIDTH)
"""Numba would compile a second version of a function for a built-in integer literal."""
_E4M3_SHIFT, _E4M1_SHIFT = 20, 22
"""The number of fp32 mantissa bits that a level omits."""
_MAX_E4M3_CODE, _MAX_E4M1_CODE = 127, 31
_MIN_MAGNITUDE = 1e-33
"""The scale of a smaller block would overflow, so it is encoded as zero."""
_MAX_MAGNITUDE_BITS = 0x7F000000
"""Rounding a larger value could overflow, so its block is encoded as fp32."""

Bytes = NDArray[np.uint8]


@njit(**INLINED)
def get_encoded_size(encoding: int, width: int) -> int:
    if encoding == ZERO:
        return 0
    if encoding == E4M1:
        return 2 + width // 4 * 3
    if encoding <= INT8:
        return 2 + width
    if encoding == INT12:
        return 2 + width + (width + 1) // 2
    return 4 * width if encoding == FP32 else 2 * width + 2 * (encoding == INT16)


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
def _round_float(value: np.float32, offset: int, shift: int, base: int, sign_bit: int) -> np.int32:
    """Return the code of `value`, whose magnitude bits are truncated after adding `offset`."""
    level = np.int32(np.uint32(_get_magnitude_bits(value) + offset) >> shift)
    code = max(np.int32(level - base), np.int32(0))
    return np.int32(code | (sign_bit if value < 0 else 0))


@njit(**INLINED)
def _decode_float(code: int, shift: int, base: int, max_code: int) -> np.float32:
    level = np.uint32(code & max_code)
    bits = np.uint32(level + base << shift) | np.uint32((code & max_code + 1 != 0) << 31)
    return np.uint32(bits if level else 0).view(np.float32)


@njit(**INLINED)
def _encode_e4m3(block: Values, width: int, largest_bits: int, phase: int, data: Bytes) -> bool:
    """Return False if a value is too small for the block's range."""
    base = max((largest_bits >> _E4M3_SHIFT) + 1 - _MAX_E4M3_CODE, 0)
    smallest_bits = np.uint32(0xFFFFFFFF)  # Minus 1, so that zeros wrap around.
    for column in range(width):
        smallest_bits = min(smallest_bits, np.uint32(_get_magnitude_bits(block[column]) - 1))
    if base and smallest_bits + 1 >> _E4M3_SHIFT <= base:
        return False
    _write_uint16(data, 0, base)
    codes = data[2:]
    for column in range(width):
        # A Weyl sequence: uniform for a random `phase`.
        offset = np.uint32((phase + column) * 0x9E3779B9) >> 32 - _E4M3_SHIFT
        codes[column] = _round_float(block[column], offset, _E4M3_SHIFT, base, _MAX_E4M3_CODE + 1)
    return True


@njit(**INLINED)
def _encode_e4m1(block: Values, width: int, largest_bits: int, data: Bytes) -> None:
    base = max((largest_bits >> _E4M1_SHIFT) + 1 - _MAX_E4M1_CODE, 0)
    _write_uint16(data, 0, base)
    codes, quarter, offset = data[2:], width // 4, 1 << _E4M1_SHIFT - 1
    for column in range(3 * quarter):
        code = _round_float(block[column], offset, _E4M1_SHIFT, base, _MAX_E4M1_CODE + 1)
        codes[column] = code << 2
    for column in range(quarter):
        value = block[np.uint64(3 * quarter + column)]
        code = _round_float(value, offset, _E4M1_SHIFT, base, _MAX_E4M1_CODE + 1)
        codes[column] |= code & 3
        codes[np.uint64(quarter + column)] |= code >> 2 & 3
        codes[np.uint64(2 * quarter + column)] |= code >> 4


@njit(**INLINED)
def _add_e4m1(data: Bytes, scale: np.float32, block: Values, width: int) -> None:
    base, codes, quarter = _read_uint16(data, 0), data[2:], width // 4
    for column in range(3 * quarter):
        code = codes[column] >> 2
        block[column] += scale * _decode_float(code, _E4M1_SHIFT, base, _MAX_E4M1_CODE)
    for column in range(quarter):
        middle, high = codes[np.uint64(quarter + column)], codes[np.uint64(2 * quarter + column)]
        code = codes[column] & 3 | (middle & 3) << 2 | (high & 3) << 4
        value = _decode_float(code, _E4M1_SHIFT, base, _MAX_E4M1_CODE)
        block[np.uint64(3 * quarter + column)] += scale * value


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
    levels, half = data[2:], (width + 1) // 2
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
    unit, levels, half = scale * magnitude / _get_level_count(encoding), data[2:], (width + 1) // 2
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
    if np.uint32(largest_bits).view(np.float32) < _MIN_MAGNITUDE:
        return ZERO
    if encoding == E4M1:
        _encode_e4m1(block, width, largest_bits, data)
    elif INT8 <= encoding <= INT16:
        _encode_integers(block, width, encoding, largest_bits, data)
    elif encoding == BF16 or not _encode_e4m3(block, width, largest_bits, phase, data):
        for column in range(width):
            bits = np.float32(block[column]).view(np.uint32)
            _write_uint16(data, 2 * column, np.uint32(bits + 0x7FFF + (bits >> 16 & 1)) >> 16)
        return BF16
    return encoding


@njit(**INLINED)
def encode_block(block: Values, encoding: int, phase: int, data: Bytes) -> int:
    """Write `block` to the start of `data`, and return the encoding that was used.

    E4M3 rounds stochastically, which is unbiased for a random `phase`, and gives way to bf16 if
    its range is too small. The others round to nearest. E4M1 needs a multiple of 4 values.
    """
    if len(block) == _FULL_WIDTH:  # A constant width unrolls the loops, which halves the time.
        return _encode_columns(block, _FULL_WIDTH, encoding, phase, data)
    return _encode_columns(block, len(block), encoding, phase, data)


@njit(**INLINED)
def select_integer_encoding(block: Values, max_error: float) -> int:
    """Return the narrowest one whose root mean square error is within `max_error`, else int16."""
    magnitude = np.uint32(_find_largest_bits(block, len(block))).view(np.float32)
    for encoding in INT8, INT12:
        if magnitude <= max_error * 12**0.5 * _get_level_count(encoding):
            return encoding
    return INT16


@njit(**INLINED)
def _add_columns(data: Bytes, encoding: int, scale: np.float32, block: Values, width: int) -> None:
    if encoding == E4M3:
        base, codes = _read_uint16(data, 0), data[2:]
        for column in range(width):
            block[column] += scale * _decode_float(codes[column], _E4M3_SHIFT, base, _MAX_E4M3_CODE)
    elif encoding == FP32:
        for column in range(width):
            bits = _read_uint16(data, 4 * column) | _read_uint16(data, 4 * column + 2) << 16
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding == BF16:
        for column in range(width):
            bits = np.uint32(_read_uint16(data, 2 * column) << 16)
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding == E4M1:
        _add_e4m1(data, scale, block, width)
    elif encoding != ZERO:
        _add_integers(data, encoding, scale, block, width)


@njit(**INLINED)
def add_block(data: Bytes, encoding: int, scale: np.float32, block: Values) -> None:
    """Add `scale` times the values at the start of `data` to `block`."""
    if len(block) == _FULL_WIDTH:
        _add_columns(data, encoding, scale, block, _FULL_WIDTH)
    else:
        _add_columns(data, encoding, scale, block, len(block))


@njit("b1[::1](f4[:, ::1])", cache=True, nogil=True)
def find_finite_rows(values: Values) -> NDArray[np.bool_]:
    """Return which rows have only magnitudes of at most MAX_GRADIENT_MAGNITUDE."""
    is_finite = np.empty(len(values), np.bool_)
    for row in range(len(values)):
        largest_bits = _find_largest_bits(values[row], values.shape[1])
        is_finite[row] = largest_bits <= _get_magnitude_bits(MAX_GRADIENT_MAGNITUDE)
    return is_finite
