"""Reads the timing events of a job's last steps from the ends of its logs."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from ltps.analysis.node_summaries import ProcessSummary
from ltps.analysis.summary import JobSummary
from ltps.logs.event_log import get_log_root, list_logs
from ltps.logs.exchange_events import StepClosed, WorkerStep
from ltps.logs.link_events import TransportCounters
from ltps.logs.segments import iterate_lines_backwards

StepKey = tuple[int, int]
"""A generation and a step."""

_EVENT_TYPES = WorkerStep, StepClosed, TransportCounters
_PREFIXES = tuple(f'{{"event":"{item.__struct_config__.tag}"'.encode() for item in _EVENT_TYPES)


class _Times(msgspec.Struct):
    time: float
    monotonic: float


_EVENT_DECODER = msgspec.json.Decoder(WorkerStep | StepClosed | TransportCounters)
_TIMES_DECODER = msgspec.json.Decoder(_Times)


@dataclass(slots=True)
class RecentLog:
    """The lists have the newest event first."""

    process: ProcessSummary
    steps: list[WorkerStep | StepClosed]
    counters: list[tuple[float, TransportCounters]]
    """Each with its `monotonic`."""
    middle_time: float = 0.0
    """The wall clock time in the middle of `steps`."""
    wall_offset_s: float = 0.0
    """`time` less `monotonic`, at that time."""


def _iterate_events(directory: Path) -> Iterator[tuple[bytes, Any]]:
    for line in iterate_lines_backwards(directory):
        if line.startswith(_PREFIXES):
            try:
                yield line, _EVENT_DECODER.decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                continue  # The summary reports corrupt lines.


def _read_log(
    directory: Path, process: ProcessSummary, first_key: StepKey, step_count: int
) -> RecentLog:
    log, keys, lines = RecentLog(process, [], []), set[StepKey](), []
    for line, event in _iterate_events(directory):
        if isinstance(event, TransportCounters):
            log.counters.append((_TIMES_DECODER.decode(line).monotonic, event))
            continue
        keys.add(key := (event.generation, event.step))
        if key < first_key or len(keys) > step_count:
            break
        log.steps.append(event)
        lines.append(line)
    if lines:
        times = _TIMES_DECODER.decode(lines[len(lines) // 2])
        log.middle_time, log.wall_offset_s = times.time, times.time - times.monotonic
    return log


def read_recent_logs(
    output_directory: Path, summary: JobSummary, step_count: int
) -> tuple[list[StepKey], list[RecentLog]]:
    """Return the last `step_count` steps in order, and the logs that have any of them."""
    processes = {
        name: process
        for name in list_logs(output_directory)
        if (process := summary.processes.get(name.partition("-")[2])) and process.generation >= 0
    }
    keys, logs = list[StepKey](), []
    for name, process in sorted(processes.items(), key=lambda item: _get_key(item[1]))[::-1]:
        first_key = keys[0] if len(keys) == step_count else (0, 0)
        if _get_key(process) >= first_key:
            log = _read_log(get_log_root(output_directory) / name, process, first_key, step_count)
            keys = sorted({*keys, *((item.generation, item.step) for item in log.steps)})
            keys = keys[-step_count:]
            logs += [log] if log.steps else []
    return keys, logs


def _get_key(process: ProcessSummary) -> StepKey:
    return process.generation, process.step
