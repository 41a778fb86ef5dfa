"""The kernels through which Python changes the protocol's records."""

import numpy as np

from ltps.link.compilation import Bytes, Words, compile_kernel, jitable
from ltps.link.native import eventfd_write
from ltps.link.protocol import path_mtu, payload_queue, recovery, state
from ltps.link.protocol.receiver import receive_datagram
from ltps.link.protocol.sender import deactivate_connection, fill_output, remove_unreliable
from ltps.link.protocol.state import Core, view_connection, view_core, view_outgoing
from ltps.link.protocol.wire import SLOT_COUNT
from ltps.tensors.memory import get_pointer, memmove

_BYTES = np.zeros(1, np.uint8)
_VERIFICATION_COUNT = 8


@jitable
def _unlock_and_wake(core: Core) -> None:
    """Release the mutex after queueing something, and end the wait of the socket's thread."""
    is_waiting, core.is_thread_waiting = core.is_thread_waiting, False
    state.unlock_core(core)
    if is_waiting:
        eventfd_write(core.thread_wakeup, 1)


@compile_kernel(0, 0, 0, 0, _BYTES, 0)
def queue_payload(
    core_address: int, address: int, serial: int, tag: int, data: Bytes, priority: int
) -> None:
    core, connection, pointer = view_core(core_address), view_connection(address), get_pointer(data)
    state.lock_core(core)
    payload_queue.create_payload(core, connection, serial, tag, pointer, len(data), priority)
    _unlock_and_wake(core)


@compile_kernel(0, 0, _BYTES, 0)
def queue_unreliable(core_address: int, address: int, data: Bytes, port_index: int) -> None:
    """Unless `port_index` is `CURRENT_ROUTE`, the datagram goes directly from that port."""
    core = view_core(core_address)
    state.lock_core(core)
    state.queue_block(core, view_connection(address), get_pointer(data), len(data), port_index)
    _unlock_and_wake(core)


@compile_kernel(0, 0)
def probe_path(core_address: int, address: int) -> None:
    core = view_core(core_address)
    state.lock_core(core)
    path_mtu.start_probing(core, view_connection(address))
    _unlock_and_wake(core)


@compile_kernel(0, 0)
def verify_peer(core_address: int, address: int) -> None:
    """Send probes until `FIRST_CONTACT`, which only a live peer can cause."""
    core, connection = view_core(core_address), view_connection(address)
    state.lock_core(core)
    connection.verification_count = 0 if connection.has_contact else _VERIFICATION_COUNT
    state.activate_connection(core, connection)
    _unlock_and_wake(core)


@compile_kernel(0)
def take_results(core_address: int) -> tuple[int, int]:
    """Return the numbers of `taken_results` and `released_serials`."""
    core, release_count = view_core(core_address), 0
    state.lock_core(core)
    while core.first_finished and release_count < state.MAX_TAKEN_COUNT:
        payload = view_outgoing(core.first_finished)
        core.released_serials[release_count] = payload.serial
        core.first_finished, release_count = payload.next_payload, release_count + 1
        payload_queue.release_reference(payload)
    result_count, size = min(core.result_count, state.MAX_TAKEN_COUNT), 8 * state.RESULT_SIZE
    for index in range(result_count):
        address = core.first_result
        memmove(get_pointer(core.taken_results) + index * size, address + 8, size)
        core.first_result = state.view_words(address, 1)[0]
        state.free(address)
    core.result_count -= result_count
    core.is_loop_notified = False
    state.unlock_core(core)
    return result_count, release_count


@compile_kernel(0, 0, 0)
def find_incoming_slot(core_address: int, address: int, tag: int) -> int:
    """Return the index of the slot that is receiving the payload with `tag`, or -1."""
    core, slots, result = view_core(core_address), view_connection(address).incoming, -1
    state.lock_core(core)
    for index in range(SLOT_COUNT):
        if slots[index].state == state.RECEIVING and slots[index].tag == tag:
            result = index
    state.unlock_core(core)
    return result


@compile_kernel(0, 0)
def close_connection(core_address: int, address: int) -> None:
    """Finish its payloads in both directions, and remove every reference to it."""
    core, connection = view_core(core_address), view_connection(address)
    state.lock_core(core)
    for index in range(state.LANE_COUNT):
        lane = connection.lanes[index]
        while lane.first_payload:
            payload_queue.finish_payload(core, connection, view_outgoing(lane.first_payload))
    for slot in range(SLOT_COUNT):
        if connection.outgoing[slot]:
            payload_queue.finish_payload(core, connection, view_outgoing(connection.outgoing[slot]))
        if connection.incoming[slot].state == state.RECEIVING:
            state.free(connection.incoming[slot].data)
    while connection.first_unreliable:
        remove_unreliable(connection)
    while connection.first_packet:
        recovery.remove_packet(connection, 0, connection.first_packet)
    if connection.is_active:
        previous, following = 0, core.first_active
        while following != address:
            previous, following = following, view_connection(following).next_active
        deactivate_connection(core, previous, connection)
    bucket = connection.source_word % state.BUCKET_COUNT
    if core.buckets[bucket] == address:
        core.buckets[bucket] = connection.next_in_bucket
    else:
        other = view_connection(core.buckets[bucket])
        while other.next_in_bucket != address:
            other = view_connection(other.next_in_bucket)
        other.next_in_bucket = connection.next_in_bucket
    state.unlock_core(core)


@compile_kernel(0, 0)
def restart_oversized_payloads(core_address: int, connection_address: int) -> None:
    core, connection = view_core(core_address), view_connection(connection_address)
    state.lock_core(core)
    payload_queue.fit_payloads(core, connection)
    _unlock_and_wake(core)


@compile_kernel(0)
def free_buffer(address: int) -> None:
    state.free(address)


@compile_kernel(0, 0.0)
def produce_datagrams(core: int, now: float) -> float:
    return fill_output(view_core(core), now)


@compile_kernel(0, _BYTES, np.arange(1), 0, 0.0, 0.0)
def consume_datagrams(
    core_address: int, data: Bytes, sizes: Words, source: int, arrival_time: float, now: float
) -> None:
    """`data` holds datagrams of `sizes` bytes. `source` becomes `Core.source_address`."""
    core, pointer = view_core(core_address), get_pointer(data)
    state.lock_core(core)
    core.source_address = source
    for index in range(len(sizes)):
        receive_datagram(core, pointer, sizes[index], arrival_time, now)
        pointer += sizes[index]
    _unlock_and_wake(core)
