"""The table rows that a worker reads, by step.

Each row is pulled once per step, so every lookup in the step sees the same value.
"""

from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_client import RequestedPlan, RowClient
from ltps.exchange.pull.row_plan import Mask
from ltps.tensors.layout import Ids, Values


@dataclass(frozen=True)
class Lookup:
    """Some rows of one table. Another thread may use them, since final rows never change."""

    plan: RequestedPlan
    segment: int
    ids: Ids
    positions: Ids
    stop_position: int

    def gather_rows(self, ids: Ids) -> Values | None:
        """Return the rows, or None if any is pending or `ids` differ from the requested ones."""
        if self.plan.final_count < self.stop_position or not np.array_equal(ids, self.ids):
            return None
        return self.plan.decode_rows(self.segment, self.positions)

    def find_private_rows(self, ids: Ids) -> Mask:
        """Return which of the ascending `ids` are among these rows, and are marked as private."""
        if self.plan.final_count < self.stop_position or not len(self.ids):
            return np.zeros(len(ids), np.bool_)
        is_private = self.plan.is_private[self.positions[: len(self.ids)]]
        if np.array_equal(ids, self.ids):
            return is_private
        indices = self.ids.searchsorted(ids).clip(max=len(self.ids) - 1)
        return is_private[indices] & (self.ids[indices] == ids)


@dataclass
class _Step:
    plan: RequestedPlan
    lookups: dict[str, Lookup] = field(default_factory=dict)
    """The first of each table."""


class StepRows:
    def __init__(self, context: DataContext, client: RowClient) -> None:
        self._context = context
        self._client = client
        self._steps: dict[int, _Step] = {}

    def add_rows(self, step: int, table: str, ids: Ids) -> Lookup:
        """Add the rows with ascending `ids` to those of `step`, for the next `send_requests`."""
        if step not in self._steps:
            previous = self._steps.get(step - 1)
            plan = RequestedPlan(
                step, self._context.stripes, previous.plan.count if previous else 0
            )
            self._steps[step] = _Step(plan)
        item = self._steps[step]
        if (first := item.lookups.get(table)) and np.array_equal(first.ids, ids):
            return first
        lookup = self._insert_rows(item.plan, table, ids)
        item.lookups.setdefault(table, lookup)
        return lookup

    def _insert_rows(self, plan: RequestedPlan, table: str, ids: Ids) -> Lookup:
        segment = self._context.layout.table_segments[table]
        stripes, block_ids = self._context.stripes.list_keys(segment, ids)
        return Lookup(plan, segment, ids, plan.insert_keys(block_ids, stripes), plan.count)

    def request_final_rows(self, table: str, ids: Ids, version: int) -> Lookup:
        lookup = self._insert_rows(RequestedPlan(version, self._context.stripes), table, ids)
        self._client.request_blocks(lookup.plan, is_prefetch=False)
        return lookup

    def send_requests(self, current_step: int) -> None:
        for step, item in self._steps.items():
            self._client.request_blocks(item.plan, is_prefetch=step > current_step)

    def has_rows(self, step: int) -> bool:
        item = self._steps.get(step)
        return item is None or item.plan.final_count == item.plan.count

    def copy_lookups(self, step: int) -> dict[str, Lookup]:
        return dict(self._steps[step].lookups) if step in self._steps else {}

    def end_step(self, step: int) -> int | None:
        """Drop the rows up to `step`, and return the oldest version that `step` used."""
        item = self._steps.get(step)
        self._steps = {key: other for key, other in self._steps.items() if key > step}
        return item.plan.version if item and item.plan.final_count else None
