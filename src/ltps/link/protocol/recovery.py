"""Matches acknowledgments with sent packets, and detects their loss."""

import math

from ltps.link.compilation import Words, jitable
from ltps.link.protocol import congestion, fairness, overflow, path_mtu, state, wire
from ltps.link.protocol.payload_queue import (
    enqueue_payload,
    finish_payload,
    get_group_index,
    needs_repair,
    release_reference,
)
from ltps.link.protocol.state import (
    Connection,
    Core,
    SentPacket,
    view_outgoing,
    view_packet,
    view_path,
)
from ltps.link.protocol.wire import GROUP_SIZE

UNRESPONSIVE_PROBE_COUNT = 4
"""After so many unanswered probes, a peer gets no more data."""
_MIN_PROBE_MARGIN_S = 0.001
_MAX_PROBE_INTERVAL_S = 0.25
_MAX_REORDER_WINDOW_S = 0.01
_LOST_PACKET_LIFETIME_S = 0.03
"""A lost packet is remembered for this long, in case it was only reordered."""
_MAX_SEGMENT_FAILURE_COUNT = 8
_SEGMENTATION_PAUSE_S = 30.0
_BACKOFF_PROBE_COUNT = 16
_MIN_BURST_SILENCE_S, _MAX_BURST_COUNT = 0.03, 4
"""After this silence, so many probes have many copies, to outlast a burst of loss."""
_PROBE_CHARGE = 416
"""What a probe takes of a receiver's budget, in which a datagram counts half of its memory."""
_MIN_OUTAGE_S, _MIN_OUTAGE_PROBE_COUNT = 0.1, 7


@jitable
def is_responsive(connection: Connection) -> bool:
    """Return whether data may be sent. The first probe tells the peer this process's id."""
    return connection.has_contact and connection.probe_count < UNRESPONSIVE_PROBE_COUNT


@jitable
def get_probe_time(connection: Connection) -> float:
    has_work = state.has_queued_payloads(connection) or connection.mtu.tested_mtu != 0
    is_waiting = connection.in_flight_size != 0 or path_mtu.is_awaiting_ack(connection.mtu)
    if not (
        is_waiting or connection.verification_count or (has_work and not is_responsive(connection))
    ):
        return math.inf
    count = connection.probe_count
    interval = connection.rtt + max(2 * connection.rtt_deviation, _MIN_PROBE_MARGIN_S)
    interval *= 1 + count // 4 + 2 * max(count - _BACKOFF_PROBE_COUNT, 0)
    return connection.send_time + min(interval, _MAX_PROBE_INTERVAL_S)


@jitable
def _resolve_packet(core: Core, connection: Connection, packet: SentPacket, is_acked: bool) -> None:
    """A packet that was resolved as lost may still be resolved as acknowledged."""
    payload, symbol_index = view_outgoing(packet.payload), packet.symbol_index
    index = get_group_index(payload, symbol_index)
    group = state.view_group(payload, index)
    if not packet.is_lost:
        connection.in_flight_size -= packet.packet_size
        connection.lanes[payload.lane].in_flight_size -= packet.packet_size
        group.in_flight_count -= 1
    if payload.is_finished:
        return
    bit = 1 << symbol_index % GROUP_SIZE if symbol_index < payload.chunk_count else 0
    if not is_acked:
        group.lost_mask |= bit
    elif not group.acked_mask & bit:
        group.acked_mask |= bit
        group.acked_count += 1
        if group.acked_count == min(GROUP_SIZE, payload.chunk_count - index * GROUP_SIZE):
            payload.incomplete_group_count -= 1
    if not payload.incomplete_group_count:
        finish_payload(core, connection, payload)
    elif needs_repair(payload, index):
        payload.has_lost_tail |= not (is_acked or packet.next_packet)
        payload.repair_cursor = min(payload.repair_cursor, index)
        payload.parity_cursor = min(payload.parity_cursor, index)
        enqueue_payload(connection, payload, payload.priority)


@jitable
def remove_packet(connection: Connection, previous: int, address: int) -> None:
    packet = view_packet(address)
    if previous:
        view_packet(previous).next_packet = packet.next_packet
    else:
        connection.first_packet = packet.next_packet
    if connection.last_packet == address:
        connection.last_packet = previous
    release_reference(view_outgoing(packet.payload))
    state.free(address)


@jitable
def _check_segmentation(
    connection: Connection, has_acked: bool, has_lost: bool, now: float
) -> None:
    """Some paths deliver single datagrams, but drop every GSO packet."""
    connection.segment_failure_count = (connection.segment_failure_count + has_lost) * (
        not has_acked
    )
    if connection.segment_failure_count == _MAX_SEGMENT_FAILURE_COUNT:
        connection.segment_failure_count = 0
        connection.segmentation_time = now + _SEGMENTATION_PAUSE_S


@jitable
def _report_outage(core: Core, connection: Connection, kind: int, now: float) -> None:
    duration_us = int((now - connection.silence_start_time) * 1e6)
    state.add_result(core, kind, connection.address, duration_us, connection.unanswered_count)


@jitable
def record_probe(core: Core, connection: Connection, now: float) -> int:
    """Call it at `get_probe_time`. Return the number of probes to send."""
    if connection.verification_count:
        connection.verification_count -= 1
        return 1
    if not connection.probe_count:
        connection.unanswered_count, connection.burst_count = int(connection.in_flight_size > 0), 0
        connection.silence_start_time = connection.send_time if connection.in_flight_size else now
    count = connection.probe_count = connection.probe_count + 1
    copy_count = 1 if count < UNRESPONSIVE_PROBE_COUNT else 2
    is_silent = copy_count > 1 and now > connection.silence_start_time + _MIN_BURST_SILENCE_S
    has_room = 2 * connection.in_flight_size < connection.receive_budget
    if is_silent and has_room and connection.burst_count < _MAX_BURST_COUNT:
        copy_count, connection.burst_count = core.max_probe_copy_count, connection.burst_count + 1
    if connection.has_contact:
        room = (connection.receive_budget - connection.in_flight_size) // _PROBE_CHARGE
        copy_count = max(min(copy_count, room - connection.unanswered_count), 1)
    is_long = now > connection.silence_start_time + _MIN_OUTAGE_S
    if is_long and count >= _MIN_OUTAGE_PROBE_COUNT and not connection.is_outage_reported:
        connection.is_outage_reported = True
        _report_outage(core, connection, state.PEER_UNRESPONSIVE, now)
    connection.unanswered_count += copy_count
    return copy_count


@jitable
def _is_own_path(connection: Connection, address: int) -> bool:
    """A packet's path is freed when its connection joins a site's path."""
    return address in (connection.path, connection.path + state.PATH_RECORD_SIZE)


@jitable
def _record_packets(
    connection: Connection,
    path_address: int,
    acked_size: int,
    acked_count: int,
    lost_count: int,
    send_time: float,
    now: float,
) -> None:
    """Count a run of resolved packets of one path. The last was sent at `send_time`."""
    connection.lost_count += lost_count
    connection.acked_size += acked_size
    if not acked_count and connection.probe_count >= UNRESPONSIVE_PROBE_COUNT:
        return  # An outage is not a loss rate.
    if acked_count + lost_count and _is_own_path(connection, path_address):
        path = view_path(path_address)
        overflow.record_losses(path, acked_count + lost_count, lost_count, send_time, now)
        congestion.record_delivery(path, acked_size, now)


@jitable
def resolve_packets(core: Core, connection: Connection, bitmap: Words, now: float) -> None:
    """Resolve the packets up to the highest acknowledged one. A timer passes an empty `bitmap`."""
    highest, previous, address = connection.highest_acked, 0, connection.first_packet
    acked_size = acked_count = lost_count = max_acked_size = max_lost_size = 0
    has_acked_segment = has_lost_segment = False
    send_time, connection.loss_time, path_address = -math.inf, math.inf, 0
    while address and view_packet(address).number <= highest:
        packet = view_packet(address)
        if packet.path != path_address:
            _record_packets(
                connection, path_address, acked_size, acked_count, lost_count, send_time, now
            )
            path_address, acked_size, acked_count, lost_count = packet.path, 0, 0, 0
        following = packet.next_packet
        is_acked = state.is_packet_acked(bitmap, highest, packet.number)
        packet.overtaken_time = min(packet.overtaken_time, now)
        loss_time = packet.overtaken_time + connection.reorder_window
        if is_acked:
            _resolve_packet(core, connection, packet, is_acked)
            has_acked_segment |= packet.is_segment
            max_acked_size = max(max_acked_size, packet.packet_size)
            connection.acked_count += 1
            if packet.is_lost:
                connection.lost_count -= 1
                delay = min(1.25 * (now - packet.overtaken_time), _MAX_REORDER_WINDOW_S)
                connection.reorder_window += max(delay - connection.reorder_window, 0.0) / 4
            else:
                acked_size, acked_count = acked_size + packet.packet_size, acked_count + 1
                send_time = packet.send_time
        elif not packet.is_lost and now >= loss_time:
            _resolve_packet(core, connection, packet, is_acked)
            packet.is_lost, send_time = True, packet.send_time
            has_lost_segment |= packet.is_segment
            max_lost_size = max(max_lost_size, packet.packet_size)
            lost_count += 1
            connection.reorder_window *= 0.97
        elif not packet.is_lost:
            connection.loss_time = min(connection.loss_time, loss_time)
        if is_acked or (packet.is_lost and now > loss_time + _LOST_PACKET_LIFETIME_S):
            remove_packet(connection, previous, address)
        else:
            previous = address
        address = following

    _check_segmentation(connection, has_acked_segment, has_lost_segment, now)
    path_mtu.check_packet_sizes(core, connection, max_acked_size, max_lost_size)
    _record_packets(connection, path_address, acked_size, acked_count, lost_count, send_time, now)


@jitable
def handle_ack(
    core: Core, connection: Connection, highest: int, body: Words, arrival_time: float, now: float
) -> None:
    word, path = body[wire.RECEIVER_WORD], view_path(connection.path)
    connection.receive_budget = max(word >> wire.BUDGET_SHIFT, 1) << 10
    for lane in range(0 if path.is_inter_site else state.LANE_COUNT):
        local_path = view_path(connection.path + lane * state.PATH_RECORD_SIZE)
        local_path.local_peer_count = max(core.sender_count, core.previous_sender_count)
        local_path.sender_count = max(word >> wire.SENDER_COUNT_SHIFT & wire.MAX_SENDER_COUNT, 1)
    address = connection.first_packet
    while address and view_packet(address).number < highest:
        address = view_packet(address).next_packet
    is_symbol = address != 0 and view_packet(address).number == highest
    index = highest % state.TIMED_PROBE_COUNT
    send_time = connection.probe_times[index]
    if connection.probe_numbers[index] > highest:  # So many probes are in flight.
        connection.rtt = max(connection.rtt, arrival_time - send_time)
    if connection.probe_numbers[index] != highest:
        send_time = math.inf
    if is_symbol:
        send_time = view_packet(address).send_time
    if highest > connection.highest_acked and connection.route_time <= send_time <= arrival_time:
        rtt, hold_s = arrival_time - send_time, (word & wire.MAX_HOLD_US) * 1e-6
        transit = (body[wire.ARRIVAL_WORD] & ~wire.MEAN_CODE_MASK) * 1e-9 - send_time
        has_path = is_symbol and _is_own_path(connection, view_packet(address).path)
        path = view_path(view_packet(address).path) if has_path else path
        congestion.record_delays(connection, path, rtt, hold_s, transit, now)
        if has_path and send_time >= path.sample_send_time:  # No shared queue reorders packets.
            packet, mean_code = view_packet(address), body[wire.ARRIVAL_WORD] & wire.MEAN_CODE_MASK
            fairness.record_mean_code(path, mean_code, packet.rate_code)
            congestion.correct_prediction(path, packet, connection.queue_delay, now)
    connection.highest_acked = highest
    resolve_packets(core, connection, body[wire.BITMAP_WORD :], now)
    path_mtu.handle_ack(core, connection, body[wire.BITMAP_WORD :])
    if is_symbol and not connection.payload_count:
        congestion.schedule_calibration(connection, state.get_random_fraction(core), now)
    if connection.is_outage_reported:
        _report_outage(core, connection, state.PEER_RESPONSIVE, now)
    connection.probe_count, connection.is_outage_reported = 0, False
