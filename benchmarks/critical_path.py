"""Trace the critical path of a job's steps from its logs. The hosts must share a clock.

Usage: python -m benchmarks.critical_path OUTPUT_DIRECTORY
"""

import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from ltps.logs.event_log import read_events

_STAGE_LABELS = {
    "push": "push",
    "start": "next step's start",
    # StepClosed is logged after the step's private stage, if it has one.
    **{hop: f"{hop}'s last stage" for hop in ("relay", "aggregator", "shard")},
}


def format_critical_path(events: Iterable[dict]) -> str:
    """Return when each stage ends, in milliseconds after the step's last push."""
    times: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    own_times_ms, script_times_ms = [], []
    for event in events:
        if event["event"] == "step_closed":
            times[event["hop"]][event["step"]].append(event["time"])
        elif event["event"] == "worker_step":
            times["push"][event["step"]].append(event["time"])
            if event["interval_ms"] is not None:
                own_times_ms.append(event["interval_ms"] - event["wait_ms"])
                script_times_ms.append(event.get("script_ms") or 0)
                times["start"][event["step"] - 1].append(event["time"] - own_times_ms[-1] / 1000)
    lines = [f"own time {np.mean(own_times_ms):.1f} ms, script {np.mean(script_times_ms):.1f} ms"]
    for stage in filter(times.__contains__, _STAGE_LABELS):
        offsets_ms = [
            1000 * (np.percentile(values, (50, 100)) - max(times["push"][step]))
            for step, values in times[stage].items()
            if step in times["push"]
        ]
        (median, last), (_, last_p99) = np.percentile(offsets_ms, (50, 99), axis=0)
        label = _STAGE_LABELS[stage]
        lines.append(f"{label}: median {median:.1f}, last {last:.1f}, p99 of last {last_p99:.1f}")
    return "\n".join(lines)


if __name__ == "__main__":
    print(format_critical_path(read_events(Path(sys.argv[1]))))
