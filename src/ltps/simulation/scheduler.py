"""The simulated clock."""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any


class Scheduler:
    """Runs callbacks in order of time, and in order of submission at equal times."""

    def __init__(self) -> None:
        self.now = 0.0
        self._queue: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence_numbers = itertools.count()

    def call_later(self, delay_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        entry = (self.now + delay_s, next(self._sequence_numbers), callback, arguments)
        heapq.heappush(self._queue, entry)

    def run_until(self, is_done: Callable[[], bool], timeout_s: float) -> bool:
        """Advance the clock until `is_done()`, by at most `timeout_s`. Return `is_done()`."""
        stop_time = self.now + timeout_s
        while not is_done():
            if not self._queue or self._queue[0][0] > stop_time:
                self.now = stop_time
                return False
            self.now, _, callback, arguments = heapq.heappop(self._queue)
            callback(*arguments)
        return True


@dataclass
class HostClock:
    """The clocks of different hosts agree on neither the time nor the rate."""

    scheduler: Scheduler
    rate: float
    monotonic_offset_s: float
    wall_offset_s: float

    def get_monotonic_time(self) -> float:
        return self.scheduler.now * self.rate + self.monotonic_offset_s

    def get_wall_time(self) -> float:
        return self.scheduler.now * self.rate + self.wall_offset_s
