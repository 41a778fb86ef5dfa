"""Collects what the logs show about each step's delays, for the deadline check.

Evidence is indexed by generation and step, never by wall-clock time.
"""

import bisect
import math
import statistics
from array import array
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from typing import NamedTuple

from ltps.analysis.records import get_script_ms
from ltps.analysis.verification.backlog import ScriptTimes
from ltps.analysis.verification.handovers import HandoverEvidence
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.loss_statistics import (
    NO_EXCESS_LOSS,
    PROMISED_LOSS_FRACTION,
    DispersionEstimator,
    ExcessLoss,
    describe_excess_loss,
)
from ltps.analysis.verification.masks import create_mask
from ltps.analysis.verification.outages import Outage, OutageEvent, OutageEvidence
from ltps.analysis.verification.path_faults import (
    Overflow,
    PathFault,
    SentLoss,
    find_overflow,
    find_path_fault,
    iterate_excess_losses,
)
from ltps.analysis.verification.step_table import OpenBlocks, StepTable
from ltps.logs.base import Event
from ltps.logs.control_events import (
    PlacementChanged,
    ShardFrozen,
)
from ltps.logs.exchange_events import (
    AccountClosed,
    MessageGroup,
    PlacementAwaited,
    StepClosed,
    StepDelayed,
    WorkerStep,
)
from ltps.logs.link_events import (
    PeerResponsive,
    PeerUnresponsive,
    ProcessStalled,
    TransportCounters,
)
from ltps.logs.training_events import DataEnded, ReadersAwaited, ReadersChanged

LINK_WINDOW_DECAY = 0.98
MAX_SCRIPT_DEADLINE_FRACTION = 0.9
MAX_SCRIPT_INCREASE_FRACTION = 0.15
"""Of the deadline: what a step that closes by its longest timer leaves for a slower script."""
_NO_COUNTERS = TransportCounters(0, 0, {}, 0, 0, {}, 0.0, 0)


class Delay(NamedTuple):
    node: str
    script_ms: float = 0.0
    """The time by which a slow script exceeded its share of the deadline."""
    paused_ms: float = 0.0
    busy_ms: float = 0.0
    """The time for which ltps blocked its own event loop."""
    lag_ms: float = 0.0
    """The delay of another step, because of which a worker skipped this one."""
    preceding_ms: float = 0.0
    """The whole script time of the step that the worker computed before, if that was slow."""
    whole_script_ms: float = 0.0


@dataclass(slots=True)
class StepEvidence:
    lost_count: int = 0
    sent_count: int = 0
    delays: tuple[Delay, ...] = ()
    awaited_nodes: frozenset[str] = frozenset()
    """The absent senders that `step_delayed` events name."""
    computing_nodes: frozenset[str] = frozenset()
    """Those of `awaited_nodes` that had reached the staleness bound or spent their budget."""
    relayed_workers: tuple[tuple[str, str], ...] = ()
    """Each relay and worker of `awaited_nodes` that it named."""
    late_messages: tuple[MessageGroup, ...] = ()
    """Of workers, for earlier steps."""
    oldest_residual_step: float = math.inf
    """The lowest origin step of a chunk that was older than all messages of its hop."""
    has_no_workers: bool = False
    """Whether a shard closed the step although it expected no worker."""
    is_flush: bool = False
    """Whether the step waits for every worker."""
    reader_wait_ms: float = 0.0
    """Of the waits for readers that ended at this step."""
    absence_ms: float = 0.0
    """Of the absences of workers that ended or changed at this step, with or without a wait."""
    worker_waits: tuple[tuple[str, ReadersAwaited], ...] = ()
    """The waits for readers that blocked each named worker before this step."""
    leader_pause_ms: float = 0.0
    """Of a leader that had logged a change of readers at this step, and was not timing a wait."""
    path_faults: tuple[PathFault, ...] = ()
    excess_loss: ExcessLoss = NO_EXCESS_LOSS
    """That with the highest log-likelihood ratio of any link."""
    sent_losses: tuple[SentLoss, ...] = ()


@dataclass
class Participation:
    """One process's part in one generation."""

    spans: list[list[int]] = field(default_factory=list)
    """Inclusive step ranges; a gap in the log starts a new one."""
    missing_event_count: int = -1
    has_closed_account: bool = False
    is_evicted: bool = False
    dense_version: int = -1
    """That of a worker's last step."""
    oldest_pending_step: int | None = None
    """Of a worker's last account."""
    first_script_ms: float = 0.0
    previous_delay_ms: float = 0.0
    previous_slow_script_ms: float = 0.0
    script_times_ms: deque[float] = field(default_factory=lambda: deque(maxlen=9))
    script_history: ScriptTimes = field(default_factory=ScriptTimes)
    final_pause_ms: float = 0.0
    """The time for which the process was paused during or after its last step."""
    link_counts: dict[tuple[int, str], tuple[float, float]] = field(default_factory=dict)
    counters_step: int = 0
    recent_step_count: int = 0
    """The steps that the process took part in since `counters_step`."""


class GenerationEvidence:
    def __init__(self, outages: OutageEvidence, open_blocks: OpenBlocks) -> None:
        self.outages = outages
        self.step_outages: dict[int, list[Outage]] = defaultdict(list)
        self.omitted_steps: dict[str, array[int]] = {}
        """By sender: the steps that any hop closed without it, in order."""
        self.new_route_steps: set[int] = set()
        """Those in which a hop may have had a sender that another hop served before."""
        self.steps = StepTable(StepEvidence, open_blocks)
        self.participations: dict[ProcessLog, Participation] = defaultdict(Participation)
        self.overflows: dict[str, list[Overflow]] = defaultdict(list)
        """By site."""
        self.dispersion = DispersionEstimator()
        self.max_staleness = 0
        """Of dense parameters: how far a worker has run ahead of a shard."""
        self.handovers = HandoverEvidence()
        self.reader_change_steps: set[int] = set()
        self._reader_changes: dict[ProcessLog, tuple[ReadersChanged, float]] = {}
        """Each coordinator's last one, and its time."""

    def add_omitted_step(self, sender: str, step: int) -> None:
        steps = self.omitted_steps.setdefault(sender, array("q"))
        if (index := bisect.bisect_left(steps, step)) == len(steps) or steps[index] != step:
            steps.insert(index, step)

    def add_leader_pause(self, log: ProcessLog, duration_ms: float) -> None:
        if (change := self._reader_changes.get(log)) and not change[0].is_waiting:
            self.steps[change[0].step].leader_pause_ms += duration_ms

    def add_readers(self, log: ProcessLog, event: ReadersChanged) -> None:
        if change := self._reader_changes.get(log):
            previous, duration_ms = change[0], (log.header.monotonic - change[1]) * 1000
            self.steps[event.step].reader_wait_ms += duration_ms * previous.is_waiting
            self.steps[event.step].absence_ms += duration_ms * bool(previous.absent)
        self.reader_change_steps.add(event.step)
        self._reader_changes[log] = event, log.header.monotonic


class _Generations(dict[int, GenerationEvidence]):
    def __init__(self, outages: OutageEvidence, open_blocks: OpenBlocks) -> None:
        super().__init__()
        self._arguments = outages, open_blocks

    def __missing__(self, generation: int) -> GenerationEvidence:
        return self.setdefault(generation, GenerationEvidence(*self._arguments))


class EvidenceCollector:
    def __init__(self, history: History) -> None:
        self._history = history
        self._outages = OutageEvidence(history)
        self.generations = _Generations(self._outages, history.open_blocks)
        self._outage_loss_counts: dict[ProcessLog, Counter[str]] = defaultdict(Counter)
        """By log and peer: the datagrams that were sent during outages since the last counters."""
        self._hop_senders: dict[tuple[ProcessLog, int, str, int], int] = {}
        """By log, generation, hop and shard: the mask of the workers that have sent to it."""
        self._counters: dict[ProcessLog, tuple[float, TransportCounters]] = {}
        self._worker_waits: dict[tuple[ProcessLog, int], list[ReadersAwaited]] = defaultdict(list)
        """By log and generation: those since the worker's last step."""
        self._recent_stalls: dict[ProcessLog, deque[Delay]] = {}
        """Those since the log's last step, in case its next step is its first in a generation."""

    def _add_step(self, log: ProcessLog, generation: int, step: int) -> Participation:
        participation = self.generations[generation].participations[log]
        stalls = self._recent_stalls.pop(log, ())
        participation.final_pause_ms = sum(item.paused_ms for item in stalls) if stalls else 0.0
        outages = self._outages.pop_recent_outages(log, generation, step, not participation.spans)
        if not participation.spans:
            self.generations[generation].steps[step].delays += tuple(stalls)
            self.generations[generation].step_outages[step] += outages
        if participation.missing_event_count != log.missing_event_count:
            participation.missing_event_count = log.missing_event_count
            participation.spans.append([step, step])
            participation.counters_step = step
        elif step > participation.spans[-1][1]:
            participation.spans[-1][1] = step
            participation.recent_step_count += 1
        return participation

    def add_worker_step(self, log: ProcessLog, event: WorkerStep, deadline_ms: float) -> float:
        """Return the delay from the worker's own script or pause; infinity if it was unhealthy."""
        generation = self.generations[event.generation]
        participation, first_step = generation.participations[log], event.step
        if participation.missing_event_count == log.missing_event_count:
            first_step = participation.spans[-1][1] + 1
        paused_ms = self._add_step(log, event.generation, event.step).final_pause_ms
        participation.oldest_pending_step = event.account.oldest_pending_step
        generation.max_staleness = max(generation.max_staleness, event.step - event.dense_version)
        for wait in self._worker_waits.pop((log, event.generation), ()):
            generation.steps[event.step].worker_waits += ((log.node, wait),)
        if event.is_flush or event.needs_complete_steps:
            generation.steps[event.step].is_flush = True
        script_ms = get_script_ms(event)
        if event.is_resent and event.script_ms is None:
            excess_ms = script_ms = 0.0
        elif (
            script_ms is None
        ):  # A first step in a log without script times: the worker is starting.
            excess_ms = script_ms = math.inf
        else:
            if not participation.script_times_ms:
                participation.first_script_ms = script_ms
            participation.script_times_ms.append(script_ms)
            usual_ms = statistics.median_low(participation.script_times_ms)
            # A worker that is behind waits for no version, although it may wait for rows.
            is_behind = max(event.dense_version - 1, participation.dense_version) >= event.step
            participation.dense_version = event.dense_version
            other_ms = 0.0 if is_behind else (event.interval_ms or script_ms) - script_ms
            participation.script_history.add_step(event.step, script_ms, other_ms)
            limit_ms = min(
                MAX_SCRIPT_DEADLINE_FRACTION * deadline_ms,
                (usual_ms + deadline_ms) / 2,
                usual_ms + MAX_SCRIPT_INCREASE_FRACTION * deadline_ms,
            )
            excess_ms = script_ms - min(usual_ms, deadline_ms / 2) if script_ms > limit_ms else 0.0
        if excess_ms:
            preceding_ms = participation.previous_slow_script_ms
            delay = Delay(log.node, excess_ms, preceding_ms=preceding_ms, whole_script_ms=script_ms)
            generation.steps[event.step].delays += (delay,)
        participation.previous_slow_script_ms = script_ms if 0 < excess_ms < math.inf else 0.0
        # The worker was as late for the steps that it skipped just before or after a delay.
        if delay_ms := max(excess_ms, paused_ms, participation.previous_delay_ms):
            for step in range(first_step, event.step):
                generation.steps[step].delays += (Delay(log.node, lag_ms=delay_ms),)
        if first_step < event.step and (lag_ms := participation.previous_delay_ms):
            # It resumes at the open step, which may have been waiting for it all along.
            generation.steps[event.step].delays += (Delay(log.node, lag_ms=lag_ms),)
        participation.previous_delay_ms = max(excess_ms, paused_ms)
        return max(excess_ms, paused_ms) if max(script_ms, paused_ms) <= deadline_ms else math.inf

    def add_closed_step(self, log: ProcessLog, event: StepClosed) -> None:
        link_counts = self._add_step(log, event.generation, event.step).link_counts
        generation = self.generations[event.generation]
        evidence = generation.steps[event.step]
        evidence.has_no_workers |= event.hop == "shard" and not event.worker_count
        for group in event.messages:
            if group.step < event.step and group.sender_role == "worker":
                key = group.step, group.senders
                if all((item.step, item.senders) != key for item in evidence.late_messages):
                    evidence.late_messages += (group,)
        oldest_step = min((group.step for group in event.messages), default=event.step)
        if event.oldest_origin_step is not None and event.oldest_origin_step < oldest_step:
            evidence.oldest_residual_step = min(
                evidence.oldest_residual_step, event.oldest_origin_step
            )
        self._add_routes(log, event)
        for site in event.sites:
            for name in site.absent_senders:
                generation.add_omitted_step(name, event.step)
            if event.is_copy:
                continue
            sent_count = site.transmitted
            evidence.lost_count += site.lost
            evidence.sent_count += sent_count
            lost, sent = link_counts.get((event.shard, site.site), (0, 0))
            window = (lost * LINK_WINDOW_DECAY + site.lost, sent * LINK_WINDOW_DECAY + sent_count)
            link_counts[event.shard, site.site] = window
            generation.dispersion.add_step((log, event.shard, site.site), site.lost, sent_count)
            if site.lost > PROMISED_LOSS_FRACTION * sent_count:
                for lost, sent in (window, (site.lost, sent_count)):
                    loss = describe_excess_loss(lost, sent, f"from site:{site.site} to {log.node}")
                    evidence.excess_loss = max(evidence.excess_loss, loss)

    def _add_routes(self, log: ProcessLog, event: StepClosed) -> None:
        groups = (group for group in event.messages if group.sender_role == "worker")
        workers = create_mask(span for group in groups for span in group.senders)
        key = log, event.generation, event.hop, event.shard
        if workers & ~self._hop_senders.get(key, 0):
            self.generations[event.generation].new_route_steps.add(event.step)
        self._hop_senders[key] = self._hop_senders.get(key, 0) | workers

    def add_other_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, OutageEvent):
            self._outages.add_event(log, event)
            if isinstance(event, PeerResponsive):
                self._outage_loss_counts[log][event.peer] += event.datagram_count
        elif isinstance(event, TransportCounters):
            self._add_counters(log, event)
        elif isinstance(event, ReadersChanged):
            self.generations[event.generation].add_readers(log, event)
        elif isinstance(event, DataEnded):
            if event.generation not in log.generations:
                self._outages.add_empty_start(log, event.generation, event.step)
            if event.script_ms:
                self._add_final_script(log, event)
        elif isinstance(event, ReadersAwaited):
            self._worker_waits[log, event.generation].append(event)
        elif isinstance(event, StepDelayed):
            evidence = self.generations[event.generation].steps[event.step]
            evidence.awaited_nodes = evidence.awaited_nodes.union(event.absent_senders)
            if event.hop == "relay":
                evidence.relayed_workers += tuple((log.node, name) for name in event.absent_senders)
            if event.cause == "computing_workers":
                evidence.computing_nodes = evidence.computing_nodes.union(event.absent_senders)
        elif isinstance(event, PlacementChanged | PlacementAwaited | ShardFrozen):
            self.generations[event.generation].handovers.add_event(log, event)
        elif isinstance(event, ProcessStalled) and log.node.startswith("coordinator"):
            self._outages.add_leader_pause(log, event.duration_ms)
            for generation in self.generations.values():
                generation.handovers.add_event(log, event)
                generation.add_leader_pause(log, event.duration_ms)
        elif isinstance(event, ProcessStalled):
            delay = Delay(log.node, paused_ms=event.duration_ms, busy_ms=event.busy_ms)
            self._recent_stalls.setdefault(log, deque(maxlen=4)).append(delay)
            if log.version:
                generation = self.generations[log.version[0]]
                generation.steps[log.version[1] + 1].delays += (delay,)
                if log in generation.participations:
                    generation.participations[log].final_pause_ms += delay.paused_ms
        elif isinstance(event, PeerUnresponsive):
            outage = self._outages.begin_outage(log, event)
            if log.version:
                self.generations[log.version[0]].step_outages[log.version[1] + 1].append(outage)
        elif isinstance(event, AccountClosed) and log.node.startswith("worker"):
            participations = self.generations[event.generation].participations
            if log in participations:
                participations[log].has_closed_account = True
                participations[log].is_evicted = event.is_evicted

    def _add_final_script(self, log: ProcessLog, event: DataEnded) -> None:
        if not self._history.has_settings(event.generation):
            return
        deadline_ms = self._history.get_settings(event.generation).sync.step_deadline_ms or math.inf
        if event.script_ms > deadline_ms / 2:
            excess_ms = event.script_ms - deadline_ms / 2
            delay = Delay(log.node, excess_ms, whole_script_ms=event.script_ms)
            self.generations[event.generation].steps[event.step].delays += (delay,)

    def _add_counters(self, log: ProcessLog, counters: TransportCounters) -> None:
        previous = self._counters.get(log, (-math.inf, _NO_COUNTERS))
        self._counters[log] = (log.header.monotonic, counters)
        outage_counts = self._outage_loss_counts.pop(log, Counter())
        if log.version is None:
            return
        generation, last_step = log.version
        if (participation := self.generations[generation].participations.get(log)) is None:
            return
        first_step, participation.counters_step = participation.counters_step, last_step
        deadline_ms = self._history.get_settings(generation).sync.step_deadline_ms or math.inf
        step_count, participation.recent_step_count = participation.recent_step_count, 0
        fault = find_path_fault(log, *previous, counters, deadline_ms, step_count)
        steps = range(first_step, last_step + 1)
        if overflow := find_overflow(previous[1], counters, steps):
            self.generations[generation].overflows[log.header.site].append(overflow)
        losses = tuple(iterate_excess_losses(log, previous[1], counters, outage_counts, steps))
        if fault or losses:
            for step in steps:
                evidence = self.generations[generation].steps[step]
                evidence.path_faults += (fault,) if fault else ()
                evidence.sent_losses += losses
