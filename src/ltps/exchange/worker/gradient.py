"""A worker's gradient for one step."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from ltps.tensors.layout import DENSE_WIDTH, Ids, Values

NO_ROWS: tuple[Ids, Values] = np.empty(0, np.int64), np.empty((0, DENSE_WIDTH), np.float32)


@dataclass(frozen=True)
class Gradient:
    """All ids are strictly ascending. Parameters without a gradient are omitted."""

    dense_rows: Ids
    dense_values: Values
    tables: dict[str, tuple[Ids, Values]]
    dense_views: list[tuple[int, Values]] = field(default_factory=list)
    """Further dense rows, which are not copied into `dense_values`: the first id and the values."""
    is_clipped: bool = False
    """Whether the shards clip it, so that any finite magnitude is safe."""

    def iterate_dense_parts(self) -> Iterator[tuple[Ids, Values]]:
        yield self.dense_rows, self.dense_values
        for first_row, values in self.dense_views:
            yield np.arange(first_row, first_row + len(values)), values
