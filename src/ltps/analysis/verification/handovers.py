"""Evidence that the coordinator was unavailable while a frozen shard waited for it."""

import math
from dataclasses import dataclass

from ltps.analysis.verification.history import ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import (
    HandoverCancelled,
    HandoverStarted,
    JobStarted,
    PlacementChanged,
    ShardFrozen,
)
from ltps.logs.link_events import ProcessStalled

PLACEMENT_DELIVERY_S = 1.0
"""After its decision, the coordinator is still needed to repeat lost messages."""


@dataclass
class _Handover:
    coordinator: ProcessLog
    shard: int
    source: str
    end_time: float = math.inf
    """On the coordinator's monotonic clock."""
    paused_ms: float = 0.0

    def get_unavailable_ms(self) -> float:
        has_exited = self.coordinator.header.monotonic < self.end_time
        return math.inf if has_exited and not self.coordinator.has_outcome else self.paused_ms


class HandoverEvidence:
    """The handovers of one generation."""

    def __init__(self) -> None:
        self._handovers: list[_Handover] = []
        self._freezes: list[tuple[int, int, str]] = []
        """The step, the shard and its server."""

    def add_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, HandoverStarted):
            self._handovers.append(_Handover(log, event.shard, event.source))
        elif isinstance(event, ShardFrozen):
            self._freezes.append((event.step, event.shard, log.node))
        now = log.header.monotonic
        for handover in (item for item in self._handovers if item.coordinator is log):
            if isinstance(event, ProcessStalled):
                if now - event.duration_ms / 1000 < handover.end_time:
                    handover.paused_ms += event.duration_ms
            elif isinstance(event, JobStarted):  # It lost its leadership, and was elected again.
                if now < handover.end_time:
                    handover.paused_ms = math.inf
            elif (isinstance(event, HandoverCancelled) and event.shard == handover.shard) or (
                isinstance(event, PlacementChanged)
                and f"server:{event.shard_servers[handover.shard]}" != handover.source
            ):
                handover.end_time = min(handover.end_time, now + PLACEMENT_DELIVERY_S)

    def find_unavailable_ms(self, steps: range) -> float | None:
        """Return for how long a shard that froze in `steps` lacked it; None if no shard froze."""
        frozen = {(shard, node) for step, shard, node in self._freezes if step in steps}
        times = [h.get_unavailable_ms() for h in self._handovers if (h.shard, h.source) in frozen]
        return max(times, default=None)
