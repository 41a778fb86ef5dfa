"""The table rows of each step that pass one worker or hop, and the requests for them."""

import weakref
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.compact.encoded_row_cache import EncodedRowCache
from ltps.exchange.plans.plan import NO_POSITIONS, Mask, Plan, ReferencedRows, extend_zeros
from ltps.exchange.wire.payloads import Reply, Stage
from ltps.link.interfaces import PeerId
from ltps.tensors.id_index import extend_array
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values


@dataclass(slots=True, eq=False)
class Read:
    """A client's request that lacks its final reply."""

    client_id: PeerId
    number: int
    positions: Ids
    is_prefetch: bool
    stage: Stage = Stage.REQUESTED
    reply_count: int = 0
    revision: int = 0
    """The client has the values up to this one."""


@dataclass(slots=True, eq=False)
class Fetch:
    """A request to one next hop."""

    positions: Ids
    stage_counts: list[int]
    """By stage, of the non-empty requests to all next hops that left with it."""
    routing_number: int
    stage: Stage = Stage.REQUESTED
    reply_count: int = 0
    held_replies: dict[int, tuple[Reply, Values]] = field(default_factory=dict)
    """By index: those that have overtaken an earlier one."""
    is_cancelled: bool = False


class StepPlan(Plan):
    """The arrays are indexed by position."""

    def __init__(self, step: int, widths: Ids, capacity: int) -> None:
        super().__init__(widths, capacity)
        self.step = step
        self.routing_step = step
        """Requests go to the owners of this step, which a redirect changes."""
        # A reference cycle would keep the values until the next full garbage collection.
        self._proxy = weakref.proxy(self)
        self.rows = ReferencedRows(self._proxy)
        self.stages = np.zeros(capacity, np.int8)
        self.revisions = np.zeros(capacity, np.int32)
        """When each value was stored; 0 if there is none."""
        self.revision = 0
        self.is_private: Mask = np.zeros(capacity, np.bool_)
        """The row's gradient belongs to the private bucket. A mark, once given, never changes."""
        self.version: int | None = None
        """Of the oldest final row."""
        self.encoded_rows = EncodedRowCache(self._proxy)
        """The same rows, if the encoding is "compact"."""
        self.stored_value_count = 0
        self.requests: dict[tuple[PeerId, int], Ids] = {}
        """The positions of each client's requests, by their numbers."""
        self.reads: list[Read] = []
        self.fetches: dict[PeerId, list[Fetch]] = {}
        """By next hop and number."""
        self.routing_number = 0
        """Of the latest fetches."""
        self._matches = weakref.WeakKeyDictionary[Plan, tuple[Ids, int, int]]()
        """The result of `match_rows`, with both plans' counts at the time."""

    def insert_rows(self, segments: Ids | int, ids: Ids) -> Ids:
        positions = super().insert_rows(segments, ids)
        if len(self.stages) < self.capacity:
            self.stages, self.revisions, self.is_private = (
                extend_zeros(array, self.capacity)
                for array in (self.stages, self.revisions, self.is_private)
            )
        return positions

    def match_rows(self, other: Plan) -> Ids:
        """Return the position of each row in `other`, or ABSENT. Only new rows cost a lookup."""
        matches, count, other_count = self._matches.get(other, (NO_POSITIONS, 0, other.count))
        if len(matches) < self.count:
            matches = extend_array(matches, self.capacity)
        if count < self.count:
            matches[count : self.count] = other.find_keys_of(self, np.arange(count, self.count))
        if other_count < other.count:
            added = np.arange(other_count, other.count)
            positions = self.find_keys_of(other, added)
            matches[positions[positions != ABSENT]] = added[positions != ABSENT]
        self._matches[other] = matches, self.count, other.count
        return matches

    def store_values(self, positions: Ids, packed: Values) -> None:
        """The plan keeps `packed`, which must not change."""
        self.rows.store_rows(positions, packed)
        self.revision += 1
        self.revisions[positions] = self.revision
        self.stored_value_count += len(packed)

    def cancel_fetches(self) -> Ids:
        """Return the positions that awaited a final reply. The fetches keep their numbers."""
        parts = [NO_POSITIONS]
        for fetch in (item for fetches in self.fetches.values() for item in fetches):
            if fetch.stage != Stage.FINAL:
                parts.append(fetch.positions)
                fetch.positions, fetch.is_cancelled = NO_POSITIONS, True
        return np.concatenate(parts)

    def has_values(self, positions: Ids) -> bool:
        return bool(self.revisions[positions].all())

    def discard_values(self) -> None:
        """Free the values. A later read requests its rows again."""
        self.rows, self.stored_value_count = ReferencedRows(self._proxy), 0
        self.encoded_rows = EncodedRowCache(self._proxy)
        self.revisions[:] = 0


class StepPlans(dict[int, StepPlan]):
    """By step. Indexing creates a plan."""

    def __init__(self, widths: Ids) -> None:
        self._widths = widths

    def __missing__(self, step: int) -> StepPlan:
        earlier = [self[other].peak_count for other in (step - 1, step - 2) if other in self]
        # The minimum omits a step in which a validation has read many more rows.
        capacity = min(earlier, default=0) * 9 // 8
        plan = self[step] = StepPlan(step, self._widths, capacity)
        return plan
