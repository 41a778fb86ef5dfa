"""Removes a run's files from an output directory, which may hold a user's files too."""

import contextlib
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from ltps.analysis.status import STATUS_FILE_NAME
from ltps.analysis.summary_file import SUMMARY_FILE_NAME
from ltps.analysis.verification.incremental import STATE_FILE_NAME
from ltps.checkpoint.discovery import (
    BEST_DIRECTORY_PREFIX,
    COLLECTED_STORE_NAME,
    OUTDATED_STORE_NAME,
)
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, SCORE_FILE_NAME
from ltps.checkpoint.store import CHECKPOINTS_DIRECTORY, GRANT_FILE
from ltps.file_sync import sync_path
from ltps.launcher.directories import MODEL_FILE_NAME, PENDING_DIRECTORY_NAME
from ltps.launcher.run_inputs import LEGACY_INPUTS_NAME
from ltps.logs.event_log import get_log_root

_CONTENT_PATTERNS = {
    MODEL_FILE_NAME: rb'"__metadata__":\{"format":"pt","step":"',
    SCORE_FILE_NAME: rb'^\{"step":\d+,"metrics":',
    LEGACY_INPUTS_NAME: rb'"job\.arguments"',
    "report.html": rb"<title>ltps report",
}
"""Other programs use these names too, so the start of such a file must show that ltps wrote it."""
_HEADER_BYTES = 1024
_LOG_NAME_PATTERN = re.compile(r"(coordinator|server|worker|relay|evaluation)-[0-9a-f]{16}")
_SCALAR_FILE_PATTERN = re.compile(r"events\.out\.tfevents\.\d+\.\d+")
_BEST_COPY_PATTERN = re.compile(BEST_DIRECTORY_PREFIX + r"(download|\d+|(\d+-)?[0-9a-f]{8})")
_DIRECTORY_NAMES = (
    PENDING_DIRECTORY_NAME,
    BEST_DIRECTORY_NAME,
    COLLECTED_STORE_NAME,
    f"{COLLECTED_STORE_NAME}.partial",
    OUTDATED_STORE_NAME,
)


def _remove_if_empty(directory: Path) -> None:
    with contextlib.suppress(OSError):
        directory.rmdir()


def _remove_own_file(path: Path) -> None:
    if path.is_file():
        with path.open("rb") as file:
            header = file.read(_HEADER_BYTES)
        if re.search(_CONTENT_PATTERNS[path.name], header):
            path.unlink()


def remove_checkpoint_copy(directory: Path, keeps_score: bool = False) -> None:
    """Remove a copy of a checkpoint with its model and score, and `directory` if that is all."""
    _remove_own_file(directory / MODEL_FILE_NAME)
    for path in directory.glob(f"{CHECKPOINTS_DIRECTORY}/generation-*-step-*"):
        for manifest_path in path.glob("*.json"):  # A crash must leave none without its parts.
            manifest_path.unlink()
        shutil.rmtree(path)
    if directory.is_dir():
        (directory / GRANT_FILE).unlink(missing_ok=True)
    if not keeps_score:
        _remove_own_file(directory / SCORE_FILE_NAME)
    _remove_if_empty(directory / CHECKPOINTS_DIRECTORY)
    # Releases up to 0.2 wrote `best` as a link.
    if directory.is_symlink() and directory.readlink().name.startswith(BEST_DIRECTORY_PREFIX):
        directory.unlink()
    _remove_if_empty(directory)


def remove_logs(directory: Path, names: Iterable[str]) -> None:
    for name in filter(_LOG_NAME_PATTERN.fullmatch, names):
        shutil.rmtree(get_log_root(directory) / name, ignore_errors=True)


def list_result_paths(output_directory: Path) -> list[Path]:
    """Return the paths whose checkpoints or model `remove_results` removes."""
    paths = [output_directory / name for name in (MODEL_FILE_NAME, *_DIRECTORY_NAMES)]
    return paths + list_best_copies(output_directory)


def list_best_copies(output_directory: Path) -> list[Path]:
    return [path for path in output_directory.iterdir() if _BEST_COPY_PATTERN.fullmatch(path.name)]


def remove_results(output_directory: Path) -> None:
    """Remove everything that a run has written, except its logs, stores and metadata."""
    for name in MODEL_FILE_NAME, LEGACY_INPUTS_NAME, "report.html":
        _remove_own_file(output_directory / name)
    for path in filter(Path.is_dir, list_result_paths(output_directory)):
        if path.resolve().parent == output_directory.resolve():
            remove_checkpoint_copy(path)
        else:  # The link's target may be another run's.
            path.unlink()
    for name in SUMMARY_FILE_NAME, STATUS_FILE_NAME, STATE_FILE_NAME:
        (output_directory / name).unlink(missing_ok=True)
    for path in output_directory.glob("tensorboard/*"):
        if _SCALAR_FILE_PATTERN.fullmatch(path.name):
            path.unlink()
    sync_path(output_directory)
