"""The tables that hold an endpoint's state, and the notifications that kernels leave for Python."""

import math
from typing import Annotated, NamedTuple

import numpy as np

from ltps.link.compilation import Record, Words, jitable
from ltps.link.credit import CreditAccount, CreditPool
from ltps.link.delivery_rate import DeliveryRate
from ltps.link.erasure_code import Interpolator, SymbolSet
from ltps.link.frames import GROUP_WINDOW_SIZE, PRIORITY_COUNT, STATUS_FIELD_COUNT
from ltps.link.path_mtu import PathMtu
from ltps.link.probe_timer import ProbeTimer
from ltps.link.rate_ceiling import LossCounter, count_packets, get_loss_rate
from ltps.link.receive_history import ReceiveHistory, ReplayWindow
from ltps.link.scheduler import Scheduler

# How a transfer is delivered.
CHUNKS_ONCE, CHUNKS_REPAIRED, STREAM, UNRELIABLE, DISCOVERY = range(5)

# A notification is (type, index, start, stop, priority, stream offset). For these types, the index
# is a connection's. `start` and `stop` are rows for chunks, and otherwise bytes of the input batch.
CHUNKS_RECEIVED, CHUNKS_RECOVERED, SEGMENT_RECEIVED, MESSAGE_RECEIVED, DISCOVERY_RECEIVED = range(5)
FIRST_CONTACT = 5
PEER_UNRESPONSIVE = 6
"""`start` is the duration in microseconds, and `stop` the number of unacknowledged datagrams."""
MTU_REDUCED = 7
"""`start` is the new MTU."""
PATH_PROBED = 8
# For these types, the index is a transfer's.
TRANSFER_SENT, TRANSFER_RELEASED, CHUNKS_OVERSIZED = range(9, 12)
SYMBOLS_EXHAUSTED, SPANS_EXHAUSTED = range(12, 14)
"""A table should grow. The index is the number of its used entries."""
PEER_RESPONSIVE = 14
"""Has the fields of PEER_UNRESPONSIVE, for the whole outage."""
MIN_FREE_SPAN_COUNT = 512
NOTIFICATION_SIZE = 6
_LOSS_MEMORY_COUNT = 300
LOSSY_COPY_COUNT = 3


class TransferState(Record):
    """Chunks or bytes in memory that Python keeps alive until `TRANSFER_RELEASED`."""

    priority: int
    mode: int
    data_pointer: int
    lengths_pointer: int
    row_size: int
    chunk_unit_count: int
    """Of the largest chunk."""
    stream_offset: int
    span_count: int
    has_callback: bool
    last_span_start: int
    """The callback is due after the span that was queued with this start."""
    chunk_count: int
    first_protected: int
    """The index of the first chunk that belongs to a group, or `chunk_count`."""
    group_size: int
    first_group_number: int
    parity_number: int
    """The packet number of the newest parity datagram."""


class Span(Record):
    """Chunk indices or bytes of a transfer: queued, or sent in one datagram and its copies.

    A span without a transfer stands for an ack-eliciting status.
    """

    successor: int
    transfer_index: int
    start: int
    stop: int
    last_number: int
    """The packet number of the last copy, or 0 before the first transmission."""
    copy_count: int
    loss_time: float
    is_in_status: bool


class SpanList(Record):
    head: int
    tail: int
    span_count: int
    item_count: int
    """The chunks or bytes in all spans."""


class SendQueue(Record):
    """What one connection has yet to send at one priority, in this order."""

    lost_segments: SpanList
    segments: SpanList
    lost_chunks: SpanList
    chunks: SpanList
    chunk_unit_count: int
    """The estimated size of each queued chunk."""
    stream_offset: int
    """Of the next message."""


class ReceivedGroup(Record):
    number: int = -1
    chunk_count: int
    delivered_mask: int
    known: SymbolSet


class GroupEncoder(Record):
    """The group whose chunks are in the symbol table."""

    transfer_index: int
    start: int
    known: SymbolSet
    interpolator: Interpolator


class Path(Record):
    """What the connections to one site share."""

    peer_count: int
    is_inter_site: bool
    rtt: float = 0.005
    """The RTT that a connection assumes until it has its own sample."""
    feedback_request_time: float = -math.inf
    sent_bytes: int
    acknowledged_count: int
    lost_count: int
    loss: LossCounter
    send_loss: LossCounter
    receive_loss: LossCounter
    """Cumulative."""
    delivery_rate: DeliveryRate
    send_scheduler: Scheduler
    grant_scheduler: Scheduler


class Connection(Record):
    timer: float = math.inf
    """When the connection needs a flush; -inf after any change that may require a status."""
    index: int
    path_index: int
    is_closed: bool
    is_unverified: bool
    """Only a discovery datagram has arrived, so the peer is not probed."""
    has_new_segments: bool
    has_unreported_loss: bool
    is_status_critical: bool
    """A step waits for the next status: for its messages, or for the repair that it starts."""
    queued_priorities: int
    """A bit is set for each queue that may have data."""
    last_number: int
    sent_count: int
    credit_limit: int
    announced_demand: int
    repairable_count: int
    """The spans in `sent_spans` that are not in a status."""
    ack_request: int
    """For the next status. Any value but `ACK_NONE` makes a status due."""
    requested_copy_count: int
    sent_serial: int
    received_serial: int
    last_serial: int
    """Of the status that arrived last, to skip its copies."""
    acknowledged_largest: int
    acknowledged_count: int
    unanswered_count: int
    max_peer_count: int
    ack_delay: float
    interval_min_rtt: float = math.inf
    """Since the counters were last collected."""
    send_time: float = -math.inf
    send_class: int
    """The traffic class whose controller paced the data that was sent last."""
    feedback_time: float = -math.inf
    data_time: float = -math.inf
    acknowledged_time: float = -math.inf
    status_due_time: float = math.inf
    loss: LossCounter
    """Of both directions."""
    send_loss: LossCounter
    sent_group_count: int
    largest_group_number: int
    complete_group_mask: int
    held_counts: Annotated[Words, int, 2]
    """The received and the recovered chunks that wait for `gather_chunks`."""
    delivery_rows: Annotated[Words, int, 2]
    reported_loss: LossCounter
    """`Path.receive_loss` at the last status."""
    sent_spans: SpanList
    unreliable_spans: SpanList
    probe: ProbeTimer
    path_mtu: PathMtu
    account: CreditAccount
    history: ReceiveHistory
    queues: Annotated[list[SendQueue], SendQueue, PRIORITY_COUNT]
    discovery_window: ReplayWindow
    groups: Annotated[list[ReceivedGroup], ReceivedGroup, GROUP_WINDOW_SIZE]


class SharedState(Record):
    max_payload_size: int
    connection_count: int
    notification_count: int
    has_due_callback: bool
    output_time: float
    mtu_probe_time: float
    """When the next path MTU probe may leave."""
    output_delay: float
    """How long datagrams currently wait in this process before they are sent."""
    is_output_taken: bool
    output_burst_count: int
    output_row_count: int
    used_span_count: int = 1
    free_span_index: int
    """The head of the list of freed spans. If it is empty, the used spans are the first ones."""
    first_grant_path: int
    discovery_number: int
    sent_count: int
    received_count: int
    duplicate_count: int
    rejected_count: int
    free_symbol_row: int
    """The head of the list of freed rows, which their first words link."""
    allocated_symbol_count: int
    batch_recovered_count: int
    held_count: int
    has_transfer_ended: bool
    """Whether the held chunks probably complete a transfer."""
    pool: CreditPool
    scratch: Annotated[Words, int, STATUS_FIELD_COUNT]
    encoder: GroupEncoder
    decoder: Interpolator


class Link(NamedTuple):
    """All state of one endpoint."""

    shared: SharedState
    connections: np.ndarray
    paths: np.ndarray
    transfers: np.ndarray
    spans: np.ndarray
    successors: Words
    """The links of the schedulers' queues."""
    notifications: Words
    symbols: Words


@jitable
def add_notification(link: Link, notification_type: int, index: int, start: int, stop: int) -> None:
    offset, words = link.shared.notification_count * NOTIFICATION_SIZE, link.notifications
    words[offset] = notification_type
    words[offset + 1] = index
    words[offset + 2] = start
    words[offset + 3] = stop
    link.shared.notification_count += 1


@jitable
def notify_segment(
    link: Link, index: int, start: int, stop: int, priority: int, stream_offset: int
) -> None:
    """Add `SEGMENT_RECEIVED`, or extend the previous notification if the segment continues it."""
    offset, words = link.shared.notification_count * NOTIFICATION_SIZE, link.notifications
    previous = offset - NOTIFICATION_SIZE
    if (
        offset
        and words[previous] == SEGMENT_RECEIVED
        and words[previous + 3] == start
        and words[previous + 4] == priority
        and words[previous + 5] + start - words[previous + 2] == stream_offset
    ):
        words[previous + 3] = stop
    else:
        add_notification(link, SEGMENT_RECEIVED, index, start, stop)
        words[offset + 4] = priority
        words[offset + 5] = stream_offset


@jitable
def record_loss(connection: Connection, path: Path, packet_count: int, lost_count: int) -> None:
    count_packets(connection.loss, packet_count, lost_count, _LOSS_MEMORY_COUNT)
    count_packets(path.loss, packet_count, lost_count, _LOSS_MEMORY_COUNT)


@jitable
def estimate_loss_rate(connection: Connection, path: Path) -> float:
    """With many peers, the path's rate follows a burst several steps before a connection's."""
    return max(get_loss_rate(connection.loss), get_loss_rate(path.loss))


@jitable
def count_copies(loss_rate: float) -> int:
    """Return how often to send a datagram whose loss would cost a round trip."""
    return LOSSY_COPY_COUNT if loss_rate > 0.08 else 1 + (loss_rate > 0.005)


@jitable
def record_send_loss(
    connection: Connection, path: Path, packet_count: int, lost_count: int
) -> None:
    record_loss(connection, path, packet_count, lost_count)
    count_packets(connection.send_loss, packet_count, lost_count, _LOSS_MEMORY_COUNT)
    count_packets(path.send_loss, packet_count, lost_count, _LOSS_MEMORY_COUNT)


@jitable
def estimate_send_loss_rate(connection: Connection, path: Path) -> float:
    """Return the path's rate, unless the connection's exceeds it by more than sampling noise."""
    rate = get_loss_rate(connection.send_loss)
    noise = math.sqrt(rate / max(connection.send_loss.packet_count, 1.0))
    return max(rate - noise, get_loss_rate(path.send_loss))


@jitable
def request_flush(connection: Connection) -> None:
    connection.timer = -math.inf


@jitable
def request_status(connection: Connection) -> None:
    connection.timer = connection.status_due_time = -math.inf


@jitable
def request_acknowledgment(connection: Connection, ack_request: int) -> None:
    connection.ack_request = max(connection.ack_request, ack_request)
    request_flush(connection)
