"""Measures what a killed, paused, drained or slowed process costs a running job.

python -m benchmarks.recovery reference server:1 worker:2=pause server:0=drain server:2=slow

"slow" runs a process for a seventh of the time, and "half" for half of it.

python -m benchmarks.recovery hosts worker relay worker-host server server-host rotation

The job "hosts" has a DataLoader and several launchers; see benchmarks/lost_time.py.
"""

import math
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.lost_time import measure_lost_times
from ltps.logs.event_log import Record
from tests.recovery.support import throttle_process
from tests.support.jobs import LTPS_COMMAND, Job, JobRunner

WARM_UP_STEP_COUNT = 30
SLOWDOWN_FACTORS = {"slow": 7, "half": 2}
SLOWDOWN_DURATION_S = 20


def describe_steps(job: Job, start: float, excluded_node: str | None, end: float = math.inf) -> str:
    """Summarize the steps that shards and the other workers completed from `start` to `end`."""
    deadline_ms = job.read_events("job_started")[0]["config"]["sync"]["step_deadline_ms"]
    records: list[Record] = job.read_events("step_closed", hop="shard")
    records += job.read_events("worker_step")
    intervals_ms = sorted(
        record["interval_ms"]
        for record in records
        if start < record["time"] < end
        and record["interval_ms"]
        and record["node"] != excluded_node
    )
    miss_count = sum(interval_ms > deadline_ms for interval_ms in intervals_ms)
    return (
        f"step mean {statistics.mean(intervals_ms):.0f} ms, "
        f"median {statistics.median(intervals_ms):.0f} ms, max {intervals_ms[-1]:.0f} ms, "
        f"{miss_count} of {len(intervals_ms)} intervals over the deadline"
    )


def describe_changes(job: Job, start: float) -> str:
    """List the workers' mean steps around the first step of each placement change."""
    steps, text = job.read_events("worker_step"), ""
    for change in job.read_events("placement_changed"):
        if change["time"] > start and (first_step := change.get("first_step")):
            groups = (
                [item["interval_ms"] or 0 for item in steps if item["step"] == step]
                for step in range(first_step - 2, first_step + 4)
            )
            means = " ".join(f"{statistics.mean(group):.0f}" for group in groups if group)
            text += f"\n  {change['reason']}; from 2 steps before: {means} ms"
    return text


def measure_slowdown(job: Job, node: str, factor: int, window_s: float) -> str:
    start = time.time()
    with throttle_process(job.get_process(node)["pid"], factor):
        time.sleep(window_s)
        slowed = describe_steps(job, start, None)
        time.sleep(max(0, start + SLOWDOWN_DURATION_S + window_s - time.time()))
        recovered = describe_steps(job, start + SLOWDOWN_DURATION_S, None)
    changes = [
        f"{record['time'] - start:.1f} s: {record.get('name', '')} {record['reason']}"
        for event in ("slow_server_detected", "placement_changed", "generation_started")
        for record in job.read_events(event)
        if record["time"] > start
    ]
    return "\n  ".join([slowed, *changes, f"from {SLOWDOWN_DURATION_S} s: {recovered}"])


def measure_fault(job: Job, fault: str, window_s: float, command_prefix: Sequence[str] = ()) -> str:
    """`command_prefix` runs a command on the host of `job`."""
    node, _, action = fault.partition("=")
    if action in SLOWDOWN_FACTORS:
        return measure_slowdown(job, node, SLOWDOWN_FACTORS[action], window_s)
    start = time.time()
    if action == "drain":
        command = [*command_prefix, *LTPS_COMMAND, "drain", job.output_directory, node]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    job.signal_node(node, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
    time.sleep(window_s)
    if action == "pause":
        job.signal_node(node, signal.SIGCONT)
        time.sleep(window_s)
    rollbacks = [item for item in job.read_events("generation_started") if item["time"] > start]
    if not rollbacks:
        return f"no rollback; {describe_steps(job, start, node)}{describe_changes(job, start)}"
    first_steps = [
        job.wait_for_step(0, generation=rollbacks[0]["generation"], shard=shard)
        for shard in range(len(rollbacks[0]["shard_servers"]))
    ]
    return (
        f"next step on all shards after {max(item['time'] for item in first_steps) - start:.2f} s"
    )


def print_summary(job: Job) -> None:
    durations_s = sorted(item["duration_s"] for item in job.read_events("checkpoint_saved"))
    print(f"checkpoints: p50 {statistics.median(durations_s):.1f} s, max {durations_s[-1]:.1f} s")
    if frozen_ms := sorted(item["frozen_ms"] for item in job.read_events("shard_released")):
        median_ms = statistics.median(frozen_ms)
        print(f"{len(frozen_ms)} freezes: p50 {median_ms:.0f} ms, max {frozen_ms[-1]:.0f} ms")
    counters = job.read_events("transport_counters")
    peak = max(item["max_rss_bytes"] for item in counters if item["node"].startswith("server"))
    print(f"peak server memory: {peak >> 20} MiB")


def run_benchmark(
    job_name: str,
    faults: Annotated[
        list[str], typer.Argument(help="NODE to kill, or NODE=pause|drain|slow|half.")
    ],
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
    drop: float = 0.02,
    window_s: float = 10,
) -> None:
    """Inject each fault in turn into a job that has sync.step_deadline_ms."""
    if job_name == "hosts":
        measure_lost_times(faults, settings or [], window_s)
        return
    assignments = ["job.step_count=1000000", "checkpoint.interval_s=5", *(settings or [])]
    with tempfile.TemporaryDirectory() as directory, JobRunner(Path(directory)) as jobs:
        options = [f"--set={assignment}" for assignment in assignments]
        job = jobs.start_job(job_name, *options, faults=[{"drop": drop}])
        job.wait_for_step(WARM_UP_STEP_COUNT)
        start = job.wait_for_event("checkpoint_saved")["time"]
        time.sleep(window_s)
        print(f"no fault: {describe_steps(job, start, None)}")
        for fault in faults:
            print(f"{fault}: {measure_fault(job, fault, window_s)}", flush=True)
        print_summary(job)


if __name__ == "__main__":
    typer.run(run_benchmark)
