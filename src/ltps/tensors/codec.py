"""Wire encodings of one block of values.

fp32 and bf16 are little-endian values. An integer encoding is the block's largest magnitude as
bf16, followed by each value as a multiple of 1/7, 1/31, 1/127 or 1/32767 of it. int4 has the first
half of the block in the low nibbles, and the rest in the high nibbles. int6 has three quarters of
the block in the high 6 bits of its bytes, and the rest in their low bits. `ZERO` has no bytes.
"""

from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.config.schema import RowEncoding
from ltps.tensors.layout import MAX_BLOCK_WIDTH, Values
from ltps.tensors.memory import NO_ALLOCATION

ZERO, INT4, INT8, INT16, BF16, FP32, INT6 = range(7)
ADAPTIVE = 8
"""A flag: the encoding gets wider for a block in which most values are far below the largest."""
ENCODING_CODES: dict[RowEncoding, int] = {"fp32": FP32, "bf16": BF16, "int8": INT8, "int4": INT4}
MAX_GRADIENT_MAGNITUDE = np.float32(1e18)
"""Optimizers square gradients, so a much larger value would make their state infinite."""
INLINED: dict[str, Any] = NO_ALLOCATION | {"forceinline": True, "no_cfunc_wrapper": True}
_FULL_WIDTH: Any = np.int64(MAX_BLOCK_WIDTH)
"""Numba would compile a second version of a function for a built-in integer literal."""
_DOMINANCE_RATIO = 8
"""Half of the values of a normal distribution are below a quarter of the largest of 64."""
_DITHER_AMPLITUDE = 0.9999 / 2**32
"""Just under half a level, so that a value on a level stays there."""
_MIN_MAGNITUDE = 1e-33
"""The scale of a smaller block would overflow, so it is encoded as zero."""

Bytes = NDArray[np.uint8]


@njit(**INLINED)
def get_encoded_size(encoding: int, width: int) -> int:
    if encoding == ZERO:
        return 0
    if encoding <= INT16:
        return 2 + ((width << encoding) + 3) // 4
    if encoding == INT6:
        return 2 + width // 4 * 3
    return width * (4 if encoding == FP32 else 2)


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
def _is_dominated(block: Values, width: int, limit: np.float32) -> bool:
    """Return whether most of the nonzero values of `block` have a magnitude below `limit`."""
    balance = np.int32(0)
    for column in range(width):
        magnitude = abs(block[column])
        balance = np.int32(balance + np.int32(magnitude > 0) - 2 * np.int32(magnitude >= limit))
    return bool(balance > 0)


@njit(**INLINED)
def _round_level(level: np.float32, phase: int, amplitude: np.float32) -> np.int32:
    """Round after adding a dither that is uniform for a random `phase` (a Weyl sequence)."""
    return np.int32(np.rint(level + np.float32(np.int32(phase * 0x9E3779B9)) * amplitude))


@njit(**INLINED)
def _encode_int4(block: Values, width: int, scale: np.float32, phase: int, levels: Bytes) -> None:
    amplitude = np.float32(_DITHER_AMPLITUDE if phase else 0)
    pair_count, byte_count = width // 2, (width + 1) // 2
    for column in range(pair_count):
        low = _round_level(block[column] * scale, phase + column, amplitude)
        other = byte_count + column
        high = _round_level(block[np.uint64(other)] * scale, phase + other, amplitude)
        levels[column] = low & 0xF | high << 4
    if pair_count < byte_count:
        levels[pair_count] = _round_level(block[pair_count] * scale, phase - 1, amplitude) & 0xF


@njit(**INLINED)
def _encode_int6(block: Values, width: int, scale: np.float32, phase: int, levels: Bytes) -> None:
    amplitude, quarter = np.float32(_DITHER_AMPLITUDE if phase else 0), width // 4
    for column in range(3 * quarter):
        levels[column] = _round_level(block[column] * scale, phase + column, amplitude) << 2
    for column in range(quarter):
        last = 3 * quarter + column
        level = _round_level(block[np.uint64(last)] * scale, phase + last, amplitude)
        levels[column] |= level & 3
        levels[np.uint64(quarter + column)] |= level >> 2 & 3
        levels[np.uint64(2 * quarter + column)] |= level >> 4 & 3


@njit(**INLINED)
def _add_int6(levels: Bytes, magnitude: np.float32, block: Values, width: int) -> None:
    unit, quarter = magnitude / np.float32(31 * 4), width // 4
    for column in range(3 * quarter):
        block[column] += unit * np.float32(np.int8(levels[column] & 0xFC))
    for column in range(quarter):
        middle, high = levels[np.uint64(quarter + column)], levels[np.uint64(2 * quarter + column)]
        level = np.int8((levels[column] & 3) << 2 | (middle & 3) << 4 | high << 6)
        block[np.uint64(3 * quarter + column)] += unit * np.float32(level)


@njit(**INLINED)
def _encode_columns(block: Values, width: int, encoding: int, phase: int, data: Bytes) -> int:
    if encoding == FP32:
        for column in range(width):
            bits = np.float32(block[column]).view(np.uint32)
            _write_uint16(data, 4 * column, bits)
            _write_uint16(data, 4 * column + 2, bits >> 16)
        return FP32
    if encoding == BF16:
        for column in range(width):
            bits = np.float32(block[column]).view(np.uint32)
            _write_uint16(data, 2 * column, np.uint32(bits + 0x7FFF + (bits >> 16 & 1)) >> 16)
        return BF16
    largest_bits = np.uint32(0)
    for column in range(width):
        largest_bits = max(largest_bits, _get_magnitude_bits(block[column]))
    magnitude = np.uint32(largest_bits).view(np.float32)
    if magnitude < _MIN_MAGNITUDE:
        return ZERO
    limit = np.float32(magnitude / _DOMINANCE_RATIO)
    if encoding == INT6 and (width % 4 or _is_dominated(block, width, limit)):
        encoding = INT8 | ADAPTIVE
    if encoding & ADAPTIVE:
        encoding -= ADAPTIVE
        while encoding < INT16 and _is_dominated(block, width, limit):
            encoding, limit = encoding + 1, np.float32(limit / 3)
    if encoding in (INT4, INT6) and phase:
        # The magnitude is rounded stochastically too, so the largest value keeps the top level.
        _write_uint16(data, 0, (largest_bits + (phase * 0x6A09E667 >> 16 & 0xFFFF)) >> 16)
    else:
        rounded_bits = (largest_bits + (0xFFFF if encoding == INT16 else 0x8000)) >> 16
        _write_uint16(data, 0, rounded_bits)
        magnitude = np.uint32(rounded_bits << 16).view(np.float32)
    levels = data[2:]
    if encoding == INT4:
        _encode_int4(block, width, np.float32(7) / magnitude, phase, levels)
    elif encoding == INT6:
        _encode_int6(block, width, np.float32(31) / magnitude, phase, levels)
    elif encoding == INT8:
        scale = np.float32(127) / magnitude
        for column in range(width):
            levels[column] = np.int32(np.rint(block[column] * scale))
    else:
        scale = np.float32(32767) / magnitude
        for column in range(width):
            _write_uint16(levels, 2 * column, np.int32(np.rint(block[column] * scale)))
    return encoding


@njit(**INLINED)
def encode_block(block: Values, encoding: int, phase: int, data: Bytes) -> int:
    """Write `block` to the start of `data`, and return the encoding that was used.

    With a random nonzero `phase`, int4 and int6 round stochastically, which is unbiased. Encoding
    a decoded int4 or int8 block again does not change it. int6 is always adaptive.
    """
    if len(block) == _FULL_WIDTH:  # A constant width unrolls the loops, which halves the time.
        return _encode_columns(block, _FULL_WIDTH, encoding, phase, data)
    return _encode_columns(block, len(block), encoding, phase, data)


@njit(**INLINED)
def _add_columns(data: Bytes, encoding: int, scale: np.float32, block: Values, width: int) -> None:
    if encoding == FP32:
        for column in range(width):
            bits = _read_uint16(data, 4 * column) | _read_uint16(data, 4 * column + 2) << 16
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding == BF16:
        for column in range(width):
            bits = np.uint32(_read_uint16(data, 2 * column) << 16)
            block[column] += scale * np.uint32(bits).view(np.float32)
    elif encoding != ZERO:
        magnitude, levels = (
            scale * np.uint32(_read_uint16(data, 0) << 16).view(np.float32),
            data[2:],
        )
        if encoding == INT16:
            unit = magnitude / np.float32(32767)
            for column in range(width):
                block[column] += unit * np.float32(np.int16(_read_uint16(levels, 2 * column)))
        elif encoding == INT8:
            unit = magnitude / np.float32(127)
            for column in range(width):
                block[column] += unit * np.float32(np.int8(levels[column]))
        elif encoding == INT6:
            _add_int6(levels, magnitude, block, width)
        else:
            # A nibble in the high half of an int8 is 16 times its signed value.
            unit, byte_count = magnitude / np.float32(7 * 16), (width + 1) // 2
            for column in range(width // 2):
                pair = levels[column]
                block[column] += unit * np.float32(np.int8(pair << 4))
                block[np.uint64(byte_count + column)] += unit * np.float32(np.int8(pair & 0xF0))
            if width % 2:
                block[width // 2] += unit * np.float32(np.int8(levels[width // 2] << 4))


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
        largest_bits = np.uint32(0)
        for column in range(values.shape[1]):
            largest_bits = max(largest_bits, _get_magnitude_bits(values[row, column]))
        is_finite[row] = largest_bits <= _get_magnitude_bits(MAX_GRADIENT_MAGNITUDE)
    return is_finite
