"""Evidence that a worker's own script kept it behind a step that waited for it."""

from array import array

MAX_WAIT_FRACTION = 0.05
"""Of its script time. A worker that waits for longer was not held back by its script alone."""
_MAX_SCRIPT_MS = 2**15 - 1


class ScriptTimes:
    """The script times of one worker in one generation, in two bytes per step."""

    def __init__(self) -> None:
        self._first_step = 0
        self._times_ms = array("h")
        """Negated if the worker waited before the step; 0 for a step that it did not log."""

    def add_step(self, step: int, script_ms: float, wait_ms: float) -> None:
        if not self._times_ms:
            self._first_step = step
        self._times_ms.extend([0] * (step - self._first_step - len(self._times_ms)))
        sign = -1 if wait_ms > MAX_WAIT_FRACTION * script_ms else 1
        self._times_ms.append(sign * round(min(max(script_ms, 0), _MAX_SCRIPT_MS)))

    def sum_uninterrupted_ms(self, first_step: int, last_step: int) -> int:
        """Return the script time of these steps, inclusive, since the worker's last wait."""
        start, stop = (max(step - self._first_step, 0) for step in (first_step, last_step + 1))
        total_ms = 0
        for time_ms in self._times_ms[start:stop]:
            total_ms = -time_ms if time_ms < 0 else total_ms + time_ms
        return total_ms
