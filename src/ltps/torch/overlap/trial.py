"""Decides from step times whether a split pays: what it hides depends on the network."""

import statistics

TRIAL_PERIOD, PAIR_COUNT = 512, 16
"""Each period of steps begins with pairs of steps, of which one is split."""
_MIN_WIN_COUNT = 12
"""Noise alone reaches it in 4% of the trials."""


class SplitTrial:
    """The schedule depends only on the step, since a step shortens only if all workers split it."""

    def __init__(self) -> None:
        self.gain_s: float | None = None
        """The median by which the split steps of the latest finished trial were shorter."""
        self.is_beneficial = False
        self._durations: dict[int, float] = {}
        self._open_step: tuple[int, float] | None = None

    def should_split(self, step: int) -> bool:
        if step % TRIAL_PERIOD >= 2 * PAIR_COUNT:
            return self.is_beneficial
        return step.bit_count() % 2 == 0  # Unlike the parity, it follows no period of the script.

    def begin_step(self, step: int, now: float) -> None:
        """A step's duration extends to the next backward pass, to include the wait for rows."""
        if self._open_step and self._open_step[0] == step - 1:
            self._durations[step - 1] = now - self._open_step[1]
        self._open_step = (step, now) if step % TRIAL_PERIOD < 2 * PAIR_COUNT else None
        if self._durations and not self._open_step:
            durations, self._durations = self._durations, {}
            gains = [
                durations[index ^ 1] - duration
                for index, duration in durations.items()
                if self.should_split(index) and index ^ 1 in durations
            ]
            self.is_beneficial = sum(gain > 0 for gain in gains) >= _MIN_WIN_COUNT
            self.gain_s = statistics.median(gains) if gains else None

    def omit_step(self) -> None:
        """The current step could not be split."""
        self._open_step = None
