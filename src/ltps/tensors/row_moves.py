"""Moves rows of a table between shards, with their optimizer state and admission counts."""

import numpy as np

from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, KeyedRowStore
from ltps.tensors.layout import Ids
from ltps.tensors.shard_state import CANDIDATES_SUFFIX, SLOT_NAMES, ShardState

TableRows = dict[str, dict[str, np.ndarray]]
"""By store name and column. An id with neither a row nor an admission count is absent."""


def copy_rows(state: ShardState, segment: int, ids: Ids) -> TableRows:
    """Return all that `state` holds of `ids` (unique)."""
    table_rows = {}
    for name, store in _get_stores(state, segment).items():
        rows = store.find_rows(ids)
        rows = rows[rows != ABSENT]
        table_rows[name] = {column: store.copy_rows(column, rows) for column in store.columns}
    return table_rows


def remove_rows(state: ShardState, segment: int, ids: Ids) -> None:
    """Their memory is reused by later insertions."""
    for store in _get_stores(state, segment).values():
        store.remove_ids(ids)


def insert_rows(state: ShardState, segment: int, table_rows: TableRows) -> None:
    """Add the result of `copy_rows`, replacing any earlier copy of its rows."""
    state.allocate_slots(segment, len(table_rows[str(segment)].keys() & SLOT_NAMES))
    for name, store in _get_stores(state, segment).items():
        store.remove_ids(ids := table_rows[name][IDS])
        rows = store.insert_ids(ids, 0)
        for column, values in store.columns.items():
            values[rows] = table_rows[name].get(column, 0)
    state.clear_caches()


def _get_stores(state: ShardState, segment: int) -> dict[str, KeyedRowStore]:
    stores = {str(segment): state.get_keyed_store(segment)}
    if table := state.dynamic_tables.get(segment):
        stores[f"{segment}{CANDIDATES_SUFFIX}"] = table.candidates
    return stores
