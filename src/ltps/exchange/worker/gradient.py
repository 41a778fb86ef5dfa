"""A worker's gradient for one step."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import DENSE_WIDTH, Ids, Values
from ltps.tensors.model import Hyperparameters, NormLimit

TableGradients = dict[str, tuple[Ids, Values]]
DenseViews = list[tuple[int, Values]]
"""Runs of consecutive dense rows: the first id and the values of each."""

NO_ROWS: tuple[Ids, Values] = np.empty(0, np.int64), np.empty((0, DENSE_WIDTH), np.float32)


@dataclass(frozen=True)
class Gradient:
    """All ids are strictly ascending. Parameters without a gradient are omitted."""

    dense_rows: Ids
    dense_values: Values
    tables: TableGradients
    dense_views: DenseViews = field(default_factory=list)
    """Further dense rows, which are not copied into `dense_values`."""
    refused_row_count: int = 0
    """Of the non-finite gradient that this empty one replaces."""

    def iterate_dense_parts(self) -> Iterator[tuple[Ids, Values]]:
        yield self.dense_rows, self.dense_values
        for first_row, values in self.dense_views:
            yield np.arange(first_row, first_row + len(values)), values

    def get_size(self) -> int:
        """Return the bytes of the values."""
        return sum(values.nbytes for values in self._list_values())

    def copy(self) -> "Gradient":
        """Return one that shares no values, since a script reuses their memory."""
        return Gradient(
            self.dense_rows,
            self.dense_values.copy(),
            {name: (ids.copy(), values.copy()) for name, (ids, values) in self.tables.items()},
            [(first_row, values.copy()) for first_row, values in self.dense_views],
            self.refused_row_count,
        )

    def _list_values(self) -> list[Values]:
        parts = (*self.dense_views, *self.tables.values())
        return [self.dense_values, *(values for _, values in parts)]

    def refuse_non_finite(self, is_clipped: bool = False) -> "Gradient":
        """Return this gradient if the shards can apply all of it, and otherwise an empty one."""
        if are_finite(parts := self._list_values(), is_clipped):
            return self
        return Gradient(*NO_ROWS, {}, refused_row_count=sum(map(len, parts)))


@dataclass(frozen=True)
class StepPush:
    """What ends a step. `gradient` is a result of `refuse_non_finite`."""

    gradient: Gradient
    hyperparameters: Hyperparameters
    is_last: bool
    is_flush: bool
    partition: int
    norm_limit: NormLimit | None = None
    idle_step_count: int = 0


def are_finite(parts: Iterable[Values], is_clipped: bool = False) -> bool:
    """A gradient that the shards clip may have any finite magnitude."""
    return all(find_finite_rows(np.ascontiguousarray(part), is_clipped).all() for part in parts)
