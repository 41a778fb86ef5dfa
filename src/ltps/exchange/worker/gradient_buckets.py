"""Divides a worker's gradient into buckets."""

import bisect
import itertools
import math
from collections.abc import Iterator

import numpy as np

from ltps.exchange.context import Context
from ltps.exchange.plans.plan import NO_POSITIONS, Plan, Rows
from ltps.exchange.plans.step_plans import StepPlan
from ltps.exchange.worker.gradient import Gradient, TableGradients
from ltps.tensors.layout import Ids, Layout, Values


def insert_table_rows(
    layout: Layout, plan: StepPlan, ids_by_table: dict[str, Ids]
) -> tuple[Ids, list[Ids]]:
    """Return the positions of all rows, and those of each table. One call serves all tables."""
    counts = list(map(len, ids_by_table.values()))
    segments = np.array([layout.table_segments[key] for key in ids_by_table], np.int64)
    ids = np.concatenate([NO_POSITIONS, *ids_by_table.values()])
    positions = plan.insert_rows(segments.repeat(counts), ids)
    bounds = itertools.pairwise(itertools.accumulate(counts, initial=0))
    return positions, [positions[start:stop] for start, stop in bounds]


def split_table_rows(layout: Layout, plan: StepPlan, tables: TableGradients) -> tuple[Rows, Rows]:
    """Return copies of the shared and of the private rows."""
    _, positions = insert_table_rows(layout, plan, {key: ids for key, (ids, _) in tables.items()})
    shared, private = Rows(plan), Rows(plan)
    shared.reserve_rows()
    for part, (_, values) in zip(positions, tables.values(), strict=True):
        shared.store_rows(part, np.ascontiguousarray(values).reshape(-1))
    private.values = shared.values
    private.is_set = shared.is_set & plan.is_private[: len(shared.is_set)]
    shared.is_set ^= private.is_set
    return shared, private


class DenseTiles:
    """Collects one step's dense gradient at a time. Its arrays must stay valid until they leave."""

    def __init__(self, context: Context, plans: dict[int, Plan]) -> None:
        topology, self._create_rows = context.topology, context.create_outgoing_rows
        self._tiles, self._plans = topology.tiles, plans
        self._buckets = list(plans)
        self._starts = [rows.start for rows in topology.tiles.values()]
        layout = topology.layout
        is_trained = np.zeros(self._tiles[self._buckets[-1]].stop, np.bool_)
        for parameter in layout.model.parameters:
            if not parameter.is_table and parameter.group_index is not None:
                rows = layout.dense_rows[parameter.name]
                is_trained[rows.start : rows.stop] = True
        self._trained_counts = {
            key: int(is_trained[rows.start : rows.stop].sum()) for key, rows in self._tiles.items()
        }
        self._rows: dict[int, Rows] = {}
        self._unsent_buckets = dict.fromkeys(plans)

    def add_gradient(self, gradient: Gradient) -> Iterator[tuple[int, Rows]]:
        """Yield the tiles that now have all their trained rows, in order."""
        pieces: dict[int, list[tuple[Ids, Values]]] = {}
        for ids, values in gradient.iterate_dense_parts():
            if not len(ids):
                continue
            first, last = (bisect.bisect(self._starts, ids[index]) - 1 for index in (0, -1))
            bounds = ids.searchsorted([*self._starts[first : last + 1], math.inf]).tolist()
            for index in range(first, last + 1):
                part = slice(*bounds[index - first : index - first + 2])
                if part.start < part.stop:
                    piece = ids[part] - self._starts[index], np.ascontiguousarray(values[part])
                    pieces.setdefault(self._buckets[index], []).append(piece)
        for bucket in sorted(pieces):
            if bucket not in self._unsent_buckets:
                raise ValueError(f"dense rows of {self._tiles[bucket]} have a second gradient")
            rows = self._rows.setdefault(bucket, self._create_rows(self._plans[bucket]))
            for positions, values in pieces[bucket]:
                rows.store_rows(positions, values.reshape(-1))
            if np.count_nonzero(rows.is_set) >= self._trained_counts[bucket]:
                del self._unsent_buckets[bucket]
                yield bucket, self._rows.pop(bucket)

    def take_unsent_tiles(self) -> list[tuple[int, Rows]]:
        """End the step."""
        tiles = [
            (key, self._rows.get(key) or Rows(self._plans[key])) for key in self._unsent_buckets
        ]
        self._rows, self._unsent_buckets = {}, dict.fromkeys(self._plans)
        return tiles
