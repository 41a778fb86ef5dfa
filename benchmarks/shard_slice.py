"""Checkpoints and faults on a few shards of the `full` job's size, behind rate-limited links.

    python -m benchmarks.shard_slice server:1=drain server:2=slow

Each shard has a server host and a host of 8 workers, which gives it the row load of the full job.
A spare server in each site stands for the many that would share the work of a missing one.
"""

import contextlib
import json
import os
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.recovery import describe_steps, measure_fault, print_summary
from benchmarks.testbed import Testbed
from ltps.config.loading import load_config
from ltps.workloads.options import PRESETS
from tests.recovery.support import wait_for_next_event
from tests.support.jobs import Job, JobRunner

SITES = ["a", "b"]
_FULL_CLUSTER = load_config("full", []).cluster
WORKERS_PER_HOST = _FULL_CLUSTER.worker_count // _FULL_CLUSTER.shard_count
ROWS_PER_SHARD = PRESETS["full"].segment_count // _FULL_CLUSTER.shard_count


def start_hosts(
    jobs: JobRunner,
    testbed: Testbed,
    server_count: int,
    settings: list[str],
    job_file: Path | str = "full",
    workers_per_host: int = WORKERS_PER_HOST,
) -> Job:
    """Start the servers' hosts, then a host of workers per shard, and return the coordinator's."""
    last_host = testbed.host_count - 1
    shard_count = last_host - server_count
    settings = [
        f"cluster.sites={json.dumps(SITES)}",
        f"cluster.shard_count={shard_count}",
        f"cluster.server_count={server_count}",
        f"cluster.worker_count={workers_per_host * shard_count}",
        *settings,
    ]
    jobs.coordinator = f"{testbed.get_address(last_host)}:7000"
    hosts = [
        jobs.start_node(
            job_file,
            f"host-{host}",
            *(f"--set={assignment}" for assignment in settings),
            site=SITES[host % len(SITES)],
            server_count=int(host < server_count),
            worker_count=workers_per_host * (server_count <= host < last_host),
            run_coordinator=host == last_host,
            command_prefix=testbed.build_command(host, []),
        )
        for host in range(testbed.host_count)
    ]
    return hosts[-1]


def measure_checkpoints(job: Job, count: int) -> None:
    end = job.wait_for_step(10)["time"]
    for _ in range(count):
        start = wait_for_next_event(job, "checkpoint_started", end)["time"]
        saved = wait_for_next_event(job, "checkpoint_saved", start)
        print(f"no fault: {describe_steps(job, end, None, start)}")
        steps = describe_steps(job, start, None, end := saved["time"])
        print(f"checkpoint of {saved['duration_s']:.1f} s: {steps}", flush=True)


def run_benchmark(
    faults: Annotated[list[str] | None, typer.Argument(help="As in benchmarks.recovery.")] = None,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
    shard_count: int = 4,
    spare_count: int = len(SITES),
    checkpoint_count: int = 1,
    hidden_sizes: Annotated[
        str, typer.Option(help="The default gives 4 shards the full job's dense rows each.")
    ] = "256,128,64",
    host_mbit: float = 400,
    loss_percent: float = 2,
    window_s: float = 10,
    output_directory: Path | None = None,
) -> None:
    """Measure checkpoints, then inject each fault in turn. Requires root."""
    arguments = [
        f"--segment-count={ROWS_PER_SHARD * shard_count}",
        f"--hidden-sizes={hidden_sizes}",
    ]
    server_count = shard_count + spare_count
    last_host = server_count + shard_count
    assignments = [
        "job.step_count=1000000",
        "checkpoint.interval_s=20",
        f"job.arguments={json.dumps(['full', *arguments])}",
        *(settings or []),
    ]
    testbed = Testbed(f"slice{os.getpid()}", last_host + 1, len(SITES), host_mbit=host_mbit)
    with testbed, contextlib.ExitStack() as stack:
        directory = output_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        testbed.set_loss(loss_percent)
        jobs = stack.enter_context(JobRunner(directory))
        job = start_hosts(jobs, testbed, server_count, assignments)
        measure_checkpoints(job, checkpoint_count)
        for fault in faults or []:
            result = measure_fault(job, fault, window_s, testbed.build_command(last_host, []))
            print(f"{fault}: {result}", flush=True)
        print_summary(job)


if __name__ == "__main__":
    typer.run(run_benchmark)
