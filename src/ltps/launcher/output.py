"""The launcher's terminal output. A closed terminal or pipe does not end the job."""

import contextlib
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

from rich.console import Console

from ltps.analysis.monitor import JobMonitor
from ltps.config import JobConfig

MONITOR_INTERVAL_S = 0.25


def print_error(text: str) -> None:
    with contextlib.suppress(OSError):
        print(text, file=sys.stderr, flush=True)


class _DetachableConsole(Console):
    def on_broken_pipe(self) -> None:
        self.quiet = True


@contextlib.contextmanager
def run_monitor(config: JobConfig, output_directory: Path) -> Iterator[None]:
    """Show progress from a thread, so that reading logs never delays a restart."""
    monitor = JobMonitor(config, output_directory, _DetachableConsole())
    stopped = threading.Event()

    def poll_monitor() -> None:
        while not stopped.wait(MONITOR_INTERVAL_S):
            with contextlib.suppress(OSError):
                monitor.poll()

    thread = threading.Thread(target=poll_monitor, name="monitor", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()
        with contextlib.suppress(OSError):
            monitor.close()
