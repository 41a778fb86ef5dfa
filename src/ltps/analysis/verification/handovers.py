"""Evidence that the coordinator was unavailable while a placement change waited for it."""

import math
from dataclasses import dataclass

from ltps.analysis.verification.history import ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import PlacementChanged, ShardFrozen
from ltps.logs.exchange_events import PlacementAwaited
from ltps.logs.link_events import ProcessStalled

MESSAGE_DELIVERY_S = 1.0
"""The coordinator has to run for this long before and after a decision, to repeat lost messages."""


@dataclass
class _Decision:
    coordinator: ProcessLog
    first_step: int
    end_time: float
    """On the coordinator's monotonic clock."""
    paused_ms: float


class HandoverEvidence:
    """The placement changes of one generation."""

    def __init__(self) -> None:
        self._decisions: list[_Decision] = []
        self._pauses: dict[ProcessLog, tuple[float, float]] = {}
        """By coordinator: the end and the milliseconds of its latest series of pauses."""
        self._awaiting_steps: set[int] = set()
        self._frozen_steps: set[int] = set()
        """Releases up to 0.4 freeze a shard before the decision, which names no step."""

    def add_event(self, log: ProcessLog, event: Event) -> None:
        now = log.header.monotonic
        end_time, paused_ms = self._pauses.get(log, (-math.inf, 0.0))
        if isinstance(event, PlacementAwaited):
            self._awaiting_steps.add(
                log.version[1] if event.step < 0 and log.version else event.step
            )
        elif isinstance(event, ShardFrozen):
            self._frozen_steps.add(event.step)
        elif isinstance(event, PlacementChanged) and event.first_step is not None:
            paused_ms *= now - end_time < MESSAGE_DELIVERY_S
            self._decisions.append(
                _Decision(log, event.first_step, now + MESSAGE_DELIVERY_S, paused_ms)
            )
        elif isinstance(event, ProcessStalled):
            start_time = now - event.duration_ms / 1000
            paused_ms *= start_time - end_time < MESSAGE_DELIVERY_S
            self._pauses[log] = now, paused_ms + event.duration_ms
            for decision in self._decisions:
                if decision.coordinator is log and start_time < decision.end_time:
                    decision.paused_ms += event.duration_ms
                    decision.end_time += event.duration_ms / 1000

    def find_paused_ms(self, steps: range) -> float | None:
        """Return the leader's pauses around the change that `steps` awaited, or else None."""
        awaiting_steps = self._awaiting_steps | (set() if self._decisions else self._frozen_steps)
        if (step := min(awaiting_steps.intersection(steps), default=None)) is None:
            return None
        later = [(item.first_step, item.paused_ms) for item in self._decisions]
        return min((item for item in later if item[0] >= step), default=(step, 0.0))[1]
