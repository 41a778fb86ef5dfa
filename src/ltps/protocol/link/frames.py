"""Payloads of `Kind.FRAME` datagrams, and the encoding of messages. Both are MessagePack."""

from collections.abc import Iterator
from typing import Annotated

import msgspec

from ltps.protocol.interfaces import Message, Priority

Unsigned = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
PriorityValue = Annotated[int, msgspec.Meta(ge=0, lt=len(Priority))]

MAX_MESSAGE_SIZE = 65 * 2**20
"""64 MiB of data and the fields around it."""
ACK_NONE, ACK_DELAYED, ACK_IMMEDIATE_AFTER_LOSS, ACK_IMMEDIATE = range(4)
"""How soon a status must be acknowledged. All but `ACK_NONE` make it ack-eliciting."""
MAX_BITMAP_SIZE = 256
MAX_COPY_COUNT = 32
SEGMENT_OVERHEAD = 16
"""Upper bound of the encoded size of a `Segment` without its data."""
STATUS_OVERHEAD = 96
"""Upper bound of the encoded size of a `Status` without its bitmap and segments."""


class ProtocolError(Exception):
    """An authenticated peer sent something that cannot be interpreted."""


class Frame(msgspec.Struct, array_like=True, gc=False):
    """The payload of one datagram."""


class Segment(Frame, tag=0):
    """A range of the reliable byte stream of one priority."""

    priority: PriorityValue
    offset: Unsigned
    data: bytes


class Acknowledgment(msgspec.Struct, array_like=True, gc=False):
    largest: Unsigned
    """The largest packet number received. Packet numbers start at 1."""
    bitmap: Annotated[bytes, msgspec.Meta(max_length=MAX_BITMAP_SIZE)]
    """Little-endian; bit i is set if packet `largest - i` was received."""
    received_count: Unsigned
    max_payload_size: Unsigned
    """The largest payload among the recently received datagrams."""
    transit_us: Unsigned
    """`Burst.transit_us` of the newest datagram. Both directions add up to the network RTT."""
    queue_delay_us: Unsigned
    peak_queue_delay_us: Unsigned
    """The maximum since the previous acknowledgment."""
    host_delay_us: Unsigned
    """How long the recipient should expect its datagrams to wait in this process."""
    has_reordering: bool


class Status(Frame, tag=1):
    """The complete feedback state of a connection, so the newest one replaces all others."""

    serial: Unsigned
    ack_request: Annotated[int, msgspec.Meta(ge=ACK_NONE, le=ACK_IMMEDIATE)]
    copy_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_COPY_COUNT)]
    """How many datagrams carry this status. Its acknowledgment gets at least as many."""
    peer_count: Unsigned
    acknowledgment: Acknowledgment
    credit_limit: Unsigned
    """The value that the recipient's `sent_count` may reach."""
    sent_count: Unsigned
    """Datagrams sent against credit."""
    backlog_count: Unsigned
    backlog_priority: PriorityValue
    segments: list[Segment]


class UnreliableMessage(Frame, tag=2):
    data: bytes


class Padding(Frame, tag=3):
    """A path MTU probe."""

    data: bytes


class _MessageHeader(msgspec.Struct, array_like=True):
    name: str


encode = msgspec.msgpack.Encoder().encode
_frame_decoder = msgspec.msgpack.Decoder(Segment | Status | UnreliableMessage | Padding)
_header_decoder = msgspec.msgpack.Decoder(_MessageHeader)
_message_decoders: dict[str, msgspec.msgpack.Decoder] = {}
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def encode_padding(size: int) -> bytes:
    """Return a `Padding` frame of exactly `size` bytes, for 261 <= `size` <= 65540."""
    return encode(Padding(bytes(size - 5)))


def decode_frame(data: bytes) -> Frame:
    try:
        return _frame_decoder.decode(data)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"invalid frame: {error}") from error


def decode_message(data: bytes | bytearray) -> Message:
    """Decode an instance of any imported subclass of `Message`."""
    try:
        name = _header_decoder.decode(data).name
        if name not in _message_decoders:
            _message_decoders[name] = msgspec.msgpack.Decoder(_find_message_type(name))
        return _message_decoders[name].decode(data)
    except _DECODE_ERRORS as error:
        raise ProtocolError(f"invalid message: {error}") from error


def _find_message_type(name: str) -> type[Message]:
    for message_type in _iterate_subclasses(Message):
        if message_type.__struct_config__.tag == name:
            return message_type
    raise ProtocolError(f"unknown message type {name!r}")


def _iterate_subclasses(base: type[Message]) -> Iterator[type[Message]]:
    for subclass in base.__subclasses__():
        yield subclass
        yield from _iterate_subclasses(subclass)
