"""Loads a shard's part, or a patch, into shard states.

A tensor is named "BLOCK.COLUMN". A block is the name of a store (`ShardState.stores`), optionally
followed by "@" and a label. "BLOCK.ids" gives the global ids of the block's later tensors; without
it they cover all local rows. A part has every row and column. A *patch*, which carries the changes
of a live shard or a warm start, may have any of them, and may cover only a row's first values.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ltps.checkpoint.format import FORMAT_VERSION, CorruptDataError
from ltps.checkpoint.tensor_stream import PieceReader
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, KeyedRowStore
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout
from ltps.tensors.row_store import NO_ROWS
from ltps.tensors.safetensors_header import Header, TensorEntry
from ltps.tensors.shard_state import PARAMETERS, SLOT_NAMES, UPDATE_COUNTS, ShardState

REMOVED_IDS = "removed_ids"
MIN_LIVE_STEP = "min_live_step"


def get_part_metadata(shard: int, shard_count: int, is_patch: bool) -> dict[str, str]:
    values = {"version": str(FORMAT_VERSION), "shard": str(shard), "shard_count": str(shard_count)}
    return values | ({"kind": "patch"} if is_patch else {})


@dataclass
class _Destination:
    """The rows of a block that belong to one state."""

    state: ShardState
    source_rows: Ids | None
    """Sorted; None for all of them."""
    rows: Ids | None
    """The rows in the state's store; None if they equal the block's."""

    def write_rows(self, store_name: str, column: str, window: slice, values: np.ndarray) -> None:
        if self.source_rows is not None:
            start, stop = self.source_rows.searchsorted((window.start, window.stop))
            values = values.take(self.source_rows[start:stop] - window.start, axis=0)
            window = slice(start, stop)
        rows = window if self.rows is None else self.rows[window]
        self.state.stores[store_name].columns[column][rows, *map(slice, values.shape[1:])] = values


class PartLoader:
    def __init__(
        self,
        states: Sequence[ShardState],
        source_shard: int,
        source_shard_count: int,
        reader: PieceReader,
    ) -> None:
        self._states = states
        self._layout = states[0].layout
        self._source_shard = source_shard
        self._source_layout = Layout(self._layout.model, source_shard_count)
        self._reader = reader
        self._is_patch = False
        self._blocks: dict[str, tuple[int, list[_Destination]]] = {}
        """The row count and the destinations of the latest block."""
        self._inserted_rows: list[tuple[KeyedRowStore, Ids]] = []

    def load_part(self) -> None:
        header = self._reader.read_header()
        self._check_header(header)
        try:
            for name, entry in header.tensors.items():
                self._load_tensor(name, entry)
            self._reader.check_end()
        except Exception:
            # A corrupt replica's ids must not remain when the next replica is loaded.
            for store, rows in reversed(self._inserted_rows):
                store.remove_rows(rows)
            raise

    def _check_header(self, header: Header) -> None:
        self._is_patch = "kind" in header.metadata
        shard_count = self._source_layout.shard_count
        expected = get_part_metadata(self._source_shard, shard_count, self._is_patch)
        if header.metadata != expected:
            raise CorruptDataError(f"part has metadata {header.metadata}, expected {expected}")
        for store_name, store in () if self._is_patch else self._states[0].stores.items():
            for column in store.columns.keys() - SLOT_NAMES:
                if (name := f"{store_name}.{column}") not in header.tensors:
                    raise CorruptDataError(f"part has no tensor {name!r}")

    def _load_tensor(self, name: str, entry: TensorEntry) -> None:
        block, _, column = name.rpartition(".")
        store_name = block.partition("@")[0]
        if (store := self._states[0].stores.get(store_name)) is None:
            raise CorruptDataError(f"part has an unexpected tensor {name!r}")
        segment = int(store_name.partition(".")[0])
        if column in SLOT_NAMES:
            for state in self._states:
                state.allocate_slots(segment, SLOT_NAMES.index(column) + 1)
        if column == IDS and (self._is_patch or column in store.columns):
            ids = self._read_integers(name, entry)
            self._blocks = {block: (len(ids), self._locate_ids(store_name, segment, ids))}
        elif column in store.columns:
            self._load_column(name, entry, store_name, segment)
        elif column == UPDATE_COUNTS and segment != DENSE_SEGMENT:
            # Counts differ between shards if one of them missed a step's gradients for the table.
            counts = self._read_integers(name, entry, 1)
            for state in self._states:
                if state.shard % self._source_layout.shard_count == self._source_shard:
                    state.update_counts[segment][:] = counts
        elif column == REMOVED_IDS and self._is_patch and isinstance(store, KeyedRowStore):
            store.remove_ids(self._read_integers(name, entry))
        elif column == MIN_LIVE_STEP and self._is_patch and isinstance(store, KeyedRowStore):
            store.min_live_step = int(self._read_integers(name, entry, 1)[0])
        else:
            raise CorruptDataError(f"part has an unexpected tensor {name!r}")

    def _load_column(self, name: str, entry: TensorEntry, store_name: str, segment: int) -> None:
        block, _, column = name.rpartition(".")
        if block not in self._blocks:
            self._blocks = {block: self._locate_local_rows(store_name, segment)}
        row_count, destinations = self._blocks[block]
        template = self._states[0].stores[store_name].columns[column][:0].copy()
        if self._is_patch and len(entry.shape) == template.ndim == 2:
            template = template[:, : entry.shape[1]]
        for window, values in self._reader.read_rows(name, entry, row_count, template):
            for destination in destinations:
                destination.write_rows(store_name, column, window, values)

    def _read_integers(self, name: str, entry: TensorEntry, count: int | None = None) -> Ids:
        count = entry.size // NO_ROWS.itemsize if count is None else count
        pieces = self._reader.read_rows(name, entry, count, NO_ROWS)
        return np.concatenate([NO_ROWS, *(values for _, values in pieces)])

    def _locate_local_rows(self, store_name: str, segment: int) -> tuple[int, list[_Destination]]:
        source = self._source_layout.segments[segment]
        if self._source_layout.shard_count == self._layout.shard_count:
            states = [state for state in self._states if state.shard == self._source_shard]
            return source.local_row_count, [_Destination(state, None, None) for state in states]
        local_rows = np.arange(source.local_row_count)
        ids = self._source_layout.get_global_rows(self._source_shard, local_rows)
        return len(ids), self._locate_ids(store_name, segment, ids[ids < source.row_count])

    def _locate_ids(self, store_name: str, segment: int, ids: Ids) -> list[_Destination]:
        shards, local_rows = self._layout.locate_rows(ids)
        is_valid = self._source_layout.locate_rows(ids)[0] == self._source_shard
        if not (target := self._layout.segments[segment]).is_dynamic:
            is_valid &= (local_rows >= 0) & (local_rows < target.local_row_count)
        if not is_valid.all():
            raise CorruptDataError(
                f"id {ids[~is_valid][0]} of {target.name} is not on shard {self._source_shard}"
            )
        destinations = []
        for state in self._states:
            source_rows = np.flatnonzero(shards == state.shard)
            if isinstance(store := state.stores[store_name], KeyedRowStore):
                rows = store.find_rows(ids[source_rows])
                is_new = rows == ABSENT
                rows[is_new] = new_rows = store.insert_ids(ids[source_rows[is_new]], -1)
                self._inserted_rows.append((store, new_rows))
                if PARAMETERS in store.columns:
                    state.reset_slots(segment, new_rows)
            else:
                rows = local_rows[source_rows]
            is_whole = len(source_rows) == len(ids) and target.is_dynamic
            destinations.append(_Destination(state, None if is_whole else source_rows, rows))
        return destinations
