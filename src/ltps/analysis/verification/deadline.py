"""Promise 3: every step meets the deadline, and what is missing is logged and compensated."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from ltps.analysis.restore_discards import RestoreDiscards
from ltps.analysis.text import format_names
from ltps.analysis.verification.assumptions import (
    SLOW_WORKERS,
    DeadlineMiss,
    Diagnosis,
)
from ltps.analysis.verification.check import (
    FRACTION_TOLERANCE,
    PromiseCheck,
    PromiseStatus,
    describe_step,
    get_account_key,
)
from ltps.analysis.verification.evidence import EvidenceCollector
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.miss_window import EarlierMiss
from ltps.analysis.verification.step_table import StepTable
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, ShardActivated
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientAccount,
    GradientCarried,
    GradientDiscarded,
    GradientForwarded,
    StepClosed,
    WorkerStep,
)

MAX_LISTED_MISS_COUNT = 5
"""For each kind of cause."""
_Source = tuple[str, int]
"""A log's incarnation, and its shard or -1 for a worker."""


_EarlierMisses = dict[_Source, dict[int, EarlierMiss]]


class _Miss(NamedTuple):
    excess_ms: float
    """Beyond the deadline and the node's own delay."""
    interval_ms: float
    source: _Source


class DeadlineCheck(PromiseCheck):
    number = 3
    title = "Deadline"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._evidence = EvidenceCollector(history)
        self._miss_status: PromiseStatus | None = None
        self._restore_discards = RestoreDiscards()
        self._has_deadline = False
        self._misses: dict[int, StepTable[list[_Miss]]] = {}
        """By generation."""
        self._late_aggregators: list[tuple[int, str]] = []
        """Each generation and violation, unless a placement change has started that aggregator."""
        self._unhealthy_miss_counts: Counter[str] = Counter()
        self._last_steps: dict[tuple[ProcessLog, int, str, int], tuple[int, int]] = {}
        """The last closed step and the missing event count, by log, generation, hop and shard."""
        self._logged_discard_counts: Counter[tuple[ProcessLog, int, int | None]] = Counter()

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, WorkerStep):
            self._check_step_time(log, event)
            self._check_account(log, event.generation, None, event.account)
            return
        if isinstance(event, StepClosed):
            self._check_step_time(log, event)
            self._check_missing_fraction(log, event)
            return
        self._evidence.add_other_event(log, event)
        if isinstance(event, GradientForwarded | AccountClosed):
            self._check_account(log, event.generation, event.shard, event.account)
            if isinstance(event, AccountClosed):
                self._close_account(log, event)
        elif isinstance(event, ShardActivated):
            position = (event.step - 1, log.missing_event_count)
            self._last_steps[log, event.generation, "shard", event.shard] = position
        elif isinstance(event, GradientCarried | GenerationStarted):
            self._restore_discards.add_event(event)
        elif isinstance(event, GradientDiscarded) and event.is_in_account:
            shard = get_account_key(log, event.shard)
            self._logged_discard_counts[log, event.generation, shard] += event.block_count

    def _close_account(self, log: ProcessLog, event: AccountClosed) -> None:
        del self._logged_discard_counts[log, event.generation, get_account_key(log, event.shard)]
        if event.shard is not None:
            self._last_steps.pop((log, event.generation, "aggregator", event.shard), None)
        if event.account.pending:
            self.add_violation(
                f"{log.node}, generation {event.generation}: {event.account.pending} blocks "
                "were neither applied nor logged as discarded"
            )

    def _check_step_time(self, log: ProcessLog, event: WorkerStep | StepClosed) -> None:
        self.checked_event_count += 1
        deadline_ms = self.history.get_settings(event.generation).sync.step_deadline_ms
        if deadline_ms is None:
            return
        self._has_deadline = True
        own_delay_ms = 0.0
        if isinstance(event, WorkerStep):
            own_delay_ms = self._evidence.add_worker_step(log, event, deadline_ms)
        else:
            self._evidence.add_closed_step(log, event)
            if event.hop != "shard":
                return
        if event.interval_ms is None or event.interval_ms <= deadline_ms:
            return
        if math.isfinite(own_delay_ms):
            excess_ms = event.interval_ms - deadline_ms - own_delay_ms
            source = log.header.incarnation, event.shard if isinstance(event, StepClosed) else -1
            miss = _Miss(max(excess_ms, 0), event.interval_ms, source)
            if event.generation not in self._misses:
                self._misses[event.generation] = StepTable(list, self.history.open_blocks)
            self._misses[event.generation][event.step].append(miss)
        else:
            self._unhealthy_miss_counts[log.node] += 1

    def _check_missing_fraction(self, log: ProcessLog, event: StepClosed) -> None:
        expected_count = sum(site.expected for site in event.sites)
        fraction = event.count_missing_chunks() / max(1, expected_count)
        if abs(fraction - event.missing_fraction) > FRACTION_TOLERANCE:
            self.add_violation(
                f"{describe_step(log, event)}: logged a missing fraction of "
                f"{event.missing_fraction:.2%}, but its counts give {fraction:.2%}"
            )
        key = (log, event.generation, event.hop, event.shard)
        # A relay can start at any step.
        started = None if event.hop == "relay" else self.history.generations.get(event.generation)
        is_new_aggregator = event.hop == "aggregator" and key not in self._last_steps
        initial = ((started.first_step if started else event.step) - 1, 0)
        last_step, missing_event_count = self._last_steps.get(key, initial)
        self._last_steps[key] = (event.step, log.missing_event_count)
        if event.step > last_step + 1 and missing_event_count == log.missing_event_count:
            problem = f"no missing fraction was logged for step {last_step + 1}"
            description = f"{describe_step(log, event)}: {problem}"
            if is_new_aggregator:
                self._late_aggregators.append((event.generation, description))
            else:
                self.add_violation(description)

    def _check_account(
        self, log: ProcessLog, generation: int, shard: int | None, account: GradientAccount
    ) -> None:
        total = account.applied + account.rescaled + account.pending + account.discarded
        if total != account.computed:
            self.add_violation(
                f"{log.node}, generation {generation}: computed {account.computed} blocks, "
                f"but accounts for {total}"
            )
        shard = get_account_key(log, shard)
        logged_count = self._logged_discard_counts[log, generation, shard]
        if account.discarded != logged_count and not log.missing_event_count:
            self._logged_discard_counts[log, generation, shard] = account.discarded
            self.add_violation(
                f"{log.node}, generation {generation}: discarded {account.discarded} blocks, "
                f"but logged a reason for {logged_count}"
            )

    def _iterate_diagnoses(self) -> Iterator[tuple[tuple[int, int], _Miss, Diagnosis]]:
        for generation, table in sorted(self._misses.items()):
            bound = self.history.get_settings(generation).sync.staleness_bound
            distance = 4 * (bound + self._evidence.generations[generation].max_staleness + 2)
            earlier: _EarlierMisses = defaultdict(dict)
            for step, misses in table.pop_items():
                yield (generation, step), *self._diagnose_step((generation, step), misses, earlier)
                for steps in (earlier[miss.source] for miss in misses):
                    while (oldest_step := next(iter(steps))) < step - distance:
                        del steps[oldest_step]

    def _diagnose_step(
        self, version: tuple[int, int], misses: list[_Miss], earlier: _EarlierMisses
    ) -> tuple[_Miss, Diagnosis]:
        """Judge the longest miss, and the longest of a source that also missed just before."""
        generation, step = version
        evidence = self._evidence.generations[generation]
        steps = range(step - 2 * evidence.max_staleness - 4, step)
        repeated = [item for item in misses if earlier[item.source].keys() & steps]
        results = []
        for miss in dict.fromkeys(max(items) for items in (misses, repeated) if items):
            node = self.history.logs[miss.source[0]].node
            diagnosis = Diagnosis("explained", f"{SLOW_WORKERS}: {node} itself")
            if miss.excess_ms:
                earlier_misses = earlier[miss.source]
                diagnosis = DeadlineMiss(
                    self.history, evidence, version, miss.excess_ms, earlier_misses
                ).find_cause()
            results.append((miss, diagnosis))
        for miss in misses:
            alternatives_ms = results[0][1].alternatives_ms
            earlier[miss.source][step] = EarlierMiss(miss.excess_ms, alternatives_ms)
        return next((item for item in results if item[1].result == "violation"), results[0])

    def check_across_logs(self) -> None:
        miss_counts: Counter[str] = Counter()
        examples = defaultdict(list)
        for generation, description in sorted(self._late_aggregators):
            if generation not in self.history.rerouted_generations:
                self.add_violation(description)
        for (generation, step), longest, (result, cause, _) in self._iterate_diagnoses():
            log, interval_ms = self.history.logs[longest.source[0]], longest.interval_ms
            miss = f"generation {generation}, step {step} took {interval_ms:.0f} ms on {log.node}"
            if result == "violation":
                deadline_ms = self.history.get_settings(generation).sync.step_deadline_ms
                self.add_violation(f"{miss} (step_deadline_ms = {deadline_ms:g}): {cause}")
                continue
            kind, _, details = cause.partition(": ")
            if result == "not checkable":
                kind, details, self._miss_status = "unknown", cause, result
            self._miss_status = self._miss_status or "missed"
            miss_counts[kind] += 1
            if miss_counts[kind] <= MAX_LISTED_MISS_COUNT:
                examples[kind].append(f"  {miss}: {details}")
        for kind, count in miss_counts.most_common():
            self.notes += [f"{count} deadline misses with the cause '{kind}'", *examples[kind]]
        if block_count := self._restore_discards.count_blocks():
            self.notes.append(
                f"restores discarded {block_count} gradient blocks that were pending at the "
                "restored steps"
            )
        if self._unhealthy_miss_counts:
            self.notes.append(
                f"{self._unhealthy_miss_counts.total()} steps exceeded the deadline on workers "
                f"that were slow or paused: {format_names(list(self._unhealthy_miss_counts))}"
            )

    def get_status(self) -> PromiseStatus:
        if self.checked_event_count and not self._has_deadline:
            return "not configured"
        return self._miss_status or super().get_status()
