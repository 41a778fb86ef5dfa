"""Checkpoint ids, manifests and checksummed records. See docs/control-protocol.md."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, TypeVar

import msgspec

from ltps.checkpoint.file_system import Buffer
from ltps.tensors.model import ModelSpec

FORMAT_VERSION = 3
"""Of manifests and shard parts. Formats 1 and 2 placed rows as in `legacy_layout.py`."""
LEGACY_FORMAT_VERSION = 1
"""Also of all other records."""
_DYNAMIC_FORMAT_VERSION = 2
"""Format 1 with a dynamic table."""
TRAILER_SIZE = 32
WORKERS_PART = "workers"
FAILURE_KEY = "ltps_failure"
"""In the metadata of an export that starts no other job."""

T = TypeVar("T")
SlotBounds = tuple[tuple[int, int], ...]
"""By segment, the start and the stop of a range of slots."""


class CheckpointError(Exception):
    """A checkpoint cannot be read or written."""


class CorruptDataError(CheckpointError):
    """A part or record is malformed or does not match its checksum."""


class UnsupportedFormatError(CheckpointError):
    """An intact record has a format version that this release cannot read."""


class CheckpointId(msgspec.Struct, frozen=True, order=True):
    generation: int
    step: int

    def __str__(self) -> str:
        return f"step {self.step} (generation {self.generation})"


class PartInfo(msgspec.Struct, frozen=True):
    size: Annotated[int, msgspec.Meta(ge=0)]
    checksum: str
    """SHA-256 of the file, in hexadecimal."""
    trailer: str = ""
    """Its last TRAILER_SIZE bytes, which verify any range of a shard's part (`part_slices.py`)."""


class PartDigest:
    """Computes the PartInfo of a file from its pieces."""

    def __init__(self, pieces: Iterable[Buffer] = ()) -> None:
        self.size = 0
        self._digest = hashlib.sha256()
        self._trailer = b""
        for piece in pieces:
            self.add_piece(piece)

    def add_piece(self, piece: Buffer) -> None:
        self._digest.update(piece)
        self._trailer = (self._trailer + piece[-TRAILER_SIZE:])[-TRAILER_SIZE:]
        self.size += len(piece)

    def get_info(self) -> PartInfo:
        return PartInfo(self.size, self._digest.hexdigest(), self._trailer.hex())


class PartPlacement(msgspec.Struct, frozen=True, array_like=True):
    """Which rows a shard's part may have."""

    home: str
    """The name of their home's site."""
    slot_start: int
    slot_stop: int
    """It has all rows of these slots, except in `movable_segments`."""
    movable_segments: tuple[int, ...] = ()
    home_slots: tuple[int, int] = (0, 0)
    """It has any rows of `movable_segments` in this range; other homes have the rest."""

    def list_slot_bounds(self, segment_count: int) -> SlotBounds:
        bounds = [(self.slot_start, self.slot_stop)] * segment_count
        for segment in self.movable_segments:
            bounds[segment] = self.home_slots
        return tuple(bounds)


class SlotSelection(msgspec.Struct, frozen=True, array_like=True):
    """Selects the rows of some slots from the part with `info`."""

    info: PartInfo
    bounds: SlotBounds


class ParentRun(msgspec.Struct, frozen=True):
    """The checkpoint from which a run took its initial values."""

    history_id: str
    step: int


class Manifest(msgspec.Struct, frozen=True):
    checkpoint_id: CheckpointId
    model: ModelSpec
    shard_count: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    worker_count: int
    parts: dict[str, PartInfo]
    replicas: dict[str, list[str]]
    """The ids of the stores that held each part when the manifest was written."""
    is_final: bool = False
    """Whether the job finished at this checkpoint."""
    history_id: str = ""
    """Shared by all checkpoints that descend from one start from initial values."""
    parent: ParentRun | None = None
    metrics: dict[str, float | None] | None = None
    """Of a version that was saved because they were the best so far."""
    placements: list[PartPlacement] | None = None
    """By shard; None in formats 1 and 2."""

    def __post_init__(self) -> None:
        if set(self.parts) != set(get_part_names(self.shard_count)):
            raise ValueError(
                f"parts {sorted(self.parts)} do not match shard_count={self.shard_count}"
            )
        if self.placements is not None and len(self.placements) != self.shard_count:
            raise ValueError(f"placements do not match shard_count={self.shard_count}")

    def get_format_version(self) -> int:
        if self.placements is not None:
            return FORMAT_VERSION
        has_dynamic_table = any(item.dynamic for item in self.model.parameters)
        return _DYNAMIC_FORMAT_VERSION if has_dynamic_table else LEGACY_FORMAT_VERSION


class _Record(msgspec.Struct):
    format: int
    sha256: str
    content: msgspec.Raw


def get_shard_part_name(shard: int) -> str:
    return f"shard-{shard}"


def get_part_names(shard_count: int) -> list[str]:
    return [*map(get_shard_part_name, range(shard_count)), WORKERS_PART]


def compute_checksum(pieces: Iterable[Buffer]) -> str:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.hexdigest()


def encode_record(value: msgspec.Struct) -> bytes:
    content = msgspec.json.encode(value)
    version = value.get_format_version() if isinstance(value, Manifest) else LEGACY_FORMAT_VERSION
    checksum = compute_checksum([b"%d" % version, content])
    return msgspec.json.encode(_Record(version, checksum, msgspec.Raw(content)))


def decode_record(data: bytes, record_type: type[T]) -> T:
    try:
        record = msgspec.json.decode(data, type=_Record)
        # The checksum covers the version, so that a bit flip is not reported as a newer format.
        if compute_checksum([b"%d" % record.format, bytes(record.content)]) != record.sha256:
            raise CorruptDataError("record checksum mismatch")
        if not LEGACY_FORMAT_VERSION <= record.format <= FORMAT_VERSION:
            raise UnsupportedFormatError(
                f"checkpoint format {record.format} is not supported: "
                f"this release of ltps reads formats {LEGACY_FORMAT_VERSION} to {FORMAT_VERSION}"
            )
        return msgspec.json.decode(record.content, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise CorruptDataError(f"malformed record: {error}") from error
