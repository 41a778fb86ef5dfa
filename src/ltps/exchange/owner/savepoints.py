"""Lets an owner's shards return to recent versions, also to those that lacked late gradients.

Such a version keeps the gradients of earlier steps that were applied after it. Each is kept by the
shard that had its rows then, and a generation that starts there adds it to its first step.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from ltps.exchange.assignment import MAX_REWIND_STEP_COUNT
from ltps.exchange.context import Context
from ltps.exchange.homes.transfers import LatePart
from ltps.exchange.hop.inbox import Part
from ltps.exchange.owner.history import OwnerHistory, PendingRows, VersionHistory
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.rewind_limits import find_rewind_obstacle
from ltps.exchange.wire.payloads import Array
from ltps.tensors.layout import Ids
from ltps.tensors.shard_state import ShardState

RowSplitter = Callable[[Plan, Ids], Iterable[tuple[int, int, Ids]]]
"""Like `Updater.split_rows`."""


class Savepoints:
    def __init__(self, context: Context, states: dict[int, ShardState]) -> None:
        self._context = context
        self._states = states
        self._incomplete: dict[int, dict[int, VersionHistory]] = {}
        """By version and shard."""
        self._is_enabled = not find_rewind_obstacle(context.config, context.layout.model)

    def add_version(self, version: int, history: OwnerHistory, has_new_worker: bool) -> None:
        if self._is_enabled:
            self._incomplete[version] = {
                shard: VersionHistory(history, has_new_worker=has_new_worker)
                for shard in self._states
            }
            self._add_savepoints(version, self._incomplete[version])

    def restore_version(
        self, version: int, histories: dict[int, VersionHistory]
    ) -> dict[int, list[LatePart]]:
        """Start from complete `histories`, and return their gradients by bucket."""
        self._add_savepoints(version, histories)
        parts = defaultdict(list)
        for item in (item for history in histories.values() for item in history.pending_rows):
            plan = Plan(self._context.topology.widths)
            positions = plan.insert_rows(item.segment, item.ids.decode_array().copy())
            values = item.values.decode_array()
            parts[item.bucket].append(LatePart(item.origin_step, version, plan, positions, values))
        return parts

    def _add_savepoints(self, version: int, histories: dict[int, VersionHistory]) -> None:
        for shard, state in self._states.items():
            state.undo_log.add_savepoint(version, histories[shard], MAX_REWIND_STEP_COUNT)

    def complete_versions(self, settled_step: int) -> None:
        for version in [key for key in self._incomplete if key <= settled_step]:
            for history in self._incomplete.pop(version).values():
                history.is_complete = True

    def remove_versions(self, version: int, is_unchanged: bool) -> None:
        """Follow a write outside of a step. `is_unchanged`: no bucket has followed `version`."""
        for state in self._states.values():
            savepoint = state.undo_log.newest
            state.undo_log.clear()
            if savepoint and is_unchanged:
                state.undo_log.add_savepoint(version, savepoint.annotation, 1)

    def record_parts(
        self,
        parts: Sequence[Part | LatePart],
        bucket: int,
        origin_step: int,
        versions: range,
        split_rows: RowSplitter,
    ) -> None:
        """Keep late `parts`, which share a plan, with the `versions` that held their rows here."""
        targets = [self._incomplete[key] for key in versions if key in self._incomplete]
        if not (parts and targets):
            return
        rows = Rows(plan := parts[0].plan)
        for part in parts:
            part.add_to(rows)
        for shard, segment, positions in split_rows(plan, rows.list_positions()):
            ids, values = plan.ids[positions], rows.gather_rows(positions)
            pending_rows = PendingRows(
                origin_step, bucket, segment, Array.from_array(ids), Array.from_array(values)
            )
            for histories in targets:
                histories[shard].pending_rows.append(pending_rows)
