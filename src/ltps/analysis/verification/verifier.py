"""Runs all checks over a stream of log records."""

import enum
import heapq
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from ltps.analysis.records import Header, parse_record
from ltps.analysis.verification.at_most_once import AtMostOnceCheck
from ltps.analysis.verification.check import PromiseResult
from ltps.analysis.verification.checkpoints import CheckpointCheck
from ltps.analysis.verification.deadline import DeadlineCheck
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.loss_limit import LossLimitCheck
from ltps.analysis.verification.same_data import SameDataCheck
from ltps.analysis.verification.versions import VersionCheck
from ltps.logs.base import Event
from ltps.logs.control_events import CheckpointSaved
from ltps.logs.exchange_events import GradientDiscarded, GradientForwarded, StepClosed, WorkerStep
from ltps.logs.training_events import MetricsLogged, ReadersChanged

_EVENTS_WITH_SETTINGS = (
    WorkerStep,
    StepClosed,
    GradientDiscarded,
    GradientForwarded,
    CheckpointSaved,
    ReadersChanged,
)
_MALFORMED_REASON = "they are malformed"
_SAME_MODEL_NOTE = "it compares paired runs, which one job's logs cannot show"


class VerificationExitCode(enum.IntEnum):
    PASSED = 0
    VIOLATED = 1
    INSUFFICIENT_LOGS = 2
    DEADLINE_MISSED = 3
    """No violation, but steps missed the deadline while its assumptions did not hold."""


class VerificationResult(msgspec.Struct):
    is_passed: bool
    """Whether `exit_code` is 0."""
    exit_code: VerificationExitCode
    promises: list[PromiseResult]
    gaps: list[str]
    """The parts of the history that the logs do not cover."""

    @property
    def violations(self) -> list[str]:
        return [f"promise {p.number}: {text}" for p in self.promises for text in p.violations]


class Verifier:
    """Records must be in order within an incarnation, and a generation's `generation_started`
    must precede its steps, or `history.is_outdated` is set. The result depends on no other order.
    """

    def __init__(self) -> None:
        self.history = history = History()
        at_most_once = AtMostOnceCheck(history)
        self._checks = [
            at_most_once,
            VersionCheck(history),
            DeadlineCheck(history),
            CheckpointCheck(history),
            LossLimitCheck(history),
            SameDataCheck(history, at_most_once),
        ]
        self._unchecked_counts: Counter[str] = Counter()
        self._coordinator_events: dict[ProcessLog, list[tuple[Header, Event]]] = defaultdict(list)
        """Checked last, since leaders continue each other's state, and their logs can be late."""

    def observe(self, record: Mapping[str, Any]) -> None:
        try:
            header, event = parse_record(record)
        except msgspec.ValidationError:
            self._unchecked_counts[_MALFORMED_REASON] += 1
        else:
            self.observe_event(header, event)

    def observe_event(self, header: Header, event: Event | None) -> None:
        log = self.history.add_header(header)
        if log is None or event is None or isinstance(event, MetricsLogged):
            return
        try:
            self.history.add_event(log, event)
        except msgspec.ValidationError:
            self._unchecked_counts[_MALFORMED_REASON] += 1
            return
        if header.node.startswith("coordinator"):
            self._coordinator_events[log].append((header, event))
        else:
            self._check_event(log, event)

    def _check_event(self, log: ProcessLog, event: Event) -> None:
        self.history.checked_header = log.header
        if isinstance(event, _EVENTS_WITH_SETTINGS) and not self.history.has_settings(
            event.generation
        ):
            self._unchecked_counts["the coordinator's log of their generation is missing"] += 1
            return
        for check in self._checks:
            check.check_event(log, event)
        self.history.open_blocks.compress_oldest()

    def _check_coordinator_events(self) -> None:
        last_headers = {log: log.header for log in self._coordinator_events}
        logs = sorted(last_headers, key=lambda log: log.header.incarnation)
        events = map(self._coordinator_events.pop, logs)
        for header, event in heapq.merge(*events, key=lambda item: item[0].time):
            (log := self.history.logs[header.incarnation]).header = header
            self._check_event(log, event)
        for log, header in last_headers.items():
            log.header = header
        self.history.checked_header = None

    def finish(self) -> VerificationResult:
        """Return the result. Call once, after the last record."""
        self._check_coordinator_events()
        for check in self._checks:
            check.check_across_logs()
        promises = [check.get_result() for check in self._checks]
        gaps = self.history.describe_gaps()
        for reason, count in sorted(self._unchecked_counts.items()):
            gaps.append(f"{count} events were not checked: {reason}")
        # A job that has run steps need not have reached its first checkpoint.
        unchecked = {p.number for p in promises if p.status == "not checkable"}
        statuses = {promise.status for promise in promises}
        exit_code = VerificationExitCode.PASSED
        if "violated" in statuses:
            exit_code = VerificationExitCode.VIOLATED
        elif self._unchecked_counts or unchecked - {CheckpointCheck.number}:
            exit_code = VerificationExitCode.INSUFFICIENT_LOGS
        elif "missed" in statuses:
            exit_code = VerificationExitCode.DEADLINE_MISSED
        same_model = PromiseResult(6, "Same model", "not checkable", 0, 0, [], [_SAME_MODEL_NOTE])
        promises.insert(same_model.number - 1, same_model)
        return VerificationResult(not exit_code, exit_code, promises, gaps)


def verify_records(records: Iterable[Mapping[str, Any]]) -> VerificationResult:
    verifier = Verifier()
    for record in records:
        verifier.observe(record)
    return verifier.finish()
