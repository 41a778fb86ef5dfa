"""Frames (a type byte, then LEB128 integers and data), and the trailer of `Kind.PROTECTED`."""

from typing import NamedTuple

from numba.np.unsafe.ndarray import to_fixed_tuple

from ltps.link.compilation import Bytes, Words, jitable
from ltps.link.interfaces import Priority

SEGMENTS_FRAME, STATUS_FRAME, UNRELIABLE_FRAME, PADDING_FRAME, LIMIT_FRAME = range(5)
"""A limit frame is padding of the largest size that its sender uses on the path."""
FRAME_TYPE_SIZE = 1
ACK_NONE, ACK_DELAYED, ACK_IMMEDIATE_AFTER_LOSS, ACK_IMMEDIATE = range(4)
"""How soon a status must be acknowledged. All but `ACK_NONE` make it ack-eliciting."""
PRIORITY_COUNT = len(Priority)
BULK_PRIORITY = int(Priority.BULK)
CRITICAL_PRIORITIES = 1 << Priority.PARAMETERS | 1 << Priority.GRADIENTS
"""A bit for each priority that a synchronous step waits for."""
MAX_BITMAP_SIZE = 256
MAX_COPY_COUNT = 32
MAX_SEGMENT_COUNT = 32
"""In one frame."""
SEGMENT_OVERHEAD = 11
"""Upper bound of the size of a segment's priority, stream offset and size."""
STATUS_OVERHEAD = 86
"""Upper bound of the size of a status frame without its bitmap and segments."""
MAX_SITE_PACKET_COUNT = 2**14 - 1
_MAX_INTEGER_SIZE = 8
TRAILER_SIZE = 8
GROUP_WINDOW_SIZE = 8
"""A receiver decodes and acknowledges only this many of a connection's newest groups."""
_GROUP_NUMBER_MASK = 2**32 - 1


class Status(NamedTuple):
    """The complete feedback state of a connection, so the newest one replaces all others."""

    serial: int
    ack_request: int
    copy_count: int
    """How many datagrams should carry the acknowledgment of this status."""
    peer_count: int
    site_peer_count: int
    """The sender's peers in the recipient's site, among which it divides one pacer."""
    credit_limit: int
    """The value that the recipient's `sent_count` may reach."""
    sent_count: int
    """What was sent against credit. Credit and backlog are in the units of `count_units`."""
    backlog_count: int
    backlog_priority: int
    largest: int
    """The largest packet number received. Packet numbers start at 1."""
    received_count: int
    max_payload_size: int
    """The largest payload among the recently received datagrams."""
    transit_us: int
    """`Burst.transit_us` of the newest datagram. Both directions add up to the network RTT."""
    queue_delay_us: int
    site_packet_count: int
    site_lost_count: int
    """Of all peers in the recipient's site, since the previous status."""
    host_delay_us: int
    """How long the recipient should expect its datagrams to wait in this process."""
    has_reordering: int
    complete_groups: int
    """The largest group number, followed by `GROUP_WINDOW_SIZE` bits. Bit i is set if every chunk
    of the group with that number minus i was delivered."""
    bitmap_size: int
    """Of the bitmap that follows. Its bit i is set if packet `largest - i` was received."""


STATUS_FIELD_COUNT = len(Status._fields)


@jitable
def write_integer(data: Bytes, offset: int, value: int) -> int:
    """Write a nonnegative `value`, and return the offset after it."""
    while value > 0x7F:
        data[offset] = value & 0x7F | 0x80
        value >>= 7
        offset += 1
    data[offset] = value
    return offset + 1


@jitable
def read_integers(data: Bytes, offset: int, end: int, values: Words, count: int) -> int:
    """Fill `values[:count]`. Return the offset after them, which exceeds `end` after an error."""
    for index in range(count):
        value = size = 0
        byte = 0x80
        while byte > 0x7F:
            if offset >= end or size == _MAX_INTEGER_SIZE:
                return end + 1
            byte = data[offset] & 0xFF
            value |= (byte & 0x7F) << 7 * size
            size += 1
            offset += 1
        values[index] = value
    return offset


@jitable
def write_status(data: Bytes, offset: int, status: Status) -> int:
    """Write a status frame up to its bitmap, and return the bitmap's offset."""
    data[offset] = STATUS_FRAME
    offset += FRAME_TYPE_SIZE
    for value in status:
        offset = write_integer(data, offset, value)
    return offset


@jitable
def read_status(data: Bytes, offset: int, end: int, values: Words) -> tuple[Status, int]:
    """Return the status after the type byte, and its bitmap's offset or -1 if it is invalid."""
    offset = read_integers(data, offset, end, values, STATUS_FIELD_COUNT)
    status = Status(*to_fixed_tuple(values, STATUS_FIELD_COUNT))  # type: ignore[call-arg]
    if (
        offset + status.bitmap_size > end
        or status.ack_request > ACK_IMMEDIATE
        or status.copy_count > MAX_COPY_COUNT
        or status.backlog_priority >= PRIORITY_COUNT
        or status.received_count > status.largest
    ):
        return status, -1
    return status, offset


@jitable
def pack_trailer(
    group_number: int, length: int, point: int, is_repaired: bool, chunk_count: int
) -> int:
    upper_bits = length | point << 16 | is_repaired << 23 | chunk_count << 24
    return group_number & _GROUP_NUMBER_MASK | upper_bits << 32


@jitable
def unpack_trailer(trailer: int) -> tuple[int, int, int, bool, int]:
    length, point, is_repaired = trailer >> 32 & 0xFFFF, trailer >> 48 & 0x7F, trailer >> 55 & 1
    return trailer & _GROUP_NUMBER_MASK, length, point, is_repaired != 0, trailer >> 56


@jitable
def subtract_group_numbers(first: int, second: int) -> int:
    """Return the signed difference of two numbers that wrap around."""
    half = _GROUP_NUMBER_MASK >> 1
    return (first - second + half & _GROUP_NUMBER_MASK) - half


@jitable
def is_group_complete(status: Status, group_number: int) -> bool:
    age = subtract_group_numbers(status.complete_groups >> GROUP_WINDOW_SIZE, group_number)
    return 0 <= age < GROUP_WINDOW_SIZE and status.complete_groups >> age & 1 != 0
