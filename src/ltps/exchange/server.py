"""The owner and the aggregator of one server during one generation."""

import math

from ltps.exchange.assignment import Assignment, Delivery
from ltps.exchange.context import Context
from ltps.exchange.homes.messages import LateRowsForwarded, MovesAnnounced, StepRequested
from ltps.exchange.hop.forwarder import Forwarder
from ltps.exchange.hop.hop import Hop
from ltps.exchange.hop.inbox import HyperparameterMismatchError
from ltps.exchange.owner.owner import Owner, SnapshotCallback
from ltps.exchange.plans.plan import Rows
from ltps.exchange.wire import payloads
from ltps.exchange.wire.messages import ClientState, HopState
from ltps.exchange.wire.payloads import Level, Reply, TileValues
from ltps.flow.interfaces import ChunkCounts, Payload
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.shard_state import ShardState

_NO_LOSS = ChunkCounts(1, 0)


class ServerExchange:
    """A server without shards has no work."""

    def __init__(
        self,
        node_context: NodeContext,
        identity: Peer,
        assignment: Assignment,
        layout: Layout,
        states: dict[int, ShardState],
    ) -> None:
        self._context = context = Context(node_context, identity, assignment, layout)
        self.states = states
        self.failure: str | None = None
        self._worker_ids = assignment.initial_workers
        self._now = 0.0
        self._owner: Owner | None = None
        self._aggregator: Forwarder | None = None
        if states:
            topology = context.topology
            self._sites = topology.list_sites(topology.numbers[identity.peer_id])
            workers = [item for item in assignment.workers if item.peer_id in self._worker_ids]
            self._owner = Owner(context, states, workers)
            self._aggregator = Forwarder(context, min(states))
            self._aggregator.add_initial_workers(
                [item for item in workers if item.site in self._sites]
            )
        self.update_assignment(assignment)

    @property
    def assignment(self) -> Assignment:
        return self._context.assignment

    @property
    def is_idle(self) -> bool:
        return self._owner is None

    def update_assignment(self, assignment: Assignment) -> None:
        """Follow a change of the workers, and fence those that left."""
        context, worker_ids = self._context, frozenset(item.peer_id for item in assignment.workers)
        if assignment.shard_servers != context.assignment.shard_servers:
            raise RuntimeError(f"a shard has moved within generation {context.generation}")
        context.assignment = assignment
        evicted_ids, self._worker_ids = set(self._worker_ids - worker_ids), worker_ids
        if self._aggregator:
            workers = [worker for worker in assignment.workers if worker.site in self._sites]
            self._aggregator.set_workers(workers, evicted_ids)
        for peer_id in sorted(evicted_ids):
            context.remove_peer(peer_id)

    def record_worker_exit(self, peer_id: PeerId) -> None:
        if self._aggregator:
            self._aggregator.remove_exited_worker(peer_id)

    def take_deliveries(self) -> dict[PeerId, Delivery]:
        """Return what the aggregator has accepted of the workers evicted since the last call."""
        if self._aggregator is None:
            return {}
        deliveries, self._aggregator.deliveries = self._aggregator.deliveries, {}
        return deliveries

    def compute_fence_steps(self) -> dict[int, int]:
        return self._aggregator.compute_fence_steps() if self._aggregator else {}

    def get_steps(self) -> dict[int, int]:
        return dict.fromkeys(self.states, self._owner.version) if self._owner else {}

    def get_published_version(self, shard: int) -> int:
        return self._owner.published_version if self._owner else 0

    def get_dense_version(self, shard: int) -> int:
        return self._owner.dense_version if self._owner else 0

    def get_tile_versions(self) -> dict[range, int]:
        return self._owner.get_tile_versions() if self._owner else {}

    def list_kept_rows(self) -> list[tuple[int, Rows]]:
        return list(self._owner.mover.iterate_kept_rows()) if self._owner else []

    def lacks_batches(self, shard: int) -> bool:
        return self._owner is not None and self._owner.lacks_batches

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> bool:
        """Call `on_reached` for each shard once it has version `step`. False if it is past that."""
        if self._owner and self._owner.published_version > step:
            return False
        if self._owner:
            self._owner.request_snapshot(step, on_reached)
        return True

    def renormalize_rows(self, shard: int, segment: int, ids: Ids) -> bool:
        if shard in self.states:
            self.states[shard].renormalize_rows(segment, ids)
        return shard in self.states

    def advance_to(self, step: int) -> None:
        """Let every shard reach version `step` although no worker is left."""
        if self._owner:
            self._owner.request_steps(step)

    def publish_final_values(self) -> None:
        if self._owner and self._context.is_compact:
            self._owner.publish_final_values()

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if self._owner is None or self._aggregator is None:
            return
        if isinstance(message, HopState):
            self._aggregator.handle_hop_state(source, message)
        elif isinstance(message, ClientState):
            hop = self._owner if message.level == Level.OWNER else self._aggregator
            hop.handle_client_state(message)
        elif isinstance(message, MovesAnnounced):
            self._context.directory.add_announcement(source, message)
            self._aggregator.follow_directory()
            self._owner.follow_directory()
        elif isinstance(message, LateRowsForwarded):
            self._owner.handle_late_rows(source, message)
        elif isinstance(message, StepRequested):
            self._owner.request_steps(message.step + 1)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if (level := self._context.read_level(tag)) is not None:
            header, values = payloads.read_payload(payload)
            is_for_owner = level == Level.OWNER and not isinstance(header, Reply | TileValues)
            hop: Hop | None = self._owner if is_for_owner else self._aggregator
            if hop:
                hop.handle_payload(source, header, values, payload, counts, now)

    def poll(self, now: float) -> float:
        self._now = now
        if self._owner is None or self._aggregator is None or self.failure:
            return math.inf
        try:
            self._deliver_local_items(now)
            timer = self._aggregator.poll(now)
            timer = min(timer, self._owner.poll(now, self._aggregator.upstream.dense_version))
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
        if self._owner and self._aggregator:
            self._owner.close(reason, self._now)
            self._aggregator.close_account(reason)
        self._aggregator = None
