"""Measures a worker's speed, for coordinator/slow_workers.py."""

import statistics
import time
from collections import deque

import numpy as np

PROBE_INTERVAL_S = 1.0
_MIN_SAMPLE_COUNT, _MAX_SAMPLE_COUNT = 5, 256
_WINDOW_S = 2.0
_PROBE_WIDTH, _PROBE_PRODUCT_COUNT = 256, 40
"""A probe takes about 20 ms, which spans several of a scheduler's time slices."""


class DurationWindow:
    """The durations of the last 5 samples, or of the last 2 s if those are more."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=_MAX_SAMPLE_COUNT)
        self._is_full = False

    def add_sample(self, duration_s: float, now: float) -> None:
        samples = self._samples
        samples.append((now, duration_s))
        while len(samples) > _MIN_SAMPLE_COUNT and now - samples[0][0] > _WINDOW_S:
            samples.popleft()
            self._is_full = True
        self._is_full |= len(samples) == _MAX_SAMPLE_COUNT

    def compute_median(self) -> float:
        """Return 0 until the first sample, which includes a warm-up, has left the window."""
        return statistics.median(item[1] for item in self._samples) if self._is_full else 0.0


def measure_probe() -> float:
    """Return the seconds that a fixed computation takes."""
    matrix = np.ones((_PROBE_WIDTH, _PROBE_WIDTH), np.float32)
    start_time = time.perf_counter()
    for _ in range(_PROBE_PRODUCT_COUNT):
        matrix @ matrix
    return time.perf_counter() - start_time
