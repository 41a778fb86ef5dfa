"""The payloads of a step: a 32-bit header size, a MessagePack header, and aligned fp32 values.

Ids travel once, in a `Request`. A reply or a gradient then has a bitmap over that request's rows.
A payload that disagrees with its header or with the model raises ValueError.
"""

import enum
from typing import Annotated

import msgspec
import numpy as np
from numba import njit

from ltps.exchange.plans.plan import Mask
from ltps.link.flows import PartialPayload, Payload
from ltps.tensors.layout import ANY_ID, DENSE_SEGMENT, Ids, Layout, Values
from ltps.tensors.row_moves import TableRows

SHARED, PRIVATE, FIRST_TILE = range(3)
"""The buckets of a step. A model without tables has only tiles."""

_ALIGNMENT = 16
_SIZE_BYTES = 4

Index = Annotated[int, msgspec.Meta(ge=0)]


class Level(enum.IntEnum):
    """What the upper end of a connection is."""

    FORWARDER = 0
    OWNER = 1


class Stage(enum.IntEnum):
    """How far a row has been read."""

    UNREQUESTED = 0
    REQUESTED = 1
    EARLY = 2
    """It has a value unless an unapplied bucket is expected to change it."""
    SETTLED = 3
    """It has a value unless the previous step is expected to change it."""
    UPDATED = 4
    """It has its final value unless it is on its way to a new owner."""
    FINAL = 5


class Struct(msgspec.Struct, frozen=True, array_like=True):
    pass


class Keys(Struct, frozen=True):
    """Each array has the narrowest integer type that holds it."""

    count: Index
    segments: bytes
    ids: bytes

    @classmethod
    def from_arrays(cls, segments: Ids, ids: Ids) -> "Keys":
        return cls(len(ids), _encode_integers(segments), _encode_integers(ids))

    def decode_arrays(self, layout: Layout) -> tuple[Ids, Ids]:
        """Return segments and ids. Kernels index by them, so each must be a row of a table."""
        segments, ids = (_decode_integers(data, self.count) for data in (self.segments, self.ids))
        if (index := _find_invalid_key(segments, ids, layout.row_counts)) >= 0:
            raise ValueError(f"segment {segments[index]} is no table with a row {ids[index]}")
        return segments, ids


@njit("i8(i8[::1], i8[::1], i8[::1])", cache=True, nogil=True)
def _find_invalid_key(segments: Ids, ids: Ids, row_counts: Ids) -> int:
    for index in range(len(ids)):
        segment = segments[index]
        if segment <= DENSE_SEGMENT or segment >= len(row_counts):
            return index
        if row_counts[segment] != ANY_ID and (ids[index] < 0 or ids[index] >= row_counts[segment]):
            return index
    return -1


def _encode_integers(values: Ids) -> bytes:
    largest = values.view(np.uint64).max(initial=0)
    return values.astype(np.min_scalar_type(largest)).tobytes()


def _decode_integers(data: bytes, count: int) -> Ids:
    size = len(data) // count if count else 1
    if size not in (1, 2, 4, 8) or size * count != len(data):
        raise ValueError(f"{len(data)} bytes are not {count} integers")
    return np.frombuffer(data, f"<u{size}").astype(np.int64)


class Description(Struct, frozen=True):
    """How a gradient is applied, and what its step waits for."""

    hyperparameters: bytes = b""
    """MessagePack; empty if no worker had a batch."""
    segments: tuple[int, ...] = ()
    """The tables that have a gradient, on any shard."""
    norm_limit: tuple[float, float] | None = None
    """The `max_norm` and `norm_type` with which to clip the step's averaged gradient."""
    is_flush: bool = False
    """The step waits for all its gradients, and for those of earlier steps."""
    is_urgent: bool = False
    """The private bucket does not wait for the step's critical traffic."""
    needs_complete_steps: bool = False
    """No step may omit a worker. It holds for all later steps."""
    idle_step_count: int = 0
    """The steps that the worker of `hyperparameters` has spent without a batch in this run."""
    reference: tuple[int, int] | None = None
    """If workers run an optimizer: the lowest index among them, and its weights' checksum."""
    unclipped_indexes: tuple[int, ...] = ()
    """Of the parameters that `norm_limit` omits."""


class StepSummary(Struct, frozen=True):
    """What a worker needs besides the averaged gradient of `step` to run its optimizers."""

    step: int
    hyperparameters: bytes
    reference: tuple[int, int] | None


class Provenance(Struct, frozen=True):
    """What a sender's messages for one bucket hold so far."""

    number: Index
    """Of this message. The later ones have what arrived after the sender had closed the bucket."""
    is_last: bool
    contributors: bytes
    """A little-endian bitmap of worker indices."""
    lost_fraction: float
    """Of the contributors' gradients."""


class GradientHeader(Struct, frozen=True, tag=0):
    """The values are those of the selected rows of `requests`, and then those of `keys`."""

    step: Index
    bucket: int
    description: Description
    provenance: Provenance
    requests: list[int]
    """The numbers of answered requests. A tile's rows count as request 0."""
    selection: bytes | None
    keys: Keys | None
    encodings: bytes | None = None
    """Of the blocks, unless the values are fp32; see `row_encoding`."""


class Request(Struct, frozen=True, tag=1):
    """Asks for rows as `step` reads them: with every update of the earlier steps."""

    step: Index
    number: Index
    is_prefetch: bool
    keys: Keys


class Reply(Struct, frozen=True, tag=2):
    """Adds rows to the request's earlier replies, or corrects them."""

    step: Index
    number: Index
    index: Index
    stage: Stage
    selection: bytes | None
    version: int
    """Of the oldest row, in a final reply."""
    private_marks: bytes | None
    encodings: bytes | None = None
    is_redirect: bool = False
    """A row has moved, so the client must ask the owners of step `version` instead."""


class TileValues(Struct, frozen=True, tag=3):
    bucket: int
    version: int
    settled_step: int
    """Owners have applied all gradients of the steps below it."""
    averaged_norm: tuple[int, float] | None
    """The newest clipped step, and its gradient's norm."""
    base_version: int | None = None
    """If it is set, the values are differences from that version."""
    encodings: bytes | None = None
    summary: StepSummary | None = None
    """Of the newest closed step, in the first tile."""


class PartialNorm(Struct, frozen=True, tag=4):
    step: Index
    total: bytes
    """See `clipping.sum_powers`."""


class Array(Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes

    @classmethod
    def from_array(cls, array: np.ndarray) -> "Array":
        return cls(array.dtype.str, array.shape, array.tobytes())

    def decode_array(self) -> np.ndarray:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape)


class TableCopy(Struct, frozen=True):
    """All that a shard holds of some `ids`."""

    segment: int
    ids: Array
    stores: dict[str, dict[str, Array]]

    @classmethod
    def from_arrays(cls, segment: int, ids: Ids, rows: TableRows) -> "TableCopy":
        stores = {
            name: {column: Array.from_array(values) for column, values in entries.items()}
            for name, entries in rows.items()
        }
        return cls(segment, Array.from_array(ids), stores)

    def decode_arrays(self) -> tuple[Ids, TableRows]:
        return self.ids.decode_array(), {
            name: {column: values.decode_array() for column, values in entries.items()}
            for name, entries in self.stores.items()
        }


class RowsSent(Struct, frozen=True, tag=5):
    """One of two copies of the rows that move at `step`. The final one has what has changed."""

    step: Index
    forwarded_step: int | None
    """Set in the final copy: no gradient of an earlier step follows the rows."""
    tables: list[TableCopy]


Header = GradientHeader | Request | Reply | TileValues | PartialNorm | RowsSent
encode_header = msgspec.msgpack.Encoder().encode
_decode_header = msgspec.msgpack.Decoder(Header).decode


def get_values_offset(header_size: int) -> int:
    return -(-(_SIZE_BYTES + header_size) // _ALIGNMENT) * _ALIGNMENT


def write_header(payload: Payload, data: bytes) -> Values:
    """Write the encoded header `data`, and return the payload's values."""
    offset = get_values_offset(len(data))
    payload.data[:offset] = (len(data).to_bytes(_SIZE_BYTES, "little") + data).ljust(offset, b"\0")
    return payload[offset:].view(np.float32)


def read_payload(payload: Payload) -> tuple[Header, Values]:
    data = payload.data
    size = int.from_bytes(data[:_SIZE_BYTES], "little")
    header = _decode_header(data[_SIZE_BYTES : _SIZE_BYTES + size])
    return header, payload[get_values_offset(size) :].view(np.float32)


def has_header(partial: PartialPayload) -> bool:
    if not partial.is_received[0]:
        return False
    size = int.from_bytes(partial.payload.data[:_SIZE_BYTES], "little")
    return bool(partial.is_received[: (_SIZE_BYTES + size - 1) // partial.chunk_size + 1].all())


def find_received_rows(partial: PartialPayload, offset: int, sizes: Ids) -> Mask:
    """Return which of the consecutive rows from `offset` on have arrived. Both are in bytes."""
    stops = offset + sizes.cumsum()
    absent_counts = np.append(0, (~partial.is_received).cumsum())
    stop_chunks, first_chunks = (
        -(-stops // partial.chunk_size),
        (stops - sizes) // partial.chunk_size,
    )
    return absent_counts[stop_chunks] == absent_counts[first_chunks]


def encode_mask(mask: Mask) -> bytes:
    return np.packbits(mask).tobytes()


def decode_mask(data: bytes, count: int) -> Mask:
    if len(data) != -(-count // 8):
        raise ValueError(f"a bitmap of {count} rows has {len(data)} bytes")
    return np.unpackbits(np.frombuffer(data, np.uint8), count=count).view(np.bool_)


def select_positions(positions: Ids, selection: bytes | None) -> Ids:
    """None selects all."""
    if selection is None:
        return positions
    return positions.compress(decode_mask(selection, len(positions)))


def encode_workers(mask: int) -> bytes:
    return mask.to_bytes(-(-mask.bit_length() // 8), "little")
