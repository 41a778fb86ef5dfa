"""The parameters that a worker reads. Each row is pulled once per step, so lookups agree."""

import math
from typing import NamedTuple

import numpy as np

from ltps.exchange.client.upstreams import Upstreams
from ltps.exchange.context import Context
from ltps.exchange.plans.plan import Rows
from ltps.exchange.plans.step_plans import StepPlan, StepPlans
from ltps.exchange.wire.payloads import Stage
from ltps.exchange.worker.gradient_buckets import insert_table_rows
from ltps.tensors.layout import Ids, Values

ANNOUNCEMENT_DELAY_S = 0.002
"""The script may announce several steps in a row, and the later ones must leave first."""
_FINAL = int(Stage.FINAL)
"""NumPy takes several times longer for a member of an enum."""


class RowLookup(NamedTuple):
    """Some rows of one table. Another thread may use them, since final rows never change."""

    plan: StepPlan
    width: int
    ids: Ids
    positions: Ids

    @property
    def is_final(self) -> bool:
        return self.plan.stages[self.positions].min(initial=_FINAL) == _FINAL

    def gather_rows(self, ids: Ids) -> Values | None:
        """Return the rows, or None if any is pending or `ids` differ from the requested ones."""
        if not ((ids is self.ids or np.array_equal(ids, self.ids)) and self.is_final):
            return None
        return self.plan.rows.gather_rows(self.positions).reshape(-1, self.width)


class TableReads:
    def __init__(self, context: Context, plans: StepPlans, upstream: Upstreams) -> None:
        self._layout = context.layout
        self._plans = plans
        self._upstream = upstream
        self._lookups: dict[int, dict[str, RowLookup]] = {}
        """By step: the first of each table."""
        self._unrequested: dict[int, list[Ids]] = {}
        """By step: positions."""
        self._request_time: float | None = None

    def add_rows(self, step: int, ids_by_table: dict[str, Ids]) -> dict[str, RowLookup]:
        """Add the rows with unique ids to those of `step`, for the next `send_requests`."""
        plan, layout = self._plans[step], self._layout
        positions, parts = insert_table_rows(layout, plan, ids_by_table)
        new_positions = positions[plan.stages[positions] == Stage.UNREQUESTED]
        if len(new_positions) or not plan.fetches:
            plan.stages[new_positions] = Stage.REQUESTED
            self._unrequested.setdefault(step, []).append(new_positions)
            self._request_time = None
        lookups = {
            table: RowLookup(
                plan, layout.segments[layout.table_segments[table]].row_width, ids, part
            )
            for (table, ids), part in zip(ids_by_table.items(), parts, strict=True)
        }
        self._lookups[step] = lookups | self._lookups.get(step, {})
        return lookups

    def send_requests(self, current_step: int, now: float) -> float:
        """Return the time of the next call."""
        if not self._unrequested:
            return math.inf
        if self._request_time is None:
            self._request_time = now + ANNOUNCEMENT_DELAY_S
        for step in sorted(self._unrequested, reverse=True):  # Marks depend on the later steps.
            if step <= current_step or now >= self._request_time:
                positions = np.concatenate(self._unrequested.pop(step))
                self._upstream.request_rows(self._plans[step], positions, step > current_step)
        return self._request_time if self._unrequested else math.inf

    def has_rows(self, step: int) -> bool:
        if (plan := self._plans.get(step)) is None:
            return True
        return plan.stages[: plan.count].min(initial=_FINAL) == _FINAL

    def copy_lookups(self, step: int) -> dict[str, RowLookup]:
        return dict(self._lookups.get(step, {}))

    def end_step(self, step: int) -> int | None:
        """Drop the rows up to `step`, and return the oldest version that `step` used."""
        plan = self._plans.get(step)
        for collection in (self._plans, self._lookups, self._unrequested):
            for key in [key for key in collection if key <= step]:
                del collection[key]
        return plan.version if plan else None


class DenseReads:
    """Writes the tiles of a step to the script's array, each once it has arrived."""

    def __init__(self, context: Context, upstream: Upstreams) -> None:
        self._tiles = context.topology.tiles
        self._upstream = upstream
        self.pending: dict[int, range] = {}
        """By bucket. It is replaced and never changed, so that another thread may read it."""
        self._min_version = 0
        self.version = context.first_step
        """Of the oldest tile that was written."""

    def begin_read(self, dense: Values, min_version: int) -> None:
        self._dense, self._min_version, self.version = dense, min_version, 1 << 62
        self.pending = {key: rows for key, rows in self._tiles.items() if not self._write_tile(key)}

    def continue_read(self, previous: "DenseReads") -> None:
        """After a rewind, write only the tiles that the script has yet to get."""
        self._dense, self._min_version = previous._dense, previous._min_version
        self.pending, self.version = previous.pending, previous.version

    def handle_tile(self, bucket: int) -> None:
        if bucket in self.pending and self._write_tile(bucket):
            self.pending = {key: rows for key, rows in self.pending.items() if key != bucket}

    def _write_tile(self, bucket: int) -> bool:
        tile, ids = self._upstream.tiles[bucket], self._tiles[bucket]
        if tile.version < self._min_version:
            return False
        rows = Rows(tile.plan)
        rows.values = self._dense[ids.start : ids.stop].reshape(-1)
        tile.write_values(rows)
        self.version = min(self.version, tile.version)
        return True

    def has_rows(self, rows: range) -> bool:
        return not any(
            item.start < rows.stop and rows.start < item.stop for item in self.pending.values()
        )
