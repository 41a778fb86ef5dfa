"""Evidence that an assumption of the deadline promise did not hold at some step.

The promise assumes live servers, at most 10% loss, enough bandwidth, and slow or absent workers
within the loss limit. Evidence is indexed by generation and step, never by wall-clock time. A
receiver's own explanation of a delay is not sufficient.
"""

import math
import statistics
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field

from ltps.analysis.verification.history import History, ProcessLog, format_names
from ltps.analysis.verification.loss_statistics import (
    MIN_LOG_LIKELIHOOD_RATIO,
    PROMISED_LOSS_FRACTION,
    DispersionEstimator,
    compute_log_likelihood_ratio,
)
from ltps.logs.base import Event
from ltps.logs.exchange_events import AccountClosed, StepClosed, StepDelayed, WorkerStep
from ltps.logs.link_events import PeerUnresponsive, ProcessStalled, TransportCounters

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
    awaited_workers: int = 0
    """The absent senders that `step_delayed` events name."""
    is_flush: bool = False
    server_stall: tuple[float, str] = (0.0, "")
    path_fault: str | None = None
    excess_loss: tuple[float, str] = (0.0, "")
    """The highest log-likelihood ratio of any link, and its description."""
    unresponsive_peers: tuple[PeerUnresponsive, ...] = ()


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
        self._dispersions: dict[int, DispersionEstimator] = defaultdict(DispersionEstimator)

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
        if event.is_flush:
            self._steps[event.generation][event.step].is_flush = True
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
            link = (log, event.shard, site.site)
            self._dispersions[event.generation].add_step(link, site.lost, sent_count)
            if site.lost > PROMISED_LOSS_FRACTION * sent_count:
                for lost, sent in (window, (site.lost, sent_count)):
                    loss = _describe_loss(lost, sent, f"from site:{site.site} to {log.node}")
                    evidence.excess_loss = max(evidence.excess_loss, loss)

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
            self._steps[generation][step + 1].unresponsive_peers += (event,)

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
        fault = _find_path_fault(log, *previous, counters, deadline_ms)
        loss = _find_excess_loss(log, previous[1], counters)
        if fault or loss[0]:
            for step in range(first_step, last_step + 1):
                evidence = self._steps[generation][step]
                evidence.path_fault = evidence.path_fault or fault
                evidence.excess_loss = max(evidence.excess_loss, loss)

    def find_cause(self, generation: int, step: int, excess_ms: float) -> str | None:
        """Return "KIND: details" if an assumption failed near a miss by `excess_ms`, else None."""
        steps = self._steps[generation]
        offsets = sorted(range(-MAX_CAUSE_DISTANCE, MAX_CAUSE_DISTANCE), key=abs)
        window = [steps[step + offset] for offset in offsets if step + offset in steps]
        if sum(evidence.server_stall[0] for evidence in window) >= excess_ms:
            duration_ms, server = max(evidence.server_stall for evidence in window)
            return f"paused server: {server} did not run for {duration_ms:.0f} ms"
        # Where loss comes in bursts, long runs of lost datagrams occur at a mean of 10% too.
        min_ratio = MIN_LOG_LIKELIHOOD_RATIO * self._dispersions[generation].estimate_dispersion()
        unreachable_nodes = _find_unreachable_nodes(window, min_ratio)
        if cause := self._find_impaired_nodes(generation, step, window, unreachable_nodes):
            return cause
        if servers := [node for node in unreachable_nodes if node.startswith("server")]:
            return f"outage: {format_names(servers)} did not answer"
        lost_count = sum(evidence.lost_count for evidence in window)
        sent_count = sum(evidence.sent_count for evidence in window)
        total_loss = _describe_loss(lost_count, sent_count, "over all links")
        for ratio, description in (*(evidence.excess_loss for evidence in window), total_loss):
            if ratio > min_ratio:
                return description
        return next((evidence.path_fault for evidence in window if evidence.path_fault), None)

    def _find_impaired_nodes(
        self, generation: int, step: int, window: list[_StepEvidence], unreachable_nodes: list[str]
    ) -> str | None:
        present_nodes, finished_nodes = set(), set()
        # A generation's first step and a worker's or an epoch's last step wait for every worker.
        needs_all_workers = step - self._history.get_first_step(generation) <= MAX_CAUSE_DISTANCE
        steps, recent_steps = self._steps[generation], range(step - MAX_CAUSE_DISTANCE, step + 1)
        needs_all_workers |= any(steps[index].is_flush for index in recent_steps if index in steps)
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

        slow_workers = awaited_workers = 0
        for evidence in window:
            slow_workers |= evidence.slow_workers
            awaited_workers |= evidence.awaited_workers
        site_workers = defaultdict(list)
        # A worker's slow last step delays the next step of those that continue.
        present_nodes |= {node for node in finished_nodes if slow_workers & _get_bit(node)}
        for node in sorted(present_nodes | absent_nodes):
            if node.startswith("worker"):
                site_workers[sites[node]].append(node)
        limit = 0 if needs_all_workers else self._history.get_settings(generation).sync.loss_limit
        for site, workers in site_workers.items():
            impaired = [
                w
                for w in workers
                if w in absent_nodes or w in unreachable_nodes or slow_workers & _get_bit(w)
            ]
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


def _describe_loss(lost_count: float, sent_count: float, path: str) -> tuple[float, str]:
    """Return the log-likelihood ratio and the cause, or (0, "") for insignificant loss."""
    ratio = compute_log_likelihood_ratio(lost_count, sent_count)
    if ratio <= MIN_LOG_LIKELIHOOD_RATIO:
        return 0.0, ""
    return ratio, f"loss above 10%: {lost_count / sent_count:.0%} {path}"


def _find_unreachable_nodes(window: list[_StepEvidence], min_ratio: float) -> list[str]:
    unanswered_counts: Counter[str] = Counter()
    for evidence in window:
        for event in evidence.unresponsive_peers:
            unanswered_counts[event.peer] += event.datagram_count
    return [
        node
        for node, count in unanswered_counts.items()
        if compute_log_likelihood_ratio(count, count) > min_ratio
    ]


def _find_excess_loss(
    log: ProcessLog, previous: TransportCounters, counters: TransportCounters
) -> tuple[float, str]:
    """Compare two consecutive counter events. Unlike `step_closed`, they cover the pull side."""
    loss = (0.0, "")
    for site, total_lost in counters.lost_datagrams_by_site.items():
        lost = total_lost - previous.lost_datagrams_by_site.get(site, 0)
        sent = lost + counters.acknowledged_datagrams_by_site.get(site, 0)
        sent -= previous.acknowledged_datagrams_by_site.get(site, 0)
        loss = max(loss, _describe_loss(lost, sent, f"from {log.node} to site:{site}"))
    return loss


def _find_path_fault(
    log: ProcessLog,
    previous_time: float,
    previous: TransportCounters,
    counters: TransportCounters,
    deadline_ms: float,
) -> str | None:
    if counters.max_rtt_ms > MAX_RTT_DEADLINE_FRACTION * deadline_ms:
        return f"slow path: {log.node} measured a round trip of {counters.max_rtt_ms:.0f} ms"
    limited_s = counters.rate_limited_s - previous.rate_limited_s
    if limited_s > max(
        MAX_RATE_LIMITED_FRACTION * (log.header.monotonic - previous_time), deadline_ms / 1000
    ):
        return f"insufficient bandwidth: {log.node} waited {limited_s:.1f} s for a full link"
    return None
