"""What repeated rollbacks imply: a shorter checkpoint interval, and a stall if that fails."""

import math
from collections import deque

from ltps.config.schema import JobConfig
from ltps.control.clock import ActiveClock

_CHECKPOINTS_PER_GENERATION = 8
"""With this many, a rollback repeats about a sixteenth of a generation's steps."""
_MAX_REWIND_REPEAT_COUNT = 3
"""After so many rewinds to one step, the job rolls back, so that a stall is detected."""


class RollbackHistory:
    def __init__(self, config: JobConfig, clock: ActiveClock) -> None:
        self._config = config
        self._clock = clock
        self._start_time = clock.now
        self._lifetime_s = math.inf
        """Of the previous generation; infinite until the job has rolled back twice."""
        self._restored_step: int | None = None
        self._repeat_count = 0
        """The number of consecutive rollbacks to `_restored_step`."""
        self._first_restore_time = clock.now
        self._rewound_steps: deque[int] = deque(maxlen=_MAX_REWIND_REPEAT_COUNT)

    def record_rewind(self, step: int) -> None:
        self._rewound_steps.append(step)

    def get_min_rewind_step(self) -> int:
        steps = self._rewound_steps
        return steps[0] + 1 if steps and steps.count(steps[0]) == steps.maxlen else 0

    def record_rollback(self, step: int, unsaved_generation_count: int) -> None:
        """`unsaved_generation_count` also covers the generations of earlier leaders."""
        now = self._clock.now
        if self._restored_step is not None or unsaved_generation_count > 1:
            self._lifetime_s = now - self._start_time
        if step != self._restored_step:
            self._restored_step, self._repeat_count, self._first_restore_time = step, 0, now
        self._repeat_count += 1
        self._start_time = now

    def get_checkpoint_interval(self) -> float:
        """Return an interval that grows back to the configured one while no rollback occurs."""
        lifetime_s = max(self._lifetime_s, self._clock.now - self._start_time)
        return min(self._config.checkpoint.interval_s, lifetime_s / _CHECKPOINTS_PER_GENERATION)

    def describe_stall(self) -> str | None:
        """Return a reason if rollbacks have discarded every step of a whole stall timeout."""
        duration_s = self._start_time - self._first_restore_time
        # The interval shrinks at the second rollback, so only a third shows that this is in vain.
        if self._repeat_count < 3 or duration_s <= self._config.cluster.stall_timeout_s:
            return None
        return f"the job rolled back to step {self._restored_step} {self._repeat_count} times"
