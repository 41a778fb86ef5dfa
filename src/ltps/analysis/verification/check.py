"""The base class and the result of one promise's check."""

import bisect
import math
from abc import ABC, abstractmethod
from typing import ClassVar, Literal

import msgspec

from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.exchange_events import StepClosed

MAX_LISTED_VIOLATION_COUNT = 20
FRACTION_TOLERANCE = 1e-4
"""Logged fractions are rounded."""

PromiseStatus = Literal["passed", "violated", "missed", "not configured", "not checkable"]
"""With "missed", steps missed the deadline while its assumptions did not hold."""


class PromiseResult(msgspec.Struct):
    number: int
    title: str
    status: PromiseStatus
    checked_event_count: int
    violation_count: int
    violations: list[str]
    """The first MAX_LISTED_VIOLATION_COUNT."""
    notes: list[str]
    """What was not checkable, and deadline misses outside the promise's assumptions."""


class PromiseCheck(ABC):
    number: ClassVar[int]
    title: ClassVar[str]

    def __init__(self, history: History) -> None:
        self.history = history
        self.checked_event_count = 0
        self.notes: list[str] = []
        self._violations: list[tuple[tuple[float, str], str]] = []
        self._violation_count = 0

    @abstractmethod
    def check_event(self, log: ProcessLog, event: Event) -> None:
        """Check `event` against the earlier events of the same log."""

    def check_across_logs(self) -> None:  # noqa: B027
        """Run the checks that need all logs, if the promise has any."""

    def add_violation(self, description: str) -> None:
        self._violation_count += 1
        # The list must not depend on the order in which the logs were read.
        header = self.history.checked_header
        position = (header.time, header.incarnation) if header else (math.inf, "")
        bisect.insort(self._violations, (position, description), key=lambda item: item[0])
        del self._violations[MAX_LISTED_VIOLATION_COUNT:]

    def get_status(self) -> PromiseStatus:
        """Return the status that applies if there is no violation."""
        return "passed" if self.checked_event_count else "not checkable"

    def get_result(self) -> PromiseResult:
        return PromiseResult(
            self.number,
            self.title,
            "violated" if self._violation_count else self.get_status(),
            self.checked_event_count,
            self._violation_count,
            [description for _, description in self._violations],
            self.notes,
        )


def describe_step(log: ProcessLog, event: StepClosed) -> str:
    prefix = "" if event.hop == "shard" else f"{event.hop} of "
    subject = log.node if event.shard < 0 else f"{prefix}shard {event.shard} on {log.node}"
    return f"{subject}, generation {event.generation}, step {event.step}"


def get_account_key(log: ProcessLog, shard: int | None) -> int | None:
    """A server has one account per aggregated shard, and any other sender a single one."""
    return shard if log.node.startswith("server") else None
