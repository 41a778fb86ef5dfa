"""The messages that move work between servers. See docs/control-protocol.md."""

from typing import Literal

import msgspec

from ltps.control.messages import Exclusion
from ltps.exchange.assignment import WorkerState
from ltps.link.interfaces import Message, Peer


class Handover(msgspec.Struct, frozen=True, array_like=True):
    """One attempt to move a shard. Only the leader of `term` commits it."""

    term: int
    generation: int
    number: int
    shard: int
    source: Peer
    target: Peer
    is_urgent: bool
    """Whether every step waits for the source."""


class StartHandover(Message, frozen=True):
    """Goes to the target, and to the source once the target has accepted."""

    handover: Handover


class CancelHandover(Message, frozen=True):
    handover: Handover


class HandoverReport(Message, frozen=True):
    handover: Handover
    phase: Literal["accepted", "staged", "failed"]
    error: str = ""


class FrozenState(msgspec.Struct, frozen=True, array_like=True):
    """What belongs to a shard besides its parameters and optimizer state."""

    step: int
    worker_states: bytes | None
    """Of shard 0: a table of indexes into the earlier `HandoverData.worker_states`."""


class HandoverData(Message, frozen=True):
    """A piece of one round: the whole shard first, then what changed meanwhile."""

    handover: Handover
    data: bytes
    is_round_end: bool = False
    frozen_state: FrozenState | None = None
    """Ends the last round."""
    replay_checksum: int | None = None
    """Ends a round that is an update log instead of rows: the checksum of the rows it changes."""
    worker_states: list[WorkerState] = msgspec.field(default_factory=list)
    exchange_state: bytes = b""
    """A range of the `FrozenShard`, which grows with the dense parameters. In the last round."""


class HandoverDataAcknowledged(Message, frozen=True):
    handover: Handover
    has_diverged: bool = False
    """Whether replaying the round gave the target other rows than the source's."""


class ExcludeServer(Message, frozen=True):
    """The server reports `exclusion` to later leaders."""

    exclusion: Exclusion


class DrainRequested(Message, frozen=True):
    node: str
    """A server's name, a host id or an IP address."""


class DrainEnded(Message, frozen=True):
    servers: list[str]
    error: str | None
