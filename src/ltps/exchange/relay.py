"""The Node of a relay process: an aggregator of all shards for the workers of one host.

A relay is not a member of the job. It gets assignments from its workers, and servers accept it for
as long as one of the workers that it names is a member. It exits with the last of them.
"""

import math

import msgspec

from ltps.exchange.aggregator import Aggregator
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.exchange.context import DataContext
from ltps.exchange.push.closed_step import HyperparameterMismatchError
from ltps.exchange.upstream import Upstream
from ltps.exchange.wire.chunks import ALL_SHARDS, ChunkKind
from ltps.exchange.wire.messages import (
    Establish,
    PartialBatchRelayed,
    RelayAssignment,
    Reply,
    Request,
    WorkerRemoved,
)
from ltps.link.interfaces import Address, ChunkBatch, Message, NodeContext, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Layout


class RelayNode:
    def __init__(self, node_context: NodeContext, address: Address) -> None:
        self._node_context = node_context
        self._address = address
        self.outcome: Outcome | None = None
        self._identity: Peer | None = None
        self._connected_workers: set[PeerId] = set()
        self._removed_workers: set[PeerId] = set()
        """Those that left `_connected_workers` by an eviction, and whose processes still run."""
        self._workers: dict[PeerId, Peer] = {}
        """Those of `_connected_workers` that belong to the generation."""
        self._members: set[PeerId] = set()
        """The workers in the assignment that arrived last."""
        self._held_requests: list[tuple[PeerId, Establish]] = []
        self._confirmed_workers: set[PeerId] = set()
        """The initial workers, and those whose `Establish` the servers have answered."""
        self._now = 0.0
        self._initial_workers: frozenset[PeerId] = frozenset()
        self._context: DataContext
        self._aggregator: Aggregator | None = None
        self._partial_batch: PartialBatchRelayed | None = None
        """Once it is set, no step closes, so that no checkpoint of this generation holds it."""
        self._notified_servers: set[PeerId] = set()

    @property
    def workers(self) -> dict[PeerId, Peer]:
        return self._workers

    def get_dense_version(self) -> int | None:
        """Return None outside of a generation."""
        return self._aggregator.dense_version if self._aggregator else None

    def list_servers(self) -> dict[PeerId, Peer]:
        return self._aggregator.upstream.list_servers() if self._aggregator else {}

    def add_worker(self, peer_id: PeerId) -> None:
        """A worker connects before it registers, and so before any assignment names it."""
        self._connected_workers.add(peer_id)

    def remove_worker(self, peer_id: PeerId) -> None:
        """Handle a worker's exit. It counts as absent until the coordinator has removed it.

        Otherwise steps would exceed the loss limit, before its partition has another reader.
        """
        self._connected_workers.discard(peer_id)
        self._removed_workers.discard(peer_id)
        if peer_id in self._workers:
            self._exit_without_workers(self._connected_workers, is_eviction=False)
            self._remove_evicted_workers()

    def _remove_evicted_workers(self) -> None:
        """An assignment can show a removal before any server has answered the subscription."""
        for peer_id in sorted(self._workers.keys() - self._connected_workers - self._members):
            self._remove_member(peer_id)

    def _record_exit(self, peer_id: PeerId) -> None:
        """A server has confirmed that steps may go on without the worker."""
        if peer_id in self._workers and self._aggregator and self._aggregator.service:
            self._context.exited_workers[peer_id] = self._workers[peer_id].name
            self._aggregator.service.receiver.rule.has_changed = True

    def _remove_member(self, peer_id: PeerId) -> None:
        self._removed_workers |= self._connected_workers & {peer_id}
        self._connected_workers.discard(peer_id)
        if self._workers.pop(peer_id, None) and self._aggregator:
            self._context.exited_workers.pop(peer_id, None)
            self._announce_workers(self._aggregator)
            self._exit_without_workers(self._connected_workers)

    def _exit_without_workers(self, worker_ids: set[PeerId], is_eviction: bool = True) -> None:
        service = self._aggregator and self._aggregator.service
        senders = service.receiver.senders if service else {}
        version = self._aggregator.upstream.dense.get_oldest_version() if self._aggregator else 0
        # The servers may not know of a joining worker yet, and then an eviction fences this
        # process. Otherwise, one that has finished without a step may still read the final rows.
        if not any(
            key in self._confirmed_workers
            or (not is_eviction and senders[key].stop_step <= version)
            for key in senders.keys() & worker_ids
        ):
            self._close_aggregator("shutdown")
            self.outcome = Outcome(ExitCode.EVICTED, "its workers have exited")

    def _announce_workers(self, aggregator: Aggregator) -> None:
        workers = self._workers
        aggregator.upstream.announce_workers(list(workers))
        if self._held_requests:
            aggregator.upstream.establish_connections()
        aggregator.set_clients(list(workers.values()), workers.keys() - self._initial_workers)
        while self._context.deliveries:
            worker_id, delivery = self._context.deliveries.popitem()
            if delivery.has_partial_batch:  # This is the only next hop of that worker.
                self._partial_batch = PartialBatchRelayed(0, worker_id, delivery)

    def _close_aggregator(self, reason: DiscardReason) -> None:
        if self._aggregator:
            if (service := self._aggregator.service) and service.receiver.has_accepted_messages:
                service.receiver.close_later_stages(self._now)
                service.receiver.close_without_senders(self._now)  # Logs their receipts.
            self._aggregator.close_account(reason, self._now)
        self._aggregator, self._workers, self._held_requests = None, {}, []
        self._partial_batch, self._notified_servers = None, set()

    def _handle_assignment(self, source: PeerId, message: RelayAssignment, now: float) -> None:
        assignment = message.assignment
        if self._aggregator and assignment.generation < self._context.generation:
            return
        self._members = {worker.peer_id for worker in assignment.workers}
        if self._aggregator and assignment.generation > self._context.generation:
            if self._workers.keys() - self._members:  # Servers fence a relay that lost all workers.
                self._exit_without_workers(self._connected_workers & self._members)
            self._close_aggregator("rollback")
            # A leader that has not learned of an eviction admits the same process again.
            self._connected_workers |= self._removed_workers & self._members
            self._removed_workers -= self._members
        self._remove_evicted_workers()
        if self.outcome:
            return
        worker_count = len(self._workers)
        for worker in assignment.workers:
            if worker.peer_id in self._connected_workers:
                self._workers[worker.peer_id] = worker
        aggregator = self._aggregator = self._aggregator or self._start_generation(source, message)
        if len(self._workers) > worker_count:
            self._context.assignment = msgspec.structs.replace(
                self._context.assignment, fence_steps=assignment.fence_steps
            )
            self._announce_workers(aggregator)
        if assignment.epoch > self._context.assignment.epoch:
            self._context.set_assignment(assignment)
            for server_id, bundle in self._context.take_held_bundles():
                self.handle_message(server_id, bundle, now)
            aggregator.upstream.replace_lost_servers()
            aggregator.send_pending_private_message()  # An aggregator that retires waits for it.

    def _start_generation(self, source: PeerId, message: RelayAssignment) -> Aggregator:
        node_context, assignment = self._node_context, message.assignment
        if self._identity is None:
            index = min(worker.index for worker in self._workers.values())
            peer_id = node_context.network.peer_id
            self._identity = Peer(peer_id, self._address, "relay", index, node_context.site)
            node_context.network.set_identity(self._identity)
            node_context.events.set_node_name(self._identity.name)
        layout = Layout.from_config(message.model, node_context.config)
        self._context = context = DataContext(node_context, self._identity, assignment, layout)
        self._initial_workers = assignment.initial_workers
        self._confirmed_workers = set(assignment.initial_workers)
        first_step = assignment.first_step if source in assignment.initial_workers else None
        upstream = Upstream(
            context, list(range(layout.shard_count)), first_step, list(self._workers)
        )
        return Aggregator(context, ALL_SHARDS, upstream)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, RelayAssignment):
            if source in self._connected_workers and not self.outcome:
                self._handle_assignment(source, message, now)
            return
        for item in self._context.open_bundle(source, message) if self._aggregator else ():
            if isinstance(item, WorkerRemoved) and item.is_evicted:
                self._remove_member(item.peer_id)
            elif isinstance(item, WorkerRemoved):
                self._record_exit(item.peer_id)
            elif isinstance(item, Reply) and self._aggregator:
                self._aggregator.handle_reply(source, item, now)
            elif isinstance(item, Establish) and self._aggregator:
                self._held_requests.append((source, item))
                self._aggregator.upstream.establish_connections()
            elif isinstance(item, Request) and self._aggregator:
                self._aggregator.handle_request(source, item, now)
        while self._held_requests and self._aggregator and self._aggregator.upstream.is_established:
            worker_id, request = self._held_requests.pop()
            self._confirmed_workers.add(worker_id)
            self._aggregator.handle_request(worker_id, request, now)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        if self._aggregator:
            for key, run in self._context.split_runs(chunks):
                if key.kind != ChunkKind.MESSAGE:
                    self._aggregator.handle_chunks(source, key, run, now)
                elif isinstance(item := self._context.assemble_message(source, key, run), Reply):
                    self._aggregator.handle_reply(source, item, now)
                elif item:
                    self._aggregator.handle_request(source, item, now)

    def poll(self, now: float) -> float:
        self._now = now
        if self._aggregator is None:
            return math.inf
        if self._partial_batch:  # A next hop may exit after a drain, so each new one is told too.
            for server_id in self._aggregator.upstream.list_servers():
                if server_id not in self._notified_servers:
                    self._notified_servers.add(server_id)
                    self._context.outbox.add_message(server_id, self._partial_batch)
            self._context.outbox.send_pending()
            return math.inf
        try:
            timer = self._aggregator.poll(now)
        except HyperparameterMismatchError as error:
            self._close_aggregator("shutdown")
            self.outcome = Outcome(ExitCode.FAILED, str(error))
            return math.inf
        self._context.outbox.send_pending()
        return timer
