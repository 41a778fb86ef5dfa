"""Table blocks that were requested from the next hop, with the versions that their shards read.

This is the row cache of workers, relays and aggregators. A block that has arrived never changes.
"""

import numpy as np
from numba import njit

from ltps.exchange.chunks import BLOCK_COUNT, OLDEST_STEP, add_values, read_integer, read_keys
from ltps.exchange.stripes import BlockTable
from ltps.link.interfaces import ChunkBatch, Priority
from ltps.tensors.codec import Bytes
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids
from ltps.tensors.memory import NO_ALLOCATION


@njit("void(u1[:, ::1], i8[::1], i8[::1])", cache=True, **NO_ALLOCATION)
def _record_versions(payloads: Bytes, positions: Ids, versions: Ids) -> None:
    """Set the versions of the blocks, and the position of each duplicate to ABSENT."""
    index = 0
    for chunk in range(len(payloads)):
        version = read_integer(payloads[chunk], OLDEST_STEP)
        for _ in range(read_integer(payloads[chunk], BLOCK_COUNT)):
            if positions[index] != ABSENT and versions[positions[index]] == ABSENT:
                versions[positions[index]] = version
            else:
                positions[index] = ABSENT
            index += 1


@njit("i8(i8[::1], i8, i8)", cache=True, **NO_ALLOCATION)
def _find_absent_block(versions: Ids, start: int, stop: int) -> int:
    while start < stop and versions[start] != ABSENT:
        start += 1
    return start


class RowSet(BlockTable):
    def __init__(self, set_id: int, capacity: int) -> None:
        super().__init__(capacity)
        self.set_id = set_id
        self.versions: Ids = np.full(capacity, ABSENT)
        """By position; ABSENT until the block has arrived."""
        self.arrived_count = 0
        """Every block below this position has arrived."""
        self.requests: list[tuple[Priority, list[ChunkBatch]]] = []
        """The chunks of the unanswered requests by shard, to repeat after a change of route."""

    @property
    def is_complete(self) -> bool:
        return self.arrived_count == self.count

    def insert_keys(self, ids: Ids, groups: Ids | int = 0) -> Ids:
        positions = super().insert_keys(ids, groups)
        if self.count > len(self.versions):
            extension = np.full(self.capacity - len(self.versions), ABSENT)
            self.versions = np.concatenate((self.versions, extension))
        return positions

    def add_chunks(self, chunks: ChunkBatch, widths: Ids) -> None:
        stripes, ids = read_keys(chunks.payloads, widths, 0)
        positions = self.find_positions(ids, stripes)
        _record_versions(chunks.payloads, positions, self.versions)
        add_values(chunks.payloads, widths, 1.0, self.values, positions)
        self._count_arrivals()

    def copy_blocks(self, source: "RowSet", min_version: int) -> None:
        """Fill the blocks that have not arrived with those of `source` from `min_version` on."""
        targets = (self.versions[: self.count] == ABSENT).nonzero()[0]
        positions = source.find_positions(self.ids[targets], self.groups[targets])
        targets, positions = targets[positions != ABSENT], positions[positions != ABSENT]
        is_usable = source.versions[positions] >= max(min_version, 0)
        targets, positions = targets[is_usable], positions[is_usable]
        self.values[targets] = source.values[positions]
        self.versions[targets] = source.versions[positions]
        self._count_arrivals()

    def _count_arrivals(self) -> None:
        self.arrived_count = _find_absent_block(self.versions, self.arrived_count, self.count)
        if self.arrived_count == self.count:
            self.requests = []
