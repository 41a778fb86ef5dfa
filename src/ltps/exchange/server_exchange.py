"""The shards and aggregators that one server hosts during one generation."""

import math
from collections import defaultdict
from collections.abc import Callable

import msgspec

from ltps.exchange.aggregator import Aggregator
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.push.closed_step import HyperparameterMismatchError
from ltps.exchange.push.gradient_norms import GradientNorms
from ltps.exchange.shard import FrozenShard, Shard, SnapshotCallback
from ltps.exchange.update_log import UpdateLog, replay_updates
from ltps.exchange.upstream import Upstream
from ltps.exchange.wire.chunks import STAGES_BY_KIND, ChunkKind
from ltps.exchange.wire.messages import (
    AnyMessage,
    Delivery,
    Leave,
    LeaveRequest,
    PartialBatchRelayed,
    PartialNorm,
    Reply,
    Subscribe,
    Unsubscribed,
    WorkerRemoved,
    WorkersRelayed,
)
from ltps.link.interfaces import ChunkBatch, Message, NodeContext, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.shard_state import ShardState


class ServerExchange:
    def __init__(
        self,
        node_context: NodeContext,
        identity: Peer,
        assignment: Assignment,
        layout: Layout,
        states: dict[int, ShardState],
    ) -> None:
        """`states` are the shards that this server has at the start of the generation."""
        self._context = context = DataContext(node_context, identity, assignment, layout)
        self.states = states
        self.fence_steps = context.fence_steps
        self.failure: str | None = None
        self._norms = GradientNorms(context)
        self._shards = {shard: Shard(context, item, self._norms) for shard, item in states.items()}
        self._staged: dict[int, tuple[ShardState, FrozenShard]] = {}
        self._aggregators: dict[int, Aggregator] = {}
        self._hops: list[Shard | Aggregator] = []
        self._worker_ids = assignment.initial_workers
        if assignment.epoch:
            self._worker_ids = frozenset(worker.peer_id for worker in assignment.workers)
        self._removed_ids: set[PeerId] = set()
        self._relayed_workers: dict[PeerId, list[PeerId]] = {}
        self._now = 0.0
        self.update_assignment(assignment)

    @property
    def assignment(self) -> Assignment:
        return self._context.assignment

    @property
    def is_idle(self) -> bool:
        """Whether this server has no shard, and its aggregators have delivered everything."""
        return not self._shards and not self._aggregators

    def update_assignment(self, assignment: Assignment) -> None:
        """Follow a change of the workers or of the placement, and fence the workers that left."""
        context, previous = self._context, self.assignment
        self._forget_rerouted_relays()
        context.set_assignment(assignment)
        known_ids, self._worker_ids = (
            self._worker_ids,
            frozenset(worker.peer_id for worker in assignment.workers),
        )
        removed_ids = known_ids - self._worker_ids
        self._removed_ids |= removed_ids
        if removed_ids and context.outbox.epoch > previous.epoch:  # Their hops may have moved.
            for worker in previous.workers:
                if worker.peer_id in removed_ids:
                    context.record_delivery(worker.peer_id, Delivery(worker.name, math.inf, 0))
        for peer_id in sorted(removed_ids):
            context.network.remove_peer(peer_id)
            context.exited_workers.pop(peer_id, None)
        for relay_id, worker_ids in list(self._relayed_workers.items()):
            if self._worker_ids.isdisjoint(worker_ids) and not known_ids.isdisjoint(worker_ids):
                context.network.remove_peer(relay_id)
                del self._relayed_workers[relay_id]
            elif not removed_ids.isdisjoint(worker_ids):
                self._check_relay(relay_id)
        if assignment.shard_servers != previous.shard_servers:
            self._move_shards()
        for shard, aggregator in self._aggregators.items():
            aggregator.upstream.replace_lost_servers()
            if not (aggregator.is_retired or self._is_aggregator(shard)):
                aggregator.request_retirement(self._now)
        self._update_hops(self._worker_ids - known_ids)
        for source, bundle in context.take_held_bundles():
            self.handle_message(source, bundle, self._now)

    def record_worker_exit(self, peer_id: PeerId) -> None:
        context = self._context
        for worker in (item for item in self.assignment.workers if item.peer_id == peer_id):
            context.exited_workers[peer_id] = worker.name
            for service in filter(None, (hop.service for hop in self._hops)):
                service.receiver.rule.has_changed = True
            for relay_id, worker_ids in self._relayed_workers.items():
                if peer_id in worker_ids:
                    context.outbox.add_message(relay_id, WorkerRemoved(0, peer_id, False))

    def _forget_rerouted_relays(self) -> None:
        """A relay announces its workers only to its next hops, so any other's list gets stale."""
        context, shards = self._context, range(self._context.layout.shard_count)
        served_sites = {
            site
            for site in set(self.assignment.partition_sites)
            if any(context.get_route(site, shard) == context.identity for shard in shards)
        }
        sites = {worker.peer_id: worker.site for worker in self.assignment.workers}
        services = [hop.service for hop in self._hops if hop.service]
        for relay_id, worker_ids in list(self._relayed_workers.items()):
            relay_sites = {sites[peer_id] for peer_id in worker_ids if peer_id in sites}
            if relay_sites - served_sites and not any(
                relay_id in service.receiver.senders for service in services
            ):
                del self._relayed_workers[relay_id]
                context.stale_relay_ids.discard(relay_id)

    def _check_relay(self, relay_id: PeerId) -> None:
        """Withhold versions from a relay until it has confirmed the removal of evicted workers."""
        context = self._context
        if removed_ids := sorted(self._removed_ids.intersection(self._relayed_workers[relay_id])):
            context.stale_relay_ids.add(relay_id)
            for peer_id in removed_ids:
                context.outbox.add_message(relay_id, WorkerRemoved(0, peer_id))
        elif relay_id in context.stale_relay_ids:
            context.stale_relay_ids.remove(relay_id)
            for service in filter(None, (hop.service for hop in self._hops)):
                service.publisher.resume_subscriber(relay_id)

    def _move_shards(self) -> None:
        context = self._context
        for shard, server in enumerate(self.assignment.shard_servers):
            if server.peer_id != context.identity.peer_id and shard in self._shards:
                self._shards.pop(shard).service.clients.unsubscribe_clients()
                del self.states[shard]
            elif server.peer_id == context.identity.peer_id and shard not in self._shards:
                if shard not in self._staged:
                    raise RuntimeError(f"shard {shard} was assigned before it was staged")
                self.states[shard], frozen = self._staged.pop(shard)
                self._shards[shard] = Shard(context, self.states[shard], self._norms, frozen)
        self._norms.repeat_reports()

    def _is_aggregator(self, shard: int) -> bool:
        identity = self._context.identity
        route = self._context.get_route(identity.site, shard)
        return route.peer_id == identity.peer_id and shard not in self._shards

    def _update_hops(self, joining_workers: frozenset[PeerId]) -> None:
        """Create the missing aggregators, and give every shard and aggregator its clients."""
        context, workers_by_site = self._context, defaultdict(list)
        for worker in self.assignment.workers:
            workers_by_site[worker.site].append(worker)
        for shard in filter(self._is_aggregator, range(context.layout.shard_count)):
            if shard not in self._aggregators:
                upstream = Upstream(context, [shard], None)
                self._aggregators[shard] = Aggregator(context, shard, upstream)
            workers = workers_by_site[context.identity.site]
            self._aggregators[shard].set_clients(workers, joining_workers)
        for index, owned in self._shards.items():
            clients: list[Peer] = []
            for site in dict.fromkeys([*context.routes, *workers_by_site]):
                route = context.get_route(site, index)
                is_direct = route.peer_id == context.identity.peer_id
                clients += workers_by_site[site] if is_direct else [route]
            owned.service.clients.set_clients(clients, joining_workers)
        self._hops = [*self._aggregators.values(), *self._shards.values()]

    def has_aggregator_for(self, server: Peer) -> bool:
        return any(self.assignment.shard_servers[shard] == server for shard in self._aggregators)

    def take_deliveries(self) -> dict[PeerId, Delivery]:
        """Return what the hops have accepted of the workers evicted since the last call."""
        deliveries, self._context.deliveries = self._context.deliveries, {}
        return deliveries

    def get_steps(self) -> dict[int, int]:
        return {index: shard.version for index, shard in self._shards.items()}

    def get_published_version(self, shard: int) -> int:
        """Return the version of the shared rows, which leads between the stages of a step."""
        return self._shards[shard].published_version

    def lacks_batches(self, shard: int) -> bool:
        return self._shards[shard].lacks_batches

    def get_dense_version(self, shard: int) -> int:
        return self._shards[shard].dense_version

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> bool:
        """Call `on_reached` as each shard reaches `step`. Return False if one is past it."""
        if any(shard.published_version > step for shard in self._shards.values()):
            return False
        self._context.carry_log.add_checkpoint(step)
        for shard in self._shards.values():
            shard.request_snapshot(step, on_reached)
        return True

    def renormalize_rows(self, shard: int, segment: int, ids: Ids) -> bool:
        """Return False if `shard` is moving or has moved."""
        return shard in self._shards and self._shards[shard].renormalize_rows(segment, ids)

    def advance_to(self, step: int) -> None:
        """Let every shard reach version `step` although no worker is left."""
        for shard in self._shards.values():
            shard.handle_join(step)

    def publish_final_values(self) -> None:
        for shard in self._shards.values():
            shard.publish_final_values()

    def set_update_log(self, shard: int, log: UpdateLog | None) -> None:
        """Record the later updates of `shard` in `log`, if this server still owns the shard."""
        if shard in self._shards:
            self._shards[shard].update_log = log

    def replay_updates(self, state: ShardState, read_bytes: Callable[[int], bytes]) -> None:
        replay_updates(self._context, state, read_bytes)

    def freeze_shard(self, shard: int, on_frozen: Callable[[bytes], None]) -> None:
        """Stop `shard` at a step boundary, and call `on_frozen` with the data for `stage_shard`."""
        self._shards[shard].request_freeze(on_frozen)

    def resume_shard(self, shard: int) -> None:
        """Undo or cancel `freeze_shard`."""
        self._shards[shard].request_freeze(None)

    def stage_shard(self, shard: int, state: ShardState, data: bytes) -> None:
        """Keep a frozen shard of another server until an assignment moves it here."""
        self._staged[shard] = state, msgspec.msgpack.decode(data, type=FrozenShard)

    def unstage_shard(self, shard: int) -> None:
        self._staged.pop(shard, None)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        for item in self._context.open_bundle(source, message):
            self._dispatch_message(source, item, now)

    def _dispatch_message(self, source: PeerId, message: AnyMessage, now: float) -> None:
        context, aggregator = self._context, self._aggregators.get(message.shard)
        if isinstance(message, Subscribe | WorkersRelayed) and message.relayed_workers:
            self._relayed_workers[source] = message.relayed_workers
            self._check_relay(source)
        if isinstance(message, PartialNorm):
            self._norms.add_report(message)
        elif isinstance(message, PartialBatchRelayed):
            context.record_delivery(message.peer_id, message.delivery)
        elif isinstance(message, Reply):
            if aggregator:
                aggregator.handle_reply(source, message, now)
        elif isinstance(message, LeaveRequest):
            if aggregator and not aggregator.is_retired:
                aggregator.request_retirement(now)
            if aggregator is None or aggregator.has_departed:
                context.outbox.add_message(source, Leave(message.shard, 0))
        elif isinstance(message, WorkerRemoved):
            return
        elif shard := self._get_serving_shard(message.shard, source):
            shard.service.handle_request(source, message, now)
        elif aggregator and not aggregator.is_retired:
            aggregator.handle_request(source, message, now)
        elif isinstance(message, Subscribe):
            context.outbox.add_message(source, Unsubscribed(message.shard))

    def _get_serving_shard(self, shard: int, client_id: PeerId) -> Shard | None:
        """The aggregator of a shard that has moved here keeps its clients until it retires."""
        aggregator = self._aggregators.get(shard)
        return None if aggregator and aggregator.is_serving(client_id) else self._shards.get(shard)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        for key, run in self._context.split_runs(chunks):
            shard = self._get_serving_shard(key.shard, source)
            if key.kind == ChunkKind.MESSAGE:
                if message := self._context.assemble_message(source, key, run):
                    self._dispatch_message(source, message, now)
            elif shard and key.kind in STAGES_BY_KIND:
                shard.service.handle_chunks(source, key, run, now)
            elif aggregator := self._aggregators.get(key.shard):
                aggregator.handle_chunks(source, key, run, now)

    def poll(self, now: float) -> float:
        self._now, timer, context = now, math.inf, self._context
        items, context.outbox.local_items = context.outbox.local_items, []
        for item in items:
            if isinstance(item, ChunkBatch):
                self.handle_chunks(context.identity.peer_id, item, now)
            else:
                self.handle_message(context.identity.peer_id, item, now)
        try:
            timer = self._poll_hops(now) if self.failure is None else timer
        except HyperparameterMismatchError as error:
            self.failure = str(error)
        for shard in [shard for shard, item in self._aggregators.items() if item.has_departed]:
            self._aggregators.pop(shard).close_account("expired", now)
            self._update_hops(frozenset())
        context.outbox.send_pending()
        return now if context.outbox.local_items else timer

    def _poll_hops(self, now: float) -> float:
        """Do at most one long task, because the pacer sends nothing meanwhile."""
        timer, is_idle = math.inf, self._is_between_steps()
        for index, hop in enumerate(self._hops):
            timer = min(timer, hop.poll(now, is_idle))
            if timer <= now:
                self._hops.append(self._hops.pop(index))  # Round-robin.
                return now
        return now if self._is_between_steps() > is_idle else timer

    def _is_between_steps(self) -> bool:
        """Return whether every hop has the version that follows the last stage that any closed.

        Until then, background traffic would compete with other servers' critical traffic.
        """
        versions = [hop.dense_version for hop in self._hops if hop.service]
        return min(versions, default=0) >= max([hop.open_step for hop in self._hops], default=0)

    def close(self, reason: DiscardReason) -> None:
        for shard in self._shards.values():
            shard.service.receiver.discard_late_messages(reason, self._now)
        for aggregator in self._aggregators.values():
            aggregator.close_account(reason, self._now)
        self._aggregators, self._hops = {}, []
