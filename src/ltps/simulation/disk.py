"""An in-memory `FileSystem` that loses unsynced writes and can be damaged."""

import copy
import errno
import os
import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from ltps.checkpoint.file_system import Buffer


class ProcessKilled(BaseException):
    """Ends a background task in the middle of its file operations."""


@dataclass(eq=False)
class File:
    data: bytes = b""
    synced_size: int = 0


@dataclass(eq=False)
class Directory:
    entries: dict[str, "File | Directory"] = field(default_factory=dict)
    synced_entries: dict[str, "File | Directory"] = field(default_factory=dict)


def _create_error(code: int, path: Path) -> OSError:
    return OSError(code, os.strerror(code), str(path))


class OpenFile:
    def __init__(self, disk: "SimulatedDisk", path: Path, file: File) -> None:
        self._disk = disk
        self._path = path
        self._file = file

    def append(self, data: Buffer) -> None:
        self._disk.begin_write(allocated_path=self._path)
        self._file.data += bytes(data)

    def sync(self) -> None:
        self._disk.begin_write()
        self._file.synced_size = len(self._file.data)

    def close(self) -> None:
        """Closing makes nothing durable."""


class SimulatedDisk:
    """All paths are absolute."""

    def __init__(self) -> None:
        self.root = Directory()
        self.is_full = False
        self.remaining_write_count: int | None = None
        """If set, the number of write operations after which each raises ProcessKilled."""

    def begin_write(self, allocated_path: Path | None = None) -> None:
        if self.remaining_write_count is not None:
            if not self.remaining_write_count:
                raise ProcessKilled
            self.remaining_write_count -= 1
        if allocated_path and self.is_full:
            raise _create_error(errno.ENOSPC, allocated_path)

    def create_file(self, path: Path) -> OpenFile:
        parent = self._get_directory(path, path.parts[1:-1])
        self.begin_write(allocated_path=path)
        file = parent.entries[path.name] = File()
        return OpenFile(self, path, file)

    def read_range(self, path: Path, offset: int, length: int) -> bytes:
        return self._get_file(path).data[offset : offset + length]

    def get_size(self, path: Path) -> int:
        return len(self._get_file(path).data)

    def rename_file(self, source: Path, destination: Path) -> None:
        file = self._get_file(source)
        self.remove_file(source)
        self._get_directory(destination, destination.parts[1:-1]).entries[destination.name] = file

    def remove_file(self, path: Path) -> None:
        self.begin_write()
        if self._get_directory(path, path.parts[1:-1]).entries.pop(path.name, None) is None:
            raise _create_error(errno.ENOENT, path)

    def make_directory(self, path: Path) -> None:
        parent = self._get_directory(path, path.parts[1:-1])
        if path.name and path.name not in parent.entries:
            self.begin_write(allocated_path=path)
            parent.entries[path.name] = Directory()

    def list_directory(self, path: Path) -> list[str]:
        return list(self._get_directory(path, path.parts[1:]).entries)

    def sync_directory(self, path: Path) -> bool:
        self.begin_write()
        directory = self._get_directory(path, path.parts[1:])
        directory.synced_entries = dict(directory.entries)
        return True

    def remove_directory(self, path: Path) -> None:
        if self.list_directory(path):
            raise _create_error(errno.ENOTEMPTY, path)
        self.remove_file(path)

    def _get_directory(self, path: Path, names: tuple[str, ...]) -> Directory:
        directory = self.root
        for name in names:
            if not isinstance(entry := directory.entries.get(name), Directory):
                raise _create_error(errno.ENOENT, path)
            directory = entry
        return directory

    def _get_file(self, path: Path) -> File:
        entry = self._get_directory(path, path.parts[1:-1]).entries.get(path.name)
        if not isinstance(entry, File):
            raise _create_error(errno.ENOENT, path)
        return entry

    def list_files(self, is_synced_only: bool = False) -> list[tuple[str, File]]:
        """Return each file with its path. With `is_synced_only`, only fully durable files."""
        return list(_walk_files(self.root, "", is_synced_only))

    def copy_root(self) -> Directory:
        return copy.deepcopy(self.root)

    def lose_unsynced_writes(self, rng: random.Random) -> None:
        """Keep or undo each unsynced change independently, as a power loss may."""
        _lose_unsynced_writes(self.root, rng, keep_probability=rng.choice([0, 0.5]))

    def damage_files(self, rng: random.Random, is_truncation: bool) -> None:
        """Truncate, or flip one bit of, either all files or a random half of them."""
        probability = rng.choice([0.5, 1])
        for _, file in self.list_files():
            if file.data and rng.random() < probability:
                data = bytearray(file.data)
                offset = rng.randrange(len(data))
                data[offset] ^= 1 << rng.randrange(8)
                file.data = bytes(data[:offset] if is_truncation else data)
                file.synced_size = min(file.synced_size, len(file.data))


def _walk_files(
    directory: Directory, path: str, is_synced_only: bool
) -> Iterator[tuple[str, File]]:
    for name, entry in (directory.synced_entries if is_synced_only else directory.entries).items():
        if isinstance(entry, Directory):
            yield from _walk_files(entry, f"{path}/{name}", is_synced_only)
        elif not is_synced_only or entry.synced_size == len(entry.data):
            yield f"{path}/{name}", entry


def _lose_unsynced_writes(
    directory: Directory, rng: random.Random, keep_probability: float
) -> None:
    survivors = {}
    for name in directory.synced_entries | directory.entries:
        is_kept = rng.random() < keep_probability
        if entry := (directory.entries if is_kept else directory.synced_entries).get(name):
            survivors[name] = entry
    directory.entries, directory.synced_entries = survivors, dict(survivors)
    for entry in survivors.values():
        if isinstance(entry, Directory):
            _lose_unsynced_writes(entry, rng, keep_probability)
            continue
        if rng.random() < keep_probability:
            entry.synced_size = rng.randint(entry.synced_size, len(entry.data))
        entry.data = entry.data[: entry.synced_size]
