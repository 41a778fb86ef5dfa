"""Keeps the symbols of incomplete groups, and recovers the lost chunks of complete ones."""

from ltps.link.burst import BatchArrays, BurstHeader
from ltps.link.chunk_delivery import hold_chunks
from ltps.link.compilation import jitable
from ltps.link.erasure_code import MAX_GROUP_SIZE, interpolate_symbol, prepare_interpolation
from ltps.link.frames import GROUP_WINDOW_SIZE, TRAILER_SIZE, subtract_group_numbers, unpack_trailer
from ltps.link.state import (
    CHUNKS_RECOVERED,
    Connection,
    Link,
    ReceivedGroup,
)
from ltps.link.symbols import (
    FIRST_RECEIVED_ROW,
    FIRST_RECOVERED_ROW,
    allocate_row,
    free_rows,
    read_word,
    store_symbol,
)
from ltps.tensors.memory import get_pointer, memmove

_MASK_SIZE = 64


@jitable
def _recover_chunks(link: Link, group: ReceivedGroup) -> bool:
    """Append the missing chunks to the recovered rows. Return whether the group is complete."""
    shared, is_prepared = link.shared, False
    if FIRST_RECOVERED_ROW + shared.batch_recovered_count + group.chunk_count > FIRST_RECEIVED_ROW:
        return False
    for point in range(group.chunk_count):
        if group.delivered_mask >> point & 1:
            continue
        row = FIRST_RECOVERED_ROW + shared.batch_recovered_count
        if not is_prepared:
            prepare_interpolation(shared.decoder, group.known)
            is_prepared = True
        interpolate_symbol(shared.decoder, group.known, link.symbols, point, row)
        if link.symbols[row, -1] > group.known.max_size:
            shared.rejected_count += 1
            return False
        group.delivered_mask |= 1 << point
        shared.batch_recovered_count += 1
    return True


@jitable
def _add_symbol(link: Link, connection: Connection, pointer: int, size: int) -> bool:
    """Handle the `size` bytes before a trailer. Return whether they are a chunk to deliver.

    A chunk that is sent once is delivered even after its recovery, to show that it was not lost.
    """
    trailer = read_word(link, pointer + size, TRAILER_SIZE) if size >= 0 else 0
    number, length, point, is_repaired, chunk_count = unpack_trailer(trailer)
    is_chunk = point < MAX_GROUP_SIZE
    if not (point if is_chunk else 0) < chunk_count <= MAX_GROUP_SIZE:
        link.shared.rejected_count += 1
        return False
    age = subtract_group_numbers(connection.largest_group_number, number)
    if age >= _MASK_SIZE:
        return is_chunk  # It may have been recovered.
    if age >= GROUP_WINDOW_SIZE:
        return is_chunk and not (is_repaired and connection.complete_group_mask >> age & 1)
    if age < 0:
        mask = connection.complete_group_mask
        connection.complete_group_mask = mask << -age if -age < _MASK_SIZE else 0
        connection.largest_group_number, age = number, 0
    group = connection.groups[number % GROUP_WINDOW_SIZE]
    known = group.known
    if group.number != number:
        free_rows(link, known)
        group.number, group.chunk_count, group.delivered_mask = number, chunk_count, 0
    if connection.complete_group_mask >> age & 1 or (
        is_chunk and group.delivered_mask >> point & 1
    ):
        return is_chunk and not is_repaired
    if is_chunk:
        group.delivered_mask |= 1 << point
    row = allocate_row(link)
    store_symbol(link, row, pointer, size, length)
    known.points[known.symbol_count], known.rows[known.symbol_count] = point, row
    known.max_size = max(known.max_size, size) if known.symbol_count else size
    known.symbol_count += 1
    if known.symbol_count >= group.chunk_count:
        connection.complete_group_mask |= int(_recover_chunks(link, group)) << age
        link.shared.has_transfer_ended = True
        free_rows(link, known)
    return is_chunk


@jitable
def receive_protected(
    link: Link, batch: BatchArrays, connection: Connection, burst: BurstHeader
) -> None:
    """Shrink `burst` to its undelivered chunks, without trailers, and hold the recovered ones."""
    pointer, stop = get_pointer(batch.data), burst.start
    first_row = FIRST_RECOVERED_ROW + link.shared.batch_recovered_count
    for row in range(burst.start, burst.stop):
        size = batch.lengths[row] - TRAILER_SIZE
        if _add_symbol(link, connection, pointer + row * batch.row_size, size):
            if row != stop:
                memmove(pointer + stop * batch.row_size, pointer + row * batch.row_size, size)
            batch.lengths[stop] = size
            stop += 1
    burst.stop = stop
    stop_row = FIRST_RECOVERED_ROW + link.shared.batch_recovered_count
    hold_chunks(link, connection, CHUNKS_RECOVERED, first_row, stop_row)
