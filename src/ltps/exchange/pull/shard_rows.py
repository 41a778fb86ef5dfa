"""Answers a shard's row requests, so that every read is current.

A row is *shared* in step t if a request for step t + 1 has announced it by the time that step t - 1
closes, and otherwise *private*. The final reply for step t carries these marks to the writers.

Invariants:
- A plan holds only values that equal the shard's: each update removes the rows that it changed.
- A request's final reply leaves once its step's version is complete, or once it is published and
  the request has only shared rows. The private stage changes no shared row.

An early reply is an optimization. It has the rows that no unapplied stage is expected to change, so
most leave before the private stage closes, and the links do not idle until its last sender ends.

`sync.current_row_threshold` leaves the *infrequent* ones of the announced rows private. A reply
does not wait for them, so they can lack one step.
"""

from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_plan import Mask, RowPlan
from ltps.exchange.pull.row_precision import RowPrecision
from ltps.exchange.pull.row_reads import MAX_CACHED_BLOCK_COUNT, Read
from ltps.exchange.pull.row_uses import UseCounter
from ltps.exchange.sparse_rows import SegmentRows
from ltps.exchange.wire.messages import RowRequest, RowUses
from ltps.link.interfaces import PeerId
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.model import Hyperparameters
from ltps.tensors.shard_state import ShardState, can_split_step


@dataclass(slots=True)
class _Step:
    plan: RowPlan
    uses: UseCounter
    reads: list[Read] = field(default_factory=list)
    """Those without a final reply."""
    has_prefetch: bool = False
    shared_count: int = 0
    """The blocks below this position are shared in the previous step, unless infrequent."""
    infrequent_positions: Ids = field(default_factory=lambda: np.empty(0, np.int64))
    marked_count: int = 0
    values: list[tuple[int, Ids, Ids, Ids, Values]] = field(default_factory=list)
    """Of the encoded blocks: the segment, their positions and row indices, and those rows."""
    is_settled: Mask = field(default_factory=lambda: np.empty(0, np.bool_))
    """By position, at `settled_version`: no pending update is expected to change the block."""
    settled_version: int = -1

    def find_infrequent_blocks(self, positions: Ids) -> Mask:
        if not len(self.infrequent_positions):
            return np.zeros(len(positions), np.bool_)
        return np.isin(positions, self.infrequent_positions, kind="table")


class ShardRows:
    def __init__(self, context: DataContext, state: ShardState, version: int) -> None:
        self._context = context
        self._state = state
        self.precision = RowPrecision(context.stripes, state)
        self._has_changed = False
        self._version = self._published_version = version
        self._is_exact = context.is_exact
        self._steps: dict[int, _Step] = {}
        self._is_splittable = np.zeros(len(context.layout.segments), np.bool_)
        """By segment: whether a row changes only by its own gradient."""

    def add_request(self, client_id: PeerId, request: RowRequest | RowUses) -> None:
        item = self._steps.get(request.step)
        if item is None or (
            item.plan.count > MAX_CACHED_BLOCK_COUNT
            and not item.reads
            and request.step <= self._version
        ):
            previous = self._steps.get(request.step - 1)
            plan = RowPlan(
                request.step, self._context.stripes, previous.plan.count if previous else 0
            )
            item = self._steps[request.step] = _Step(plan, UseCounter(plan, self._context.stripes))
        if isinstance(request, RowUses):
            item.uses.add_report(request)
            return
        item.reads.append(Read(self._context, item.plan, client_id, request))
        if self._context.row_threshold:
            item.uses.add_request(item.reads[-1].positions)
        item.has_prefetch |= request.is_prefetch
        self._has_changed = True

    def set_hyperparameters(self, hyperparameters: Hyperparameters) -> None:
        for segment in range(DENSE_SEGMENT + 1, len(self._is_splittable)):
            self._is_splittable[segment] = can_split_step(
                self._context.layout, segment, hyperparameters
            )

    def find_private_rows(self, gradient: SegmentRows) -> dict[int, Mask]:
        """Return which rows of the open step's `gradient` belong to its private stage."""
        return {
            segment: self._find_private_blocks(ids, self._context.stripes.by_segment[segment].start)
            for segment, (ids, _) in gradient.items()
            if self._is_splittable[segment]
        }

    def _find_private_blocks(self, ids: Ids, stripes: Ids | int) -> Mask:
        if (following := self._steps.get(self._published_version + 1)) is None:
            return np.ones(len(ids), np.bool_)
        positions = following.plan.find_positions(ids, stripes)
        is_announced = (positions != ABSENT) & (positions < following.shared_count)
        return ~is_announced | following.find_infrequent_blocks(positions)

    def _fix_shared_blocks(self, item: _Step) -> None:
        item.shared_count = item.plan.count
        if self._context.row_threshold:
            is_splittable = self._is_splittable[self._context.stripes.segments[item.plan.groups]]
            is_infrequent = (
                item.uses.find_infrequent_blocks(self._context.row_threshold) & is_splittable
            )
            item.infrequent_positions = is_infrequent.nonzero()[0]

    def record_update(
        self, gradient: SegmentRows, version: int, published_version: int, is_flush: bool
    ) -> None:
        """Follow an update. After a flush, which may be the last step, rows are exact."""
        if published_version > self._published_version:
            self._is_exact = is_flush or self._context.is_exact
            if following := self._steps.get(published_version + 1):
                self._fix_shared_blocks(following)
        self._version, self._published_version, self._has_changed = version, published_version, True
        self._steps = {
            key: item for key, item in self._steps.items() if key >= version or item.reads
        }
        for item in self._steps.values():
            if item.values:
                self._remove_changed_rows(item, gradient)

    def _remove_changed_rows(self, item: _Step, gradient: SegmentRows) -> None:
        plan = item.plan
        for segment, (ids, _) in gradient.items():
            if self._is_splittable[segment]:
                stripes, block_ids = self._context.stripes.list_keys(segment, ids)
                positions = plan.find_positions(block_ids, stripes)
                plan.locations[positions[positions != ABSENT]] = ABSENT
        for segment, positions, row_indices, ids, values in item.values:
            if not self._is_splittable[segment]:  # Momentum, expiry or eviction.
                is_changed = self._state.read_rows(segment, ids) != values
                plan.locations[positions[is_changed.any(axis=1)[row_indices]]] = ABSENT

    def serve_requests(self, is_idle: bool) -> bool:
        """Send the final replies that are ready, or else do one piece of background work.

        Return whether anything was done.
        """
        if self._has_changed:
            self._has_changed = False
            if any([self._send_final_replies(item) for item in self._steps.values()]):
                return True
        if not is_idle:
            return False
        if self._version == self._published_version:
            self.precision.measure_updates()
        item = self._steps.get(self._published_version + 1)
        reads = item.reads if item and item.has_prefetch else []
        if item and (read := next((read for read in reads if read.revision < self._version), None)):
            self._send_early_reply(item, read)
            return True
        return False

    def _send_final_replies(self, item: _Step) -> bool:
        plan, stop_position = item.plan, -1
        if plan.step <= self._published_version:
            stop_position = plan.count if plan.step <= self._version else item.shared_count
        if not (ready := [read for read in item.reads if read.stop_position <= stop_position]):
            return False
        item.reads = [read for read in item.reads if read.stop_position > stop_position]
        self._mark_private_blocks(item)
        for read in ready:
            self._encode_blocks(item, read.positions)
            is_stale = item.find_infrequent_blocks(read.positions).any()
            read.send_reply(max(plan.step - int(is_stale), self._version))
        if not item.reads:
            plan.discard_values()
            item.values = []
        return True

    def _mark_private_blocks(self, item: _Step) -> None:
        """Without an announcement, the next step would wait for the private stage: mark nothing."""
        plan, following = item.plan, self._steps.get(item.plan.step + 1)
        if plan.step == self._published_version and following and following.shared_count:
            new, item.marked_count = slice(item.marked_count, plan.count), plan.count
            is_splittable = self._is_splittable[self._context.stripes.segments[plan.groups[new]]]
            is_private = self._find_private_blocks(plan.ids[new], plan.groups[new])
            plan.is_private[new] = is_private & is_splittable

    def _send_early_reply(self, item: _Step, read: Read) -> None:
        plan, read.revision = item.plan, self._version
        if (item.settled_version, len(item.is_settled)) != (self._version, plan.count):
            item.settled_version, item.is_settled = self._version, np.ones(plan.count, np.bool_)
            for step in range(self._version, plan.step):
                if writer := self._steps.get(step):  # A step changes the rows that it reads.
                    is_unchanged = writer.plan.find_positions(plan.ids, plan.groups) == ABSENT
                    is_unchanged[item.infrequent_positions] |= step == plan.step - 1
                    item.is_settled &= is_unchanged
        self._encode_blocks(item, read.positions[item.is_settled[read.positions]])
        read.send_reply(None)

    def _encode_blocks(self, item: _Step, positions: Ids) -> None:
        plan = item.plan
        positions = positions[plan.locations[positions] == ABSENT]
        for segment, indices in self._context.stripes.group_blocks(plan.groups[positions]):
            part = positions[indices]
            ids, row_indices = plan.ids[part], np.arange(len(part))
            if len(self._context.stripes.by_segment[segment]) > 1:
                ids, row_indices = np.unique(ids, return_inverse=True)
            rows = self._state.read_rows(segment, ids)
            max_errors = self.precision.get_max_errors(self._is_exact)
            plan.encode_blocks(part, rows, row_indices, max_errors)
            item.values.append((segment, part, row_indices, ids, rows))
