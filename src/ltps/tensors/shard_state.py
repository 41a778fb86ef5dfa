"""The parameters and optimizer state of one shard."""

import zlib
from typing import Any

import numpy as np

from ltps.logs.base import EventSink
from ltps.tensors import optimizers
from ltps.tensors.dynamic_table import DynamicTable
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters, OptimizerKind, ParameterSpec
from ltps.tensors.optimizer_kernels import mark_large_rows
from ltps.tensors.row_kernels import generate_dynamic_rows, read_dynamic_rows
from ltps.tensors.row_store import RowStore
from ltps.tensors.shard_snapshot import ShardChanges, ShardSnapshot
from ltps.tensors.undo_log import UndoLog

PARAMETERS = "parameters"
UPDATE_COUNTS = "update_counts"
SLOT_NAMES = [f"slot{index}" for index in range(optimizers.MAX_SLOT_COUNT)]
CANDIDATES_SUFFIX = ".candidates"

_MIN_VELOCITY = 1e-20
"""A table row whose momentum has decayed below this is no longer updated on every step."""


class ShardState:
    """All lists are indexed by segment. A new state is zero, and its dynamic tables are empty.

    It holds its default rows, which need no index. The tables of `layout.movable_segments` are
    keyed by id instead, and start without rows unless `has_default_rows` is set.
    """

    def __init__(
        self,
        layout: Layout,
        shard: int,
        events: EventSink | None = None,
        has_default_rows: bool = True,
    ) -> None:
        self.layout = layout
        self.shard = shard
        self._events = events
        self.stores: dict[str, RowStore] = {}
        """By their names in a checkpoint: "S" for segment S, and "S.candidates"."""
        self.dynamic_tables: dict[int, DynamicTable] = {}
        self._tables = {
            layout.table_segments[parameter.name]: parameter
            for parameter in layout.model.parameters
            if parameter.is_table
        }
        self.default_rows = [layout.get_default_rows(i, shard) for i in range(len(layout.segments))]
        self._segment_stores = [self._create_store(index) for index in range(len(layout.segments))]
        for index in layout.movable_segments if has_default_rows else ():
            self.get_keyed_store(index).insert_ids(self.default_rows[index].list_ids(), 0)
        self.parameters: list[Values] = [
            np.empty((0, segment.row_width), np.float32)
            if isinstance(store, KeyedRowStore)
            else store.columns[PARAMETERS]
            for segment, store in zip(layout.segments, self._segment_stores, strict=True)
        ]
        """By local row; empty for a table with a KeyedRowStore."""
        self.update_counts: list[Ids] = [np.zeros(1, np.int64) for _ in layout.segments]
        """PyTorch's `state["step"]`: one per dense row, and one for a whole table."""
        dense_store = self._segment_stores[DENSE_SEGMENT]
        dense_store.add_column(UPDATE_COUNTS, (), np.int64)
        self.update_counts[DENSE_SEGMENT] = dense_store.columns[UPDATE_COUNTS]
        self._moving_rows: dict[int, Ids] = {}
        """By segment of a table with SGD momentum: the rows whose momentum is not negligible."""
        self.group_rows: list[list[tuple[int, range]]] = [[] for _ in layout.segments]
        """The trained local rows, as (parameter group index, consecutive rows)."""
        for parameter in layout.model.parameters:
            if parameter.group_index is not None:
                self._add_to_group(parameter, parameter.group_index)
        self.undo_log = UndoLog(self)

    @property
    def slots(self) -> list[list[Values]]:
        """Optimizer state by local row (`optimizers.get_slot_count`), like `parameters`."""
        return [
            []
            if isinstance(store, KeyedRowStore)
            else [store.columns[name] for name in SLOT_NAMES if name in store.columns]
            for store in self._segment_stores
        ]

    @property
    def failure(self) -> str | None:
        """Why the job must stop: a dynamic table is full."""
        for table in self.dynamic_tables.values():
            if table.failure:
                return table.failure
        return None

    def clear_caches(self) -> None:
        """Call this before writing to the stores other than through `apply_rows`."""
        self._moving_rows.clear()

    def record_inserted_rows(self, segment: int, rows: Ids) -> None:
        """Call this for the `rows` that a table's store has taken from another shard."""
        if segment in self._moving_rows:
            self._moving_rows[segment] = np.concatenate([self._moving_rows[segment], rows])

    def get_size(self) -> int:
        return sum(store.row_count * store.get_row_size() for store in self.stores.values())

    def compute_dense_checksum(self) -> int:
        """Cover at most 32 evenly spaced dense rows, which is cheap enough for every step."""
        rows = self.parameters[DENSE_SEGMENT]
        return zlib.crc32(rows[:: len(rows) // 32 + 1].tobytes())

    def get_keyed_store(self, segment: int) -> KeyedRowStore:
        if not isinstance(store := self._segment_stores[segment], KeyedRowStore):
            raise ValueError(f"{self.layout.segments[segment].name} is neither movable nor dynamic")
        return store

    def list_ids(self, segment: int) -> Ids:
        """Return the ids of the rows that the shard holds, in any order."""
        if isinstance(store := self._segment_stores[segment], KeyedRowStore):
            return store.columns[IDS][store.list_live_rows()]
        return self.default_rows[segment].list_ids()

    def read_rows(self, segment: int, ids: Ids) -> Values:
        """Return a copy of the rows with global `ids`. Raises IndexError for another shard's."""
        if (table := self.dynamic_tables.get(segment)) is None:
            rows = self._locate_rows(segment, ids)
            return self._segment_stores[segment].columns[PARAMETERS].take(rows, axis=0, mode="clip")
        values, rows = table.rows.columns[PARAMETERS], table.rows.find_rows(ids)
        return read_dynamic_rows(table.initializer, table.options.seed, ids, values, rows)

    def apply_rows(
        self,
        segment: int,
        ids: Ids,
        gradient: Values,
        hyperparameters: Hyperparameters,
        step: int,
        is_continuation: bool = False,
    ) -> None:
        """Run optimizer step `step` on the rows with global `ids` (unique, in any order).

        A continuation adds other rows to the segment's previous call. Frozen rows are ignored.
        """
        if (table := self.dynamic_tables.get(segment)) is None:
            self._update_rows(
                segment, self._locate_rows(segment, ids), gradient, hyperparameters, is_continuation
            )
        elif self.group_rows[segment]:
            rows, new_indices = table.use_ids(ids, step)
            if len(new_indices):
                self.reset_slots(segment, rows[new_indices])
                table.rows.columns[PARAMETERS][rows[new_indices]] = generate_dynamic_rows(
                    table.initializer, table.options.seed, ids[new_indices], gradient.shape[1]
                )
            if not (is_stored := rows != ABSENT).all():
                rows, gradient = rows[is_stored], gradient[is_stored]
            self._update_rows(segment, rows, gradient, hyperparameters, is_continuation)

    def renormalize_rows(self, segment: int, ids: Ids) -> None:
        """Apply the table's `max_norm` to the rows with global `ids` (unique)."""
        store, rows = self._segment_stores[segment], self._locate_rows(segment, ids)
        if norm_limit := self._tables[segment].norm_limit:
            store.prepare_write(rows)
            optimizers.renormalize_rows(store.columns[PARAMETERS], rows, *norm_limit)

    def end_step(self, step: int) -> None:
        """Call this after the last stage of every step, whichever segments had a gradient."""
        for table in self._list_trained_tables():
            table.end_step(step)

    def apply_table_limits(self, next_step: int) -> None:
        """Call this after loading rows, which may have been saved under other limits."""
        for table in self._list_trained_tables():
            table.apply_limits(next_step)

    def _list_trained_tables(self) -> list[DynamicTable]:
        return [table for segment, table in self.dynamic_tables.items() if self.group_rows[segment]]

    def apply_gradient(
        self, segment: int, local_rows: Ids, gradient: Values, hyperparameters: Hyperparameters
    ) -> None:
        """Like `apply_rows`, for the `local_rows` of a segment that is not dynamic."""
        ids = self.default_rows[segment].list_ids(local_rows.astype(np.int64))
        self.apply_rows(segment, ids, gradient, hyperparameters, 0)

    def take_snapshot(self) -> ShardSnapshot:
        """Return a view of the current state that later gradients do not change."""
        return ShardSnapshot(self)

    def track_changes(self) -> ShardChanges:
        return ShardChanges(self)

    def allocate_slots(self, segment: int, slot_count: int) -> None:
        store = self._segment_stores[segment]
        for name in SLOT_NAMES[:slot_count]:
            if name in store.columns:
                continue
            width, groups = self.layout.segments[segment].row_width, self.layout.model.groups
            if any(groups[i].optimizer == "rowwise_adagrad" for i, _ in self.group_rows[segment]):
                width = 1
            store.add_column(name, (width,), np.float32)

    def reset_slots(self, segment: int, rows: Ids) -> None:
        """Give the new `rows` of a KeyedRowStore their initial optimizer state."""
        columns, groups = self._segment_stores[segment].columns, self.layout.model.groups
        for group_index, _ in self.group_rows[segment]:
            value = groups[group_index].options.get("initial_accumulator_value", 0)
            for name in columns.keys() & SLOT_NAMES:
                columns[name][rows] = value

    def _create_store(self, segment: int) -> RowStore:
        parameter, layout = self._tables.get(segment), self.layout
        store = RowStore(self.default_rows[segment].count)
        if segment in layout.movable_segments:
            store = KeyedRowStore()
        if parameter and parameter.dynamic:
            table = DynamicTable(parameter, self.shard, layout.shard_count, self._events)
            self.dynamic_tables[segment], store = table, table.rows
            self.stores[f"{segment}{CANDIDATES_SUFFIX}"] = table.candidates
        store.add_column(PARAMETERS, (layout.segments[segment].row_width,), np.float32)
        self.stores[str(segment)] = store
        return store

    def _locate_rows(self, segment: int, ids: Ids) -> Ids:
        if not isinstance(store := self._segment_stores[segment], KeyedRowStore):
            return self.default_rows[segment].find_rows(ids)
        if ((rows := store.find_rows(ids)) == ABSENT).any():
            name = self.layout.segments[segment].name
            raise IndexError(f"shard {self.shard} lacks row {ids[rows == ABSENT][0]} of {name}")
        return rows

    def _update_rows(
        self,
        segment: int,
        rows: Ids,
        gradient: Values,
        hyperparameters: Hyperparameters,
        is_continuation: bool,
    ) -> None:
        store, groups = self._segment_stores[segment], self.group_rows[segment]
        if gradient.shape != (shape := (len(rows), self.layout.segments[segment].row_width)):
            raise ValueError(f"gradient has shape {gradient.shape}, expected {shape}")
        gradient = np.ascontiguousarray(gradient, np.float32)
        looked_up_rows, table = rows, self._tables.get(segment)
        needs_bounds = table is None and not _is_one_group(groups, rows)
        if needs_bounds and (rows[1:] < rows[:-1]).any():
            order = rows.argsort()
            rows, gradient = rows[order], gradient[order]
        elif table and any(hyperparameters[index].get("momentum") for index, _ in groups):
            rows, gradient = self._add_moving_rows(segment, rows, gradient)
        for group_index, _ in groups:
            kind = self.layout.model.groups[group_index].optimizer
            self._allocate_group_slots(segment, kind, hyperparameters[group_index])
        store.prepare_write(rows, store.columns.keys() - (IDS, LAST_STEPS))
        if table and table.norm_limit:
            optimizers.renormalize_rows(
                store.columns[PARAMETERS], looked_up_rows, *table.norm_limit
            )
        for group_index, group_rows in groups:
            kind = self.layout.model.groups[group_index].optimizer
            options = hyperparameters[group_index]
            bounds = (
                rows.searchsorted((group_rows.start, group_rows.stop)) if needs_bounds else (None,)
            )
            optimizers.apply_update(
                kind,
                options,
                store.columns[PARAMETERS],
                [store.columns[name] for name in SLOT_NAMES if name in store.columns],
                self.update_counts[segment],
                rows[slice(*bounds)],
                gradient[slice(*bounds)],
                is_table=table is not None,
                is_continuation=is_continuation,
            )

    def _add_moving_rows(self, segment: int, rows: Ids, gradient: Values) -> tuple[Ids, Values]:
        """As in PyTorch, momentum also moves the rows that earlier gradients contained."""
        self.allocate_slots(segment, 1)
        store = self._segment_stores[segment]
        if (candidates := self._moving_rows.get(segment)) is None:
            candidates = np.arange(store.row_count)
        is_moving = np.zeros(store.row_count, np.bool_)
        mark_large_rows(store.columns[SLOT_NAMES[0]], candidates, _MIN_VELOCITY, is_moving)
        is_moving[rows] = True
        moving_rows = self._moving_rows[segment] = np.flatnonzero(is_moving)
        padded_gradient = np.zeros((len(moving_rows), gradient.shape[1]), np.float32)
        padded_gradient[moving_rows.searchsorted(rows)] = gradient
        return moving_rows, padded_gradient

    def _allocate_group_slots(
        self, segment: int, kind: OptimizerKind, options: dict[str, Any]
    ) -> None:
        self.allocate_slots(segment, optimizers.get_slot_count(kind, options))

    def _add_to_group(self, parameter: ParameterSpec, group_index: int) -> None:
        segment, rows = get_local_rows(self.layout, self.shard, parameter)
        group_rows = self.group_rows[segment]
        if group_rows and group_rows[-1][0] == group_index and group_rows[-1][1].stop == rows.start:
            group_rows[-1] = (group_index, range(group_rows[-1][1].start, rows.stop))
        else:
            group_rows.append((group_index, rows))
        group = self.layout.model.groups[group_index]
        self._allocate_group_slots(segment, group.optimizer, group.options)
        if initial_value := group.options.get("initial_accumulator_value"):
            accumulators = self._segment_stores[segment].columns[SLOT_NAMES[0]]
            accumulators[rows.start : rows.stop] = initial_value


def get_store_segment(store_name: str) -> int:
    return int(store_name.partition(".")[0])


def _is_one_group(groups: list[tuple[int, range]], rows: Ids) -> bool:
    """Return whether `groups` has one entry, which contains all `rows`."""
    if len(groups) != 1 or not len(rows):
        return False
    return groups[0][1].start <= int(rows.min()) and int(rows.max()) < groups[0][1].stop


def _get_table(layout: Layout, segment: int) -> ParameterSpec:
    return [parameter for parameter in layout.model.parameters if parameter.is_table][segment - 1]


def has_table_momentum(layout: Layout, segment: int, hyperparameters: Hyperparameters) -> bool:
    """Return whether a table has SGD momentum, which also moves the rows without a gradient."""
    index = _get_table(layout, segment).group_index
    return index is not None and bool(hyperparameters[index].get("momentum"))


def can_split_step(layout: Layout, segment: int, hyperparameters: Hyperparameters) -> bool:
    """Return whether `apply_rows` takes continuations for a table: its rows are independent."""
    dynamic = _get_table(layout, segment).dynamic
    if dynamic and (dynamic.expiry_step_count or dynamic.max_row_count):
        return False
    return not has_table_momentum(layout, segment, hyperparameters)


def get_parameter_rows(layout: Layout, parameter: ParameterSpec) -> tuple[int, range]:
    """Return the segment of `parameter` and its global rows."""
    if parameter.is_table:
        return layout.table_segments[parameter.name], range(parameter.shape[0])
    return DENSE_SEGMENT, layout.dense_rows[parameter.name]


def get_local_rows(layout: Layout, shard: int, parameter: ParameterSpec) -> tuple[int, range]:
    """Return the segment of `parameter` and its local rows on `shard`."""
    segment, rows = get_parameter_rows(layout, parameter)
    return segment, layout.get_default_rows(segment, shard).get_local_range(rows)
