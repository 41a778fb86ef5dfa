"""Processes a batch of authenticated datagrams."""

from ltps.link.burst import PACKET_OVERHEAD, BatchArrays, BurstHeader, count_units
from ltps.link.chunk_delivery import gather_chunks, hold_chunks
from ltps.link.compilation import Bytes, jitable
from ltps.link.congestion import add_delay_sample, add_loss_sample
from ltps.link.credit import (
    consume_credit,
    get_allowance,
    get_limit,
    is_sender_blocked,
    record_demand,
)
from ltps.link.frames import (
    FRAME_TYPE_SIZE,
    LIMIT_FRAME,
    MAX_SEGMENT_COUNT,
    PADDING_FRAME,
    PRIORITY_COUNT,
    SEGMENTS_FRAME,
    STATUS_FRAME,
    UNRELIABLE_FRAME,
    read_integers,
    read_status,
)
from ltps.link.grants import schedule_grant
from ltps.link.parity_receiver import receive_protected
from ltps.link.path_mtu import finish_probing, start_probing, update_path_mtu
from ltps.link.probe_timer import is_unresponsive
from ltps.link.receive_history import ReplayWindow, accept_packet, record_arrival
from ltps.link.recovery import apply_bitmap, count_received_packets
from ltps.link.state import (
    CHUNKS_RECEIVED,
    DISCOVERY_RECEIVED,
    FIRST_CONTACT,
    MESSAGE_RECEIVED,
    MTU_REDUCED,
    PATH_PROBED,
    PEER_RESPONSIVE,
    Connection,
    Link,
    Path,
    add_notification,
    notify_segment,
    record_loss,
    request_flush,
    request_status,
)
from ltps.link.status_handler import (
    record_feedback,
    schedule_acknowledgment,
    set_credit_limit,
)
from ltps.link.transmitter import CHUNK_KIND, DISCOVERY_KIND, PROTECTED_KIND
from ltps.tensors.memory import get_pointer, memmove

_FEEDBACK_UNIT_COUNT = 48
_FEEDBACK_INTERVAL_S = 0.0015
_IDLE_TIMEOUT_S = 0.01


@jitable
def _remove_replays(
    batch: BatchArrays, burst: BurstHeader, window: ReplayWindow
) -> tuple[int, int, int]:
    """Shrink `burst` to its new datagrams. Return their lowest and highest number and size."""
    pointer, stop = get_pointer(batch.data), burst.start
    lowest, highest, max_size = 2**62, 0, 0
    for row in range(burst.start, burst.stop):
        number, size = batch.packet_numbers[row], batch.lengths[row] + 0
        if accept_packet(window, number):
            if row != stop:
                memmove(pointer + stop * batch.row_size, pointer + row * batch.row_size, size)
                batch.lengths[stop] = size
            lowest, highest = min(lowest, number), max(highest, number)
            max_size = max(max_size, size)
            stop += 1
    burst.stop = stop
    return lowest, highest, max_size


@jitable
def _record_granted_arrival(
    connection: Connection, path: Path, burst: BurstHeader, advance: int, now: float
) -> None:
    """Feed the controller that paces grants."""
    account, delay = connection.account, connection.history.queue_delay
    controller = path.grant_scheduler.controllers[account.grant_class]
    lost_count = advance - (burst.stop - burst.start)
    send_time = min(account.grant_time, burst.arrival_time)
    min_rtt = min(connection.probe.min_rtt, path.rtt)
    add_loss_sample(
        controller,
        path.grant_scheduler.baseline_loss,
        advance,
        1,
        advance,
        lost_count,
        send_time,
        now,
    )
    add_delay_sample(controller, delay, send_time, min_rtt, now)


@jitable
def _record_data(link: Link, connection: Connection, count: int, size: int, now: float) -> None:
    """Account for `count` datagrams with `size` bytes of data, and send feedback if it is due."""
    pool, account, history = link.shared.pool, connection.account, connection.history
    account.datagram_unit_count = count_units(size)
    consume_credit(pool, account, count * account.datagram_unit_count)
    # A sender that rotates among many peers in another site needs feedback on every quantum.
    is_inter_site = link.paths[connection.path_index].is_inter_site
    if now - connection.data_time > _IDLE_TIMEOUT_S and not is_inter_site:
        connection.feedback_time = now
    connection.data_time = now
    allowance = get_allowance(pool, account)
    max_count = max(allowance * 3 >> 2, _FEEDBACK_UNIT_COUNT) // account.datagram_unit_count
    is_due = (
        history.window.largest - history.acknowledged_largest >= max_count
        or now - connection.feedback_time >= _FEEDBACK_INTERVAL_S + connection.ack_delay / 2
    )
    # Without an allowance, grants are the feedback.
    if (is_due and allowance) or is_sender_blocked(account):
        request_status(connection)


@jitable
def _handle_status(
    link: Link,
    connection: Connection,
    burst: BurstHeader,
    data: Bytes,
    offset: int,
    end: int,
    later_count: int,
    now: float,
) -> int:
    """Return the offset of the status's new segments, which exceeds `end` if it is invalid."""
    shared, account, path = link.shared, connection.account, link.paths[connection.path_index]
    status, offset = read_status(data, offset, end, shared.scratch)
    if offset < 0 or status.largest > connection.last_number:
        return end + 1
    if status.serial == connection.last_serial:
        return end
    connection.last_serial = status.serial
    shared.has_transfer_ended |= (
        status.ack_request > 0 and connection.held_counts[CHUNKS_RECEIVED] > 0
    )
    request_flush(connection)
    schedule_acknowledgment(connection, status, shared.pool.peer_count, burst.arrival_time)
    if status.serial > connection.received_serial:
        connection.received_serial = status.serial
        record_demand(shared.pool, account, status, later_count, path.peer_count)
        if account.advertised_limit < min(account.demand_count, get_limit(shared.pool, account)):
            request_status(connection)
        if status.received_count > connection.acknowledged_count:
            if is_unresponsive(connection.probe):
                duration_us = int((now - connection.probe.wait_start_time) * 1e6)
                count = connection.last_number - connection.acknowledged_largest
                add_notification(link, PEER_RESPONSIVE, connection.index, duration_us, count)
            record_feedback(connection, path, status, burst, now)
            apply_bitmap(link, connection, status, data, offset, now)
            mtu = connection.path_mtu
            control_count = count_received_packets(
                status, data, offset, mtu.last_control_number, mtu.control_count
            )
            if update_path_mtu(mtu, status, control_count, now):
                size = mtu.payload_size + PACKET_OVERHEAD
                add_notification(link, MTU_REDUCED, connection.index, size, 0)
        set_credit_limit(link, connection, status.credit_limit)
    return offset + status.bitmap_size


@jitable
def _read_segments(link: Link, index: int, data: Bytes, offset: int, end: int, target: int) -> int:
    """Move the data of a frame's segments down to `target`, and return the next target.

    Consecutive segments thereby become one range of `data`, and one notification.
    """
    values, pointer = link.shared.scratch, get_pointer(data)
    for _ in range(MAX_SEGMENT_COUNT):
        if offset >= end:
            break
        offset = read_integers(data, offset, end, values, 3)
        priority, stream_offset, size = values[0], values[1], values[2]
        if offset + size > end or priority >= PRIORITY_COUNT:
            offset = end + 1
            break
        memmove(pointer + target, pointer + offset, size)
        notify_segment(link, index, target, target + size, priority, stream_offset)
        target += size
        offset += size
    link.shared.rejected_count += int(offset != end)
    return target


@jitable
def receive_batch(link: Link, batch: BatchArrays, burst_count: int, now: float) -> None:
    shared = link.shared
    for burst_index in range(burst_count):
        burst = batch.headers[burst_index]
        index, stop = burst.connection_index, burst.stop
        connection = link.connections[index]
        history, account = connection.history, connection.account
        shared.received_count += stop - burst.start
        if connection.is_closed:
            continue
        window = connection.discovery_window if burst.kind == DISCOVERY_KIND else history.window
        previous_largest = window.largest
        lowest, highest, max_size = _remove_replays(batch, burst, window)
        shared.duplicate_count += stop - burst.stop
        count, advance = burst.stop - burst.start, window.largest - previous_largest
        if not count:
            continue
        if burst.kind != DISCOVERY_KIND:
            if not history.received_count:
                connection.is_unverified = False
                add_notification(link, FIRST_CONTACT, index, 0, 0)
            history.received_count += count
            history.payload_size = max(history.payload_size, max_size)
            mtu = connection.path_mtu
            mtu.max_received_size = max(mtu.max_received_size, max_size)
            record_arrival(history, burst, lowest, highest, now)
            path = link.paths[connection.path_index]
            record_loss(connection, path, advance, advance - count)
            path.receive_loss.packet_count += advance
            path.receive_loss.lost_count += advance - count
            connection.has_unreported_loss |= advance > count
            connection.unanswered_count = 0
            if not get_allowance(shared.pool, account) and account.reservation:
                _record_granted_arrival(connection, path, burst, advance, now)
        if burst.kind == PROTECTED_KIND:
            receive_protected(link, batch, connection, burst)
            burst.kind = CHUNK_KIND
        if burst.kind == CHUNK_KIND:
            _record_data(link, connection, advance, max_size, now)
            hold_chunks(link, connection, CHUNKS_RECEIVED, burst.start, burst.stop)
            shared.has_transfer_ended |= not advance  # Its closing status may have overtaken it.
        else:
            _handle_frames(link, batch, connection, burst, window.largest - highest, now)
        if finish_probing(connection.path_mtu):
            add_notification(link, PATH_PROBED, index, 0, 0)
        schedule_grant(link, connection)


@jitable
def _handle_frames(
    link: Link,
    batch: BatchArrays,
    connection: Connection,
    burst: BurstHeader,
    later_count: int,
    now: float,
) -> None:
    """`later_count` received packets have overtaken `burst`."""
    data, index = batch.data, connection.index
    target, data_count, data_size = burst.start * batch.row_size, 0, 0
    for row in range(burst.start, burst.stop):
        start = row * batch.row_size
        offset, end, frame_type = start + FRAME_TYPE_SIZE, start + batch.lengths[row], data[start]
        if burst.kind == DISCOVERY_KIND:
            add_notification(link, DISCOVERY_RECEIVED, index, start, end)
        elif offset > end or frame_type > LIMIT_FRAME:
            link.shared.rejected_count += 1
        elif frame_type == UNRELIABLE_FRAME:
            add_notification(link, MESSAGE_RECEIVED, index, offset, end)
            target = end
        elif frame_type == LIMIT_FRAME:
            start_probing(connection.path_mtu, end - start)
            request_flush(connection)
        elif frame_type != PADDING_FRAME:
            # A status's `sent_count` includes the preceding segments.
            data_count = data_count + 1 if frame_type == SEGMENTS_FRAME else 0
            data_size = max(data_size, end - start)
            if frame_type == STATUS_FRAME:
                offset = _handle_status(
                    link, connection, burst, data, offset, end, later_count, now
                )
            target = _read_segments(link, index, data, offset, end, target)
    if data_count:
        _record_data(link, connection, data_count, data_size, now)


@jitable
def deliver_batch(
    link: Link, batch: BatchArrays, delivery: BatchArrays, burst_count: int, now: float
) -> int:
    receive_batch(link, batch, burst_count, now)
    return gather_chunks(link, batch, delivery)
