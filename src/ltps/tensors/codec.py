"""Wire encodings of one block of values, called a record.

fp32 and bf16 records are little-endian values. An int8 record is the block's largest magnitude
as bf16, rounded up, followed by each value as a multiple of 1/127 of that magnitude. An int4
record has multiples of 1/7 instead: the first half of the block in the low nibbles, and the rest
in the high nibbles.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.config.schema import RowEncoding
from ltps.tensors.layout import Ids, Values

FP32, BF16, INT8, INT4 = range(4)
ENCODING_CODES: dict[RowEncoding, int] = {"fp32": FP32, "bf16": BF16, "int8": INT8, "int4": INT4}
MAX_GRADIENT_MAGNITUDE = np.float32(1e18)
"""Optimizers square gradients, so a much larger value would make their state infinite."""
_ROUND_UP = -1

Records = NDArray[np.uint8]


@njit("i8(i8, i8)", cache=True, nogil=True)
def get_record_size(encoding: int, width: int) -> int:
    if encoding == INT8:
        return width + 2
    if encoding == INT4:
        return (width + 1) // 2 + 2
    return width * (4 if encoding == FP32 else 2)


@njit(inline="always")
def _write_magnitude(block: Values, record: Records, max_level: int, dither: int) -> np.float32:
    """Write the record's first two bytes, and return the factor from values to levels.

    `dither` is 16 random bits, or `_ROUND_UP`. When the magnitude itself is rounded
    stochastically, the largest value has exactly `max_level` and cannot lose a whole level.
    """
    magnitude_bits = np.uint32(0)
    for column in range(len(block)):
        bits = np.uint32(np.float32(block[column]).view(np.uint32) & 0x7FFFFFFF)
        magnitude_bits = max(magnitude_bits, bits)
    rounded_bits = (magnitude_bits + (dither & 0xFFFF)) >> 16
    record[0], record[1] = rounded_bits & 0xFF, rounded_bits >> 8
    if dither == _ROUND_UP:
        magnitude_bits = np.uint32(rounded_bits << 16)
    magnitude = np.uint32(magnitude_bits).view(np.float32)
    return np.float32(max_level) / magnitude if magnitude > 1e-35 else np.float32(0)


@njit(inline="always")
def _encode_int8(block: Values, record: Records) -> None:
    scale = _write_magnitude(block, record, 127, _ROUND_UP)
    levels = record[2:]
    for column in range(len(block)):
        levels[column] = np.int32(np.rint(block[column] * scale))


@njit(inline="always")
def _round_level(level: np.float32, phase: int, amplitude: np.float32) -> np.int32:
    """Round after adding a dither that is uniform for a random `phase` (a Weyl sequence)."""
    dither = np.float32(np.int32(phase * 0x9E3779B9)) * amplitude
    return np.int32(np.rint(level + dither))


@njit(inline="always")
def _encode_int4(block: Values, record: Records, phase: int, amplitude: np.float32) -> None:
    dither = phase * 0x6A09E667 >> 16 & 0xFFFF if amplitude else _ROUND_UP
    scale = _write_magnitude(block, record, 7, dither)
    levels = record[2:]
    for column in range(len(levels)):
        levels[column] = _round_level(block[column] * scale, phase + column, amplitude) & 0xF
    second_half, second_phase = block[len(levels) :], phase + len(levels)
    for column in range(len(second_half)):
        level = _round_level(second_half[column] * scale, second_phase + column, amplitude)
        levels[column] |= level << 4


@njit("u1[:, ::1](f4[:, ::1], i8[::1], i8, i8)", cache=True, nogil=True, error_model="numpy")
def _encode_records(values: Values, indices: Ids, encoding: int, seed: int) -> Records:
    width = values.shape[1]
    records = np.empty((len(indices), get_record_size(encoding, width)), np.uint8)
    bits = values.view(np.uint32)
    if encoding == INT8:
        for index, source in enumerate(indices):
            _encode_int8(values[source], records[index])
    elif encoding == INT4:
        # Just under half a level, so that a value on a level stays there.
        amplitude = np.float32(0.9999 / 2**32 if seed else 0)
        for index, source in enumerate(indices):
            _encode_int4(values[source], records[index], seed + index * width, amplitude)
    elif encoding == BF16:
        halves = records.view(np.uint16)
        for index, source in enumerate(indices):
            for column in range(width):
                word = bits[source, column]
                halves[index, column] = np.uint32(word + 0x7FFF + ((word >> 16) & 1)) >> 16
    else:
        words = records.view(np.uint32)
        for index, source in enumerate(indices):
            for column in range(width):
                words[index, column] = bits[source, column]
    return records


def encode_records(values: Values, indices: Ids, encoding: int, seed: int = 0) -> Records:
    """Encode the blocks `values[indices]`, rounding to nearest.

    With a random nonzero `seed`, int4 rounds stochastically instead, which is unbiased.
    """
    return _encode_records(values, indices, encoding, seed)


@njit(inline="always")
def _read_uint16(record: Records, offset: int) -> np.uint32:
    # Unsigned indices remove the negative-index check, which prevents vectorization.
    return np.uint32(record[np.uint64(offset)] | np.uint32(record[np.uint64(offset + 1)]) << 8)


@njit(inline="always")
def _read_magnitude(record: Records) -> np.float32:
    return np.uint32(_read_uint16(record, 0) << 16).view(np.float32)


@njit(inline="always")
def add_record(record: Records, encoding: int, scale: np.float32, block: Values) -> None:
    """Add `scale` times the values at the start of `record` to `block`."""
    if encoding == INT8:
        unit = scale * _read_magnitude(record) / np.float32(127)
        for column in range(len(block)):
            block[column] += unit * np.float32(np.int8(record[np.uint64(column + 2)]))
    elif encoding == INT4:
        # A nibble in the high half of an int8 is 16 times its signed value.
        unit = scale * _read_magnitude(record) / np.float32(7 * 16)
        byte_count = (len(block) + 1) // 2
        for column in range(byte_count):
            block[column] += unit * np.float32(np.int8(record[np.uint64(column + 2)] << 4))
        second_half = block[byte_count:]
        for column in range(len(second_half)):
            second_half[column] += unit * np.float32(np.int8(record[np.uint64(column + 2)] & 0xF0))
    elif encoding == BF16:
        for column in range(len(block)):
            bits = np.uint32(_read_uint16(record, 2 * column) << 16)
            block[column] += scale * np.uint32(bits).view(np.float32)
    else:
        for column in range(len(block)):
            bits = _read_uint16(record, 4 * column) | _read_uint16(record, 4 * column + 2) << 16
            block[column] += scale * np.uint32(bits).view(np.float32)


@njit("b1[::1](f4[:, ::1])", cache=True, nogil=True)
def find_finite_rows(values: Values) -> NDArray[np.bool_]:
    """Return which rows have only magnitudes of at most MAX_GRADIENT_MAGNITUDE."""
    is_finite = np.empty(len(values), np.bool_)
    for row in range(len(values)):
        finite_count = np.int32(0)
        for column in range(values.shape[1]):
            finite_count += np.int32(abs(values[row, column]) <= MAX_GRADIENT_MAGNITUDE)
        is_finite[row] = finite_count == values.shape[1]
    return is_finite


@njit("void(f4[:, ::1], i8[::1], f4[:, ::1])", cache=True, nogil=True)
def add_rows(target: Values, positions: Ids, values: Values) -> None:
    """Compute `target[positions] += values` without temporary arrays."""
    for row, position in enumerate(positions):
        for column in range(values.shape[1]):
            target[position, column] += values[row, column]
