"""Rows on their way from one owner to another, and the late gradients that follow them."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.homes.messages import LateRows
from ltps.exchange.plans.plan import NO_POSITIONS, Mask, Plan, Rows, split_by_label
from ltps.exchange.topology import Topology
from ltps.exchange.wire.payloads import Keys, RowsSent
from ltps.link.interfaces import PeerId
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values


@dataclass(slots=True, eq=False)
class LatePart:
    """A forwarded gradient, which an owner sums like the `Part` of a late message."""

    origin_step: int
    move_step: int
    plan: Plan
    positions: Ids
    values: Values
    is_selected: Mask | None = None

    @classmethod
    def from_message(cls, rows: LateRows, move_step: int, topology: Topology) -> "LatePart":
        plan = Plan(topology.widths)
        positions = plan.insert_rows(*rows.keys.decode_arrays(topology.layout))
        values = np.frombuffer(rows.values, np.float32).copy()
        plan.check_values(positions, values)
        return cls(rows.origin_step, move_step, plan, positions, values)

    def add_to(self, rows: Rows, scale: float = 1.0) -> None:
        positions = self.positions
        if rows.plan is not self.plan:
            positions = rows.plan.insert_rows(self.plan.groups, self.plan.ids)
        rows.add_rows(positions, np.float32(scale) * self.values, self.is_selected)


@dataclass(slots=True, eq=False)
class Departure:
    step: int
    target: PeerId
    plan: Plan
    is_copied: Mask | None = None
    """By position, once the early copy has left: whether the target has the row's current state."""
    has_left: bool = False
    forwarded_step: int = 0
    """As in `LateRowsForwarded`."""
    kept_rows: Rows | None = None
    """Their last values, for late workers. The target may wait for those before it has the rows."""
    shards: Ids = field(default_factory=lambda: NO_POSITIONS)
    """By position, once they have left: where the rows were."""

    def split_rows(self, plan: Plan, positions: Ids) -> Iterator[tuple[int, int, Ids]]:
        """Like `Updater.split_rows` before the move."""
        for shard, rows in split_by_label(
            positions, self.shards[self.plan.find_keys_of(plan, positions)]
        ):
            for segment, part in plan.split_segments(rows):
                yield shard, segment, part

    def take_late_rows(
        self, origin_step: int, plan: Plan, positions: Ids, values: Values, is_selected: Mask
    ) -> LateRows | None:
        """Deselect and return those of a gradient's rows that have left."""
        is_taken = is_selected & (self.plan.find_keys_of(plan, positions) != ABSENT)
        if not is_taken.any():
            return None
        is_selected &= ~is_taken
        segments, taken = plan.groups[positions], positions[is_taken]
        data = values[is_taken.repeat(plan.widths[segments])].tobytes()
        return LateRows(origin_step, Keys.from_arrays(plan.groups[taken], plan.ids[taken]), data)


@dataclass(slots=True, eq=False)
class Arrival:
    """Any of its messages may precede the announcement."""

    copies: dict[bool, RowsSent] = field(default_factory=dict)
    """By whether it is the final one, until they are inserted."""
    is_inserted: bool = False
    forwarded_step: int = -1
    """As in `LateRowsForwarded`."""
