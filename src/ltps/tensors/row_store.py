"""Rows stored as named columns, with copy-on-write snapshots, change tracking and undo."""

import threading
import weakref
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from ltps.tensors.layout import Ids
from ltps.tensors.row_copies import get_row_size, put_rows, take_rows

NO_ROWS: Ids = np.empty(0, np.int64)


class BeforeImage(NamedTuple):
    rows: Ids
    columns: dict[str, np.ndarray]

    @property
    def size(self) -> int:
        return self.rows.nbytes + sum(values.nbytes for values in self.columns.values())


class RowStore:
    """One thread writes, and calls `prepare_write` first. Any thread may read a snapshot."""

    def __init__(self, row_count: int) -> None:
        self.row_count = row_count
        self.columns: dict[str, np.ndarray] = {}
        self.snapshots: weakref.WeakSet[StoreSnapshot] = weakref.WeakSet()
        self.trackers: weakref.WeakSet[StoreChanges] = weakref.WeakSet()
        self.before_images: list[BeforeImage] | None = None
        """If set, each write appends one."""
        self._resize_lock = threading.Lock()

    def add_column(self, name: str, row_shape: tuple[int, ...], dtype: DTypeLike) -> None:
        """Add a column of zeros."""
        # Unlike np.zeros, np.full takes the page faults now instead of during steps.
        self.columns[name] = np.full((self.row_count, *row_shape), 0, dtype)

    def get_row_size(self) -> int:
        return _sum_row_sizes(self.columns)

    def prepare_write(self, rows: Ids, names: Iterable[str] | None = None) -> None:
        """Announce a change of `rows` (unique), an array that the caller must not modify later.

        `names` are the columns that change; all by default.
        """
        columns = {}
        if self.before_images is not None and len(rows):
            columns = {name: take_rows(self.columns[name], rows) for name in names or self.columns}
            self.before_images.append(BeforeImage(rows, columns))
        if self.snapshots or self.trackers:
            for snapshot in self.snapshots:
                snapshot.preserve_rows(rows, columns)
            for changes in self.trackers:
                changes.add_rows(rows, self.row_count)

    def write_rows(self, rows: Ids, columns: dict[str, np.ndarray]) -> None:
        """Overwrite `rows` with an image. Follow this with `set_structure` and `rebuild_index`."""
        self.prepare_write(rows)
        for name, values in columns.items():
            put_rows(self.columns[name], rows, values)

    def get_structure(self) -> dict[str, int]:
        """Return what describes the store besides the values of its rows."""
        return {"column_count": len(self.columns)}

    def get_free_rows(self) -> list[Ids]:
        return []

    def rebuild_index(self, free_rows: list[Ids] | None = None) -> None:
        """`free_rows` gives the order in which insertions reuse rows."""

    def set_structure(self, structure: dict[str, int]) -> None:
        if not self.snapshots:  # Otherwise later columns stay, with zeros, which means the same.
            self.columns = dict(list(self.columns.items())[: structure["column_count"]])

    def copy_rows(self, name: str, rows: Ids) -> np.ndarray:
        """Return the current `rows` of a column. Thread-safe."""
        with self._resize_lock:
            return take_rows(self.columns[name], rows)


class StoreChanges:
    """Records the changes of a store until it is garbage collected."""

    def __init__(self, store: RowStore, tracks_removals: bool) -> None:
        self.written_count = 0
        self.tracks_removals = tracks_removals
        self.removed_ids: list[Ids] = [NO_ROWS]
        self._is_written = np.zeros(store.row_count, np.bool_)
        store.trackers.add(self)

    def add_rows(self, rows: Ids, row_count: int) -> None:
        """Record a write of `rows` (unique) in a store that now has `row_count` rows."""
        if row_count > len(self._is_written):
            self._is_written = np.pad(self._is_written, (0, 2 * row_count - len(self._is_written)))
        self.written_count += len(rows) - int(np.count_nonzero(self._is_written[rows]))
        self._is_written[rows] = True

    def list_written_rows(self) -> Ids:
        return np.flatnonzero(self._is_written)


class StoreSnapshot:
    """A copy-on-write view: the store saves a row here before it first modifies that row.

    Taking a snapshot therefore does not stall the step loop, and it holds at most twice the size
    of the rows that changed during its lifetime.
    """

    def __init__(self, store: RowStore) -> None:
        self.row_count = store.row_count
        self.templates = {name: column[:0].copy() for name, column in store.columns.items()}
        """An empty array with the dtype and row shape of each column."""
        self._store = store
        self._copy_numbers = np.zeros(store.row_count, np.uint32)
        """By row: 1 + its index among all preserved rows, or 0."""
        self._copies: list[dict[str, np.ndarray]] = []
        self._first_numbers = [1]
        """Of each of `_copies`, and of the next."""
        store.snapshots.add(self)

    def get_row_size(self) -> int:
        return _sum_row_sizes(self.templates)

    def preserve_rows(self, rows: Ids, image: dict[str, np.ndarray]) -> None:
        """`image` has `rows` of some columns. It is shared if at least half of it is needed."""
        indices = np.flatnonzero(rows < self.row_count)
        indices = indices[self._copy_numbers[rows[indices]] == 0]
        if not len(indices):
            return
        if not image or 2 * len(indices) < len(rows):
            rows, indices, image = rows[indices], np.arange(len(indices)), {}
        columns, number = self._store.columns, self._first_numbers[-1]
        copies = {name: take_rows(columns[name], rows) for name in self.templates.keys() - image}
        self._copies.append(copies | image)
        self._first_numbers.append(number + len(rows))
        self._copy_numbers[rows[indices]] = number + indices

    def read_rows(self, name: str, rows: Ids) -> np.ndarray:
        """Return `rows` of a column, as of the snapshot."""
        # The live rows are copied first: any row that changed during the copy is then preserved.
        values = self._store.copy_rows(name, rows)
        if not self._copies:
            return values
        numbers = self._copy_numbers.take(rows)
        targets = np.flatnonzero(numbers)
        targets = targets[numbers[targets].argsort()]
        numbers, first_numbers = numbers[targets], list(self._first_numbers)
        bounds = numbers.searchsorted(first_numbers)
        for index in np.flatnonzero(np.diff(bounds)).tolist():
            window = slice(bounds[index], bounds[index + 1])
            sources = numbers[window] - first_numbers[index]
            values[targets[window]] = self._copies[index][name].take(sources, axis=0)
        return values


def _sum_row_sizes(columns: dict[str, np.ndarray]) -> int:
    return sum(map(get_row_size, columns.values()))


def split_rows(rows: Ids | range, length: int) -> Iterator[Ids]:
    """Yield `rows` as arrays of at most `length` elements."""
    for start in range(0, len(rows), length):
        window = rows[start : start + length]
        yield np.arange(window.start, window.stop) if isinstance(window, range) else window
