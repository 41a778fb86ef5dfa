"""What all parts of the exchange in one process share during one generation."""

import copy
import itertools
import math
from collections import deque

import msgspec
import numpy as np

from ltps.exchange.assignment import Assignment
from ltps.exchange.compact.row_encoding import EncodedRows
from ltps.exchange.homes.directory import Directory
from ltps.exchange.plans.plan import DeferredRows, Plan, Rows
from ltps.exchange.routing import Routing
from ltps.exchange.topology import Topology
from ltps.exchange.wire import payloads
from ltps.exchange.wire.payloads import FIRST_TILE, PRIVATE, SHARED, GradientHeader, Header, Level
from ltps.link.flows import PRIORITY_COUNT, Payload
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId
from ltps.link.protocol.wire import PACKET_OVERHEAD
from ltps.tensors.layout import Ids, Layout, Values

Content = tuple[Rows, Ids] | EncodedRows | None
"""The values of a payload: their source and positions, or their encoding."""

URGENT_PRIORITY = 0
FINAL_REPLY_PRIORITY = 2
PREFETCH_PRIORITY, PRIVATE_PRIORITY, EARLY_REPLY_PRIORITY = range(
    PRIORITY_COUNT - 3, PRIORITY_COUNT
)

# A tag has a serial number, or the step and the bucket of a first gradient message.
_BUCKET_BITS, _SERIAL_BITS = 20, 40
_FIRST_MESSAGE_FLAG, _LEVEL_SHIFT, _ROUTING_SHIFT, _GENERATION_SHIFT = 1 << _SERIAL_BITS, 41, 42, 46
_ROUTING_MASK, _GENERATION_MASK = (1 << 4) - 1, (1 << 17) - 1


def get_gradient_priority(bucket: int, is_urgent: bool) -> int:
    """Tiles leave in the order of the forward pass, each one's values before the next gradient."""
    if bucket == SHARED or (bucket == PRIVATE and is_urgent):
        return 1
    return PRIVATE_PRIORITY if bucket == PRIVATE else get_tile_priority(bucket) - 1


def get_tile_priority(bucket: int) -> int:
    return min(FINAL_REPLY_PRIORITY + 2 + 2 * (bucket - FIRST_TILE), PREFETCH_PRIORITY - 16)


class Context:
    """That of a worker or relay spans the generation. `derive_context` limits one to a routing."""

    def __init__(
        self, node_context: NodeContext, identity: Peer, assignment: Assignment, layout: Layout
    ) -> None:
        if node_context.flows is None:
            raise RuntimeError(f"{identity.name} has no transport for the bucket exchange")
        self.config = node_context.config
        self.network = node_context.network
        self.flows = node_context.flows
        self.events = node_context.events
        self.relay = node_context.relay
        self.identity = identity
        self.assignment = assignment
        self.layout = layout
        self.routing = assignment.routings[0]
        self.routing_number = 0
        """In tags and states. It stays 0 between a relay and its workers."""
        self.topology = Topology(self.config, layout, self.routing)
        self.generation = assignment.generation
        self.first_step = assignment.first_step
        self.stop_step: float = math.inf
        """Of the routing, once the next one is known."""
        self.directory = self._create_directory()
        self.flows.set_mtu(assignment.chunk_size + PACKET_OVERHEAD)
        self.is_compact = self.config.transport.encoding == "compact"
        self.step_s = math.inf
        """The duration of a recent step."""
        self.local_items: deque[tuple[int, Payload] | Message] = deque()
        """What a server's aggregator and its owner have sent to each other."""
        self.local_loss_fraction = 0.0
        """Of the messages that the aggregator has summed most recently, for its owner's log."""
        self._serial_numbers = itertools.count()
        self._tag_prefix = (self.generation & _GENERATION_MASK) << _GENERATION_SHIFT

    def _create_directory(self, previous: Directory | None = None) -> Directory:
        peer_id, sync = self.identity.peer_id, self.config.sync
        return Directory(self.topology, peer_id, self.first_step, sync, previous)

    def derive_context(self, routing: Routing, previous: "Context | None" = None) -> "Context":
        """`previous` is a server's context of the routing before `routing`."""
        context = copy.copy(self)
        context.routing, context.routing_number = routing, routing.number
        context.first_step, context.stop_step = routing.first_step, math.inf
        if routing is not self.routing:
            context.topology = Topology(self.config, self.layout, routing)
        context.directory = context._create_directory(previous.directory if previous else None)
        context._tag_prefix = (self.generation & _GENERATION_MASK) << _GENERATION_SHIFT
        context._tag_prefix |= (routing.number & _ROUTING_MASK) << _ROUTING_SHIFT
        return context

    @property
    def scope(self) -> tuple[int, int]:
        """The first fields of a `RoutingMessage`."""
        return self.generation, self.routing_number

    def has_routing_of(self, tag: int, offset: int = 0) -> bool:
        """Return whether `tag` belongs to the routing `offset` numbers after this context's."""
        return not ((tag >> _ROUTING_SHIFT) - self.routing_number - offset) & _ROUTING_MASK

    def add_peer(self, peer: Peer) -> None:
        if peer.peer_id != self.identity.peer_id:
            self.network.add_peer(peer)
            self.flows.accept_payloads(peer.peer_id)

    def remove_peer(self, peer_id: PeerId) -> None:
        self.network.remove_peer(peer_id)

    def send_message(self, peer_id: PeerId, message: Message) -> None:
        if peer_id == self.identity.peer_id:
            self.local_items.append(message)
        else:
            self.network.send_message(peer_id, message)

    def count_chunks(self, payload: Payload) -> int:
        """The logs count in this unit, on which both ends of a connection agree."""
        return -(-len(payload) // self.assignment.chunk_size)

    def read_level(self, tag: int) -> Level | None:
        """Return None for a payload of another generation."""
        is_current = tag >> _GENERATION_SHIFT == self.generation & _GENERATION_MASK
        return Level(tag >> _LEVEL_SHIFT & 1) if is_current else None

    def get_gradient_tag(self, level: Level, step: int, bucket: int) -> int:
        """Return the tag of a sender's first message for a bucket."""
        serial_number = (step << _BUCKET_BITS | bucket) & _FIRST_MESSAGE_FLAG - 1
        return self._tag_prefix | level << _LEVEL_SHIFT | _FIRST_MESSAGE_FLAG | serial_number

    def create_outgoing_rows(self, plan: Plan) -> Rows:
        """Return rows that will only be copied to payloads, or else be rounded."""
        return Rows(plan) if self.is_compact else DeferredRows(plan)

    def allocate_payload(
        self, peer_id: PeerId, header: Header, value_size: int
    ) -> tuple[Payload, Values]:
        """Return a payload with `header`, and its `value_size` bytes of uninitialized values."""
        data = payloads.encode_header(header)
        size = payloads.get_values_offset(len(data)) + value_size
        if peer_id == self.identity.peer_id:
            payload = np.empty(size, np.uint8)
        else:
            payload = self.flows.allocate_payload(peer_id, size)
        return payload, payloads.write_header(payload, data)

    def build_payload(self, peer_id: PeerId, header: Header, content: Content = None) -> Payload:
        if isinstance(content, EncodedRows):
            header = msgspec.structs.replace(header, encodings=content.encodings)
            payload, values = self.allocate_payload(peer_id, header, len(content.data))
            values.view(np.uint8)[:] = content.data
            return payload
        size = 4 * content[0].plan.count_values(content[1]) if content else 0
        payload, values = self.allocate_payload(peer_id, header, size)
        if content:
            content[0].gather_rows(content[1], values)
        return payload

    def send_payload(
        self, peer_id: PeerId, level: Level, header: Header, payload: Payload, priority: int
    ) -> None:
        if isinstance(header, GradientHeader) and not header.provenance.number:
            tag = self.get_gradient_tag(level, header.step, header.bucket)
        else:
            tag = self._tag_prefix | level << _LEVEL_SHIFT | next(self._serial_numbers)
        if peer_id == self.identity.peer_id:
            self.local_items.append((tag, payload))
        else:
            self.flows.send_payload(peer_id, tag, payload, priority)
