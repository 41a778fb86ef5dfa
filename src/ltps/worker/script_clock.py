"""Separates the user's time from that of ltps, so that only the former explains a slow step."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

MIN_ACTIVE_CPU_SHARE = 0.05
"""A loop that polls for something takes less."""


class ScriptClock:
    """Runs while the script's thread is outside the calls of ltps, from the first call's end on."""

    def __init__(self) -> None:
        self.forward_pass_count = 0
        """Of all modules."""
        self.replayed_batch_count = 0
        self._is_validating: Callable[[], bool] = lambda: False
        self._cpu_clock_id = time.CLOCK_PROCESS_CPUTIME_ID
        self._sample = (0, 0.0, 0.0)
        """The sum of those counts, the CPU time and the time of the latest `poll_activity`."""
        self._elapsed_s = self._loading_s = 0.0
        self._resume_time: float | None = None
        self._pause_depth = 0

    def watch_thread(self, is_validating: Callable[[], bool]) -> None:
        """Count the calling thread's CPU time as activity while `is_validating()`."""
        self._cpu_clock_id = time.pthread_getcpuclockid(threading.get_ident())
        self._is_validating = is_validating

    def poll_activity(self) -> bool:
        """Return whether the script has computed since the last call, and so is not hung."""
        previous_count, cpu_s, now = self._sample
        count = self.forward_pass_count + self.replayed_batch_count
        with contextlib.suppress(OSError):  # The thread has exited.
            cpu_time_s = time.clock_gettime(self._cpu_clock_id)
            self._sample = (count, cpu_time_s, time.monotonic())
        is_busy = self._sample[1] - cpu_s > MIN_ACTIVE_CPU_SHARE * (self._sample[2] - now)
        return count != previous_count or (is_busy and self._is_validating())

    @contextlib.contextmanager
    def exclude_time(self) -> Iterator[None]:
        """Stop the clock for a call of ltps. Reentrant."""
        if not self._pause_depth and self._resume_time is not None:
            self._elapsed_s += time.monotonic() - self._resume_time
        self._pause_depth += 1
        try:
            yield
        finally:
            self._pause_depth -= 1
            self._resume_time = time.monotonic()

    @contextlib.contextmanager
    def measure_loading(self) -> Iterator[None]:
        """Count a call of the script's data source."""
        start_time = time.monotonic()
        try:
            yield
        finally:
            self._loading_s += time.monotonic() - start_time

    def pop_loading_time(self) -> float:
        loading_s, self._loading_s = self._loading_s, 0.0
        return loading_s

    def pop_elapsed_time(self) -> float:
        """Return the seconds since the previous call. Call it inside `exclude_time`."""
        elapsed_s, self._elapsed_s = self._elapsed_s, 0.0
        return elapsed_s
