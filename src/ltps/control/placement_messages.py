"""The messages that move work between servers. See docs/control-protocol.md."""

from typing import Literal

import msgspec

from ltps.control.messages import Exclusion
from ltps.exchange.assignment import WorkerState
from ltps.exchange.owner.history import OwnerHistory
from ltps.link.interfaces import Message, Peer


class Handover(msgspec.Struct, frozen=True, array_like=True):
    """One attempt to move a shard. Only the leader of `term` commits it."""

    term: int
    generation: int
    number: int
    """Of the placement change, which may move several shards."""
    shard: int
    source: Peer
    target: Peer


class StartHandover(Message, frozen=True):
    """Goes to the target, and to the source once the target has accepted."""

    handover: Handover


class HandoverReport(Message, frozen=True):
    handover: Handover
    phase: Literal["accepted", "caught_up", "failed"]
    error: str = ""


class HoldSteps(Message, frozen=True):
    """Asks an owner for the earliest first step of the next routing, once all copies caught up."""

    generation: int
    number: int


class StepsHeld(Message, frozen=True):
    """Valid until the change is committed or cancelled, or a later leader sends an assignment."""

    generation: int
    number: int
    first_step: int


class CancelChange(Message, frozen=True):
    """Ends the handovers and the hold of a placement change that is not committed."""

    generation: int


class RoutingStarted(Message, frozen=True):
    """The sender's owner has published the first version of a routing."""

    generation: int
    routing_number: int


class FinalState(msgspec.Struct, frozen=True, array_like=True):
    """What belongs to a shard besides its parameters and optimizer state."""

    history: OwnerHistory
    worker_states: bytes | None
    """Of shard 0: a table of indexes into the earlier `HandoverData.worker_states`."""


class HandoverData(Message, frozen=True):
    """A piece of one round: the whole shard first, then what changed meanwhile."""

    handover: Handover
    data: bytes
    is_round_end: bool = False
    final_state: FinalState | None = None
    """Ends the last round."""
    worker_states: list[WorkerState] = msgspec.field(default_factory=list)
    index: int = 0
    """A piece can overtake those of a lower priority."""
    is_urgent: bool = False
    """Whether a step may soon wait for the round, so that it must not wait for the disk."""


class HandoverDataAcknowledged(Message, frozen=True):
    handover: Handover


class ExcludeServer(Message, frozen=True):
    """The server reports `exclusion` to later leaders."""

    exclusion: Exclusion


class DrainRequested(Message, frozen=True):
    node: str
    """A server's name, a host id or an IP address."""


class DepartureRequested(Message, frozen=True):
    """From a launcher that leaves the job, through the coordinator, to its host's workers."""


class DrainEnded(Message, frozen=True):
    servers: list[str]
    error: str | None
