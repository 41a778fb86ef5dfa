"""Keeps a launch with new inputs from passing off an earlier run's model as its result."""

import contextlib
from pathlib import Path
from typing import Any

import msgspec

from ltps.analysis.summary_file import replace_file
from ltps.config.loading import ConfigError
from ltps.config.schema import JobConfig
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.launch_record import LAUNCH_RECORD_NAME
from ltps.launcher.output import print_error

_FILE_NAME = "inputs.json"
_INITIAL_KEYS = ("job.initial_state", "job.initial_checkpoint")
_DATA_KEYS = ("job.arguments", "job.seed", *_INITIAL_KEYS)
_REMEDY = "use a new --output-directory to train a new model, or --resume to continue this one"


class _InputRecord(msgspec.Struct):
    """Describes the last launch that trained or delivered a model."""

    inputs: dict[str, Any]
    exit_code: int | None = None
    saved_step: int | None = None
    """As the following launch found it. A later step was saved by a launcher that was killed."""


def _select_inputs(job_section: dict[str, Any]) -> dict[str, Any]:
    return {key: job_section.get(key.removeprefix("job.")) for key in _DATA_KEYS}


def _read_record(directory: Path) -> _InputRecord:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((directory / _FILE_NAME).read_bytes(), type=_InputRecord)
    with contextlib.suppress(OSError, msgspec.DecodeError):  # Written by release 0.1.
        launch = msgspec.json.decode((directory / LAUNCH_RECORD_NAME).read_bytes())
        exit_code = ExitCode.FINISHED if (directory / MODEL_FILE_NAME).exists() else None
        return _InputRecord(_select_inputs(launch["config"]["job"]), exit_code)
    return _InputRecord({})


class RunInputs:
    """Compares this launch with the one that saved `saved_step` in the output directory."""

    def __init__(
        self,
        directory: Path,
        config: JobConfig,
        source_digests: dict[str, str],
        saved_step: int | None,
        is_resume_forced: bool,
    ) -> None:
        """Raises ConfigError if this launch is evidently meant to be a new run."""
        self._directory = directory
        self._saved_step = saved_step
        self._inputs = _select_inputs(config.job.model_dump(mode="json")) | source_digests
        self._changed_keys: list[str] = []
        self._is_delivered = False
        if saved_step is None or is_resume_forced:
            self._write_record(_InputRecord(self._inputs))
            return
        previous = _read_record(directory)
        if previous.saved_step is None:
            previous.saved_step = saved_step
        self._write_record(previous)
        self._is_delivered = (
            previous.exit_code == ExitCode.FINISHED and previous.saved_step == saved_step
        )
        self._changed_keys = [
            key
            for key, value in self._inputs.items()
            if value not in (None, previous.inputs.get(key, value))
            and (key in _DATA_KEYS or previous.exit_code != ExitCode.FAILED)  # A corrected script.
        ]
        # A job that reached its stop time has delivered its model, like a finished one.
        refused_keys = _DATA_KEYS if previous.exit_code == ExitCode.STOP_TIME else _INITIAL_KEYS
        if set(self._changed_keys) & set(refused_keys):
            raise ConfigError(f"{self._describe_change()}: {_REMEDY}")
        if self._changed_keys:
            print_error(f"warning: {self._describe_change()}; resuming from that step")

    def check_outcome(self, outcome: Outcome, has_trained: bool) -> Outcome:
        """Return the launch's outcome, given the job's."""
        if has_trained:
            self._write_record(_InputRecord(self._inputs, outcome.exit_code))
        elif outcome.exit_code == ExitCode.FINISHED and self._saved_step is not None:
            reason = "the job was already at its last step, so nothing was trained"
            if self._changed_keys:
                reason += f", although {self._describe_change()}: {_REMEDY}"
                return Outcome(ExitCode.INVALID_INPUT, reason)
            if self._is_delivered:
                reason += (
                    ", and an earlier launch has delivered this model: use a new "
                    "--output-directory to train on new data, or --resume to export it again"
                )
                return Outcome(ExitCode.INVALID_INPUT, reason)
            self._write_record(_InputRecord(self._inputs, outcome.exit_code))
            print_error(f"warning: {reason}; to train on new data, use a new --output-directory")
        return outcome

    def _describe_change(self) -> str:
        return (
            f"{', '.join(self._changed_keys)} changed since step {self._saved_step} was saved in "
            f"{self._directory}"
        )

    def _write_record(self, record: _InputRecord) -> None:
        with contextlib.suppress(OSError):  # Training does not depend on the record.
            replace_file(self._directory / _FILE_NAME, msgspec.json.encode(record))
