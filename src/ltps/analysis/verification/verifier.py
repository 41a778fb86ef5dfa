"""Runs all checks over a stream of log records."""

import enum
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from ltps.analysis.records import parse_record
from ltps.analysis.verification.at_most_once import AtMostOnceCheck
from ltps.analysis.verification.check import PromiseResult
from ltps.analysis.verification.checkpoints import CheckpointCheck
from ltps.analysis.verification.deadline import DeadlineCheck
from ltps.analysis.verification.history import History
from ltps.analysis.verification.loss_limit import LossLimitCheck
from ltps.analysis.verification.same_data import SameDataCheck
from ltps.analysis.verification.versions import VersionCheck
from ltps.logs.control_events import CheckpointSaved
from ltps.logs.exchange_events import GradientDiscarded, GradientForwarded, StepClosed, WorkerStep
from ltps.logs.training_events import ReadersChanged

_EVENTS_WITH_SETTINGS = (
    WorkerStep,
    StepClosed,
    GradientDiscarded,
    GradientForwarded,
    CheckpointSaved,
    ReadersChanged,
)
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
    must precede its steps. No other order is assumed, and no agreement between clocks."""

    def __init__(self) -> None:
        self._history = history = History()
        at_most_once = AtMostOnceCheck(history)
        self._checks = [
            at_most_once,
            VersionCheck(history),
            DeadlineCheck(history),
            CheckpointCheck(history),
            LossLimitCheck(history),
            SameDataCheck(history, at_most_once.is_delivered),
        ]
        self._unchecked_counts: Counter[str] = Counter()

    def observe(self, record: Mapping[str, Any]) -> None:
        try:
            header, event = parse_record(record)
            log = self._history.add_header(header)
            if log is None or event is None:
                return
            self._history.add_event(log, event)
        except msgspec.ValidationError:
            self._unchecked_counts["they are malformed"] += 1
            return
        if isinstance(event, _EVENTS_WITH_SETTINGS) and not self._history.has_settings(
            event.generation
        ):
            self._unchecked_counts["the coordinator's log of their generation is missing"] += 1
            return
        for check in self._checks:
            check.check_event(log, event)

    def finish(self) -> VerificationResult:
        """Return the result. Call once, after the last record."""
        for check in self._checks:
            check.check_across_logs()
        promises = [check.get_result() for check in self._checks]
        gaps = self._history.describe_gaps()
        for reason, count in self._unchecked_counts.items():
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
