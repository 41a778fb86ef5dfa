"""Writes and reads a safetensors file sequentially, in pieces of bounded size."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, Self

import numpy as np

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import CorruptDataError
from ltps.checkpoint.store import PIECE_SIZE
from ltps.tensors.layout import Ids
from ltps.tensors.row_store import split_rows
from ltps.tensors.safetensors_header import (
    Header,
    InvalidHeaderError,
    TensorEntry,
    create_entry,
    encode_header,
    read_header,
)

_DTYPE_NAMES = {"float32": "F32", "int32": "I32", "int64": "I64", "uint8": "U8"}


class LazyTensor(NamedTuple):
    """The tensor `read_rows(rows)`, which is evaluated one piece at a time."""

    template: np.ndarray
    """Any array with the tensor's dtype and row shape."""
    rows: Ids | range
    read_rows: Callable[[Ids], np.ndarray]

    @classmethod
    def from_array(cls, array: np.ndarray) -> Self:
        return cls(array, range(len(array)), array.__getitem__)

    def create_entry(self) -> TensorEntry:
        return _create_entry(self.template, len(self.rows))

    def iterate_pieces(self, piece_size: int = PIECE_SIZE) -> Iterator[Buffer]:
        for rows in split_rows(self.rows, _get_piece_row_count(self.template, piece_size)):
            yield np.ascontiguousarray(self.read_rows(rows)).data.cast("B")


def encode_tensors(
    tensors: Mapping[str, LazyTensor], metadata: Mapping[str, str]
) -> Iterator[Buffer]:
    """Yield the header as one piece, and then the tensors."""
    yield encode_header({name: tensor.create_entry() for name, tensor in tensors.items()}, metadata)
    for tensor in tensors.values():
        yield from tensor.iterate_pieces()


class PieceReader:
    """Reads sequentially from pieces of any size."""

    def __init__(self, pieces: Iterable[Buffer]) -> None:
        self._pieces = iter(pieces)
        self._remainder = memoryview(b"")

    def read_bytes(self, size: int) -> bytes:
        fragments = []
        while size > len(self._remainder):
            fragments.append(self._remainder)
            size -= len(self._remainder)
            if (piece := next(self._pieces, None)) is None:
                raise CorruptDataError(f"part is truncated: expected {size} more bytes")
            self._remainder = memoryview(piece)
        fragments.append(self._remainder[:size])
        self._remainder = self._remainder[size:]
        return b"".join(fragments)

    def read_header(self) -> Header:
        try:
            return read_header(self.read_bytes)
        except InvalidHeaderError as error:
            raise CorruptDataError(str(error)) from error

    def read_rows(
        self, name: str, entry: TensorEntry, row_count: int, template: np.ndarray
    ) -> Iterator[tuple[slice, np.ndarray]]:
        """Yield the next tensor in pieces. It must have `row_count` rows like `template`'s."""
        expected = _create_entry(template, row_count)
        if (entry.dtype, entry.shape) != (expected.dtype, expected.shape):
            raise CorruptDataError(
                f"tensor {name!r} is {(entry.dtype, entry.shape)}, "
                f"expected {(expected.dtype, expected.shape)}"
            )
        length = _get_piece_row_count(template, PIECE_SIZE)
        for start in range(0, row_count, length):
            stop = min(start + length, row_count)
            data = self.read_bytes(_create_entry(template, stop - start).size)
            values = np.frombuffer(data, template.dtype)
            yield slice(start, stop), values.reshape(stop - start, *template.shape[1:])

    def check_end(self) -> None:
        if size := sum(map(len, itertools.chain([self._remainder], self._pieces))):
            raise CorruptDataError(f"part has {size} bytes after its last tensor")


def open_tensors(
    tensors: Mapping[str, LazyTensor], metadata: Mapping[str, str]
) -> tuple[int, PieceReader]:
    """Return the size of the encoded tensors, and a reader that generates them."""
    size = len(next(encode_tensors(tensors, metadata)))
    size += sum(tensor.create_entry().size for tensor in tensors.values())
    return size, PieceReader(encode_tensors(tensors, metadata))


def _create_entry(template: np.ndarray, row_count: int) -> TensorEntry:
    return create_entry(_DTYPE_NAMES[template.dtype.name], (row_count, *template.shape[1:]))


def _get_piece_row_count(template: np.ndarray, piece_size: int) -> int:
    return max(1, piece_size // max(1, template.itemsize * math.prod(template.shape[1:])))
