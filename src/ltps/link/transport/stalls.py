"""Measures why an event loop did not answer: it was not allowed to run, or its own code blocked.

Time off the CPU alone cannot tell the two apart, since a sleep in a handler is off the CPU too.
A stall needs evidence: the kernel's run queue delay, or a watchdog thread that stopped as well.
"""

import threading
import time
from pathlib import Path
from typing import NamedTuple

from ltps.logs.base import EventSink
from ltps.logs.link_events import ProcessStalled

_WATCHDOG_INTERVAL_S = 0.025
_WINDOW_S = 0.1
_MIN_STALL_S = 0.02
_MIN_BUSY_S = 0.05
_SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


class _Clocks(NamedTuple):
    wall_s: float
    thread_cpu_s: float
    process_cpu_s: float
    run_delay_s: float
    paused_s: float


def _read_run_delay() -> float:
    """Return the seconds that this thread has waited for a CPU; 0 if the kernel does not say."""
    try:
        return int(_SCHEDULER_STATISTICS_PATH.read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


class StallDetector:
    """Emits ProcessStalled. Create and use it on the event loop's thread."""

    def __init__(self, events: EventSink) -> None:
        self._events = events
        self._lock = threading.Lock()
        self._last_tick = (time.monotonic(), time.process_time())
        self._paused_s = 0.0
        self._is_closed = False
        self._window_start = self._read_clocks()
        threading.Thread(target=self._run_watchdog, name="ltps-watchdog", daemon=True).start()

    def close(self) -> None:
        self._is_closed = True

    def record_iteration(self, input_time: float) -> None:
        """Call at the end of an iteration whose wait for input ended at `input_time`."""
        now = time.monotonic()
        handler_s = now - input_time
        if handler_s < _MIN_BUSY_S and now - self._window_start.wall_s < _WINDOW_S:
            return
        start, self._window_start = self._window_start, self._read_clocks()
        window = _Clocks(*(new - old for new, old in zip(self._window_start, start, strict=True)))
        stalled_s = max(window.run_delay_s, window.paused_s)
        # While other threads computed, this one may have waited for the GIL.
        other_cpu_s = window.process_cpu_s - window.thread_cpu_s
        own_s = handler_s - stalled_s
        busy_s = max(min(own_s, window.thread_cpu_s), own_s - other_cpu_s, 0.0)
        if stalled_s >= _MIN_STALL_S or busy_s >= _MIN_BUSY_S:
            self._events.emit(ProcessStalled(round(stalled_s * 1e3, 1), round(busy_s * 1e3, 1)))

    def _read_clocks(self) -> _Clocks:
        self._record_tick()
        return _Clocks(
            time.monotonic(),
            time.thread_time(),
            time.process_time(),
            _read_run_delay(),
            self._paused_s,
        )

    def _record_tick(self) -> None:
        """Count a long interval since the previous tick as a pause, less its CPU time."""
        with self._lock:
            previous, self._last_tick = self._last_tick, (time.monotonic(), time.process_time())
            idle_s = (self._last_tick[0] - previous[0]) - (self._last_tick[1] - previous[1])
            if idle_s > _WATCHDOG_INTERVAL_S + _MIN_STALL_S:
                self._paused_s += idle_s

    def _run_watchdog(self) -> None:
        while not self._is_closed:
            time.sleep(_WATCHDOG_INTERVAL_S)
            self._record_tick()
