"""The table of phases. Each figure is computed per step, and its median over the steps is shown."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from ltps.analysis.phases.clocks import Clocks
from ltps.analysis.phases.recent_events import RecentLog, StepKey, read_recent_logs
from ltps.analysis.records import get_script_ms
from ltps.analysis.summary import JobSummary
from ltps.logs.exchange_events import StepClosed, WorkerStep
from ltps.logs.link_events import TransportCounters

MAX_STEP_COUNT = 200
MAX_LAST_NODE_COUNT = 3
START = "worker starts the step"
_HOP_NAMES = {"relay": "relay", "aggregator": "aggregator", "shard": "owner"}

Matrix = NDArray[np.float64]
"""By step and process. NaN stands for a missing value."""


class Spread(msgspec.Struct):
    """Over the processes."""

    name: str
    p50: float
    p90: float
    max: float
    last_nodes: dict[str, int]
    """In how many steps each had the maximum. The workers of a host count together."""


class PhaseTable(msgspec.Struct):
    first_step: int
    last_step: int
    step_count: int
    step_time_ms: float
    """The median time between the starts of two steps."""
    phases_ms: list[Spread]
    """The ends of the phases, after the median worker's start of the step."""
    worker_times_ms: list[Spread]
    usage_per_step: list[Spread]
    """Of each process's mean over the steps."""
    max_clock_correction_ms: float
    max_clock_error_ms: float | None
    """None if some process's clock was not compared with the leader's."""


def _iterate_phase_ends(event: WorkerStep | StepClosed) -> Iterator[tuple[str, int, float | None]]:
    """Yield each phase's name, its step, and the milliseconds from its end to the event's time."""
    step = event.step
    if isinstance(event, StepClosed):
        prefix = f"{_HOP_NAMES[event.hop]} has closed the"
        yield f"{prefix} first tile", step, event.first_tile_ms
        yield f"{prefix} last tile", step, event.last_tile_ms
        if event.private_stage_ms is not None:
            yield f"{prefix} shared rows", step, event.dense_stage_ms or 0.0
            yield f"{prefix} private rows", step, -event.private_stage_ms
    elif phases := event.phases:
        yield START, step, phases.start
        yield "worker has pushed its rows", step, phases.row_push
        yield "worker has computed", step, 0.0
        yield "worker has its next data", step - 1, phases.data
        yield "worker has its next rows", step - 1, phases.rows
        yield "worker has its next first tile", step - 1, phases.first_tile
        yield "worker has its next last tile", step - 1, phases.last_tile
        yield "worker starts the next step", step - 1, phases.start


def _get_event_time(event: WorkerStep | StepClosed) -> float | None:
    if isinstance(event, StepClosed):
        return event.close_time
    return event.phases.push_time if event.phases else None


def _iterate_worker_times(event: WorkerStep) -> Iterator[tuple[str, float]]:
    if event.interval_ms is not None and (script_ms := get_script_ms(event)) is not None:
        yield "script", script_ms
        yield "script: waiting for data", event.loading_ms
        yield "script: computing", max(script_ms - event.loading_ms, 0)
        yield "in ltps", max(event.interval_ms - script_ms - event.wait_ms, 0)
        yield "waiting for parameters", event.wait_ms


def _collect_matrices(
    keys: list[StepKey], logs: list[RecentLog], offsets_s: list[float]
) -> tuple[dict[str, Matrix], dict[str, Matrix]]:
    """Return the ends of the phases in Unix milliseconds, and the workers' durations."""
    ends, durations = (
        defaultdict[str, Matrix](lambda: np.full((len(keys), len(logs)), math.nan))
        for _ in range(2)
    )
    rows = {key: row for row, key in enumerate(keys)}
    for column, (log, offset_s) in enumerate(zip(logs, offsets_s, strict=True)):
        for event in log.steps:
            row, time = rows.get((event.generation, event.step)), _get_event_time(event)
            if row is None or time is None:
                continue
            for name, duration_ms in (
                _iterate_worker_times(event) if isinstance(event, WorkerStep) else ()
            ):
                durations[name][row, column] = duration_ms
            for name, step, lead_ms in _iterate_phase_ends(event):
                if lead_ms is not None and (row := rows.get((event.generation, step))) is not None:
                    ends[name][row, column] = 1000 * (time + offset_s) - lead_ms
    return ends, durations


def _compute_spreads(matrices: dict[str, Matrix], labels: list[str]) -> Iterator[Spread]:
    for name, matrix in matrices.items():
        if len(matrix := matrix[~np.isnan(matrix).all(axis=1)]):
            quantiles = np.median(np.nanpercentile(matrix, (50, 90, 100), axis=1), axis=1)
            counts = Counter(labels[column] for column in np.nanargmax(matrix, axis=1))
            p50, p90, maximum = quantiles.round(2).tolist()
            yield Spread(name, p50, p90, maximum, dict(counts.most_common(MAX_LAST_NODE_COUNT)))


def _read_usage(counters: TransportCounters, site: str) -> dict[str, float]:
    sent_bytes = counters.sent_bytes_by_site
    remote_bytes = sum(count for key, count in sent_bytes.items() if key not in ("", site))
    return {
        "CPU time, ms": 1000 * counters.cpu_s,
        "paced, ms": 1000 * counters.rate_limited_s,
        "sent, MB": sum(sent_bytes.values()) / 1e6,
        "sent to other sites, MB": remote_bytes / 1e6,
    }


def _collect_usage(
    logs: list[RecentLog], offsets_s: list[float], start_times_ms: Matrix
) -> dict[str, Matrix]:
    """Return one row, from each process's first and last counters between `start_times_ms`."""
    usage: dict[str, Matrix] = defaultdict(lambda: np.full((1, len(logs)), math.nan))
    for column, (log, offset_s) in enumerate(zip(logs, offsets_s, strict=True)):
        samples = [(1000 * (time + offset_s), counters) for time, counters in log.counters]
        samples = [item for item in samples if start_times_ms[0] <= item[0] <= start_times_ms[-1]]
        if len(samples) < 2:
            continue
        header, times_ms = log.process.header, [samples[-1][0], samples[0][0]]
        step_count = np.ptp(np.interp(times_ms, start_times_ms, np.arange(len(start_times_ms))))
        first, last = (_read_usage(samples[index][1], header.site) for index in (-1, 0))
        for name in first if step_count >= 1 else ():
            role = header.node.partition(":")[0]
            usage[f"{role}: {name}"][0, column] = (last[name] - first[name]) / step_count
    return {name: usage[name] for name in sorted(usage) if np.nanmax(usage[name]) >= 0.005}


def _list_labels(logs: list[RecentLog]) -> list[str]:
    nodes = [log.process.header.node for log in logs]
    hosts = [log.process.started.host if log.process.started else "" for log in logs]
    if len(set(hosts)) == 1 or not all(hosts):
        return nodes
    is_worker = [node.startswith("worker") for node in nodes]
    counts = Counter(zip(hosts, is_worker, strict=True))
    return [
        host if flag and counts[host, flag] > 1 else f"{node} on {host}"
        for node, host, flag in zip(nodes, hosts, is_worker, strict=True)
    ]


def build_phase_table(output_directory: Path, summary: JobSummary) -> PhaseTable | None:
    """Return None unless the logs have the phases of two consecutive steps."""
    keys, logs = read_recent_logs(output_directory, summary, MAX_STEP_COUNT)
    clocks, labels = Clocks(summary.processes.values()), _list_labels(logs)
    corrections_s = [clocks.estimate_correction(log.process, log.middle_time) for log in logs]
    offsets_s = [log.wall_offset_s + item for log, item in zip(logs, corrections_s, strict=True)]
    ends, durations = _collect_matrices(keys, logs, offsets_s)
    origins = np.ma.median(np.ma.masked_invalid(ends[START]), axis=1).filled(math.nan)
    start_times_ms = origins[~np.isnan(origins)]
    if len(start_times_ms) < 2:
        return None
    phases = _compute_spreads({key: item - origins[:, None] for key, item in ends.items()}, labels)
    usage = list(_compute_spreads(_collect_usage(logs, offsets_s, start_times_ms), labels))
    errors_ms = [clocks.get_max_error_ms(log.process) for log in logs]
    return PhaseTable(
        first_step=keys[0][1],
        last_step=keys[-1][1],
        step_count=len(start_times_ms),
        step_time_ms=round(float(np.median(np.diff(start_times_ms))), 2),
        phases_ms=sorted(phases, key=lambda spread: spread.p50),
        worker_times_ms=list(_compute_spreads(durations, labels)),
        usage_per_step=usage,
        max_clock_correction_ms=round(1000 * max(map(abs, corrections_s)), 2),
        max_clock_error_ms=None if None in errors_ms else max(item or 0 for item in errors_ms),
    )
