"""What earlier launches left on a host. A launch changes none of it until it is accepted."""

import contextlib
import os
from collections.abc import Collection, Iterator
from pathlib import Path

from ltps.analysis.status import STATUS_FILE_NAME
from ltps.analysis.summary_file import SUMMARY_FILE_NAME, load_summary, replace_file
from ltps.config.script_config import LAUNCH_RECORD_NAME
from ltps.control.run_identity import RunIdentity
from ltps.launcher.restart import read_restart_id, write_restart_id
from ltps.launcher.result_files import remove_logs, remove_results
from ltps.launcher.run_trace import (
    COORDINATOR_DIRECTORY_NAME,
    read_trace,
    update_trace,
    write_durably,
)
from ltps.logs.event_log import ACCEPTED_LOGS_NAME, get_log_root, list_all_logs, list_logs

_MAX_ENDED_LAUNCH_COUNT = 16
_REPLACED_FILE_NAMES = (SUMMARY_FILE_NAME, STATUS_FILE_NAME, LAUNCH_RECORD_NAME)


class RelaunchError(Exception):
    """The launcher has read or opened another run's files, and has to be replaced by a new one."""

    def __init__(self, identity: RunIdentity | None) -> None:
        self.identity = identity
        """Of the run that has discarded the output directory's; None for unowned stores."""


def _is_discarded(directory: Path, history_ids: Collection[str], identity: RunIdentity) -> bool:
    """`history_ids` are the runs that `directory` is known to hold."""
    is_other_restart = identity.restart_id not in (None, read_restart_id(directory))
    return is_other_restart and identity.history_id not in history_ids


def _remove_tentative_logs(directory: Path, trace_directory: Path, names: Collection[str]) -> None:
    if (trace := read_trace(trace_directory)).tentative_history_id:
        remove_logs(directory, set(names).difference(trace.earlier_logs))
        update_trace(trace_directory, tentative_history_id=None, earlier_logs=[])


def _move_logs(directory: Path, names: Collection[str], destination: Path) -> None:
    destination.mkdir(exist_ok=True)
    for name in set(names).intersection(list_logs(directory)):
        (get_log_root(directory) / name).rename(destination / name)


class EarlierLogs:
    """The logs in a host directory. Create it before any process starts."""

    def __init__(self, directory: Path, has_moved_logs: bool) -> None:
        """`has_moved_logs` is set if the output directory holds a run, but no logs of its saves."""
        self.withheld_names = frozenset(list_logs(directory))
        """They are not shipped until they are known to belong to the running job's run."""
        self._directory = directory
        self._unchecked_step: int | None = None
        """The newest saved step that only these logs name."""
        if has_moved_logs and self.withheld_names:
            with contextlib.suppress(OSError):
                self._unchecked_step = load_summary(directory).saved_step

    def follow_run(self, identity: RunIdentity, history_ids: Collection[str]) -> None:
        directory, trace = self._directory, read_trace(self._directory)
        history_id, names = trace.history_id, sorted(self.withheld_names)
        if trace.tentative_history_id != identity.history_id:
            _remove_tentative_logs(directory, directory, names)
            if identity.is_tentative:
                update_trace(
                    directory, tentative_history_id=identity.history_id, earlier_logs=names
                )
        if identity.is_tentative:
            return
        if trace.tentative_history_id == identity.history_id:
            names = trace.earlier_logs
        if _is_discarded(directory, [history_id] if history_id else history_ids, identity):
            remove_logs(directory, names)
        elif history_id not in (None, identity.history_id):
            _move_logs(directory, names, directory / f"logs-of-run-{history_id}")
        update_trace(directory, tentative_history_id=None, earlier_logs=[])
        write_restart_id(directory, identity.restart_id)
        if self._unchecked_step is None:
            self.withheld_names = frozenset()

    def check_saved_step(self, saved_step: int) -> None:
        """Release the logs of an accepted launch, unless it has abandoned a step that they name."""
        if (step := self._unchecked_step) is not None:
            if step > saved_step:
                _move_logs(self._directory, self.withheld_names, self._directory / "abandoned-logs")
            self._unchecked_step, self.withheld_names = None, frozenset()


class EarlierResults:
    """A coordinator's output directory. Create it before the launch writes to it.

    The verdict derives from the logs and their summary. While the results are *preserved*, the logs
    of this launch are written but not listed, and no monitor may run.
    """

    def __init__(self, directory: Path, own_log_name: str | None = None) -> None:
        def omit_own_log(names: list[str]) -> list[str]:
            return [name for name in names if name != own_log_name]

        self._directory = directory
        self.trace_directory = directory / COORDINATOR_DIRECTORY_NAME
        names = omit_own_log(list_all_logs(directory))
        _remove_tentative_logs(directory, self.trace_directory, names)
        self._accepted_logs = omit_own_log(list_logs(directory))
        self._all_logs = omit_own_log(list_all_logs(directory))
        paths = [directory / name for name in _REPLACED_FILE_NAMES]
        self._contents = {path: path.read_bytes() if path.is_file() else None for path in paths}
        self.has_run = bool(self._contents[directory / SUMMARY_FILE_NAME]) or any(
            name.startswith("coordinator-") for name in self._all_logs
        )
        self.has_run |= read_trace(self.trace_directory).history_id is not None
        self.is_preserved = False

    def preserve_results(self) -> None:
        self.is_preserved = True
        self._write_accepted_logs(self._accepted_logs)

    @contextlib.contextmanager
    def release_results(self) -> Iterator[None]:
        """List all logs. Start the monitor in this block, in which only earlier ones are listed."""
        path = get_log_root(self._directory) / ACCEPTED_LOGS_NAME
        if has_list := path.exists():
            self._write_accepted_logs(self._all_logs)
        yield
        if has_list:
            path.unlink()
        self.is_preserved = False

    def restore_results(self) -> None:
        """Undo a launch that has not changed the run. Its monitor must have stopped."""
        self.preserve_results()
        with contextlib.suppress(OSError):
            for path, content in self._contents.items():
                if content is None:
                    path.unlink(missing_ok=True)
                else:
                    replace_file(path, content)

    def follow_run(self, identity: RunIdentity, history_ids: Collection[str]) -> bool:
        """Remove the results if the run of `identity` has discarded theirs; return whether so."""
        if identity.is_tentative:
            history_id, names = identity.history_id, self._all_logs
            update_trace(self.trace_directory, tentative_history_id=history_id, earlier_logs=names)
            return False
        update_trace(self.trace_directory, tentative_history_id=None, earlier_logs=[])
        is_discarded = self.has_run and _is_discarded(self._directory, history_ids, identity)
        if not is_discarded:
            write_restart_id(self._directory, identity.restart_id)
        elif self.is_preserved:
            self.discard_results(identity)
        else:
            raise RelaunchError(identity)
        return is_discarded

    def discard_results(self, identity: RunIdentity) -> None:
        """The id is written last, so that the next launch completes an interrupted removal."""
        remove_results(self._directory)
        remove_logs(self._directory, self._all_logs)
        update_trace(self.trace_directory, history_id=None)
        write_restart_id(self._directory, identity.restart_id)
        self.has_run = False

    def record_end(self, launch_id: str) -> None:
        launch_ids = [*read_trace(self.trace_directory).ended_launch_ids, launch_id]
        update_trace(self.trace_directory, ended_launch_ids=launch_ids[-_MAX_ENDED_LAUNCH_COUNT:])

    def _write_accepted_logs(self, names: list[str]) -> None:
        with contextlib.suppress(OSError):  # Then the disk accepts no logs either.
            data = os.fsencode("\n".join(names))
            write_durably(get_log_root(self._directory) / ACCEPTED_LOGS_NAME, data)
