"""When a worker ended each phase of its steps."""

from collections import defaultdict
from typing import Literal

from ltps.logs.exchange_events import WorkerPhases

Phase = Literal["data", "rows", "first_tile", "last_tile", "start", "row_push"]


class PhaseLog:
    """A phase ends at the time of the node's next poll, which follows every input."""

    def __init__(self) -> None:
        self._ended_phases: list[tuple[int, Phase]] = []
        self._times: dict[int, dict[Phase, float]] = defaultdict(dict)
        """By step."""

    def end_phase(self, step: int, phase: Phase) -> None:
        self._ended_phases.append((step, phase))

    def assign_time(self, now: float) -> None:
        while self._ended_phases:
            step, phase = self._ended_phases.pop()
            self._times[step][phase] = now

    def take_phases(self, step: int, now: float) -> WorkerPhases:
        """Call this when the push of `step` ends."""
        self.assign_time(now)
        leads_ms = {key: round(1000 * (now - time), 1) for key, time in self._times[step].items()}
        for key in [key for key in self._times if key <= step]:
            del self._times[key]
        return WorkerPhases(round(now, 4), **leads_ms)
