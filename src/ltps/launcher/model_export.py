"""Exports the newest saved checkpoint from local stores or from a running job's servers."""

import os
import shutil
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path

from ltps.checkpoint.export import (
    NoCheckpointError,
    SavedCheckpoint,
    export_checkpoint,
    find_newest_checkpoint,
)
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError, Manifest
from ltps.checkpoint.store import CheckpointStore
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.launcher.connection import Connection
from ltps.launcher.launch_record import find_running_job
from ltps.link.transport.event_loop import EventLoop


def export_from_stores(directories: Sequence[Path], output_path: Path) -> int:
    """Export from the stores below `directories` and return the checkpoint's step."""
    return _read_newest(directories, lambda checkpoint: export_checkpoint(checkpoint, output_path))


def copy_from_stores(directories: Sequence[Path], directory: Path) -> int:
    """Make `directory` a store with the newest checkpoint of `directories`; return its step."""

    def copy_checkpoint(checkpoint: SavedCheckpoint) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        store, manifest = CheckpointStore(LocalFileSystem(), directory), checkpoint.manifest
        for part in manifest.parts:
            link_file(checkpoint.find_part(part), store.get_part_path(manifest.checkpoint_id, part))
        store.write_manifest(manifest, store.granted_generation)

    return _read_newest(directories, copy_checkpoint)


def link_file(source: Path, destination: Path) -> None:
    """Create a hard link or, where the file systems allow none, a copy."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    try:
        os.link(source, destination)
    except OSError:
        shutil.copyfile(source, destination)


def _read_newest(directories: Sequence[Path], read: Callable[[SavedCheckpoint], None]) -> int:
    checkpoint = find_newest_checkpoint(directories)
    while True:
        checkpoint_id = checkpoint.manifest.checkpoint_id
        try:
            read(checkpoint)
        except (CheckpointError, FileNotFoundError):
            # A running job removes a checkpoint once it has saved newer ones.
            checkpoint = find_newest_checkpoint(directories)
            if checkpoint.manifest.checkpoint_id <= checkpoint_id:
                raise
        else:
            return checkpoint_id.step


def export_from_directory(directory: Path, output_path: Path) -> int:
    """Export the checkpoint of an output directory, also while its job runs; return the step."""
    record = find_running_job(directory)
    if record and record.secret_file:
        return export_from_servers(Connection(record), output_path)
    return export_from_stores([directory], output_path)


def start_download(loop: EventLoop, client: CoordinatorClient, directory: Path) -> Future[Manifest]:
    """Copy the newest saved checkpoint into a store in `directory`."""
    store = CheckpointStore(LocalFileSystem(), directory)
    result: Future[Manifest] = Future()

    def set_result(manifest: Manifest | None, error: str | None) -> None:
        if manifest:
            result.set_result(manifest)
        elif error:
            result.set_exception(CheckpointError(error))
        else:
            result.set_exception(NoCheckpointError("no checkpoint is saved yet"))

    loop.call_soon(lambda _: client.download_checkpoint(store, set_result))
    return result


def export_from_servers(connection: Connection, output_path: Path) -> int:
    """Export from the servers of a running job and return the checkpoint's step."""
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="download-", dir=output_path.parent) as directory:
        copy_from_servers(connection, Path(directory))
        return export_from_stores([Path(directory)], output_path)


def copy_from_servers(connection: Connection, directory: Path) -> int:
    """Download a running job's newest checkpoint into a store in `directory`; return its step."""
    with connection.open_client("export") as (loop, client, wait_until):
        download = start_download(loop, client, directory)
        wait_until(download.done)
    return download.result().checkpoint_id.step
