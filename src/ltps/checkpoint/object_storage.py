"""Reads and writes objects through fsspec, which is optional (journal/object-storage.md)."""

import contextlib
import os
import re
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path, PurePosixPath

from ltps.config.etcd_urls import redact_password
from ltps.config.loading import ConfigError

_ATOMIC_PROTOCOLS = ("s3", "s3a")
"""An object appears there only when its upload is complete."""
_SECRET_VARIABLE = re.compile("SECRET|KEY|TOKEN|PASSWORD|CONNECTION_STRING")
_MIN_SECRET_LENGTH = 6


class StorageError(OSError):
    """An operation on object storage failed. The message holds no credentials."""


class ObjectStorage:
    """The file system of `url`, in which `path` is that URL."""

    def __init__(self, url: str) -> None:
        self._protocol = url.partition("://")[0]
        if not find_spec("fsspec") or (self._protocol in ("s3", "s3a") and not find_spec("s3fs")):
            raise ConfigError(f"{self._protocol}:// requires ltps to be installed with [storage]")
        import fsspec

        try:
            fsspec.get_filesystem_class(self._protocol)
        except (ImportError, ValueError) as error:  # The former names the package to install.
            raise ConfigError(f"{self._protocol}:// is not available: {error}") from None
        with _convert_errors():
            # A cached instance would also have cached listings.
            self._file_system, path = fsspec.url_to_fs(url, skip_instance_cache=True)
        self.path: str = path.rstrip("/")

    def list_files(self, path: str, max_depth: int | None = None) -> dict[str, int]:
        """Return the checksums of the file at `path`, or of the files below it, by path."""
        with _convert_errors(), contextlib.suppress(FileNotFoundError):
            file_system = self._file_system
            file_system.invalidate_cache()
            is_file = file_system.info(path)["type"] == "file"
            paths = [path] if is_file else file_system.find(path, maxdepth=max_depth)
            return {item: file_system.checksum(item) for item in paths if not item.endswith("/")}
        return {}

    def download_file(self, path: str, local_path: Path) -> None:
        with _convert_errors():
            self._file_system.get_file(path, str(local_path))

    def upload_file(self, local_path: Path) -> None:
        """Create or replace the object at `self.path`, which never holds a part of the file."""
        file_system = self._file_system
        with _convert_errors():
            if self._protocol in _ATOMIC_PROTOCOLS:
                file_system.put_file(str(local_path), self.path)
                return
            if file_system.isdir(self.path):
                raise IsADirectoryError("is a directory, expected a file name")
            file_system.makedirs(str(PurePosixPath(self.path).parent), exist_ok=True)
            temporary_path = f"{self.path}.{os.urandom(4).hex()}.tmp"
            try:
                file_system.put_file(str(local_path), temporary_path)
                file_system.mv(temporary_path, self.path)
            except BaseException:
                with contextlib.suppress(Exception):
                    file_system.rm_file(temporary_path)
                raise


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    """Each file system has its own exceptions, and some of them quote a request's headers."""
    try:
        yield
    except Exception as error:
        message = redact_password(str(error))
        for name, value in os.environ.items():
            if _SECRET_VARIABLE.search(name) and len(value := value.strip()) >= _MIN_SECRET_LENGTH:
                message = message.replace(value, "***")
        raise StorageError(f"{type(error).__name__}: {message}") from None
