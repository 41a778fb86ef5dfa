"""What the control plane tells the data plane."""

import enum

import msgspec

from ltps.link.interfaces import Peer, PeerId


class Assignment(msgspec.Struct, frozen=True):
    """One generation's placement. Only `workers` changes within a generation."""

    generation: int
    first_step: int
    """The restored step: the version of every shard when the generation starts."""
    chunk_size: int
    shard_servers: list[Peer]
    """The server that hosts each shard."""
    workers: list[Peer]
    """Live workers, including those that have finished their data."""
    initial_workers: frozenset[PeerId]
    """Workers that take part from `first_step`; any other worker negotiates its first step."""
    partition_sites: list[str]
    """The site of each worker index, live or not."""
    spare_servers: list[Peer] = []
    """Servers without a shard. They host their site's aggregators before other servers do."""


class WorkerState(msgspec.Struct, frozen=True):
    """A worker's part of a checkpoint, captured before it computes `step`."""

    step: int
    buffers: bytes
    """safetensors: the state_dict entries that shards do not hold. Worker 0's are exported."""
    trainer_state: bytes
    """Schedulers, data position and user state; only the Trainer interprets it."""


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


class Outcome(msgspec.Struct, frozen=True):
    """Why a process ends."""

    exit_code: ExitCode
    reason: str
