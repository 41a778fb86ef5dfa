"""Placement of parameters on shards.

A model is a list of segments, each a matrix of rows. Segment 0 holds all dense parameters,
flattened, each padded to whole rows of DENSE_WIDTH values. Every table is one further segment.

Row r of a segment is local row `r // shard_count` of its shard. Each run of `shard_count`
consecutive rows is spread over all shards, rotated by a hash of the local row, so shards have
equal sizes and strided ids do not collect on one shard.

A block is the unit of transfer: a row, or an equal slice of a row wider than MAX_BLOCK_WIDTH.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ltps.tensors.model import ModelSpec

DENSE_SEGMENT = 0
DENSE_WIDTH = 64
MAX_BLOCK_WIDTH = 64

Ids = NDArray[np.int64]
Values = NDArray[np.float32]


@dataclass(frozen=True)
class Segment:
    name: str
    row_count: int
    row_width: int
    local_row_count: int
    """Rows per shard. On some shards the last local row is padding."""
    is_dynamic: bool = False
    """The table is keyed by any int64. Its `row_count` and `local_row_count` are 0."""

    @property
    def blocks_per_row(self) -> int:
        return -(-self.row_width // MAX_BLOCK_WIDTH)

    @property
    def block_width(self) -> int:
        return -(-self.row_width // self.blocks_per_row)


class Layout:
    def __init__(self, model: ModelSpec, shard_count: int) -> None:
        self.model = model
        self.shard_count = shard_count
        self.dense_rows: dict[str, range] = {}
        """Each dense parameter's rows in segment 0."""
        row_count = 0
        for parameter in model.parameters:
            if not parameter.is_table:
                stop = row_count + -(-math.prod(parameter.shape) // DENSE_WIDTH)
                self.dense_rows[parameter.name] = range(row_count, stop)
                row_count = stop
        tables = [parameter for parameter in model.parameters if parameter.is_table]
        shapes = [("(dense)", row_count, DENSE_WIDTH, False)]
        shapes += [(item.name, item.shape[0], item.shape[1], bool(item.dynamic)) for item in tables]
        self.segments = [
            Segment(name, rows, width, -(-rows // shard_count), is_dynamic)
            for name, rows, width, is_dynamic in shapes
        ]
        self.table_segments = {table.name: index for index, table in enumerate(tables, 1)}

    def locate_rows(self, rows: Ids) -> tuple[Ids, Ids]:
        """Return the shard and the local row of each of `rows`, which may be any int64."""
        count = self.shard_count  # NumPy vectorizes the division by a scalar, but not `%`.
        local_rows = rows // count
        offsets = rows - local_rows * count + _hash_rows(local_rows)
        return offsets - offsets // count * count, local_rows

    def get_global_rows(self, shard: int, local_rows: Ids) -> Ids:
        """Invert `locate_rows`. A result at or above the segment's row_count is padding."""
        return local_rows * self.shard_count + (shard - _hash_rows(local_rows)) % self.shard_count


def _hash_rows(local_rows: Ids) -> Ids:
    """Fibonacci hashing. Checkpoints depend on this function."""
    product = local_rows.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (product >> np.uint64(33)).astype(np.int64)
