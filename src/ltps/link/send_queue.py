"""Linked lists of spans, and the queues of a connection that consist of them."""

import math

from ltps.link.burst import count_units
from ltps.link.compilation import NULL, jitable
from ltps.link.frames import FRAME_TYPE_SIZE, SEGMENT_OVERHEAD
from ltps.link.path_mtu import get_frame_size
from ltps.link.scheduler import add_item
from ltps.link.state import (
    STREAM,
    TRANSFER_RELEASED,
    Connection,
    Link,
    SendQueue,
    SpanList,
    add_notification,
    request_flush,
)


@jitable
def create_span(link: Link, transfer_index: int, start: int, stop: int) -> int:
    """Return the index of a new span. The caller has checked that the table has room."""
    shared = link.shared
    index = shared.free_span_index or shared.used_span_count
    span = link.spans[index]
    shared.free_span_index = span.successor
    shared.used_span_count += 1
    span.transfer_index, span.start, span.stop = transfer_index, start, stop
    span.last_number, span.loss_time = 0, math.inf
    link.transfers[transfer_index].span_count += 1
    return index


@jitable
def free_span(link: Link, index: int) -> None:
    shared, span = link.shared, link.spans[index]
    span.successor, shared.free_span_index = shared.free_span_index, index
    shared.used_span_count -= 1
    transfer = link.transfers[span.transfer_index]
    transfer.span_count -= 1
    if span.transfer_index and not transfer.span_count:
        add_notification(link, TRANSFER_RELEASED, span.transfer_index, 0, 0)


@jitable
def append_span(link: Link, spans: SpanList, index: int) -> None:
    span = link.spans[index]
    span.successor = NULL
    if spans.head:
        link.spans[spans.tail].successor = index
    else:
        spans.head = index
    spans.tail = index
    spans.span_count += 1
    spans.item_count += span.stop - span.start


@jitable
def remove_span(link: Link, spans: SpanList, predecessor: int) -> int:
    """Unlink and return the span after `predecessor`, or the first one if that is `NULL`."""
    index = link.spans[predecessor].successor if predecessor else spans.head
    span = link.spans[index]
    if predecessor:
        link.spans[predecessor].successor = span.successor
    else:
        spans.head = span.successor
    if index == spans.tail:
        spans.tail = predecessor
    spans.span_count -= 1
    spans.item_count -= span.stop - span.start
    return index


@jitable
def discard_spans(link: Link, spans: SpanList) -> None:
    while spans.head:
        free_span(link, remove_span(link, spans, NULL))


@jitable
def get_stream_size(queue: SendQueue) -> int:
    """Return an upper bound of the size of all pending segments in one frame."""
    lost, new = queue.lost_segments, queue.segments
    return lost.item_count + new.item_count + (lost.span_count + new.span_count) * SEGMENT_OVERHEAD


@jitable
def count_queued_units(connection: Connection, priority: int) -> int:
    if not connection.queued_priorities >> priority & 1:
        return 0
    queue = connection.queues[priority]
    count = (queue.lost_chunks.item_count + queue.chunks.item_count) * queue.chunk_unit_count
    stream_size = get_stream_size(queue)
    if stream_size:
        frame_size = get_frame_size(connection.path_mtu)
        capacity = frame_size - FRAME_TYPE_SIZE - SEGMENT_OVERHEAD
        full_count, last_size = divmod(stream_size - SEGMENT_OVERHEAD - 1, capacity)
        count += full_count * count_units(frame_size) + count_units(last_size)
    if not count:
        connection.queued_priorities ^= 1 << priority
    return count


@jitable
def schedule_queue(link: Link, connection: Connection, priority: int) -> None:
    """Hand the queue of `priority` to the pacer, if the connection has credit."""
    request_flush(connection)
    if connection.sent_count < connection.credit_limit:
        scheduler = link.paths[connection.path_index].send_scheduler
        add_item(scheduler, link.successors, connection.index, priority)


@jitable
def enqueue_span(link: Link, connection: Connection, index: int) -> None:
    """Queue a new or lost span of chunks or of a stream."""
    span = link.spans[index]
    transfer = link.transfers[span.transfer_index]
    queue = connection.queues[transfer.priority]
    connection.queued_priorities |= 1 << transfer.priority
    if transfer.mode == STREAM:
        spans = queue.lost_segments if span.last_number else queue.segments
        connection.has_new_segments = True  # The next flush may fit them in a status.
        request_flush(connection)
    else:
        spans = queue.lost_chunks if span.last_number else queue.chunks
        queue.chunk_unit_count = transfer.chunk_unit_count
        schedule_queue(link, connection, transfer.priority)
    append_span(link, spans, index)
