"""Loads a shard's part, or a patch, into shard states.

A tensor is named "BLOCK.COLUMN". A block is the name of a store (`ShardState.stores`), optionally
followed by "@" and a label. "BLOCK.ids" gives the global ids of the block's later tensors; without
it they cover all rows of the slots in "BLOCK.index", in the order of slots and then ids. A part has
every row and column. A *patch*, which carries the changes of a live shard or a warm start, may have
any of them, and may cover only a row's first values.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from ltps.checkpoint.format import FORMAT_VERSION, LEGACY_FORMAT_VERSION, CorruptDataError
from ltps.checkpoint.legacy_layout import list_legacy_ids, locate_legacy_rows
from ltps.checkpoint.part_slices import CHECKSUMS, INDEX, get_index_slots
from ltps.checkpoint.tensor_stream import PieceReader
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import DENSE_SEGMENT, Ids
from ltps.tensors.row_copies import put_rows
from ltps.tensors.row_store import NO_ROWS
from ltps.tensors.safetensors_header import Header, TensorEntry
from ltps.tensors.shard_state import (
    PARAMETERS,
    SLOT_NAMES,
    UPDATE_COUNTS,
    ShardState,
    get_store_segment,
)
from ltps.tensors.slots import SlotRows, compute_slots

REMOVED_IDS = "removed_ids"
MIN_LIVE_STEP = "min_live_step"


def get_part_metadata(shard: int, shard_count: int, is_patch: bool) -> dict[str, str]:
    values = {"version": str(FORMAT_VERSION), "shard": str(shard), "shard_count": str(shard_count)}
    return values | ({"kind": "patch"} if is_patch else {})


@dataclass
class _Destination:
    """Those of some consecutive rows of a block that belong to one state."""

    state: ShardState
    source_rows: Ids | slice
    """Sorted."""
    rows: Ids
    """The rows in the state's store."""

    def select_window(self, window: slice) -> "_Destination":
        """A slice as `source_rows` must cover all rows."""
        if isinstance(self.source_rows, slice):
            return _Destination(self.state, self.source_rows, self.rows[window])
        start, stop = self.source_rows.searchsorted((window.start, window.stop))
        source_rows = self.source_rows[start:stop] - window.start
        return _Destination(self.state, source_rows, self.rows[start:stop])

    def write_rows(self, store_name: str, column: str, values: np.ndarray) -> None:
        values = values[self.source_rows]
        target = self.state.stores[store_name].columns[column]
        if values.shape[1:] != target.shape[1:]:
            target[self.rows, : values.shape[1]] = values
        else:
            put_rows(target, self.rows, values)


@dataclass
class _Block:
    row_count: int
    locate_window: Callable[[slice], list[_Destination]]


class PartLoader:
    def __init__(
        self,
        states: Sequence[ShardState],
        source_shard: int,
        source_shard_count: int,
        reader: PieceReader,
        homes: Mapping[int, int],
    ) -> None:
        self.fixed_row_count = 0
        self._states = states
        self._layout = states[0].layout
        self._source_shard = source_shard
        self._source_shard_count = source_shard_count
        self._reader = reader
        self._homes = homes
        self._is_patch = self._is_legacy = False
        self._blocks: dict[str, _Block] = {}
        """The latest block."""
        self._index = np.empty((0, 2), np.int32)
        """The latest index."""
        self._update_counts: dict[int, int] = {}
        self._inserted_rows: list[tuple[KeyedRowStore, Ids]] = []

    def load_part(self) -> None:
        header = self._reader.read_header()
        self._check_header(header)
        if self._is_patch:
            home = self._layout.get_home(self._source_shard)
            self._homes = dict.fromkeys(self._layout.movable_segments, home)
        try:
            for name, entry in header.tensors.items():
                self._load_tensor(name, entry)
            self._reader.check_end()
        except Exception:
            # A corrupt replica's ids must not remain when the next replica is loaded.
            for store, rows in reversed(self._inserted_rows):
                store.remove_rows(rows)
            raise
        # Counts differ between shards if one of them missed a step's gradients for the table.
        for segment, count in self._update_counts.items():
            for counts in (state.update_counts[segment] for state in self._states):
                counts[:] = count if self._is_patch else max(count, counts[0])

    def _check_header(self, header: Header) -> None:
        self._is_patch = "kind" in header.metadata
        self._is_legacy = header.metadata.get("version") == str(LEGACY_FORMAT_VERSION)
        expected = get_part_metadata(self._source_shard, self._source_shard_count, self._is_patch)
        expected |= {"version": str(LEGACY_FORMAT_VERSION)} if self._is_legacy else {}
        if header.metadata != expected:
            raise CorruptDataError(f"part has metadata {header.metadata}, expected {expected}")
        for store_name, store in () if self._is_patch else self._states[0].stores.items():
            columns = store.columns.keys() - SLOT_NAMES | (set() if self._is_legacy else {INDEX})
            if not self._layout.segments[get_store_segment(store_name)].is_dynamic:
                columns -= {IDS, LAST_STEPS}
            for column in sorted(columns):
                if (name := f"{store_name}.{column}") not in header.tensors:
                    raise CorruptDataError(f"part has no tensor {name!r}")

    def _load_tensor(self, name: str, entry: TensorEntry) -> None:
        if name == CHECKSUMS:
            self._reader.read_bytes(entry.size)
            return
        block, _, column = name.rpartition(".")
        store_name = block.partition("@")[0]
        if (store := self._states[0].stores.get(store_name)) is None:
            raise CorruptDataError(f"part has an unexpected tensor {name!r}")
        segment = get_store_segment(store_name)
        if column in SLOT_NAMES:
            for state in self._states:
                state.allocate_slots(segment, SLOT_NAMES.index(column) + 1)
        if column == INDEX:
            self._index = self._read_array(name, entry, self._index[:0])
        elif column == IDS:
            ids = self._read_array(name, entry, NO_ROWS)
            self._check_ids(segment, ids)
            self._blocks = {block: self._locate_block(store_name, ids)}
        elif column in store.columns:
            self._load_column(name, entry, store_name)
        elif column == UPDATE_COUNTS and segment != DENSE_SEGMENT:
            self._update_counts[segment] = int(self._read_array(name, entry, NO_ROWS, 1)[0])
        elif column == REMOVED_IDS and self._is_patch and isinstance(store, KeyedRowStore):
            store.remove_ids(self._read_array(name, entry, NO_ROWS))
        elif column == MIN_LIVE_STEP and self._is_patch and isinstance(store, KeyedRowStore):
            store.min_live_step = int(self._read_array(name, entry, NO_ROWS, 1)[0])
        else:
            raise CorruptDataError(f"part has an unexpected tensor {name!r}")

    def _load_column(self, name: str, entry: TensorEntry, store_name: str) -> None:
        block_name, _, column = name.rpartition(".")
        if block_name not in self._blocks:
            self._blocks = {block_name: self._locate_implicit_block(store_name)}
        block = self._blocks[block_name]
        template = self._states[0].stores[store_name].columns[column][:0].copy()
        if self._is_patch and len(entry.shape) == template.ndim == 2:
            template = template[:, : entry.shape[1]]
        is_dynamic = self._layout.segments[get_store_segment(store_name)].is_dynamic
        for window, values in self._reader.read_rows(name, entry, block.row_count, template):
            for destination in block.locate_window(window):
                destination.write_rows(store_name, column, values)
                if column == PARAMETERS and not is_dynamic:
                    self.fixed_row_count += len(destination.rows)

    def _read_array(
        self, name: str, entry: TensorEntry, template: np.ndarray, count: int | None = None
    ) -> np.ndarray:
        count = next(iter(entry.shape), 0) if count is None else count
        pieces = self._reader.read_rows(name, entry, count, template)
        return np.concatenate([template, *(values for _, values in pieces)])

    def _check_ids(self, segment: int, ids: Ids) -> None:
        target, is_valid = self._layout.segments[segment], np.ones(len(ids), np.bool_)
        if self._is_legacy:
            is_valid = locate_legacy_rows(self._source_shard_count, ids)[0] == self._source_shard
        if not target.is_dynamic:
            is_valid &= (ids >= 0) & (ids < target.row_count)
        if not is_valid.all():
            raise CorruptDataError(
                f"id {ids[~is_valid][0]} of {target.name} is not on shard {self._source_shard}"
            )

    def _locate_implicit_block(self, store_name: str) -> _Block:
        """Return a block whose ids are not listed."""
        segment, shard_count = get_store_segment(store_name), self._source_shard_count
        row_count = self._layout.segments[segment].row_count
        if self._is_legacy:
            local_rows = np.arange(-(-row_count // shard_count))
            ids = list_legacy_ids(self._source_shard, shard_count, local_rows)
            block = self._locate_block(store_name, ids[ids < row_count])
            return _Block(len(ids), block.locate_window)
        rows = SlotRows(segment, row_count, get_index_slots(self._index))
        if any(isinstance(state.stores[store_name], KeyedRowStore) for state in self._states):
            return self._locate_block(store_name, rows.list_ids_by_slot())

        def locate_window(window: slice) -> list[_Destination]:
            destinations = []
            for state in self._states:
                own_rows = state.default_rows[segment]
                first, last = map(rows.get_position, (own_rows.slots.start, own_rows.slots.stop))
                if (start := max(first, window.start)) < (stop := min(last, window.stop)):
                    offset = own_rows.get_position(rows.slots.start) - first
                    local_rows = own_rows.find_rows_by_slot(start + offset, stop + offset)
                    source_rows = slice(start - window.start, stop - window.start)
                    destinations.append(_Destination(state, source_rows, local_rows))
            return destinations

        return _Block(rows.count, locate_window)

    def _locate_block(self, store_name: str, ids: Ids) -> _Block:
        destinations = self._locate_ids(store_name, ids)
        return _Block(
            len(ids), lambda window: [item.select_window(window) for item in destinations]
        )

    def _locate_ids(self, store_name: str, ids: Ids) -> list[_Destination]:
        segment, slot_shards = get_store_segment(store_name), self._layout.default_shards
        if segment in self._homes:
            slot_shards = self._layout.slot_shards[self._homes[segment]]
        shards, destinations = slot_shards.take(compute_slots(segment, ids)), []
        for state in self._states:
            source_rows = np.flatnonzero(shards == state.shard)
            own_ids = ids[source_rows]
            if isinstance(store := state.stores[store_name], KeyedRowStore):
                rows = store.find_rows(own_ids)
                is_new = rows == ABSENT
                rows[is_new] = new_rows = store.insert_ids(own_ids[is_new], -1)
                self._inserted_rows.append((store, new_rows))
                if PARAMETERS in store.columns:
                    state.reset_slots(segment, new_rows)
            else:
                rows = state.default_rows[segment].find_rows(own_ids)
            # The last row of a legacy block may be padding, which `ids` omit.
            is_whole = len(own_ids) == len(ids) and not self._is_legacy
            destinations.append(_Destination(state, slice(None) if is_whole else source_rows, rows))
        return destinations
