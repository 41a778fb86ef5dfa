"""Loss detection, after RFC 9002: decides the outcome of each sent span."""

import math

from ltps.link.compilation import NULL, Bytes, jitable
from ltps.link.frames import ACK_IMMEDIATE, Status, is_group_complete
from ltps.link.probe_timer import get_reordering_window, record_timeout
from ltps.link.send_queue import append_span, enqueue_span, free_span, remove_span
from ltps.link.state import (
    PEER_UNRESPONSIVE,
    Connection,
    Link,
    add_notification,
    request_acknowledgment,
)


@jitable
def track_span(
    link: Link, connection: Connection, index: int, copy_count: int, is_in_status: bool
) -> None:
    """Record that the connection's next `copy_count` packets carry the span."""
    span = link.spans[index]
    span.last_number, span.copy_count = connection.last_number + copy_count, copy_count
    span.is_in_status, span.loss_time = is_in_status, math.inf
    connection.repairable_count += int(not is_in_status)
    append_span(link, connection.sent_spans, index)


@jitable
def count_received_packets(
    status: Status, data: Bytes, offset: int, last_number: int, count: int
) -> int:
    """Of the `count` packets up to `last_number`, by the status's bitmap at `offset`."""
    age, received_count = status.largest - last_number, 0
    for bit in range(max(age, 0), min(age + count, 8 * status.bitmap_size)):
        received_count += data[offset + (bit >> 3)] >> (bit & 7) & 1
    return received_count


@jitable
def apply_bitmap(
    link: Link, connection: Connection, status: Status, data: Bytes, offset: int, now: float
) -> None:
    """Free the spans that the bitmap at `offset` acknowledges, and set when the others are lost."""
    loss_time = now + status.has_reordering * get_reordering_window(connection.probe)
    predecessor, index = NULL, connection.sent_spans.head
    while index:
        span = link.spans[index]
        successor, age = span.successor, status.largest - span.last_number
        if age + span.copy_count <= 0:
            break
        received_count = count_received_packets(
            status, data, offset, span.last_number, span.copy_count
        )
        transfer = link.transfers[span.transfer_index]
        is_protected = transfer.parity_number > 0 and span.start >= transfer.first_protected
        if is_protected:
            group_index = (span.start - transfer.first_protected) // transfer.group_size
            received_count += is_group_complete(status, transfer.first_group_number + group_index)
        if received_count:
            connection.repairable_count -= int(not span.is_in_status)
            free_span(link, remove_span(link, connection.sent_spans, predecessor))
        else:
            predecessor = index
            if age >= 0 and not (is_protected and status.largest < transfer.parity_number):
                span.loss_time = min(span.loss_time, loss_time)
        index = successor


@jitable
def get_recovery_timer(link: Link, connection: Connection) -> float:
    head = connection.sent_spans.head
    probe_time = connection.probe.expiry_time + link.shared.output_delay
    return min(probe_time, link.spans[head].loss_time if head else math.inf)


@jitable
def handle_timeouts(link: Link, connection: Connection, input_time: float) -> None:
    """Requeue what is lost at `input_time`, and after a probe timeout what statuses carried."""
    probe = connection.probe
    is_timed_out = probe.expiry_time + link.shared.output_delay <= input_time
    needs_probe = is_timed_out
    predecessor, index = NULL, connection.sent_spans.head
    while index:
        span = link.spans[index]
        successor = span.successor
        if span.loss_time <= input_time or (is_timed_out and span.is_in_status):
            remove_span(link, connection.sent_spans, predecessor)
            connection.repairable_count -= int(not span.is_in_status)
            needs_probe |= span.is_in_status and span.last_number >= probe.awaited_number
            if span.transfer_index == NULL:
                free_span(link, index)
            else:
                enqueue_span(link, connection, index)
        elif is_timed_out:
            predecessor = index
        else:
            break
        index = successor
    is_newly_unresponsive = is_timed_out and record_timeout(probe, input_time)
    if needs_probe and not connection.is_unverified:
        request_acknowledgment(connection, ACK_IMMEDIATE)
        if is_newly_unresponsive:
            duration_us = int((input_time - probe.wait_start_time) * 1e6)
            count = connection.last_number - connection.acknowledged_largest
            add_notification(link, PEER_UNRESPONSIVE, connection.index, duration_us, count)
