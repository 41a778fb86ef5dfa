"""Conditions that interrupt the coordinator's state machines."""

from collections.abc import Iterable
from typing import Self

from ltps.exchange.assignment import ExitCode, Outcome

_MAX_LISTED_COUNT = 8


class JobError(Exception):
    """The job must end."""

    def __init__(self, exit_code: ExitCode, reason: str, should_save: bool = False) -> None:
        super().__init__(reason)
        self.outcome = Outcome(exit_code, reason)
        self.should_save = should_save

    @classmethod
    def from_outcome(cls, outcome: Outcome) -> Self:
        error = cls(outcome.exit_code, outcome.reason)
        error.outcome = outcome
        return error


class RecoveryBlockedError(Exception):
    """No generation can start yet. If this persists, the job ends with `exit_code`."""

    def __init__(self, reason: str, exit_code: ExitCode = ExitCode.STALLED) -> None:
        super().__init__(reason)
        self.outcome = Outcome(exit_code, reason)


class MetadataPendingError(RecoveryBlockedError):
    """A write to the metadata store has to succeed first. Unless it fails, that takes a moment."""


class InitialValuesPendingError(RecoveryBlockedError):
    """No checkpoint exists, so the generation needs the initial values of worker 0."""


def format_names(names: Iterable[str]) -> str:
    unique = list(dict.fromkeys(names))
    omitted_count = len(unique) - _MAX_LISTED_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(unique[:_MAX_LISTED_COUNT]) + suffix
