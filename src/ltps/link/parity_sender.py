"""Divides a protected transfer into groups, chooses their parity counts and writes the parity.

Each group's span of chunks is followed by a span of parity. Parity j of group g is the item
`chunk_count + g * MAX_PARITY_COUNT + j` of the transfer, so it is paced and credited like
a chunk.
"""

import math

from ltps.link.burst import BASE_MTU
from ltps.link.compilation import NULL, jitable
from ltps.link.erasure_code import (
    MAX_GROUP_SIZE,
    MAX_PARITY_COUNT,
    interpolate_symbol,
    prepare_interpolation,
)
from ltps.link.frames import TRAILER_SIZE, pack_trailer
from ltps.link.scheduler import QUEUE_COUNT
from ltps.link.send_queue import count_queued_units, create_span, enqueue_span
from ltps.link.state import (
    CHUNKS_REPAIRED,
    Connection,
    Link,
    SpanList,
    TransferState,
    estimate_send_loss_rate,
)
from ltps.link.symbols import FIRST_SOURCE_ROW, PARITY_ROW, read_word, store_symbol
from ltps.tensors.memory import get_pointer, memmove

_MAX_REPAIR_PROBABILITY = 0.002
"""Of a transfer with `repair` still needing a retransmission. A step waits for many transfers."""
_MAX_RESIDUAL_LOSS_RATE = 0.01
"""The expected fraction of chunks that a transfer without `repair` loses."""
_MAX_REPAIRED_TAIL_COUNT = 3 * MAX_GROUP_SIZE
"""About the units that a 256 KiB queue holds, whose retransmission would wait behind it."""
_MAX_LOSS_RATE = 0.3
"""Higher rates come from outages and overload, against which parity is useless."""
_WAKE_UP_DELAY_S = 0.0005
"""What the wake-ups of both event loops add to a round of retransmission."""


@jitable
def choose_parity_count(
    chunk_count: int, loss_rate: float, is_repaired: bool, round_count: float
) -> int:
    """Return the smallest count that meets the target if losses are independent.

    `round_count` rounds of retransmission cost no time.
    """
    loss_rate = min(loss_rate, _MAX_LOSS_RATE)
    unrepaired_fraction = math.pow(loss_rate, round_count)
    # The number of losses before `chunk_count` arrivals has a negative binomial distribution.
    probability, failure_probability = math.pow(1 - loss_rate, chunk_count), 1.0
    for count in range(MAX_PARITY_COUNT):
        # A lost chunk stays lost if the other datagrams, with one parity less, are too few.
        if not is_repaired and loss_rate * failure_probability <= _MAX_RESIDUAL_LOSS_RATE:
            return count
        failure_probability -= probability
        if is_repaired and failure_probability * unrepaired_fraction <= _MAX_REPAIR_PROBABILITY:
            return count
        probability *= loss_rate * (chunk_count + count) / (count + 1)
    return MAX_PARITY_COUNT


@jitable
def enqueue_groups(link: Link, connection: Connection, transfer_index: int) -> bool:
    """Queue a transfer with its parity, or return False if the path needs none."""
    transfer = link.transfers[transfer_index]
    chunk_count, is_repaired = transfer.chunk_count, transfer.mode == CHUNKS_REPAIRED
    # Retransmission is cheaper, and repairs the earlier chunks while the last ones are sent.
    tail_count = _MAX_REPAIRED_TAIL_COUNT // transfer.chunk_unit_count
    protected_count = min(chunk_count, tail_count) if is_repaired else chunk_count
    group_size = (protected_count - 1) // ((protected_count - 1) // MAX_GROUP_SIZE + 1) + 1
    loss_rate = estimate_send_loss_rate(connection, link.paths[connection.path_index])
    parity_count = choose_parity_count(group_size, loss_rate, is_repaired, 0.0)
    if not parity_count:
        return False
    transfer.first_protected, transfer.group_size = chunk_count - protected_count, group_size
    transfer.first_group_number = connection.sent_group_count + 1
    start, stop, parity_start = 0, transfer.first_protected, chunk_count
    while start < chunk_count:
        stop, parity_stop = min(stop + group_size, chunk_count), parity_start + parity_count
        enqueue_span(link, connection, create_span(link, transfer_index, start, stop))
        enqueue_span(link, connection, create_span(link, transfer_index, parity_start, parity_stop))
        transfer.last_span_start = parity_start
        start, parity_start = stop, parity_start + MAX_PARITY_COUNT
        connection.sent_group_count += 1
    return True


@jitable
def _count_free_rounds(link: Link, connection: Connection, priority: int, count: int) -> float:
    """Return how many repairs fit in the time for `count` units and the site's other peers."""
    scheduler = link.paths[connection.path_index].send_scheduler
    previous, index = NULL, scheduler.heads[priority]
    while index != previous:
        count += count_queued_units(link.connections[index], priority)
        previous, index = index, link.successors[index * QUEUE_COUNT + priority]
    repair_time = connection.probe.smoothed_rtt + connection.probe.host_delay + _WAKE_UP_DELAY_S
    return count * BASE_MTU / scheduler.rate / repair_time


@jitable
def resize_parity(link: Link, connection: Connection, spans: SpanList) -> bool:
    """Fit the parity at the head of `spans` to the unacknowledged chunks. Return False for none."""
    span = link.spans[spans.head]
    transfer = link.transfers[span.transfer_index]
    loss_rate = estimate_send_loss_rate(connection, link.paths[connection.path_index])
    later_count = (spans.item_count - (span.stop - span.start)) * transfer.chunk_unit_count
    round_count = _count_free_rounds(link, connection, transfer.priority, later_count)
    queued_span_count = 1 + 2 * (transfer.last_span_start - span.start) // MAX_PARITY_COUNT
    chunk_count = min(transfer.span_count - queued_span_count, transfer.group_size)
    count = choose_parity_count(chunk_count, loss_rate, True, round_count)
    if count:
        spans.item_count += span.start + count - span.stop
        span.stop = span.start + count
    return count > 0


@jitable
def get_chunk_length(link: Link, transfer: TransferState, index: int) -> int:
    return read_word(link, transfer.lengths_pointer + 4 * index, 4)


@jitable
def _load_group(link: Link, transfer_index: int, start: int, count: int) -> None:
    """Copy the chunks to the symbol table, unless the previous parity was theirs too."""
    encoder, transfer = link.shared.encoder, link.transfers[transfer_index]
    if encoder.transfer_index == transfer_index and encoder.start == start:
        return
    encoder.transfer_index, encoder.start, encoder.known.max_size = transfer_index, start, 0
    encoder.known.symbol_count = count
    for point in range(count):
        length = get_chunk_length(link, transfer, start + point)
        pointer = transfer.data_pointer + (start + point) * transfer.row_size
        store_symbol(link, FIRST_SOURCE_ROW + point, pointer, length, length)
        encoder.known.points[point], encoder.known.rows[point] = point, FIRST_SOURCE_ROW + point
        encoder.known.max_size = max(encoder.known.max_size, length)
    prepare_interpolation(encoder.interpolator, encoder.known)


@jitable
def write_protection(link: Link, transfer_index: int, item: int, pointer: int, size: int) -> int:
    """Add the trailer to the chunk of `size` bytes at `pointer`, or write a parity payload there.

    Return the payload's size.
    """
    encoder, transfer = link.shared.encoder, link.transfers[transfer_index]
    is_parity = item >= transfer.chunk_count
    offset = item - (transfer.chunk_count if is_parity else transfer.first_protected)
    group_index, point = divmod(offset, MAX_PARITY_COUNT if is_parity else transfer.group_size)
    start = transfer.first_protected + group_index * transfer.group_size
    count, length = min(transfer.group_size, transfer.chunk_count - start), size
    if is_parity:
        _load_group(link, transfer_index, start, count)
        point += MAX_GROUP_SIZE
        interpolate_symbol(encoder.interpolator, encoder.known, link.symbols, point, PARITY_ROW)
        size, length = encoder.known.max_size, link.symbols[PARITY_ROW, -1]
        memmove(pointer, get_pointer(link.symbols[PARITY_ROW]), size)
    scratch = link.shared.scratch
    number, is_repaired = (
        transfer.first_group_number + group_index,
        transfer.mode == CHUNKS_REPAIRED,
    )
    scratch[0] = pack_trailer(number, length, point, is_repaired, count)
    memmove(pointer + size, get_pointer(scratch), TRAILER_SIZE)
    return size + TRAILER_SIZE
