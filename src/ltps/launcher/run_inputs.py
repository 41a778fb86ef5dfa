"""Describes a launch and its output directory to the coordinator."""

import contextlib
from pathlib import Path
from typing import Any

import msgspec

from ltps.analysis.summary_file import load_summary, replace_file
from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, find_stores, select_run
from ltps.checkpoint.format import CheckpointId, CorruptDataError, compute_checksum
from ltps.checkpoint.records import BestRecord, RunEnding, RunRecord, StopRequest
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, read_score
from ltps.config.loading import ConfigError
from ltps.config.schema import JobConfig
from ltps.config.script_config import LAUNCH_RECORD_NAME
from ltps.coordinator.run_request import JOB_KEYS, SELECTION_KEY, RunRequest
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.run_trace import (
    COORDINATOR_DIRECTORY_NAME,
    read_output_history_ids,
    read_trace,
)
from ltps.launcher.sources import SourceSnapshot
from ltps.logs.control_events import JobEnded
from ltps.logs.event_log import list_logs

LEGACY_INPUTS_NAME = "inputs.json"


def complete_run_request(
    request: RunRequest, output_directory: Path, config: JobConfig, sources: SourceSnapshot
) -> RunRequest:
    """Add the inputs and what the directory shows. Call it before the launch record is replaced."""
    inputs = _select_inputs(config.job.model_dump(mode="json")) | sources.compute_digests()
    request = msgspec.structs.replace(
        request,
        inputs=inputs,
        output_directory=ascii(str(output_directory.resolve())),
        step_count=config.job.step_count,
        history_ids=read_output_history_ids(output_directory),
        ended_launch_ids=read_trace(output_directory / COORDINATOR_DIRECTORY_NAME).ended_launch_ids,
    )
    summary = load_summary(output_directory) if list_logs(output_directory) else None
    if summary is None or summary.saved_step is None:
        return request
    _, record = select_run(find_stores([output_directory / COLLECTED_STORE_NAME]))
    run = record.run if record else _read_legacy_run(output_directory, summary.ended)
    ended = summary.ended
    is_finished = bool(ended and ended.exit_code == ExitCode.FINISHED and not ended.is_provisional)
    return msgspec.structs.replace(
        request,
        logged_saved_step=summary.saved_step,
        local_run=run,
        is_logged_as_finished=is_finished,
    )


def compute_input_digests(config: JobConfig, inputs: dict[str, Any]) -> dict[str, str]:
    """Return digests of the job's keys and of `inputs`, with one for a script and its modules."""
    section = config.checkpoint
    groups: dict[str, list[Any]] = {
        SELECTION_KEY: [section.best_metric, section.best_mode, section.best_threshold]
    }
    for key, value in sorted((_select_inputs(config.job.model_dump(mode="json")) | inputs).items()):
        if value is not None:
            groups.setdefault(key.partition("'s module")[0], []).append(value)
    return {key: compute_checksum([ascii(values).encode()])[:16] for key, values in groups.items()}


def check_warm_start_exists(config: JobConfig) -> None:
    if isinstance(path := config.job.get_warm_start(), Path) and not path.exists():
        raise ConfigError(f"{config.job.describe_warm_start()}: no such file or directory")


def _select_inputs(job_section: dict[str, Any]) -> dict[str, Any]:
    return {key: job_section.get(key.removeprefix("job.")) for key in JOB_KEYS}


def _read_legacy_run(directory: Path, ended: JobEnded | None) -> RunRecord:
    """Migrate what releases up to 0.2 recorded only in the output directory."""
    inputs, path = {}, directory / LEGACY_INPUTS_NAME
    with contextlib.suppress(OSError, msgspec.DecodeError):
        job = msgspec.json.decode((directory / LAUNCH_RECORD_NAME).read_bytes())["config"]["job"]
        if "initial_checkpoint" not in job:  # Release 0.1 has only this file, which is replaced.
            replace_file(path, msgspec.json.encode({"inputs": _select_inputs(job)}))
    with contextlib.suppress(OSError, msgspec.DecodeError):
        inputs = msgspec.json.decode(path.read_bytes())["inputs"]
    best = _read_legacy_best(directory / BEST_DIRECTORY_NAME)
    if ended is None or ended.saved_step is None:
        return RunRecord(inputs, best=best)
    outcome, step = Outcome(ExitCode(ended.exit_code), ended.reason), ended.saved_step
    ending = RunEnding(outcome, CheckpointId(0, step), (directory / MODEL_FILE_NAME).exists())
    stop_reason = ended.reason.partition(": ")[2] if ended.exit_code == ExitCode.FINISHED else ""
    stop_request = StopRequest(step, stop_reason) if stop_reason else None
    return RunRecord(inputs, stop_request=stop_request, ending=ending, best=best)


def _read_legacy_best(directory: Path) -> BestRecord | None:
    manifests = [item for store in find_stores([directory]) for item in store.list_manifests()]
    with contextlib.suppress(CorruptDataError):
        if manifests and (score := read_score(directory)):
            return BestRecord(manifests[-1], score.metrics)
    return None
