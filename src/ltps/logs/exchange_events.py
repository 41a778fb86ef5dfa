"""Events of shards, aggregators and workers."""

from typing import Literal

import msgspec

from ltps.logs.base import Event

Hop = Literal["shard", "aggregator", "relay"]
DelayCause = Literal["loss", "absent_senders", "discards", "computing_workers"]
"""Only releases up to 0.4 log "discards"."""
DiscardReason = Literal[
    "expired", "non_finite", "uncompensated", "lost_server", "rollback", "shutdown"
]


class MessageGroup(msgspec.Struct, omit_defaults=True):
    """The summed messages of one site and one message step."""

    site: str
    step: int
    sender_role: str
    senders: list[tuple[int, int]]
    """Inclusive ranges of sender indices."""
    sent_chunk_count: int
    accepted_chunk_count: int
    """Each counts once. The rest of a partly summed message is in a later event."""
    is_private: bool = msgspec.field(default=False, name="is_cold")
    is_dense: bool = False
    """Releases up to 0.4 list a sender again for each late stage, with one of these two flags."""
    relay_ids: list[str] = []
    """Of `senders`, in order. Two relays share an index once its worker has changed hosts."""


class BucketAbsence(msgspec.Struct):
    """The workers that one or more buckets of a step lacked of one site."""

    worker_count: int
    due_worker_count: int
    sender_count: int
    """Of `absent_senders`."""
    bucket_count: int = 1
    """The buckets that lacked as many."""


class SiteCounts(msgspec.Struct):
    """Chunk counts of one source site's messages for the closed step."""

    site: str
    expected: int
    """The sizes of the messages, plus `absent`."""
    absent: int
    """An estimate of the message sizes of `absent_senders`."""
    lost: int
    """The chunks whose first transmission did not arrive."""
    missing: int
    """`absent` plus the chunks that were not accepted, after repairs."""
    absent_senders: list[str]
    """Those that any bucket lacked."""
    omitted_worker_fraction: float = 0.0
    """The late workers that were not waited for until the step timer: spent lateness budget."""
    omitted_senders: list[str] = []
    """Those of `absent_senders` that make up that fraction."""
    local: int = 0
    """The part of `expected` that an owner got from the aggregator in its own process."""
    bucket_absences: list[BucketAbsence] | msgspec.UnsetType = msgspec.UNSET
    """Set with `absent_senders`, except in releases up to 0.4."""
    row_absent_senders: list[str] | msgspec.UnsetType = msgspec.UNSET
    """Those of `absent_senders` that no tile lacked, so that no estimate stands in for them."""
    carried: int | msgspec.UnsetType = msgspec.UNSET
    """Only in releases up to 0.4: the part of `expected` that has gradient of earlier steps."""

    @property
    def transmitted(self) -> int:
        """The chunks that crossed the link."""
        return self.expected - self.absent - self.local

    @property
    def missing_fraction(self) -> float:
        return min(self.missing / max(1, self.expected - (self.carried or 0)), 1.0)


class StepClosed(Event, tag="step_closed"):
    """A shard applied `step` and has version `step + 1`, or an aggregator summed it.

    A relay logs one event for all shards, with `shard` = -1.
    """

    hop: Hop
    generation: int
    shard: int
    step: int
    interval_ms: float | None
    """Time since the previous close; None for a generation's first step."""
    missing_fraction: float
    """Before repairs; see `count_missing_chunks`."""
    end_to_end_missing_fraction: float
    """Of the least complete site, after retransmission, including what its aggregator missed."""
    delay_cause: DelayCause | None
    worker_count: int
    sites: list[SiteCounts]
    messages: list[MessageGroup]
    """Includes late messages, whose step is lower."""
    summed_chunk_count: int
    oldest_origin_step: int | None
    refused_chunk_count: int
    """Of evicted senders, since the previous event."""
    hyperparameter_checksum: int | None
    divisor: int = 1
    """Of a shard's sum: `cluster.worker_count`, so that every batch has the same weight."""
    first_message_ms: float | None = None
    median_message_ms: float | None = None
    last_message_ms: float | None = None
    """How long before the close the first, median and last message of the step ended."""
    last_sender: str | None = None
    estimate_ratio: float = 0.0
    """A shard added this multiple of its dense sum, and subtracts it in the next step."""
    private_stage_ms: float | None = None
    """How long after the close the private stage ended, if the step had one."""
    dense_stage_ms: float | None = None
    """How long before the close the rows had closed, if the dense gradients followed them."""
    close_time: float | None = None
    """The `monotonic` at which the shared rows and all tiles had closed."""
    first_tile_ms: float | None = None
    last_tile_ms: float | None = None
    """How long before the close the first tile, and all tiles, had closed."""
    served_shard_count: int = 1
    """The shards for which an aggregator's sum has rows."""
    local_loss_fraction: float = 0.0
    """Of the messages that the aggregator in an owner's process has summed."""
    divides_site: bool | None = None
    """Whether an aggregator and others of its site divide all slots of that site's senders.

    None for other hops, and in releases up to 0.4, whose servers have one aggregator per shard.
    """
    is_copy: bool = False
    """A server's shards share their messages, which only the event of the first one lists."""
    dense_checksum: int | None = None
    """Of a sample of a shard's dense rows after the step."""

    def count_missing_chunks(self) -> float:
        """Return those that were absent, or lost on their last link before this server."""
        return sum(
            site.absent + site.lost + site.local * self.local_loss_fraction for site in self.sites
        )


class StepDelayed(Event, tag="step_delayed"):
    hop: Hop
    generation: int
    shard: int
    step: int
    source_site: str
    missing_fraction: float
    cause: DelayCause
    absent_senders: list[str]


class LinkEvent(Event):
    source: str
    """Example: "site:c"."""
    destination: str
    """Example: "server:2"."""
    shard: int
    step: int
    loss_fraction: float


class LinkDegraded(LinkEvent, tag="link_degraded"):
    pass


class LinkRecovered(LinkEvent, tag="link_recovered"):
    pass


class GradientAccount(msgspec.Struct):
    """A sender's cumulative counts in one generation.

    In blocks, computed = applied + rescaled + pending + discarded. `applied` means accepted by
    the next hop. Only the logs of releases up to 0.2.0 have `rescaled` blocks.
    """

    computed: int = 0
    applied: int = 0
    rescaled: int = 0
    pending: int = 0
    discarded: int = 0
    sent_chunk_count: int = 0
    retransmitted_chunk_count: int = 0
    accepted_chunk_count: int = 0
    sealed_chunk_count: int = 0
    """Those whose fate is known. Only in releases up to 0.4 do they exceed the accepted ones."""
    repaired_chunk_count: int = 0
    """Accepted chunks that were retransmitted or recovered from parity."""
    oldest_pending_step: int | None = None
    """No pending block has an earlier origin step, so a killed process loses no earlier one."""


class WorkerPhases(msgspec.Struct, omit_defaults=True):
    """How many milliseconds before the end of a step's push each earlier phase had ended."""

    push_time: float
    """The `monotonic` of that end."""
    data: float | None = None
    """The script had loaded its batches, and asked for the parameters."""
    rows: float | None = None
    first_tile: float | None = None
    last_tile: float | None = None
    start: float | None = None
    row_push: float | None = None


class WorkerStep(Event, tag="worker_step"):
    """A worker pushed its gradient for `step`."""

    generation: int
    step: int
    partition: int
    interval_ms: float | None
    """Time since the previous push; None for this incarnation's first in the generation."""
    wait_ms: float
    """The part of the interval spent waiting for parameters and rows."""
    dense_version: int
    """The step of the oldest dense chunk used."""
    row_version: int | None
    """The step of the oldest row used."""
    account: GradientAccount
    is_flush: bool = False
    """Whether the step waits for every worker: it starts a loop, or may be the worker's last."""
    script_ms: float | None = None
    """The part of the interval spent in the user's script, outside of ltps calls."""
    last_shard: int | None = None
    """The shard whose dense parameters ended the wait for this step, if there was one."""
    needs_complete_steps: bool = False
    """Whether the optimizers let no step omit a worker."""
    loading_ms: float = 0.0
    """The part of `script_ms` in which the script waited for its data source."""
    phases: WorkerPhases | None = None
    is_resent: bool = False
    """Whether the script had computed the gradient before this generation, a rewind, began."""


class GradientForwarded(Event, tag="gradient_forwarded"):
    """An aggregator passed its sum for `step` to its sender."""

    generation: int
    shard: int
    step: int
    account: GradientAccount
    table_row_count: int = 0
    """The gradient rows of tables that it has sent since its previous such event."""
    remote_row_count: int = 0
    """Those of them whose receiver is in another site."""


class AccountClosed(Event, tag="account_closed"):
    """The final account of a worker (`shard` is None) or an aggregator."""

    generation: int
    shard: int | None
    account: GradientAccount
    is_evicted: bool = False
    """Whether the worker exits before its last step, and hops wait for its eviction."""


class GradientDiscarded(Event, tag="gradient_discarded"):
    generation: int
    shard: int | None
    """None if the event covers all of a worker's shards."""
    origin_step: int
    reason: DiscardReason
    block_count: int
    rows: dict[str, list[int]]
    """Row ids by table, for each table with at most 128 discarded rows."""
    is_in_account: bool = True
    """False if a receiver discarded chunks after it had accepted them."""
    omitted_row_counts: dict[str, int] = msgspec.field(default_factory=dict)
    """Of the tables with more discarded rows than `rows` lists."""


class MessageAbandoned(Event, tag="message_abandoned"):
    """A lost server may have accepted a message that was replaced. Only releases up to 0.4 do."""

    generation: int
    shard: int
    step: int


class WorkerConnected(Event, tag="worker_connected"):
    """Gives the `peer_id` by which hops know the worker process that logs this."""

    peer_id: str


class WorkerDropped(Event, tag="worker_dropped"):
    """A hop has removed an evicted worker, and lacks all or part of its steps from `first_step`."""

    generation: int
    shard: int
    worker_index: int
    peer_id: str
    first_step: int
    stop_step: int
    """The steps below it have closed, and were due from the worker."""
    earlier_steps: list[int] = msgspec.field(default_factory=list)
    """Those below `first_step` of which the hop lacks a part."""


class GradientCarried(Event, tag="gradient_carried"):
    """Blocks of earlier steps missed the checkpoint at `step`, so its restore discards them.

    The counts of one process's events for one checkpoint add up. Only releases up to 0.4 log it.
    """

    generation: int
    step: int
    block_count: int


class PlacementAwaited(Event, tag="placement_awaited"):
    """An owner can close `step` only once the leader has decided and sent a placement change."""

    generation: int
    step: int = -1
    """Absent from the logs of releases in which the event had another meaning."""


class ShardCaptured(Event, tag="shard_captured"):
    """A shard copied its state for the checkpoint at `step`."""

    generation: int
    shard: int
    step: int
    published_version: int
    """Follows the last step of which the copy holds any update."""


class StepsSkipped(Event, tag="steps_skipped"):
    """A lagging worker skipped the batches of `step_count` steps. Only releases up to 0.3.0 do."""

    generation: int
    first_step: int
    step_count: int
