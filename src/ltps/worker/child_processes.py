"""The processes that a script starts, such as a DataLoader's: what they inherit, and their end."""

import contextlib
import ctypes
import functools
import mmap
import multiprocessing
import os
import resource
import signal
import time

from ltps.config.schema import JobConfig

SOURCE_CRC_VARIABLE = "LTPS_SOURCE_CRC"
"""Identifies the script and its local modules."""
_CONFIG_VARIABLE = "LTPS_JOB_CONFIG"
"""Holds the number of variables with this prefix that the configuration is divided into."""
_MAX_VARIABLE_LENGTH = 32_000
"""In characters of up to 4 bytes. Linux executes no program if a variable exceeds 128 KiB."""
_INDEX_VARIABLE = "LTPS_WORKER_INDEX"
SIGNAL_DELAY_S = 0.2
"""How much earlier than a worker its child processes may receive a scheduler's stop signal."""

_stop_signal_time = ctypes.c_double.from_buffer(mmap.mmap(-1, 8))
"""Shared by a launcher's processes, since a script may replace its own signal handlers."""
_launcher_signal_time = ctypes.c_double.from_buffer(mmap.mmap(-1, 8))


def record_launcher_signal() -> None:
    _launcher_signal_time.value = time.monotonic()


def is_launcher_stopping() -> bool:
    return _launcher_signal_time.value > 0


def record_stop_signal() -> None:
    _stop_signal_time.value = time.monotonic()


class StopSignalMonitor:
    """Detects that a stop signal may have ended the processes that a script reads from.

    The worker survives the signal, so it would take their truncated output for complete data.
    """

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        self._has_waited = False
        self._known_exits: tuple[object, object] = self._child_usage, None

    def is_data_suspect(self) -> bool:
        """Return whether a signal since the start may have corrupted the data that is read now."""
        return _stop_signal_time.value > self._start_time and self._has_had_children()

    def is_end_suspect(self) -> bool:
        """Return whether a signal since the start may have caused an error or the end of data."""
        survives_signal = callable(signal.getsignal(signal.SIGTERM))
        if survives_signal and not self._has_waited and self._has_had_children():
            self._has_waited = True
            time.sleep(SIGNAL_DELAY_S)
        return _stop_signal_time.value > self._start_time

    def wait_after_child_exit(self) -> None:
        """If a child has ended since the last call, wait for a signal that has reached it first."""
        usage, zombie = resource.getrusage(resource.RUSAGE_CHILDREN), None
        with contextlib.suppress(ChildProcessError):
            zombie = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        exits, self._known_exits = self._known_exits, (usage, zombie)
        if exits != self._known_exits:
            time.sleep(SIGNAL_DELAY_S)

    def _has_had_children(self) -> bool:
        try:
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:
            return resource.getrusage(resource.RUSAGE_CHILDREN) != self._child_usage
        return True


def configure_child_processes(config: JobConfig, worker_index: int) -> None:
    # `metadata` may hold credentials.
    text = config.model_dump_json(exclude={"metadata"})
    offsets = range(0, len(text), _MAX_VARIABLE_LENGTH)
    for index, offset in enumerate(offsets):
        os.environ[f"{_CONFIG_VARIABLE}_{index}"] = text[offset : offset + _MAX_VARIABLE_LENGTH]
    os.environ[_CONFIG_VARIABLE] = str(len(offsets))
    os.environ[_INDEX_VARIABLE] = str(worker_index)
    # Python 3.14 defaults to "forkserver", whose processes run a script without a `__main__` guard
    # again. Unlike set_start_method(), this still lets the script choose a method itself.
    context = multiprocessing.context._default_context
    context._default_context = multiprocessing.get_context("fork")  # type: ignore[attr-defined]


@functools.cache
def read_inherited_job() -> tuple[JobConfig, int] | None:
    """Return the configuration and the worker index in a process that a script has spawned."""
    if (
        _CONFIG_VARIABLE not in os.environ
        or multiprocessing.current_process().name == "MainProcess"
    ):
        return None
    indices = range(int(os.environ[_CONFIG_VARIABLE]))
    text = "".join(os.environ[f"{_CONFIG_VARIABLE}_{index}"] for index in indices)
    config = JobConfig.model_validate_json(text)
    return config, int(os.environ[_INDEX_VARIABLE])
