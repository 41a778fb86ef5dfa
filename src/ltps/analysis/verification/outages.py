"""For how long a lost process, an unreachable peer or an absent leader can have delayed a step."""

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass

from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.control_events import LeaderRegained, NodeLost
from ltps.logs.link_events import PeerResponsive, PeerUnresponsive

DETECTION_TIMEOUT_COUNT = 3.5
"""In failure timeouts: the slowest detection, that of a large job's worker that cannot receive."""
NEW_CONTACT_TIMEOUT_COUNT = 1.5
"""In failure timeouts: a leader evicts only after a whole one in contact with the stores."""
MAX_RECENT_EVENT_COUNT = 16


@dataclass(slots=True)
class Outage:
    observer: ProcessLog
    peer: str
    datagram_count: int
    duration_ms: float | None = None
    """None if the peer never answered again."""


class OutageEvidence:
    """Durations come from one process's monotonic clock each."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._open_outages: dict[tuple[ProcessLog, str], Outage] = {}
        self._inactive_ms: dict[str, list[float | None]] = defaultdict(list)
        """By node name: that of each `node_lost`."""
        self._leader_absences: dict[tuple[int, int], list[tuple[ProcessLog, LeaderRegained]]] = {}
        """By generation and open step: each observer and its event."""
        self._recent_events: dict[ProcessLog, deque[Outage | LeaderRegained]] = defaultdict(
            lambda: deque(maxlen=MAX_RECENT_EVENT_COUNT)
        )
        """Those since the log's last step, in case its next step is its first in a generation."""

    def pop_recent_outages(
        self, log: ProcessLog, generation: int, step: int, is_first: bool
    ) -> tuple[Outage, ...]:
        """Call it for each step. A first step also gets the preceding absences of a leader."""
        events = self._recent_events.pop(log, ())
        for event in events if is_first else ():
            if isinstance(event, LeaderRegained):
                self._leader_absences.setdefault((generation, step), []).append((log, event))
        return tuple(event for event in events if isinstance(event, Outage))

    def begin_outage(self, log: ProcessLog, event: PeerUnresponsive) -> Outage:
        outage = self._open_outages[log, event.peer] = Outage(log, event.peer, event.datagram_count)
        self._recent_events[log].append(outage)
        return outage

    def add_event(self, log: ProcessLog, event: PeerResponsive | NodeLost | LeaderRegained) -> None:
        if isinstance(event, NodeLost):
            self._inactive_ms[event.name].append(event.inactive_ms)
        elif isinstance(event, PeerResponsive):
            if outage := self._open_outages.pop((log, event.peer), None):
                outage.duration_ms = event.duration_ms
        else:
            self._recent_events[log].append(event)
            if log.version:
                key = log.version[0], log.version[1] + 1
                self._leader_absences.setdefault(key, []).append((log, event))

    def was_lost(self, node: str) -> bool:
        return node in self._inactive_ms

    def get_timeout_ms(self, generation: int) -> float:
        return 1000 * self._history.get_settings(generation).cluster.failure_timeout_s

    def sum_leader_absences(self, generation: int, steps: Iterable[int]) -> float:
        """Return the longest time for which any process waited for a leader that could evict."""
        timeout_ms = self.get_timeout_ms(generation)
        totals_ms: dict[ProcessLog, float] = defaultdict(float)
        for step in steps:
            for log, event in self._leader_absences.get((generation, step), ()):
                totals_ms[log] += event.duration_ms
                if event.is_new_term or event.duration_ms > timeout_ms / 2:
                    totals_ms[log] += NEW_CONTACT_TIMEOUT_COUNT * timeout_ms
        return max(totals_ms.values(), default=0.0)

    def get_detection_ms(self, generation: int, node: str | None = None) -> float:
        """Return for how long a live leader left `node` in the job after its last activity."""
        default_ms = DETECTION_TIMEOUT_COUNT * self.get_timeout_ms(generation)
        times_ms = self._inactive_ms.get(node or "") or [None]
        return max(default_ms if time_ms is None else time_ms for time_ms in times_ms)

    def sum_outages(self, generation: int, outages: Iterable[Outage]) -> dict[str, float]:
        """Return, by peer, the longest total that any process measured."""
        totals_ms: dict[tuple[str, ProcessLog], float] = defaultdict(float)
        for outage in outages:
            duration_ms = outage.duration_ms or self.get_detection_ms(generation)
            totals_ms[outage.peer, outage.observer] += duration_ms
        ranked = sorted(totals_ms.items(), key=lambda item: item[1])
        return {peer: total_ms for (peer, _), total_ms in ranked}
