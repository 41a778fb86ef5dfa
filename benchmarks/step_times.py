"""One definition of step time for all systems: the interval between a worker's pushes."""

from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

WARMUP_STEP_COUNT = 3
"""Excluded from the percentiles, but not from the mean."""

StepTimes = list[dict[int, float]]
"""For each worker, the Unix time of its push by step."""


def read_peer_step_times(output_directory: Path) -> StepTimes:
    return [
        dict(enumerate(map(float, lines)))
        for path in output_directory.glob("worker-*.steps")
        if (lines := path.read_text().split())
    ]


def select_step_times(events: Iterable[dict]) -> StepTimes:
    times_by_worker: dict[str, dict[int, float]] = defaultdict(dict)
    for event in events:
        if event["event"] == "worker_step":
            times_by_worker[event["node"]][event["step"]] = event["time"]
    return list(times_by_worker.values())


def select_waits_ms(events: Iterable[dict]) -> list[float]:
    return [
        event["wait_ms"]
        for event in events
        if event["event"] == "worker_step" and event["step"] >= WARMUP_STEP_COUNT
    ]


def summarize_waits(waits_ms: list[float]) -> dict[str, float]:
    """Summarize the times between two computations, in which a worker waits for parameters."""
    if not waits_ms:
        return {}
    return {
        "wait_mean_ms": round(float(np.mean(waits_ms)), 1),
        "wait_p99_ms": round(float(np.percentile(waits_ms, 99)), 1),
    }


def get_time_range(step_times: StepTimes) -> tuple[float, float]:
    times = [time for worker_times in step_times for time in worker_times.values()]
    return min(times), max(times)


def summarize_step_times(step_times: StepTimes) -> dict[str, float]:
    """Return the step count and the statistics for which there are enough steps."""
    last_step = max(map(max, step_times), default=-1)
    summary: dict[str, float] = {"step_count": last_step + 1}
    if last_step > 0:
        start_time, end_time = get_time_range(step_times)
        summary["mean_ms"] = round(1000 * (end_time - start_time) / last_step, 1)
    if last_step > WARMUP_STEP_COUNT:
        intervals = np.concatenate(
            [np.diff(sorted(times.values()))[WARMUP_STEP_COUNT:] for times in step_times]
        )
        for name, percent in (("p50_ms", 50), ("p99_ms", 99), ("max_ms", 100)):
            summary[name] = round(1000 * float(np.percentile(intervals, percent)), 1)
    return summary
