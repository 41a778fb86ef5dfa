"""Copies the part of a warm start's source that the job needs from object storage.

Tensor files begin as empty placeholders. The code for local paths then selects among them.
"""

import contextlib
import posixpath
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, OUTDATED_STORE_NAME
from ltps.checkpoint.export import find_newest_local_checkpoint
from ltps.checkpoint.format import compute_checksum
from ltps.checkpoint.object_storage import ObjectStorage, StorageError
from ltps.checkpoint.score import BEST_DIRECTORY_NAME
from ltps.tensors.state_file import list_state_files

_SIBLINGS_OF_BEST = ("hosts", COLLECTED_STORE_NAME, OUTDATED_STORE_NAME)


class RemoteSource:
    def __init__(self, url: str, is_checkpoint: bool) -> None:
        """List the objects, without reading any. Raises StorageError or ConfigError."""
        self._storage = ObjectStorage(url)
        self._is_checkpoint = is_checkpoint
        self._parent_url = url.rstrip("/").rpartition("/")[0]
        self._root: Path | None = None
        self._parent, self._name = posixpath.split(self._storage.path)
        self._checksums = self._list_files()
        """By path, relative to `_parent`."""
        if not self._checksums:
            raise StorageError("no such object or prefix")
        self.fingerprint = self._compute_fingerprint(self._checksums)

    @contextlib.contextmanager
    def download(self) -> Iterator[Path]:
        """Yield a temporary copy. Its memory maps stay valid after the `with` block."""
        with tempfile.TemporaryDirectory(prefix="ltps-warm-start-") as name:
            root = self._root = Path(name).resolve()
            for path in (root / key for key in self._checksums):
                _check_within(root, path).parent.mkdir(parents=True, exist_ok=True)
                path.touch()
            keys = [key for key in self._checksums if key.endswith(".json")]
            self._download_files(root, (root / key for key in keys))
            if self._is_checkpoint:
                self._download_checkpoint(root)
            else:
                self._download_files(root, list_state_files(root / self._name))
            if self._compute_fingerprint(self._list_files()) != self.fingerprint:
                raise StorageError("it changed during the download")
            yield root / self._name

    def replace_local_paths(self, message: str) -> str:
        """Let a message about the temporary copy name the URLs instead."""
        return message.replace(str(self._root), self._parent_url) if self._root else message

    def _list_files(self) -> dict[str, int]:
        storage = self._storage
        files = storage.list_files(storage.path, None if self._is_checkpoint else 1)
        if files and self._is_checkpoint and self._name == BEST_DIRECTORY_NAME:
            for name in (*_SIBLINGS_OF_BEST, "logs"):
                files |= storage.list_files(posixpath.join(self._parent, name))
        elif files and not self._is_checkpoint and self._name.endswith(".json"):
            siblings = storage.list_files(self._parent, 1).items()
            files |= {path: value for path, value in siblings if path.endswith(".safetensors")}
        return {path.removeprefix(self._parent).lstrip("/"): value for path, value in files.items()}

    def _compute_fingerprint(self, checksums: dict[str, int]) -> str:
        """A report or a log that is added later is no change of the source."""
        items = [
            (key.removeprefix(self._name), value)
            for key, value in sorted(checksums.items())
            if key == self._name or self._is_model_file(key)
        ]
        return compute_checksum([ascii(items).encode()])

    def _is_model_file(self, key: str) -> bool:
        return key.endswith("/manifest.json" if self._is_checkpoint else ".safetensors")

    def _download_checkpoint(self, root: Path) -> None:
        """Download one intact replica of each part."""
        directory = root / self._name
        checkpoint = find_newest_local_checkpoint([directory]).select_result(directory)
        if not (checkpoint.record and checkpoint.record.run.inputs):  # See legacy_outcome.py.
            logs = [key for key in self._checksums if key.endswith(".jsonl")]
            self._download_files(root, (root / key for key in logs))
        key = checkpoint.manifest.checkpoint_id
        for part, info in checkpoint.manifest.parts.items():
            for store in (*checkpoint.stores, *checkpoint.part_stores):
                if (path := store.get_part_path(key, part)).exists():
                    self._download_files(root, [path])
                    if store.verify_part(key, part, info):
                        break

    def _download_files(self, root: Path, paths: Iterable[Path]) -> None:
        for path in paths:
            key = _check_within(root, path).relative_to(root).as_posix()
            self._storage.download_file(posixpath.join(self._parent, key), path)


def _check_within(root: Path, path: Path) -> Path:
    """The name of an object, or of a file in an index, may contain `..`."""
    if not (resolved := path.resolve()).is_relative_to(root):
        raise StorageError(f"the name {path.name!r} leads out of its directory")
    return resolved
