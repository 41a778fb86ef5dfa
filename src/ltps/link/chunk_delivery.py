"""Collects the chunks of several input batches, so that a node gets one call per source."""

from ltps.link.burst import BatchArrays
from ltps.link.compilation import jitable
from ltps.link.state import (
    CHUNKS_RECOVERED,
    NOTIFICATION_SIZE,
    Connection,
    Link,
    add_notification,
)
from ltps.tensors.memory import get_pointer, memmove


@jitable
def hold_chunks(
    link: Link, connection: Connection, notification_type: int, start: int, stop: int
) -> None:
    """Keep rows of the input batch, or recovered rows of the symbol table, for `gather_chunks`."""
    if start < stop:
        add_notification(link, notification_type, connection.index, start, stop)
        connection.held_counts[notification_type] += stop - start
        link.shared.held_count += stop - start


@jitable
def gather_chunks(link: Link, batch: BatchArrays, delivery: BatchArrays) -> int:
    """Move the held chunks to `delivery`. Return the number of notifications, to read at once."""
    shared, words, used_count = link.shared, link.notifications, 0
    count, shared.notification_count = shared.notification_count, 0
    for offset in range(0, count * NOTIFICATION_SIZE, NOTIFICATION_SIZE):
        kind, start, stop = words[offset], words[offset + 2], words[offset + 3]
        if kind > CHUNKS_RECOVERED:
            for index in range(NOTIFICATION_SIZE):
                words[shared.notification_count * NOTIFICATION_SIZE + index] = words[offset + index]
            shared.notification_count += 1
            continue
        connection = link.connections[words[offset + 1]]
        if connection.held_counts[kind]:
            first_row = connection.delivery_rows[kind] = used_count
            used_count, connection.held_counts[kind] = used_count + connection.held_counts[kind], 0
            add_notification(link, kind, connection.index, first_row, used_count)
        for row in range(start, stop):
            if kind == CHUNKS_RECOVERED:
                pointer, length = get_pointer(link.symbols[row]), link.symbols[row, -1]
            else:
                pointer, length = get_pointer(batch.data) + row * batch.row_size, batch.lengths[row]
            target = connection.delivery_rows[kind]
            memmove(get_pointer(delivery.data) + target * delivery.row_size, pointer, length)
            delivery.lengths[target], connection.delivery_rows[kind] = length, target + 1
    shared.held_count = shared.batch_recovered_count = 0
    shared.has_transfer_ended = False
    count, shared.notification_count = shared.notification_count, 0
    return count
