"""Random access to the rows of a checkpoint whose shard parts are mapped into memory."""

import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from ltps.tensors.keyed_store import IDS
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout
from ltps.tensors.model import ParameterSpec
from ltps.tensors.shard_state import UPDATE_COUNTS, get_parameter_rows
from ltps.tensors.state_file import map_tensors

ColumnReaders = dict[str, Callable[[Ids], np.ndarray]]
"""By column name, a function that returns the given rows."""


class KeyedRows(NamedTuple):
    ids: Ids
    columns: ColumnReaders
    """They take indices into `ids`."""


class MappedCheckpoint:
    def __init__(self, layout: Layout, part_paths: Sequence[Path]) -> None:
        self.layout = layout
        self._parts = [map_tensors(path) for path in part_paths]

    def open_parameter(self, parameter: ParameterSpec) -> ColumnReaders:
        """Return readers that take row indices within a dense parameter or a fixed table."""
        segment, global_rows = get_parameter_rows(self.layout, parameter)
        return self._open_columns(
            str(segment), lambda rows: self.layout.locate_rows(global_rows.start + rows)
        )

    def open_keyed_rows(self, store_name: str) -> KeyedRows:
        arrays = self._get_arrays(f"{store_name}.{IDS}")
        starts = np.cumsum([0, *map(len, arrays)])

        def locate_rows(rows: Ids) -> tuple[Ids, Ids]:
            shards = starts.searchsorted(rows, "right") - 1
            return shards, rows - starts[shards]

        return KeyedRows(np.concatenate(arrays), self._open_columns(store_name, locate_rows))

    def read_update_count(self, table_name: str) -> int:
        segment = self.layout.table_segments[table_name]
        return int(np.max(self._get_arrays(f"{segment}.{UPDATE_COUNTS}")))

    def _get_arrays(self, name: str) -> list[np.ndarray]:
        return [part[name].get_array() for part in self._parts]

    def _open_columns(
        self, store_name: str, locate_rows: Callable[[Ids], tuple[Ids, Ids]]
    ) -> ColumnReaders:
        def read_rows(arrays: list[np.ndarray], rows: Ids) -> np.ndarray:
            shards, local_rows = locate_rows(rows)
            values = np.empty((len(rows), *arrays[0].shape[1:]), arrays[0].dtype)
            for shard in np.flatnonzero(np.bincount(shards)):
                indices = np.flatnonzero(shards == shard)
                values[indices] = arrays[shard][local_rows[indices]]
            return values

        # Only the dense segment has an update count per row.
        omitted = (IDS,) if store_name == str(DENSE_SEGMENT) else (IDS, UPDATE_COUNTS)
        return {
            column: functools.partial(read_rows, self._get_arrays(f"{store}.{column}"))
            for store, _, column in (name.rpartition(".") for name in self._parts[0])
            if store == store_name and column not in omitted
        }
