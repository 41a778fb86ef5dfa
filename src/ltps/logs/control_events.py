"""Events of the coordinator, the checkpoint stores and the launcher."""

from typing import Any, Literal

from ltps.logs.base import Event


class JobStarted(Event, tag="job_started"):
    """A coordinator became the leader."""

    config: dict[str, Any]


class JobEnded(Event, tag="job_ended"):
    exit_code: int
    reason: str
    saved_step: int | None
    is_provisional: bool = False
    """Whether the outcome may change until an OutcomeConfirmed."""
    refusal: str | None = None
    """Why this launch was refused. The other fields then repeat the run's outcome, if any."""
    is_repeated: bool = False
    """Whether an earlier launch has delivered this model, with the same training inputs."""


class OutcomeConfirmed(Event, tag="outcome_confirmed"):
    """The scripts and the last evaluation have ended, and the model is written."""

    exit_code: int
    reason: str
    model_step: int | None
    """Of the job's result: the saved step, or the best one if only that reaches the threshold."""


class ProcessStarted(Event, tag="process_started"):
    """Written by each process once its cluster-wide index is known."""

    pid: int
    host: str
    data_directory: str


class NodeJoined(Event, tag="node_joined"):
    name: str
    node_site: str
    node_host: str


class HostRefused(Event, tag="host_refused"):
    """Its version, settings or script differ from the job's."""

    reason: str


class NodeLost(Event, tag="node_lost"):
    name: str
    reason: str
    inactive_ms: float | None = None
    """Since this leader last saw it advance or wait for a step, with working paths to its servers.

    None if it never registered, and no launcher has reported its exit.
    """
    is_responsive: bool = False
    """Whether the reason is not silence, but an exit, a hung script or a failed path."""


class WorkerInactive(Event, tag="worker_inactive"):
    """The `inactive_ms` of a live worker so far, which a later leader's `node_lost` lacks."""

    name: str
    generation: int
    step: int
    """The last one that the worker began."""
    inactive_ms: float


class LeaderRegained(Event, tag="leader_regained"):
    """A server or worker got a reply from a leader, after none for `duration_ms`."""

    duration_ms: float
    is_new_term: bool


class ClockCompared(Event, tag="clock_compared"):
    """From the heartbeats since the previous such event."""

    term: int
    """Identifies the leader."""
    offset_s: float
    """The leader's `monotonic` less this process's."""
    max_error_ms: float


class GenerationStarted(Event, tag="generation_started"):
    generation: int
    first_step: int
    restored_generation: int | None
    """The generation that saved the restored checkpoint; None for initial values."""
    reason: str
    shard_servers: list[int]
    mtu: int | None = None
    """The size of a full chunk's IP packet."""
    is_rewind: bool = False
    """If set, the shards have returned to `first_step` of `restored_generation` from memory."""
    successors: tuple[int, ...] = ()
    """Of a rewind: the workers that compute again from `first_step`. The others only resend."""
    rollback_cause: str | None = None
    """Why a failure has needed a checkpoint instead of a rewind."""


class ShardRestored(Event, tag="shard_restored"):
    generation: int
    shard: int
    shard_count: int
    step: int
    checksum: str | None
    """Of the restored state, comparable with PartStored. None for initial values, and if the
    same number of shards has saved the rows in other parts, as in formats 1 and 2."""


class ShardRewound(Event, tag="shard_rewound"):
    """A shard starts a generation from memory; `dense_checksum` is as in `step_closed`."""

    generation: int
    shard: int
    step: int
    dense_checksum: int


class PartStored(Event, tag="part_stored"):
    """A store made one part of a checkpoint durable."""

    generation: int
    step: int
    part: str
    """Either "shard-N" or "workers"."""
    checksum: str
    store_id: str


class CheckpointSaved(Event, tag="checkpoint_saved"):
    """The coordinator acknowledged a checkpoint."""

    generation: int
    step: int
    duration_s: float
    replicas: dict[str, list[str]]
    """Store ids by part."""


class CheckpointStarted(Event, tag="checkpoint_started"):
    """The coordinator announced the step of a checkpoint."""

    generation: int
    step: int


class CheckpointDelayed(Event, tag="checkpoint_delayed"):
    """A checkpoint still lacks a part, a replica or a majority for its manifest."""

    generation: int
    step: int
    reason: str


class StoreFailed(Event, tag="store_failed"):
    """A store could not write a file, or holds a corrupt replica."""

    store_id: str
    reason: str
    server: str | None = None
    """The store's server, if it is not the node that logged this event."""


class RecoveryBlocked(Event, tag="recovery_blocked"):
    """The coordinator cannot start a generation yet."""

    reason: str


class PlacementChanged(Event, tag="placement_changed"):
    """The coordinator moved shards or aggregators, or added a server, without a rollback."""

    generation: int
    epoch: int
    reason: str
    shard_servers: list[int]
    first_step: int | None = None
    """From which on the moves apply; None if nothing moves."""


class HandoverStarted(Event, tag="handover_started"):
    generation: int
    shard: int
    source: str
    target: str


class HandoverCancelled(Event, tag="handover_cancelled"):
    generation: int
    shard: int
    reason: str


class ShardPaused(Event, tag="shard_paused"):
    """Only in the logs of earlier releases, where a slow owner stopped a shard to copy it."""

    generation: int
    shard: int


class ShardFrozen(Event, tag="shard_frozen"):
    """The owner stopped the shard at version `step`, and sends its last changes."""

    generation: int
    shard: int
    step: int
    delta_bytes: int


class StandbyCopyChanged(Event, tag="standby_copy_changed"):
    shard: int
    step: int | None
    """The copy's first version in a generation; None if the server lacks the memory for it."""


class ShardStaged(Event, tag="shard_staged"):
    """The target of a handover holds the whole shard."""

    generation: int
    shard: int


class ShardReleased(Event, tag="shard_released"):
    """The previous owner dropped the shard at version `step`."""

    generation: int
    epoch: int
    shard: int
    step: int
    frozen_ms: float


class ShardActivated(Event, tag="shard_activated"):
    """The new owner continues the shard from version `step`."""

    generation: int
    epoch: int
    shard: int
    step: int


class SlowServerDetected(Event, tag="slow_server_detected"):
    name: str
    cause: Literal["cpu", "link", "disk"]
    reason: str


class ScoresSuperseded(Event, tag="scores_superseded"):
    """`job.evaluation_script` has changed, so earlier scores do not compare with later ones."""


class TrainingScriptChanged(Event, tag="training_script_changed"):
    """The script or its arguments have changed since it scored the best checkpoint."""

    best_step: int


DRAIN_REASON = "it was drained"


class WorkerMoved(Event, tag="worker_moved"):
    """From `step` on, a process on `target_host` computes the steps of worker `name`."""

    generation: int
    step: int
    name: str
    source_host: str
    target_host: str
    reason: str


class WorkerMoveCancelled(Event, tag="worker_move_cancelled"):
    """The process on `target_host` had the worker's name, but computed no step."""

    name: str
    target_host: str
    reason: str


class DrainStarted(Event, tag="drain_started"):
    name: str


class ServerDrained(Event, tag="server_drained"):
    """The server can be stopped without a rollback or the loss of a replica."""

    name: str
