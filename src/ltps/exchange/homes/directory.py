"""Where the rows of a server's slots live, in each step."""

import math
from collections import defaultdict, deque

import numpy as np

from ltps.config.schema import SyncSection
from ltps.exchange.homes.messages import MovesAnnounced
from ltps.exchange.plans.plan import Mask, Plan, split_by_label
from ltps.exchange.topology import Topology
from ltps.link.interfaces import PeerId
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import Ids

ANNOUNCEMENT_STEP_COUNT = 3
"""How long an announcement may take before it delays a prefetch."""

_HOMES, _PREVIOUS_HOMES = "homes", "previous_homes"


class Directory:
    """It has an entry for each row that is, or recently was, away from its default home.

    A routing's directory continues the entries of the previous one, whose moves all precede its
    first step. So owners announce their rows only in the slots that are new to a server.
    """

    def __init__(
        self,
        topology: Topology,
        peer_id: PeerId,
        first_step: int,
        sync: SyncSection,
        previous: "Directory | None" = None,
    ) -> None:
        """The directory of a worker or relay stays empty."""
        self._topology = topology
        self._layout = topology.layout
        self._number = topology.numbers.get(peer_id)
        self._first_step = first_step
        self.lead = sync.prefetch_depth + ANNOUNCEMENT_STEP_COUNT
        """How many steps ahead a move is announced."""
        self._history_count = self.lead + sync.staleness_bound + 2
        numbers = [] if self._number is None else topology.list_announcers(self._number)
        self.announcers = [topology.servers[number].peer_id for number in numbers]
        self._queues = {peer_id: deque[MovesAnnounced]() for peer_id in self.announcers}
        self._known_steps = dict.fromkeys(self.announcers, first_step - 1)
        self.known_step = first_step - 1 if numbers else math.inf
        """Later steps cannot be routed yet."""
        self.shard_sizes: dict[PeerId, float] = {}
        self.arrivals: dict[int, dict[PeerId, Plan]] = defaultdict(dict)
        """By step and source: the rows that move to this server, until its owner takes them."""
        self._entries: dict[int, KeyedRowStore] = {}
        """By segment. An entry's last step is that of its move."""
        self._returns: deque[tuple[int, int, Ids]] = deque()
        """The step, segment and ids of recent moves to default homes."""
        self.previous_topology = previous._topology if previous else None
        self._slots = topology.find_known_slots(peer_id)
        self._filled_slots = self._slots
        """Those with entries. The ones outside `_slots` are outdated."""
        self._previous = previous if previous and previous.announcers else None
        """Until it has applied all its moves."""
        if self._previous and numbers:
            self._entries, self._returns = self._previous._entries, self._previous._returns
            self._filled_slots = self._slots | self._previous._filled_slots

    def add_announcement(self, source: PeerId, message: MovesAnnounced) -> None:
        """Apply those of all owners in the order of their steps, since a row may move again."""
        if message.routing_number >= self._topology.routing.number:
            self._known_steps[source] = message.known_step
            self.shard_sizes[source] = message.shard_size
            if message.keys.count:
                self._queues[source].append(message)
        elif self._previous:
            self._previous.add_announcement(source, message)
        if self._previous:
            if self._previous.known_step < self._first_step:
                return
            self._remove_slots(self._slots & self._previous._filled_slots & ~self._previous._slots)
            self._previous = None
        self.known_step = min(self._known_steps.values(), default=math.inf)
        due = []
        for peer_id, queue in self._queues.items():
            while queue and queue[0].step <= self.known_step:
                due.append((peer_id, queue.popleft()))
        for peer_id, item in sorted(due, key=lambda pair: pair[1].step):
            self._apply_announcement(peer_id, item)
        self._remove_entries()

    def _remove_slots(self, slots: Mask) -> None:
        for segment, store in self._entries.items() if slots.any() else ():
            rows = store.list_live_rows()
            row_slots = self._layout.compute_slots(segment, store.columns[IDS][rows])
            store.remove_rows(rows[slots.take(row_slots)])

    def _apply_announcement(self, source: PeerId, message: MovesAnnounced) -> None:
        layout, step = self._layout, message.step
        (segments, ids), homes = (
            message.keys.decode_arrays(layout),
            np.frombuffer(message.homes, np.uint8),
        )
        slots = layout.compute_slots(segments, ids)
        default_homes = layout.default_homes.take(slots)
        for segment, part in split_by_label(np.arange(len(ids)), segments):
            store, part_ids = self._get_entries(segment), ids[part]
            rows = store.find_rows(part_ids)
            is_new = rows == ABSENT
            rows[is_new] = store.insert_ids(part_ids[is_new], step)
            columns = store.columns
            previous_homes = np.where(is_new, default_homes[part], columns[_HOMES][rows])
            columns[_HOMES][rows], columns[LAST_STEPS][rows] = homes[part], step
            is_initial = step == self._first_step
            columns[_PREVIOUS_HOMES][rows] = homes[part] if is_initial else previous_homes
            if len(returned_ids := part_ids[homes[part] == default_homes[part]]):
                self._returns.append((step, segment, returned_ids))
        owners = self._topology.get_server_numbers(layout.slot_shards[homes, slots])
        if step > self._first_step and (is_arriving := owners == self._number).any():
            plan = self.arrivals[step][source] = Plan(self._topology.widths)
            plan.insert_rows(segments[is_arriving], ids[is_arriving])

    def _get_entries(self, segment: int) -> KeyedRowStore:
        if segment not in self._entries:
            store = self._entries[segment] = KeyedRowStore()
            for name in _HOMES, _PREVIOUS_HOMES:
                store.add_column(name, (), np.uint8)
        return self._entries[segment]

    def _remove_entries(self) -> None:
        """Forget the rows that were back in their default homes for every step that may follow."""
        while self._returns and self._returns[0][0] < self.known_step - self._history_count:
            step, segment, ids = self._returns.popleft()
            store = self._entries[segment]
            rows = store.find_rows(ids)
            rows = rows[rows != ABSENT]
            store.remove_rows(rows[store.columns[LAST_STEPS][rows] == step])

    def locate_shards(self, segments: Ids, ids: Ids, step: int) -> Ids:
        """Return each row's shard in `step`, or a later one if it has moved twice since."""
        slots = self._layout.compute_slots(segments, ids)
        if not self._entries:
            return self._layout.default_shards.take(slots)
        homes = self._layout.default_homes.take(slots)
        for segment, part in split_by_label(np.arange(len(ids)), segments):
            if store := self._entries.get(segment):
                rows, columns = store.find_rows(ids[part]), store.columns
                found = (rows != ABSENT).nonzero()[0]
                rows, part = rows[found], part[found]
                homes[part] = columns[_HOMES][rows]
                unmoved = (columns[LAST_STEPS][rows] > step).nonzero()[0]
                homes[part[unmoved]] = columns[_PREVIOUS_HOMES][rows[unmoved]]
        return self._layout.slot_shards.take(homes * len(self._layout.default_homes) + slots)

    def locate_owners(self, segments: Ids, ids: Ids, step: int) -> Ids:
        return self._topology.get_server_numbers(self.locate_shards(segments, ids, step))
