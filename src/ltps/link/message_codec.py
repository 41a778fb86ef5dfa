"""The MessagePack encoding of messages."""

from collections.abc import Iterator

import msgspec

from ltps.link.interfaces import Message
from ltps.link.protocol.wire import MAX_PAYLOAD_SIZE

MAX_MESSAGE_SIZE = MAX_PAYLOAD_SIZE


class ProtocolError(Exception):
    """An authenticated peer sent something that cannot be interpreted."""


class _MessageHeader(msgspec.Struct, array_like=True):
    name: str


_encoder = msgspec.msgpack.Encoder()
_header_decoder = msgspec.msgpack.Decoder(_MessageHeader)
_message_decoders: dict[str, msgspec.msgpack.Decoder] = {}
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def encode_message(message: Message, max_size: int = MAX_MESSAGE_SIZE) -> bytes:
    data = _encoder.encode(message)
    if len(data) > max_size:
        raise ValueError(f"{type(message).__name__} has {len(data)} bytes; the limit is {max_size}")
    return data


def decode_message(data: bytes | memoryview) -> Message:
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
