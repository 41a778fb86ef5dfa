"""The layout and the locks of output and data directories.

A data directory holds one host directory per launcher, so several hosts may share it. A launcher
claims whichever host directory of its run is unlocked: stores are not tied to the machine that
wrote them. If the data directory is not the output directory, `owners/HOST_ID` names the output
directory that a host directory belongs to, so that several runs may share it too. An existing
directory gets a new owner only once the coordinator has accepted its stores.
"""

import ast
import contextlib
import fcntl
import os
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from ltps.checkpoint.discovery import get_owner_path, read_history_ids, read_owner
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.store import StoreReader
from ltps.config.loading import ConfigError
from ltps.control.host_ids import create_host_id
from ltps.launcher.run_trace import (
    format_path,
    read_output_history_ids,
    read_trace,
    update_trace,
    write_durably,
)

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


def _write_owner(host_directory: Path, output_directory: Path) -> None:
    path, owner = get_owner_path(host_directory), output_directory.resolve()
    if host_directory.parents[1].resolve() != owner and read_owner(host_directory) != bytes(owner):
        with describe_os_errors(f"write {path}"):
            write_durably(path, bytes(owner))


def _read_origin(host_directory: Path) -> Path | None:
    """Return the output directory with which `host_directory` was used; None up to release 0.2."""
    if origin := read_trace(host_directory).output_directory:
        return Path(origin)
    for store in _list_stores(host_directory):
        record = StoreReader(LocalFileSystem(), store).read_record()
        if record and record.run.output_directory:
            return Path(ast.literal_eval(record.run.output_directory))
    return None


def _select_run_directories(
    paths: list[Path], output_directory: Path, is_restart: bool
) -> list[Path]:
    """Return the host directories that are known to belong to the run of `output_directory`."""
    owner = output_directory.resolve()
    own_paths = [path for path in paths if read_owner(path) == bytes(owner)]
    if is_restart and not read_history_ids(own_paths):
        # `output_directory` may be a copy, whose original still needs its stores.
        paths = [
            path for path in paths if path in own_paths or not os.path.exists(read_owner(path))
        ]
    history_ids = read_history_ids(own_paths) | read_output_history_ids(output_directory)
    if not history_ids:
        unowned_paths = (path for path in paths if not read_owner(path))
        own_paths += [
            path for path in unowned_paths if _read_origin(path) == Path(format_path(owner))
        ]
        history_ids = read_history_ids(own_paths)
    # The hosts of one run may have different output directories.
    return [path for path in paths if path in own_paths or history_ids & read_history_ids([path])]


def _select_unowned_directories(
    paths: list[Path], output_directory: Path, is_resume_forced: bool
) -> list[Path]:
    """Return the directories without an owner whose run may have moved to `output_directory`."""
    origins = {path: _read_origin(path) for path in paths if not read_owner(path)}
    namesakes = [
        path for path, origin in origins.items() if origin and origin.name == output_directory.name
    ]
    orphans = [
        path
        for path, origin in origins.items()
        if is_resume_forced or origin is None or not os.path.exists(origin)
    ]
    return next((group for group in (namesakes, orphans) if len(read_history_ids(group)) == 1), [])


@dataclass(frozen=True)
class HostDirectory:
    path: Path
    host_id: str
    adopted_paths: list[Path]
    """Host directories with stores that no other launcher claimed."""
    foreign_paths: list[Path]
    """Unused host directories with the stores of other runs."""
    unowned_paths: list[Path]
    """Those of `path` and `adopted_paths` that only the coordinator can attribute to the run."""

    def has_legacy_stores(self) -> bool:
        return any(_read_origin(path) is None for path in self.unowned_paths)

    def write_owners(self, output_directory: Path) -> None:
        for path in self.path, *self.adopted_paths:
            _write_owner(path, output_directory)

    def assign_stores(self, server_count: int) -> list[list[Path]]:
        """Return each server's own store directory, followed by those that it serves as well."""
        # Another host may use the originals of copied stores, so a copy's servers get new ones.
        suffix = "" if self.host_id == self.path.name else f"-{self.host_id.rpartition('-')[2]}"
        own_stores = [self.path / f"server-{index}{suffix}" for index in range(server_count)]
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
    may_use_unowned_stores: bool,
    is_resume_forced: bool,
    is_restart: bool = False,
) -> HostDirectory:
    """Lock an existing host directory, preferably one of `site`, or else create one."""
    root = data_directory / "hosts"
    prefix = quote(site, safe="")
    paths = sorted(root.glob("*/"), key=lambda path: (path.name.rpartition("-")[0] != prefix, path))
    paths = [path for path in paths if bool(_list_stores(path)) == has_servers]
    run_paths, unowned_paths = paths, []
    if data_directory.resolve() != output_directory.resolve():
        run_paths = _select_run_directories(paths, output_directory, is_restart)
        knows_run = read_history_ids(run_paths) or read_output_history_ids(output_directory)
        if may_use_unowned_stores and not knows_run:
            unowned_paths = _select_unowned_directories(paths, output_directory, is_resume_forced)
            run_paths = [path for path in paths if path in run_paths or path in unowned_paths]
    foreign_paths = [path for path in paths if path not in run_paths and not is_job_running(path)]
    paths = sorted(run_paths, key=_is_copy)
    own_path = next((path for path in paths if acquire_lock(path) is not None), None)
    while own_path is None:
        path = root / create_host_id(prefix, root)
        if acquire_lock(path) is not None:
            _write_owner(own_path := path, output_directory)
    adopted_paths = _adopt_directories(paths, adoption_delay_s) if has_servers else []
    unowned_paths = [path for path in unowned_paths if path in (own_path, *adopted_paths)]
    return HostDirectory(
        own_path,
        _assign_host_id(own_path, bool(adopted_paths)),
        adopted_paths,
        foreign_paths if has_servers else [],
        unowned_paths,
    )


def _list_locations(host_directory: Path) -> list[str]:
    """A move or a new mount keeps the first, and a restore from a backup keeps the second."""
    status = (host_directory / "lock").stat()
    path = format_path(host_directory.resolve())
    return [f"{status.st_ino}:{status.st_ctime_ns}", f"{socket.gethostname()}:{path}"]


def _is_copy(host_directory: Path) -> bool:
    locations = set(read_trace(host_directory).locations)
    with contextlib.suppress(FileNotFoundError):
        return bool(locations) and locations.isdisjoint(_list_locations(host_directory))
    return bool(locations)


def _assign_host_id(host_directory: Path, has_other_directories: bool) -> str:
    """A copy gets an id of its own, since another host may be using the original."""
    trace = read_trace(host_directory)
    host_id = trace.host_id or host_directory.name
    # Releases up to 0.3 recorded no location, so any one of several directories may be a copy.
    if _is_copy(host_directory) or (has_other_directories and not trace.locations):
        host_id = create_host_id(host_directory.name, host_directory.parent)
    update_trace(host_directory, host_id=host_id, locations=_list_locations(host_directory))
    return host_id


def _adopt_directories(paths: list[Path], delay_s: float) -> list[Path]:
    deadline = time.monotonic() + delay_s
    while time.monotonic() < deadline and not all(map(is_job_running, paths)):
        time.sleep(0.1)
    return [path for path in paths if acquire_lock(path) is not None]
