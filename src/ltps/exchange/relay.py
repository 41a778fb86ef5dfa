"""The Node of a relay process: the forwarder of the workers of one host.

A relay is not a member of the job. It gets assignments from its workers, and servers accept it for
as long as one of its workers is a member. It exits with the last of them.
"""

import math

from ltps.exchange.assignment import ExitCode, Outcome
from ltps.exchange.context import Context
from ltps.exchange.hop.forwarder import Forwarder
from ltps.exchange.hop.inbox import HyperparameterMismatchError
from ltps.exchange.wire import payloads
from ltps.exchange.wire.messages import AssignmentRelayed, ClientState, HopState
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Address, Message, NodeContext, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Layout

ALL_SHARDS = -1


class RelayNode:
    def __init__(self, node_context: NodeContext, address: Address) -> None:
        self._node_context = node_context
        self._address = address
        self.outcome: Outcome | None = None
        self._identity: Peer | None = None
        self._connected_ids: set[PeerId] = set()
        self.workers: dict[PeerId, Peer] = {}
        """The connected ones that belong to the generation."""
        self._evicted_ids: set[PeerId] = set()
        self._context: Context
        self._forwarder: Forwarder | None = None

    def get_dense_version(self) -> int | None:
        """Return None outside of a generation."""
        return self._forwarder.upstream.dense_version if self._forwarder else None

    def list_servers(self) -> dict[PeerId, Peer]:
        peers = self._forwarder.upstream.list_peers() if self._forwarder else []
        return {peer.peer_id: peer for peer in peers}

    def add_worker(self, peer_id: PeerId) -> None:
        """A worker connects before it registers, and so before any assignment names it."""
        self._connected_ids.add(peer_id)

    def remove_worker(self, peer_id: PeerId) -> None:
        """Handle a worker's exit. It counts as late until the coordinator has removed it.

        Otherwise steps would exceed the loss limit, before its partition has another reader.
        """
        self._connected_ids.discard(peer_id)
        if self._forwarder and peer_id in self.workers:
            if peer_id not in self._list_admitted_ids(self._forwarder):
                self._evict_workers(self._forwarder, {peer_id})  # Servers may not know of it.
            self._exit_without_workers(self._connected_ids)

    def _list_admitted_ids(self, forwarder: Forwarder) -> set[PeerId]:
        """Return the workers that every server knows to be behind this relay.

        A successor that has exited must hold its step too, since its source may have stopped.
        """
        members = forwarder.roster.iterate_members()
        return {
            item.peer_id for item in members if (item.first_step, item.min_step) != (None, None)
        }

    def _evict_workers(self, forwarder: Forwarder, peer_ids: set[PeerId]) -> None:
        self._evicted_ids |= peer_ids
        self.workers = {key: item for key, item in self.workers.items() if key not in peer_ids}
        forwarder.set_workers(list(self.workers.values()), peer_ids)
        forwarder.deliveries.clear()  # Servers read them from the members.

    def _exit_without_workers(self, live_ids: set[PeerId]) -> None:
        """Servers fence a relay when its last worker that they know of is evicted."""
        forwarder = self._forwarder
        if forwarder and not self._list_admitted_ids(forwarder) & live_ids & self.workers.keys():
            self._close_forwarder("shutdown")
            self.outcome = Outcome(ExitCode.EVICTED, "its workers have exited")

    def _close_forwarder(self, reason: DiscardReason) -> None:
        if self._forwarder:
            self._forwarder.close_account(reason)
        self._forwarder, self.workers, self._evicted_ids = None, {}, set()

    def _handle_assignment(self, message: AssignmentRelayed) -> None:
        assignment = message.assignment
        if self._forwarder and assignment.generation < self._context.generation:
            return
        if self._forwarder and assignment.generation > self._context.generation:
            member_ids = {worker.peer_id for worker in assignment.workers}
            if self._evicted_ids or self.workers.keys() - member_ids:
                self._exit_without_workers(self._connected_ids & member_ids)
            self._close_forwarder("rollback")
        if self.outcome:
            return
        new_ids = self._connected_ids - self._evicted_ids - self.workers.keys()
        workers = [worker for worker in assignment.workers if worker.peer_id in new_ids]
        if workers:
            self.workers |= {worker.peer_id: worker for worker in workers}
            forwarder = self._forwarder = self._forwarder or self._start_generation(message)
            forwarder.set_workers(list(self.workers.values()), set())
        if self._forwarder:
            self._forwarder.follow_routings(assignment.routings)

    def _start_generation(self, message: AssignmentRelayed) -> Forwarder:
        node_context, assignment = self._node_context, message.assignment
        peer_id = node_context.network.peer_id
        if self._identity is None:
            index = min(worker.index for worker in self.workers.values())
            self._identity = Peer(peer_id, self._address, "relay", index, node_context.site)
            node_context.network.set_identity(self._identity)
            node_context.events.set_node_name(self._identity.name)
        # A worker that has exited already is due until its eviction, like any other.
        self.workers |= {
            item.peer_id: item for item in assignment.workers if item.relay_id == peer_id
        }
        layout = Layout.from_config(message.model, node_context.config)
        self._context = Context(node_context, self._identity, assignment, layout)
        forwarder = Forwarder(self._context, ALL_SHARDS)
        initial_ids = assignment.initial_workers & self.workers.keys()
        forwarder.add_initial_workers([self.workers[key] for key in initial_ids])
        return forwarder

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        forwarder = self._forwarder
        if isinstance(message, AssignmentRelayed):
            if source in self._connected_ids and not self.outcome:
                self._handle_assignment(message)
        elif (
            not isinstance(message, ClientState | HopState)
            or forwarder is None
            or message.generation != self._context.generation
        ):
            return
        elif isinstance(message, ClientState):
            forwarder.handle_client_state(message)
        else:
            forwarder.handle_hop_state(source, message)
            if evicted_ids := set(message.evicted_ids) - self._evicted_ids:
                self._evict_workers(forwarder, evicted_ids)
                self._exit_without_workers(self._connected_ids)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if self._forwarder and self._context.read_level(tag) is not None:
            header, values = payloads.read_payload(payload)
            self._forwarder.handle_payload(source, tag, header, values, payload, counts, now)

    def poll(self, now: float) -> float:
        try:
            return self._forwarder.poll(now) if self._forwarder else math.inf
        except HyperparameterMismatchError as error:
            self._close_forwarder("shutdown")
            self.outcome = Outcome(ExitCode.FAILED, str(error))
            return math.inf
