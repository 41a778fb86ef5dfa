"""Moves rows of a table between shards, with their optimizer state and admission counts."""

import numpy as np

from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, KeyedRowStore
from ltps.tensors.layout import Ids
from ltps.tensors.shard_state import CANDIDATES_SUFFIX, SLOT_NAMES, ShardState

Entries = dict[str, np.ndarray]
"""Rows of a KeyedRowStore, by column."""
TableRows = dict[str, Entries]
"""By store name. An id with neither a row nor an admission count is absent."""


def copy_entries(store: KeyedRowStore, ids: Ids) -> Entries:
    rows = store.find_rows(ids)
    return {column: store.copy_rows(column, rows[rows != ABSENT]) for column in store.columns}


def insert_entries(store: KeyedRowStore, entries: Entries) -> Ids:
    """Replace any earlier entries of the same ids, and return the rows. Absent columns are zero."""
    store.remove_ids(entries[IDS])
    rows = store.insert_ids(entries[IDS], 0)
    for column, values in store.columns.items():
        values[rows] = entries.get(column, 0)
    return rows


def list_ids(state: ShardState, segment: int) -> Ids:
    """Return the ids of which `state` holds a row or an admission count."""
    stores = _get_stores(state, segment).values()
    return np.concatenate([store.columns[IDS][store.list_live_rows()] for store in stores])


def count_bytes(state: ShardState) -> int:
    """Return the size of the rows that can move."""
    stores = map(state.get_keyed_store, state.layout.movable_segments)
    return sum(store.id_count * store.get_row_size() for store in stores)


def copy_rows(state: ShardState, segment: int, ids: Ids) -> TableRows:
    """Return all that `state` holds of `ids` (unique)."""
    return {name: copy_entries(store, ids) for name, store in _get_stores(state, segment).items()}


def select_rows(table_rows: TableRows, ids: Ids) -> TableRows:
    masks = {name: np.isin(entries[IDS], ids) for name, entries in table_rows.items()}
    return {
        name: {column: values[masks[name]] for column, values in entries.items()}
        for name, entries in table_rows.items()
    }


def remove_rows(state: ShardState, segment: int, ids: Ids) -> None:
    """Their memory is reused by later insertions."""
    row_count = state.get_keyed_store(segment).id_count
    for store in _get_stores(state, segment).values():
        store.remove_ids(ids)
    _record_change(state, segment, row_count)


def insert_rows(state: ShardState, segment: int, table_rows: TableRows) -> None:
    """Add the result of `copy_rows`, replacing any earlier copy of its rows."""
    row_count = state.get_keyed_store(segment).id_count
    state.allocate_slots(segment, len(table_rows[str(segment)].keys() & SLOT_NAMES))
    for name, store in _get_stores(state, segment).items():
        rows = insert_entries(store, table_rows[name])
        if name == str(segment):
            state.record_inserted_rows(segment, rows)
    _record_change(state, segment, row_count)


def _record_change(state: ShardState, segment: int, previous_row_count: int) -> None:
    if table := state.dynamic_tables.get(segment):
        table.record_moves(table.rows.id_count - previous_row_count)


def _get_stores(state: ShardState, segment: int) -> dict[str, KeyedRowStore]:
    stores = {str(segment): state.get_keyed_store(segment)}
    if table := state.dynamic_tables.get(segment):
        stores[f"{segment}{CANDIDATES_SUFFIX}"] = table.candidates
    return stores
