"""Evidence that an assumption of the deadline promise did not hold at some step.

The promise assumes live servers, at most 10% loss, enough bandwidth, and slow or absent workers
within the loss limit. Evidence is indexed by generation and step, never by wall-clock time. A
receiver's own explanation of a delay is not sufficient.
"""

import math
import statistics
from collections import defaultdict, deque
from dataclasses import dataclass, field

from ltps.analysis.verification.history import History, ProcessLog, format_names
from ltps.events.base import Event
from ltps.events.data_plane import AccountClosed, StepClosed, StepDelayed, WorkerStep
from ltps.events.transport import PeerUnresponsive, ProcessStalled, TransportCounters

PROMISED_LOSS_FRACTION = 0.1
MIN_LOG_LIKELIHOOD_RATIO = 14.0
"""By the Chernoff bound, 10% independent loss reaches this with probability below 1e-6."""
LINK_WINDOW_DECAY = 0.98
MAX_RTT_DEADLINE_FRACTION = 0.125
"""A step that repairs loss on two hops needs about eight round trips."""
MAX_RATE_LIMITED_FRACTION = 0.8
MAX_COMPUTE_DEADLINE_FRACTION = 0.9
MAX_WORKER_WEIGHT = 2
MAX_CAUSE_DISTANCE = 4
"""Steps between a cause and its miss: pipelining lets a process run ahead of its peers."""


@dataclass(slots=True)
class _StepEvidence:
    lost_count: int = 0
    sent_count: int = 0
    slow_workers: int = 0
    """A bit mask of worker indices."""
    unresponsive_workers: int = 0
    awaited_workers: int = 0
    """The absent senders that `step_delayed` events name."""
    server_stall: tuple[float, str] = (0.0, "")
    network_fault: str | None = None


@dataclass
class _Participation:
    """One process's part in one generation."""

    spans: list[list[int]] = field(default_factory=list)
    """Inclusive step ranges; a gap in the log starts a new one."""
    missing_event_count: int = -1
    has_closed_account: bool = False
    stalled_ms: float = 0.0
    unhealthy_step: float = -math.inf
    compute_times_ms: deque[float] = field(default_factory=lambda: deque(maxlen=9))
    link_counts: dict[tuple[int, str], tuple[float, float]] = field(default_factory=dict)
    counters_step: int = 0


def exceeds_promised_loss(lost_count: float, sent_count: float) -> bool:
    """Return whether the counts are significantly above PROMISED_LOSS_FRACTION."""
    if lost_count <= PROMISED_LOSS_FRACTION * sent_count or sent_count <= 0:
        return False
    ratio = lost_count * math.log(lost_count / sent_count / PROMISED_LOSS_FRACTION)
    if (received := sent_count - lost_count) > 0:
        ratio += received * math.log(received / sent_count / (1 - PROMISED_LOSS_FRACTION))
    return ratio > MIN_LOG_LIKELIHOOD_RATIO


class AssumptionEvidence:
    def __init__(self, history: History) -> None:
        self._history = history
        self._steps: dict[int, dict[int, _StepEvidence]] = defaultdict(
            lambda: defaultdict(_StepEvidence)
        )
        self._participations: dict[int, dict[ProcessLog, _Participation]] = defaultdict(
            lambda: defaultdict(_Participation)
        )
        self._counters: dict[ProcessLog, tuple[float, TransportCounters]] = {}

    def _add_step(self, log: ProcessLog, generation: int, step: int) -> _Participation:
        participation = self._participations[generation][log]
        if participation.missing_event_count != log.missing_event_count:
            participation.missing_event_count = log.missing_event_count
            participation.spans.append([step, step])
            participation.counters_step = step
        elif step > participation.spans[-1][1]:
            participation.spans[-1][1] = step
            participation.stalled_ms = 0.0
        return participation

    def add_worker_step(self, log: ProcessLog, event: WorkerStep, deadline_ms: float) -> bool:
        """Return whether the worker was healthy: it used at most half of its usual slack."""
        participation = self._participations[event.generation][log]
        stalled_ms, first_step = participation.stalled_ms, event.step
        if participation.missing_event_count == log.missing_event_count:
            first_step = participation.spans[-1][1] + 1
        self._add_step(log, event.generation, event.step)
        is_healthy = False
        if event.interval_ms is not None:
            compute_ms = event.interval_ms - event.wait_ms
            participation.compute_times_ms.append(compute_ms)
            usual_ms = statistics.median_low(participation.compute_times_ms)
            limit_ms = min(
                MAX_COMPUTE_DEADLINE_FRACTION * deadline_ms, (usual_ms + deadline_ms) / 2
            )
            is_healthy = max(compute_ms, usual_ms + stalled_ms) <= limit_ms
        if not is_healthy:
            participation.unhealthy_step = event.step
        # The steps from first_step to event.step - 1 were skipped. That is no evidence if the
        # worker only waited for the network.
        if participation.unhealthy_step >= first_step - MAX_CAUSE_DISTANCE:
            for step in range(first_step, event.step + (not is_healthy)):
                self._steps[event.generation][step].slow_workers |= _get_bit(log.node)
        return is_healthy

    def add_closed_step(self, log: ProcessLog, event: StepClosed) -> None:
        link_counts = self._add_step(log, event.generation, event.step).link_counts
        evidence = self._steps[event.generation][event.step]
        for site in event.sites:
            sent_count = site.expected - site.absent
            evidence.lost_count += site.lost
            evidence.sent_count += sent_count
            lost, sent = link_counts.get((event.shard, site.site), (0, 0))
            window = (lost * LINK_WINDOW_DECAY + site.lost, sent * LINK_WINDOW_DECAY + sent_count)
            link_counts[event.shard, site.site] = window
            if site.lost <= PROMISED_LOSS_FRACTION * sent_count or evidence.network_fault:
                continue
            for lost, sent in (window, (site.lost, sent_count)):
                if exceeds_promised_loss(lost, sent):
                    evidence.network_fault = (
                        f"loss above 10%: {lost / sent:.0%} from site:{site.site} to {log.node}"
                    )

    def add_other_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, TransportCounters):
            self._add_counters(log, event)
        elif isinstance(event, StepDelayed) and event.cause == "absent_senders":
            for name in event.absent_senders:
                if name.startswith("worker"):
                    self._steps[event.generation][event.step].awaited_workers |= _get_bit(name)
        if log.version is None or log not in self._participations[log.version[0]]:
            return
        generation, step = log.version
        participation = self._participations[generation][log]
        if isinstance(event, AccountClosed) and event.shard is None:
            participation.has_closed_account = True
        elif isinstance(event, ProcessStalled):
            participation.stalled_ms += event.duration_ms
            if log.node.startswith("server"):
                evidence = self._steps[generation][step + 1]
                stall = (participation.stalled_ms, log.node)
                evidence.server_stall = max(evidence.server_stall, stall)
        elif isinstance(event, PeerUnresponsive) and event.peer.startswith(("server", "worker")):
            evidence = self._steps[generation][step + 1]
            if event.peer.startswith("worker"):
                evidence.unresponsive_workers |= _get_bit(event.peer)
            else:
                evidence.network_fault = f"outage: {event.peer} did not answer {log.node}"

    def _add_counters(self, log: ProcessLog, counters: TransportCounters) -> None:
        previous = self._counters.get(log)
        self._counters[log] = (log.header.monotonic, counters)
        if previous is None or log.version is None:
            return
        generation, last_step = log.version
        if (participation := self._participations[generation].get(log)) is None:
            return
        first_step, participation.counters_step = participation.counters_step, last_step
        deadline_ms = self._history.get_settings(generation).sync.step_deadline_ms or math.inf
        if fault := _find_path_fault(log, *previous, counters, deadline_ms):
            for step in range(first_step, last_step + 1):
                evidence = self._steps[generation][step]
                evidence.network_fault = evidence.network_fault or fault

    def find_cause(self, generation: int, step: int, excess_ms: float) -> str | None:
        """Return "KIND: details" if an assumption failed near a miss by `excess_ms`, else None."""
        steps = self._steps[generation]
        offsets = sorted(range(-MAX_CAUSE_DISTANCE, MAX_CAUSE_DISTANCE), key=abs)
        window = [steps[step + offset] for offset in offsets if step + offset in steps]
        if sum(evidence.server_stall[0] for evidence in window) >= excess_ms:
            duration_ms, server = max(evidence.server_stall for evidence in window)
            return f"paused server: {server} did not run for {duration_ms:.0f} ms"
        if cause := self._find_impaired_nodes(generation, step, window):
            return cause
        for evidence in window:
            if evidence.network_fault:
                return evidence.network_fault
        lost_count = sum(evidence.lost_count for evidence in window)
        sent_count = sum(evidence.sent_count for evidence in window)
        if exceeds_promised_loss(lost_count, sent_count):
            return f"loss above 10%: {lost_count / sent_count:.0%} over all links"
        return None

    def _find_impaired_nodes(
        self, generation: int, step: int, window: list[_StepEvidence]
    ) -> str | None:
        present_nodes, finished_nodes = set(), set()
        # A generation's first step and a worker's last step wait for every worker.
        needs_all_workers = step - self._history.get_first_step(generation) <= MAX_CAUSE_DISTANCE
        participations = self._participations[generation]
        for log, participation in participations.items():
            last_step = participation.spans[-1][1]
            if log.node.startswith("server"):
                has_left = log.has_end_of(generation)
            else:
                has_left = participation.has_closed_account
                needs_all_workers |= has_left and 0 <= step - last_step <= MAX_CAUSE_DISTANCE
            if step > last_step and has_left:
                finished_nodes.add(log.node)
            elif (step < last_step or has_left) and any(
                first <= step <= last for first, last in participation.spans
            ):
                present_nodes.add(log.node)
        sites = {log.node: log.header.site for log in participations}
        absent_nodes = sites.keys() - present_nodes - finished_nodes
        logs = self._history.logs.values()
        nodes_with_gaps = {log.node for log in logs if log.missing_event_count and log.generations}
        if unknown_nodes := nodes_with_gaps - present_nodes - finished_nodes:
            return f"not checkable: the logs of {format_names(list(unknown_nodes))} lack this step"
        if servers := [node for node in absent_nodes if node.startswith("server")]:
            return f"lost server: the log of {format_names(servers)} ends"

        slow_workers = impaired_workers = awaited_workers = 0
        for evidence in window:
            slow_workers |= evidence.slow_workers
            impaired_workers |= evidence.slow_workers | evidence.unresponsive_workers
            awaited_workers |= evidence.awaited_workers
        site_workers = defaultdict(list)
        for node in sorted(present_nodes | absent_nodes):
            if node.startswith("worker"):
                site_workers[sites[node]].append(node)
        limit = 0 if needs_all_workers else self._history.get_settings(generation).sync.loss_limit
        for site, workers in site_workers.items():
            impaired = [w for w in workers if w in absent_nodes or impaired_workers & _get_bit(w)]
            # The limit counts chunks, so a worker that delayed a step may weigh more than others.
            weight = sum(
                MAX_WORKER_WEIGHT if awaited_workers & _get_bit(w) else 1 for w in impaired
            )
            if weight > limit * len(workers) or impaired == workers:
                if not any(w in absent_nodes or slow_workers & _get_bit(w) for w in impaired):
                    return f"outage: {format_names(impaired)} in site {site} did not answer"
                return (
                    f"slow, starting or absent workers: {format_names(impaired)} "
                    f"({len(impaired)} of {len(workers)} in site {site})"
                )
        return None


def _get_bit(node: str) -> int:
    """Return the bit of "worker:N" in a mask of worker indices."""
    suffix = node.partition(":")[2]
    return 1 << int(suffix) if suffix.isdecimal() else 0


def _find_path_fault(
    log: ProcessLog,
    previous_time: float,
    previous: TransportCounters,
    counters: TransportCounters,
    deadline_ms: float,
) -> str | None:
    """Compare two consecutive counter events. Unlike `step_closed`, they cover the pull side."""
    for site, total_lost in counters.lost_datagrams_by_site.items():
        lost = total_lost - previous.lost_datagrams_by_site.get(site, 0)
        sent = lost + counters.acknowledged_datagrams_by_site.get(site, 0)
        sent -= previous.acknowledged_datagrams_by_site.get(site, 0)
        if exceeds_promised_loss(lost, sent):
            return f"loss above 10%: {lost / sent:.0%} from {log.node} to site:{site}"
    if counters.max_rtt_ms > MAX_RTT_DEADLINE_FRACTION * deadline_ms:
        return f"slow path: {log.node} measured a round trip of {counters.max_rtt_ms:.0f} ms"
    limited_s = counters.rate_limited_s - previous.rate_limited_s
    if limited_s > max(
        MAX_RATE_LIMITED_FRACTION * (log.header.monotonic - previous_time), deadline_ms / 1000
    ):
        return f"insufficient bandwidth: {log.node} waited {limited_s:.1f} s for a full link"
    return None
