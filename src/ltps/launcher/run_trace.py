"""`run.json`: what a host directory, or a coordinator's output directory, records of its run."""

import contextlib
import glob
import os
from pathlib import Path

import msgspec

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, read_history_ids
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.store import AtomicWriter
from ltps.file_sync import sync_path

COORDINATOR_DIRECTORY_NAME = "coordinator"
_FILE_NAME = "run.json"
_PARENT_ID_NAME = ".ltps-id"


class RunTrace(msgspec.Struct, frozen=True):
    output_directory: str = ""
    coordinator_index: int | None = None
    history_id: str | None = None
    """Set once the run has saved a checkpoint."""
    ended_launch_ids: list[str] = []
    tentative_history_id: str | None = None
    """Of a `--restart` that has not trained. All logs except `earlier_logs` are that run's."""
    earlier_logs: list[str] = []
    locations: list[str] = []
    """Of a host directory. A copy of it has none of them."""
    host_id: str | None = None
    evaluation_digests: dict[str, str] = {}
    """Of the evaluation script with which the score in `DIR/best` was last compared."""


def write_durably(path: Path, data: bytes) -> None:
    """Atomically replace `path`, and create its directory if necessary."""
    path.parent.mkdir(exist_ok=True)
    sync_path(path.parents[1])
    writer = AtomicWriter(LocalFileSystem(), path, writer_id=0)
    writer.append(data)
    writer.commit()


def format_path(path: Path | str) -> str:
    """Return text that can be encoded, which a path with undecodable bytes cannot."""
    return os.fsencode(path).decode(errors="backslashreplace")


def read_trace(directory: Path) -> RunTrace:
    with contextlib.suppress(OSError, ValueError):  # The stores identify their run as well.
        return msgspec.json.decode((directory / _FILE_NAME).read_bytes(), type=RunTrace)
    return RunTrace()


def update_trace(directory: Path, **changes: object) -> None:
    trace = read_trace(directory)
    if (updated := msgspec.structs.replace(trace, **changes)) != trace:
        with contextlib.suppress(OSError):  # A host with a full disk keeps training.
            write_durably(directory / _FILE_NAME, msgspec.json.encode(updated))


def assign_parent_id(output_directory: Path) -> str | None:
    """Return an id that the loss of the directory's disk changes, but not its deletion."""
    directory = output_directory.resolve()
    path = directory.parent / _PARENT_ID_NAME
    with contextlib.suppress(OSError):
        if not os.path.ismount(directory):
            with contextlib.suppress(FileExistsError), path.open("x") as file:
                file.write(os.urandom(16).hex())
            return path.read_text(errors="replace") or None
    return None


def read_output_history_ids(output_directory: Path) -> frozenset[str]:
    """Return the runs of which a coordinator has seen a checkpoint in `output_directory`."""
    history_id = read_trace(output_directory / COORDINATOR_DIRECTORY_NAME).history_id
    collected_ids = read_history_ids([output_directory / COLLECTED_STORE_NAME])
    return frozenset(filter(None, [history_id, *collected_ids]))


def find_sibling_runs(output_directory: Path, coordinator_index: int) -> dict[str, str | None]:
    """Return the history ids of this coordinator's other output directories, by path.

    Their paths differ in one of the last two components, as in `nights/2` or `nights/2/output`.
    """
    runs, resolved = {}, output_directory.resolve()
    for path in {output_directory, resolved}:
        parts = [glob.escape(part) for part in path.parts]
        for index in range(path.is_absolute(), len(parts))[-2:]:
            pattern = os.path.join(*parts[:index], "*", *parts[index + 1 :])
            for sibling in map(Path, glob.glob(pattern)):
                trace = read_trace(sibling / COORDINATOR_DIRECTORY_NAME)
                if trace.coordinator_index == coordinator_index and sibling.resolve() != resolved:
                    runs[format_path(sibling)] = trace.history_id
    return runs
