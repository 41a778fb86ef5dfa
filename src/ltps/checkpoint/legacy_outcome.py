"""The outcome of a run of release 0.1 or 0.2, which only its output directory's logs hold."""

from pathlib import Path

from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.logs.event_log import read_last_events

_EVENT_TAGS = ("job_started", "job_ended", "script_failed")


def read_legacy_outcome(output_directory: Path, step: int) -> Outcome | None:
    """Return how the job ended at the checkpoint of `step`; None if no launch logged that."""
    outcome, is_last_launch = None, False
    for event in read_last_events(output_directory, _EVENT_TAGS):
        if event["event"] == "job_started":
            is_last_launch = False
        elif event["event"] == "job_ended":
            exit_code = ExitCode(event["exit_code"])
            # A launch that has saved nothing does not undo an earlier one's result.
            is_exported = outcome is not None and outcome.exit_code in EXPORTING_EXIT_CODES
            is_last_launch = event["saved_step"] == step and not (is_exported and exit_code)
            outcome = Outcome(exit_code, event["reason"]) if is_last_launch else outcome
        elif is_last_launch and outcome and not outcome.exit_code:
            outcome = Outcome(ExitCode.FAILED, event["reason"])  # As in the last evaluation.
    return outcome
