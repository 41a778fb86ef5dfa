"""Table blocks that were requested from the next hop, with the versions that their shards read.

This is the row cache of workers, relays and aggregators. Blocks stay encoded as they arrived, and
never change afterwards.
"""

import numpy as np
from numba import njit

from ltps.exchange.chunks import (
    BLOCK_COUNT,
    HEADER_SIZE,
    LOCATION_SHIFT,
    OLDEST_STEP,
    TAG_ENCODING_MASK,
    read_integer,
    read_key,
    read_keys,
)
from ltps.exchange.stripes import Stripes
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import Bytes, add_block, get_encoded_size
from ltps.tensors.id_index import IdIndex, extend_array
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values
from ltps.tensors.memory import NO_ALLOCATION

VERSION, LOCATION = range(2)
_EXPECTED_BLOCK_SIZE = 96


@njit("void(u1[:, ::1], i8[::1], i8, i8[::1], i8[:, ::1])", cache=True, **NO_ALLOCATION)
def _record_blocks(payloads: Bytes, widths: Ids, start: int, positions: Ids, entries: Ids) -> None:
    index = 0
    for chunk in range(len(payloads)):
        data, offset, stripe = payloads[chunk], HEADER_SIZE, 0
        for _ in range(read_integer(data, BLOCK_COUNT)):
            offset, encoding, stripe, _ = read_key(data, offset, stripe, 0)
            entry = entries[positions[index]]
            if positions[index] != ABSENT and entry[VERSION] == ABSENT:
                entry[LOCATION] = start + chunk * len(data) + offset << LOCATION_SHIFT | encoding
                entry[VERSION] = read_integer(data, OLDEST_STEP)
            offset += get_encoded_size(encoding, widths[stripe])
            index += 1


@njit("i8(i8[:, ::1], i8, i8)", cache=True, **NO_ALLOCATION)
def _find_absent_block(entries: Ids, start: int, stop: int) -> int:
    while start < stop and entries[start, VERSION] != ABSENT:
        start += 1
    return start


@njit(
    "void(u1[::1], i8[:, ::1], i8[::1], f4[:, ::1], i8, i8)",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _decode_stripe(
    data: Bytes, entries: Ids, positions: Ids, rows: Values, start: int, width: int
) -> None:
    for index in range(len(rows)):
        location, block = entries[positions[index], LOCATION], rows[index][start : start + width]
        for column in range(width):
            block[column] = 0
        encoded = data[location >> LOCATION_SHIFT :]
        add_block(encoded, location & TAG_ENCODING_MASK, np.float32(1), block)


class RowSet(IdIndex):
    def __init__(self, set_id: int, capacity: int, stripes: Stripes) -> None:
        super().__init__(capacity)
        self.set_id = set_id
        self._stripes = stripes
        self.entries: Ids = np.empty((capacity, 2), np.int64)
        """By position: VERSION, which is ABSENT until the block arrives, and LOCATION in `data`."""
        self.data: Bytes = np.empty(0, np.uint8)
        self._data_size = 0
        self.arrived_count = 0
        """Every block below this position has arrived."""
        self.requests: list[list[ChunkBatch]] = []
        """The chunks of the unanswered requests by shard, to repeat after a change of route."""

    @property
    def is_complete(self) -> bool:
        return self.arrived_count == self.count

    def insert_keys(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        start = self.count
        positions = super().insert_keys(ids, groups)
        if self.count > len(self.entries):
            self.entries = extend_array(self.entries[:start], self.capacity)
        self.entries[start : self.count] = ABSENT
        return positions

    def _append_data(self, data: Bytes) -> int:
        start, self._data_size = self._data_size, self._data_size + len(data)
        if self._data_size > len(self.data):
            size = max(2 * self._data_size, _EXPECTED_BLOCK_SIZE * self.count)
            self.data = extend_array(self.data[:start], size)
        self.data[start : self._data_size] = data
        return start

    def add_chunks(self, chunks: ChunkBatch) -> None:
        payloads, widths = chunks.payloads, self._stripes.widths
        stripes, ids = read_keys(payloads, widths, 0)
        start = self._append_data(payloads.reshape(-1))
        _record_blocks(payloads, widths, start, self.find_positions(ids, stripes), self.entries)
        self._count_arrivals()

    def copy_blocks(self, source: "RowSet", min_version: int) -> None:
        """Fill the blocks that have not arrived with those of `source` from `min_version` on."""
        targets = (self.entries[: self.count, VERSION] == ABSENT).nonzero()[0]
        positions = source.find_positions(self.ids[targets], self.groups[targets])
        targets, entries = (
            targets[positions != ABSENT],
            source.entries[positions[positions != ABSENT]],
        )
        if (is_usable := entries[:, VERSION] >= max(min_version, 0)).any():
            start = self._append_data(source.data[: source._data_size])
            self.entries[targets[is_usable]] = entries[is_usable] + (0, start << LOCATION_SHIFT)
            self._count_arrivals()

    def _count_arrivals(self) -> None:
        self.arrived_count = _find_absent_block(self.entries, self.arrived_count, self.count)
        if self.arrived_count == self.count:
            self.requests = []

    def decode_rows(self, segment: int, positions: Ids) -> Values:
        """Return whole rows. `positions` are in the order of `Stripes.list_keys`."""
        stripes, indices = self._stripes, self._stripes.by_segment[segment]
        rows = np.empty((len(positions) // len(indices), stripes.row_widths[segment]), np.float32)
        for stripe, part in zip(indices, positions.reshape(len(indices), -1), strict=True):
            _decode_stripe(
                self.data, self.entries, part, rows, stripes.columns[stripe], stripes.widths[stripe]
            )
        return rows
