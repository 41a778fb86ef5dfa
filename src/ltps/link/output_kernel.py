"""Runs the timers, and fills the output batch with what may be sent now."""

import math

from ltps.link.burst import BatchArrays
from ltps.link.compilation import jitable
from ltps.link.frames import CRITICAL_PRIORITIES
from ltps.link.grants import schedule_grant, serve_grants
from ltps.link.recovery import get_recovery_timer, handle_timeouts
from ltps.link.scheduler import (
    CRITICAL,
    Scheduler,
    charge_bytes,
    get_quantum,
    pause_bulk_data,
    pop_item,
    select_priority,
)
from ltps.link.state import (
    MIN_FREE_SPAN_COUNT,
    SPANS_EXHAUSTED,
    Link,
    add_notification,
    request_flush,
)
from ltps.link.status_sender import send_status_if_due
from ltps.link.transmitter import (
    has_output_room,
    send_mtu_probe,
    send_queued,
    send_unreliable,
)

_MAX_DATA_ROW_COUNT = 512
"""No quantum starts beyond this row, which leaves room for statuses."""
_MAX_CRITICAL_BACKLOG, _MAX_BACKGROUND_BACKLOG = 768, 192
_RING_CHECK_INTERVAL_S = 0.0005


@jitable
def _has_ring_room(link: Link, scheduler: Scheduler, unsent_count: int, must_yield: bool) -> bool:
    """The send ring is FIFO, so background data in it would delay markers and critical data."""
    backlog = (unsent_count + link.shared.output_row_count) * scheduler.datagram_unit_count
    if scheduler.traffic_class == CRITICAL and not must_yield:
        return backlog < _MAX_CRITICAL_BACKLOG
    return backlog < _MAX_BACKGROUND_BACKLOG and not link.shared.has_due_callback


@jitable
def _serve_path(
    link: Link,
    batch: BatchArrays,
    scheduler: Scheduler,
    unsent_count: int,
    must_yield: bool,
    now: float,
) -> float:
    """Send the quanta that are due, and return when to continue."""
    while select_priority(scheduler, now):
        if link.shared.output_row_count >= _MAX_DATA_ROW_COUNT or not has_output_room(link):
            return now
        if not _has_ring_room(link, scheduler, unsent_count, must_yield):
            return now + _RING_CHECK_INTERVAL_S * (unsent_count > 0)
        connection = link.connections[pop_item(scheduler, link.successors)]
        quantum, connection.send_class = get_quantum(scheduler), scheduler.traffic_class
        size = send_queued(link, batch, connection, scheduler.priority, quantum, now)
        charge_bytes(scheduler, size, now)
        scheduler.datagram_unit_count = max(
            connection.queues[scheduler.priority].chunk_unit_count, 1
        )
        if CRITICAL_PRIORITIES >> scheduler.priority & 1:
            for path_index in range(len(link.paths)):
                pause_bulk_data(link.paths[path_index].send_scheduler, now)
    return scheduler.resume_time


@jitable
def _serve_paths(link: Link, batch: BatchArrays, unsent_count: int, now: float) -> float:
    """Critical data for other sites goes first: its link is slower, and another hop follows."""
    next_time, has_inter_site_burst = math.inf, False
    for is_inter_site in (True, False):
        must_yield = has_inter_site_burst
        for index in range(len(link.paths)):
            scheduler = link.paths[index].send_scheduler
            if link.paths[index].is_inter_site == is_inter_site:
                resume_time = _serve_path(link, batch, scheduler, unsent_count, must_yield, now)
                next_time = min(next_time, resume_time)
                has_inter_site_burst |= scheduler.controllers[CRITICAL].release_time > now
    return next_time


@jitable
def fill_batch(
    link: Link,
    batch: BatchArrays,
    now: float,
    input_time: float,
    unsent_count: int,
    output_delay: float,
) -> tuple[float, int, int, bool, bool]:
    """Append to `batch`, or start at its first row if the output was taken.

    Return the time of the next call; the numbers of bursts and notifications; whether
    senders wait for credit; and whether to call again after the notifications. Statuses wait for
    that call, so that they carry the messages that `on_sent` callbacks queue.

    Timeouts after `input_time`, when the socket was last read, wait for the next call. The send
    ring holds `unsent_count` datagrams; `output_delay`, the oldest one's age, extends timeouts.
    """
    shared, connections = link.shared, link.connections
    shared.has_due_callback, shared.output_time, shared.output_delay = False, now, output_delay
    if shared.is_output_taken:
        shared.is_output_taken = False
        shared.output_burst_count = shared.output_row_count = 0
    for index in range(shared.connection_count):
        if connections[index].timer <= input_time:
            request_flush(connections[index])
            handle_timeouts(link, connections[index], input_time)
            schedule_grant(link, connections[index])  # The allowance may have shrunk.
    grant_time, has_waiting_senders = serve_grants(link, now)
    next_time, has_flushed = now, True
    while has_flushed:  # A flush hands long messages to the pacer.
        next_time, has_flushed = (
            min(grant_time, _serve_paths(link, batch, unsent_count, now)),
            False,
        )
        for index in range(0 if shared.has_due_callback else shared.connection_count):
            connection = connections[index]
            while connection.timer == -math.inf and has_output_room(link):
                has_flushed = True
                if connection.is_closed:
                    connection.timer = math.inf
                elif connection.unreliable_spans.head:
                    send_unreliable(link, batch, connection)
                elif connection.path_mtu.probe_size and now >= shared.mtu_probe_time:
                    send_mtu_probe(link, batch, connection)
                else:
                    send_status_if_due(link, batch, connection, now)
                    recovery_time = get_recovery_timer(link, connection)
                    connection.timer = min(connection.status_due_time, recovery_time)
                    if connection.path_mtu.probe_size:
                        connection.timer = min(connection.timer, shared.mtu_probe_time)
            next_time = min(next_time, connection.timer)
    if shared.used_span_count + MIN_FREE_SPAN_COUNT > len(link.spans):
        add_notification(link, SPANS_EXHAUSTED, shared.used_span_count, 0, 0)
    notification_count, shared.notification_count = shared.notification_count, 0
    return (
        max(next_time, now),
        shared.output_burst_count,
        notification_count,
        has_waiting_senders,
        shared.has_due_callback,
    )
