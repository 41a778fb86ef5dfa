"""Decides which of an owner's rows move, and announces it."""

import math

import numpy as np

from ltps.exchange.context import Context
from ltps.exchange.homes.messages import MovesAnnounced
from ltps.exchange.homes.use_counts import UseCounts
from ltps.exchange.hop.inbox import Part
from ltps.exchange.owner.history import VersionHistory
from ltps.exchange.plans.plan import NO_POSITIONS, Mask, Plan, split_by_label
from ltps.exchange.wire.payloads import Keys
from ltps.link.interfaces import PeerId
from ltps.tensors import row_moves
from ltps.tensors.layout import Ids
from ltps.tensors.memory_limit import has_free_memory
from ltps.tensors.shard_state import ShardState

MAX_SIZE_RATIO, NEGLIGIBLE_SIZE, MIN_FREE_MEMORY_FRACTION = 2, 16 << 20, 0.2
"""No row moves to a shard that is this much larger than its own, or whose host has less memory."""

_MAX_ANNOUNCED_ROW_COUNT = 1 << 18
"""Per message."""
_MEMORY_CHECK_STEP_COUNT = 16


class MovePlanner:
    def __init__(self, context: Context, states: dict[int, ShardState]) -> None:
        self._context = context
        self._states = states
        layout, topology = context.layout, context.topology
        self.counts = {key: UseCounts(layout.home_count) for key in layout.movable_segments}
        self._listeners = topology.list_listeners(topology.numbers[context.identity.peer_id])
        self._site_homes = {
            site: home
            for home, site in enumerate(context.config.cluster.sites[: layout.home_count])
        }
        self._knows_origins = all(map(topology.has_aggregators, self._site_homes))
        """Otherwise a home's uses would count for the site that aggregates them."""
        self._lead = context.directory.lead
        self._uses: list[tuple[int, Ids]] = []
        """The homes and positions of the open step's gradients."""
        self._workers = [0] * layout.home_count
        """By home: a bitmap of those gradients' workers."""
        self._has_memory = True
        self._counted_shards: set[int] = set()
        """Those whose `counts` come from the previous routing."""
        self.is_paused = False
        """Set once the routing may end, since no move may outlast it."""

    def continue_counts(self, previous: "MovePlanner") -> None:
        """Keep the counts of this server's previous routing, unless a shard has left."""
        if previous._states.keys() <= self._states.keys():
            self.counts, self._counted_shards = previous.counts, set(previous._states)

    def announce_homes(self, step: int, restored: dict[int, VersionHistory]) -> None:
        """Announce the rows that are away from their default homes at the first `step`.

        A shard also keeps the expired rows for which it has a pending gradient in `restored`.
        """
        context, layout, moves = self._context, self._context.layout, []
        listeners = dict(self._listeners)
        if previous := context.directory.previous_topology:
            for number, has_slot in self._listeners.items():
                peer_id = context.topology.servers[number].peer_id
                listeners[number] = has_slot & ~previous.find_known_slots(peer_id)
        is_announced = np.any(list(listeners.values()), axis=0)
        for shard, state in self._states.items():
            home, is_counted = layout.get_home(shard), shard in self._counted_shards
            if is_counted and not is_announced[layout.get_home_slots(shard)].any():
                continue
            for segment, counts in self.counts.items():
                ids = row_moves.list_ids(state, segment)
                if segment in state.dynamic_tables and shard in restored:
                    pending = restored[shard].pending_rows
                    if arrays := [i.ids.decode_array() for i in pending if i.segment == segment]:
                        ids = np.unique_counts(np.concatenate([ids, *arrays])).values
                slots = layout.compute_slots(segment, ids)
                is_away = layout.default_homes.take(slots) != home
                if not is_counted:
                    counts.add_restored_rows(ids[is_away], home, step)
                ids = ids[is_away & is_announced.take(slots)]
                moves.append((np.full_like(ids, segment), ids, np.full_like(ids, home)))
        self._send_announcements(listeners, step, step + self._lead, *_concatenate_moves(moves))

    def record_parts(self, parts: list[Part]) -> None:
        """Call this for the open step's own gradients of table rows."""
        for part in parts if self._knows_origins else ():
            if (home := self._site_homes.get(part.client.peer.site)) is not None:
                self._uses.append((home, part.positions))
                self._workers[home] |= int.from_bytes(part.header.provenance.contributors, "little")

    def plan_moves(
        self, plan: Plan, version: int, has_left: Mask
    ) -> tuple[int, dict[PeerId, Plan]]:
        """Follow the step of `plan`, which has led to `version`. `has_left` is by position.

        Return the step of the announced moves, and their rows by target.
        """
        context, layout, topology = self._context, self._context.layout, self._context.topology
        is_used: Mask = np.zeros((plan.count, layout.home_count), np.bool_)
        is_counted, uses, self._uses = np.zeros(plan.count, np.bool_), self._uses, []
        for home, positions in uses:
            is_used[:, home][positions] = is_counted[positions] = True
        worker_counts = np.array([mask.bit_count() for mask in self._workers])
        shares, self._workers = worker_counts / max(worker_counts.sum(), 1), [0] * layout.home_count
        is_open, moves = self._find_open_shards(), self._list_expired_rows(version)
        own_homes = set(map(layout.get_home, self._states))
        for segment, part in plan.split_segments((is_counted & ~has_left).nonzero()[0]):
            if counts := self.counts.get(segment):
                ids = plan.ids[part]
                if len(own_homes) == 1:
                    homes = np.full_like(ids, min(own_homes))
                else:
                    shards = context.directory.locate_shards(plan.groups[part], ids, version)
                    homes = layout.shard_homes.take(shards)
                best_homes = counts.record_uses(
                    ids, is_used.take(part, 0), homes, version - 1, shares
                )
                if not len(moving := (best_homes != homes).nonzero()[0]):
                    continue
                ids, best_homes = ids[moving], best_homes[moving]
                is_accepted = is_open[
                    layout.slot_shards[best_homes, layout.compute_slots(segment, ids)]
                ]
                counts.mark_leaving_rows(ids := ids[is_accepted])
                moves.append((np.full_like(ids, segment), ids, best_homes[is_accepted]))
        if not version % _MEMORY_CHECK_STEP_COUNT and self._get_shard_size() > NEGLIGIBLE_SIZE:
            self._has_memory = has_free_memory(MIN_FREE_MEMORY_FRACTION)
        step = version + self._lead
        is_trained = step < (context.config.job.step_count or math.inf)
        segments, ids, homes = _concatenate_moves(moves if is_trained else [])
        self._send_announcements(self._listeners, step, step, segments, ids, homes)
        shards, targets = layout.slot_shards[homes, layout.compute_slots(segments, ids)], {}
        for number, part in split_by_label(
            np.arange(len(ids)), topology.get_server_numbers(shards)
        ):
            rows = targets[topology.servers[number].peer_id] = Plan(topology.widths)
            rows.insert_rows(segments[part], ids[part])
        return step, targets

    def _get_shard_size(self) -> float:
        return sum(map(row_moves.count_bytes, self._states.values())) / len(self._states)

    def _find_open_shards(self) -> Mask:
        """Return which shards may get rows: those that have room, and are in their home's site."""
        context, is_open = self._context, np.zeros(self._context.layout.shard_count, np.bool_)
        limit = max(MAX_SIZE_RATIO * self._get_shard_size(), NEGLIGIBLE_SIZE)
        for peer_id, size in () if self.is_paused else context.directory.shard_sizes.items():
            server = context.topology.servers[number := context.topology.numbers[peer_id]]
            for shard in context.topology.list_shards(number) if size <= limit else ():
                is_open[shard] = self._site_homes.get(server.site) == context.layout.get_home(shard)
        return is_open

    def _list_expired_rows(self, version: int) -> list[tuple[Ids, Ids, Ids]]:
        """Drop their counts, and send them to their default homes, which frees their entries."""
        context, layout, moves = self._context, self._context.layout, []
        tables = {} if self.is_paused else next(iter(self._states.values())).dynamic_tables
        for segment, table in tables.items():
            if (counts := self.counts.get(segment)) and (count := table.options.expiry_step_count):
                ids = counts.list_expired_ids(version, count)
                shards = context.directory.locate_shards(np.full_like(ids, segment), ids, version)
                is_away = shards != layout.locate_rows(segment, ids)
                counts.store.remove_ids(ids[~is_away])
                counts.mark_leaving_rows(ids := ids[is_away])
                homes = layout.compute_default_homes(segment, ids)
                moves.append((np.full_like(ids, segment), ids, homes))
        return moves

    def _send_announcements(
        self,
        listeners: dict[int, Mask],
        step: int,
        known_step: int,
        segments: Ids,
        ids: Ids,
        homes: Ids,
    ) -> None:
        context, slots = self._context, self._context.layout.compute_slots(segments, ids)
        size = self._get_shard_size() if self._has_memory else math.inf
        for number, has_slot in listeners.items():
            indices = has_slot.take(slots).nonzero()[0]
            # Only the first step's may be split, since they are no arrivals.
            count = len(indices) // _MAX_ANNOUNCED_ROW_COUNT + 1 if known_step > step else 1
            for index, part in enumerate(np.array_split(indices, count), 1):
                message = MovesAnnounced(
                    *context.scope,
                    step,
                    known_step if index == count else step - 1,
                    Keys.from_arrays(segments[part], ids[part]),
                    homes[part].astype(np.uint8).tobytes(),
                    size,
                )
                context.send_message(context.topology.servers[number].peer_id, message)


def _concatenate_moves(moves: list[tuple[Ids, Ids, Ids]]) -> tuple[Ids, Ids, Ids]:
    """Return the segments, ids and homes."""
    segments, ids, homes = map(np.concatenate, zip((NO_POSITIONS,) * 3, *moves, strict=True))
    return segments, ids, homes
