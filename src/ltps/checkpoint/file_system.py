"""The file operations of a checkpoint store, so that the simulator can replace the disk."""

import os
from pathlib import Path
from typing import Protocol

from ltps.file_sync import sync_descriptor, sync_path

Buffer = bytes | memoryview


class WritableFile(Protocol):
    def append(self, data: Buffer) -> None: ...

    def sync(self) -> None:
        """Make the file's content durable, but not its directory entry."""

    def close(self) -> None:
        """Idempotent."""


class FileSystem(Protocol):
    """All methods block and raise OSError on failure.

    A created, renamed or removed entry is durable only after `sync_directory` of its parent.
    """

    def create_file(self, path: Path) -> WritableFile:
        """Create or truncate `path`."""

    def read_range(self, path: Path, offset: int, length: int) -> bytes:
        """Return `length` bytes, or fewer at the end of the file."""

    def get_size(self, path: Path) -> int: ...

    def rename_file(self, source: Path, destination: Path) -> None:
        """Atomically replace `destination`, which is in the same directory as `source`."""

    def remove_file(self, path: Path) -> None: ...

    def make_directory(self, path: Path) -> None:
        """Create `path` unless it exists. Raises FileNotFoundError if its parent is missing."""

    def list_directory(self, path: Path) -> list[str]:
        """Return the names of the entries. Raises FileNotFoundError if `path` is missing."""

    def sync_directory(self, path: Path) -> bool:
        """Return False if the file system does not implement it."""

    def remove_directory(self, path: Path) -> None:
        """Remove an empty directory."""


class LocalFile:
    def __init__(self, path: Path) -> None:
        self._file = path.open("wb", buffering=0)

    def append(self, data: Buffer) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._file.write(remaining) :]

    def sync(self) -> None:
        sync_descriptor(self._file.fileno(), Path(self._file.name))

    def close(self) -> None:
        self._file.close()


class LocalFileSystem:
    def create_file(self, path: Path) -> WritableFile:
        return LocalFile(path)

    def read_range(self, path: Path, offset: int, length: int) -> bytes:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(length)

    def get_size(self, path: Path) -> int:
        return path.stat().st_size

    def rename_file(self, source: Path, destination: Path) -> None:
        source.replace(destination)

    def remove_file(self, path: Path) -> None:
        path.unlink()

    def make_directory(self, path: Path) -> None:
        path.mkdir(exist_ok=True)

    def list_directory(self, path: Path) -> list[str]:
        return os.listdir(path)

    def sync_directory(self, path: Path) -> bool:
        return sync_path(path)

    def remove_directory(self, path: Path) -> None:
        path.rmdir()
