"""Authenticates datagrams, and assembles their chunks into payloads."""

import math

from ltps.link.compilation import Bytes, Words, jitable
from ltps.link.native import aegis_decrypt
from ltps.link.protocol import fairness, path_mtu, state, wire
from ltps.link.protocol.parity import decode_group, store_parity
from ltps.link.protocol.recovery import handle_ack
from ltps.link.protocol.state import (
    ABSENT,
    HISTORY_WORD_COUNT,
    RECEIVED,
    Connection,
    Core,
    Incoming,
)
from ltps.link.protocol.wire import GROUP_SIZE, HEADER_SIZE, divide_up
from ltps.tensors.memory import get_pointer, memmove

_ACK_DELAY_S = 0.002
"""Applies only if the datagram that requests an acknowledgment is lost."""
_SENDER_EPOCH_S = 2.0
_REORDER_DECAY = 1 - 1 / 256
"""Per payload."""
_MAX_FORWARDING_QUEUE_SIZE = 2**21


@state.array_view
def _view_states(slot: Incoming) -> Bytes:
    """The states of the chunks, followed by the number of symbols in each group."""
    return state.view_bytes(slot.data + slot.chunk_count * slot.chunk_size, 2 * slot.chunk_count)


@jitable
def _is_duplicate(connection: Connection, number: int) -> bool:
    if number > connection.highest_received:
        return False
    if number < 1 or (connection.highest_received >> 6) - (number >> 6) >= HISTORY_WORD_COUNT:
        return True
    return connection.history[(number >> 6) % HISTORY_WORD_COUNT] >> (number & 63) & 1 != 0


@jitable
def _record_packet(connection: Connection, number: int, arrival_time: float) -> None:
    if number > connection.highest_received:
        start = max((connection.highest_received >> 6) + 1, (number >> 6) - HISTORY_WORD_COUNT)
        for word in range(start, (number >> 6) + 1):
            connection.history[word % HISTORY_WORD_COUNT] = 0
        connection.highest_received, connection.highest_arrival_time = number, arrival_time
    connection.history[(number >> 6) % HISTORY_WORD_COUNT] |= 1 << (number & 63)


@jitable
def _schedule_ack(core: Core, connection: Connection, number: int, ack_time: float) -> None:
    index, lowest_numbers = (
        connection.sent_ack_number % state.ACK_REDUNDANCY,
        connection.lowest_numbers,
    )
    is_first = connection.ack_time == math.inf
    lowest_numbers[index] = number if is_first else min(lowest_numbers[index], number)
    connection.ack_time = min(connection.ack_time, ack_time)
    state.activate_connection(core, connection)


@jitable
def _count_sender(core: Core, connection: Connection, now: float) -> None:
    epoch = int(now / _SENDER_EPOCH_S)
    if epoch != core.input_epoch:
        core.input_epoch, core.previous_sender_count = epoch, core.sender_count
        core.sender_count = 0
    core.sender_count += connection.input_epoch != epoch
    connection.input_epoch = epoch


@jitable
def _is_current(slot: Incoming, header: Words, number: int, chunk_size: int) -> bool:
    """Return whether a symbol belongs to the incomplete payload of `slot`."""
    return (
        slot.state == state.RECEIVING
        and slot.phase == header[2] & wire.PHASE_FLAG
        and slot.chunk_size == chunk_size
        and slot.payload_size == header[2] & wire.SIZE_MASK
        and number > slot.stale_number
    )


@jitable
def _start_payload(slot: Incoming, header: Words, chunk_size: int) -> bool:
    """Return False if there is no memory for it."""
    size = header[2] & wire.SIZE_MASK
    chunk_count = divide_up(size, chunk_size)
    data = state.malloc(chunk_count * (chunk_size + 2))
    if not data:
        return False
    if slot.state == state.RECEIVING:
        state.free(slot.data)
    state.memset(data + chunk_count * chunk_size, 0, 2 * chunk_count)
    slot.state, slot.phase, slot.tag = state.RECEIVING, header[2] & wire.PHASE_FLAG, header[1]
    slot.data, slot.payload_size, slot.stale_number = data, size, slot.highest_number
    slot.chunk_size, slot.chunk_count = chunk_size, chunk_count
    slot.received_count = slot.lost_count = 0
    return True


@jitable
def _store_symbol(core: Core, slot: Incoming, index: int, source: int, is_repair: bool) -> None:
    states, is_parity = _view_states(slot), index >= slot.chunk_count
    group = (index - is_parity * slot.chunk_count) // GROUP_SIZE
    chunk_count = min(GROUP_SIZE, slot.chunk_count - group * GROUP_SIZE)
    if chunk_count <= 0 or states[slot.chunk_count + group] == chunk_count:
        return
    if is_parity:
        point = GROUP_SIZE + (index - slot.chunk_count) % GROUP_SIZE
        store_parity(slot, states, group, point, source)
    elif states[index] == RECEIVED:
        return
    else:
        target = slot.data + index * slot.chunk_size
        if states[index] != ABSENT:
            store_parity(slot, states, group, states[index], target)
        if source != target:
            memmove(target, source, slot.chunk_size)
        states[index] = RECEIVED
        slot.received_count += 1
        slot.lost_count += is_repair
    states[slot.chunk_count + group] += 1
    if states[slot.chunk_count + group] == chunk_count:
        decode_group(core, slot, states, group)


@jitable
def _estimate_lost_count(connection: Connection, replaced_count: int) -> int:
    """Repairs also replace chunks that they have only overtaken, whose recent share is omitted."""
    late_fraction = min(connection.late_weight / max(connection.replaced_weight, 1.0), 1.0)
    connection.replaced_weight = _REORDER_DECAY * connection.replaced_weight + replaced_count
    connection.late_weight *= _REORDER_DECAY
    connection.loss_remainder += replaced_count * (1 - late_fraction)
    lost_count = int(connection.loss_remainder)
    connection.loss_remainder -= lost_count
    return lost_count


@jitable
def _complete_payload(core: Core, connection: Connection, slot: Incoming) -> None:
    """Pass the buffer's ownership to Python."""
    kind, size = state.PAYLOAD_RECEIVED, slot.payload_size
    result = state.add_result(core, kind, connection.address, slot.tag, size)
    result[3], result[5] = slot.data, slot.chunk_count
    result[6] = _estimate_lost_count(connection, slot.lost_count)
    slot.state = state.COMPLETE


@jitable
def _handle_symbol(
    core: Core, connection: Connection, header: Words, number: int, source: int, chunk_size: int
) -> bool:
    """Return whether to acknowledge it: the sender then relies on its having been stored."""
    descriptor = header[2]
    slot = connection.incoming[descriptor >> wire.SLOT_SHIFT & wire.SLOT_COUNT - 1]
    phase = descriptor & wire.PHASE_FLAG
    is_restarted = slot.state == state.RECEIVING and chunk_size < slot.chunk_size
    is_new = number > slot.highest_number and (slot.phase != phase or is_restarted)
    if is_new and not _start_payload(slot, header, chunk_size):
        return False
    index = descriptor >> wire.INDEX_SHIFT & wire.INDEX_MASK
    is_current = _is_current(slot, header, number, chunk_size)
    if not descriptor & wire.REPAIR_FLAG:
        is_awaited = (
            is_current and index < slot.chunk_count and _view_states(slot)[index] != RECEIVED
        )
        connection.late_weight += not is_awaited
    if slot.phase != phase or number <= slot.stale_number:
        return True
    slot.highest_number = max(slot.highest_number, number)
    if is_current:
        _store_symbol(core, slot, index, source, descriptor & wire.REPAIR_FLAG != 0)
        if slot.received_count == slot.chunk_count:
            _complete_payload(core, connection, slot)
    return True


@jitable
def _deliver_copy(core: Core, kind: int, connection: int, tag: int, data: int, size: int) -> None:
    copy = state.allocate_record(max(size, 1))
    memmove(copy, data, size)
    state.add_result(core, kind, connection, tag, size)[3] = copy


@jitable
def _handle_control(
    core: Core, connection: Connection, descriptor: int, body: int, body_size: int
) -> None:
    kind, value = wire.get_kind(descriptor), descriptor >> wire.INDEX_SHIFT & wire.INDEX_MASK
    if kind == wire.UNRELIABLE:
        size = min(value, body_size)
        _deliver_copy(core, state.UNRELIABLE_RECEIVED, connection.address, 0, body, size)
    elif kind == wire.PROBE:
        connection.unacked_probe_count += body_size == 0
    elif kind == wire.MTU_PROBE:
        path_mtu.handle_probe(core, connection, value, body_size)


@jitable
def _accept_datagram(
    core: Core, connection: Connection, data: int, size: int, arrival_time: float, now: float
) -> bool:
    """Return whether the datagram is from `connection`. Nothing else changes if it is not."""
    header, body_size = state.view_words(data, 3), size - wire.DATAGRAM_OVERHEAD
    descriptor, target = header[2], get_pointer(core.plaintext)
    kind = wire.get_kind(descriptor)
    is_ack, is_symbol = kind == wire.ACK, descriptor & wire.CONTROL_FLAG == 0
    is_empty = is_symbol and not (body_size and descriptor & wire.SIZE_MASK)
    if is_empty or (is_ack and body_size < 8 * wire.BITMAP_WORD):
        return False
    highest = connection.received_ack_number if is_ack else connection.highest_received
    number = wire.expand_number(header[0] >> 32, highest)
    slot = connection.incoming[descriptor >> wire.SLOT_SHIFT & wire.SLOT_COUNT - 1]
    index = descriptor >> wire.INDEX_SHIFT & wire.INDEX_MASK
    is_chunk = is_symbol and _is_current(slot, header, number, body_size)
    # A forgery then overwrites nothing.
    if is_chunk and index < slot.chunk_count and _view_states(slot)[index] == ABSENT:
        target = slot.data + index * body_size
    core.nonce[0], core.nonce[1] = number, is_ack
    nonce, key = get_pointer(core.nonce), get_pointer(connection.receive_key)
    body = data + HEADER_SIZE
    if aegis_decrypt(target, 0, 0, body, size - HEADER_SIZE, data, HEADER_SIZE, nonce, key):
        return False

    core.received_count += 1
    if not connection.has_contact:
        connection.has_contact, connection.verification_count = True, 0
        state.add_result(core, state.FIRST_CONTACT, connection.address, core.source_address, 0)
    if is_ack:
        if number > highest:
            connection.received_ack_number = number
            words = state.view_words(target, body_size // 8)
            handle_ack(core, connection, header[1], words, arrival_time, now)
    elif _is_duplicate(connection, number):
        core.duplicate_count += 1
    elif not is_symbol:
        _record_packet(connection, number, arrival_time)
        _handle_control(core, connection, descriptor, target, body_size)
        if kind != wire.UNRELIABLE:
            _schedule_ack(core, connection, number, arrival_time)
    elif _handle_symbol(core, connection, header, number, target, body_size):
        core.has_partial_input = descriptor & wire.ACK_REQUEST_FLAG == 0
        _record_packet(connection, number, arrival_time)
        ack_time = arrival_time + _ACK_DELAY_S * core.has_partial_input
        _schedule_ack(core, connection, number, ack_time)
        if header[1] >= 0 or descriptor & wire.SIZE_MASK > body_size:  # Not a small message.
            _count_sender(core, connection, now)
        rate_code = header[0] >> wire.RATE_SHIFT & 0xFF
        if rate_code:
            lane = connection.incoming_lane = state.BULK_LANE if header[1] < 0 else state.MAIN_LANE
            mean = state.get_incoming_rates(core, connection, lane)
            fairness.record_rate_code(mean, rate_code, size, now)
    return True


@jitable
def _forward_datagram(core: Core, label: int, data: int, size: int) -> bool:
    """Return False unless `label` was given to the process at `core.source_address`."""
    entry = state.view_words(core.label_table + 16 * label, 2)
    if not entry[0] or state.view_connection(entry[0]).socket_address != core.source_address:
        return False
    source, destination = state.view_connection(entry[0]), state.view_connection(entry[1])
    if destination.unreliable_size < _MAX_FORWARDING_QUEUE_SIZE:
        wire.replace_source_word(state.view_words(data, 1), source.source_word)
        state.queue_block(core, destination, data, size, state.FORWARDED)
        core.forwarded_count += 1
    return True


@jitable
def receive_datagram(core: Core, data: int, size: int, arrival_time: float, now: float) -> None:
    """Handle the `size` untrusted bytes at `data`, which came from `core.source_address`."""
    if size % 8 or not 0 <= size - wire.DATAGRAM_OVERHEAD <= wire.MAX_CHUNK_SIZE:
        core.rejected_count += 1
        return
    header, is_known = state.view_words(data, 3), False
    source_word, kind = header[0] & wire.SOURCE_MASK, wire.get_kind(header[2])
    if source_word < core.label_count and _forward_datagram(core, source_word, data, size):
        return
    address = 0 if kind == wire.DISCOVERY else core.buckets[source_word % state.BUCKET_COUNT]
    while address:
        connection = state.view_connection(address)
        if connection.source_word == source_word:
            if _accept_datagram(core, connection, data, size, arrival_time, now):
                return
            is_known = True
        address = connection.next_in_bucket
    if wire.ACK < kind <= wire.DISCOVERY and core.source_address:
        _deliver_copy(core, state.INTRODUCTION_RECEIVED, 0, core.source_address, data, size)
    else:
        core.rejected_count += is_known
        core.unknown_count += not is_known
