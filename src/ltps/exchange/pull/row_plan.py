"""The table blocks that a process reads for one step, merged from all of its clients' requests.

A block has a fixed *position* in the plan, and later requests append. A reply lists no ids: it has
one *tag* per block of its request, followed by the encoded blocks that it includes. Blocks stay
encoded as their shard wrote them.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.exchange.wire.stripes import Stripes
from ltps.tensors.codec import (
    FP32,
    Bytes,
    add_block,
    encode_block,
    get_encoded_size,
    select_integer_encoding,
)
from ltps.tensors.id_index import IdIndex, extend_array
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import MAX_BLOCK_WIDTH, Ids, Values
from ltps.tensors.memory import NO_ALLOCATION, get_pointer, memmove

Mask = NDArray[np.bool_]

_ENCODING_MASK, IS_INCLUDED, _IS_PRIVATE = 7, 8, 16
_LOCATION_SHIFT = 3
"""The *location* of an encoded block is `offset << _LOCATION_SHIFT | encoding`."""
_MAX_BLOCK_SIZE = get_encoded_size.py_func(FP32, MAX_BLOCK_WIDTH)
_PLAN_TYPES = "i8[:, ::1], i8[::1], b1[::1], u1[::1], i8[::1], i8[::1]"


@njit(f"UniTuple(u1[::1], 2)({_PLAN_TYPES}, i8[::1])", cache=True, nogil=True)
def _pack_blocks(
    keys: Ids,
    locations: Ids,
    is_private: Mask,
    data: Bytes,
    widths: Ids,
    positions: Ids,
    sent_locations: Ids,
) -> tuple[Bytes, Bytes]:
    tags, sizes = np.empty(len(positions), np.uint8), np.zeros(len(positions), np.int16)
    total_size = 0
    for index, position in enumerate(positions):
        location, tags[index] = locations[position], _IS_PRIVATE * is_private[position]
        if location not in (ABSENT, sent_locations[index]):
            sent_locations[index] = location
            tags[index] |= IS_INCLUDED | location & _ENCODING_MASK
            sizes[index] = get_encoded_size(location & _ENCODING_MASK, widths[keys[position, 1]])
            total_size += sizes[index]
    packed, offset = np.empty(total_size, np.uint8), 0
    for index, size in enumerate(sizes):
        if size:
            source = get_pointer(data) + (sent_locations[index] >> _LOCATION_SHIFT)
            memmove(get_pointer(packed) + offset, source, np.int64(size))
            offset += int(size)
    return tags, packed


@njit(f"void({_PLAN_TYPES}, u1[::1], i8)", cache=True, nogil=True)
def _locate_blocks(
    keys: Ids,
    locations: Ids,
    is_private: Mask,
    data: Bytes,
    widths: Ids,
    positions: Ids,
    tags: Bytes,
    offset: int,
) -> None:
    """Record the blocks of a reply, which has `data` from `offset` to its end."""
    if len(tags) != len(positions):
        raise ValueError("a row reply has a different number of tags than its request has keys")
    for index, position in enumerate(positions):
        tag = np.int64(tags[index])
        is_private[position] = tag & _IS_PRIVATE != 0
        if tag & IS_INCLUDED:
            size = get_encoded_size(tag & _ENCODING_MASK, widths[keys[position, 1]])
            if offset + size > len(data):
                raise ValueError("a row reply has less data than its tags specify")
            locations[position] = offset << _LOCATION_SHIFT | tag & _ENCODING_MASK
            offset += size


@njit(
    f"i8({_PLAN_TYPES}, i8[::1], f4[:, ::1], i8[::1], f4[::1], i8)",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _encode_blocks(
    keys: Ids,
    locations: Ids,
    is_private: Mask,
    data: Bytes,
    widths: Ids,
    positions: Ids,
    columns: Ids,
    rows: Values,
    row_indices: Ids,
    max_errors: Values,
    offset: int,
) -> int:
    for index, position in enumerate(positions):
        stripe = keys[position, 1]
        row = rows[row_indices[index]]
        block, encoding = row[columns[stripe] : columns[stripe] + widths[stripe]], FP32
        if max_errors[stripe] >= 0:
            encoding = select_integer_encoding(block, max_errors[stripe])
        encoding = encode_block(block, encoding, np.int64(0), data[offset:])
        locations[position] = offset << _LOCATION_SHIFT | encoding
        offset += get_encoded_size(encoding, widths[stripe])
    return offset


@njit(
    "void(u1[::1], i8[::1], i8[::1], f4[:, ::1], i8, i8)", cache=True, nogil=True, **NO_ALLOCATION
)
def _decode_stripe(
    data: Bytes, locations: Ids, positions: Ids, rows: Values, start: int, width: int
) -> None:
    for index in range(len(rows)):
        location, block = locations[positions[index]], rows[index][start : start + width]
        if location == ABSENT:
            raise ValueError("a final row reply left a block without a value")
        for column in range(width):
            block[column] = 0
        encoded = data[location >> _LOCATION_SHIFT :]
        add_block(encoded, location & _ENCODING_MASK, np.float32(1), block)


class RowPlan(IdIndex):
    def __init__(self, step: int, stripes: Stripes, expected_count: int = 0) -> None:
        super().__init__(9 * expected_count // 8)
        self.step = step
        self._stripes = stripes
        self.locations: Ids = np.empty(self.capacity, np.int64)
        """By position, in `_data`; ABSENT for a block without a value."""
        self.is_private: Mask = np.empty(self.capacity, np.bool_)
        """By position: no announced read of the next step uses the block."""
        self._data: Bytes = np.empty(0, np.uint8)
        self._data_size = 0

    def insert_keys(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        start = self.count
        positions = super().insert_keys(ids, groups)
        if self.count > len(self.locations):
            self.locations = extend_array(self.locations[:start], self.capacity)
            self.is_private = extend_array(self.is_private[:start], self.capacity)
        self.locations[start : self.count], self.is_private[start : self.count] = ABSENT, False
        return positions

    def _reserve_data(self, added_size: int) -> None:
        if (size := self._data_size + added_size) > len(self._data):
            size = max(2 * size, _MAX_BLOCK_SIZE // 2 * self.count)
            self._data = extend_array(self._data[: self._data_size], size)

    def _get_arrays(self, data: Bytes) -> tuple[Ids, Ids, Mask, Bytes, Ids]:
        return self.keys, self.locations, self.is_private, data, self._stripes.widths

    def pack_blocks(self, positions: Ids, sent_locations: Ids) -> tuple[Bytes, Bytes]:
        """Return a reply with the blocks that differ from `sent_locations`, and update those."""
        return _pack_blocks(*self._get_arrays(self._data), positions, sent_locations)

    def store_blocks(self, positions: Ids, tags: memoryview, data: memoryview) -> None:
        """Store a result of `pack_blocks`."""
        self._reserve_data(len(data))
        start, self._data_size = self._data_size, self._data_size + len(data)
        self._data.data[start : self._data_size] = data
        arrays = self._get_arrays(self._data[: self._data_size])
        _locate_blocks(*arrays, positions, np.array(tags, np.uint8), start)

    def encode_blocks(
        self, positions: Ids, rows: Values, row_indices: Ids, max_errors: Values
    ) -> None:
        """Store each block's part of its row. `max_errors` is by stripe; negative means fp32."""
        self._reserve_data(_MAX_BLOCK_SIZE * len(positions))
        arrays, columns = self._get_arrays(self._data), self._stripes.columns
        self._data_size = _encode_blocks(
            *arrays, positions, columns, rows, row_indices, max_errors, self._data_size
        )

    def discard_values(self) -> None:
        """Keep only the keys. This invalidates the `sent_locations` of every request."""
        self.locations[: self.count], self._data_size = ABSENT, 0

    def decode_rows(self, segment: int, positions: Ids) -> Values:
        """Return whole rows. `positions` are in the order of `Stripes.list_keys`."""
        stripes, indices = self._stripes, self._stripes.by_segment[segment]
        rows = np.empty((len(positions) // len(indices), stripes.row_widths[segment]), np.float32)
        for stripe, part in zip(indices, positions.reshape(len(indices), -1), strict=True):
            column, width = stripes.columns[stripe], stripes.widths[stripe]
            _decode_stripe(self._data, self.locations, part, rows, column, width)
        return rows
