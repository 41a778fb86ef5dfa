"""A systematic Reed-Solomon code over GF(256); journal/forward-error-correction.md has its costs.

The k chunks of a group are the values at the points 0 to k - 1 of a polynomial of degree below k,
and parity is its value at further points. Any k symbols therefore give any other by Lagrange
interpolation, which serves as both the encoder and the decoder.
"""

from typing import Annotated

import numpy as np
from numpy.typing import NDArray

from ltps.link.compilation import Bytes, Record, Words, jitable

MAX_GROUP_SIZE = 64
MAX_PARITY_COUNT = 64
ZERO_ROW = 0
"""The row of the symbol table that stays zero."""
_GROUP_ORDER = 255
_POLYNOMIAL = 0x11D
_LOW_BITS = 0x0101010101010101


def _create_tables() -> tuple[Words, Words]:
    powers, logarithms = np.ones(_GROUP_ORDER, np.int64), np.zeros(256, np.int64)
    for exponent in range(1, _GROUP_ORDER):
        powers[exponent] = powers[exponent - 1] << 1 ^ (powers[exponent - 1] >> 7) * _POLYNOMIAL
    logarithms[powers] = np.arange(_GROUP_ORDER)
    return powers, logarithms


_POWERS, _LOGARITHMS = _create_tables()
"""`_LOGARITHMS[0]` is 0, which omits a point's difference to itself from a product."""


class SymbolSet(Record):
    """The known symbols of a group: their distinct points and their rows in the symbol table."""

    symbol_count: int
    max_size: int
    """The bytes of each symbol."""
    points: Annotated[Bytes, np.uint8, MAX_GROUP_SIZE]
    rows: Annotated[NDArray[np.int32], np.int32, MAX_GROUP_SIZE]


class Interpolator(Record):
    denominators: Annotated[Words, int, MAX_GROUP_SIZE]
    """Logarithms of the denominators of the Lagrange basis."""
    coefficients: Annotated[Words, int, MAX_GROUP_SIZE]
    selected_rows: Annotated[Words, int, MAX_GROUP_SIZE + 4]


@jitable
def prepare_interpolation(interpolator: Interpolator, known: SymbolSet) -> None:
    for index in range(known.symbol_count):
        logarithm = 0
        for other in range(known.symbol_count):
            logarithm += _LOGARITHMS[known.points[index] ^ known.points[other]]
        interpolator.denominators[index] = logarithm


@jitable
def interpolate_symbol(
    interpolator: Interpolator, known: SymbolSet, symbols: Words, point: int, target_row: int
) -> None:
    """Write the symbol at `point`, which is not in `known`, to `symbols[target_row]`."""
    count, numerator = known.symbol_count, 0
    for index in range(count):
        numerator += _LOGARITHMS[known.points[index] ^ point]
    for index in range(count):
        denominator = interpolator.denominators[index] + _LOGARITHMS[known.points[index] ^ point]
        interpolator.coefficients[index] = _POWERS[(numerator - denominator) % _GROUP_ORDER]
    _combine_symbols(interpolator, known, symbols, target_row, (known.max_size + 7) // 8)


@jitable
def _combine_symbols(
    interpolator: Interpolator, known: SymbolSet, symbols: Words, row: int, word_count: int
) -> None:
    """Horner's rule over the coefficients' bits needs only XORs and doublings, which vectorize."""
    count, rows, target = known.symbol_count, interpolator.selected_rows, symbols[row, :word_count]
    for column in range(len(target)):
        target[column] = 0
    for bit in range(7, -1, -1):
        for column in range(len(target)):
            carries = target[column] >> 7 & _LOW_BITS
            reduction = (carries << 8) - carries & (_POLYNOMIAL & 0xFF) * _LOW_BITS
            target[column] = (target[column] & 0x7F * _LOW_BITS) << 1 ^ reduction
        row_count = 0
        for index in range(count):
            rows[row_count] = known.rows[index]
            row_count += interpolator.coefficients[index] >> bit & 1
        rows[row_count] = rows[row_count + 1] = rows[row_count + 2] = ZERO_ROW
        for index in range(0, row_count, 4):
            first, second = symbols[rows[index]], symbols[rows[index + 1]]
            third, fourth = symbols[rows[index + 2]], symbols[rows[index + 3]]
            for column in range(len(target)):
                target[column] ^= first[column] ^ second[column] ^ third[column] ^ fourth[column]
