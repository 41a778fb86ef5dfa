"""What the control plane tells the data plane."""

import enum

import msgspec

from ltps.exchange.routing import Routing
from ltps.link.interfaces import Peer, PeerId

MAX_REWIND_STEP_COUNT = 256
"""No process keeps more steps for a rewind. Each kind of data also has a limit in bytes."""


class Rewind(msgspec.Struct, frozen=True):
    """How a generation continues an earlier one without a checkpoint."""

    source_generation: int
    record_servers: dict[int, Peer]
    """By index of a successor in a sequential job: where its record of the first step is."""
    call_stop_step: int = 0
    """Follows the step of the survivors' latest call of all workers."""


class WorkerSummary(msgspec.Struct, frozen=True, array_like=True):
    """Describes all workers of an assignment."""

    count: int = 0
    checksum: int = 0
    """Of their ids."""


class Assignment(msgspec.Struct, frozen=True):
    """The placement and the workers of a generation. Both can change while it runs."""

    generation: int
    first_step: int
    """The restored step: the version of every shard when the generation starts."""
    chunk_size: int
    routings: list[Routing]
    """The current one and, until all its owners have started, the next."""
    workers: list[Peer]
    """Live ones, also with finished data. A worker knows only itself and those of its relay."""
    initial_workers: frozenset[PeerId]
    """Workers that take part from `first_step`; any other worker negotiates its first step."""
    partition_sites: list[str]
    """The site of each worker index, live or not."""
    unread_count: int = 0
    """Partitions without a reader, for which no hop waits. Only servers are told."""
    lost_workers: list[Peer] = []
    """Those in `unread_count` of which another server may not know, even if `workers` lacks them.

    They count as absent workers of their own site instead.
    """
    substitutes: dict[str, int] = {}
    """By worker name: the partitions in `unread_count` that have a reader in its steps."""
    rewind: Rewind | None = None
    worker_summary: WorkerSummary = WorkerSummary()

    @property
    def shard_servers(self) -> list[Peer]:
        return self.routings[0].shard_servers


class Delivery(msgspec.Struct, frozen=True, array_like=True):
    """What some hops have accepted of an evicted worker's gradients."""

    worker_name: str
    accepted_stop_step: float
    """Follows the last step of which any has accepted a chunk; infinite if that is unknown."""
    first_incomplete_step: float
    """The first step of which any lacks a part."""

    @property
    def has_partial_batch(self) -> bool:
        return self.first_incomplete_step < self.accepted_stop_step

    def merge_hops(self, other: "Delivery | None") -> "Delivery":
        other = other or self
        return Delivery(
            self.worker_name,
            max(self.accepted_stop_step, other.accepted_stop_step),
            min(self.first_incomplete_step, other.first_incomplete_step),
        )


class OptimizerSnapshot(msgspec.Struct, frozen=True):
    """The weights and the state of the optimizers that the workers run. It is saved once."""

    version: int
    checksum: int
    """Of `weights`."""
    weights: bytes
    """The float32 rows of `Layout.worker_rows`; empty at version 0, whose weights shards hold."""
    state: bytes
    """Only the Trainer interprets it."""


class WorkerState(msgspec.Struct, frozen=True):
    """A worker's part of a checkpoint, captured before it computes `step`."""

    step: int
    buffers: bytes
    """safetensors: the state_dict entries that shards do not hold."""
    trainer_state: bytes
    """Schedulers, data position and user state; only the Trainer interprets it."""
    idle_step_count: int = 0
    """The steps between this worker's last batch and `step`."""
    changed_buffer_names: tuple[str, ...] = ()
    """Those that this worker has changed since the run's start."""
    recomputed_buffer_names: tuple[str, ...] = ()
    """Those that the script has changed after its last loop, which thus belong to `step`."""
    optimizer_snapshot: OptimizerSnapshot | None = None
    shared_state: bytes = b""
    """The script's large moving averages. A checkpoint has only those of worker 0."""

    def get_byte_count(self) -> int:
        snapshot = self.optimizer_snapshot
        parts = (snapshot.weights, snapshot.state) if snapshot else ()
        return sum(map(len, (self.buffers, self.trainer_state, self.shared_state, *parts)))

    def get_buffer_version(self) -> int:
        """Return the version of the parameters that `buffers` belong to."""
        return self.step - self.idle_step_count


class ExitCode(enum.IntEnum):
    FINISHED = 0
    FAILED = 1
    INVALID_INPUT = 2
    STOP_TIME = 3
    DIVERGED = 4
    STALLED = 5
    CHECKPOINT_LOST = 6
    EVICTED = 75
    """Of one process only: its incarnation is fenced and the launcher must restart it."""
    TERMINATED = 143


EXPORTING_EXIT_CODES = (ExitCode.FINISHED, ExitCode.STOP_TIME)
"""The outcomes after which a coordinator's host writes the final model."""
USABLE_EXIT_CODES = (*EXPORTING_EXIT_CODES, ExitCode.TERMINATED)
"""The outcomes after which the newest checkpoint may start another job."""


class Outcome(msgspec.Struct, frozen=True):
    """Why a process ends."""

    exit_code: ExitCode
    reason: str
    is_interactive: bool = False
    """Whether a user stopped the job with SIGINT."""
    is_refusal: bool = False
    """Whether the launch was refused because of the stores' run, or has failed to repeat it."""
