"""Evidence that the coordinator was unavailable while a placement change waited for it."""

import math
from dataclasses import dataclass

from ltps.analysis.verification.history import ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import (
    HandoverCancelled,
    HandoverStarted,
    PlacementChanged,
    ShardFrozen,
)
from ltps.logs.exchange_events import PlacementAwaited
from ltps.logs.link_events import ProcessStalled

PLACEMENT_DELIVERY_S = 1.0
"""After its decision, the coordinator has to run for this long to repeat lost messages."""


@dataclass
class _Handover:
    coordinator: ProcessLog
    subject: tuple[int, str] | int
    """A shard and its server, or the epoch of a placement that has to reach every process."""
    end_time: float = math.inf
    """On the coordinator's monotonic clock."""
    paused_ms: float = 0.0


class HandoverEvidence:
    """The handovers of one generation."""

    def __init__(self) -> None:
        self._handovers: list[_Handover] = []
        self._waits: list[tuple[int, tuple[int, str] | int]] = []
        """The steps at which a process waited for a subject."""

    def add_event(self, log: ProcessLog, event: Event) -> None:
        now = log.header.monotonic
        if isinstance(event, HandoverStarted):
            self._handovers.append(_Handover(log, (event.shard, event.source)))
        elif isinstance(event, PlacementChanged):
            self._handovers.append(_Handover(log, event.epoch, now + PLACEMENT_DELIVERY_S))
        elif isinstance(event, ShardFrozen):
            self._waits.append((event.step, (event.shard, log.node)))
        elif isinstance(event, PlacementAwaited) and log.version:
            self._waits.append((log.version[1], event.epoch))
        for handover in (item for item in self._handovers if item.coordinator is log):
            if isinstance(event, ProcessStalled):
                if now - event.duration_ms / 1000 < handover.end_time:
                    handover.paused_ms += event.duration_ms
                    handover.end_time += event.duration_ms / 1000
            elif isinstance(handover.subject, tuple) and _is_decided(*handover.subject, event):
                handover.end_time = min(handover.end_time, now + PLACEMENT_DELIVERY_S)

    def find_paused_ms(self, steps: range) -> float | None:
        """Return the leader's pauses during the waits of `steps`; None if no process waited."""
        subjects = {subject for step, subject in self._waits if step in steps}
        times = [item.paused_ms for item in self._handovers if item.subject in subjects]
        return max(times, default=0.0) if subjects else None


def _is_decided(shard: int, source: str, event: Event) -> bool:
    if isinstance(event, PlacementChanged):
        return f"server:{event.shard_servers[shard]}" != source
    return isinstance(event, HandoverCancelled) and event.shard == shard
