"""Measure the step time, CPU time and memory of ltps, gloo and TorchRec on loopback.

The loops alternate. "gloo" is DistributedDataParallel, with TorchRec for tables. The others are
of ltps: `minimize_loss`, "separate" calls, "clipped", and "on-demand" without `get_ids`.
"""

import argparse
import itertools
import json
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.jobs import JOB_TIMEOUT_S, LoggedProcess, format_overrides
from benchmarks.testbed import DISABLED_OFFLOADS
from ltps.logs.event_log import read_events

SCRIPT_PATH = Path(__file__).with_name("train.py")
LOOPS = ("minimize", "separate", "clipped", "on-demand", "gloo")
ROLES = ("worker", "relay", "server")
WARMUP_STEP_COUNT = 5
POLL_INTERVAL_S = 0.02


def build_command(
    options: argparse.Namespace, python: str, arguments: list[str], directory: Path
) -> list[object]:
    if "gloo" in arguments:
        return [
            *("env", "GLOO_SOCKET_IFNAME=lo", python, "-m", "torch.distributed.run"),
            *("--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"),
            *(f"--nproc-per-node={options.worker_count}", SCRIPT_PATH, *arguments),
        ]
    settings = {
        "job.script": str(SCRIPT_PATH),
        "job.arguments": arguments,
        "cluster.worker_count": options.worker_count,
        "cluster.shard_count": 3,
        "cluster.sites": ["a", "b", "c"],
        "checkpoint.interval_s": JOB_TIMEOUT_S,
    }
    job_path = directory / "job.toml"
    job_path.write_text("".join(f"{key} = {json.dumps(item)}\n" for key, item in settings.items()))
    output_option = f"--output-directory={directory / 'output'}"
    return [python, "-m", "ltps", "run", job_path, output_option, *format_overrides(options.set)]


def build_namespace_prefix(loss_percent: float | None) -> list[str]:
    """Return the prefix of a command whose loopback device drops packets of 1,500 bytes."""
    if loss_percent is None:
        return []
    features = " ".join(f"{feature} off" for feature in DISABLED_OFFLOADS)
    threshold = 999_999 - round(1e4 * loss_percent)
    rules = (
        "add table ip loss; add chain ip loss input { type filter hook input priority 0; }; "
        f"add rule ip loss input numgen random mod 1000000 > {threshold} drop"
    )
    setup = f"ip link set lo up mtu 1500 && ethtool -K lo {features} && nft '{rules}'"
    return ["unshare", "--net", "sh", "-c", f'{setup} && exec "$@"', "sh"]


def wait_for_steps(job: LoggedProcess, path: Path, step_count: int) -> list[float]:
    """Return the start time of each step so far."""
    deadline = time.monotonic() + JOB_TIMEOUT_S
    while len(lines := path.read_text().split("\n")[:-1]) <= step_count:
        if not job.is_running() or time.monotonic() > deadline:
            raise RuntimeError(f"{job.args} did not reach step {step_count}")
        time.sleep(POLL_INTERVAL_S)
    return list(map(float, lines))


def sum_cpu_times(processes: list[psutil.Process], roles: dict[int, str]) -> Counter[str]:
    totals = Counter[str]()
    for process in processes:
        for key in ("all", roles.get(process.pid, "other")):
            totals[key] += sum(process.cpu_times()[:2])
    return totals


def measure_job(options: argparse.Namespace, python: str, model: str, loop: str) -> list[float]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (path := directory / "steps.txt").touch()
        command = build_command(options, python, [model, loop, str(path)], directory)
        command[:0] = build_namespace_prefix(options.loss_percent)
        with LoggedProcess(command, directory / "output.txt") as job:
            wait_for_steps(job, path, WARMUP_STEP_COUNT - 1)
            processes = job.list_processes()
            roles = {
                event["pid"]: event["node"].partition(":")[0]
                for event in (read_events(directory / "output") if loop != "gloo" else ())
                if event["event"] == "process_started"
            }
            first_count = len(wait_for_steps(job, path, len(wait_for_steps(job, path, 0))))
            first_cpu_s = sum_cpu_times(processes, roles)
            times = wait_for_steps(job, path, first_count - 1 + options.step_count)
            cpu_s = sum_cpu_times(processes, roles) - first_cpu_s
            memory_bytes = sum(process.memory_full_info().pss for process in processes)
    intervals = [end - start for start, end in itertools.pairwise(times[first_count - 1 :])]
    step_ms = 1000 * statistics.median(intervals), 1000 * statistics.mean(intervals)
    cpu_ms = [1000 * cpu_s[key] / len(intervals) for key in ("all", *ROLES)]
    return [*step_ms, *cpu_ms, memory_bytes / 2**20]


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.lossless", description=__doc__)
    parser.add_argument(
        "--models",
        nargs="+",
        default=["dlrm", "dense-10m"],
        help="dlrm, 1-table, 200-tables, or dense-Nm with N million parameters",
    )
    parser.add_argument("--loops", nargs="+", choices=LOOPS, default=["minimize", "gloo"])
    parser.add_argument(
        "--pythons", nargs="+", default=[sys.executable], help="each with its release of ltps"
    )
    parser.add_argument("--worker-count", type=int, default=6)
    parser.add_argument("--step-count", type=int, default=30)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument(
        "--loss-percent", type=float, help="of the kernel, at an MTU of 1,500; needs root"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    columns = (
        "median_step_ms",
        "mean_step_ms",
        "cpu_ms",
        *(f"{role}s_cpu_ms" for role in ROLES),
        "pss_mib",
    )
    print("model", "loop", "python", *columns, sep=",")
    for model, _, loop, (index, python) in itertools.product(
        options.models, range(options.run_count), options.loops, enumerate(options.pythons)
    ):
        if loop != "gloo" or index == 0:
            values = measure_job(options, python, model, loop)
            print(model, loop, index, *map(round, values), sep=",", flush=True)


if __name__ == "__main__":
    main()
