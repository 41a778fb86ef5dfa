"""CPU time per worker-shard pair and step at the message sizes of the `full` job. Requires root.

Production data planes exchange synthetic gradients. `server` runs one server with 171 workers, and
`worker` runs 4 workers with 64 servers. Idle peers give every process its full-size peer count.

Usage: python -m benchmarks.transport.step_cost ROLE [options]. Prints one JSON line per run.
"""

import argparse
import json
import math
import os
import resource
import time
from pathlib import Path

import numpy as np

from benchmarks.testbed import Testbed
from benchmarks.transport.processes import ProcessPlan, run_processes
from benchmarks.transport.traffic import ProcessResult
from ltps.config.schema import ClusterSection, JobConfig, JobSection, SyncSection, TransportSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.server_exchange import ServerExchange
from ltps.exchange.worker_exchange import WorkerExchange
from ltps.exchange.worker_gradient import Gradient, split_gradient
from ltps.launcher.runtime import configure_allocator
from ltps.link.interfaces import (
    ChunkBatch,
    DataPlaneMessage,
    Message,
    Node,
    NodeContext,
    Peer,
    PeerId,
    Role,
)
from ltps.link.transport.event_loop import EventLoop
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState

PEER_COUNTS = {"server": 171, "worker": 64}
DENSE_ROWS_PER_SHARD = 244
TABLE_ROWS_PER_SHARD = 30_000
LOOKUPS_PER_SHARD = 125
COMPUTE_S = 0.35
PUSH_SPREAD_S = 0.05
"""Workers reach one server at different times, because they rotate their order of 64 servers."""
WARM_UP_S = 3.0
OPTIONS = {"lr": 0.01, "eps": 1e-10}


class SyntheticWorker:
    """Follows the Trainer's sequence of calls, and sleeps instead of computing."""

    def __init__(self, context: DataContext, start_time: float) -> None:
        self._plane = WorkerExchange(context, is_initial=True)
        self._layout = layout = context.layout
        rng = np.random.default_rng(context.identity.index)
        dense, table = layout.segments
        lookup_count = LOOKUPS_PER_SHARD * layout.shard_count
        self._ids = np.sort(rng.choice(table.row_count, lookup_count, replace=False))
        self._dense = np.zeros((dense.row_count, 64), np.float32)
        self._gradient = Gradient(
            np.arange(dense.row_count),
            rng.standard_normal(self._dense.shape, np.float32),
            {"table": (self._ids, rng.standard_normal((lookup_count, 64), np.float32))},
        )
        self._resume_time = start_time + rng.uniform(0, PUSH_SPREAD_S)
        self._is_computing = False
        self.push_times: list[float] = []

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, DataPlaneMessage):
            self._plane.handle_message(message)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        self._plane.handle_chunks(chunks)

    def poll(self, now: float) -> float:
        timer = self._resume_time if now < self._resume_time else self._advance_step(now)
        return now if self._plane.send_next_shards() else timer

    def _advance_step(self, now: float) -> float:
        plane = self._plane
        if self._is_computing:
            self._is_computing = False
            sharded = split_gradient(self._layout, self._gradient, plane.step)
            plane.push_gradient(sharded, [OPTIONS], False, False, 0, now)
            self.push_times.append(now)
        plane.skip_closed_steps()
        if (start_time := plane.get_start_time()) > now:
            return start_time
        plane.pacer.record_start(now, now - self.push_times[-1] if self.push_times else 0.0)
        plane.read_dense(self._dense)
        plane.request_rows(plane.step + 2, "table", self._ids)
        self._is_computing, self._resume_time = True, now + COMPUTE_S
        return self._resume_time


class MeasuredNode:
    """Records the resources that `node` and its loop use between two times, then stops the loop."""

    def __init__(self, node: Node, loop: EventLoop, times: list[float], result: ProcessResult):
        self.handle_message, self.handle_chunks = node.handle_message, node.handle_chunks
        self._node, self._loop, self._result = node, loop, result
        self._times = [*times, math.inf]
        self._samples: list[dict[str, float]] = []

    def poll(self, now: float) -> float:
        if now >= self._times[len(self._samples)]:
            self._add_sample()
        return min(self._node.poll(now), self._times[len(self._samples)])

    def _add_sample(self) -> None:
        counters = self._loop.collect_counters()
        sample = {
            "loop_cpu_us": time.thread_time() * 1e6,
            "loop_user_cpu_us": resource.getrusage(resource.RUSAGE_THREAD).ru_utime * 1e6,
            "process_cpu_us": time.process_time() * 1e6,
            "datagram_count": counters.sent_datagram_count + counters.received_datagram_count,
        }
        self._samples.append(sample)
        if len(self._samples) == 2:
            self._result.usage = {name: sample[name] - self._samples[0][name] for name in sample}
            if isinstance(self._node, SyntheticWorker):
                push_times = [time for time in self._node.push_times if time >= self._times[0]]
                self._result.round_ends = list(enumerate(push_times))
            self._loop.stop()


def create_plan(options: argparse.Namespace, worker_count: int, shard_count: int) -> ProcessPlan:
    """Return workers, then the servers of their site, then with `--aggregated` remote shards."""
    parameters = (
        ParameterSpec("tower", (DENSE_ROWS_PER_SHARD * shard_count, 64), 0),
        ParameterSpec("table", (TABLE_ROWS_PER_SHARD * shard_count, 64), 0, is_table=True),
    )
    layout = Layout(ModelSpec(parameters, (GroupSpec("adagrad", OPTIONS),)), shard_count)
    config = JobConfig(
        job=JobSection(script=Path(__file__)),
        cluster=ClusterSection(worker_count=512, shard_count=shard_count, sites=["0", "1"]),
        sync=SyncSection(step_deadline_ms=600),
        transport=TransportSection(encoding="int8"),
    )

    def create_node(
        loop: EventLoop, identity: Peer, peers: list[Peer], start_time: float, result: ProcessResult
    ) -> Node:
        network, workers, servers = loop.network, peers[:worker_count], peers[-shard_count:]
        context = NodeContext(config, network, loop.executor, result, [], identity.site, "", 0)
        initial_workers, sites = frozenset(peer.peer_id for peer in workers), ["0"] * worker_count
        chunk_size, aggregators = network.get_chunk_size(), peers[worker_count:-shard_count]
        assignment = Assignment(
            1, 0, chunk_size, servers, workers, initial_workers, sites, aggregators
        )
        node: Node
        if identity.role == "worker":
            data_context = DataContext.from_assignment(context, identity, assignment, layout)
            node, peer_count = SyntheticWorker(data_context, start_time), shard_count
        else:
            shards = [shard for shard, server in enumerate(servers) if server == identity]
            states = {shard: ShardState(layout, shard) for shard in shards}
            node = ServerExchange(context, identity, assignment, layout, states)
            peer_count = worker_count
        for _ in range(PEER_COUNTS[identity.role] - peer_count):
            network.add_peer(Peer(os.urandom(16), loop.address, "launcher", 0, identity.site))
        times = [start_time + WARM_UP_S, start_time + WARM_UP_S + options.duration_s]
        return MeasuredNode(node, loop, times, result)

    hosts = [2] * worker_count + [0] * shard_count + [1] * shard_count * options.aggregated
    roles: list[Role] = ["worker" if host == 2 else "server" for host in hosts]
    return ProcessPlan(config, hosts, roles, create_node)


def measure_run(options: argparse.Namespace, testbed: Testbed) -> dict[str, float]:
    worker_count, shard_count = (171, 1) if options.role == "server" else (4, 64)

    def inject_burst() -> None:
        time.sleep(WARM_UP_S)
        testbed.set_loss(20)
        time.sleep(options.burst_s)
        testbed.set_loss(options.loss_percent)

    plan = create_plan(options, worker_count, shard_count)
    results = run_processes(testbed, plan, inject_burst if options.burst_s else None)
    workers, servers = results[:worker_count], results[worker_count : worker_count + shard_count]
    usages = [result.usage for result in (servers if options.role == "server" else workers)]
    message_count = shard_count * sum(len(result.round_ends) for result in workers)
    intervals = np.concatenate([np.diff([t for _, t in result.round_ends]) for result in workers])
    if not len(intervals):
        raise SystemExit(f"no worker finished two steps in --duration-s {options.duration_s}")
    figures = {name: sum(usage[name] for usage in usages) / message_count for name in usages[0]}
    return figures | {f"step_p{q}_ms": float(np.percentile(intervals, q)) * 1e3 for q in (50, 99)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=PEER_COUNTS)
    parser.add_argument("--aggregated", action="store_true", help="the shards are in another site")
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--burst-s", type=float, default=0, help="start with this much 20%% loss")
    parser.add_argument("--port-mbit", type=float, default=0, help="with 256 KiB queues")
    parser.add_argument("--duration-s", type=float, default=7)
    parser.add_argument("--run-count", type=int, default=1)
    options = parser.parse_args()
    configure_allocator()
    name = f"cost{os.getpid()}"
    with Testbed(name, 3, site_count=2, host_mbit=options.port_mbit, buffer_kb=256) as testbed:
        testbed.set_loss(options.loss_percent)
        for _ in range(options.run_count):
            figures = measure_run(options, testbed)
            print(json.dumps({key: round(value, 1) for key, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
