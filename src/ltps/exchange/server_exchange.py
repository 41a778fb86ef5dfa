"""The shards and aggregators that one server hosts during one generation."""

import math

from ltps.exchange.aggregator import Aggregator
from ltps.exchange.assignment import Assignment
from ltps.exchange.chunks import ChunkParser
from ltps.exchange.closed_step import HyperparameterMismatchError
from ltps.exchange.context import DataContext
from ltps.exchange.shard import Shard, SnapshotCallback
from ltps.exchange.shard_service import ShardService
from ltps.link.interfaces import (
    ChunkBatch,
    DataPlaneMessage,
    Message,
    NodeContext,
    Peer,
    PeerId,
)
from ltps.logs.exchange_events import DiscardReason
from ltps.tensors.layout import Layout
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
        context = DataContext.from_assignment(node_context, identity, assignment, layout)
        self._context = context
        self.assignment = assignment
        self.states = states
        self._parser = ChunkParser(layout, context.generation)
        self.failure: str | None = None
        self._shards = {shard: Shard(context, shard, state) for shard, state in states.items()}
        self._services: dict[int, ShardService] = dict(self._shards)
        servers = assignment.shard_servers + assignment.spare_servers
        for site in dict.fromkeys(server.site for server in servers):
            for shard, server in enumerate(context.compute_routes(site)):
                if server == assignment.shard_servers[shard]:
                    continue
                if server.peer_id == identity.peer_id:
                    self._services[shard] = Aggregator(context, shard)
                elif shard in self._shards:
                    self._shards[shard].add_clients([server], is_initial=True)
        self._workers: dict[PeerId, Peer] = {}
        initial_workers = assignment.initial_workers
        self._add_workers(
            [peer for peer in assignment.workers if peer.peer_id in initial_workers], True
        )
        self.update_workers(assignment.workers)

    def _add_workers(self, workers: list[Peer], is_initial: bool) -> None:
        self._workers.update((peer.peer_id, peer) for peer in workers)
        for site in dict.fromkeys(peer.site for peer in workers):
            site_workers = [peer for peer in workers if peer.site == site]
            for shard, server in enumerate(self._context.compute_routes(site)):
                if server.peer_id == self._context.identity.peer_id:
                    self._services[shard].add_clients(site_workers, is_initial)

    def update_workers(self, workers: list[Peer]) -> None:
        """Fence the incarnations that are not in `workers`, and admit the new ones."""
        live_ids = {peer.peer_id for peer in workers}
        for peer_id in [peer_id for peer_id in self._workers if peer_id not in live_ids]:
            del self._workers[peer_id]
            for service in self._services.values():
                service.remove_client(peer_id)
            self._context.network.remove_peer(peer_id)
        self._add_workers([peer for peer in workers if peer.peer_id not in self._workers], False)

    def get_steps(self) -> dict[int, int]:
        return {index: shard.get_version() for index, shard in self._shards.items()}

    def request_snapshot(self, step: int, on_reached: SnapshotCallback) -> bool:
        """Call `on_reached` as each shard reaches `step`. Return False if one is past it."""
        if any(version > step for version in self.get_steps().values()):
            return False
        self._context.carry_log.add_checkpoint(step)
        for shard in self._shards.values():
            shard.request_snapshot(step, on_reached)
        for service in self._services.values():
            if isinstance(service, Aggregator):
                service.checkpoint_step = step
        return True

    def advance_to(self, step: int) -> None:
        """Let every shard reach version `step` although no worker is left."""
        for shard in self._shards.values():
            shard.receiver.allow_empty_steps(step)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if (
            isinstance(message, DataPlaneMessage)
            and message.generation == self._context.generation
            and (service := self._services.get(message.shard))
        ):
            service.handle_message(source, message, now)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        for key, run in self._parser.split_runs(chunks):
            if service := self._services.get(key.shard):
                service.handle_chunks(source, key, run, now)

    def poll(self, now: float) -> float:
        """Do at most one long task, because the pacer sends nothing during this call."""
        timer = math.inf
        try:
            for shard, service in self._services.items() if self.failure is None else ():
                timer = min(timer, service.poll(now))
                if timer <= now:
                    self._services[shard] = self._services.pop(shard)  # Round-robin.
                    return now
        except HyperparameterMismatchError as error:
            self.failure = str(error)
        return timer

    def close(self, reason: DiscardReason) -> None:
        for service in self._services.values():
            service.close(reason)
        self._services = {}
