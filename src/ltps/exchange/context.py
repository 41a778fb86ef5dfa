"""What all exchange components of one process share during one generation."""

import itertools
from collections.abc import Iterator

from ltps.exchange.assignment import Assignment, compute_routes
from ltps.exchange.carry_log import CarryLog
from ltps.exchange.chunks import ALL_SHARDS, MessageKey, split_runs
from ltps.exchange.encodings import Encodings, select_encodings, select_relay_encodings
from ltps.exchange.messages import AnyMessage, Bundle, RelayAssignment
from ltps.exchange.outbox import Outbox
from ltps.exchange.stripes import Stripes
from ltps.link.interfaces import ChunkBatch, Message, NodeContext, Peer, PeerId, Priority
from ltps.tensors.layout import Layout


class DataContext:
    def __init__(
        self,
        node_context: NodeContext,
        identity: Peer,
        assignment: Assignment,
        layout: Layout,
    ) -> None:
        self.config = config = node_context.config
        self.network = node_context.network
        self.events = node_context.events
        self.identity = identity
        self.relay = node_context.relay
        self.layout = layout
        self.stripes = Stripes(layout)
        self.generation = assignment.generation
        self.first_step = assignment.first_step
        self.chunk_size = assignment.chunk_size
        self.carry_log = CarryLog()
        self.row_set_ids = itertools.count()
        self.outbox = Outbox(self.network, self.generation, config.transport.error_correction)
        self._encodings = [select_encodings(config.transport, flag) for flag in (False, True)]
        self._relay_encodings = select_relay_encodings(config.transport)
        self._held_bundles: list[tuple[PeerId, Bundle]] = []
        self.set_assignment(assignment)

    def set_assignment(self, assignment: Assignment) -> None:
        self.assignment = assignment
        self.outbox.epoch = assignment.epoch
        if self.relay:
            message = RelayAssignment(assignment, self.layout.model)
            self.network.send_message(self.relay.peer_id, message, Priority.PARAMETERS)
        self.server_ids = {server.peer_id for server in assignment.servers}
        self.routes = assignment.routes or {}
        if assignment.routes is None and self.config.sync.aggregation:
            self.routes = compute_routes(assignment.shard_servers, assignment.spare_servers)

    def get_route(self, site: str, shard: int) -> Peer:
        """Return the server that the workers of `site` use for `shard`."""
        return self.routes.get(site, self.assignment.shard_servers)[shard]

    def get_next_hop(self, shard: int) -> Peer:
        if self.identity.role == "server":
            return self.assignment.shard_servers[shard]
        return self.relay or self.get_route(self.identity.site, shard)

    def get_encodings(self, shard: int, site: str | None) -> Encodings:
        """Return the encodings between `shard` and the clients in `site`; None is every site.

        They also hold on the hop to an aggregator, which would round more precise values anyway.
        """
        if shard == ALL_SHARDS:
            return self._relay_encodings
        if site is None:
            return self._encodings[len(self.config.cluster.sites) > 1]
        return self._encodings[site != self.assignment.shard_servers[shard].site]

    def split_runs(self, chunks: ChunkBatch) -> Iterator[tuple[MessageKey, ChunkBatch]]:
        return split_runs(chunks, self.stripes, self.generation)

    def open_bundle(self, source: PeerId, bundle: Message) -> list[AnyMessage]:
        """Return the messages in `bundle`, or hold it for `take_held_bundles` if it is early."""
        if not isinstance(bundle, Bundle) or bundle.generation != self.generation:
            return []
        if bundle.epoch > self.assignment.epoch and self.relay is None:
            self._held_bundles.append((source, bundle))
            return []
        return bundle.messages

    def take_held_bundles(self) -> list[tuple[PeerId, Bundle]]:
        bundles, self._held_bundles = self._held_bundles, []
        return bundles

    def log_carried_blocks(self) -> None:
        self.carry_log.emit_counts(self.events, self.generation)
