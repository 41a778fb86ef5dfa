"""Removes a discarded run's logs and results from a host. The coordinator erases its stores.

The file `restart-id` names the `--restart` that began the run whose files a directory holds. A host
that was down during a restart notices the difference when the coordinator announces the run.
"""

import os
import shutil
import sys
from pathlib import Path
from typing import NoReturn

from ltps.analysis.status import STATUS_FILE_NAME
from ltps.analysis.summary_file import SUMMARY_FILE_NAME, replace_file
from ltps.checkpoint.discovery import (
    BEST_DIRECTORY_PREFIX,
    COLLECTED_STORE_NAME,
    OUTDATED_STORE_NAME,
)
from ltps.checkpoint.score import BEST_DIRECTORY_NAME
from ltps.config.loading import ConfigError
from ltps.launcher.directories import MODEL_FILE_NAME, PENDING_DIRECTORY_NAME
from ltps.launcher.output import print_error
from ltps.launcher.run_inputs import LEGACY_INPUTS_NAME
from ltps.logs.event_log import get_log_root, list_logs

_ID_FILE_NAME = "restart-id"
_PENDING_ID = ""
"""The output directory is cleared, but the stores may still hold the earlier run."""
_RESULT_PATTERNS = (
    MODEL_FILE_NAME,
    PENDING_DIRECTORY_NAME,
    BEST_DIRECTORY_NAME,
    f"{BEST_DIRECTORY_PREFIX}*",
    COLLECTED_STORE_NAME,
    OUTDATED_STORE_NAME,
    LEGACY_INPUTS_NAME,
    SUMMARY_FILE_NAME,
    STATUS_FILE_NAME,
    "report.html",
    "tensorboard",
)


class DiscardedRunError(Exception):
    """The launcher has read the output directory of a run that `restart_id` has discarded."""

    def __init__(self, restart_id: str) -> None:
        self.restart_id = restart_id


def choose_restart_id() -> str:
    """Return an id that is equal only for a scheduler's attempts at one job."""
    # An interactive Slurm allocation keeps its id across the commands that a user types.
    is_batch_job = os.environ.get("ENVIRONMENT") == "BATCH"
    slurm_id = os.environ.get("SLURM_JOB_ID") if is_batch_job else None
    return os.environ.get("LTPS_RESTART_ID") or slurm_id or os.urandom(8).hex()


def _read_restart_id(directory: Path) -> str | None:
    path = directory / _ID_FILE_NAME
    return path.read_text() if path.exists() else None


def _write_restart_id(directory: Path, restart_id: str) -> None:
    replace_file(directory / _ID_FILE_NAME, restart_id.encode())


def _remove_path(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _clear_output_directory(directory: Path) -> None:
    _write_restart_id(directory, _PENDING_ID)
    paths = [path for pattern in _RESULT_PATTERNS for path in directory.glob(pattern)]
    for path in (*paths, get_log_root(directory)):
        _remove_path(path)


def prepare_output_directory(directory: Path, restart_id: str | None, is_forced: bool) -> None:
    """Clear the directory for `restart_id`, unless that has begun the run in it."""
    recorded_id = _read_restart_id(directory)
    if restart_id not in (None, recorded_id):
        _clear_output_directory(directory)
    elif recorded_id == _PENDING_ID and not is_forced:
        raise ConfigError(
            f"{directory}: a launch with --restart ended before it had discarded the checkpoints; "
            "pass --restart again, or --resume to continue from them"
        )


def relaunch_cleared(directory: Path, restart_id: str) -> NoReturn:
    """Clear the output directory, and replace this process with a new launcher."""
    _clear_output_directory(directory)
    _write_restart_id(directory, restart_id)
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


class EarlierFiles:
    """What earlier launches left on this host. Create it before any process starts."""

    def __init__(
        self, host_directory: Path, output_directory: Path | None, own_id: str | None
    ) -> None:
        """`output_directory` is None on a host without a coordinator."""
        self.withheld_logs = frozenset(list_logs(host_directory))
        """They are not shipped until they are known to belong to the running job's run."""
        self._own_id = own_id
        self._host_directory = host_directory
        self._output_directory = output_directory
        self._has_results = bool(output_directory and list_logs(output_directory))

    def follow_run(self, restart_id: str | None) -> None:
        """Keep the files only if `restart_id` began their run."""
        if restart_id not in (None, _read_restart_id(self._host_directory)):
            for name in self.withheld_logs:
                _remove_path(get_log_root(self._host_directory) / name)
            _write_restart_id(self._host_directory, restart_id)
        self.withheld_logs = frozenset()
        if (directory := self._output_directory) is None:
            return
        recorded_id = _read_restart_id(directory)
        if restart_id is None:
            _remove_path(directory / _ID_FILE_NAME)
        elif restart_id != recorded_id:
            if self._has_results and recorded_id != _PENDING_ID:
                raise DiscardedRunError(restart_id)
            if self._own_id not in (None, restart_id):
                print_error("--restart: joined the run that an earlier --restart has begun")
            _write_restart_id(directory, restart_id)
