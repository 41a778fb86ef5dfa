"""The rows of one table that the current step uses, and their summed gradients.

Rows have consecutive *positions*, found through an IdIndex. Each row is pulled once per step, so
all lookups of a step read the same values. The gradient's buffer is reused across steps.
"""

from collections.abc import Callable, Iterable

import numba
import numpy as np
from numpy.typing import NDArray

from ltps.tensors.alignment import allocate_rows
from ltps.tensors.id_index import IdIndex
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values

_Lookups = dict[bytes, tuple[Ids, Ids]]
"""The ids and positions of expected lookups, by `_get_prefix` of the ids."""


def get_unique_ids(ids: Ids) -> Ids:
    """Equivalent to `np.unique(ids)` for one dimension, and several times faster."""
    ids = np.sort(ids)
    is_first = np.ones(len(ids), np.bool_)
    np.not_equal(ids[1:], ids[:-1], out=is_first[1:])
    return ids[is_first]


class RowCache:
    def __init__(self, width: int, pull_rows: Callable[[Ids], Values]) -> None:
        self._pull_rows = pull_rows
        self._index = IdIndex()
        self._lookups: _Lookups = {}
        self._prepared: tuple[Ids, IdIndex, _Lookups] | None = None
        self._has_gradient: NDArray[np.bool_] = np.zeros(1, np.bool_)
        self._gradient: Values = np.zeros((1, width), np.float32)
        self.values: Values = np.zeros((1, width), np.float32)
        """Row values by position. It has at least one row, as PyTorch's kernels require."""

    def __len__(self) -> int:
        return self._index.count

    def clear(self) -> None:
        count = 0 if self._prepared else self._index.count
        self._index = IdIndex(count + count // 4)
        self._lookups = {}
        self.clear_gradient()

    def clear_gradient(self) -> None:
        self._has_gradient.fill(False)

    def find_positions(self, ids: Ids) -> Ids:
        """Return the position of each id, or ABSENT."""
        return self._index.find_positions(ids)

    def get_ids(self, positions: Ids) -> Ids:
        return self._index.ids[positions]

    def load_rows(self, ids: Ids) -> Ids:
        """Pull the rows among `ids` that are absent, and return the position of each id."""
        if (lookup := self._lookups.get(_get_prefix(ids))) and np.array_equal(lookup[0], ids):
            return lookup[1]
        positions = self.find_positions(ids)
        if (is_absent := positions == ABSENT).any():
            self.append_rows(get_unique_ids(ids[is_absent]))
            positions = self.find_positions(ids)
        return positions

    def prepare_index(self, ids: Ids, lookups: Iterable[Ids]) -> None:
        """Index `ids` now, for a later step whose first `append_rows` gets the same array.

        `lookups` are that step's likely arguments of `load_rows`.
        """
        self._prepared = _, index, prepared_lookups = ids, IdIndex(2 * len(ids)), {}
        index.insert_keys(ids)
        for item in lookups:
            if (positions := index.find_positions(item)).min(initial=0) != ABSENT:
                prepared_lookups[_get_prefix(item)] = item.copy(), positions

    def append_rows(self, ids: Ids) -> None:
        """Pull `ids`, which are sorted, unique, absent and not empty."""
        values = self._pull_rows(ids)
        start, stop = len(self), len(self) + len(ids)
        if stop > len(self._gradient):
            self._gradient = _extend_rows(self._gradient[:start], 1 << stop.bit_length())
            self._has_gradient = np.pad(
                self._has_gradient[:start], (0, len(self._gradient) - start)
            )
        if start:
            if stop > len(self.values):
                self.values = _extend_rows(self.values[:start], len(self._gradient))
            self.values[start:stop] = values
        else:  # Most steps pull once. The array is full, so it is never written.
            self.values = values
        if not start and self._prepared and self._prepared[0] is ids:
            (_, self._index, self._lookups), self._prepared = self._prepared, None
        else:
            self._index.insert_keys(ids)

    def add_gradient(
        self, positions: Ids, offsets: Ids, weights: Values, padding: int, gradient: Values
    ) -> None:
        """Add `weights[i] * gradient[bag]` to row `positions[i]` unless it is row `padding`.

        A bag holds the indices i from `offsets[bag]` up to `offsets[bag + 1]`.
        """
        _scatter_bags(
            self._gradient, self._has_gradient, positions, offsets, weights, padding, gradient
        )

    def get_gradient(self) -> tuple[Ids, Values]:
        """Return the sorted ids that have a gradient, and its rows. Both may be views."""
        ids = self._index.ids
        positions = self._has_gradient.nonzero()[0]
        if len(positions) == len(ids) and (ids[1:] > ids[:-1]).all():
            return ids, self._gradient[: len(ids)]
        positions = positions[np.argsort(ids[positions], kind="stable")]
        return ids[positions], self._gradient.take(positions, axis=0)


def _get_prefix(ids: Ids) -> bytes:
    return ids[:16].tobytes()


def _extend_rows(values: Values, row_count: int) -> Values:
    extended = allocate_rows(row_count, values.shape[1])
    extended[: len(values)] = values
    return extended


@numba.njit(
    "void(f4[:, ::1], b1[::1], i8[::1], i8[::1], f4[:], i8, f4[:, ::1])", cache=True, nogil=True
)
def _scatter_bags(
    sums: Values,
    has_gradient: NDArray[np.bool_],
    positions: Ids,
    offsets: Ids,
    weights: Values,
    padding: int,
    gradient: Values,
) -> None:
    for bag in range(len(gradient)):
        source = gradient[bag]
        for index in range(offsets[bag], offsets[bag + 1]):
            position, weight = positions[index], weights[index]
            if position == padding:
                continue
            target = sums[position]
            if has_gradient[position]:
                for column in range(len(source)):
                    target[column] += weight * source[column]
            else:
                has_gradient[position] = True
                for column in range(len(source)):
                    target[column] = weight * source[column]
