"""The header of a safetensors file, for reading and writing tensors in pieces.

The safetensors library needs whole tensors in memory to write a file, and cannot read bfloat16
without PyTorch.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, NamedTuple

import msgspec

_LENGTH_SIZE = 8
_MAX_HEADER_SIZE = 100_000_000
_METADATA_KEY = "__metadata__"
_ITEM_SIZES = {"U8": 1, "F16": 2, "BF16": 2, "F32": 4, "F64": 8, "I32": 4, "I64": 8}

_Count = Annotated[int, msgspec.Meta(ge=0)]


class InvalidHeaderError(ValueError):
    pass


class TensorEntry(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[_Count, ...]
    data_offsets: tuple[_Count, _Count]
    """Relative to the end of the header."""

    @property
    def size(self) -> int:
        return self.data_offsets[1] - self.data_offsets[0]


class Header(NamedTuple):
    tensors: dict[str, TensorEntry]
    """In file order, without gaps."""
    metadata: dict[str, str]
    size: int

    def get_offset(self, name: str) -> int:
        return self.size + self.tensors[name].data_offsets[0]

    def get_file_size(self) -> int:
        return self.size + sum(entry.size for entry in self.tensors.values())


def create_entry(dtype: str, shape: Iterable[int]) -> TensorEntry:
    shape = tuple(shape)
    return TensorEntry(dtype, shape, (0, math.prod(shape) * _ITEM_SIZES[dtype]))


def encode_header(tensors: Mapping[str, TensorEntry], metadata: Mapping[str, str]) -> bytes:
    """Return the header of a file that stores `tensors` consecutively, in the given order."""
    fields: dict[str, object] = {_METADATA_KEY: metadata}
    offset = 0
    for name, entry in tensors.items():
        fields[name] = TensorEntry(entry.dtype, entry.shape, (offset, offset + entry.size))
        offset += entry.size
    text = msgspec.json.encode(fields)
    text += b" " * (-len(text) % _LENGTH_SIZE)
    return len(text).to_bytes(_LENGTH_SIZE, "little") + text


def read_header(read: Callable[[int], bytes]) -> Header:
    """Consume the header from a stream's `read` method."""
    length = int.from_bytes(read(_LENGTH_SIZE), "little")
    if length > _MAX_HEADER_SIZE:
        raise InvalidHeaderError(f"not a safetensors file: the header length is {length} bytes")
    try:
        fields = msgspec.json.decode(read(length), type=dict)
        metadata = msgspec.convert(fields.pop(_METADATA_KEY, None) or {}, dict[str, str])
        tensors = msgspec.convert(fields, dict[str, TensorEntry])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidHeaderError(f"not a safetensors file: {error}") from error
    tensors = dict(sorted(tensors.items(), key=lambda item: item[1].data_offsets))
    offset = 0
    for name, entry in tensors.items():
        expected = create_entry(entry.dtype, entry.shape) if entry.dtype in _ITEM_SIZES else entry
        if entry.size < 0 or entry.data_offsets != (offset, offset + expected.size):
            raise InvalidHeaderError(f"tensor {name!r} has invalid offsets {entry.data_offsets}")
        offset += entry.size
    return Header(tensors, metadata, _LENGTH_SIZE + length)
