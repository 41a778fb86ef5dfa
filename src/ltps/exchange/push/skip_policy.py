"""When a worker that lags behind the shards skips steps, instead of catching up.

Skipping after one slow step would drop the batches that resemble it, such as the rest of a file of
long routes. So a worker skips only what it cannot deliver in time, or if it is slow for good.
"""

from ltps.config.schema import JobConfig
from ltps.exchange.push.step_timer import get_min_timeout

SLOW_STEP_COUNT = 16
"""A worker is slow once its late steps outnumber its recent other steps by this many."""


class SkipPolicy:
    def __init__(self, config: JobConfig) -> None:
        self._timeout_s = get_min_timeout(config)
        self._staleness_bound = config.sync.staleness_bound
        self._slow_count = 0
        self._computed_version = -1
        """The shards' version when the script last began to wait."""

    def record_push(self, is_late: bool, own_time_s: float) -> None:
        """A step that fits the step timeout cannot make the job miss its deadline."""
        change = 1 if is_late and own_time_s > self._timeout_s else -1
        self._slow_count = min(max(self._slow_count + change, 0), 2 * SLOW_STEP_COUNT)

    def record_wait(self, version: int) -> None:
        self._computed_version = version

    def should_skip(self, step: int, version: int) -> bool:
        """Return whether a worker whose next step is `step` continues with step `version`."""
        return version > step and (
            version > step + self._staleness_bound
            # The network has delayed it, not its script. Its own late push can release one step.
            or version > self._computed_version + 1
            or self._slow_count >= SLOW_STEP_COUNT
        )
