"""Turns a connection's queues into numbered datagrams in the output batch, within credit."""

from ltps.link.burst import MAX_BATCH_SIZE, PACKET_OVERHEAD, BatchArrays, Kind, count_units
from ltps.link.compilation import NULL, jitable
from ltps.link.delivery_rate import record_datagrams
from ltps.link.erasure_code import MAX_PARITY_COUNT
from ltps.link.frames import (
    ACK_DELAYED,
    ACK_IMMEDIATE,
    ACK_IMMEDIATE_AFTER_LOSS,
    BULK_PRIORITY,
    CRITICAL_PRIORITIES,
    FRAME_TYPE_SIZE,
    LIMIT_FRAME,
    MAX_COPY_COUNT,
    MAX_SEGMENT_COUNT,
    PADDING_FRAME,
    SEGMENT_OVERHEAD,
    SEGMENTS_FRAME,
    TRAILER_SIZE,
    write_integer,
)
from ltps.link.parity_sender import get_chunk_length, resize_parity, write_protection
from ltps.link.path_mtu import (
    BASE_PAYLOAD_SIZE,
    CONTROL_PAYLOAD_SIZE,
    get_frame_size,
    get_probe_backoff,
    plan_control_datagrams,
    record_sent_size,
)
from ltps.link.recovery import track_span
from ltps.link.send_queue import (
    count_queued_units,
    create_span,
    free_span,
    get_stream_size,
    remove_span,
    schedule_queue,
)
from ltps.link.state import (
    CHUNKS_OVERSIZED,
    CHUNKS_REPAIRED,
    DISCOVERY,
    LOSSY_COPY_COUNT,
    TRANSFER_SENT,
    Connection,
    Link,
    Path,
    SendQueue,
    SpanList,
    add_notification,
    count_copies,
    estimate_loss_rate,
    request_acknowledgment,
)
from ltps.tensors.memory import get_pointer, memmove

CHUNK_KIND, FRAME_KIND, DISCOVERY_KIND, PROTECTED_KIND = map(int, Kind)
_MAX_REPEATED_TAIL_COUNT = 3
_MTU_PROBE_COPY_COUNT = 2
_MTU_PROBE_RATE = 8e6
"""A full queue drops large datagrams and passes small ones, as a black hole does."""
_LOCAL_FEEDBACK_INTERVAL_S = 0.003


@jitable
def has_output_room(link: Link) -> bool:
    """Return whether the batch and the span table hold any one frame and its copies."""
    shared = link.shared
    has_rows = shared.output_row_count + MAX_COPY_COUNT <= MAX_BATCH_SIZE
    return has_rows and shared.used_span_count + MAX_SEGMENT_COUNT < len(link.spans)


@jitable
def emit_datagram(
    link: Link, batch: BatchArrays, connection: Connection, kind: int, size: int, copy_count: int
) -> None:
    """Number the payload that was written to the batch's next row, and add its copies."""
    shared = link.shared
    first_row = shared.output_row_count
    header = batch.headers[max(shared.output_burst_count - 1, 0)]
    if not first_row or header.connection_index != connection.index or header.kind != kind:
        header = batch.headers[shared.output_burst_count]
        header.connection_index, header.kind, header.start = connection.index, kind, first_row
        shared.output_burst_count += 1
    header.stop = shared.output_row_count = first_row + copy_count
    pointer = get_pointer(batch.data)
    for row in range(first_row, header.stop):
        memmove(pointer + row * batch.row_size, pointer + first_row * batch.row_size, size)
        connection.last_number += 1
        batch.packet_numbers[row] = connection.last_number
        batch.lengths[row] = size
    record_sent_size(connection.path_mtu, size, connection.last_number)
    shared.sent_count += copy_count
    path, wire_size = link.paths[connection.path_index], (size + PACKET_OVERHEAD) * copy_count
    path.sent_bytes += wire_size
    index, number = connection.index, connection.last_number
    record_datagrams(path.delivery_rate, index, number, copy_count, wire_size, shared.output_time)


@jitable
def _take_items(link: Link, spans: SpanList, count: int) -> int:
    """Remove `count` items of the first span, and return a span that holds them."""
    span = link.spans[spans.head]
    if count < span.stop - span.start:
        span.start += count
        spans.item_count -= count
        return create_span(link, span.transfer_index, span.start - count, span.start)
    transfer = link.transfers[span.transfer_index]
    if transfer.has_callback and not span.last_number and span.stop > transfer.last_span_start:
        add_notification(link, TRANSFER_SENT, span.transfer_index, 0, 0)
        link.shared.has_due_callback = True
    return remove_span(link, spans, NULL)


@jitable
def write_segments(
    link: Link,
    batch: BatchArrays,
    connection: Connection,
    priority: int,
    size: int,
    copy_count: int,
) -> int:
    """Append segments to the next row's frame, which has `size` bytes. Return its new size."""
    queue, data = connection.queues[priority], batch.data
    start = link.shared.output_row_count * batch.row_size
    is_in_status = data[start] != SEGMENTS_FRAME
    max_size = get_frame_size(connection.path_mtu)
    if is_in_status:  # It needs no credit, and has many copies.
        max_size = min(max_size, BASE_PAYLOAD_SIZE)
    offset, free_size = start + size, max_size - size
    for _ in range(MAX_SEGMENT_COUNT):
        spans = queue.lost_segments if queue.lost_segments.head else queue.segments
        if not spans.head or free_size <= SEGMENT_OVERHEAD:
            break
        span = link.spans[spans.head]
        transfer = link.transfers[span.transfer_index]
        count = min(span.stop - span.start, free_size - SEGMENT_OVERHEAD)
        for value in (priority, transfer.stream_offset + span.start, count):
            offset = write_integer(data, offset, value)
        memmove(get_pointer(data) + offset, transfer.data_pointer + span.start, count)
        offset += count
        free_size -= SEGMENT_OVERHEAD + count
        track_span(link, connection, _take_items(link, spans, count), copy_count, is_in_status)
    return offset - start


@jitable
def _send_chunk(
    link: Link, batch: BatchArrays, connection: Connection, queue: SendQueue, copy_count: int
) -> int:
    """Send the next chunk or parity. Return its size, or -1 if it is oversized or unnecessary."""
    shared = link.shared
    spans = queue.lost_chunks
    if not spans.head:
        spans, copy_count = queue.chunks, 1
    span = link.spans[spans.head]
    transfer = link.transfers[span.transfer_index]
    is_protected = span.start >= transfer.first_protected
    is_parity, is_repaired = span.start >= transfer.chunk_count, transfer.mode == CHUNKS_REPAIRED
    size = 0 if is_parity else get_chunk_length(link, transfer, span.start)
    if size + is_protected * TRAILER_SIZE > connection.path_mtu.payload_size:
        add_notification(link, CHUNKS_OVERSIZED, span.transfer_index, span.start, span.stop)
        shared.has_due_callback = True
        transfer.has_callback &= span.stop < transfer.chunk_count  # Otherwise the stream calls it.
        free_span(link, remove_span(link, spans, NULL))
        return -1
    row_pointer = get_pointer(batch.data) + shared.output_row_count * batch.row_size
    memmove(row_pointer, transfer.data_pointer + span.start * transfer.row_size, size)
    is_first_parity = is_parity and not (span.start - transfer.chunk_count) % MAX_PARITY_COUNT
    if is_repaired and is_first_parity and not resize_parity(link, connection, spans):
        free_span(link, _take_items(link, spans, span.stop - span.start))
        return -1
    if is_protected:
        size = write_protection(link, span.transfer_index, span.start, row_pointer, size)
    index = _take_items(link, spans, 1)
    if is_repaired and not is_parity:
        track_span(link, connection, index, copy_count, False)
    else:
        free_span(link, index)
    if size <= connection.path_mtu.payload_size:  # The parity of oversized chunks is dropped.
        kind = PROTECTED_KIND if is_protected else CHUNK_KIND
        emit_datagram(link, batch, connection, kind, size, copy_count)
    if is_parity:
        transfer.parity_number = connection.last_number
    return size


@jitable
def _count_tail_copies(connection: Connection, path: Path, priority: int, item_count: int) -> int:
    """Segments and retransmissions have no parity, and losing the last ones costs a round trip."""
    queue, count = connection.queues[priority], count_copies(estimate_loss_rate(connection, path))
    if not CRITICAL_PRIORITIES >> priority & 1:
        count = (count - 1) * (priority != BULK_PRIORITY)
    elif queue.lost_chunks.head:  # The estimate lags behind a burst of loss.
        count, item_count = LOSSY_COPY_COUNT, item_count // queue.chunk_unit_count
    return max(min(count, count * _MAX_REPEATED_TAIL_COUNT // item_count), 1)


@jitable
def send_queued(
    link: Link, batch: BatchArrays, connection: Connection, priority: int, quantum: int, now: float
) -> int:
    """Send `quantum` units of `priority`, rounded up to datagrams. Return the bytes on the wire."""
    path, queue = link.paths[connection.path_index], connection.queues[priority]
    queued_count = count_queued_units(connection, priority)
    count = min(quantum, connection.credit_limit - connection.sent_count)
    if min(count, queued_count) <= 0:
        return 0
    copy_count = _count_tail_copies(connection, path, priority, queued_count)
    previous_sent_bytes, connection.send_time = path.sent_bytes, now
    while count > 0 and count_queued_units(connection, priority) and has_output_room(link):
        if get_stream_size(queue):
            batch.data[link.shared.output_row_count * batch.row_size] = SEGMENTS_FRAME
            size = write_segments(link, batch, connection, priority, FRAME_TYPE_SIZE, copy_count)
            emit_datagram(link, batch, connection, FRAME_KIND, size, copy_count)
        else:
            size = _send_chunk(link, batch, connection, queue, copy_count)
        if size < 0:
            break
        unit_count = count_units(size)
        connection.sent_count += unit_count
        count -= unit_count
    if connection.sent_count < connection.credit_limit and count_queued_units(connection, priority):
        schedule_queue(link, connection, priority)
    else:
        ack_request = ACK_IMMEDIATE_AFTER_LOSS if connection.repairable_count else ACK_DELAYED
        if path.is_inter_site or now > path.feedback_request_time + _LOCAL_FEEDBACK_INTERVAL_S:
            path.feedback_request_time = now  # Rate control needs a recent sample.
            ack_request = ACK_IMMEDIATE
        if connection.repairable_count and CRITICAL_PRIORITIES >> priority & 1:
            connection.is_status_critical = True
        request_acknowledgment(connection, ack_request)
    return path.sent_bytes - previous_sent_bytes


@jitable
def send_unreliable(link: Link, batch: BatchArrays, connection: Connection) -> None:
    """Send the connection's first unreliable or discovery message."""
    shared = link.shared
    index = remove_span(link, connection.unreliable_spans, NULL)
    span = link.spans[index]
    transfer = link.transfers[span.transfer_index]
    row_pointer = get_pointer(batch.data) + shared.output_row_count * batch.row_size
    memmove(row_pointer, transfer.data_pointer, span.stop)
    kind = FRAME_KIND
    if transfer.mode == DISCOVERY:
        # All discovery datagrams have the same key, so they share one sequence of nonces.
        kind, connection.last_number = DISCOVERY_KIND, shared.discovery_number
        shared.discovery_number += 1
    else:
        connection.unanswered_count += 1
        # After two unanswered heartbeats, probes find out whether the path still works.
        if connection.unanswered_count == 3:
            request_acknowledgment(connection, ACK_IMMEDIATE)
    emit_datagram(link, batch, connection, kind, span.stop, 1)
    free_span(link, index)


@jitable
def _send_padding(
    link: Link, batch: BatchArrays, connection: Connection, size: int, copy_count: int
) -> None:
    shared = link.shared
    start = shared.output_row_count * batch.row_size
    for offset in range(start, start + size):
        batch.data[offset] = PADDING_FRAME
    if size == connection.path_mtu.payload_size and connection.path_mtu.carries_chunks:
        batch.data[start] = LIMIT_FRAME
    duration = copy_count * size * get_probe_backoff(connection.path_mtu) / _MTU_PROBE_RATE
    shared.mtu_probe_time = max(shared.mtu_probe_time, shared.output_time) + duration
    emit_datagram(link, batch, connection, FRAME_KIND, size, copy_count)


@jitable
def send_mtu_probe(link: Link, batch: BatchArrays, connection: Connection) -> None:
    size, connection.path_mtu.probe_size = connection.path_mtu.probe_size, 0
    control_count = plan_control_datagrams(connection.path_mtu, size, connection.last_number + 1)
    _send_padding(link, batch, connection, size, 1 if control_count else _MTU_PROBE_COPY_COUNT)
    if control_count:
        _send_padding(link, batch, connection, CONTROL_PAYLOAD_SIZE, control_count)
    request_acknowledgment(connection, ACK_IMMEDIATE)
