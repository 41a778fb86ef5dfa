"""Exports the newest saved checkpoint from local stores or from a running job's servers."""

import dataclasses
import os
import shutil
import tempfile
from collections.abc import Collection, Sequence
from concurrent.futures import Future
from pathlib import Path

import msgspec

from ltps.checkpoint.discovery import DOWNLOAD_PREFIX, find_stores, is_best_reference
from ltps.checkpoint.export import (
    NoCheckpointError,
    SavedCheckpoint,
    export_checkpoint,
    find_newest_checkpoint,
)
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError, Manifest
from ltps.checkpoint.object_storage import ObjectStorage, StorageError
from ltps.checkpoint.records import RunRecord
from ltps.checkpoint.score import read_score
from ltps.checkpoint.store import CheckpointStore
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.file_sync import sync_path
from ltps.launcher.connection import Connection
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.launch import Launch
from ltps.launcher.launch_record import find_running_job
from ltps.launcher.run_trace import read_output_history_ids
from ltps.link.transport.event_loop import EventLoop


def export_from_stores(directories: Sequence[Path], output_path: Path) -> int:
    """Export from the stores below `directories` and return the checkpoint's step."""
    checkpoint = find_newest_checkpoint(directories)
    while True:
        checkpoint_id = checkpoint.manifest.checkpoint_id
        try:
            export_checkpoint(checkpoint, output_path, checkpoint.describe_failure())
        except (CheckpointError, FileNotFoundError):
            # A running job removes a checkpoint once it has saved newer ones.
            checkpoint = find_newest_checkpoint(directories)
            if checkpoint.manifest.checkpoint_id <= checkpoint_id:
                raise
        else:
            return checkpoint_id.step


def publish_model(launch: Launch, run: RunRecord | None) -> None:
    """Move the pending model into place, or export the result that `run` has instead of it."""
    checkpoint, path = find_newest_checkpoint([launch.store_root]), launch.pending_model_path
    if run and checkpoint.record:
        record = msgspec.structs.replace(checkpoint.record, run=run)
        checkpoint = dataclasses.replace(checkpoint, record=record)
    result = checkpoint.select_result(launch.output_directory)
    if (failure := result.describe_failure()) or result is not checkpoint:
        export_checkpoint(result, path, failure)
    path.replace(launch.output_directory / MODEL_FILE_NAME)
    sync_path(launch.output_directory)


def link_checkpoint(checkpoint: SavedCheckpoint, directory: Path) -> None:
    """Make `directory` a store with `checkpoint`."""
    store, manifest = CheckpointStore(LocalFileSystem(), directory), checkpoint.manifest
    for part in manifest.parts:
        _link_file(checkpoint.find_part(part), store.get_part_path(manifest.checkpoint_id, part))
    store.write_manifest(manifest, store.granted_generation)


def _link_file(source: Path, destination: Path) -> None:
    """Create a hard link or, where the file systems allow none, a copy."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    destination.unlink(missing_ok=True)
    try:
        os.link(source, destination)
    except OSError:
        sync_path(shutil.copyfile(source, destination))


def export_from_directory(directory: Path, output_path: Path) -> int:
    """Export the checkpoint of an output directory, also while its job runs; return the step."""
    best = read_score(directory) if is_best_reference(directory) else None
    output_directory = directory.resolve().parent if best else directory
    record = find_running_job(output_directory)
    if record and record.secret_file:
        step, history_ids = best.step if best else None, read_output_history_ids(output_directory)
        return export_from_servers(Connection(record), output_path, step, history_ids)
    return export_from_stores([directory], output_path)


def export_to_url(directory: Path, url: str) -> int:
    """Like `export_from_directory`, through a temporary file."""
    storage = ObjectStorage(url)
    with tempfile.TemporaryDirectory(prefix="ltps-export-") as temporary_directory:
        step = export_from_directory(directory, path := Path(temporary_directory, MODEL_FILE_NAME))
        file = path.open("rb")
    with file:  # It has no name any more, so a killed upload leaves nothing on the disk.
        try:
            storage.upload_file(Path(f"/proc/self/fd/{file.fileno()}"))
        except StorageError as error:
            raise StorageError(f"cannot upload {url}: {error}") from None
    return step


def start_download(
    loop: EventLoop, client: CoordinatorClient, directory: Path, step: int | None = None
) -> Future[Manifest]:
    """Copy the checkpoint at `step`, or the newest saved one, into a store in `directory`."""
    store = CheckpointStore(LocalFileSystem(), directory)
    result: Future[Manifest] = Future()
    when = "yet" if step is None else f"at step {step}"

    def set_result(manifest: Manifest | None, error: str | None) -> None:
        if manifest:
            result.set_result(manifest)
        elif error:
            result.set_exception(CheckpointError(error))
        else:
            result.set_exception(NoCheckpointError(f"no checkpoint is saved {when}"))

    loop.call_soon(lambda _: client.download_checkpoint(store, set_result, step))
    return result


def export_from_servers(
    connection: Connection,
    output_path: Path,
    step: int | None = None,
    history_ids: Collection[str] = (),
) -> int:
    """Export from the servers of a running job and return the checkpoint's step."""
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=DOWNLOAD_PREFIX, dir=output_path.parent) as directory:
        with connection.open_client("export") as (loop, client, wait_until):
            download = start_download(loop, client, Path(directory), step)
            wait_until(download.done)
        manifest, stores = download.result(), find_stores([Path(directory)])
        if history_ids and manifest.history_id not in history_ids:
            raise CheckpointError(f"the coordinator serves another run, {manifest.history_id}")
        checkpoint = SavedCheckpoint(manifest, stores, client.located_record, step is None)
        export_checkpoint(checkpoint, output_path, checkpoint.describe_failure())
        return manifest.checkpoint_id.step
