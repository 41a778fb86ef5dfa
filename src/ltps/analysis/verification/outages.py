"""For how long a lost process, an unreachable peer or an absent leader can have delayed a step."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.control_events import (
    GenerationStarted,
    JobStarted,
    LeaderRegained,
    NodeLost,
    WorkerInactive,
)
from ltps.logs.link_events import PeerResponsive, PeerUnresponsive

DETECTION_TIMEOUT_COUNT = 3.5
"""In failure timeouts: the slowest detection, that of a large job's worker that cannot receive."""
NEW_CONTACT_TIMEOUT_COUNT = 1.5
"""In failure timeouts: a leader evicts only after a whole one in contact with the stores."""
MAX_RECENT_EVENT_COUNT = 16
MAX_ASSIGNMENT_DELAY_S = 1.0
"""From the end of a leader's absence to the start of the generation that it had delayed."""
MIN_LEADER_PAUSE_MS = 100
"""Bounds the memory for a coordinator that is often short of CPU time."""
OutageEvent = (
    PeerResponsive | NodeLost | LeaderRegained | WorkerInactive | JobStarted | GenerationStarted
)


@dataclass(slots=True)
class Outage:
    observer: ProcessLog
    peer: str
    datagram_count: int
    duration_ms: float | None = None
    """None if the peer never answered again."""


@dataclass
class _Term:
    """One leader's view. Times are of its monotonic clock."""

    start_time: float
    generations: set[int] = field(default_factory=set)
    """Those that it started."""
    unmeasured_losses: list[tuple[str, float]] = field(default_factory=list)
    """The node and the time of each `node_lost` without `inactive_ms`."""
    inactive_workers: dict[str, WorkerInactive] = field(default_factory=dict)
    """The latest event of each worker that this leader has not lost since."""


class OutageEvidence:
    """Durations come from one process's monotonic clock each."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._open_outages: dict[tuple[ProcessLog, str], Outage] = {}
        self._inactive_ms: dict[str, list[float | None]] = defaultdict(list)
        """By node name: that of each `node_lost`."""
        self._responsive_losses: set[str] = set()
        self._terms: dict[ProcessLog, list[_Term]] = defaultdict(list)
        self._leader_pauses: dict[ProcessLog, list[tuple[float, float]]] = defaultdict(list)
        """The end time and the milliseconds of each."""
        self._leader_absences: dict[tuple[int, int], list[tuple[ProcessLog, LeaderRegained]]] = {}
        """By generation and open step: each observer and its event."""
        self._recent_events: dict[ProcessLog, deque[Outage | LeaderRegained]] = {}
        """Those since the log's last step, in case its next step is its first in a generation."""
        self._last_absences: dict[ProcessLog, tuple[float, LeaderRegained]] = {}
        """With the time of their end."""

    def add_empty_start(self, log: ProcessLog, generation: int, step: int) -> None:
        """Steps have waited for a worker without data, while it had no leader to assign it."""
        end_time, event = self._last_absences.pop(log, (-math.inf, None))
        if event and log.header.monotonic - end_time < MAX_ASSIGNMENT_DELAY_S:
            self._leader_absences.setdefault((generation, step), []).append((log, event))

    def pop_recent_outages(
        self, log: ProcessLog, generation: int, step: int, is_first: bool
    ) -> tuple[Outage, ...]:
        """Call it for each step. A first step also gets the preceding absences of a leader."""
        if not (events := self._recent_events.pop(log, None)):
            return ()
        for event in events if is_first else ():
            if isinstance(event, LeaderRegained):
                self._leader_absences.setdefault((generation, step), []).append((log, event))
        return tuple(event for event in events if isinstance(event, Outage))

    def _add_recent_event(self, log: ProcessLog, event: Outage | LeaderRegained) -> None:
        self._recent_events.setdefault(log, deque(maxlen=MAX_RECENT_EVENT_COUNT)).append(event)

    def begin_outage(self, log: ProcessLog, event: PeerUnresponsive) -> Outage:
        outage = self._open_outages[log, event.peer] = Outage(log, event.peer, event.datagram_count)
        self._add_recent_event(log, outage)
        return outage

    def _get_term(self, log: ProcessLog) -> _Term:
        if not (terms := self._terms[log]):
            terms.append(_Term(-math.inf))
        return terms[-1]

    def add_leader_pause(self, log: ProcessLog, duration_ms: float) -> None:
        if duration_ms >= MIN_LEADER_PAUSE_MS:
            self._leader_pauses[log].append((log.header.monotonic, duration_ms))

    def add_event(self, log: ProcessLog, event: OutageEvent) -> None:
        if isinstance(event, NodeLost):
            self._inactive_ms[event.name].append(event.inactive_ms)
            self._get_term(log).inactive_workers.pop(event.name, None)
            if event.is_responsive:
                self._responsive_losses.add(event.name)
            if event.inactive_ms is None:
                self._get_term(log).unmeasured_losses.append((event.name, log.header.monotonic))
        elif isinstance(event, GenerationStarted):
            self._get_term(log).generations.add(event.generation)
        elif isinstance(event, JobStarted):
            self._terms[log].append(_Term(log.header.monotonic))
        elif isinstance(event, WorkerInactive):
            self._get_term(log).inactive_workers[event.name] = event
        elif isinstance(event, PeerResponsive):
            if outage := self._open_outages.pop((log, event.peer), None):
                outage.duration_ms = event.duration_ms
        else:
            self._add_recent_event(log, event)
            self._last_absences[log] = log.header.monotonic, event
            if log.version:
                key = log.version[0], log.version[1] + 1
                self._leader_absences.setdefault(key, []).append((log, event))

    def was_lost(self, node: str) -> bool:
        return node in self._inactive_ms

    def was_responsive(self, node: str) -> bool:
        """Return whether a leader evicted `node` although it had its heartbeats."""
        return node in self._responsive_losses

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

    def sum_earlier_inactivity(self, generation: int, node: str, steps: range) -> float:
        """Return the milliseconds that leaders measured in `steps` before they were replaced."""
        terms = (term for terms in self._terms.values() for term in terms)
        return sum(
            event.inactive_ms
            for term in terms
            if (event := term.inactive_workers.get(node))
            and event.generation == generation
            and event.step in steps
        )

    def estimate_leader_absence(self, generation: int, node: str) -> float | None:
        """Return the milliseconds that a leader's own pauses added to the detection of `node`.

        Releases up to 0.3.0 logged no `leader_regained`. The result is None if the leader had just
        taken over, since only clocks of different processes show how long that took.
        """
        timeout_s, result_ms = self.get_timeout_ms(generation) / 1000, 0.0
        for log, term in ((log, term) for log, terms in self._terms.items() for term in terms):
            for loss_time in (time for name, time in term.unmeasured_losses if name == node):
                start_time, paused_ms = loss_time - DETECTION_TIMEOUT_COUNT * timeout_s, 0.0
                for end_time, duration_ms in reversed(self._leader_pauses[log]):
                    if start_time <= end_time <= loss_time + timeout_s:
                        start_time -= duration_ms / 1000
                        paused_ms += duration_ms
                is_successor = term.start_time >= start_time and generation not in term.generations
                if is_successor and not paused_ms:
                    return None
                result_ms = max(result_ms, paused_ms)
        return result_ms

    def sum_outages(self, generation: int, outages: Iterable[Outage]) -> dict[str, float]:
        """Return, by peer, the longest total that any process measured."""
        totals_ms: dict[tuple[str, ProcessLog], float] = defaultdict(float)
        for outage in outages:
            duration_ms = outage.duration_ms or self.get_detection_ms(generation)
            totals_ms[outage.peer, outage.observer] += duration_ms
        ranked = sorted(totals_ms.items(), key=lambda item: item[1])
        return {peer: total_ms for (peer, _), total_ms in ranked}
