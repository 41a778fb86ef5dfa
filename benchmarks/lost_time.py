"""Measures the time that each kind of failure costs a job with a DataLoader.

Each host is a launcher on this machine: the coordinator's, three with a server, two with two
workers, and one with two spares. A lost host is replaced once the job trains again.
"""

import contextlib
import itertools
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from tests.support.jobs import Job, JobRunner, wait_until

SCRIPT = Path(__file__).with_name("loader_model.py")
SETTINGS = {
    "job.arguments": ["100", "20"],
    "cluster.worker_count": 4,
    "cluster.shard_count": 3,
    "checkpoint.interval_s": 60,
}
ROTATED_FAULTS = "worker", "worker-host", "server-host"
ROTATION_INTERVAL_S, ROTATION_COUNT = 30, 2
REPLACEMENT_START_S = 10


class HostCluster:
    def __init__(self, jobs: JobRunner, settings: Sequence[str]) -> None:
        self._jobs, self._options = jobs, [f"--set={item}" for item in settings]
        self._job_file = jobs.write_job(SCRIPT, SETTINGS)
        self._hosts: dict[str, Job] = {}
        self.job = self._start_host(run_coordinator=True)
        for _ in range(3):
            self._start_host(server_count=1)
        for _ in range(2):
            self._start_host(worker_count=2)
        self.job.wait_for_step(0)
        self._start_host(worker_count=2)

    def _start_host(self, **options: int) -> Job:
        name = f"host-{len(self._hosts)}"
        self._hosts[name] = self._jobs.start_node(self._job_file, name, *self._options, **options)
        return self._hosts[name]

    def inject_fault(self, fault: str) -> float:
        """Return its time, once the job trains again."""
        role, _, scope = fault.partition("-")
        owner = self.job.read_events("step_closed", hop="shard", shard=1)[-1]["node"]
        process = self.job.get_process(owner if role == "server" else "worker:1")
        if role == "relay":
            directory = str(Path(process["data_directory"]).parent)
            process = self.job.read_events("process_started", data_directory=directory)[-1]
        generation = self.job.read_events("generation_started")[-1]["generation"]
        start_time = time.time()
        if scope:
            parts = Path(process["data_directory"]).parts
            next(host for name, host in self._hosts.items() if name in parts).kill_host()
        else:
            os.kill(process["pid"], signal.SIGKILL)
        self.job.wait_for_event("step_closed", lambda item: item["generation"] > generation)
        if scope:
            self._start_host(**{f"{role}_count": 2 if role == "worker" else 1})
        return start_time

    def list_step_times(self) -> dict[int, float]:
        """Return when shard 0 first applied each step."""
        records = self.job.read_events("step_closed", hop="shard", shard=0)
        return {item["step"]: item["time"] for item in reversed(records)}

    def measure_span(self, start_time: float, duration_s: float) -> tuple[int, float]:
        """Return the new steps in about `duration_s` from `start_time`, and their seconds."""
        time.sleep(max(0, start_time + duration_s - time.time()))
        wait_until(lambda: max(self.list_step_times().values()) > start_time + duration_s)
        times = self.list_step_times()
        first = max(step for step, value in times.items() if value < start_time)
        last = min(step for step, value in times.items() if value > start_time + duration_s)
        return last - first, times[last] - times[first]

    def describe_recoveries(self, start_time: float) -> str:
        return "; ".join(
            f"{'rewind' if item.get('is_rewind') else 'rollback'} after "
            f"{item['time'] - start_time:.2f} s {item.get('rollback_cause') or ''}".strip()
            for item in self.job.read_events("generation_started")
            if item["time"] > start_time
        )


def measure_lost_times(faults: Sequence[str], settings: Sequence[str], window_s: float) -> None:
    output = sys.stdout
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.redirect_stdout(sys.stderr),
        JobRunner(Path(directory)) as jobs,
    ):
        cluster = HostCluster(jobs, settings)
        time.sleep(REPLACEMENT_START_S)
        step_count, duration_s = cluster.measure_span(time.time(), 2 * window_s)
        step_s, times = duration_s / step_count, sorted(cluster.list_step_times().values())
        median_s = statistics.median(b - a for a, b in itertools.pairwise(times[-step_count:]))
        print(f"no fault: mean {1000 * step_s:.1f} ms, median {1000 * median_s:.1f}", file=output)
        for fault in (item for item in faults if item != "none"):
            if fault == "rotation":
                start_time, names = time.time(), ROTATED_FAULTS * ROTATION_COUNT
                for index, name in enumerate(names):
                    time.sleep(max(0, start_time + index * ROTATION_INTERVAL_S - time.time()))
                    cluster.inject_fault(name)
                span_s = len(names) * ROTATION_INTERVAL_S
            else:
                start_time = cluster.inject_fault(fault)
                span_s = time.time() - start_time + window_s
            step_count, duration_s = cluster.measure_span(start_time, span_s)
            print(
                f"{fault}: {duration_s - step_count * step_s:.2f} s lost, "
                f"{step_count * step_s / duration_s:.0%} of the speed in {duration_s:.0f} s "
                f"({cluster.describe_recoveries(start_time)})",
                file=output,
                flush=True,
            )
