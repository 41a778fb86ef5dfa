"""Fills the output buffer with encrypted control datagrams and symbols."""

import math

from ltps.link.compilation import jitable
from ltps.link.native import aegis_encrypt
from ltps.link.protocol import congestion, fairness, path_mtu, payload_queue, recovery, state, wire
from ltps.link.protocol.overflow import get_loss_rate
from ltps.link.protocol.parity import encode_parity
from ltps.link.protocol.payload_queue import NO_SYMBOL
from ltps.link.protocol.state import (
    Connection,
    Core,
    Datagram,
    Outgoing,
    Path,
    SentPacket,
    view_connection,
    view_path,
)
from ltps.link.protocol.wire import HEADER_SIZE, MAX_GSO_SEGMENT_COUNT, MAX_GSO_SIZE
from ltps.tensors.memory import get_pointer, memmove

_MAX_LOSS_RATE = 0.4
"""Bounds the parity."""
_MIN_LOSS_RATE = 0.001
_BURST_LOSS_RATE = 0.25
"""Assumed for the repair of a lost tail."""
_MIN_TAIL_PROBE_RTT_S = 0.005
"""On a longer path, a probe follows data without parity, which saves the wait for a timeout."""
_ACK_INTERVAL_S = 0.0005
_BUSY_MARGIN_S = 0.002
_BUSY_BULK_SHARE, _MAX_BULK_CREDIT = 0.04, 32768
"""While payloads use a path, bulk data gets this share of their bytes."""
_SATURATION_S, _SATURATED_BULK_SHARE = 0.5, 0.15
"""Its share once they have left it no idle time for so long."""
_BUSY_BUDGET_SHARE = 0.25
_CONTROL_WINDOW_SIZE = 8192
"""Control messages of one chunk bypass the pacer, and may exceed the window by this much."""


@jitable
def _has_room(core: Core) -> bool:
    """Return whether the output can take a quantum and a probe, or the probes for one peer."""
    has_bytes = core.output_size + 2**16 + wire.DATAGRAM_OVERHEAD <= state.OUTPUT_BUFFER_SIZE
    return has_bytes and core.output_count + MAX_GSO_SEGMENT_COUNT < state.MAX_OUTPUT_COUNT


@jitable
def _reserve_datagram(core: Core, connection: Connection, size: int) -> Datagram:
    datagram = core.output[core.output_count]
    datagram.data, datagram.datagram_size = core.output_buffer + core.output_size, size
    datagram.connection, datagram.port_index = connection.address, state.CURRENT_ROUTE
    datagram.is_continuation = False
    core.output_count += 1
    core.output_size += size
    core.sent_count += 1
    connection.sent_size += size + wire.IP_UDP_HEADER_SIZE
    return datagram


@jitable
def _add_datagram(
    core: Core, connection: Connection, number: int, tag: int, descriptor: int, body_size: int
) -> Datagram:
    """The caller fills the body, or points `body` to it, and then encrypts the datagram."""
    datagram = _reserve_datagram(core, connection, body_size + wire.DATAGRAM_OVERHEAD)
    datagram.number, datagram.body = number, datagram.data + HEADER_SIZE
    header = state.view_words(datagram.data, 3)
    header[0], header[1], header[2] = core.source_words[0] | number << 32, tag, descriptor
    return datagram


@jitable
def _encrypt_datagram(core: Core, connection: Connection, datagram: Datagram) -> None:
    data, size = datagram.data, datagram.datagram_size - wire.DATAGRAM_OVERHEAD
    is_ack = state.view_words(data, 3)[2] == wire.ACK_DESCRIPTOR
    core.nonce[0], core.nonce[1] = datagram.number, is_ack
    nonce, key = get_pointer(core.nonce), get_pointer(connection.send_key)
    aegis_encrypt(data + HEADER_SIZE, 0, datagram.body, size, data, HEADER_SIZE, 0, nonce, key)


@jitable
def _send_ack(core: Core, connection: Connection, now: float) -> None:
    highest = lowest = connection.highest_received
    for index in range(state.ACK_REDUNDANCY):
        lowest = min(lowest, connection.lowest_numbers[index])
    word_count = min((highest >> 6) - (lowest >> 6) + 1, wire.MAX_BITMAP_WORD_COUNT)
    connection.sent_ack_number += 1
    number, size = connection.sent_ack_number, 8 * (wire.BITMAP_WORD + word_count)
    datagram = _add_datagram(core, connection, number, highest, wire.ACK_DESCRIPTOR, size)
    body = state.view_words(datagram.body, size // 8)
    hold_us = min(int(max(now - connection.highest_arrival_time, 0.0) * 1e6), wire.MAX_HOLD_US)
    count = min(max(core.sender_count, core.previous_sender_count, 1), wire.MAX_SENDER_COUNT)
    budget = core.receive_capacity // count >> 10 << wire.BUDGET_SHIFT
    rates = state.get_incoming_rates(core, connection, connection.incoming_lane)
    mean_code = fairness.get_mean_code(rates)
    arrival_ns = int(connection.highest_arrival_time * 1e9)
    body[wire.ARRIVAL_WORD] = arrival_ns & ~wire.MEAN_CODE_MASK | mean_code
    body[wire.RECEIVER_WORD] = hold_us | count << wire.SENDER_COUNT_SHIFT | budget
    connection.ack_time = math.inf
    for index in range(word_count):
        word = ((highest >> 6) - index) % state.HISTORY_WORD_COUNT
        body[wire.BITMAP_WORD + index] = connection.history[word]
    _encrypt_datagram(core, connection, datagram)


@jitable
def _send_control(
    core: Core, connection: Connection, kind: int, value: int, data: int, size: int
) -> None:
    """The body is `size` bytes at `data`, or zeros if `data` is 0."""
    if connection.is_discovery:
        core.discovery_number = number = core.discovery_number + 1
    else:
        connection.sent_number = number = connection.sent_number + 1
    descriptor = core.source_words[2] | wire.CONTROL_FLAG | kind << wire.SLOT_SHIFT
    descriptor, body_size = descriptor | value << wire.INDEX_SHIFT, 8 * wire.divide_up(size, 8)
    datagram = _add_datagram(core, connection, number, core.source_words[1], descriptor, body_size)
    state.memset(datagram.body, 0, body_size)
    if data:
        memmove(datagram.body, data, size)
    _encrypt_datagram(core, connection, datagram)


@jitable
def _send_probes(core: Core, connection: Connection, count: int, size: int, now: float) -> None:
    for _ in range(count):
        _send_control(core, connection, wire.PROBE, 0, 0, size)
        index = connection.sent_number % state.TIMED_PROBE_COUNT
        connection.probe_numbers[index], connection.probe_times[index] = connection.sent_number, now
    connection.send_time = now


@jitable
def _send_mtu_probe(core: Core, connection: Connection, now: float) -> None:
    mtu = connection.mtu
    path_mtu.start_round(core, connection, now)
    size = wire.get_body_size(mtu.tested_mtu)
    _send_control(core, connection, wire.MTU_PROBE, mtu.limit, 0, size)
    _send_probes(core, connection, mtu.filler_count, path_mtu.FILLER_BODY_SIZE, now)


@jitable
def remove_unreliable(connection: Connection) -> None:
    address = connection.first_unreliable
    connection.first_unreliable = state.view_words(address, 2)[0]
    connection.unreliable_size -= state.view_words(address, 2)[1]
    state.free(address)


@jitable
def _send_unreliable(core: Core, connection: Connection, now: float) -> None:
    block = state.view_words(connection.first_unreliable, 3)
    data, size = connection.first_unreliable + state.BLOCK_HEADER_SIZE, block[1]
    if block[2] == state.FORWARDED:
        datagram = _reserve_datagram(core, connection, size)
        datagram.is_continuation, datagram.port_index = now >= connection.segmentation_time, 0
        memmove(datagram.data, data, size)
    else:
        kind = wire.DISCOVERY if connection.is_discovery else wire.UNRELIABLE
        _send_control(core, connection, kind, size, data, size)
        core.output[core.output_count - 1].port_index = block[2]
    remove_unreliable(connection)


@jitable
def _get_path_address(connection: Connection, lane: int, now: float) -> int:
    """While payloads use the path, bulk data is paced together with them."""
    is_separate = lane == state.BULK_LANE and now >= view_path(connection.path).busy_time
    return connection.path + is_separate * state.PATH_RECORD_SIZE


@jitable
def _get_window(connection: Connection, lane: int, path: Path) -> float:
    is_yielding = lane == state.BULK_LANE and connection.payload_count > 0
    return congestion.get_window(connection, path) * (_BUSY_BUDGET_SHARE if is_yielding else 1.0)


@jitable
def _charge_path(connection: Connection, payload: Outgoing, packet: SentPacket, now: float) -> None:
    packet.path = _get_path_address(connection, payload.lane, now)
    path = view_path(packet.path)
    congestion.record_packet(path, packet, now)
    if payload.tag >= 0 or path.is_bulk:
        packet.rate_code = fairness.encode_rate(path.rate)
    if payload.tag >= 0:
        path.busy_start_time = now if now >= path.busy_time else path.busy_start_time
        is_saturated = now > path.busy_start_time + _SATURATION_S
        share = _SATURATED_BULK_SHARE if is_saturated else _BUSY_BULK_SHARE
        path.busy_time = path.drain_time + path.network_rtt + _BUSY_MARGIN_S
        credit = path.bulk_credit + share * packet.packet_size
        path.bulk_credit = min(credit, _MAX_BULK_CREDIT)
    elif payload.lane == state.BULK_LANE and not path.is_bulk:
        path.bulk_credit -= packet.packet_size


@jitable
def _add_symbol(
    core: Core, connection: Connection, payload: Outgoing, index: int, is_repair: bool, now: float
) -> None:
    if payload.slot == payload_queue.NO_SLOT:
        payload_queue.assign_slot(connection, payload)
    descriptor = payload.payload_size | payload.slot << wire.SLOT_SHIFT | index << wire.INDEX_SHIFT
    descriptor |= wire.REPAIR_FLAG if is_repair else 0
    descriptor |= wire.PHASE_FLAG if connection.phases[payload.slot] else 0
    connection.sent_number = number = connection.sent_number + 1
    size, offset = payload.chunk_size, index * payload.chunk_size
    datagram = _add_datagram(core, connection, number, payload.tag, descriptor, size)
    if index >= payload.chunk_count:
        encode_parity(core, payload, index - payload.chunk_count, datagram.body)
    elif offset + size > payload.payload_size:
        length = payload.payload_size - offset
        memmove(datagram.body, payload.data + offset, length)
        state.memset(datagram.body + length, 0, size - length)
    else:
        datagram.body = payload.data + offset

    address = state.allocate_record(state.PACKET_RECORD_SIZE)
    packet = state.view_packet(address)
    packet.number, packet.payload, packet.symbol_index = number, payload.address, index
    packet.packet_size, packet.send_time = size + wire.PACKET_OVERHEAD, now
    packet.overtaken_time = math.inf
    _charge_path(connection, payload, packet, now)
    source_word = core.source_words[0] & wire.SOURCE_MASK | packet.rate_code << wire.RATE_SHIFT
    state.view_words(datagram.data, 1)[0] = source_word | number << 32
    if connection.last_packet:
        state.view_packet(connection.last_packet).next_packet = address
    else:
        connection.first_packet = address
    connection.last_packet, connection.send_time = address, now
    connection.in_flight_size += packet.packet_size
    connection.lanes[payload.lane].in_flight_size += packet.packet_size
    payload.reference_count += 1
    state.view_group(payload, payload_queue.get_group_index(payload, index)).in_flight_count += 1


@jitable
def _send_quantum(core: Core, connection: Connection, lane_index: int, now: float) -> None:
    """Send symbols of one rank, and request an acknowledgment with the last."""
    lane, start, start_size = connection.lanes[lane_index], core.output_count, core.output_size
    first = state.view_outgoing(payload_queue.find_sendable_payload(connection, lane_index))
    rank, path = first.rank, view_path(_get_path_address(connection, lane_index, now))
    loss_rate = min(get_loss_rate(path.losses), _MAX_LOSS_RATE)
    is_lossy = loss_rate > _MIN_LOSS_RATE or first.has_lost_tail
    has_parity = is_lossy and core.has_error_correction and rank != state.BULK_RANK
    window = _get_window(connection, lane_index, path)
    room = window - lane.in_flight_size
    if lane_index == state.BULK_LANE and not path.is_bulk:
        room = min(room, path.bulk_credit)
    quantum_size, previous_packet = max(min(congestion.get_quantum_size(path), room), 1.0), 0
    while True:
        address = payload_queue.find_sendable_payload(connection, lane_index)
        if not address:
            break
        payload, size = state.view_outgoing(address), core.output_size - start_size
        datagram_size = payload.chunk_size + wire.DATAGRAM_OVERHEAD
        is_full = size + datagram_size > MAX_GSO_SIZE or size >= quantum_size
        is_full |= core.output_count - start == MAX_GSO_SEGMENT_COUNT
        is_exhausted = rank == payload.priority and not payload_queue.has_required_chunk(payload)
        if payload.rank != rank or (is_full and not is_exhausted):
            break
        if is_exhausted:
            index, is_repair = NO_SYMBOL, False
        elif rank == payload.priority:
            index, is_repair = payload_queue.take_required_chunk(core, payload)
        else:
            assumed_rate = max(loss_rate, _BURST_LOSS_RATE * payload.has_lost_tail)
            index, is_repair = payload_queue.take_redundant_symbol(payload, assumed_rate), True
        if index != NO_SYMBOL:
            _add_symbol(core, connection, payload, index, is_repair, now)
            is_equal = previous_packet and core.output[core.output_count - 2].datagram_size == (
                datagram_size
            )
            if is_equal and now >= connection.segmentation_time:
                core.output[core.output_count - 1].is_continuation = True
                state.view_packet(previous_packet).is_segment = True
                state.view_packet(connection.last_packet).is_segment = True
            previous_packet = connection.last_packet
        elif rank == payload.priority and has_parity:
            payload_queue.enqueue_payload(connection, payload, rank + state.PARITY_RANK_OFFSET)
        else:
            payload_queue.dequeue_payload(connection, payload)
    if core.output_count == start:
        return
    is_last = lane.first_payload == 0 or state.view_outgoing(lane.first_payload).rank != rank
    if is_last or now >= connection.request_time or 2 * lane.in_flight_size > window:
        state.view_words(core.output[core.output_count - 1].data, 3)[2] |= wire.ACK_REQUEST_FLAG
        connection.request_time = now + _ACK_INTERVAL_S
    for index in range(start, core.output_count):
        _encrypt_datagram(core, connection, core.output[index])
    is_tail_at_risk = is_lossy or path.min_rtt > _MIN_TAIL_PROBE_RTT_S
    if is_tail_at_risk and not has_parity and not lane.first_payload:
        _send_probes(core, connection, 1, 0, now)  # Its acknowledgment reveals a lost tail.
    core.service_serial = connection.service_serial = core.service_serial + 1


@jitable
def _plan_lane(core: Core, connection: Connection, lane: int, now: float) -> tuple[int, float]:
    """Return the rank of what the lane sends next, and when it may, which can be infinity."""
    address = payload_queue.find_sendable_payload(connection, lane)
    if not address or not recovery.is_responsive(connection):
        return 0, math.inf
    payload, path = (
        state.view_outgoing(address),
        view_path(_get_path_address(connection, lane, now)),
    )
    rank, room = (
        payload.rank,
        _get_window(connection, lane, path) - connection.lanes[lane].in_flight_size,
    )
    if payload.priority == state.CONTROL_RANK and payload.chunk_count == 1:
        return rank, now if room + _CONTROL_WINDOW_SIZE > 0 else math.inf
    if room <= 0:
        return rank, math.inf
    if lane == state.BULK_LANE and not path.is_bulk:
        if path.bulk_credit <= 0:
            return rank, path.busy_time
        rank = state.FIRST_PAYLOAD_RANK
    congestion.start_burst(path, payload.chunk_size, state.get_random_fraction(core), now)
    send_time = congestion.get_send_time(path)
    path.is_limited |= send_time > now
    return rank, send_time


@jitable
def _select_lane(core: Core, now: float) -> tuple[int, int, float]:
    """Return the connection that sends next, or 0, and its lane; and the time of the next timer."""
    selected = selected_lane = selected_rank = selected_serial = 0
    address, timer = core.first_active, math.inf
    while address:
        connection = view_connection(address)
        timer = min(timer, connection.ack_time, connection.loss_time, connection.calibration_time)
        timer = min(timer, recovery.get_probe_time(connection), path_mtu.get_round_time(connection))
        for lane in range(state.LANE_COUNT):
            rank, send_time = _plan_lane(core, connection, lane, now)
            serial = connection.service_serial
            if send_time > now:
                timer = min(timer, send_time)
            elif not selected or (rank, serial) < (selected_rank, selected_serial):
                selected, selected_lane, selected_rank, selected_serial = (
                    address,
                    lane,
                    rank,
                    serial,
                )
        address = connection.next_active
    return selected, selected_lane, timer


@jitable
def deactivate_connection(core: Core, previous: int, connection: Connection) -> None:
    connection.is_active = False
    if previous:
        view_connection(previous).next_active = connection.next_active
    else:
        core.first_active = connection.next_active


@jitable
def _has_work(connection: Connection) -> bool:
    has_data = (
        state.has_queued_payloads(connection)
        | connection.first_unreliable
        | connection.in_flight_size
    )
    has_probes = connection.mtu.tested_mtu | connection.verification_count
    timer = min(connection.ack_time, connection.calibration_time)
    return has_data | has_probes != 0 or timer < math.inf


@jitable
def _add_due_datagrams(core: Core, now: float) -> float:
    core.output_count = core.output_size = previous = 0
    address = core.first_active
    while address and _has_room(core):
        connection = view_connection(address)
        while connection.first_unreliable and _has_room(core):
            _send_unreliable(core, connection, now)
        if now >= connection.ack_time:
            for _ in range(min(max(connection.unacked_probe_count, 1), state.ACK_REDUNDANCY)):
                _send_ack(core, connection, now)
            connection.unacked_probe_count = 0
        if now >= connection.loss_time:
            recovery.resolve_packets(core, connection, state.view_words(address, 0), now)
        if now >= path_mtu.get_round_time(connection):
            _send_mtu_probe(core, connection, now)
        if now >= recovery.get_probe_time(connection):
            _send_probes(core, connection, recovery.record_probe(core, connection, now), 0, now)
        if now >= connection.calibration_time:
            connection.calibration_time = math.inf
            if now >= view_path(connection.path).busy_time:
                connection.last_calibration_time = now
                _send_probes(core, connection, 1, 0, now)
        if _has_work(connection):
            previous = address
        else:
            deactivate_connection(core, previous, connection)
        address = connection.next_active
    while _has_room(core):
        address, lane, timer = _select_lane(core, now)
        if not address:
            return timer
        _send_quantum(core, view_connection(address), lane, now)
    return now


@jitable
def _apply_route(datagram: Datagram) -> None:
    """A forwarder restores the source word, so the tag stays valid and the size is unchanged."""
    connection = view_connection(datagram.connection)
    datagram.port_index = connection.port_index
    if connection.forwarder:
        datagram.connection = connection.forwarder
        wire.replace_source_word(state.view_words(datagram.data, 1), connection.label)


@jitable
def fill_output(core: Core, now: float) -> float:
    """Replace the output with what is due. Return the next timer, or `now` if it is full."""
    timer = _add_due_datagrams(core, now)
    for index in range(core.output_count):
        if core.output[index].port_index == state.CURRENT_ROUTE:
            _apply_route(core.output[index])
    return timer
