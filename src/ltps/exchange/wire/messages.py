"""Reliable messages between a client (a worker, relay or aggregator) and its next hop.

Those about rows travel as chunks, in any order. The others travel in order, in bundles.
"""

import msgspec

from ltps.exchange.assignment import Assignment
from ltps.exchange.wire.chunks import Stage
from ltps.link.interfaces import DataPlaneMessage, Message, Peer, PeerId
from ltps.tensors.model import ModelSpec


class ShardMessage(msgspec.Struct, frozen=True, array_like=True):
    shard: int


class Subscribe(ShardMessage, frozen=True, tag=0):
    """Opens a connection. The client sends no chunk before `Subscribed`."""

    client: Peer
    next_step: int | None
    """The lowest step that the client will push, or None if it has yet to learn its first step."""
    stop_step: int | None
    dense_version: int
    """The version that the client has, or -1."""
    relayed_workers: list[PeerId] = []


class Subscribed(ShardMessage, frozen=True, tag=1):
    first_step: int
    """The lowest step that a client without a `next_step` may push."""
    first_absent_step: int
    """No earlier incarnation of the worker contributed this or a later step of the generation."""


class Unsubscribed(ShardMessage, frozen=True, tag=2):
    """The route has changed. This hop accepted nothing for which it has sent no receipt."""


class Join(ShardMessage, frozen=True, tag=3):
    """A rejoining worker starts at `first_step`."""

    first_step: int
    empty_stop_step: int
    """The steps below it may close without a gradient. At most `first_step`."""


class Leave(ShardMessage, frozen=True, tag=4):
    """No step at or above `stop_step` waits for the client."""

    stop_step: int


class LeaveRequest(ShardMessage, frozen=True, tag=5):
    """A shard asks an aggregator that is no longer routed to deliver what it holds, and leave."""


class WorkersRelayed(ShardMessage, frozen=True, tag=6):
    relayed_workers: list[PeerId]


class EndMarker(ShardMessage, frozen=True, tag=7):
    """Follows the chunks of a gradient message. A relay sends another if it adds a late worker."""

    step: int
    hyperparameters: bytes = b""
    """MessagePack; empty if no worker contributed."""
    segments: list[int] = []
    """The segments that have a gradient on any shard."""
    is_flush: bool = False
    """No message follows to carry a residual, so the receiver must obtain every chunk."""
    awaits_all_workers: bool = False
    """The step follows a pause, so it waits for every worker, as a flush does."""
    stage: Stage = Stage.FIRST
    later_stages: list[Stage] = []
    """Those of this step for which a message follows."""
    norm_limit: tuple[float, float] | None = None
    """The `max_norm` and `norm_type` with which to clip the step's averaged gradient."""
    worker_count: int = 1
    absent_workers: list[str] = []
    """Those of a relay's `worker_count` workers whose gradients the message lacks."""
    omitted_count: int = 0
    """The same as a number, of an aggregator, which cannot add them to this message later."""
    oldest_absent_step: int | None = None
    """The lowest origin step of the gradients that a relay or aggregator has yet to receive."""
    missing_fraction: float = 0.0
    """What an aggregator missed of its workers' messages."""
    discarded_fraction: float = 0.0
    """The moving average of what this sender and its sources discarded."""
    chunk_count: int = 0
    max_age: int = 0
    """The most steps by which a chunk's origin precedes `step`."""
    needs_complete_steps: bool = False
    """No step may omit a worker; see `can_omit_workers`. It holds for all later steps."""
    idle_step_count: int = 0
    """The steps that the worker of `hyperparameters` has spent without a batch in this run."""
    has_residual: bool = False
    """Whether the sender may yet receive gradient of this stage or of an earlier one."""
    carried_chunk_counts: dict[int, int] = {}
    """By origin step: the part of `chunk_count` whose origin precedes `step`."""

    @property
    def carried_chunk_count(self) -> int:
        return sum(self.carried_chunk_counts.values())


class RetransmitRequest(ShardMessage, frozen=True, tag=8):
    step: int
    chunk_indices: list[int]
    stage: Stage = Stage.FIRST


class Receipt(ShardMessage, frozen=True, tag=9):
    """Lists the chunks of a sealed message that were not accepted, and never will be."""

    step: int
    chunk_count: int
    """Of the end marker. No chunk at or above this index was accepted either."""
    missing_indices: list[int]
    repaired_count: int
    joined_step: int
    """Above `step` for a late message."""
    stage: Stage = Stage.FIRST
    carried_chunk_count: int = 0
    """Of the end marker."""


class PartialNorm(ShardMessage, frozen=True, tag=10):
    """The norm of the part of a step's averaged gradient that `shard` holds."""

    step: int
    norm: float


class WorkerRemoved(ShardMessage, frozen=True, tag=11):
    """A server tells a relay that one of its workers was evicted."""

    peer_id: PeerId
    is_evicted: bool = True
    """False if it has exited, and counts as absent until a leader evicts it."""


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


class PartialBatchRelayed(ShardMessage, frozen=True, tag=20):
    """A relay has only a part of an evicted worker's batch, and closes no further step."""

    peer_id: PeerId
    delivery: Delivery


class Establish(ShardMessage, frozen=True, tag=12):
    """A rejoining worker has pushed its first gradient."""


class Established(ShardMessage, frozen=True, tag=13):
    """Answers `Establish`. A relay sends it once its own next hops have."""


class RowRequest(ShardMessage, frozen=True, tag=15):
    """Asks for blocks as `step` reads them: with every update of the earlier steps."""

    request_id: int
    step: int
    is_prefetch: bool
    keys: memoryview


USE_COUNT_TYPE = "<u4"


class RowUses(ShardMessage, frozen=True, tag=19):
    """Further workers that read blocks in `step`, beyond one per request; see `row_uses`."""

    step: int
    keys: memoryview
    counts: memoryview


class RowReply(ShardMessage, frozen=True, tag=16):
    """Adds blocks to the request's earlier replies, or corrects them; see `row_plan`."""

    request_id: int
    index: int
    final_version: int | None
    """Set in the last reply, which makes all blocks current."""
    tags: memoryview
    data: memoryview


class Idle(ShardMessage, frozen=True, tag=18):
    """A relay has no worker for `step`, and waits for `StepsRequested`."""

    step: int


class StepsRequested(ShardMessage, frozen=True, tag=17):
    """A hop needs the steps below `stop_step`, even from a client that has no workers.

    Closing them any sooner would keep a rejoining worker out of a step that nobody has begun.
    """

    stop_step: int


Request = (
    Subscribe | Join | Establish | Leave | WorkersRelayed | EndMarker | Idle | RowRequest | RowUses
)
Reply = (
    Subscribed
    | Established
    | Unsubscribed
    | RetransmitRequest
    | Receipt
    | RowReply
    | StepsRequested
)
AnyMessage = Request | Reply | LeaveRequest | PartialNorm | WorkerRemoved | PartialBatchRelayed


class Bundle(DataPlaneMessage, frozen=True):
    """All messages that one process has for another at one time."""

    epoch: int
    """The receiver holds the bundle until it has an assignment of this epoch."""
    messages: list[AnyMessage]


class RelayAssignment(Message, frozen=True):
    """A worker passes every assignment on to its relay."""

    assignment: Assignment
    model: ModelSpec
