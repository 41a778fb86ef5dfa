"""Run one host's part of a peer. Start this on every host, in any order, as root.

The hosts file has one line per host: ADDRESS SITE WORKER_COUNT SERVER_COUNT. Each worker appends
the Unix time of every step to worker-N.steps in the output directory, and each host prints its
step times at the end.
"""

import argparse
import json
import multiprocessing
import multiprocessing.connection
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import torch

from benchmarks.peers import gloo, tcp
from benchmarks.peers.ranker import ShardedRanker, save_shard
from benchmarks.step_times import read_peer_step_times, summarize_step_times
from benchmarks.testbed import TUNED_TCP_SYSCTLS, run_command
from ltps.config.loading import load_config
from ltps.config.schema import JobConfig
from ltps.launcher.runtime import configure_allocator


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.peers", description=__doc__)
    parser.add_argument("peer", choices=("tcp", "gloo"))
    parser.add_argument("job", help="a bundled job")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--hosts-file", type=Path, required=True)
    parser.add_argument("--host-index", type=int, required=True, help="a line, counted from 0")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--port", type=int, default=7000, help="of each host's first server")
    parser.add_argument("--save-model", action="store_true")
    parser.add_argument("--dense-age", type=int, default=1, help="tcp: tower staleness in steps")
    parser.add_argument("--row-age", type=int, default=1, help="tcp: row staleness in steps")
    for name, scope in (("--pacing-mbit", "between sites"), ("--local-pacing-mbit", "in a site")):
        parser.add_argument(name, type=float, default=0, help=f"tcp: per connection {scope}")
    parser.add_argument(
        "--tune-kernel",
        metavar="CONGESTION_CONTROL",
        help="set this host's congestion control and the tuned sysctls that its kernel has; "
        "they are not restored",
    )
    return parser.parse_args()


def record_steps(steps: Iterator[object], path: Path) -> None:
    with path.open("w", buffering=1) as file:
        for _ in steps:
            print(time.time(), file=file)


def run_process(
    arguments: argparse.Namespace, config: JobConfig, cluster: tcp.TcpCluster, role: str, index: int
) -> None:
    torch.set_num_threads(1)
    steps_path = arguments.output_directory / f"worker-{index}.steps"
    is_gloo = arguments.peer == "gloo"
    ranker = ShardedRanker(config, len(cluster.workers if is_gloo else cluster.servers))
    parameters = None
    if is_gloo:
        table = ranker.create_table_shard(index)
        rendezvous_url = f"tcp://{cluster.workers[0].address}:{arguments.port}"
        record_steps(gloo.run_worker(ranker, table, rendezvous_url, index), steps_path)
        parameters = ranker.dense[index], table.values
    elif role == "worker":
        record_steps(tcp.run_worker(ranker, cluster, index), steps_path)
    else:
        parameters = tcp.run_server(ranker, cluster, index)
    if parameters and arguments.save_model:
        save_shard(arguments.output_directory, index, *parameters)


def main() -> None:
    arguments = parse_arguments()
    config = load_config(arguments.job, arguments.set)
    hosts = list(enumerate(map(str.split, arguments.hosts_file.read_text().splitlines())))
    # As in ltps, each site has a contiguous block of worker indices.
    hosts.sort(key=lambda host: config.cluster.sites.index(host[1][1]))
    endpoints: dict[str, list[tcp.Endpoint]] = {"worker": [], "server": []}
    local_nodes = []
    for host_index, (name, site, *counts) in hosts:
        address = socket.gethostbyname(name)
        for role, count in zip(endpoints, counts, strict=True):
            for offset in range(int(count)):
                is_needed = role == "worker" or arguments.peer != "gloo"
                if host_index == arguments.host_index and is_needed:
                    local_nodes.append((role, len(endpoints[role])))
                endpoints[role].append(tcp.Endpoint(address, arguments.port + offset, site))
    if len(endpoints["worker"]) != config.cluster.worker_count:
        sys.exit(
            f"{arguments.hosts_file} has {len(endpoints['worker'])} workers, "
            f"expected cluster.worker_count = {config.cluster.worker_count}"
        )
    cluster = tcp.TcpCluster(
        endpoints["worker"],
        endpoints["server"],
        arguments.dense_age,
        arguments.row_age,
        arguments.pacing_mbit,
        arguments.local_pacing_mbit,
    )
    if arguments.tune_kernel:
        settings = (*TUNED_TCP_SYSCTLS, f"tcp_congestion_control={arguments.tune_kernel}")
        print(run_command(["sysctl", "-ew", *(f"net.ipv4.{setting}" for setting in settings)]))
    configure_allocator()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    processes = {}
    for node in local_nodes:
        process = multiprocessing.get_context("fork").Process(
            target=run_process, args=(arguments, config, cluster, *node), daemon=True
        )
        process.start()
        processes[process.sentinel] = process
    while processes:
        process = processes.pop(multiprocessing.connection.wait(list(processes))[0])
        process.join()
        if process.exitcode:
            sys.exit(f"process {process.pid} exited with {process.exitcode}")
    if any(role == "worker" for role, _ in local_nodes):
        print(json.dumps(summarize_step_times(read_peer_step_times(arguments.output_directory))))


if __name__ == "__main__":
    main()
