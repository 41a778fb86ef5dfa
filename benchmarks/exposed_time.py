"""The exposed time of a step: its duration minus plain PyTorch's computation of the same batch.

    python -m benchmarks.exposed_time run dcn attention ranker
    python -m benchmarks.exposed_time report OUTPUT_DIRECTORY

`run` gives the hosts of `benchmarks.shard_slice` network namespaces. `report` reads a run of
benchmarks/exposed_time.toml on real hosts.
"""

import contextlib
import json
import os
import statistics
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from benchmarks import shard_slice
from benchmarks.jobs import JOB_TIMEOUT_S, query_job
from benchmarks.overlap_models import MODES, PLAIN_METRIC_NAME, WARM_UP_STEP_COUNT, get_mode
from benchmarks.testbed import Testbed
from ltps.logs.event_log import read_events
from tests.support.jobs import JobRunner

JOB_PATH = Path(__file__).with_suffix(".toml")
app = typer.Typer(help=__doc__)


@app.command("report")
def print_exposed_times(output_directory: Path) -> None:
    """Print medians over the workers and steps in the coordinator's output directory."""
    plain_times, intervals = defaultdict(list), defaultdict(list)
    for event in read_events(output_directory):
        if event["event"] == "metrics" and PLAIN_METRIC_NAME in event["values"]:
            plain_times[event["step"]].append(event["values"][PLAIN_METRIC_NAME])
        elif event["event"] == "worker_step" and event["interval_ms"]:
            # An interval includes the previous step's exchange, and the private rows before that.
            mode = get_mode(step := event["step"])
            if step > WARM_UP_STEP_COUNT and mode == get_mode(step - 2):
                intervals[mode].append(event["interval_ms"])
    plain_ms = statistics.median(item for items in plain_times.values() for item in items)
    slowest_ms = statistics.median(map(max, plain_times.values()))
    print(f"plain PyTorch: {plain_ms:.0f} ms, and {slowest_ms:.0f} on a step's slowest worker")
    for mode in MODES[1:]:
        print(f"exposed, {mode}: {statistics.median(intervals[mode]) - plain_ms:.0f} ms")
    print(f"overlap: {query_job('report', output_directory)['overlap']}", flush=True)


@app.command("run")
def run_models(
    models: list[str],
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
    shard_count: int = 3,
    workers_per_host: int = shard_slice.WORKERS_PER_HOST,
    host_mbit: float = 400,
    loss_percent: float = 2,
) -> None:
    """Each shard has a server host and a host of workers. Requires root and a core per worker."""
    for model in models:
        arguments = [model, f"--segment-count={shard_slice.ROWS_PER_SHARD * shard_count}"]
        assignments = [f"job.arguments={json.dumps(arguments)}", *(settings or [])]
        site_count = len(shard_slice.SITES)
        testbed = Testbed(f"exposed{os.getpid()}", 2 * shard_count + 1, site_count, 0, host_mbit)
        with tempfile.TemporaryDirectory() as path:
            with contextlib.redirect_stdout(None), testbed, JobRunner(Path(path)) as jobs:
                testbed.set_loss(loss_percent)
                job = shard_slice.start_hosts(
                    jobs, testbed, shard_count, assignments, JOB_PATH, workers_per_host
                )
                job.wait_for_exit(timeout_s=JOB_TIMEOUT_S)
            print(model)
            print_exposed_times(job.output_directory)


if __name__ == "__main__":
    app()
