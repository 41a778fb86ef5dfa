"""Copy-on-write snapshots of a shard: of all its rows, or of those changed since the last one."""

import zlib
from typing import TYPE_CHECKING

import numpy as np

from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import Ids
from ltps.tensors.row_store import NO_ROWS, StoreChanges, StoreSnapshot, split_rows

if TYPE_CHECKING:
    from ltps.tensors.shard_state import ShardState

_WINDOW_ROW_COUNT = 1 << 18
_CHECKSUM_ROW_COUNT = 1 << 11


class ShardSnapshot:
    """Taking one copies no rows. Its methods may run concurrently with the state's updates."""

    def __init__(self, state: "ShardState", changes: dict[str, StoreChanges] | None = None) -> None:
        self.layout = state.layout
        self.shard = state.shard
        self.group_rows = state.group_rows
        self.default_rows = state.default_rows
        self.update_counts = [counts.copy() for counts in state.update_counts]
        self.stores = {name: StoreSnapshot(store) for name, store in state.stores.items()}
        self.changes = changes
        """By store, for a delta; None for a whole snapshot."""
        self.min_live_steps = {
            name: store.min_live_step
            for name, store in state.stores.items()
            if isinstance(store, KeyedRowStore)
        }

    def list_stored_rows(self, store_name: str) -> Ids | range:
        """Like `list_rows`, with the free and the expired rows."""
        row_count = self.stores[store_name].row_count
        if not self.changes:
            return range(row_count)
        rows = self.changes[store_name].list_written_rows()
        return rows[: rows.searchsorted(row_count)]  # An undo can shrink the store.

    def list_rows(self, store_name: str) -> Ids | range:
        """Return the sorted rows of a store that belong to this snapshot."""
        store, rows = self.stores[store_name], self.list_stored_rows(store_name)
        if (min_live_step := self.min_live_steps.get(store_name)) is None:
            return rows
        live_rows = [
            window[store.read_rows(LAST_STEPS, window) >= min_live_step]
            for window in split_rows(rows, _WINDOW_ROW_COUNT)
        ]
        return np.concatenate([NO_ROWS, *live_rows])

    def compute_checksum(self) -> int:
        """Return a CRC of the snapshot's rows that does not depend on where a store keeps them."""
        checksum = zlib.crc32(np.concatenate(self.update_counts).data)
        for name, store in self.stores.items():
            rows = np.asarray(self.list_rows(name))
            if len(rows) and IDS in store.templates:
                rows = rows[store.read_rows(IDS, rows).argsort()]
            for window in split_rows(rows, _CHECKSUM_ROW_COUNT):
                for column in sorted(store.templates):
                    checksum = zlib.crc32(store.read_rows(column, window).data, checksum)
        return checksum


class ShardChanges:
    """Records which rows of a state change, until it is garbage collected."""

    def __init__(self, state: "ShardState", tracks_removals: bool = True) -> None:
        self._state = state
        self._tracks_removals = tracks_removals
        self._changes = self._start_recording()

    def get_size(self) -> int:
        """Return the bytes of the changed rows."""
        return sum(
            self._changes[name].written_count * store.get_row_size()
            for name, store in self._state.stores.items()
        )

    def take_snapshot(self) -> ShardSnapshot:
        """Return a snapshot of the rows that changed since the last call, or since creation."""
        for name, store in self._state.stores.items():
            store.trackers.remove(self._changes[name])
        changes, self._changes = self._changes, self._start_recording()
        return ShardSnapshot(self._state, changes)

    def _start_recording(self) -> dict[str, StoreChanges]:
        stores = self._state.stores
        return {name: StoreChanges(store, self._tracks_removals) for name, store in stores.items()}
