"""Replay the script times of full-size runs as sleeps, with and without moves to spare hosts.

`script_times.npz` has three runs' milliseconds by step and worker, with 8 workers on each of 64
hosts. A run is replayed forwards and backwards in turn. A sleep does not show in a spare's probe,
so spares are judged only by their earlier steps.
"""

import argparse
import contextlib
import json
import secrets
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import jobs
from benchmarks.replayed_model import load_script_times
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.logs.event_log import EventFollower, read_events
from ltps.simulation import Scenario, run_scenario
from ltps.simulation.scenario import create_config
from ltps.simulation.workload import WorkloadOptions

SITES = ["a", "b", "c"]
WARMUP_STEP_COUNT = 40
"""In which the first moves happen."""
Records = Iterable[Mapping[str, Any]]


def simulate_job(arguments: argparse.Namespace, settings: dict[str, Any]) -> Records:
    times = load_script_times(arguments.run, arguments.seed, arguments.workers_per_host)

    def get_script_time(host_id: str, local_index: int, step: int) -> float:
        host_index = int(host_id.removeprefix("host-"))
        return float(times[step % len(times), host_index % times.shape[1], local_index])

    workload = WorkloadOptions(
        counter_rows_per_step=1,
        counter_width=4,
        get_script_time=get_script_time,
        start_s=arguments.start_s,
        needs_complete_steps=True,
        sequential_step=-1 if arguments.loader else None,
    )
    scenario = Scenario(
        arguments.seed,
        create_config({"sync.step_deadline_ms": None} | settings),
        workload,
        hosts_per_site=arguments.hosts_per_site,
        spare_host_count=arguments.spare_host_count,
    )
    result = run_scenario(scenario)
    if result.violations:
        raise RuntimeError(result.violations)
    return result.records


def run_job(arguments: argparse.Namespace, settings: dict[str, Any]) -> Records:
    """Every host is an `ltps node` on loopback. The spares start once the job trains."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory, address = Path(name), f"{LOOPBACK_HOST}:{find_free_port()}"
        script_arguments = [arguments.run, arguments.seed, "loader" * arguments.loader]
        settings = settings | {
            "job.script": str(Path(__file__).with_name("replayed_model.py")),
            "job.arguments": list(map(str, script_arguments)),
            "cluster.failure_timeout_s": 10,  # The hosts share a few cores while they start.
        }
        job_path, secret_path = directory / "job.toml", directory / "secret"
        job_path.write_text("".join(f"{key}={json.dumps(settings[key])}\n" for key in settings))
        secret_path.touch(0o600)
        secret_path.write_text(secrets.token_hex(32))

        def start_host(name: object, site: str, *options: str) -> jobs.LoggedProcess:
            command = ["env", f"REPLAYED_HOST={name}", *jobs.LTPS_COMMAND, "node", str(job_path)]
            command += [f"--coordinator={address}", f"--secret-file={secret_path}", *options]
            command += [f"--site={site}", f"--output-directory={directory / str(name)}"]
            return stack.enter_context(jobs.LoggedProcess(command, directory / f"{name}.txt"))

        leader = start_host("leader", "a", "--run-coordinator", "--servers=1", "--workers=0")
        for site in SITES[1:]:
            start_host(site, site, "--servers=1", "--workers=0")
        host_count = len(SITES) * arguments.hosts_per_site
        options = "--servers=0", f"--workers={arguments.workers_per_host}"
        for index in range(host_count):
            start_host(index, SITES[index // arguments.hosts_per_site], *options)
        follower = EventFollower(directory / "leader")
        while leader.is_running() and all(i["event"] != "worker_step" for i in follower.poll()):
            time.sleep(0.2)
        for index in range(arguments.spare_host_count):
            start_host(host_count + index, SITES[index % len(SITES)], *options)
        leader.wait_for_success()
        return list(read_events(directory / "leader"))


def summarize_records(records: Records) -> dict[str, float]:
    close_times, script_times = {}, defaultdict(list)
    move_steps, host_moves, cancelled_count = set(), set(), 0
    for record in records:
        if record["event"] == "step_closed" and record["hop"] == "shard" and not record["shard"]:
            close_times[record["step"]] = record["time"]
        elif record["event"] == "worker_step" and record["interval_ms"]:
            script_ms = record["script_ms"] or record["interval_ms"] - record["wait_ms"]
            script_times[record["step"]].append(script_ms)
        elif record["event"] == "worker_moved":
            move_steps.add(record["step"])
            host_moves.add((record["step"], record["source_host"]))
        cancelled_count += record["event"] == "worker_move_cancelled"
    steps = range(WARMUP_STEP_COUNT, max(close_times))
    step_ms = {step: 1000 * (close_times[step] - close_times[step - 1]) for step in steps}
    excess_ms = {step: step_ms[step] - max(script_times[step]) for step in steps}
    return {
        "mean_step_ms": round(np.mean(list(step_ms.values()))),
        "slowest_script_ms": round(np.mean([max(script_times[step]) for step in steps])),
        "median_script_ms": round(np.mean([np.median(script_times[step]) for step in steps])),
        "host_moves": len(host_moves),
        "cancelled_moves": cancelled_count,
        "excess_ms": round(np.median(list(excess_ms.values()))),
        "excess_in_move_ms": round(np.mean([excess_ms[i] for i in steps if i in move_steps] or 0)),
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.slow_hosts", description=__doc__)
    parser.add_argument("mode", choices=["simulator", "processes"])
    parser.add_argument("--run", default="first_compact", help="or first_fp32, second_fp32")
    parser.add_argument("--seed", type=int, default=0, help="orders the hosts")
    parser.add_argument("--hosts-per-site", type=int, default=19)
    parser.add_argument("--spare-host-count", type=int, default=8)
    parser.add_argument("--workers-per-host", type=int, default=1, choices=[1, 2, 4, 8])
    parser.add_argument("--step-count", type=int, default=250)
    parser.add_argument("--start-s", type=float, default=2, help="of a simulated script")
    parser.add_argument("--loader", action="store_true", help="make the job sequential")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=JSON")
    arguments = parser.parse_args()
    settings = {
        "job.step_count": arguments.step_count,
        "cluster.worker_count": len(SITES) * arguments.hosts_per_site * arguments.workers_per_host,
        "cluster.shard_count": len(SITES),
        "cluster.sites": SITES,
        "cluster.failure_timeout_s": 3,
        "checkpoint.interval_s": 60,
    } | {key: json.loads(value) for key, value in (item.split("=") for item in arguments.set)}
    run = simulate_job if arguments.mode == "simulator" else run_job
    print(*(f"{key}={value}" for key, value in summarize_records(run(arguments, settings)).items()))


if __name__ == "__main__":
    main()
