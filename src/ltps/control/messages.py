"""The messages of the control plane. See docs/control-protocol.md.

Hosts of different versions must understand each other well enough to say so. `Heartbeat`,
`HeartbeatReply` and `Register` therefore change only by new last fields that have defaults.
"""

from typing import Any, Literal

import msgspec

from ltps import __version__
from ltps.checkpoint.format import CheckpointId, Manifest, PartInfo, PartPlacement
from ltps.checkpoint.records import GenerationRecord, RunRecord, Slot
from ltps.checkpoint.replication import PartLocation
from ltps.checkpoint.score import Score
from ltps.config.schema import DataScope, JobConfig
from ltps.control.run_identity import HostDescription, RunIdentity
from ltps.exchange.assignment import Delivery, Outcome, Rewind, WorkerState, WorkerSummary
from ltps.exchange.routing import Routing
from ltps.link.interfaces import Message, Peer, PeerId
from ltps.tensors.model import ModelSpec
from ltps.tensors.row_balance import RowBalance

SlowCause = Literal["cpu", "link", "disk"]
Exclusion = Literal["drain", SlowCause]
"""Why a server gets no work."""


class Placement(msgspec.Struct, frozen=True):
    """The part of an Assignment that does not depend on the live workers."""

    generation: int
    first_step: int
    chunk_size: int
    routings: list[Routing]
    partition_sites: list[str]
    servers: list[Peer]
    """With or without work."""
    epoch: int = 0
    """Increases with every change of `routings` or `servers`."""
    rewind: Rewind | None = None
    standby_indexes: dict[int, int] = {}
    """By shard: the server that keeps a copy of it."""

    def find_standby(self, shard: int, source_id: PeerId) -> Peer | None:
        """Return the server to which `source_id` sends that copy, if it is an owner of `shard`."""
        if all(routing.shard_servers[shard].peer_id != source_id for routing in self.routings):
            return None
        index = self.standby_indexes.get(shard)
        return next((i for i in self.servers if i.index == index and i.peer_id != source_id), None)

    @property
    def shard_servers(self) -> list[Peer]:
        return self.routings[0].shard_servers

    def get_working_indexes(self) -> set[int]:
        """Return the indexes of the servers that have a shard or an aggregator, now or next."""
        return {peer.index for routing in self.routings for peer in routing.servers}


class PeerDelta(msgspec.Struct, frozen=True):
    is_reset: bool
    """Whether `added` replaces the receiver's list."""
    added: list[Peer]
    removed: list[PeerId]
    """Incarnations that are fenced permanently."""


class StoreReport(msgspec.Struct, frozen=True):
    store_id: str
    record: GenerationRecord | None
    manifest_ids: list[CheckpointId]
    corrupt_manifest_ids: list[CheckpointId]
    manifests: list[Manifest]
    """The newest manifests, except those that the coordinator is known to have."""
    parts: list[tuple[CheckpointId, list[str]]]
    error: str | None = None
    is_readable: bool = True
    """If so, the other fields are valid, and `error` is that of a write."""
    is_witnessed: bool = False
    """Whether its host's memory shows that the store has lost nothing that it acknowledged."""
    lost_manifest_id: CheckpointId | None = None
    """The newest manifest that the store acknowledged before its disk was reverted."""

    def get_history_ids(self) -> set[str]:
        return {item.history_id for item in (self.record, *self.manifests) if item}


class ServerStatus(msgspec.Struct, frozen=True):
    """What a new leader needs in order to adopt a running generation."""

    stores: list[StoreReport]
    placement: Placement | None
    workers: list[Peer]
    initial_workers: list[PeerId]
    fenced: list[PeerId]
    exclusion: Exclusion | None


class LoadReport(msgspec.Struct, array_like=True):
    """Sums over the samples since the previous heartbeat."""

    sample_count: int = 0
    duration_s: float = 0
    busy_s: float = 0
    disk_busy_count: int = 0
    client_backlog: float = 0
    """The fraction of a server's clients in its site to which data was waiting."""
    server_backlog_counts: dict[int, int] = msgspec.field(default_factory=dict)
    """By index of a server in a worker's site: the samples in which data for it was waiting."""
    step_s: float = 0
    """A recent step's duration on a server's shards, or 0."""


def get_shared_settings(config: JobConfig) -> dict[str, Any]:
    """Return the settings that must be equal on all hosts."""
    return {
        "the version of ltps": __version__,
        "job.step_count": config.job.step_count,
        "job.seed": config.job.seed,
        "use of job.initial_state": config.job.initial_state is not None,
        "use of job.initial_checkpoint": config.job.initial_checkpoint is not None,
        "cluster.worker_count": config.cluster.worker_count,
        "cluster.shard_count": config.cluster.shard_count,
        "cluster.failure_timeout_s": config.cluster.failure_timeout_s,
        "checkpoint.standby_interval_step_count": config.checkpoint.standby_interval_step_count,
        "checkpoint.rewind": config.checkpoint.rewind,
        "transport.encoding": config.transport.encoding,
        **{f"sync.{key}": value for key, value in config.sync.model_dump().items()},
    }


# Sessions.


class Heartbeat(Message, frozen=True):
    sequence: int
    term: int
    leader_time: float
    """Echoes the newest reply, which shows the leader that its datagrams arrive."""
    chunk_size: int
    generation: int
    steps: tuple[int, int] | None
    """The lowest and highest version of a server's shards, or a worker's step twice."""
    unreachable_servers: list[int]
    has_reached_all_servers: bool
    is_script_waiting: bool = False
    """Whether a worker's script is blocked in a call that waits for other processes."""
    epoch: int = 0
    is_idle: bool = False
    """Whether a server has no work, and has delivered everything that it accepted."""
    load: LoadReport | None = None
    probed_server_count: int = 0
    """The number of servers whose paths `chunk_size` accounts for."""
    unanswered_ms: int = 0
    """The longest time since the last answer of a server that has left a probe unanswered."""
    script_s: float = 0
    """A worker's recent time per step in its script, or a spare's time per probe; 0 if unknown."""


class HeartbeatReply(Message, frozen=True):
    sequence: int
    term: int
    """Identifies one period of leadership. Terms are not ordered."""
    leader_time: float
    eviction_reason: str | None
    step: int | None
    saved_step: int | None
    is_stopping: bool
    version: str = "0.2.0 or older"
    leader_index: int = 0
    leader_site: str = ""
    leader_monotonic: float = 0.0
    """Unlike `leader_time`, it also counts the time for which the leader did not run."""
    has_backlog: bool = False
    """For one failure timeout, the node does not repeat unanswered heartbeats early."""


class SessionProbe(Message, frozen=True):
    """The leader sends it to a silent member, which sends it back."""

    leader_time: float


class ProcessesBlocked(Message, frozen=True):
    """A launcher's workers whose scripts hold the GIL, and its overloaded servers."""

    peer_ids: list[PeerId]


class MetadataUnavailable(Message, frozen=True):
    """Answers a heartbeat while the coordinator cannot acquire or renew its lease."""

    reason: str


class Register(Message, frozen=True):
    term: int
    session_number: int
    slot: Slot
    site: str
    index: int | None
    """The index that an earlier registration assigned."""
    requested_index: int | None
    has_job_started: bool
    """Whether this process has seen a running generation."""
    chunk_size: int
    settings: dict[str, Any]
    job_outcome: Outcome | None
    is_collector: bool
    server_status: ServerStatus | None
    source_digests: dict[str, str] = msgspec.field(default_factory=dict)
    """Of a worker's script and its modules, which must be equal on all hosts."""
    argument_digest: str = ""
    """Of `job.arguments` on the sender's host."""
    host: HostDescription | None = None
    run: RunIdentity | None = None
    """What a leader has last announced to the sender, or else to its launcher."""
    saved_step: int | None = None
    """The newest that an earlier leader of this run has reported to the sender."""
    relay_id: PeerId | None = None
    previous_index: int | None = None
    """See `NodeContext`."""
    is_moving: bool = False
    """Whether the sender has its index only as a party to an unfinished move."""


class Registered(Message, frozen=True):
    session_number: int
    identity: Peer
    is_successor: bool = False
    """Whether another process still has the index, until a planned move."""


class RegistrationRefused(Message, frozen=True):
    outcome: Outcome


class PeersChanged(Message, frozen=True):
    """For servers and workers, the servers to probe; for launchers, the collectors."""

    delta: PeerDelta


class ReachabilityProbe(Message, frozen=True):
    is_reply: bool


class ChildExited(Message, frozen=True):
    slot: Slot
    peer_id: PeerId | None
    reason: str


# Generations.


class ModelDeclared(Message, frozen=True):
    model: ModelSpec
    data_scope: DataScope


class Retention(msgspec.Struct, frozen=True):
    keep: list[CheckpointId]
    older_than: CheckpointId
    pinned: list[CheckpointId]
    """Kept as well, without counting toward `checkpoint.retention_count`."""


class UpdateStores(Message, frozen=True):
    number: int
    record: GenerationRecord
    manifest: Manifest | None
    is_grant: bool
    """If set, a store refuses a generation that it has granted before."""
    retention: Retention | None


class StoresUpdated(Message, frozen=True):
    number: int
    stores: list[StoreReport]


class RestoreShards(Message, frozen=True):
    generation: int
    step: int
    model: ModelSpec
    shards: list[int]
    source_shard_count: int | None
    """None if the parts are a worker's initial values."""
    locations: dict[str, PartLocation]
    placements: list[PartPlacement] | None = None
    """As in the checkpoint's manifest."""
    source_generation: int | None = None
    """If set, the shards return to `step` of that generation, as offered, and load no part."""


class PartLoaded(Message, frozen=True):
    """Shows that a long restore, such as one on another shard count, is not a stall."""

    generation: int


class RestoreEnded(Message, frozen=True):
    generation: int
    error: str | None
    row_balances: tuple[RowBalance, ...] = ()


class AssignmentChanged(Message, frozen=True):
    number: int
    placement: bytes | None
    """From `compress_placement`; None if the receiver has it."""
    is_initial: bool
    workers: PeerDelta
    """A worker gets only itself and the other workers of its relay."""
    worker_summary: WorkerSummary
    unread_count: int | None = None
    """For servers. None keeps the previous value, which an earlier leader may have sent."""
    min_version: int = 0
    """Shards reach it with empty steps, since an admission needs it and no worker is left."""
    lost_workers: list[Peer] = msgspec.field(default_factory=list)
    substitutes: dict[str, int] = msgspec.field(default_factory=dict)
    """Both accompany `unread_count`; see `Assignment`."""


class UnreadCountChanged(Message, frozen=True):
    """Precedes an eviction beyond the loss limit. A server answers with AssignmentApplied."""

    generation: int
    number: int
    unread_count: int
    lost_workers: list[Peer]
    """See `Assignment`."""


class AssignmentApplied(Message, frozen=True):
    generation: int
    number: int
    highest_version: int
    """Of the server's shards."""
    fence_steps: dict[int, int]
    """By worker index: follows the last step that its evicted processes may have delivered."""


class DeliveriesReported(Message, frozen=True):
    """Precedes the AssignmentApplied of an eviction; see coordinator/partial_batches.py."""

    generation: int
    deliveries: dict[PeerId, Delivery]
    """Of all workers that the server's hops have dropped in `generation`."""


class WorkerStatesRequest(Message, frozen=True):
    generation: int
    index: int
    is_initial: bool


class WorkerStatesReply(Message, frozen=True):
    generation: int
    states: dict[int, WorkerState]


# Checkpoints.


class CheckpointRequested(Message, frozen=True):
    """Asks for a checkpoint without waiting for the interval."""

    min_step: int


class CheckpointAnnounced(Message, frozen=True):
    checkpoint_id: CheckpointId
    is_final: bool
    is_immediate: bool = False
    """Whether the shards are at this step already, and no further step is expected."""
    score: Score | None = None
    """If set, the workers wait in `average_metrics` until all servers accept the snapshot."""
    is_overdue: bool = False
    """If set, every step is a flush until this checkpoint or a later one is saved."""


class CheckpointMissed(Message, frozen=True):
    checkpoint_id: CheckpointId
    step: int
    """The highest version of the sender's shards."""


class WorkerStateSubmitted(Message, frozen=True):
    generation: int
    index: int
    state: WorkerState
    is_final: bool


class PartCreated(Message, frozen=True):
    checkpoint_id: CheckpointId
    part: str
    info: PartInfo
    store_id: str | None
    """None if the local write failed and the server holds the part in memory."""
    lacks_batches: bool = False
    """Whether the shard may lack gradient of the steps before the checkpoint."""


class CopyPart(Message, frozen=True):
    """Verify the part in the given store, and download it if it is absent or corrupt."""

    location: PartLocation
    store_id: str


class CopyEnded(Message, frozen=True):
    checkpoint_id: CheckpointId
    part: str
    store_id: str
    error: str | None


class ReplicaCorrupt(Message, frozen=True):
    checkpoint_id: CheckpointId
    part: str
    store_id: str
    error: str


class LocateCheckpoint(Message, frozen=True):
    number: int
    step: int | None = None
    """Of a retained checkpoint; by default, the newest."""


class CheckpointLocated(Message, frozen=True):
    number: int
    manifest: Manifest | None
    locations: list[PartLocation]
    record: GenerationRecord | None = None


# Runs.


class RestartExpected(Message, frozen=True):
    """The sending launcher has `--restart`."""


class RunAnnounced(Message, frozen=True):
    identity: RunIdentity


class UnownedStoresRejected(Message, frozen=True):
    """Answers a registration: the host has to start again without its unowned stores."""


# The end of a job.


class WorkerFinished(Message, frozen=True):
    generation: int
    step: int
    has_changed_buffers: bool = False
    """Whether a checkpoint of `step` may hold other buffers of the sender than its final ones."""


class StopRequested(Message, frozen=True):
    outcome: Outcome
    should_save: bool


class EndJob(Message, frozen=True):
    outcome: Outcome
    saved_step: int | None
    may_exit: bool
    """False for a server that must still serve the final parameters and checkpoint."""


class ScriptsEnded(Message, frozen=True):
    """From a launcher: its workers have exited. From the coordinator: those of all hosts have."""

    completed_indexes: frozenset[int]
    """Of the workers whose scripts the sender knows to have run to their end."""


class EndAcknowledged(Message, frozen=True):
    """The sender no longer needs any other node; see coordinator/shutdown.py."""

    failure: Outcome | None = None
    """Of a script or of the last evaluation, or else the result that the sender has received."""
    awaits_result: bool = False
    """Whether the sender, a launcher, acknowledges again after a ResultDecided."""
    has_exported: bool = False
    """Whether the sender has written the final model; with `awaits_result`, the pending one."""
    export_failure: Outcome | None = None
    """It is the job's only if no other launcher has exported the model."""


class ResultDecided(Message, frozen=True):
    outcome: Outcome
    run: RunRecord
