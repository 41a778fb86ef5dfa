"""Spreads a pipelined worker's waits for parameters evenly over its steps.

If the round trip takes longer than a computation, two consecutive steps share the excess, and
nothing keeps one of them from taking all of it. Short and long steps then alternate: the long
ones miss the deadline, and two steps' traffic queues on the links (journal/step-latency.md).
"""

import math
import statistics
from collections import deque

WAIT_FRACTION = 0.6
"""Of the recent mean wait. It is below 1, so the delay vanishes within a few steps of its cause."""
MAX_COMPUTE_FRACTION = 0.5
"""Bounds the delay after a stall."""


class StartPacer:
    def __init__(self, max_step_s: float) -> None:
        self._max_step_s = max_step_s
        self.earliest_start_time = -math.inf
        self._start_time = self._start_wait_s = 0.0
        self._push_time: float | None = None
        self._recent_waits_s = deque([0.0, 0.0], maxlen=2)

    def record_start(self, now: float, wait_s: float) -> None:
        """`wait_s` is how long the script has been blocked since its previous push."""
        self._start_time, self._start_wait_s = now, wait_s
        if self._push_time is not None:
            self._recent_waits_s.append(now - self._push_time)

    def record_push(self, now: float, wait_s: float) -> None:
        compute_s = now - self._start_time - (wait_s - self._start_wait_s)
        if self._push_time is None:
            # Workers start unevenly, and the third step waits for the last one's first gradient.
            delay_s = (self._max_step_s - compute_s) / 2
        else:
            delay_s = WAIT_FRACTION * statistics.fmean(self._recent_waits_s)
        self._push_time = now
        self.earliest_start_time = now + min(delay_s, MAX_COMPUTE_FRACTION * compute_s)
