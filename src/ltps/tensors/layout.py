"""Placement of parameters on shards.

A model is a list of segments, each a matrix of rows. Segment 0 holds all dense parameters,
flattened, each padded to whole rows of DENSE_WIDTH values. Every table is one further segment.

A row hashes to a *slot* (`slots.py`), whatever the cluster's shape. Shard s belongs to *home*
`s * home_count // shard_count`, and the shards of each home divide all slots into contiguous
ranges, so a row has one shard in each home. The one in the row's home owns it. By default, all
shards together divide the slots into equal contiguous ranges, with the homes taking turns; each
range lies within that shard's range in its home.

A block is the unit of transfer: a row, or an equal slice of a row wider than MAX_BLOCK_WIDTH.
"""

import functools
import itertools
import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, Self

import numpy as np
from numpy.typing import NDArray

from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.slots import SLOT_COUNT, SlotRows, compute_slots, divide_slots

if TYPE_CHECKING:
    from ltps.config.schema import JobConfig

DENSE_SEGMENT = 0
DENSE_WIDTH = 64
MAX_BLOCK_WIDTH = 64
ANY_ID = -1
MIN_MOVABLE_WIDTH = 16
"""A narrower row is not worth the 19 to 32 bytes of index that its moves would need."""

Ids = NDArray[np.int64]
Values = NDArray[np.float32]


@dataclass(frozen=True)
class Segment:
    name: str
    row_count: int
    row_width: int
    is_dynamic: bool = False
    """The table is keyed by any int64. Its `row_count` is 0."""

    @property
    def blocks_per_row(self) -> int:
        return -(-self.row_width // MAX_BLOCK_WIDTH)

    @property
    def block_width(self) -> int:
        return -(-self.row_width // self.blocks_per_row)


def _is_movable(table: ParameterSpec) -> bool:
    """A read renormalizes rows under `max_norm`, and `max_row_count` is divided evenly."""
    return (
        table.group_index is not None
        and table.shape[1] >= MIN_MOVABLE_WIDTH
        and table.norm_limit is None
        and not (table.dynamic and table.dynamic.max_row_count is not None)
    )


class Layout:
    def __init__(self, model: ModelSpec, shard_count: int, home_count: int = 1) -> None:
        if not 1 <= home_count <= shard_count:
            raise ValueError(f"home_count={home_count} is not between 1 and {shard_count=}")
        self.model = model
        self.shard_count = shard_count
        self.home_count = home_count
        bounds = [-(-home * shard_count // home_count) for home in range(home_count + 1)]
        self._homes = [range(*pair) for pair in itertools.pairwise(bounds)]
        turns = itertools.zip_longest(*sorted(self._homes, key=len, reverse=True))
        self._default_order = [shard for turn in turns for shard in turn if shard is not None]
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
        self.segments = [Segment(*fields) for fields in shapes]
        self.row_counts = np.array([ANY_ID if item[3] else item[1] for item in shapes], np.int64)
        """By segment; ANY_ID for a dynamic table."""
        self.table_segments = {table.name: index for index, table in enumerate(tables, 1)}
        self.movable_segments = [
            index for index, table in enumerate(tables, 1) if home_count > 1 and _is_movable(table)
        ]
        """The tables whose rows may leave their default homes: a shard holds any rows of its
        `get_home_slots`, and every row is on exactly one shard."""

    @classmethod
    def from_config(cls, model: ModelSpec, config: "JobConfig") -> Self:
        """Home h stands for `cluster.sites[h]`."""
        cluster = config.cluster
        return cls(model, cluster.shard_count, min(len(cluster.sites), cluster.shard_count))

    @functools.cached_property
    def slot_shards(self) -> Ids:
        """By home and slot."""
        return np.stack(
            [item.start + np.arange(SLOT_COUNT) * len(item) // SLOT_COUNT for item in self._homes]
        )

    @functools.cached_property
    def worker_rows(self) -> dict[str, range]:
        """The rows in `OptimizerSnapshot.weights` of each parameter that the workers update."""
        rows, stop = {}, 0
        for parameter in self.model.parameters:
            index = parameter.group_index
            if index is not None and self.model.groups[index].optimizer == "worker":
                start, stop = stop, stop + len(self.dense_rows[parameter.name])
                rows[parameter.name] = range(start, stop)
        return rows

    def get_home(self, shard: int) -> int:
        return shard * self.home_count // self.shard_count

    @functools.cached_property
    def shard_homes(self) -> Ids:
        return np.arange(self.shard_count) * self.home_count // self.shard_count

    def get_home_slots(self, shard: int) -> range:
        """Return the slots that `shard` has in its home."""
        shards = self._homes[self.get_home(shard)]
        return divide_slots(shard - shards.start, len(shards))

    def get_default_slots(self, shard: int) -> range:
        """Return those of `get_home_slots(shard)` whose default home is the shard's."""
        return divide_slots(self._default_order.index(shard), self.shard_count)

    def get_default_rows(self, segment: int, shard: int) -> SlotRows:
        """Return the rows of `get_default_slots(shard)`; a dynamic table has none."""
        return SlotRows(segment, self.segments[segment].row_count, self.get_default_slots(shard))

    def compute_slots(self, segment: int | Ids, ids: Ids) -> Ids:
        """`ids` may be any int64, and `segment` may have one entry per id."""
        return compute_slots(segment, ids)

    def compute_default_homes(self, segment: int | Ids, ids: Ids) -> Ids:
        return self.default_homes.take(compute_slots(segment, ids))

    def locate_rows(self, segment: int | Ids, ids: Ids) -> Ids:
        """Return the shard of each row in its default home."""
        return self.default_shards.take(compute_slots(segment, ids))

    @functools.cached_property
    def default_shards(self) -> Ids:
        """By slot."""
        return np.take(self._default_order, np.arange(SLOT_COUNT) * self.shard_count // SLOT_COUNT)

    @functools.cached_property
    def default_homes(self) -> Ids:
        """By slot."""
        return self.shard_homes.take(self.default_shards)
