"""Reads the rows of ranges of slots from a shard's part, without reading the rest.

Each store's tensors follow its *index*, which lists its non-empty slots with their row counts, and
are sorted by slot. The last tensor has a CRC-32 of each *page* of the preceding tensors' bytes, and
ends with a SHA-256 of the header and those CRCs, which the manifest repeats (`PartInfo.trailer`).
A *slice* is a part with the rows of fewer slots, and without that tensor.
"""

import bisect
import functools
import hashlib
import itertools
import zlib
from collections.abc import Callable, Iterator, Mapping

import numpy as np

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import (
    TRAILER_SIZE,
    CheckpointId,
    CorruptDataError,
    PartInfo,
    SlotBounds,
    SlotSelection,
)
from ltps.checkpoint.store import PIECE_SIZE, StoreReader
from ltps.checkpoint.tensor_stream import LazyTensor, PieceReader
from ltps.tensors.layout import Ids
from ltps.tensors.safetensors_header import create_entry, encode_header
from ltps.tensors.shard_state import get_store_segment
from ltps.tensors.slots import SLOT_COUNT

INDEX = "index"
CHECKSUMS = "checksums"
PAGE_SIZE = 256 << 10

_CRC_TYPE = np.dtype("<u4")
_HEADER_READ_SIZE = 16 << 10


def create_index(first_slot: int, slot_sizes: Ids) -> LazyTensor:
    indices = np.flatnonzero(slot_sizes)
    index = np.column_stack([first_slot + indices, slot_sizes[indices]])
    return LazyTensor.from_array(index.astype(np.int32))


def get_index_slots(index: np.ndarray) -> range:
    """Return the range of an index's slots. A store without ids has all rows of that range."""
    slots = range(int(index[0, 0]), int(index[-1, 0]) + 1) if len(index) else range(0)
    if not 0 <= slots.start <= slots.stop <= SLOT_COUNT:
        raise CorruptDataError(f"an index has the invalid slots {slots}")
    return slots


def encode_checked_tensors(
    tensors: Mapping[str, LazyTensor], metadata: Mapping[str, str]
) -> Iterator[Buffer]:
    """Like `encode_tensors`, and append the CHECKSUMS tensor."""
    entries = {name: tensor.create_entry() for name, tensor in tensors.items()}
    crcs = np.zeros(-(-sum(entry.size for entry in entries.values()) // PAGE_SIZE), _CRC_TYPE)
    entries[CHECKSUMS] = create_entry("U8", [crcs.nbytes + TRAILER_SIZE])
    yield (header := encode_header(entries, metadata))
    offset = 0
    for tensor in tensors.values():
        for piece in tensor.iterate_pieces():
            remainder = memoryview(piece)
            while remainder:
                page, start = divmod(offset, PAGE_SIZE)
                data, remainder = remainder[: PAGE_SIZE - start], remainder[PAGE_SIZE - start :]
                crcs[page] = zlib.crc32(data, int(crcs[page]))
                offset += len(data)
            yield piece
    yield crcs.tobytes() + hashlib.sha256(header + crcs.tobytes()).digest()


class PartSlice:
    """Returns only verified bytes, and otherwise raises CorruptDataError."""

    def __init__(self, read_file: Callable[[int, int], bytes], info: PartInfo, bounds: SlotBounds):
        """`read_file` takes an offset and a length, and returns less at the end of the file."""
        self._read_file = read_file
        offsets = range(0, info.size, _HEADER_READ_SIZE)
        header = PieceReader(read_file(i, _HEADER_READ_SIZE) for i in offsets).read_header()
        if header.get_file_size() != info.size or CHECKSUMS not in header.tensors:
            raise CorruptDataError(f"the header is not that of a part of {info.size} bytes")
        self._data_start, self._data_stop = header.size, header.get_offset(CHECKSUMS)
        crc_data = read_file(self._data_stop, header.tensors[CHECKSUMS].size)[:-TRAILER_SIZE]
        if hashlib.sha256(read_file(0, header.size) + crc_data).hexdigest() != info.trailer:
            raise CorruptDataError("checksum mismatch in the header or the page checksums")
        self._crcs = np.frombuffer(crc_data, _CRC_TYPE)
        self._cached_page = (-1, memoryview(b""))

        entries, self._sources = {}, []
        """By tensor, the offset of its slice among the bytes that follow the part's header."""
        store_rows: range | None = None
        for name, entry in header.tensors.items():
            if name == CHECKSUMS:
                continue
            rows, start = store_rows, entry.data_offsets[0]
            if name.endswith(f".{INDEX}"):
                data = b"".join(self._read_data(start, entry.size))
                index = np.frombuffer(data, np.int32).reshape(entry.shape)
                rows = range(*index[:, 0].searchsorted(bounds[get_store_segment(name)]).tolist())
                store_rows = range(
                    int(index[: rows.start, 1].sum()), int(index[: rows.stop, 1].sum())
                )
            rows = range(entry.shape[0]) if rows is None else rows
            entries[name] = create_entry(entry.dtype, (len(rows), *entry.shape[1:]))
            self._sources.append(
                start + rows.start * create_entry(entry.dtype, entry.shape[1:]).size
            )
        self._header = encode_header(entries, header.metadata)
        sizes = (entry.size for entry in entries.values())
        self._starts = list(itertools.accumulate(sizes, initial=len(self._header)))
        self.size = self._starts[-1]

    def read_range(self, offset: int, length: int) -> bytes:
        """Return `length` bytes of the slice, or fewer at its end."""
        stop = min(offset + length, self.size)
        fragments: list[Buffer] = [self._header[offset:stop]]
        offset += len(fragments[0])
        while offset < stop:
            tensor = bisect.bisect_right(self._starts, offset) - 1
            size = min(self._starts[tensor + 1], stop) - offset
            fragments += self._read_data(
                self._sources[tensor] + offset - self._starts[tensor], size
            )
            offset += size
        return b"".join(fragments)

    def iterate_pieces(self) -> Iterator[bytes]:
        return (self.read_range(offset, PIECE_SIZE) for offset in range(0, self.size, PIECE_SIZE))

    def _read_data(self, offset: int, size: int) -> Iterator[memoryview]:
        while size:
            page, start = divmod(offset, PAGE_SIZE)
            yield (data := self._read_page(page)[start : start + size])
            offset, size = offset + len(data), size - len(data)

    def _read_page(self, page: int) -> memoryview:
        if page != self._cached_page[0]:
            offset = self._data_start + page * PAGE_SIZE
            data = self._read_file(offset, length := min(PAGE_SIZE, self._data_stop - offset))
            if len(data) != length or zlib.crc32(data) != self._crcs[page]:
                raise CorruptDataError(f"checksum mismatch in the {length} bytes at {offset}")
            self._cached_page = page, memoryview(data)
        return self._cached_page[1]


def open_slice(
    store: StoreReader, key: CheckpointId, part: str, selection: SlotSelection
) -> PartSlice:
    read_file = functools.partial(store.read_part_range, key, part)
    return PartSlice(read_file, selection.info, selection.bounds)
