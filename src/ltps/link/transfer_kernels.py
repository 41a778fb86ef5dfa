"""Adds transfers to a connection's queues, and removes them."""

import math

from ltps.link.burst import count_units
from ltps.link.compilation import NULL, jitable
from ltps.link.credit import release_account, set_balanced
from ltps.link.frames import GROUP_WINDOW_SIZE, PRIORITY_COUNT, TRAILER_SIZE
from ltps.link.parity_sender import enqueue_groups
from ltps.link.send_queue import append_span, create_span, discard_spans, enqueue_span
from ltps.link.state import STREAM, Link, request_flush
from ltps.link.symbols import free_rows

Source = tuple[int, int, int, int, int]
"""The number of chunks or bytes and the data pointer; for chunks also the pointer to their lengths,
their row size and their largest length."""


@jitable
def add_transfer(
    link: Link,
    transfer_index: int,
    connection_index: int,
    priority: int,
    mode: int,
    has_callback: bool,
    is_protected: bool,
    source: Source,
) -> int:
    """Return the number of used spans."""
    transfer, connection = link.transfers[transfer_index], link.connections[connection_index]
    item_count, transfer.data_pointer, transfer.lengths_pointer, transfer.row_size, length = source
    transfer.chunk_unit_count = count_units(length)
    if mode < STREAM:
        connection.path_mtu.carries_chunks = True
        is_protected &= length + TRAILER_SIZE <= connection.path_mtu.payload_size
    transfer.priority, transfer.mode, transfer.has_callback = priority, mode, has_callback
    transfer.chunk_count = transfer.first_protected = item_count
    transfer.last_span_start = transfer.parity_number = 0
    if link.shared.encoder.transfer_index == transfer_index:
        link.shared.encoder.transfer_index = NULL
    if is_protected and enqueue_groups(link, connection, transfer_index):
        return link.shared.used_span_count
    span_index = create_span(link, transfer_index, 0, item_count)
    if mode == STREAM:
        queue = connection.queues[priority]
        transfer.stream_offset = queue.stream_offset
        queue.stream_offset += item_count
    if mode <= STREAM:
        enqueue_span(link, connection, span_index)
    else:
        append_span(link, connection.unreliable_spans, span_index)
        request_flush(connection)
    return link.shared.used_span_count


@jitable
def close_connection(link: Link, connection_index: int) -> None:
    connection = link.connections[connection_index]
    for priority in range(PRIORITY_COUNT):
        queue = connection.queues[priority]
        for spans in (queue.lost_segments, queue.segments, queue.lost_chunks, queue.chunks):
            discard_spans(link, spans)
    for spans in (connection.sent_spans, connection.unreliable_spans):
        discard_spans(link, spans)
    for index in range(GROUP_WINDOW_SIZE):
        free_rows(link, connection.groups[index].known)
    connection.is_closed, connection.probe.expiry_time = True, math.inf
    release_account(link.shared.pool, connection.account)
    set_balanced(link.shared.pool, connection.account, False)
