"""A connection's outgoing payloads: their order, their slots, and the symbols that they need."""

from ltps.link.compilation import jitable
from ltps.link.protocol import state
from ltps.link.protocol.erasure_code import MAX_PARITY_COUNT
from ltps.link.protocol.parity import compute_failure_probability
from ltps.link.protocol.state import Connection, Core, Outgoing, view_group, view_outgoing
from ltps.link.protocol.wire import GROUP_SIZE, SLOT_COUNT, divide_up, get_body_size

NOT_QUEUED = NO_SLOT = NO_SYMBOL = -1
_PAYLOAD_RISK, _MESSAGE_RISK = 0.01, 0.002
"""The probability that a group needs another round trip."""


@jitable
def _precedes(first: Outgoing, second: Outgoing) -> bool:
    return first.rank < second.rank or (first.rank == second.rank and first.serial < second.serial)


@jitable
def dequeue_payload(connection: Connection, payload: Outgoing) -> None:
    if payload.rank == NOT_QUEUED:
        return
    payload.rank, lane = NOT_QUEUED, connection.lanes[payload.lane]
    if lane.last_inserted == payload.address:
        lane.last_inserted = 0
    if lane.first_payload == payload.address:
        lane.first_payload = payload.next_payload
        return
    previous = view_outgoing(lane.first_payload)
    while previous.next_payload != payload.address:
        previous = view_outgoing(previous.next_payload)
    previous.next_payload = payload.next_payload


@jitable
def enqueue_payload(connection: Connection, payload: Outgoing, rank: int) -> None:
    if payload.rank == rank:
        return
    dequeue_payload(connection, payload)
    lane = connection.lanes[payload.lane]
    payload.rank, previous, following = rank, 0, lane.first_payload
    if lane.last_inserted and _precedes(view_outgoing(lane.last_inserted), payload):
        following = lane.last_inserted
    while following and _precedes(view_outgoing(following), payload):
        previous, following = following, view_outgoing(following).next_payload
    payload.next_payload, lane.last_inserted = following, payload.address
    if previous:
        view_outgoing(previous).next_payload = payload.address
    else:
        lane.first_payload = payload.address


@jitable
def _get_max_chunk_size(core: Core, connection: Connection, tag: int) -> int:
    mtu = connection.mtu.confirmed_mtu if tag < 0 else core.payload_mtu
    return get_body_size(min(mtu, connection.mtu.limit))


@jitable
def create_payload(
    core: Core, connection: Connection, serial: int, tag: int, data: int, size: int, priority: int
) -> Outgoing:
    """Equal chunks share a GSO packet with their parity."""
    chunk_size = (
        divide_up(size, 8 * divide_up(size, _get_max_chunk_size(core, connection, tag))) * 8
    )
    chunk_count = divide_up(size, chunk_size)
    group_count = divide_up(chunk_count, GROUP_SIZE)
    address = state.allocate_record(state.OUTGOING_SIZE + group_count * state.GROUP_RECORD_SIZE)
    payload = view_outgoing(address)
    payload.address, payload.serial, payload.tag, payload.data = address, serial, tag, data
    payload.payload_size, payload.chunk_size, payload.chunk_count = size, chunk_size, chunk_count
    payload.priority, payload.rank, payload.slot = priority, NOT_QUEUED, NO_SLOT
    payload.lane = state.BULK_LANE if priority == state.BULK_RANK else state.MAIN_LANE
    payload.incomplete_group_count, payload.reference_count = group_count, 1
    if tag < 0:
        core.message_count += 1
    else:
        core.unsent_size += size
        connection.payload_count += 1
    enqueue_payload(connection, payload, priority)
    state.activate_connection(core, connection)
    return payload


@jitable
def release_reference(payload: Outgoing) -> None:
    payload.reference_count -= 1
    if not payload.reference_count:
        state.free(payload.address)


@jitable
def _stop_payload(core: Core, connection: Connection, payload: Outgoing) -> None:
    dequeue_payload(connection, payload)
    if payload.tag < 0:
        core.message_count -= 1
    else:
        core.unsent_size -= max(payload.payload_size - payload.next_chunk * payload.chunk_size, 0)
        connection.payload_count -= 1
    payload.is_finished = True


@jitable
def _fit_payload(core: Core, connection: Connection, old: Outgoing) -> None:
    """If its chunks exceed the MTU, replace it in its slot and phase, so that it arrives once."""
    if old.chunk_size > _get_max_chunk_size(core, connection, old.tag):
        _stop_payload(core, connection, old)
        size, core.loaded_serial = old.payload_size, 0
        new = create_payload(core, connection, old.serial, old.tag, old.data, size, old.priority)
        if old.slot != NO_SLOT:
            new.slot, connection.outgoing[old.slot] = old.slot, new.address
        release_reference(old)


@jitable
def fit_payloads(core: Core, connection: Connection) -> None:
    """Call it after an MTU has fallen."""
    for slot in range(SLOT_COUNT):
        if connection.outgoing[slot]:
            _fit_payload(core, connection, view_outgoing(connection.outgoing[slot]))
    for lane in range(state.LANE_COUNT):
        address = connection.lanes[lane].first_payload
        while address:
            payload = view_outgoing(address)
            address = payload.next_payload
            _fit_payload(core, connection, payload)


@jitable
def finish_payload(core: Core, connection: Connection, payload: Outgoing) -> None:
    """Send no more of it, and let Python release its data."""
    _stop_payload(core, connection, payload)
    if payload.slot != NO_SLOT:
        connection.used_slot_count -= 1
        connection.free_slots[connection.used_slot_count] = payload.slot
        connection.outgoing[payload.slot] = 0
    payload.next_payload, core.first_finished = core.first_finished, payload.address


@jitable
def find_sendable_payload(connection: Connection, lane: int) -> int:
    """Return the first payload of the queue that has a slot or can get one, or 0."""
    address = connection.lanes[lane].first_payload
    if connection.used_slot_count == SLOT_COUNT:
        while address and view_outgoing(address).slot == NO_SLOT:
            address = view_outgoing(address).next_payload
    return address


@jitable
def assign_slot(connection: Connection, payload: Outgoing) -> None:
    slot = payload.slot = connection.free_slots[connection.used_slot_count]
    connection.used_slot_count += 1
    connection.phases[slot] ^= 1
    connection.outgoing[slot] = payload.address


@jitable
def get_group_index(payload: Outgoing, symbol_index: int) -> int:
    is_parity = symbol_index >= payload.chunk_count
    return (symbol_index - is_parity * payload.chunk_count) // GROUP_SIZE


@jitable
def needs_repair(payload: Outgoing, index: int) -> bool:
    """Return whether group `index` stays incomplete even if all that is in flight arrives."""
    group, sent_count = view_group(payload, index), payload.next_chunk - index * GROUP_SIZE
    has_deficit = group.acked_count + group.in_flight_count < min(sent_count, GROUP_SIZE)
    return has_deficit and group.lost_mask & ~group.acked_mask != 0


@jitable
def _find_lowest_bit(mask: int) -> int:
    bit = 0
    while not mask >> bit & 1:
        bit += 1
    return bit


@jitable
def has_required_chunk(payload: Outgoing) -> bool:
    """Advance `repair_cursor` to the first group that needs a repair, or else past all sent."""
    while payload.repair_cursor * GROUP_SIZE < payload.next_chunk:
        if needs_repair(payload, payload.repair_cursor):
            return True
        payload.repair_cursor += 1
    return payload.next_chunk < payload.chunk_count


@jitable
def take_required_chunk(core: Core, payload: Outgoing) -> tuple[int, bool]:
    """After `has_required_chunk`: return a lost or else a new chunk, and whether it is a repair."""
    if payload.repair_cursor * GROUP_SIZE < payload.next_chunk:
        group = view_group(payload, payload.repair_cursor)
        bit = _find_lowest_bit(group.lost_mask & ~group.acked_mask)
        group.lost_mask &= ~(1 << bit)
        core.repaired_chunk_count += payload.tag >= 0
        return payload.repair_cursor * GROUP_SIZE + bit, True
    if payload.tag >= 0:
        offset = payload.next_chunk * payload.chunk_size
        core.unsent_size -= min(payload.chunk_size, payload.payload_size - offset)
        core.sent_chunk_count += 1
    payload.next_chunk += 1
    return payload.next_chunk - 1, False


@jitable
def take_redundant_symbol(payload: Outgoing, loss_rate: float) -> int:
    """Return a symbol for a group that might need another round trip, or `NO_SYMBOL`."""
    while payload.parity_cursor * GROUP_SIZE < payload.chunk_count:
        start = payload.parity_cursor * GROUP_SIZE
        group = view_group(payload, payload.parity_cursor)
        chunk_count = min(GROUP_SIZE, payload.chunk_count - start)
        needed_count = chunk_count - group.acked_count
        risk = compute_failure_probability(needed_count, group.in_flight_count, loss_rate)
        if needed_count > 0 and risk > (_MESSAGE_RISK if payload.tag < 0 else _PAYLOAD_RISK):
            unacked_mask = ~group.acked_mask & ((2 << chunk_count - 1) - 1)
            if not unacked_mask & unacked_mask - 1:  # A copy of the only chunk is as good.
                return start + _find_lowest_bit(unacked_mask)
            if group.parity_count < MAX_PARITY_COUNT:
                group.parity_count += 1
                return payload.chunk_count + start + group.parity_count - 1
        payload.parity_cursor += 1
    return NO_SYMBOL
