"""The layout and the locks of output and data directories.

A data directory holds one host directory per launcher, so several hosts may share it. A launcher
claims whichever host directory is unlocked: stores are not tied to the machine that wrote them.
"""

import fcntl
import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from ltps.config.loading import ConfigError

MODEL_FILE_NAME = "model.safetensors"
COLLECTED_STORE_NAME = "collected-checkpoint"
LOCK_TIMEOUT_S = 3.0
"""Covers the time that the processes of a killed launcher need to exit."""
ADOPTION_DELAY_S = 5.0
"""How long other hosts have to claim their stores in a shared data directory."""


def acquire_lock(directory: Path) -> int | None:
    """Return a descriptor that locks `directory`, or None if it is locked.

    Forked processes inherit the lock, so it lasts until the launcher's last process has exited.
    """
    directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(directory / "lock", os.O_RDWR | os.O_CREAT, 0o666)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor


def is_job_running(output_directory: Path) -> bool:
    try:
        with (output_directory / "lock").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except (FileNotFoundError, NotADirectoryError):
        return False
    return False


def lock_output_directory(output_directory: Path) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_S
    while acquire_lock(output_directory) is None:
        if time.monotonic() > deadline:
            raise ConfigError(f"{output_directory}: in use by another job that is already running")
        time.sleep(0.05)


def _list_stores(host_directory: Path) -> list[Path]:
    return sorted(host_directory.glob("server-*"))


@dataclass(frozen=True)
class HostDirectory:
    path: Path
    adopted_paths: list[Path]
    """Host directories with stores that no other launcher claimed."""

    @property
    def host_id(self) -> str:
        return self.path.name

    def import_store(self, source: Path) -> None:
        """Copy the store `source`, if it exists and this host has no store of an earlier launch."""
        if source.is_dir() and not _list_stores(self.path):
            temporary_path = self.path / "import"
            # Without store.json, the copy gets a store id of its own.
            ignore = shutil.ignore_patterns("store.json")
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
    data_directory: Path, site: str, has_servers: bool, adoption_delay_s: float
) -> HostDirectory:
    """Lock an existing host directory, preferably one of `site`, or else create one."""
    root = data_directory / "hosts"
    prefix = quote(site, safe="")
    paths = sorted(root.glob("*/"), key=lambda path: (path.name.rpartition("-")[0] != prefix, path))
    paths = [path for path in paths if bool(_list_stores(path)) == has_servers]
    own_path = next((path for path in paths if acquire_lock(path) is not None), None)
    while own_path is None:
        path = root / f"{prefix}-{os.urandom(4).hex()}"
        own_path = None if acquire_lock(path) is None else path
    if not has_servers:
        return HostDirectory(own_path, [])
    deadline = time.monotonic() + adoption_delay_s
    while time.monotonic() < deadline and not all(map(is_job_running, paths)):
        time.sleep(0.1)
    return HostDirectory(own_path, [path for path in paths if acquire_lock(path) is not None])
