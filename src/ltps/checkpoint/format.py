"""Checkpoint ids, manifests and checksummed records. See docs/control-protocol.md."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, TypeVar

import msgspec

from ltps.checkpoint.file_system import Buffer
from ltps.tensors.model import ModelSpec

FORMAT_VERSION = 1
DYNAMIC_FORMAT_VERSION = 2
"""The format of a manifest with a dynamic table, which a reader of format 1 would take as empty."""
WORKERS_PART = "workers"
FAILURE_KEY = "ltps_failure"
"""In the metadata of an export that starts no other job."""

T = TypeVar("T")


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

    def __post_init__(self) -> None:
        if set(self.parts) != set(get_part_names(self.shard_count)):
            raise ValueError(
                f"parts {sorted(self.parts)} do not match shard_count={self.shard_count}"
            )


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
    parameters = value.model.parameters if isinstance(value, Manifest) else ()
    version = DYNAMIC_FORMAT_VERSION if any(item.dynamic for item in parameters) else FORMAT_VERSION
    checksum = compute_checksum([b"%d" % version, content])
    return msgspec.json.encode(_Record(version, checksum, msgspec.Raw(content)))


def decode_record(data: bytes, record_type: type[T]) -> T:
    try:
        record = msgspec.json.decode(data, type=_Record)
        # The checksum covers the version, so that a bit flip is not reported as a newer format.
        if compute_checksum([b"%d" % record.format, bytes(record.content)]) != record.sha256:
            raise CorruptDataError("record checksum mismatch")
        if record.format not in (FORMAT_VERSION, DYNAMIC_FORMAT_VERSION):
            raise UnsupportedFormatError(
                f"checkpoint format {record.format} is not supported: "
                f"this release of ltps reads formats {FORMAT_VERSION} and {DYNAMIC_FORMAT_VERSION}"
            )
        return msgspec.json.decode(record.content, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise CorruptDataError(f"malformed record: {error}") from error
