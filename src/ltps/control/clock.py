"""The clock that all control-plane timeouts use."""

HEARTBEATS_PER_TIMEOUT = 15
"""At 20% loss, 15 consecutive heartbeats are lost with probability 3e-11."""


class ActiveClock:
    """Counts only the time during which this process was running.

    A process that was stopped or starved has not read its socket, so its peers' silence over that
    interval is not evidence of their failure.
    """

    def __init__(self, failure_timeout_s: float) -> None:
        self.failure_timeout_s = failure_timeout_s
        self.heartbeat_interval_s = failure_timeout_s / HEARTBEATS_PER_TIMEOUT
        self.tick_interval_s = min(self.heartbeat_interval_s, 0.2)
        """The period of heartbeats and timers, which a long failure timeout does not slow down."""
        self.now = 0.0
        self._monotonic: float | None = None

    def advance(self, monotonic: float) -> None:
        if self._monotonic is not None:
            self.now += min(max(monotonic - self._monotonic, 0), 3 * self.heartbeat_interval_s)
        self._monotonic = monotonic

    def has_elapsed(self, start: float, timeout_count: float = 1) -> bool:
        """Return whether `timeout_count` failure timeouts have passed since `start`."""
        return self.now - start > timeout_count * self.failure_timeout_s
