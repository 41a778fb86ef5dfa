"""Measures a worker's speed, for coordinator/slow_workers.py."""

import statistics
import time
from collections import deque

import numpy as np

PROBE_INTERVAL_S = 1.0
_MIN_SAMPLE_COUNT, _SAMPLE_COUNT, _MAX_SAMPLE_COUNT = 6, 12, 256
_WINDOW_S = 2.0
_PROBE_WIDTH, _PROBE_PRODUCT_COUNT, _PROBE_SLEEP_S = 256, 20, 0.0005
"""A probe takes about 20 ms. On an overcommitted host, it waits for a CPU after each sleep."""


class DurationWindow:
    """The last 12 durations, or those of the last 2 s if they are more."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=_MAX_SAMPLE_COUNT)
        self._first_time: float | None = None

    def add_sample(self, duration_s: float, now: float) -> None:
        self._first_time = now if self._first_time is None else self._first_time
        samples = self._samples
        samples.append((now, duration_s))
        while len(samples) > _SAMPLE_COUNT and now - samples[0][0] > _WINDOW_S:
            samples.popleft()

    def compute_mean(self) -> float:
        """Omit the longest tenth, such as a warm-up or a validation. Return 0 at first."""
        samples = self._samples
        if len(samples) < _MIN_SAMPLE_COUNT or samples[-1][0] - (self._first_time or 0) < _WINDOW_S:
            return 0.0
        return statistics.fmean(sorted(item[1] for item in samples)[: -max(len(samples) // 10, 1)])


def measure_probe() -> float:
    """Return the seconds that a fixed computation takes."""
    matrix = np.ones((_PROBE_WIDTH, _PROBE_WIDTH), np.float32)
    start_time = time.perf_counter()
    for _ in range(_PROBE_PRODUCT_COUNT):
        matrix @ matrix
        time.sleep(_PROBE_SLEEP_S)
    return time.perf_counter() - start_time
