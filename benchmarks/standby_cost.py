"""Measures what standby copies cost a server, and how long the job then needs for a lost one.

    python -m benchmarks.standby_cost reference off 0 1 8
    python -m benchmarks.standby_cost slice off 0 1 8

The numbers are values of checkpoint.standby_interval_step_count, and "off" also disables the undo
log. "slice" has two shards with the size and the row load of the `full` job's, and "dense" a tower
of 2 million parameters.
"""

import json
import signal
import statistics
import tempfile
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.shard_slice import ROWS_PER_SHARD, WORKERS_PER_HOST
from tests.support.jobs import Job, JobRunner

WARM_UP_STEP_COUNT = 64
_SMALL_CLUSTER = ['cluster.sites=["a"]', "cluster.shard_count=2"]
_SLICE_ARGUMENTS = ["full", f"--segment-count={2 * ROWS_PER_SHARD}", "--hidden-sizes=128,64,32"]
_DENSE_ARGUMENTS = ["demo", "--hidden-sizes=1400,1400", "--compute-ms=50"]
JOBS = {
    "reference": ("reference", []),
    "slice": (
        "full",
        [
            *_SMALL_CLUSTER,
            f"cluster.worker_count={2 * WORKERS_PER_HOST}",
            f"job.arguments={json.dumps(_SLICE_ARGUMENTS)}",
        ],
    ),
    "dense": (
        "reference",
        [
            *_SMALL_CLUSTER,
            "cluster.worker_count=2",
            f"job.arguments={json.dumps(_DENSE_ARGUMENTS)}",
        ],
    ),
}


def measure_steps(job: Job, step_count: int) -> str:
    nodes = {item["node"] for item in job.read_events("step_closed", hop="shard")}
    processes = [psutil.Process(job.get_process(node)["pid"]) for node in nodes]
    samples = []
    for step in WARM_UP_STEP_COUNT, WARM_UP_STEP_COUNT + step_count:
        job.wait_for_event("step_closed", lambda item, step=step: item["step"] >= step, 600)
        samples.append((time.time(), statistics.mean(sum(p.cpu_times()[:2]) for p in processes)))
    (start, start_cpu_s), (end, end_cpu_s) = samples
    step_s, rates = (end - start) / step_count, []
    for node in nodes:
        counters = job.read_events("transport_counters", node=node)
        first, *_, last = (item for item in counters if item["time"] > start)
        sizes = [sum(item["sent_bytes_by_site"].values()) for item in (first, last)]
        rates.append((sizes[1] - sizes[0]) / (last["time"] - first["time"]))
    return (
        f"step {1000 * step_s:.0f} ms; per server and step "
        f"{1000 * (end_cpu_s - start_cpu_s) / step_count:.1f} ms of CPU time and "
        f"{statistics.mean(rates) * step_s / 1e6:.1f} MB sent; "
        f"{max(process.memory_info().rss for process in processes) >> 20} MiB"
    )


def measure_loss(job: Job, step: int, signal_number: int) -> str:
    """Signal a server after `step`, and wait until a later step is applied."""
    step, start = job.wait_for_step(step)["step"], time.time()
    job.signal_node("server:1", signal_number)
    started = job.wait_for_event("generation_started", generation=2)
    if not started["is_rewind"]:
        return f"rolled back after {started['time'] - start:.1f} s"
    end = job.wait_for_step(step + 1, generation=2)["time"]
    return (
        f"rewound by {step + 1 - started['first_step']} steps after "
        f"{started['time'] - start:.1f} s, next new step after {end - start:.1f} s"
    )


def run_benchmark(
    job_name: str,
    intervals: list[str],
    step_count: int = 96,
    pause: Annotated[bool, typer.Option(help="Stop the server, like a lost host.")] = False,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
) -> None:
    """Run the job once per interval. The loss is 7 steps after a multiple of 16."""
    job_file, assignments = JOBS[job_name]
    assignments = [*assignments, "job.step_count=100000", "checkpoint.interval_s=10000"]
    for interval in intervals:
        setting = "rewind=false" if interval == "off" else f"standby_interval_step_count={interval}"
        options = [*assignments, f"checkpoint.{setting}"]
        with tempfile.TemporaryDirectory() as directory, JobRunner(Path(directory)) as jobs:
            job = jobs.start_job(
                job_file, *(f"--set={item}" for item in options + (settings or []))
            )
            job.wait_for_step(8)
            cost = measure_steps(job, step_count)
            step = (WARM_UP_STEP_COUNT + step_count + 15) // 16 * 16 + 6
            loss = measure_loss(job, step, signal.SIGSTOP if pause else signal.SIGKILL)
            print(f"interval {interval}: {cost}; {loss}", flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
