"""The owner and the aggregator of one server during one generation, for each of its routings."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ltps.exchange.assignment import Assignment, Delivery
from ltps.exchange.context import Context
from ltps.exchange.homes.messages import LateRowsForwarded, MovesAnnounced, StepRequested
from ltps.exchange.hop.forwarder import Forwarder
from ltps.exchange.hop.hop import Hop
from ltps.exchange.hop.inbox import HyperparameterMismatchError
from ltps.exchange.owner.history import OwnerHistory, VersionHistory
from ltps.exchange.owner.owner import Owner, SnapshotCallback
from ltps.exchange.plans.plan import Rows
from ltps.exchange.routing import Routing, select_routing
from ltps.exchange.wire import payloads
from ltps.exchange.wire.messages import ClientState, HopState, RoutingMessage
from ltps.exchange.wire.payloads import Level, Reply, TileValues
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.shard_state import ShardState

_NO_LOSS = ChunkCounts(1, 0)


@dataclass(slots=True)
class _Hops:
    """The server's work in one routing."""

    context: Context
    owner: Owner | None = None
    aggregator: Forwarder | None = None

    def handle_message(self, source: PeerId, message: RoutingMessage) -> None:
        owner, aggregator = self.owner, self.aggregator
        if isinstance(message, HopState) and aggregator:
            aggregator.handle_hop_state(source, message)
        elif isinstance(message, ClientState):
            if hop := owner if message.level == Level.OWNER else aggregator:
                hop.handle_client_state(message)
        elif isinstance(message, LateRowsForwarded) and owner:
            owner.handle_late_rows(source, message)
        elif isinstance(message, StepRequested) and owner:
            owner.request_steps(message.step + 1)


class ServerExchange:
    def __init__(
        self,
        node_context: NodeContext,
        identity: Peer,
        assignment: Assignment,
        layout: Layout,
        states: dict[int, ShardState],
        histories: dict[int, VersionHistory] | None = None,
    ) -> None:
        """`histories` belong to `states` after a rewind."""
        self._context = Context(node_context, identity, assignment, layout)
        self.assignment = assignment
        self.states = states
        """Of the shards that run here, or have stopped here for a handover."""
        self.incoming_states: dict[int, ShardState] = {}
        """Set by the caller, before an assignment moves their shards here."""
        self.failure: str | None = None
        self._worker_ids = assignment.initial_workers
        self._evicted_ids: set[PeerId] = set()
        """Or exited. A later routing's aggregator must also remove them."""
        self._now = 0.0
        self._requested_stop_step = 0
        self._snapshot_request: tuple[int, SnapshotCallback] | None = None
        self._early_inputs: list[Callable[[], None]] = []
        """From servers that have learned of the next routing before this one."""
        self._hops: list[_Hops] = []
        """Oldest first."""
        workers = [item for item in assignment.workers if item.peer_id in self._worker_ids]
        self._add_hops(self._context.derive_context(assignment.routings[0]), workers)
        if owner := self._hops[0].owner:
            owner.start([], histories or {})
        self.update_assignment(assignment)

    @property
    def is_idle(self) -> bool:
        return not any(hops.owner or hops.aggregator for hops in self._hops)

    @property
    def _owner(self) -> Owner | None:
        """The newest one that has started."""
        return next((item for item in reversed(self._list_owners()) if item.is_started), None)

    @property
    def _aggregator(self) -> Forwarder | None:
        return self._hops[0].aggregator

    def _list_owners(self) -> list[Owner]:
        return [hops.owner for hops in self._hops if hops.owner]

    def _list_aggregators(self) -> list[Forwarder]:
        return [hops.aggregator for hops in self._hops if hops.aggregator]

    def _add_hops(self, context: Context, workers: list[Peer]) -> None:
        """`workers` are due from the routing's first step, until their clients say otherwise."""
        hops, previous = _Hops(context), self._hops[-1] if self._hops else _Hops(context)
        self._hops.append(hops)
        if (number := context.topology.numbers.get(context.identity.peer_id)) is None:
            return
        if shards := context.routing.list_shards(context.identity):
            states = self.states | self.incoming_states
            hops.owner = Owner(context, {shard: states[shard] for shard in shards}, workers)
            hops.owner.continue_hop(previous.owner)
            if previous.owner:
                hops.owner.mover.planner.continue_counts(previous.owner.mover.planner)
            hops.owner.request_steps(self._requested_stop_step)
            if self._snapshot_request:
                hops.owner.request_snapshot(*self._snapshot_request)
        if sites := context.topology.list_sites(number):
            hops.aggregator = Forwarder(context, context.topology.get_log_shard(number))
            hops.aggregator.continue_hop(previous.aggregator)
            hops.aggregator.add_initial_workers([item for item in workers if item.site in sites])

    def update_assignment(self, assignment: Assignment) -> None:
        """Follow a change of the routings or the workers, and fence the workers that left."""
        worker_ids = frozenset(item.peer_id for item in assignment.workers)
        evicted_ids, self._worker_ids = set(self._worker_ids - worker_ids), worker_ids
        self._evicted_ids |= evicted_ids
        self.assignment = self._context.assignment = assignment
        for routing in assignment.routings:
            if routing.number > self._hops[-1].context.routing_number:
                previous = self._hops[-1].context
                previous.stop_step = routing.first_step
                self.release_steps()
                self._add_hops(self._context.derive_context(routing, previous), assignment.workers)
        while self._hops[0].context.routing_number < assignment.routings[0].number:
            self._remove_oldest_hops()
        for hops in self._hops:
            context = hops.context
            context.assignment = assignment
            if hops.aggregator:
                topology = context.topology
                sites = topology.list_sites(topology.numbers[context.identity.peer_id])
                workers = [worker for worker in assignment.workers if worker.site in sites]
                hops.aggregator.set_workers(workers, self._evicted_ids)
        for peer_id in sorted(evicted_ids):
            self._context.remove_peer(peer_id)
        inputs, self._early_inputs = self._early_inputs, []
        for handle_input in inputs:
            handle_input()

    def _remove_oldest_hops(self) -> None:
        """Every owner has started the next routing."""
        if aggregator := self._hops.pop(0).aggregator:
            aggregator.end_routing(self._now)
        context = self._hops[0].context
        for shard in self.states.keys() - context.routing.list_shards(context.identity):
            del self.states[shard]

    def hold_steps(self, lead_s: float) -> int:
        """Return the earliest first step of a next routing, which stays valid until it is known.

        The steps before it take at least `lead_s`, so that the decision delays none.
        """
        return self._owner.hold_steps(lead_s) if self._owner else 0

    def release_steps(self) -> None:
        for owner in self._list_owners():
            owner.release_steps()

    def get_history(self) -> OwnerHistory | None:
        """Return None until the owner of the older routing has applied its last step."""
        owner = self._hops[0].owner
        return owner.get_history() if owner and owner.has_ended else None

    def find_startable_routing(self) -> Routing | None:
        """Return the next routing if its owner on this server waits only for other servers."""
        previous, hops = self._hops[0].owner, self._hops[-1]
        is_ready = hops.owner and not hops.owner.is_started and (not previous or previous.has_ended)
        return hops.context.routing if is_ready else None

    def start_routing(self, histories: list[OwnerHistory]) -> None:
        """`histories` are those of the sources of `incoming_states`, which are now current."""
        own_history = self.get_history()
        self.states |= self.incoming_states
        self.incoming_states = {}
        if owner := self._hops[-1].owner:
            owner.start([own_history, *histories] if own_history else histories, {})

    def record_worker_exit(self, peer_id: PeerId) -> None:
        if peer_id in self._worker_ids:
            self._evicted_ids.add(peer_id)
        for aggregator in self._list_aggregators():
            aggregator.remove_exited_worker(peer_id)

    def take_deliveries(self) -> dict[PeerId, Delivery]:
        """Return what the aggregators have accepted of the workers evicted since the last call."""
        deliveries: dict[PeerId, Delivery] = {}
        for aggregator in self._list_aggregators():
            for key, delivery in aggregator.deliveries.items():
                deliveries[key] = delivery.merge_hops(deliveries.get(key))
            aggregator.deliveries = {}
        return deliveries

    def compute_fence_steps(self) -> dict[int, int]:
        steps: dict[int, int] = {}
        for aggregator in self._list_aggregators():
            for index, step in aggregator.compute_fence_steps().items():
                steps[index] = max(steps.get(index, 0), step)
        return steps

    def _get_owner(self, shard: int) -> Owner | None:
        owners = reversed(self._list_owners())
        return next((item for item in owners if item.is_started and shard in item.shards), None)

    def get_steps(self) -> dict[int, int]:
        owners = (owner for owner in self._list_owners() if owner.is_started)
        return {shard: owner.version for owner in owners for shard in owner.shards}

    def get_step_duration(self) -> float:
        """Return the seconds of a recent step of this server's shards, or 0."""
        durations = (hops.context.step_s for hops in self._hops if hops.owner)
        return next((item for item in durations if item < math.inf), 0)

    def get_published_version(self, shard: int) -> int:
        return owner.published_version if (owner := self._get_owner(shard)) else 0

    def get_tile_versions(self, shard: int) -> dict[range, int]:
        return owner.get_tile_versions() if (owner := self._get_owner(shard)) else {}

    def list_kept_rows(self) -> list[tuple[int, Rows]]:
        return list(self._owner.mover.iterate_kept_rows()) if self._owner else []

    def lacks_batches(self, shard: int) -> bool:
        return (owner := self._get_owner(shard)) is not None and owner.lacks_batches

    def list_shards(self, version: int) -> list[int]:
        """Return those whose snapshot of `version` this server takes."""
        return select_routing(self.assignment.routings, version).list_shards(self._context.identity)

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> bool:
        """Call `on_reached` for each shard once it has version `step`. False if it is past that."""
        if step < self._hops[0].context.first_step or (
            self._owner and self._owner.published_version > step
        ):
            return False
        self._snapshot_request = step, on_reached
        for owner in self._list_owners():
            owner.request_snapshot(step, on_reached)
        return True

    def renormalize_rows(self, shard: int, segment: int, ids: Ids) -> bool:
        """Return False if the shard is elsewhere, or between two routings."""
        if (owner := self._get_owner(shard)) is None or owner.has_ended:
            return False
        owner.renormalize_rows(shard, segment, ids)
        return True

    def advance_to(self, step: int) -> None:
        """Let every shard reach version `step` although no worker is left."""
        self._requested_stop_step = max(self._requested_stop_step, step)
        for owner in self._list_owners():
            owner.request_steps(step)

    def publish_final_values(self) -> None:
        if self._owner and not self._owner.has_ended and self._context.is_compact:
            self._owner.publish_final_values()

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not isinstance(message, RoutingMessage):
            return
        if message.routing_number > self._hops[-1].context.routing_number:
            self._early_inputs.append(lambda: self.handle_message(source, message, self._now))
        elif isinstance(message, MovesAnnounced):
            self._hops[-1].context.directory.add_announcement(source, message)
            for hop in (*self._list_aggregators(), *self._list_owners()):
                hop.follow_directory()
        for hops in self._hops:
            if hops.context.routing_number == message.routing_number:
                hops.handle_message(source, message)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if (level := self._context.read_level(tag)) is None:
            return
        if self._hops[-1].context.has_routing_of(tag, offset=1):
            self._early_inputs.append(
                lambda: self.handle_payload(source, tag, payload, counts, self._now)
            )
        for hops in self._hops:
            if hops.context.has_routing_of(tag):
                header, values = payloads.read_payload(payload)
                is_for_owner = level == Level.OWNER and not isinstance(header, Reply | TileValues)
                hop: Hop | None = hops.owner if is_for_owner else hops.aggregator
                if hop:
                    hop.handle_payload(source, tag, header, values, payload, counts, now)

    def poll(self, now: float) -> float:
        self._now, timer = now, math.inf
        if self.failure:
            return timer
        try:
            self._deliver_local_items(now)
            if len(aggregators := self._list_aggregators()) > 1:  # Keeps the log in order.
                closed_version = min(
                    aggregators[1].upstream.dense_version, self._hops[1].context.first_step
                )
                aggregators[0].log_closed_steps(now, closed_version)
            if (
                len(owners := self._list_owners()) > 1
                and owners[1].published_version > self._hops[1].context.first_step
            ):
                owners[0].stop_reads()
            for hops in self._hops:
                if hops.aggregator:
                    timer = min(timer, hops.aggregator.poll(now))
                if hops.owner:
                    version = hops.aggregator.upstream.dense_version if hops.aggregator else None
                    has_reads = bool(hops.aggregator and hops.aggregator.has_open_reads)
                    timer = min(timer, hops.owner.poll(now, version, has_reads))
        except HyperparameterMismatchError as error:
            self.failure = str(error)
            return math.inf
        return now if self._context.local_items else timer

    def _deliver_local_items(self, now: float) -> None:
        items, own_id = self._context.local_items, self._context.identity.peer_id
        for _ in range(len(items)):
            if isinstance(item := items.popleft(), tuple):
                self.handle_payload(own_id, *item, _NO_LOSS, now)
            else:
                self.handle_message(own_id, item, now)

    def close(self, reason: DiscardReason) -> None:
        for owner in self._list_owners():
            owner.close(reason, self._now)
        for aggregator in self._list_aggregators():
            aggregator.close_account(reason)
        self._hops = [_Hops(self._hops[-1].context)]
