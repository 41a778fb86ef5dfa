"""What a coordinator knows about one registered process."""

import math
from collections import deque
from dataclasses import dataclass, field

from ltps.checkpoint.format import CheckpointId
from ltps.control import messages
from ltps.control.peer_list import PeerList
from ltps.control.placement_messages import RoutingStarted
from ltps.control.sequential_messages import SequentialStepsRequired
from ltps.link.interfaces import Peer, PeerId


@dataclass(frozen=True, eq=False)
class Spare:
    """A worker process that waits for an index."""

    peer_id: PeerId
    registration: messages.Register
    probe_s: float
    """The duration of a fixed computation; 0 if unknown."""

    @property
    def slot(self) -> messages.Slot:
        return self.registration.slot


@dataclass(eq=False)
class Member:
    """One session of one process. Times are readings of the ActiveClock."""

    peer: Peer
    registration: messages.Register
    registration_time: float
    last_heard: float
    last_echo: float
    responsive_since: float
    chunk_size: int
    is_responsive: bool = True
    heartbeat: messages.Heartbeat | None = None
    previous_heartbeat: messages.Heartbeat | None = None
    report_time: float = -math.inf
    """`heartbeat` was sent after this time."""
    round_trip_s: float = 0
    progress_time: float = -math.inf
    """The earliest start of its current step, or the last time that it waited for one."""
    is_script_waiting: bool = False
    script_activity_time: float = -math.inf
    """When a worker last reported forward passes without a new step, as in a validation."""
    load_reports: deque[messages.LoadReport] = field(default_factory=lambda: deque(maxlen=256))
    generation: int = 0
    """The generation whose placement the member has."""
    known_placement: messages.Placement | None = None
    known_peers: PeerList | None = None
    known_servers: PeerList | None = None
    """Of a launcher, whose `known_peers` are the collectors."""
    known_workers: PeerList | None = None
    declaration: messages.ModelDeclared | None = None
    finish: messages.WorkerFinished | None = None
    knows_sequential_requirement: bool = False
    sequential_requirement: SequentialStepsRequired | None = None
    entered_generation: int = 0
    confirmed_generation: int = 0
    """Of the latest SequentialStepsConfirmed."""
    started_routing: RoutingStarted | None = None
    exclusion: messages.Exclusion | None = None
    keeps_replicas: bool = True
    """False for a server that is leaving or has a slow disk, if enough others remain."""
    has_hung_store: bool = False
    """Whether an update of its stores has timed out. Its replicas and copies are then replaced."""
    store_activity_time: float = -math.inf
    """When its stores last replied to an update, or reported new bytes of a part."""
    stores: list[messages.StoreReport] = field(default_factory=list)
    corrupt_replicas: set[tuple[CheckpointId, str, str]] = field(default_factory=set)

    @property
    def slot(self) -> messages.Slot:
        return self.registration.slot

    def add_replica(self, checkpoint_id: CheckpointId, part: str, store_id: str | None) -> None:
        """Record an intact part that the server has written since its last report."""
        for report in self.stores:
            if report.store_id == store_id:
                report.parts.append((checkpoint_id, [part]))
                self.corrupt_replicas.discard((checkpoint_id, part, store_id))

    def list_part_stores(self, checkpoint_id: CheckpointId, part: str) -> list[str]:
        """Return the ids of the stores that report a file of `part`, intact or not."""
        return [
            report.store_id
            for report in self.stores
            if any(key == checkpoint_id and part in parts for key, parts in report.parts)
        ]

    def count_probed_servers(self) -> int:
        heartbeat = self.heartbeat
        return heartbeat.probed_server_count if heartbeat else 0

    def get_steps(self, generation: int) -> tuple[int, int] | None:
        if self.heartbeat and self.heartbeat.generation == generation:
            return self.heartbeat.steps
        return None
