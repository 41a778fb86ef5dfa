"""The timer after which a step closes without its slow senders."""

import math
import statistics
from collections import deque

from ltps.config.schema import JobConfig

DEADLINE_FRACTION = 0.7
"""The rest of the deadline is left for retransmission, the next hop and the pull."""
MAX_DEADLINE_FRACTION = 0.85
"""Up to this, the timeout lies halfway between an undisturbed step and the deadline."""
WARM_UP_STEP_COUNT = 20
WARM_UP_MEDIAN_FACTOR = 3
MIN_AUTOMATIC_TIMEOUT_S = 0.25


class StepTimer:
    def __init__(self, config: JobConfig, has_moved: bool = False) -> None:
        """`has_moved`: the hop takes over from another one, so its senders are in step already."""
        deadline_ms = config.sync.step_deadline_ms
        self.timeout_s = DEADLINE_FRACTION * deadline_ms / 1000 if deadline_ms else math.inf
        self.expiry_time = math.inf
        self._first_step_timeout_s = max(self.timeout_s, config.cluster.failure_timeout_s)
        self._has_moved = has_moved
        if has_moved:  # The first message follows the computation, which has used the other half.
            self._first_step_timeout_s = self.timeout_s / 2
        self._close_time: float | None = None
        self._has_message = False
        self._deadline_s = (deadline_ms or 0) / 1000
        self.step_s = math.inf
        """The shorter of the last two intervals between closes."""
        self._last_interval_s = math.inf
        self._intervals_s: deque[float] = deque(maxlen=WARM_UP_STEP_COUNT)

    def record_first_version(self, now: float) -> None:
        """Start a moved hop's timer, since its first message can follow a relay's whole timeout."""
        if self._has_moved and self._close_time is None:
            self.expiry_time = min(self.expiry_time, now + self.timeout_s)

    def record_message(self, now: float) -> None:
        """Start the first step's timer, which is longer because workers start unevenly.

        Restart that of a step whose workers have all waited, usually for another shard.
        """
        if self._close_time is None:
            self.expiry_time = min(self.expiry_time, now + self._first_step_timeout_s)
        elif not self._has_message and now > self._close_time + max(
            self._deadline_s, self.timeout_s
        ):
            self.expiry_time = now + max(self.timeout_s - self.step_s, 0)
        self._has_message = True

    def postpone_expiry(self, now: float, timeout_fraction: float) -> None:
        if self._close_time is not None:
            self.expiry_time = max(self.expiry_time, now + timeout_fraction * self.timeout_s)

    def record_close(self, now: float, is_undisturbed: bool) -> float | None:
        """Restart the timer. Return the milliseconds since the previous close, if there is one."""
        interval_s = None if self._close_time is None else now - self._close_time
        if interval_s is not None and self._deadline_s and is_undisturbed:
            self._intervals_s.append(interval_s)
            fraction = (min(self._intervals_s) / self._deadline_s + 1) / 2
            fraction = min(max(fraction, DEADLINE_FRACTION), MAX_DEADLINE_FRACTION)
            self.timeout_s = fraction * self._deadline_s
        elif interval_s is not None and self.timeout_s == math.inf:
            self._intervals_s.append(interval_s)
            if len(self._intervals_s) == WARM_UP_STEP_COUNT:
                median_s = statistics.median(self._intervals_s)
                self.timeout_s = max(WARM_UP_MEDIAN_FACTOR * median_s, MIN_AUTOMATIC_TIMEOUT_S)
        if interval_s is not None:
            self.step_s, self._last_interval_s = min(interval_s, self._last_interval_s), interval_s
        self._close_time, self._has_message = now, False
        self.expiry_time = now + self.timeout_s
        return None if interval_s is None else round(interval_s * 1000, 3)
