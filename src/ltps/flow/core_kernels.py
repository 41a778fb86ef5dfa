"""The kernels through which Python changes the protocol's records."""

import numpy as np

from ltps.flow import payload_queue, recovery, state
from ltps.flow.receiver import receive_datagram
from ltps.flow.sender import deactivate_connection, fill_output
from ltps.flow.state import Core, view_connection, view_core, view_outgoing
from ltps.flow.wire import SLOT_COUNT
from ltps.link.compilation import Bytes, compile_kernel, jitable
from ltps.link.transport.native import eventfd_write
from ltps.tensors.memory import get_pointer, memmove

_BYTES = np.zeros(1, np.uint8)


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


@compile_kernel(0)
def take_results(core_address: int) -> tuple[int, int, int]:
    """Return the numbers of `taken_completions`, `taken_notices` and `released_serials`."""
    core, release_count = view_core(core_address), 0
    state.lock_core(core)
    while core.first_finished and release_count < state.MAX_RELEASE_COUNT:
        payload = view_outgoing(core.first_finished)
        core.released_serials[release_count] = payload.serial
        core.first_finished, release_count = payload.next_payload, release_count + 1
        payload_queue.release_reference(payload)
    completion_count, core.completion_count = core.completion_count, 0
    notice_count, core.notice_count = core.notice_count, 0
    size = 8 * state.COMPLETION_SIZE * completion_count
    memmove(get_pointer(core.taken_completions), get_pointer(core.completions), size)
    for index in range(notice_count):
        core.taken_notices[index] = core.notices[index]
    core.is_loop_notified = False
    state.unlock_core(core)
    return completion_count, notice_count, release_count


@compile_kernel(0, 0)
def close_connection(core_address: int, address: int) -> None:
    """Finish its payloads in both directions, and remove every reference to it."""
    core, connection = view_core(core_address), view_connection(address)
    state.lock_core(core)
    while connection.first_payload:
        payload_queue.finish_payload(core, connection, view_outgoing(connection.first_payload))
    for slot in range(SLOT_COUNT):
        if connection.outgoing[slot]:
            payload_queue.finish_payload(core, connection, view_outgoing(connection.outgoing[slot]))
        if connection.incoming[slot].state == state.RECEIVING:
            state.free(connection.incoming[slot].data)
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
    for slot in range(SLOT_COUNT):
        if connection.outgoing[slot]:
            payload_queue.fit_payload(core, connection, view_outgoing(connection.outgoing[slot]))
    address = connection.first_payload
    while address:
        payload = view_outgoing(address)
        address = payload.next_payload
        payload_queue.fit_payload(core, connection, payload)
    _unlock_and_wake(core)


@compile_kernel(0)
def free_buffer(address: int) -> None:
    state.free(address)


@compile_kernel(0, 0.0)
def produce_datagrams(core: int, now: float) -> float:
    return fill_output(view_core(core), now)


@compile_kernel(0, _BYTES, 0.0, 0.0)
def consume_datagram(core: int, datagram: Bytes, arrival_time: float, now: float) -> None:
    receive_datagram(view_core(core), get_pointer(datagram), len(datagram), arrival_time, now)
