"""The launcher's terminal output. A closed terminal or pipe does not end the job."""

import contextlib
import gc
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rich.console import Console

from ltps.analysis.monitor import JobMonitor
from ltps.analysis.text import escape_control_characters
from ltps.config.schema import JobConfig

MONITOR_INTERVAL_S = 0.25
MAX_MONITOR_INTERVAL_S = 2.0
MONITOR_CPU_SHARE = 0.05
"""A poll has a fixed cost per log, so a monitor that exceeds this share polls less often."""
MONITOR_GC_THRESHOLD = 100_000
MAX_TRACEBACK_COUNT = 20


_print_pool: ThreadPoolExecutor | None = None


def print_error(text: str) -> None:
    def write_text() -> None:
        with contextlib.suppress(OSError):
            print(escape_control_characters(text, allowed="\n\t"), file=sys.stderr, flush=True)

    if pool := _print_pool:
        pool.submit(write_text)
    else:
        write_text()


@contextlib.contextmanager
def print_in_background() -> Iterator[None]:
    """Keep `print_error` from blocking on a stalled file or pipe. Do not fork in this block."""
    global _print_pool
    with ThreadPoolExecutor(1, thread_name_prefix="ltps-print") as _print_pool:
        try:
            yield
        finally:
            _print_pool = None


def print_result(text: str) -> None:
    with contextlib.suppress(OSError):
        print(text, flush=True)


@contextlib.contextmanager
def print_if_slow(text: str, delay_s: float = 4.0) -> Iterator[None]:
    timer = threading.Timer(delay_s, print_error, [text])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()


class TracebackPrinter:
    """Prints each distinct stack once, since hundreds of workers may raise the same error."""

    def __init__(self) -> None:
        self._printed_stacks: set[tuple[str, ...]] = set()
        self._lock = threading.Lock()

    def print_traceback(self, process_name: str, text: str) -> None:
        stack = tuple(line for line in text.splitlines() if line.startswith("  File"))
        with self._lock:
            if stack in self._printed_stacks or len(self._printed_stacks) >= MAX_TRACEBACK_COUNT:
                return
            self._printed_stacks.add(stack)
        print_error(f"exception in {process_name}:\n{text.rstrip()}")


class _DetachableConsole(Console):
    def on_broken_pipe(self) -> None:
        self.quiet = True


@contextlib.contextmanager
def run_monitor(
    config: JobConfig, output_directory: Path, tracebacks: TracebackPrinter
) -> Iterator[None]:
    """Show progress from a thread, so that reading logs never delays a restart."""
    # tensorboardX would import PyTorch, which costs seconds and is not needed for scalars.
    sys.modules.setdefault("torch", None)  # type: ignore[arg-type]
    monitor = JobMonitor(config, output_directory, _DetachableConsole(), tracebacks.print_traceback)
    # A batch of records otherwise triggers collections that traverse all of Numba's objects.
    gc.freeze()
    gc.set_threshold(MONITOR_GC_THRESHOLD)
    stopped = threading.Event()
    reported_errors: set[type[Exception]] = set()

    def call_monitor(method: Callable[[], None]) -> None:
        try:
            method()
        except Exception as error:  # Training does not depend on the monitor.
            if type(error) not in reported_errors:
                reported_errors.add(type(error))
                print_error(f"warning: the progress monitor failed:\n{traceback.format_exc()}")

    def poll_monitor() -> None:
        interval_s = 0.0
        while not stopped.wait(min(max(interval_s, MONITOR_INTERVAL_S), MAX_MONITOR_INTERVAL_S)):
            start_time = time.thread_time()
            call_monitor(monitor.poll)
            interval_s = (time.thread_time() - start_time) / MONITOR_CPU_SHARE

    thread = threading.Thread(target=poll_monitor, name="monitor", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()
        call_monitor(monitor.close)
