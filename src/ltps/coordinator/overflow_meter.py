"""Measures the time for which the coordinator's socket buffer delayed or dropped its input."""

import math

from ltps.control.clock import ActiveClock
from ltps.link.interfaces import Network


class OverflowMeter:
    def __init__(self, network: Network, clock: ActiveClock) -> None:
        self.is_overloaded = False
        """Whether the last measurement found a backlog, or most of the input dropped."""
        self.overload_time = -math.inf
        """When that last was the case."""
        self._network = network
        self._clock = clock
        self._time = clock.now
        self._counts = network.get_receive_counts()

    def measure_overflow_time(self) -> float:
        """Return the time since the previous call, multiplied by the dropped fraction.

        With a backlog, return all of that time.
        """
        (old_received, old_dropped), self._counts = self._counts, self._network.get_receive_counts()
        elapsed_s, self._time = self._clock.now - self._time, self._clock.now
        received_count = self._counts[0] - old_received
        dropped_count = max(self._counts[1] - old_dropped, 0)  # The kernel's counter can wrap.
        has_backlog = self._network.has_input_backlog()
        self.is_overloaded = has_backlog or dropped_count > received_count
        if self.is_overloaded:
            self.overload_time = self._time
        if has_backlog:
            return elapsed_s
        return elapsed_s * dropped_count / max(received_count + dropped_count, 1)
