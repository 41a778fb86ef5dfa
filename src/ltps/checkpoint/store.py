"""One directory of checkpoint parts and manifests, and the generation that it has granted.

Invariants:
- A file appears under its final name only when it is complete and synced.
- A write method returns only after the file and its directory entries are durable.
- The granted generation never decreases within a run. A store that lost its grant gets a new id.

Methods block and are not thread-safe. A failing or full disk raises OSError.
"""

import contextlib
import hashlib
import itertools
import re
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from ltps.checkpoint.file_system import Buffer, FileSystem
from ltps.checkpoint.format import (
    CheckpointError,
    CheckpointId,
    CorruptDataError,
    Manifest,
    PartDigest,
    PartInfo,
    decode_record,
    encode_record,
)
from ltps.checkpoint.records import GenerationRecord, decode_grant_data

CHECKPOINTS_DIRECTORY = "checkpoints"
PIECE_SIZE = 1 << 20

COLLECTED_STORE_ID = "collected"
"""Of a collected checkpoint that a server offers. It is never written to, and has no vote."""
GRANT_FILE = "store.json"
_MANIFEST_FILE = "manifest.json"
_PART_SUFFIX = ".safetensors"
_TEMPORARY_SUFFIX = ".tmp"
_Item = TypeVar("_Item")


class StaleGenerationError(CheckpointError):
    """The store has granted a newer generation than the writer's."""


class _Grant(msgspec.Struct, frozen=True):
    store_id: str
    generation: int = 0
    data: bytes = b""


class AtomicWriter:
    """Writes a temporary file and renames it to `path` on commit. Any failure aborts it."""

    def __init__(self, file_system: FileSystem, path: Path, writer_id: int) -> None:
        self._file_system = file_system
        self._path = path
        self._temporary_path = path.with_name(f"{path.name}.{writer_id}{_TEMPORARY_SUFFIX}")
        self._digest = PartDigest()
        self._file = file_system.create_file(self._temporary_path)

    @property
    def size(self) -> int:
        return self._digest.size

    def append(self, data: Buffer) -> None:
        self.extend([data])

    def extend(self, pieces: Iterable[Buffer]) -> None:
        with self._abort_on_error():
            for piece in pieces:
                self._digest.add_piece(piece)
                self._file.append(piece)

    def commit(self, expected_checksum: str | None = None) -> PartInfo:
        info = self._digest.get_info()
        with self._abort_on_error():
            if expected_checksum not in (None, info.checksum):
                raise CorruptDataError(
                    f"{self._path}: checksum is {info.checksum}, expected {expected_checksum}"
                )
            self._file.sync()
            self._file.close()
            self._file_system.rename_file(self._temporary_path, self._path)
            self._file_system.sync_directory(self._path.parent)
        return info

    def abort(self) -> None:
        """Remove the temporary file. Idempotent; has no effect after `commit`."""
        with contextlib.suppress(OSError):
            self._file.close()
        with contextlib.suppress(OSError):
            self._file_system.remove_file(self._temporary_path)

    @contextlib.contextmanager
    def _abort_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.abort()
            raise


class StoreReader:
    """Read-only access to a store directory, which a running server may be modifying."""

    def __init__(self, file_system: FileSystem, directory: Path) -> None:
        self._file_system = file_system
        self.directory = directory

    def list_checkpoints(self) -> list[CheckpointId]:
        """Return the checkpoints that have a directory here, saved or not, oldest first."""
        names = self._list_directory(self.directory / CHECKPOINTS_DIRECTORY)
        matches = (re.fullmatch(r"generation-([0-9]+)-step-([0-9]+)", name) for name in names)
        return sorted(CheckpointId(int(match[1]), int(match[2])) for match in matches if match)

    def list_parts(self) -> dict[CheckpointId, list[str]]:
        """Return the names of the committed parts, without verifying their content."""
        return {
            checkpoint_id: [
                name.removesuffix(_PART_SUFFIX)
                for name in self._list_directory(self._get_directory(checkpoint_id))
                if name.endswith(_PART_SUFFIX)
            ]
            for checkpoint_id in self.list_checkpoints()
        }

    def read_manifests(self) -> dict[CheckpointId, Manifest | None]:
        """Return every manifest file's content, oldest first; None if corrupt or unreadable."""
        manifests: dict[CheckpointId, Manifest | None] = {}
        for checkpoint_id in self.list_checkpoints():
            path = self._get_directory(checkpoint_id) / _MANIFEST_FILE
            try:
                manifests[checkpoint_id] = decode_record(self._read_file(path), Manifest)
            except FileNotFoundError:
                continue
            except (OSError, CorruptDataError):
                manifests[checkpoint_id] = None
        return manifests

    def list_manifests(self) -> list[Manifest]:
        """Return the intact manifests, oldest first."""
        return [manifest for manifest in self.read_manifests().values() if manifest is not None]

    def read_store_id(self) -> str | None:
        return grant.store_id if (grant := self._read_grant()) else None

    def read_record(self) -> GenerationRecord | None:
        return decode_grant_data(grant.data) if (grant := self._read_grant()) else None

    def get_part_size(self, checkpoint_id: CheckpointId, part: str) -> int:
        return self._file_system.get_size(self.get_part_path(checkpoint_id, part))

    def read_part_range(
        self, checkpoint_id: CheckpointId, part: str, offset: int, length: int
    ) -> bytes:
        """Return up to `length` unverified bytes."""
        return self._file_system.read_range(self.get_part_path(checkpoint_id, part), offset, length)

    def read_part(self, checkpoint_id: CheckpointId, part: str, info: PartInfo) -> Iterator[bytes]:
        """Yield the part in pieces, then raise CorruptDataError unless it matches `info`."""
        path = self.get_part_path(checkpoint_id, part)
        if (size := self._file_system.get_size(path)) != info.size:
            raise CorruptDataError(f"{path}: size is {size} bytes, expected {info.size}")
        digest = hashlib.sha256()
        for offset in range(0, size, PIECE_SIZE):
            piece = self._file_system.read_range(path, offset, PIECE_SIZE)
            digest.update(piece)
            yield piece
        if digest.hexdigest() != info.checksum:
            raise CorruptDataError(f"{path}: checksum mismatch")

    def verify_part(self, checkpoint_id: CheckpointId, part: str, info: PartInfo) -> bool:
        try:
            return sum(map(len, self.read_part(checkpoint_id, part, info))) == info.size
        except (OSError, CorruptDataError):
            return False

    def get_part_path(self, checkpoint_id: CheckpointId, part: str) -> Path:
        if not re.fullmatch(r"[a-z0-9-]+", part):
            raise CheckpointError(f"invalid part name {part!r}")
        return self._get_directory(checkpoint_id) / (part + _PART_SUFFIX)

    def _get_directory(self, checkpoint_id: CheckpointId) -> Path:
        name = f"generation-{checkpoint_id.generation}-step-{checkpoint_id.step}"
        return self.directory / CHECKPOINTS_DIRECTORY / name

    def _list_directory(self, path: Path) -> list[str]:
        try:
            return sorted(self._file_system.list_directory(path))
        except FileNotFoundError:
            return []

    def _read_grant(self) -> _Grant | None:
        try:
            return decode_record(self._read_file(self.directory / GRANT_FILE), _Grant)
        except (OSError, CorruptDataError):
            return None

    def _read_file(self, path: Path) -> bytes:
        return self._file_system.read_range(path, 0, self._file_system.get_size(path))


class CheckpointStore(StoreReader):
    """The only writer of a store directory. `store_id` is used if the directory has no id."""

    def __init__(
        self, file_system: FileSystem, directory: Path, store_id: str | None = None
    ) -> None:
        super().__init__(file_system, directory)
        self.unsynced_ids: set[CheckpointId] = set()
        """The checkpoints whose manifest may be readable, but not durable."""
        self._writer_ids = itertools.count()
        self._recover_interrupted_writes()
        self._grant = self._read_grant() or _Grant(store_id or uuid.uuid4().hex)
        # On a full disk the parts must stay readable; the first grant then persists the id.
        with contextlib.suppress(OSError):
            self._repair_grant()

    @property
    def store_id(self) -> str:
        return self._grant.store_id

    @property
    def granted_generation(self) -> int:
        return self._grant.generation

    @property
    def grant_data(self) -> bytes:
        return self._grant.data

    @property
    def is_empty(self) -> bool:
        """Whether the store has no record of any grant, and so must catch up before it votes."""
        return self._grant.generation == 0

    def lacks_directory_sync(self) -> bool:
        with contextlib.suppress(OSError):  # A failing disk is reported when it is written to.
            return not self._file_system.sync_directory(self.directory)
        return False

    def grant_generation(self, generation: int, data: bytes = b"") -> None:
        """Persist `generation` with `data`: empty, or a GenerationRecord as JSON.

        Repeating the granted generation replaces `data`.
        """
        self._check_generation(generation)
        self._write_grant(_Grant(self.store_id, generation, data))

    def open_part_writer(self, checkpoint_id: CheckpointId, part: str) -> AtomicWriter:
        return self._open_writer(self.get_part_path(checkpoint_id, part))

    def write_part(
        self, checkpoint_id: CheckpointId, part: str, pieces: Iterable[Buffer]
    ) -> PartInfo:
        return self._write_file(self.get_part_path(checkpoint_id, part), pieces)

    def confirm_part(self, checkpoint_id: CheckpointId, part: str, info: PartInfo) -> bool:
        """Return whether the part is intact and durable. Its writer may have only renamed it."""
        try:
            self._file_system.sync_directory(self._get_directory(checkpoint_id))
        except OSError:
            return False
        return self.verify_part(checkpoint_id, part, info)

    def write_manifest(self, manifest: Manifest, generation: int) -> None:
        """`generation` is the writer's; it exceeds the manifest's when a store catches up."""
        self._check_generation(generation)
        path = self._get_directory(manifest.checkpoint_id) / _MANIFEST_FILE
        self.unsynced_ids.add(manifest.checkpoint_id)
        self._write_file(path, [encode_record(manifest)])
        self.unsynced_ids.remove(manifest.checkpoint_id)
        self._repair_grant()

    def prune_checkpoints(self, keep: Collection[CheckpointId], older_than: CheckpointId) -> None:
        """Remove the checkpoints before `older_than`, except `keep` and the newest manifest's."""
        retained = {*keep, *list(self.read_manifests())[-1:]}
        keys = [key for key in self.list_checkpoints() if key < older_than and key not in retained]
        _remove_all(self._remove_checkpoint, keys)

    def erase_run(self) -> None:
        """Remove all checkpoints and the grant. The store keeps its id."""
        for checkpoint_id in self.list_checkpoints():
            self._remove_checkpoint(checkpoint_id)
        self._write_grant(_Grant(self.store_id))

    def _remove_checkpoint(self, checkpoint_id: CheckpointId) -> None:
        directory = self._get_directory(checkpoint_id)
        # The manifest is removed first, so that a crash leaves no manifest without its parts.
        with contextlib.suppress(FileNotFoundError):
            self._file_system.remove_file(directory / _MANIFEST_FILE)
            self._file_system.sync_directory(directory)
        paths = [directory / name for name in self._list_directory(directory)]
        with contextlib.suppress(IsADirectoryError):  # Another program has created it.
            _remove_all(self._file_system.remove_file, paths)
            self._file_system.remove_directory(directory)

    def _recover_interrupted_writes(self) -> None:
        """Remove a killed writer's temporary files, and make its renames durable."""
        self.unsynced_ids.update(checkpoint_ids := self.list_checkpoints())
        for key in [None, *checkpoint_ids]:
            directory = self._get_directory(key) if key else self.directory
            for name in self._list_directory(directory):
                if re.fullmatch(r".+\.(json|safetensors)\.[0-9]+\.tmp", name):
                    with contextlib.suppress(OSError):
                        self._file_system.remove_file(directory / name)
            with contextlib.suppress(OSError):
                self._file_system.sync_directory(directory)
                self.unsynced_ids -= {key}

    def _write_grant(self, grant: _Grant) -> None:
        self._write_file(self.directory / GRANT_FILE, [encode_record(grant)])
        self._grant = grant

    def _repair_grant(self) -> None:
        if self._read_grant() is None:
            self._write_grant(self._grant)

    def _check_generation(self, generation: int) -> None:
        if generation < self.granted_generation:
            raise StaleGenerationError(
                f"generation {generation} is older than the granted {self.granted_generation}"
            )

    def _open_writer(self, path: Path) -> AtomicWriter:
        self._make_directories(path.parent)
        for directory in path.parents[1:]:
            # Whoever created an ancestor may not have synced it. Those above the store may be
            # unreadable or on a read-only file system.
            try:
                self._file_system.sync_directory(directory)
            except OSError:
                if directory.is_relative_to(self.directory):
                    raise
        return AtomicWriter(self._file_system, path, next(self._writer_ids))

    def _make_directories(self, path: Path) -> None:
        try:
            self._file_system.make_directory(path)
        except FileNotFoundError:
            self._make_directories(path.parent)
            self._file_system.make_directory(path)

    def _write_file(self, path: Path, pieces: Iterable[Buffer]) -> PartInfo:
        writer = self._open_writer(path)
        writer.extend(pieces)
        return writer.commit()


def _remove_all(remove: Callable[[_Item], None], items: Iterable[_Item]) -> None:
    """Try every item, and then raise the first OSError, preferably no IsADirectoryError."""
    errors = []
    for item in items:
        try:
            remove(item)
        except OSError as error:
            errors.append(error)
    if errors:
        raise min(errors, key=lambda error: isinstance(error, IsADirectoryError))
