"""Sends and receives the moving rows of one owner."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from ltps.exchange.context import EARLY_REPLY_PRIORITY, FINAL_REPLY_PRIORITY, Context
from ltps.exchange.homes.messages import LateRowsForwarded
from ltps.exchange.homes.planner import MovePlanner
from ltps.exchange.homes.transfers import Arrival, Departure, LatePart
from ltps.exchange.homes.use_counts import IS_LEAVING
from ltps.exchange.hop.inbox import Inbox, Part
from ltps.exchange.owner.savepoints import Savepoints
from ltps.exchange.owner.updater import Update, Updater
from ltps.exchange.plans.plan import Mask, Plan, Rows
from ltps.exchange.plans.step_plans import StepPlans
from ltps.exchange.wire.payloads import PRIVATE, SHARED, Level, RowsSent, TableCopy
from ltps.link.interfaces import PeerId
from ltps.logs.table_events import RowsMoved
from ltps.tensors import row_moves
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids
from ltps.tensors.shard_state import ShardState

EARLY_COPY_STEP_COUNT = 2
"""Rows that the steps until their move do not read are sent this early, on idle links."""

_COUNTS_STORE = "uses"


class RowMover:
    def __init__(
        self,
        context: Context,
        states: dict[int, ShardState],
        updater: Updater,
        plans: StepPlans,
        inbox: Inbox,
        savepoints: Savepoints,
    ) -> None:
        self._context = context
        self._states = states
        self._updater = updater
        self._plans = plans
        self._inbox = inbox
        self._savepoints = savepoints
        self.planner = MovePlanner(context, states)
        self._departures: list[Departure] = []
        """In the order of their steps, until no gradient can follow them."""
        self._arrivals: dict[tuple[int, PeerId], Arrival] = defaultdict(Arrival)
        """By step and source, likewise."""
        self._late_parts: list[LatePart] = []
        self._left_plans: list[Plan] = []
        """The rows that have left in the open step."""

    # Reads

    def find_leaving_rows(self, plan: Plan, positions: Ids, step: int) -> Mask:
        """Return which of `positions` have another owner from `step` on."""
        return _find_rows(plan, positions, [i.plan for i in self._departures if i.step == step])

    def find_arriving_rows(self, plan: Plan, positions: Ids, step: int) -> Mask:
        """Return which of `positions` this server owns in `step`, but does not hold yet."""
        arrivals = self._context.directory.arrivals
        moves = [rows for key in arrivals if key <= step for rows in arrivals[key].values()]
        return _find_rows(plan, positions, moves)

    def read_departed_rows(self, plan: Plan, positions: Ids) -> tuple[Ids, Rows | None]:
        """Return those of `positions` that this server still owns, and the others' last values.

        Those are None if one is no longer kept.
        """
        context, rows = self._context, Rows(plan)
        keys = plan.groups[positions], plan.ids[positions]
        owners = context.directory.locate_owners(*keys, self._updater.home_step)
        is_own = owners == context.topology.numbers[context.identity.peer_id]
        missing = positions[~is_own]
        for departure in reversed(self._departures):
            if departure.kept_rows and len(missing):
                sources = departure.plan.find_keys_of(plan, missing)
                is_kept = sources != ABSENT
                rows.store_rows(missing[is_kept], departure.kept_rows.gather_rows(sources[is_kept]))
                missing = missing[~is_kept]
        return positions[is_own], None if len(missing) else rows

    def iterate_kept_rows(self) -> Iterator[tuple[int, Rows]]:
        """Yield the values that late reads get of departed rows, each with their version."""
        return ((item.step, item.kept_rows) for item in self._departures if item.kept_rows)

    # Departures

    def end_step(self, version: int) -> None:
        if not self._context.layout.movable_segments:
            return
        plan, left_plans, self._left_plans = self._plans[version - 1], self._left_plans, []
        has_left = _find_rows(plan, np.arange(plan.count), left_plans)
        step, targets = self.planner.plan_moves(plan, version, has_left)
        self._departures += [Departure(step, *item) for item in targets.items()]
        for departure in self._departures:
            if departure.step == version + EARLY_COPY_STEP_COUNT:
                positions = np.arange(departure.plan.count)
                is_copied = self._updater.is_splittable[departure.plan.groups]
                for plan in filter(None, map(self._plans.get, range(version, departure.step))):
                    is_copied &= (
                        plan.find_positions(departure.plan.ids, departure.plan.groups) == ABSENT
                    )
                departure.is_copied = is_copied
                self._send_rows(departure, positions[is_copied], None)

    def get_last_move_step(self) -> int:
        return max((departure.step for departure in self._departures), default=0)

    def record_updates(self, updates: list[Update]) -> None:
        """Call this after every update of table rows."""
        for departure in self._departures:
            if (is_copied := departure.is_copied) is not None and not departure.has_left:
                is_copied &= self._updater.is_splittable[departure.plan.groups]
                for update in updates:
                    positions = departure.plan.find_positions(update.ids, update.segment)
                    is_copied[positions[positions != ABSENT]] = False

    def select_staying_rows(self, updates: list[Update], step: int) -> list[Update]:
        """Return `updates` without the rows that leave at `step`."""
        for departure in self._departures:
            if departure.step == step:
                updates = [
                    item.select_rows(
                        departure.plan.find_positions(item.ids, item.segment) == ABSENT
                    )
                    for item in updates
                ]
        return updates

    def send_leaving_rows(self, step: int) -> None:
        """Call this once the shared rows of the step before `step` are applied."""
        for departure in self._departures:
            if departure.step == step and departure.is_copied is not None:
                plan, positions = departure.plan, np.arange(departure.plan.count)
                departure.forwarded_step = min(
                    [self._get_received_step(step), *(item[0] for item in self._list_late_parts())]
                )
                if departure.forwarded_step < step:
                    departure.kept_rows = Rows(plan)
                    for part, values in self._updater.read_rows(plan, positions):
                        departure.kept_rows.store_rows(part, values.reshape(-1))
                self._send_rows(
                    departure, positions[~departure.is_copied], departure.forwarded_step
                )
                departure.shards = np.empty(plan.count, np.int64)
                for shard, segment, part in self._updater.split_rows(plan, positions):
                    departure.shards[part] = shard
                    row_moves.remove_rows(self._states[shard], segment, plan.ids[part])
                    self.planner.counts[segment].store.remove_ids(plan.ids[part])
                departure.has_left = True
                self._left_plans.append(plan)
        self._updater.home_step = step
        self.forward_late_rows()

    def _send_rows(self, departure: Departure, positions: Ids, forwarded_step: int | None) -> None:
        context, plan, tables = self._context, departure.plan, []
        for shard, segment, part in self._updater.split_rows(plan, positions):
            stores = row_moves.copy_rows(self._states[shard], segment, ids := plan.ids[part])
            stores[_COUNTS_STORE] = row_moves.copy_entries(self.planner.counts[segment].store, ids)
            del stores[_COUNTS_STORE][IS_LEAVING]
            tables.append(TableCopy.from_arrays(segment, ids, stores))
        header = RowsSent(departure.step, forwarded_step, tables)
        payload = context.build_payload(departure.target, header)
        priority = EARLY_REPLY_PRIORITY if forwarded_step is None else FINAL_REPLY_PRIORITY
        context.send_payload(departure.target, Level.OWNER, header, payload, priority)
        row_count = 0 if forwarded_step is None else plan.count
        source = context.generation, min(self._states), departure.step
        if len(positions) or row_count:
            context.events.emit(RowsMoved(*source, row_count, len(payload)))

    # Arrivals

    def add_copy(self, source: PeerId, copy: RowsSent) -> None:
        arrival = self._arrivals[copy.step, source]
        arrival.copies[copy.forwarded_step is not None] = copy
        if copy.forwarded_step is not None:
            arrival.forwarded_step = max(arrival.forwarded_step, copy.forwarded_step)

    def insert_arrived_rows(self) -> bool:
        """Return whether any were inserted."""
        step, arrivals = self._updater.home_step, self._context.directory.arrivals
        sources = [
            key for key in arrivals.get(step, ()) if len(self._arrivals[step, key].copies) == 2
        ]
        for source in sources:
            arrival = self._arrivals[step, source]
            for table in (*arrival.copies[False].tables, *arrival.copies[True].tables):
                self._insert_rows(table, step)
            arrival.copies, arrival.is_inserted = {}, True
            del arrivals[step][source]
        if not arrivals.get(step, True):
            del arrivals[step]
        return bool(sources)

    def _insert_rows(self, table: TableCopy, step: int) -> None:
        segment, (ids, stores) = table.segment, table.decode_arrays()
        row_moves.insert_entries(self.planner.counts[segment].store, stores.pop(_COUNTS_STORE))

        def locate_shards(row_ids: Ids) -> Ids:
            return self._context.directory.locate_shards(
                np.full_like(row_ids, segment), row_ids, step
            )

        for shard, state in self._states.items():
            own_ids, own_stores = ids, stores
            if len(self._states) > 1:
                own_ids = ids[locate_shards(ids) == shard]
                own_stores = row_moves.select_rows(stores, own_ids)
            row_moves.remove_rows(state, segment, own_ids)  # An early copy may be outdated.
            row_moves.insert_rows(state, segment, own_stores)

    def has_all_rows(self, version: int) -> bool:
        return version not in self._context.directory.arrivals

    # Late gradients

    def add_late_rows(self, source: PeerId, message: LateRowsForwarded) -> None:
        arrival, topology = self._arrivals[message.move_step, source], self._context.topology
        arrival.forwarded_step = max(arrival.forwarded_step, message.forwarded_step)
        self._late_parts += [
            LatePart.from_message(rows, message.move_step, topology) for rows in message.parts
        ]

    def add_late_parts(self, parts: list[LatePart]) -> None:
        self._late_parts += parts

    def get_awaited_step(self, stop_step: int) -> int:
        """Return the oldest step whose gradient may follow a move before `stop_step`."""
        items = [(step, item) for (step, _), item in self._arrivals.items() if step < stop_step]
        steps = [item.forwarded_step for step, item in items if item.forwarded_step < step]
        return min([stop_step, *steps])

    def get_settled_step(self, version: int) -> int:
        """Return a step below which all forwarded gradients are applied."""
        steps = (part.origin_step for part in self._late_parts if part.move_step <= version)
        return min([self.get_awaited_step(version + 1), *steps])

    def take_late_parts(self, version: int) -> list[LatePart]:
        parts = [part for part in self._late_parts if part.move_step <= version]
        self._late_parts = [part for part in self._late_parts if part.move_step > version]
        return parts

    def _get_received_step(self, move_step: int) -> int:
        """The private rows of the step before `move_step` include none that move."""
        steps = (
            step
            for step, inbox in self._inbox.steps.items()
            if inbox.gatherings[SHARED].outstanding
            or (inbox.gatherings[PRIVATE].outstanding and step < move_step - 1)
        )
        return min([self.get_awaited_step(move_step), *steps])

    def _list_late_parts(self) -> list[tuple[int, int, Part | LatePart]]:
        """Return each unsummed one with its step, and the first step in which it may have moved."""
        parts: list[tuple[int, int, Part | LatePart]] = [
            (step, step + 1, part)
            for step, inbox in self._inbox.steps.items()
            for bucket in (SHARED, PRIVATE)
            if inbox.gatherings[bucket].is_closed
            for part in inbox.gatherings[bucket].parts
        ]
        return parts + [(part.origin_step, part.move_step + 1, part) for part in self._late_parts]

    def forward_late_rows(self) -> None:
        """Call this between the arrival of a late gradient and its summation."""
        for departure in self._departures:
            if departure.has_left and departure.forwarded_step < departure.step:
                self._forward_late_rows(departure)
        self._departures = [
            item
            for item in self._departures
            if not item.has_left or item.forwarded_step < item.step
        ]
        for key, arrival in list(self._arrivals.items()):
            if arrival.is_inserted and arrival.forwarded_step >= key[0]:
                del self._arrivals[key]

    def _forward_late_rows(self, departure: Departure) -> None:
        parts = []
        for origin_step, first_step, part in self._list_late_parts():
            if first_step <= departure.step:
                if part.is_selected is None:
                    part.is_selected = np.ones(len(part.positions), np.bool_)
                gradient = part.plan, part.positions, part.values, part.is_selected
                if rows := departure.take_late_rows(origin_step, *gradient):
                    parts.append(rows)
                    is_forwarded = isinstance(part, LatePart)
                    self._savepoints.record_parts(
                        [LatePart.from_message(rows, departure.step, self._context.topology)],
                        SHARED,
                        origin_step,
                        range(first_step - is_forwarded, departure.step),
                        departure.split_rows,
                    )
        step, context = self._get_received_step(departure.step), self._context
        if parts or step > departure.forwarded_step:
            departure.forwarded_step = step
            message = LateRowsForwarded(*context.scope, departure.step, parts, step)
            context.send_message(departure.target, message)


def _find_rows(plan: Plan, positions: Ids, moves: list[Plan]) -> Mask:
    """Return which of `positions` one of `moves` has. The fewer keys are looked up."""
    is_found = np.zeros(len(positions), np.bool_)
    for rows in moves:
        if rows.count < len(positions):
            is_moved = np.zeros(plan.count + 1, np.bool_)  # The last entry is that of ABSENT.
            is_moved[plan.find_positions(rows.ids, rows.groups)] = True
            is_found |= is_moved[positions]
        else:
            is_found |= rows.find_keys_of(plan, positions) != ABSENT
    return is_found
