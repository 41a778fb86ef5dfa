"""Separates the user's time from that of ltps, so that only the former explains a slow step."""

import contextlib
import time
from collections.abc import Iterator


class ScriptClock:
    """Runs while the script's thread is outside the calls of ltps, from the first call's end on."""

    def __init__(self) -> None:
        self.forward_pass_count = 0
        """Of all modules. It shows that a script which pushes no step is not hung."""
        self._elapsed_s = 0.0
        self._resume_time: float | None = None
        self._pause_depth = 0

    @contextlib.contextmanager
    def exclude_time(self) -> Iterator[None]:
        """Stop the clock for a call of ltps. Reentrant."""
        if not self._pause_depth and self._resume_time is not None:
            self._elapsed_s += time.monotonic() - self._resume_time
        self._pause_depth += 1
        try:
            yield
        finally:
            self._pause_depth -= 1
            self._resume_time = time.monotonic()

    def pop_elapsed_time(self) -> float:
        """Return the seconds since the previous call. Call it inside `exclude_time`."""
        elapsed_s, self._elapsed_s = self._elapsed_s, 0.0
        return elapsed_s
