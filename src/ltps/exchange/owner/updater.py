"""Averages summed rows, and applies them to the shards of one server."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from ltps.exchange.compact.row_precision import RowPrecision
from ltps.exchange.context import Context
from ltps.exchange.plans.plan import NO_VALUES, Mask, Plan, Rows, list_windows, sort_by_label
from ltps.logs.exchange_events import GradientDiscarded
from ltps.tensors.codec import find_finite_rows
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.optimizers import NO_GRADIENT
from ltps.tensors.shard_state import ShardState, can_split_step, get_parameter_rows

MAX_LOGGED_ROW_COUNT = 128


@dataclass(slots=True)
class Update:
    """The averaged gradient of some rows of one segment on one shard."""

    shard: int
    segment: int
    ids: Ids
    gradient: Values

    def select_rows(self, mask: Mask) -> "Update":
        return Update(self.shard, self.segment, self.ids[mask], self.gradient[mask])


class ClippedRows:
    """The rows of the parameters that a step's clipping includes."""

    def __init__(self, layout: Layout, unclipped_indexes: tuple[int, ...] = ()) -> None:
        self.unclipped_indexes = unclipped_indexes
        self._segments = set(layout.table_segments.values())
        self._is_dense_row = np.ones(layout.segments[DENSE_SEGMENT].row_count, np.bool_)
        for index in unclipped_indexes:
            segment, rows = get_parameter_rows(layout, layout.model.parameters[index])
            if segment == DENSE_SEGMENT:
                self._is_dense_row[rows.start : rows.stop] = False
            self._segments.discard(segment)
        self.has_tables = bool(self._segments)

    def select_rows(self, update: Update) -> Mask | slice:
        if update.segment != DENSE_SEGMENT:
            return slice(None if update.segment in self._segments else 0)
        if not self.unclipped_indexes or (mask := self._is_dense_row[update.ids]).all():
            return slice(None)
        return mask


class Updater:
    def __init__(self, context: Context, states: dict[int, ShardState]) -> None:
        self._context = context
        self._states = states
        self.home_step = context.first_step
        """The shards hold the rows that they own in this step, once those have arrived."""
        self._begun_segments: set[tuple[int, int]] = set()
        """With their shards: the tables whose optimizer step an earlier bucket has begun."""
        self._precision: RowPrecision | None = None
        if context.is_compact:
            self._precision = RowPrecision(context.layout, states[min(states)])
        layout = context.layout
        self._is_worker_row = np.zeros(layout.segments[DENSE_SEGMENT].row_count, np.bool_)
        for rows in map(layout.dense_rows.__getitem__, layout.worker_rows):
            self._is_worker_row[rows.start : rows.stop] = True
        self.set_hyperparameters([group.options for group in context.layout.model.groups])

    def set_hyperparameters(self, hyperparameters: Hyperparameters) -> None:
        layout, self._hyperparameters = self._context.layout, hyperparameters
        self.is_splittable: Mask = np.array(
            [
                False,
                *(
                    can_split_step(layout, i, hyperparameters)
                    for i in layout.table_segments.values()
                ),
            ]
        )
        """By segment: whether it is a table whose rows change only by their own gradients."""

    def split_rows(self, plan: Plan, positions: Ids) -> Iterator[tuple[int, int, Ids]]:
        """Yield each shard and segment that has one of `positions`, with its positions."""
        for segment, part, windows in self._sort_rows(plan, positions):
            for shard, window in windows:
                yield shard, segment, part[window]

    def _sort_rows(
        self, plan: Plan, positions: Ids
    ) -> Iterator[tuple[int, Ids, list[tuple[int, slice]]]]:
        """Yield each segment with its `positions` sorted by shard, and each shard's slice of them.

        So only the access to its state costs time per shard.
        """
        for segment, part in plan.split_segments(positions):
            if len(self._states) == 1:
                yield segment, part, [(next(iter(self._states)), slice(None))]
                continue
            keys = plan.groups[part], plan.ids[part]
            labels = self._context.directory.locate_shards(*keys, self.home_step)
            part, stops = sort_by_label(part, labels)
            yield segment, part, list_windows(stops)

    def read_rows(self, plan: Plan, positions: Ids) -> Iterator[tuple[Ids, Values]]:
        """Yield parts of `positions`, each with the matrix of its current values."""
        for segment, part, windows in self._sort_rows(plan, positions):
            ids = plan.ids[part]
            values = [self._states[i].read_rows(segment, ids[window]) for i, window in windows]
            yield part, values[0] if len(values) == 1 else np.concatenate(values)

    def average_rows(self, step: int, rows: Rows, positions: Ids, is_clipped: bool) -> list[Update]:
        """Omit the rows that are not finite, and log them."""
        updates, divisor = [], np.float32(self._context.config.cluster.worker_count)
        plan, tables = rows.plan, list(self._sort_rows(rows.plan, positions))
        parts = [(part, np.empty(plan.count_values(part), np.float32)) for _, part, _ in tables]
        rows.gather_parts(parts)
        for (segment, part, windows), (_, packed) in zip(tables, parts, strict=True):
            ids, gradient = plan.ids[part], packed.reshape(len(part), -1)
            gradient /= divisor
            is_all_finite = (is_finite := find_finite_rows(gradient, is_clipped)).all()
            for shard, window in windows:
                update = Update(shard, segment, ids[window], gradient[window])
                if not (is_all_finite or (is_kept := is_finite[window]).all()):
                    self._log_discarded_rows(step, shard, segment, update.ids[~is_kept])
                    update.ids, update.gradient = update.ids[is_kept], update.gradient[is_kept]
                updates.append(update)
        return updates

    def _log_discarded_rows(self, step: int, shard: int, segment: int, ids: Ids) -> None:
        context = self._context
        event = GradientDiscarded(
            context.generation, shard, step, "non_finite", len(ids), {}, False
        )
        name = context.layout.segments[segment].name
        if segment != DENSE_SEGMENT and len(ids) <= MAX_LOGGED_ROW_COUNT:
            event.rows[name] = sorted(ids.tolist())
        elif segment != DENSE_SEGMENT:
            event.omitted_row_counts[name] = len(ids)
        context.events.emit(event)

    def sample_rows(self, updates: list[Update], segments: set[int], is_first: bool) -> None:
        """Call this before applying table rows. The first shard stands for the others."""
        if self._precision:
            no_rows, shard = (np.empty(0, np.int64), NO_VALUES), min(self._states)
            rows = {
                item.segment: (item.ids, item.gradient) for item in updates if item.shard == shard
            }
            self._precision.sample_rows(dict.fromkeys(segments, no_rows) | rows, is_first)

    def get_max_errors(self, is_exact: bool) -> Values | None:
        """Return, by segment, the error that a row may have; None for fp32."""
        return self._precision.get_max_errors(is_exact) if self._precision else None

    def apply_updates(self, step: int, updates: list[Update]) -> None:
        for update in updates:
            key = update.shard, update.segment
            is_continuation = update.segment != DENSE_SEGMENT and key in self._begun_segments
            self._begun_segments.add(key)
            self._states[update.shard].apply_rows(
                update.segment,
                update.ids,
                update.gradient,
                self._hyperparameters,
                step,
                is_continuation,
            )

    def clear_unused_rows(self, step: int, tile: Plan, updates: list[Update]) -> None:
        """Remove the earlier gradient from those "worker" rows of a tile that `updates` lack."""
        if not self._context.layout.worker_rows or sum(len(u.ids) for u in updates) == tile.count:
            return
        ids, used_ids = tile.ids[: tile.count], [tile.ids[:0], *(item.ids for item in updates)]
        is_unused = self._is_worker_row[ids] & ~np.isin(ids, np.concatenate(used_ids))
        for shard, segment, positions in self.split_rows(tile, is_unused.nonzero()[0]):
            values = np.full((len(positions), DENSE_WIDTH), NO_GRADIENT)
            self.apply_updates(step, [Update(shard, segment, ids[positions], values)])

    def end_shared_rows(self, step: int, segments: Iterable[int]) -> None:
        """Run the optimizer step of the `segments` that have no rows here, and expire rows."""
        widths, no_ids = self._context.topology.widths, np.empty(0, np.int64)
        updates = [
            Update(shard, segment, no_ids, np.empty((0, widths[segment]), np.float32))
            for shard in self._states
            for segment in segments
            if (shard, segment) not in self._begun_segments
        ]
        self.apply_updates(step, updates)
        for state in self._states.values():
            state.end_step(step)

    def end_step(self) -> None:
        self._begun_segments.clear()
        if self._precision:
            self._precision.measure_updates()
