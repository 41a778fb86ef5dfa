"""Decides when a connection sends a status, and writes it.

Liveness invariant: an ack-eliciting status is repeated until one is acknowledged. One is sent
- after the last datagram of a priority or of the credit, which reveals a lost tail;
- when the backlog exceeds the credit;
- when new credit unblocks the peer.
"""

import math

from ltps.link.burst import BatchArrays
from ltps.link.compilation import NULL, jitable
from ltps.link.credit import get_limit, is_sender_blocked
from ltps.link.frames import (
    ACK_DELAYED,
    ACK_IMMEDIATE,
    ACK_NONE,
    BULK_PRIORITY,
    CRITICAL_PRIORITIES,
    GROUP_WINDOW_SIZE,
    MAX_COPY_COUNT,
    MAX_SEGMENT_COUNT,
    MAX_SITE_PACKET_COUNT,
    PRIORITY_COUNT,
    STATUS_OVERHEAD,
    Status,
    write_status,
)
from ltps.link.path_mtu import BASE_PAYLOAD_SIZE, MIN_PAYLOAD_SIZE
from ltps.link.probe_timer import await_acknowledgment
from ltps.link.receive_history import (
    REORDERING_MEMORY_S,
    estimate_host_delay,
    get_bitmap_size,
    write_bitmap,
)
from ltps.link.recovery import track_span
from ltps.link.send_queue import (
    count_queued_units,
    create_span,
    get_stream_size,
    schedule_queue,
)
from ltps.link.state import (
    LOSSY_COPY_COUNT,
    Connection,
    Link,
    Path,
    count_copies,
    estimate_loss_rate,
    estimate_send_loss_rate,
)
from ltps.link.status_handler import get_ack_delay
from ltps.link.transmitter import FRAME_KIND, emit_datagram, write_segments

_LOSSY_DOUBLING_S = 0.008
_CLEAN_DOUBLING_S = 0.04
_MAX_LOSS_BURST_S = 1.0
"""After a longer silence the peer is lost or cut off, and more copies only congest the link."""
_PROBE_DATAGRAM_BUDGET = 640
"""The most copies that all peers of a stalled process send in one round of probes."""
_MAX_CRITICAL_COPY_COUNT = 8
_MAX_CRITICAL_LOSS_COUNT = 0.05
"""The expected number of statuses that lose all copies, if all pairs of peers exchange one."""


@jitable
def _select_small_streams(link: Link, connection: Connection) -> int:
    """Return a bit for each stream that fits in a status, and leave the others to the pacer."""
    # Later probes are small: they have many copies and must pass a path MTU black hole.
    is_small = connection.probe.probe_count > 3
    max_size = MIN_PAYLOAD_SIZE if is_small else BASE_PAYLOAD_SIZE
    free_size = min(max_size, connection.path_mtu.payload_size)
    free_size -= STATUS_OVERHEAD + get_bitmap_size(connection.history)
    free_count, priorities = MAX_SEGMENT_COUNT, 0
    for priority in range(PRIORITY_COUNT):
        queue = connection.queues[priority]
        size = get_stream_size(queue)
        if size:
            count = queue.lost_segments.span_count + queue.segments.span_count
            if size <= free_size and count <= free_count and priority != BULK_PRIORITY:
                priorities |= 1 << priority
                free_size -= size
                free_count -= count
            else:
                schedule_queue(link, connection, priority)
    return priorities


@jitable
def _choose_copy_count(connection: Connection, path: Path, now: float) -> int:
    if not connection.ack_request and not connection.requested_copy_count:
        return 1
    probe, loss_rate = connection.probe, estimate_loss_rate(connection, path)
    # The estimate lags behind a burst of loss.
    count = LOSSY_COPY_COUNT if connection.has_unreported_loss else count_copies(loss_rate)
    if connection.is_status_critical:
        send_loss_rate = max(estimate_send_loss_rate(connection, path), 1e-9)
        max_probability = _MAX_CRITICAL_LOSS_COUNT / float(connection.max_peer_count) ** 2
        critical_count = math.log(max_probability) / math.log(min(send_loss_rate, 0.5))
        count = max(count, min(math.ceil(critical_count), _MAX_CRITICAL_COPY_COUNT))
    if probe.probe_count and now - probe.wait_start_time < _MAX_LOSS_BURST_S:
        # More copies outlast a burst of loss. On a clean path the peer is probably just busy.
        doubling_s = _LOSSY_DOUBLING_S if loss_rate > 0.002 else _CLEAN_DOUBLING_S
        exponent = min((now - probe.wait_start_time) / doubling_s, float(MAX_COPY_COUNT))
        # Bursts of loss hit a few peers at a time, so the budget for a stall does not bound them.
        max_count = max(_PROBE_DATAGRAM_BUDGET // connection.max_peer_count, count * count)
        max_count = min(max_count, MAX_COPY_COUNT)
        count = max(count, min(int(2.0**exponent), max_count))
    return max(count, connection.requested_copy_count)


@jitable
def _take_site_loss(connection: Connection, path: Path) -> tuple[int, int]:
    """Return the path's packet and loss counts that the connection has not reported yet."""
    total, reported = path.receive_loss, connection.reported_loss
    packet_count = total.packet_count - reported.packet_count
    lost_count = max(total.lost_count - reported.lost_count, 0.0)  # Reordering lowers the total.
    reported.packet_count += packet_count
    reported.lost_count += lost_count
    if not 0 <= packet_count <= MAX_SITE_PACKET_COUNT:  # It was idle, or has changed its path.
        reported.lost_count = total.lost_count
        return 0, 0
    return int(packet_count), int(min(lost_count, packet_count))


@jitable
def _build_status(
    connection: Connection,
    path: Path,
    peer_count: int,
    backlog_count: int,
    backlog_priority: int,
    copy_count: int,
    now: float,
) -> Status:
    history = connection.history
    connection.sent_serial += 1
    site_packet_count, site_lost_count = _take_site_loss(connection, path)
    if not connection.probe.probe_count:
        # A lost acknowledgment costs only a probe, so it does without a critical status's copies.
        copy_count = count_copies(estimate_loss_rate(connection, path))
    return Status(
        connection.sent_serial,
        connection.ack_request,
        copy_count,
        peer_count,
        path.peer_count,
        connection.account.advertised_limit,
        connection.sent_count,
        backlog_count,
        backlog_priority,
        history.window.largest,
        history.received_count,
        max(history.payload_size, history.previous_payload_size),
        history.transit_us,
        int(history.queue_delay * 1e6),
        site_packet_count,
        site_lost_count,
        int(estimate_host_delay(history, peer_count) * 1e6),
        int(now - history.reordering_time < REORDERING_MEMORY_S),
        connection.largest_group_number << GROUP_WINDOW_SIZE
        | connection.complete_group_mask & (1 << GROUP_WINDOW_SIZE) - 1,
        get_bitmap_size(history),
    )


@jitable
def send_status_if_due(link: Link, batch: BatchArrays, connection: Connection, now: float) -> None:
    """The status carries the messages that fit in it."""
    priorities = _select_small_streams(link, connection) if connection.has_new_segments else 0
    connection.has_new_segments = False
    backlog_count, backlog_priority = 0, BULK_PRIORITY
    for priority in range(PRIORITY_COUNT):
        count = count_queued_units(connection, priority)
        if count and not priorities >> priority & 1:
            backlog_count += count
            backlog_priority = min(backlog_priority, priority)
    demand = connection.sent_count + backlog_count
    is_eliciting = priorities != 0
    if demand != connection.announced_demand:
        connection.announced_demand = -1
        is_eliciting |= backlog_count > 0 and demand > connection.credit_limit
    if not (is_eliciting or connection.ack_request or now >= connection.status_due_time):
        return

    pool, account, path = link.shared.pool, connection.account, link.paths[connection.path_index]
    was_blocked = is_sender_blocked(account)
    if connection.history.received_count:
        account.advertised_limit = get_limit(pool, account)
    if is_eliciting or (was_blocked and not is_sender_blocked(account)):
        connection.ack_request = max(connection.ack_request, ACK_DELAYED)
    connection.is_status_critical |= priorities & CRITICAL_PRIORITIES != 0
    if connection.is_status_critical:
        connection.ack_request = ACK_IMMEDIATE
    copy_count = _choose_copy_count(connection, path, now)
    status = _build_status(
        connection, path, pool.peer_count, backlog_count, backlog_priority, copy_count, now
    )
    start = link.shared.output_row_count * batch.row_size
    offset = write_status(batch.data, start, status)
    write_bitmap(connection.history, batch.data, offset, status.bitmap_size)
    size = offset + status.bitmap_size - start
    for priority in range(PRIORITY_COUNT):
        if priorities >> priority & 1:
            size = write_segments(link, batch, connection, priority, size, copy_count)
    if status.ack_request:
        track_span(link, connection, create_span(link, NULL, 0, 0), copy_count, True)
        ack_delay = (
            0.0 if status.ack_request == ACK_IMMEDIATE else get_ack_delay(connection, status)
        )
        await_acknowledgment(connection.probe, connection.last_number + 1, ack_delay, path.rtt, now)
        connection.ack_request, connection.announced_demand = ACK_NONE, demand
    emit_datagram(link, batch, connection, FRAME_KIND, size, copy_count)
    connection.feedback_time, connection.status_due_time = now, math.inf
    connection.requested_copy_count = 0
    connection.has_unreported_loss = connection.is_status_critical = False
