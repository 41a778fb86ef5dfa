"""The layout and the locks of output and data directories.

A data directory holds one host directory per launcher, so several hosts may share it. A launcher
claims whichever host directory of its run is unlocked: stores are not tied to the machine that
wrote them. If the data directory is not the output directory, `owners/HOST_ID` names the output
directory that a host directory belongs to, so that several runs may share it too.
"""

import contextlib
import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, read_history_ids
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.store import StoreReader
from ltps.config.loading import ConfigError

MODEL_FILE_NAME = "model.safetensors"
PENDING_DIRECTORY_NAME = "pending-model"
"""Holds the final model until the job's outcome is decided."""
LOCK_TIMEOUT_S = 3.0
"""Covers the time that the processes of a killed launcher need to exit."""
ADOPTION_DELAY_S = 5.0
"""How long other hosts have to claim their stores in a shared data directory."""


@contextlib.contextmanager
def describe_os_errors(operation: str) -> Iterator[None]:
    """Name `operation`, as in "create /path", in the message of any OSError."""
    try:
        yield
    except OSError as error:
        raise OSError(f"cannot {operation}: {error.strerror or error}") from error


def _try_flock(descriptor: int, mode: int, path: Path) -> bool:
    with describe_os_errors(f"lock {path}, which needs a file system that supports flock"):
        try:
            fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def acquire_lock(directory: Path) -> int | None:
    """Return a descriptor that locks `directory`, or None if it is locked.

    Forked processes inherit the lock, so it lasts until the launcher's last process has exited.
    """
    path = directory / "lock"
    with describe_os_errors(f"create the directory {directory}"):
        directory.mkdir(parents=True, exist_ok=True)
    with describe_os_errors(f"write to the directory {directory}"):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
    if _try_flock(descriptor, fcntl.LOCK_EX, path):
        return descriptor
    os.close(descriptor)
    return None


def is_job_running(output_directory: Path) -> bool:
    path = output_directory / "lock"
    try:
        with path.open("rb") as file:
            return not _try_flock(file.fileno(), fcntl.LOCK_SH, path)
    except (FileNotFoundError, NotADirectoryError):
        return False


def lock_output_directory(output_directory: Path) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_S
    while acquire_lock(output_directory) is None:
        if time.monotonic() > deadline:
            raise ConfigError(f"{output_directory}: in use by another job that is already running")
        time.sleep(0.05)


def _list_stores(host_directory: Path) -> list[Path]:
    return sorted(host_directory.glob("server-*"))


def _get_owner_path(host_directory: Path) -> Path:
    return host_directory.parents[1] / "owners" / host_directory.name


def _read_owner(host_directory: Path) -> bytes:
    path = _get_owner_path(host_directory)
    return path.read_bytes() if path.exists() else b""


def _has_run_record(host_directory: Path) -> bool:
    stores = _list_stores(host_directory)
    records = (StoreReader(LocalFileSystem(), store).read_record() for store in stores)
    return any(record and record.run.inputs for record in records)


def _select_run_directories(
    paths: list[Path], output_directory: Path, may_adopt_legacy: bool
) -> list[Path]:
    """Omit the host directories that belong to the run of another output directory."""
    owner = bytes(output_directory.resolve())
    own_paths = [path for path in paths if _read_owner(path) == owner]
    # The hosts of one run may have different output directories.
    history_ids = read_history_ids([*own_paths, output_directory / COLLECTED_STORE_NAME])

    def belongs_to_run(path: Path) -> bool:
        if _read_owner(path) == owner or history_ids & read_history_ids([path]):
            return True
        # A directory without an owner was copied here, or is that of any run of release 0.1.
        is_adoptable = _has_run_record(path) or (may_adopt_legacy and not history_ids)
        return is_adoptable and not _read_owner(path)

    return list(filter(belongs_to_run, paths))


@dataclass(frozen=True)
class HostDirectory:
    path: Path
    adopted_paths: list[Path]
    """Host directories with stores that no other launcher claimed."""
    foreign_paths: list[Path]
    """Unused host directories with the stores of other runs."""

    @property
    def host_id(self) -> str:
        return self.path.name

    def import_store(self, source: Path) -> None:
        """Copy the store `source`, if it exists and this host has no store of an earlier launch."""
        if source.is_dir() and not _list_stores(self.path):
            temporary_path = self.path / "import"
            # Without store.json, the copy gets a store id of its own.
            ignore = shutil.ignore_patterns("store.json")
            with describe_os_errors(f"copy {source} to {temporary_path}"):
                shutil.copytree(source, temporary_path, ignore=ignore, dirs_exist_ok=True)
            temporary_path.rename(self.path / "server-imported")

    def assign_stores(self, server_count: int) -> list[list[Path]]:
        """Return each server's own store directory, followed by those that it serves as well."""
        own_stores = [self.path / f"server-{index}" for index in range(server_count)]
        stores = [
            store for path in (self.path, *self.adopted_paths) for store in _list_stores(path)
        ]
        stores = list(dict.fromkeys(own_stores + stores))
        if len(stores) == 1:
            stores.append(self.path / "server-1")  # For replicas, if the job has one server.
        return [stores[index::server_count] for index in range(server_count)]


def claim_host_directory(
    data_directory: Path,
    output_directory: Path,
    site: str,
    has_servers: bool,
    adoption_delay_s: float,
    may_adopt_legacy: bool,
) -> HostDirectory:
    """Lock an existing host directory, preferably one of `site`, or else create one."""
    root = data_directory / "hosts"
    prefix = quote(site, safe="")
    paths = sorted(root.glob("*/"), key=lambda path: (path.name.rpartition("-")[0] != prefix, path))
    paths = [path for path in paths if bool(_list_stores(path)) == has_servers]
    run_paths = paths
    if is_separate := data_directory.resolve() != output_directory.resolve():
        run_paths = _select_run_directories(paths, output_directory, may_adopt_legacy)
    foreign_paths = [path for path in paths if path not in run_paths and not is_job_running(path)]
    paths = run_paths
    own_path = next((path for path in paths if acquire_lock(path) is not None), None)
    while own_path is None:
        path = root / f"{prefix}-{os.urandom(4).hex()}"
        own_path = None if acquire_lock(path) is None else path
    adopted_paths = _adopt_directories(paths, adoption_delay_s) if has_servers else []
    for path in map(_get_owner_path, (own_path, *adopted_paths) if is_separate else ()):
        with describe_os_errors(f"write {path}"):
            path.parent.mkdir(exist_ok=True)
            if not path.exists() or path.read_bytes() != bytes(output_directory.resolve()):
                path.write_bytes(bytes(output_directory.resolve()))
    return HostDirectory(own_path, adopted_paths, foreign_paths if has_servers else [])


def _adopt_directories(paths: list[Path], delay_s: float) -> list[Path]:
    deadline = time.monotonic() + delay_s
    while time.monotonic() < deadline and not all(map(is_job_running, paths)):
        time.sleep(0.1)
    return [path for path in paths if acquire_lock(path) is not None]
