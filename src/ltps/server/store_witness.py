"""A record of a store's progress in the host's memory, which a reverted disk does not affect.

A store that was restored from a backup or a snapshot has the content of one that missed nothing.
Until the host reboots, its witness tells them apart (journal/bugs/resume-below-the-saved-step.md).
"""

import contextlib
import os
import stat
import time
from pathlib import Path

import msgspec

from ltps.checkpoint.format import CheckpointId, compute_checksum
from ltps.control.messages import StoreReport

WITNESS_DIRECTORY = Path(f"/dev/shm/ltps-witnesses-{os.geteuid()}")
_MAX_AGE_S = 7 * 24 * 3600


class _Progress(msgspec.Struct, frozen=True):
    store_id: str
    history_id: str
    record_order: tuple[int, int]
    checkpoint_id: CheckpointId | None


def get_witness_path(store_directory: Path) -> Path:
    """A copy of a store in another directory has a witness of its own."""
    return WITNESS_DIRECTORY / compute_checksum([bytes(store_directory.resolve())])[:32]


def record_server_count(output_directory: Path, configured_count: int, server_count: int) -> None:
    """After the loss of a coordinator's disk, nothing else on its host shows further servers."""
    with contextlib.suppress(OSError):
        _check_directory(WITNESS_DIRECTORY)
        _get_count_path(output_directory, configured_count).write_text(str(server_count))


def read_server_count(output_directory: Path, configured_count: int) -> int:
    """Return the count that a job with `cluster.server_count = configured_count` recorded, or 0."""
    with contextlib.suppress(OSError, ValueError):
        _check_directory(WITNESS_DIRECTORY)
        return int(_get_count_path(output_directory, configured_count).read_text())
    return 0


def _get_count_path(output_directory: Path, configured_count: int) -> Path:
    return get_witness_path(output_directory).with_suffix(f".{configured_count}")


class StoreWitness:
    def __init__(self, store_directory: Path) -> None:
        self._path = path = get_witness_path(store_directory)
        self._progress: _Progress | None = None
        with contextlib.suppress(OSError, msgspec.DecodeError):
            _check_directory(path.parent)
            _remove_expired_files(path.parent)
            self._progress = msgspec.json.decode(path.read_bytes(), type=_Progress)

    def record_report(self, report: StoreReport) -> None:
        """Call it after the store has applied a leader's update, and before it replies."""
        if (progress := _get_progress(report)) and progress != self._progress:
            self._progress = progress
            with contextlib.suppress(OSError):
                _check_directory(self._path.parent)
                self._path.write_bytes(msgspec.json.encode(progress))  # A failure truncates it.

    def annotate_report(self, report: StoreReport) -> StoreReport:
        known, actual = self._progress, _get_progress(report)
        if known is None or actual is None:
            return report
        if (known.store_id, known.history_id) != (actual.store_id, actual.history_id):
            return report
        stored_ids = [*report.manifest_ids, *report.corrupt_manifest_ids]
        if known.checkpoint_id and all(key < known.checkpoint_id for key in stored_ids):
            return msgspec.structs.replace(report, lost_manifest_id=known.checkpoint_id)
        is_current = actual.record_order >= known.record_order
        return msgspec.structs.replace(report, is_witnessed=is_current)


def _get_progress(report: StoreReport) -> _Progress | None:
    if (record := report.record) is None:
        return None
    order = record.generation, record.revision
    newest_id = max(report.manifest_ids, default=None)
    return _Progress(report.store_id, record.history_id, order, newest_id)


def _check_directory(directory: Path) -> None:
    """Create `directory`, and raise if another user could have written to it."""
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
        raise PermissionError(f"{directory} is not private")


def _remove_expired_files(directory: Path) -> None:
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_mtime < time.time() - _MAX_AGE_S:
                path.unlink()
