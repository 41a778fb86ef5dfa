"""The clock that all control-plane timeouts use."""

from ltps.config.schema import ClusterSection

HEARTBEATS_PER_TIMEOUT = 15
"""At 20% loss, 15 consecutive heartbeats are lost with probability 3e-11."""
WORKER_IDLE_TICK_COUNT = 2
"""Ticks that a worker skips after an answered heartbeat, since workers are most of the load."""


class ActiveClock:
    """Counts only the time during which this process was running.

    A process that was stopped or starved has not read its socket, so its peers' silence over that
    interval is not evidence of their failure.
    """

    def __init__(self, cluster: ClusterSection) -> None:
        self.failure_timeout_s = cluster.failure_timeout_s
        self._max_tick_interval_s = cluster.failure_timeout_s / HEARTBEATS_PER_TIMEOUT
        preferred_s = max(0.2, (cluster.worker_count + cluster.shard_count) / 500)
        self.tick_interval_s = min(preferred_s, self._max_tick_interval_s)
        """The period of heartbeats and timers. A long failure timeout slows only large clusters."""
        self.now = 0.0
        self._monotonic: float | None = None

    def advance(self, monotonic: float) -> None:
        if self._monotonic is not None:
            self.now += min(max(monotonic - self._monotonic, 0), 3 * self._max_tick_interval_s)
        self._monotonic = monotonic

    def has_elapsed(self, start: float, timeout_count: float = 1) -> bool:
        """Return whether `timeout_count` failure timeouts have passed since `start`."""
        return self.now - start > timeout_count * self.failure_timeout_s
