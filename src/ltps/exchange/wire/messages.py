"""The reliable messages of a connection. Each has its sender's whole state."""

import msgspec

from ltps.exchange.assignment import Assignment, Delivery
from ltps.exchange.wire.payloads import Level
from ltps.link.interfaces import DataPlaneMessage, Message, Peer, PeerId
from ltps.tensors.model import ModelSpec


class Member(msgspec.Struct, frozen=True, array_like=True):
    """A worker process, whose gradients are due from `first_step` and below `stop_step`."""

    peer_id: PeerId
    index: int
    first_step: int | None
    """None while it joins."""
    stop_step: int | None = None
    delivery: Delivery | None = None
    """Set by its first hop once it is evicted."""
    min_step: int | None = None
    """Of the successor in a planned move, which joins while its source is still due."""

    def is_due(self, step: int) -> bool:
        has_begun = self.first_step is not None and self.first_step <= step
        return has_begun and (self.stop_step is None or step < self.stop_step)


class RoutingMessage(DataPlaneMessage, frozen=True):
    routing_number: int


class ClientState(RoutingMessage, frozen=True):
    """Opens a connection. The client sends no payload before it has a `HopState`."""

    level: Level
    client: Peer
    members: list[Member]
    empty_stop_step: int
    """The steps below it may close without a gradient."""
    dense_version: int | None = None
    """Once all members have left, no step waits for the client, so it acknowledges each version."""
    knows_next_routing: bool = False


class JoinOffer(msgspec.Struct, frozen=True, array_like=True):
    first_step: int
    """No hop closes this step until it knows the worker's first step, which is not earlier."""
    first_absent_step: int
    """No earlier process of the worker contributed this or a later step of the generation.

    For a successor, it is the `Member.min_step` that the offer answers.
    """
    is_provisional: bool = False
    """An owner has not started its routing, so the worker may still join the previous one."""

    def merge_hops(self, other: "JoinOffer") -> "JoinOffer":
        return JoinOffer(
            max(self.first_step, other.first_step),
            max(self.first_absent_step, other.first_absent_step),
            self.is_provisional or other.is_provisional,
        )


class HopState(RoutingMessage, frozen=True):
    level: Level
    offers: dict[PeerId, JoinOffer]
    """For the joining members, of this hop and of all above it."""
    settled_step: int
    """Owners have applied all gradients below it. It follows only flushes and members' ends."""
    evicted_ids: list[PeerId]
    """The members of a relay that it must remove."""
    has_ended: bool = False
    """The routing answers no further read. The client may get no assignment that says so."""


class AssignmentRelayed(Message, frozen=True):
    """A worker passes every assignment on to its relay."""

    assignment: Assignment
    model: ModelSpec
