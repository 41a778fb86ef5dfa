"""Runs the protocol on its socket, without the GIL, until Python has work."""

import errno
import math
import select
from typing import Annotated

from ltps.link import native
from ltps.link.compilation import Record, Words, compile_kernel, jitable
from ltps.link.protocol import state, wire
from ltps.link.protocol.receiver import receive_datagram
from ltps.link.protocol.sender import fill_output
from ltps.link.protocol.state import MAX_OUTPUT_COUNT, Core, view_words
from ltps.link.transport import delay_queue
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.delay_queue import DelayQueue
from ltps.link.transport.event_counter import NO_DESCRIPTOR
from ltps.link.transport.fault_kernel import FaultArrays, draw_uniform, plan_datagram
from ltps.link.transport.faults import FaultInjector
from ltps.tensors.memory import get_pointer, memmove

INPUT_MESSAGE_COUNT = 16
INPUT_MESSAGE_SIZE = 2**16
_MAX_OVERTIME_S = 0.001
"""While datagrams can be sent or read, Python waits this long after it has got work."""
_MAX_WAIT_S = 1.0
_MAX_RESULT_COUNT = 1024
"""The socket is not read while Python has not taken this many results."""
_COALESCING_S = 0.0002
"""The pause between reads within a quantum, which saves a wake-up per datagram."""


class SocketState(Record):
    descriptors: Annotated[Words, int, wire.PORT_COUNT]
    """By port index. Only the first socket receives."""
    port_index: int
    """Of the queued messages."""
    wakeup_descriptor: int
    loop_descriptor: int = NO_DESCRIPTOR
    """While a thread runs the kernel, the eventfd that tells the event loop of results."""
    uses_gso: bool
    input_headers: int
    output_headers: int
    iovecs: Annotated[Words, int, 2 * MAX_OUTPUT_COUNT]
    message_count: int
    iovec_count: int
    segment_size: int
    """Of the last message, or 0 if no datagram can join it."""
    poll_words: Annotated[Words, int, 4]
    """Two `struct pollfd` and a `struct timespec`."""
    empty_time: float
    """When the socket was last found empty."""
    result_time: float
    """Results do not end a call before this time."""
    idle_s: float
    send_error_count: int


_SOCKET_STATE = SocketState.create_array(0).dtype


@state.array_view
def _view_header(headers: int, index: int) -> Words:
    return view_words(headers + 64 * index, 8)


@jitable
def _flush_messages(io: SocketState) -> None:
    """Send the messages, dropping those that the kernel refuses."""
    start = 0
    while start < io.message_count:
        headers = io.output_headers + 64 * start
        descriptor = io.descriptors[io.port_index]
        result = native.sendmmsg(descriptor, headers, io.message_count - start, 0)
        error_number = native.read_errno() if result <= 0 else 0
        if error_number not in (0, errno.EINTR):
            count = _view_header(headers, 0)[abi.IOVEC_COUNT]
            if count > 1 and error_number == errno.EIO:  # The device has no checksum offload.
                io.uses_gso = False
            result = io.message_count - start if error_number == errno.EAGAIN else 1
            io.send_error_count += result
        start += max(result, 0)
    io.message_count = io.iovec_count = io.segment_size = 0


@jitable
def _queue_datagram(
    io: SocketState, port_index: int, address: int, data: int, size: int, can_join: bool
) -> None:
    """`data` must stay valid until `_flush_messages`."""
    if io.iovec_count == MAX_OUTPUT_COUNT or port_index != io.port_index:
        _flush_messages(io)
        io.port_index = port_index
    io.iovecs[2 * io.iovec_count], io.iovecs[2 * io.iovec_count + 1] = data, size
    io.iovec_count += 1
    if can_join and io.uses_gso and size == io.segment_size:
        header = _view_header(io.output_headers, io.message_count - 1)
        count = header[abi.IOVEC_COUNT] + 1
        has_room = count <= wire.MAX_GSO_SEGMENT_COUNT and count * size <= wire.MAX_GSO_SIZE
        if has_room and view_words(header[abi.NAME], 1)[0] == address:
            header[abi.IOVEC_COUNT], header[abi.CONTROL_SIZE] = count, abi.SEGMENT_CONTROL_SIZE
            return
    header = _view_header(io.output_headers, io.message_count)
    header[abi.IOVECS] = get_pointer(io.iovecs) + 16 * (io.iovec_count - 1)
    header[abi.IOVEC_COUNT], header[abi.CONTROL_SIZE] = 1, 0
    view_words(header[abi.NAME], 1)[0], view_words(header[abi.CONTROL], 3)[2] = address, size
    io.message_count, io.segment_size = io.message_count + 1, size


@jitable
def _queue_output(
    core: Core, io: SocketState, faults: FaultArrays, delayed: DelayQueue, now: float
) -> None:
    """Pass the output through the fault rules, and queue it with the delayed datagrams now due."""
    for index in range(core.output_count):
        datagram = core.output[index]
        connection, size = state.view_connection(datagram.connection), datagram.datagram_size
        address = connection.socket_address
        if not address:
            io.send_error_count += 1
            continue
        if not datagram.is_continuation:
            io.segment_size = 0
        for copy in range(plan_datagram(faults, connection.fault_path, size, now)):
            delivery = faults.deliveries[copy]
            if not delivery.delay and not delivery.is_corrupt:
                _queue_datagram(io, datagram.port_index, address, datagram.data, size, True)
                continue
            row = delay_queue.push_row(delayed, delivery.release_time if delivery.delay else now)
            delayed.datagrams[row].address, delayed.datagrams[row].datagram_size = address, size
            delayed.datagrams[row].port_index = datagram.port_index
            delayed.datagrams[row].may_use_gso = now >= connection.segmentation_time
            memmove(get_pointer(delayed.rows[row]), datagram.data, size)
            if delivery.is_corrupt:
                bit = int(draw_uniform(faults.state[0]) * 8 * size)
                delayed.rows[row, bit >> 3] ^= 1 << (bit & 7)
    while delay_queue.get_release_time(delayed) <= now:
        row = delay_queue.pop_row(delayed)
        item, data = delayed.datagrams[row], get_pointer(delayed.rows[row])
        _queue_datagram(
            io, item.port_index, item.address, data, item.datagram_size, item.may_use_gso
        )


@jitable
def _read_input(core: Core, io: SocketState) -> bool:
    """Return whether more may be waiting."""
    for index in range(INPUT_MESSAGE_COUNT):
        _view_header(io.input_headers, index)[abi.CONTROL_SIZE] = 8 * abi.CONTROL_WORD_COUNT
    start_time = native.read_time()
    count = native.recvmmsg(
        io.descriptors[0], io.input_headers, INPUT_MESSAGE_COUNT, abi.MSG_DONTWAIT, 0
    )
    real_ns, now = native.read_clock_ns(native.CLOCK_REALTIME), native.read_time()
    state.lock_core(core)
    core.is_thread_waiting = False
    for index in range(count):
        header = _view_header(io.input_headers, index)
        control = view_words(header[abi.CONTROL], abi.CONTROL_WORD_COUNT)
        segment_size, timestamp_ns = abi.parse_control_messages(control, header[abi.CONTROL_SIZE])
        data, size = view_words(header[abi.IOVECS], 1)[0], header[abi.TRANSFERRED_SIZE]
        age_s = max(real_ns - timestamp_ns, 0) * 1e-9 if timestamp_ns else 0.0
        arrival_time = max(now - age_s, io.empty_time)  # The real-time clock can step.
        segment_size = segment_size or INPUT_MESSAGE_SIZE
        core.source_address = view_words(header[abi.NAME], 1)[0]
        for offset in range(0, max(size, 1), segment_size):
            length = min(segment_size, size - offset)
            receive_datagram(core, data + offset, length, arrival_time, now)
    state.unlock_core(core)
    if count < INPUT_MESSAGE_COUNT:
        io.empty_time = start_time
    return count == INPUT_MESSAGE_COUNT


@jitable
def _wait_for_input(io: SocketState, descriptor: int, timeout: float) -> tuple[bool, bool]:
    """Return whether `descriptor` is readable, and whether a wake-up or a signal has arrived."""
    words, events = io.poll_words, select.POLLIN << 32
    words[0], words[1] = descriptor & 0xFFFFFFFF | events, io.wakeup_descriptor | events
    words[2], words[3] = divmod(math.ceil(max(timeout, 0.0) * 1e9), 1_000_000_000)
    is_interrupted = native.ppoll(get_pointer(words), 2, get_pointer(words) + 16, 0) < 0
    if words[1] >> 48:
        native.eventfd_read(io.wakeup_descriptor, get_pointer(words) + 16)
    return words[0] >> 48 != 0, words[1] >> 48 != 0 or is_interrupted


@compile_kernel(0, 0, FaultInjector().arrays, delay_queue.create_delay_queue(1), 0.0, nogil=True)
def run_socket(
    core_address: int, io_address: int, faults: FaultArrays, delayed: DelayQueue, timer: float
) -> tuple[float, bool]:
    """Run until there is a result, `timer` is reached, or a wake-up arrives.

    On a thread, run until `loop_descriptor` is cleared. Return the time, and whether `delayed` must
    grow.
    """
    core, io = state.view_core(core_address), state.view_array(io_address, 1, _SOCKET_STATE)[0]
    now, wait_end = native.read_time(), 0.0
    due_time, core.has_partial_input = max(timer, now), False
    is_threaded, is_crowded = core.thread_wakeup != NO_DESCRIPTOR, False
    while delay_queue.has_room_for_batch(delayed, faults):
        is_coalescing = (core.has_partial_input or is_crowded) and wait_end > now
        timeout = min(wait_end - now, _COALESCING_S if is_coalescing else _MAX_WAIT_S)
        descriptor = NO_DESCRIPTOR if is_coalescing else io.descriptors[0]
        is_readable, is_woken = _wait_for_input(io, descriptor, timeout)
        if timeout > 0 and not is_threaded:
            io.idle_s += native.read_time() - now
        core.has_partial_input = False
        has_input = (is_readable or is_coalescing) and not is_crowded and _read_input(core, io)

        state.lock_core(core)
        now = native.read_time()
        wait_end = fill_output(core, now)
        _queue_output(core, io, faults, delayed, now)
        is_busy = has_input or wait_end <= now
        has_results = core.result_count > 0
        is_crowded = core.result_count > _MAX_RESULT_COUNT
        needs_notification = is_threaded and has_results and not core.is_loop_notified
        core.is_loop_notified, core.is_thread_waiting = has_results, is_threaded and not is_busy
        loop_descriptor = io.loop_descriptor
        state.unlock_core(core)
        if is_threaded and loop_descriptor == NO_DESCRIPTOR:
            due_time, is_busy = now, False
        elif needs_notification:
            native.eventfd_write(loop_descriptor, 1)
        _flush_messages(io)

        if not is_threaded and (has_results or is_woken):
            due_time = min(due_time, now if is_woken else max(now, io.result_time))
        now = native.read_time()
        if now >= due_time + _MAX_OVERTIME_S * is_busy or (is_crowded and not is_threaded):
            return now, False
        wait_end = (
            0.0 if is_busy else min(wait_end, due_time, delay_queue.get_release_time(delayed))
        )
    return now, True
