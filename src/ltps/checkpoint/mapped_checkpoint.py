"""Random access to the rows of a checkpoint whose shard parts are mapped into memory."""

import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ltps.checkpoint.format import CorruptDataError, Manifest
from ltps.checkpoint.legacy_layout import locate_legacy_rows
from ltps.checkpoint.part_slices import INDEX
from ltps.exchange.assignment import OptimizerSnapshot
from ltps.tensors.keyed_store import IDS
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout
from ltps.tensors.model import ParameterSpec
from ltps.tensors.row_store import split_rows
from ltps.tensors.shard_state import PARAMETERS, UPDATE_COUNTS, get_parameter_rows
from ltps.tensors.slots import SLOT_COUNT, compute_slot_ranks, compute_slots
from ltps.tensors.state_file import map_tensors

_WINDOW_ROW_COUNT = 1 << 20

ColumnReaders = dict[str, Callable[[Ids], np.ndarray]]
"""By column name, a function that returns the given rows."""


class KeyedRows(NamedTuple):
    ids: Ids
    columns: ColumnReaders
    """They take indices into `ids`."""


_Locator = Callable[[Ids], tuple[Ids, Ids]]
"""Returns the part of each row, and its index in that part's tensors."""


class MappedCheckpoint:
    """The maps keep the parts open, so a running job's retention cannot interrupt a reader."""

    def __init__(
        self, manifest: Manifest, part_paths: Sequence[Path], snapshot: OptimizerSnapshot | None
    ) -> None:
        weights = np.frombuffer(snapshot.weights if snapshot else b"", np.float32)
        self._worker_weights = weights.reshape(-1, DENSE_WIDTH)
        self.layout = Layout(manifest.model, manifest.shard_count)
        self._is_legacy = manifest.placements is None
        self._parts = [map_tensors(path) for path in part_paths]
        names = dict.fromkeys(name for part in self._parts for name in part)
        self._tensor_names = [name.rpartition(".") for name in names]
        self._locators: dict[int, _Locator] = {}

    def open_parameter(self, parameter: ParameterSpec) -> ColumnReaders:
        """Return readers that take row indices within a dense parameter or a fixed table."""
        if len(self._worker_weights) and (own_rows := self.layout.worker_rows.get(parameter.name)):
            return {PARAMETERS: self._worker_weights[own_rows.start : own_rows.stop].__getitem__}
        segment, global_rows = get_parameter_rows(self.layout, parameter)
        locate_rows = self._get_locator(segment)
        return self._open_columns(str(segment), lambda rows: locate_rows(global_rows.start + rows))

    def open_keyed_rows(self, store_name: str) -> KeyedRows:
        arrays = self._get_arrays(f"{store_name}.{IDS}")
        locate_rows = functools.partial(_locate_positions, np.cumsum([0, *map(len, arrays)]))
        return KeyedRows(np.concatenate(arrays), self._open_columns(store_name, locate_rows))

    def locate_parts(self, segment: int) -> NDArray[np.uint16]:
        """Return the part of each row of a fixed table."""
        parts = np.empty(self.layout.segments[segment].row_count, np.uint16)
        for ids in split_rows(range(len(parts)), _WINDOW_ROW_COUNT):
            parts[ids[0] : ids[-1] + 1] = self._get_locator(segment)(ids)[0]
        return parts

    def locate_keyed_parts(self, store_name: str) -> NDArray[np.uint16]:
        """Return the part of each of `open_keyed_rows(store_name)`."""
        sizes = list(map(len, self._get_arrays(f"{store_name}.{IDS}")))
        return np.arange(len(sizes), dtype=np.uint16).repeat(sizes)

    def read_update_count(self, table_name: str) -> int:
        segment = self.layout.table_segments[table_name]
        return int(np.max(self._get_arrays(f"{segment}.{UPDATE_COUNTS}")))

    def _get_arrays(self, name: str) -> list[np.ndarray]:
        return [part[name].get_array() for part in self._parts]

    def _get_column(self, store_name: str, column: str) -> list[np.ndarray]:
        """A shard lacks optimizer state that none of its updates has needed, which is then zero."""
        name = f"{store_name}.{column}"
        if all(name in part for part in self._parts):
            return self._get_arrays(name)
        array = next(part[name] for part in self._parts if name in part).get_array()
        return [
            part[name].get_array()
            if name in part
            else np.broadcast_to(array.dtype.type(0), (len(values), *array.shape[1:]))
            for part, values in zip(
                self._parts, self._get_arrays(f"{store_name}.{PARAMETERS}"), strict=True
            )
        ]

    def _get_locator(self, segment: int) -> _Locator:
        if segment not in self._locators:
            self._locators[segment] = self._create_locator(segment)
        return self._locators[segment]

    def _create_locator(self, segment: int) -> _Locator:
        """A row's *position* is its index in the concatenation of all parts."""
        if self._is_legacy:
            return functools.partial(locate_legacy_rows, len(self._parts))
        target, indexes = self.layout.segments[segment], self._get_arrays(f"{segment}.{INDEX}")
        starts = np.cumsum([0, *(index[:, 1].sum() for index in indexes)])
        if starts[-1] != target.row_count:
            raise CorruptDataError(
                f"the parts have {starts[-1]} rows of {target.name}, expected {target.row_count}"
            )
        ids_name = f"{segment}.{IDS}"
        if not any(ids_name in part for part in self._parts):
            return _create_slot_locator(segment, indexes)
        positions = np.full(
            target.row_count, target.row_count, np.min_scalar_type(target.row_count)
        )
        for ids, start in zip(self._get_arrays(ids_name), starts, strict=False):
            positions[ids] = start + np.arange(len(ids))
        if positions.max(initial=0) == target.row_count > 0:
            raise CorruptDataError(f"the parts lack row {positions.argmax()} of {target.name}")
        return lambda ids: _locate_positions(starts, positions[ids].astype(np.int64))

    def _open_columns(self, store_name: str, locate_rows: _Locator) -> ColumnReaders:
        def read_rows(arrays: list[np.ndarray], rows: Ids) -> np.ndarray:
            shards, local_rows = locate_rows(rows)
            if len(shards) and shards.min() == shards.max():
                return arrays[shards[0]][local_rows]
            values = np.empty((len(rows), *arrays[0].shape[1:]), arrays[0].dtype)
            order, sizes = shards.astype(np.uint16).argsort(kind="stable"), np.bincount(shards)
            stops = sizes.cumsum()
            for shard in np.flatnonzero(sizes):
                indices = order[stops[shard] - sizes[shard] : stops[shard]]
                values[indices] = arrays[shard][local_rows[indices]]
            return values

        # Only the dense segment has an update count per row.
        omitted = (IDS, INDEX) if store_name == str(DENSE_SEGMENT) else (IDS, INDEX, UPDATE_COUNTS)
        return {
            column: functools.partial(read_rows, self._get_column(store_name, column))
            for store, _, column in self._tensor_names
            if store == store_name and column not in omitted
        }


def _create_slot_locator(segment: int, indexes: list[np.ndarray]) -> _Locator:
    """Locate rows without memory per row. Each slot must be whole in one part."""
    shards, starts = np.zeros(SLOT_COUNT, np.int64), np.zeros(SLOT_COUNT, np.int64)
    for shard, (slots, sizes) in enumerate(index.T for index in indexes):
        shards[slots], starts[slots] = shard, sizes.cumsum() - sizes

    def locate_rows(ids: Ids) -> tuple[Ids, Ids]:
        slots = compute_slots(segment, ids)
        return shards.take(slots), starts.take(slots) + compute_slot_ranks(ids)

    return locate_rows


def _locate_positions(part_starts: Ids, positions: Ids) -> tuple[Ids, Ids]:
    shards = part_starts.searchsorted(positions, "right") - 1
    return shards, positions - part_starts[shards]
