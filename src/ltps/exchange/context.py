"""What all exchange components of one process share during one generation."""

import itertools
from collections.abc import Iterator

import msgspec

from ltps.exchange.assignment import Assignment, compute_routes
from ltps.exchange.push.carry_log import CarryLog
from ltps.exchange.wire.chunked_messages import MessageAssembler
from ltps.exchange.wire.chunks import MessageKey, split_runs
from ltps.exchange.wire.messages import (
    AnyMessage,
    Bundle,
    Delivery,
    RelayAssignment,
    RowReply,
    RowRequest,
    RowUses,
)
from ltps.exchange.wire.outbox import Outbox
from ltps.exchange.wire.stripes import Stripes
from ltps.link.interfaces import ChunkBatch, Message, NodeContext, Peer, PeerId, Priority
from ltps.logs.exchange_events import PlacementAwaited
from ltps.tensors.layout import Layout

_DECODER = msgspec.msgpack.Decoder(RowRequest | RowUses | RowReply)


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
        self.is_exact = config.transport.encoding == "fp32"
        self.row_threshold = config.sync.current_row_threshold if config.sync.staleness_bound else 0
        self.request_ids = itertools.count()
        self.fence_steps: dict[int, int] = {}
        """By worker index: follows the last step that a removed worker may have delivered here."""
        self.deliveries: dict[PeerId, Delivery] = {}
        """Of the evicted workers, until the owner of this context has reported them."""
        self.exited_workers: dict[PeerId, str] = {}
        """The names of the members that can deliver nothing more, and so count as absent."""
        self.stale_relay_ids: set[PeerId] = set()
        """Relays that still name an evicted worker. A new version would let it train on."""
        self.outbox = Outbox(
            self.network, self.generation, self.chunk_size, config.transport.error_correction
        )
        self.outbox.epoch = assignment.epoch
        self.assignment = assignment
        self._assembler = MessageAssembler(self.chunk_size)
        self._held_bundles: list[tuple[PeerId, Bundle]] = []
        self.set_assignment(assignment)

    def set_assignment(self, assignment: Assignment) -> None:
        previous, self.assignment = self.assignment, assignment
        for epoch in sorted({bundle.epoch for _, bundle in self._held_bundles}):
            if epoch <= assignment.epoch:
                self.events.emit(PlacementAwaited(self.generation, epoch))
        # Receivers need not hold bundles for a server that has only joined.
        if (assignment.shard_servers, assignment.routes) != (
            previous.shard_servers,
            previous.routes,
        ):
            self.outbox.epoch = assignment.epoch
        if self.relay:
            message = RelayAssignment(assignment, self.layout.model)
            self.network.send_message(self.relay.peer_id, message, Priority.PARAMETERS)
        self.server_ids = {server.peer_id for server in assignment.servers}
        self.routes = assignment.routes or {}
        if assignment.routes is None and self.config.sync.aggregation:
            self.routes = compute_routes(assignment.shard_servers, assignment.spare_servers)

    def record_delivery(self, worker_id: PeerId, delivery: Delivery) -> None:
        self.deliveries[worker_id] = delivery.merge_hops(self.deliveries.get(worker_id))

    def get_route(self, site: str, shard: int) -> Peer:
        """Return the server that the workers of `site` use for `shard`."""
        return self.routes.get(site, self.assignment.shard_servers)[shard]

    def get_next_hop(self, shard: int) -> Peer:
        if self.identity.role == "server":
            return self.assignment.shard_servers[shard]
        return self.relay or self.get_route(self.identity.site, shard)

    def split_runs(self, chunks: ChunkBatch) -> Iterator[tuple[MessageKey, ChunkBatch]]:
        return split_runs(chunks, self.stripes, self.generation)

    def assemble_message(
        self, source: PeerId, key: MessageKey, chunks: ChunkBatch
    ) -> RowRequest | RowUses | RowReply | None:
        """Return the message that `chunks` of the kind MESSAGE complete, if any."""
        data = self._assembler.add_chunks(source, key.message_id, chunks)
        return None if data is None else _DECODER.decode(data.data)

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
