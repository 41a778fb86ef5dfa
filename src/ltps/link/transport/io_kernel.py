"""Runs an endpoint on its socket until the node has work.

Pacing, acknowledgments, credit and repairs therefore need neither the interpreter nor the GIL.
"""

import math
from typing import Any

import numpy as np

from ltps.link.burst import MAX_BATCH_SIZE, BatchArrays, BurstBatch
from ltps.link.chunk_delivery import gather_chunks
from ltps.link.compilation import Record, Words, compile_kernel, jitable
from ltps.link.input_kernel import receive_batch
from ltps.link.output_kernel import fill_batch
from ltps.link.receive_history import UNDELAYED_PEER_COUNT
from ltps.link.state import CHUNKS_RECOVERED, NOTIFICATION_SIZE, TRANSFER_RELEASED, Link
from ltps.link.tables import LinkTables
from ltps.link.transport import socket_reader
from ltps.link.transport.cipher import create_key_context
from ltps.link.transport.datagram_receiver import (
    ReceiverArrays,
    create_receiver,
    receive_bursts,
    resolve_sources,
)
from ltps.link.transport.datagram_sender import SendRing, create_ring, flush_rows, measure_backlog
from ltps.link.transport.delay_queue import (
    DelayQueue,
    create_delay_queue,
    get_release_time,
    has_room_for_batch,
)
from ltps.link.transport.fault_kernel import FaultArrays
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.native import read_time
from ltps.link.transport.output_stage import release_delayed, stage_batch
from ltps.link.transport.routes import RouteTable

# Why `run_link` returned.
NODE_DUE, CALLBACK_DUE, SOURCES_UNKNOWN, DELAY_QUEUE_FULL = range(4)
_BATCH_INTERVAL_PER_PEER_S = 20e-6
_MAX_BATCH_INTERVAL_S = 0.0005
_MAX_QUIET_BURST_COUNT = 64
_MAX_HOLD_S = 0.004
"""How long chunks wait for the rest of their transfer, which saves the node a call per quantum."""


class LoopState(Record):
    input_time: float
    """When the socket was last read."""
    ready_time: float
    """When the work that ended the last wait became due."""
    busy_time: float
    quiet_interval: float
    """Replaces `_MAX_BATCH_INTERVAL_S` while traffic is light, in a process off the step path."""
    input_count: int
    timer: float
    """When the link needs its next call, if nothing is sent or received until then."""


@jitable
def _has_urgent_input(link: Link) -> bool:
    for index in range(link.shared.notification_count - 1, -1, -1):
        kind = link.notifications[index * NOTIFICATION_SIZE]
        if kind > CHUNKS_RECOVERED and kind != TRANSFER_RELEASED:
            return True
    return link.shared.has_transfer_ended


def _create_example_arguments() -> tuple[Any, ...]:
    key_context, batch = create_key_context(b"", bytes(16)), BurstBatch(1).arrays
    receiver = create_receiver(socket_reader.create_buffers(key_context, 1), batch, 0, 0)
    table, ring = RouteTable(key_context), create_ring(0, key_context, 1, False)
    return (
        *(LinkTables(1).arrays, LoopState.create_array(1), receiver, batch, batch, ring),
        *(table.routes, table.sources, FaultInjector().arrays, create_delay_queue(1), 0.0),
    )


@compile_kernel(*_create_example_arguments(), nogil=True)
def run_link(
    tables: Any,
    loop_state: np.ndarray,
    receiver: ReceiverArrays,
    delivery: BatchArrays,
    output: BatchArrays,
    ring: SendRing,
    routes: np.ndarray,
    sources: Words,
    faults: FaultArrays,
    delayed: DelayQueue,
    timer: float,
) -> tuple[int, int, float, float]:
    """Send and receive until the node has input, a wake-up arrives or `timer` is reached.

    Return the reason, the number of notifications (of input bursts for `SOURCES_UNKNOWN`), the
    time and the busy time.
    """
    link, state = Link(tables[0][0], *tables[1:]), loop_state[0]
    shared, reason, is_node_due = link.shared, NODE_DUE, False
    held_row_count, delivery_time = 0, math.inf
    while True:
        now = read_time()
        if not has_room_for_batch(delayed, faults):
            reason = DELAY_QUEUE_FULL
            break
        unsent_count, output_delay = measure_backlog(ring, now)
        link_timer, burst_count, shared.notification_count, has_waiting_senders, is_due = (
            fill_batch(link, output, now, state.input_time, unsent_count, output_delay)
        )
        release_delayed(ring, delayed, now)
        stage_batch(ring, routes, faults, delayed, output, burst_count, now)
        flush_rows(ring)
        shared.is_output_taken = True
        state.timer = link_timer = min(link_timer, get_release_time(delayed))
        if is_due:
            reason = CALLBACK_DUE
        if is_due or is_node_due or _has_urgent_input(link):
            break

        # With many peers, a minimum interval between reads makes their batches larger.
        excess_count = max(shared.pool.peer_count - UNDELAYED_PEER_COUNT, 0)
        is_quiet = max(burst_count, state.input_count) < _MAX_QUIET_BURST_COUNT
        max_interval = max(_MAX_BATCH_INTERVAL_S, state.quiet_interval * is_quiet)
        interval = min(excess_count * _BATCH_INTERVAL_PER_PEER_S, max_interval)
        deadline, wait_time = min(min(timer, link_timer), delivery_time), read_time()
        pause_end = min(state.input_time + interval * (not has_waiting_senders), deadline)
        burst_count, is_woken = receive_bursts(receiver, pause_end, deadline, held_row_count)
        state.input_time = now = read_time()
        state.input_count = burst_count
        state.timer = 0.0 if burst_count else state.timer
        state.busy_time += wait_time - (state.ready_time or wait_time)
        for index in range(burst_count):
            deadline = min(deadline, receiver.batch.headers[index].arrival_time)
        state.ready_time = max(min(deadline, now), wait_time)
        if not resolve_sources(receiver, sources, burst_count):
            return SOURCES_UNKNOWN, burst_count, now, state.busy_time
        receive_batch(link, receiver.batch, burst_count, now)
        if shared.held_count and burst_count:
            held_row_count = receiver.batch.headers[burst_count - 1].stop
            has_room = held_row_count < MAX_BATCH_SIZE // 2
            delivery_time = min(delivery_time, now + _MAX_HOLD_S * has_room)
        is_node_due = is_woken or now >= min(timer, delivery_time) or _has_urgent_input(link)
        # The node may compute for a long time. A few peers should not wait for acknowledgments;
        # with many, it is cheaper to send them together with the node's replies.
        if is_node_due and (excess_count or not burst_count):
            break
    return reason, gather_chunks(link, receiver.batch, delivery), now, state.busy_time
