"""The clock that all control-plane timeouts use."""

from ltps.config.schema import ClusterSection, JobConfig
from ltps.link.interfaces import Role

HEARTBEATS_PER_TIMEOUT = 15
_PROCESSES_PER_IDLE_TICK = 100


def get_pre_stall_timeout(config: JobConfig) -> float:
    """Return the longest wait, in seconds, that ends before a stall ends the job."""
    stall_timeout_s = config.cluster.stall_timeout_s
    return stall_timeout_s - min(2 * config.cluster.failure_timeout_s, stall_timeout_s / 2)


def get_hang_timeout(config: JobConfig) -> float:
    """Return the seconds after which a hung script is restarted."""
    return min(config.data.max_partition_absence_s, get_pre_stall_timeout(config))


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
        idle_tick_count = cluster.worker_count // _PROCESSES_PER_IDLE_TICK
        self._idle_tick_count = min(idle_tick_count, HEARTBEATS_PER_TIMEOUT * 2 // 3)

    def get_idle_tick_count(self, role: Role) -> int:
        """Return the ticks that a process skips after an answered heartbeat."""
        if role == "server":
            return 0
        return max(2, self._idle_tick_count) if role == "worker" else self._idle_tick_count

    def get_heartbeat_period(self, role: Role) -> float:
        return (1 + self.get_idle_tick_count(role)) * self.tick_interval_s

    def advance(self, monotonic: float) -> None:
        if self._monotonic is not None:
            self.now += min(max(monotonic - self._monotonic, 0), 3 * self._max_tick_interval_s)
        self._monotonic = monotonic

    def has_elapsed(self, start: float, timeout_count: float = 1) -> bool:
        """Return whether `timeout_count` failure timeouts have passed since `start`."""
        return self.now - start > timeout_count * self.failure_timeout_s
