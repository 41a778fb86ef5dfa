"""The boundary between node logic and whatever runs it: real sockets or the simulator.

All methods are called on one thread. `now` is a monotonic time in seconds.
"""

import enum
import mmap
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Literal, Protocol, TypeVar

import msgspec

from ltps.config.schema import JobConfig
from ltps.link.flows import Flows
from ltps.logs.base import EventSink

T = TypeVar("T")
Role = Literal["coordinator", "server", "worker", "relay", "launcher"]
Address = tuple[str, int]
PeerId = bytes
"""An incarnation: 128 random bits that identify one process for its lifetime."""


BLOCKED_PATH_ADVICE = "check for NAT, and that the firewalls admit the --port-range of every host"


class Peer(msgspec.Struct, frozen=True, array_like=True):
    peer_id: PeerId
    address: Address
    role: Role
    index: int
    site: str
    relay_id: PeerId | None = None
    """Of a worker that pushes through a relay."""

    @property
    def name(self) -> str:
        return f"{self.role}:{self.index}"


class Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Base of all reliable messages. The class name is the wire tag and must be unique."""


class DataPlaneMessage(Message, frozen=True):
    """Base of the messages that belong to the exchange of one generation."""

    generation: int


class Priority(enum.IntEnum):
    """Control messages precede all payloads that share their bottleneck, and bulk data follows."""

    CONTROL = 0
    BULK = 1


class Network(Protocol):
    """Queues outgoing traffic. No method blocks or calls back into the node."""

    peer_id: PeerId

    def set_identity(self, identity: Peer) -> None:
        """Set this process's role, index and site."""

    def add_peer(self, peer: Peer) -> None:
        """Make `peer` addressable. Idempotent. The source of received traffic already is."""

    def remove_peer(self, peer_id: PeerId) -> None:
        """Permanently drop all traffic from and to a dead incarnation, and free its state."""

    def get_address(self, peer_id: PeerId) -> Address:
        """Return the source address of the peer's datagrams."""

    def set_peer_label(self, label: Peer) -> None:
        """Name a process in events and fault rules, until `add_peer` or `set_identity` does."""

    def probe_path(self, peer_id: PeerId) -> None:
        """Find the MTU of the path to `peer_id` and back, once. The node is polled at the end."""

    def check_route(self, peer_id: PeerId) -> None:
        """Look for another route. Call it on every tick while `send_unreliable` gets no answer."""

    def count_pending_probes(self) -> int:
        """Return the number of peers for which `probe_path` has no result yet."""

    def get_chunk_size(self) -> int:
        """Return the largest chunk, in bytes, for the paths that were probed or carry payloads."""

    def get_receive_counts(self) -> tuple[int, int]:
        """Return how many datagrams were received, and how many the full socket buffer dropped."""

    def has_input_backlog(self) -> bool:
        """Return whether this is a coordinator whose input arrives faster than it is read."""

    def get_busy_time(self) -> float:
        """Return the seconds for which the event loop has had work, whether it ran or not."""

    def list_backlogged_peers(self) -> set[PeerId]:
        """Return the peers that have not acknowledged all their payloads."""

    def has_undelivered_messages(self) -> bool:
        """Return whether a message to a live peer has not been acknowledged."""

    def send_unreliable(self, destination: PeerId | Address, message: Message) -> None:
        """Send a one-datagram message once: for discovery and heartbeats."""

    def send_message(
        self, peer_id: PeerId, message: Message, priority: Priority = Priority.CONTROL
    ) -> None:
        """Deliver `message` (up to 1 GB) exactly once, in order per peer and priority."""


class Executor(Protocol):
    def submit(
        self, function: Callable[[], T], on_done: Callable[[Future[T], float], None]
    ) -> None:
        """Run blocking `function` in the background, in submission order.

        `on_done(future, now)` is called on the node's thread.
        """


class Node(Protocol):
    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        """Handle `message`, or ignore it if its type belongs to another component."""

    def poll(self, now: float) -> float:
        """Do pending work and return the time of the next timer, or `math.inf`.

        Called after every batch of inputs and when the returned time is reached.
        """


@dataclass(frozen=True)
class NodeContext:
    """What a coordinator, server or worker receives from the process that hosts it."""

    config: JobConfig
    network: Network
    executor: Executor
    events: EventSink
    coordinator_addresses: Sequence[Address]
    site: str
    host_id: str
    """Identifies the launcher; stable across its restarts."""
    local_index: int
    """Index among the host's processes of this role; stable across restarts."""
    requested_index: int | None = None
    """Cluster-wide index, or None to let the coordinator assign one."""
    relay: Peer | None = None
    """The process through which a worker exchanges its gradients and parameters, if any."""
    previous_index: int | None = None
    """That of a worker's last process on this host, if only some hosts can read its partition."""
    hint_memory: mmap.mmap | None = None
    """Shared by the host's processes; see `control.leader_hint`."""
    flows: Flows | None = None
    """Of a server, worker or relay, whose node is a `PayloadHandler`."""
