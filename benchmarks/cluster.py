"""Runs one system in the namespace testbed, with every node on a host of its own."""

import contextlib
import os
import secrets
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks import jobs
from benchmarks.critical_path import format_critical_path
from benchmarks.peers.ranker import load_state
from benchmarks.scenarios import QUEUE_KB, Condition, System
from benchmarks.step_times import (
    StepTimes,
    get_time_range,
    read_peer_step_times,
    select_step_times,
    select_waits_ms,
    summarize_step_times,
    summarize_waits,
)
from benchmarks.testbed import Testbed
from ltps.config.loading import load_config
from ltps.config.schema import JobConfig
from ltps.logs.event_log import EventFollower, read_events

_COORDINATOR_PORT = 7000
_SAMPLE_INTERVAL_S = 2


class Host(NamedTuple):
    address: str
    site: str
    worker_count: int
    server_count: int


class UsageSample(NamedTuple):
    time: float
    inter_site_bytes: int
    cpu_s: float
    max_rss_bytes: int


def list_hosts(testbed: Testbed, config: JobConfig) -> list[Host]:
    """Return the workers' hosts, the servers' hosts, and last the coordinator's."""
    cluster = config.cluster
    counts = [(1, 0)] * cluster.worker_count + [(0, 1)] * cluster.shard_count + [(0, 0)]
    return [
        Host(testbed.get_address(index), cluster.sites[index % len(cluster.sites)], *count)
        for index, count in enumerate(counts)
    ]


def build_ltps_commands(hosts: Sequence[Host], job: str, directory: Path) -> list[list[str]]:
    secret_path = directory / "secret"
    secret_path.touch(0o600)
    secret_path.write_text(secrets.token_hex(32))
    return [
        [
            *(*jobs.LTPS_COMMAND, "node", job),
            f"--coordinator={hosts[-1].address}:{_COORDINATOR_PORT}",
            f"--secret-file={secret_path}",
            f"--site={host.site}",
            f"--workers={host.worker_count}",
            f"--servers={host.server_count}",
            f"--output-directory={directory / host.address}",
            *(["--run-coordinator"] if host == hosts[-1] else []),
        ]
        for host in hosts
    ]


def build_peer_commands(
    hosts: Sequence[Host], peer: str, job: str, directory: Path
) -> list[list[str]]:
    hosts_path = directory / "hosts.txt"
    hosts_path.write_text("".join(" ".join(map(str, host)) + "\n" for host in hosts))
    return [
        [
            *(sys.executable, "-m", "benchmarks.peers", peer, job, "--save-model"),
            f"--hosts-file={hosts_path}",
            f"--host-index={index}",
            f"--output-directory={directory}",
        ]
        for index in range(len(hosts) - 1)
    ]


def sample_usage(testbed: Testbed) -> UsageSample:
    cpu_s = max_rss_bytes = 0
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_s += sum(process.cpu_times()[:2])
            max_rss_bytes = max(max_rss_bytes, process.memory_info().rss)
    return UsageSample(time.time(), testbed.read_inter_site_bytes(), cpu_s, max_rss_bytes)


def summarize_usage(samples: Sequence[UsageSample], step_times: StepTimes) -> dict[str, float]:
    """Return the usage between the first and the last sample that fall within training."""
    start_time, end_time = get_time_range(step_times)
    samples = [sample for sample in samples if start_time <= sample.time <= end_time]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    push_times = [push_time for times in step_times for push_time in times.values()]
    step_count = max(1, sum(first.time <= t < last.time for t in push_times) / len(step_times))
    return {
        "inter_site_mb": round(
            (last.inter_site_bytes - first.inter_site_bytes) / step_count / 1e6, 1
        ),
        "cpu_cores": round((last.cpu_s - first.cpu_s) / (last.time - first.time), 1),
        "max_rss_mib": max(sample.max_rss_bytes for sample in samples) >> 20,
    }


def monitor_training(
    testbed: Testbed,
    condition: Condition,
    processes: Sequence[jobs.LoggedProcess],
    has_started: Callable[[], bool],
    timeout_s: float,
) -> tuple[list[UsageSample], bool]:
    """Inject loss from the first step on. Return usage samples, and whether the job finished."""

    def is_running() -> bool:
        return sum(process.is_running() for process in processes) > 0

    deadline = time.monotonic() + jobs.JOB_TIMEOUT_S
    while is_running() and not has_started():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no step within {jobs.JOB_TIMEOUT_S} s")
        time.sleep(0.05)
    start_time, loss_percent = time.monotonic(), None
    samples: list[UsageSample] = []
    while is_running() and (training_s := time.monotonic() - start_time) < timeout_s:
        if loss_percent != condition.get_loss_percent(training_s):
            testbed.set_loss(loss_percent := condition.get_loss_percent(training_s))
        if training_s >= len(samples) * _SAMPLE_INTERVAL_S:
            samples.append(sample_usage(testbed))
        time.sleep(0.02)
    return samples, not is_running()


def run_system(
    system: System,
    condition: Condition,
    job: str,
    overrides: Sequence[str],
    directory: Path,
    timeout_s: float,
) -> dict[str, float]:
    """Train for at most `timeout_s`. Only a finished run has a held-out loss."""
    config = load_config(job, overrides)
    cluster, is_ltps = config.cluster, system.program == "ltps"
    testbed = Testbed(
        f"compare{os.getpid()}",
        host_count=cluster.worker_count + cluster.shard_count + 1,
        site_count=len(cluster.sites),
        site_mbit=condition.site_mbit,
        buffer_kb=QUEUE_KB,
    )
    hosts = list_hosts(testbed, config)
    output_directory = directory / hosts[-1].address
    follower = EventFollower(output_directory)

    def has_started() -> bool:
        return bool(select_step_times(follower.poll()) or read_peer_step_times(directory))

    with testbed, contextlib.ExitStack() as stack:
        if is_ltps:
            commands = build_ltps_commands(hosts, job, directory)
            testbed.set_loss(condition.loss_percent)  # Only the peers connect without loss.
        else:
            commands = build_peer_commands(hosts, system.program, job, directory)
            testbed.configure_tcp(system.congestion_control, system.is_kernel_tuned)
        processes = []
        for index, command in enumerate(commands):
            command += [*jobs.format_overrides(overrides), *system.arguments]
            log_path = directory / f"host-{index}.txt"
            process = jobs.LoggedProcess(testbed.build_command(index, command), log_path)
            processes.append(stack.enter_context(process))
        samples, is_finished = monitor_training(
            testbed, condition, processes, has_started, timeout_s
        )

    if is_ltps:
        step_times = select_step_times(read_events(output_directory))
    else:
        step_times = read_peer_step_times(directory)
    result = summarize_step_times(step_times) | summarize_usage(samples, step_times)
    if is_ltps:
        result |= summarize_waits(select_waits_ms(read_events(output_directory)))
        print(format_critical_path(read_events(output_directory)))
        report = jobs.query_job("report", output_directory)
        result["deadline_misses"] = report["deadline_miss_count"]
        result["retransmit_percent"] = round(100 * report["gradient_retransmit_fraction"], 2)
    if is_finished:
        state = (
            jobs.load_final_state(output_directory) if is_ltps else load_state(directory, config)
        )
        result["loss"] = jobs.evaluate_model(state, config)["loss"]
    return result
