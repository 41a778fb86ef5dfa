"""A worker's CPU time per step for the `full` job's bytes, by server count. Requires root.

One production exchange sends synthetic gradients to production shards, and sleeps instead of
computing. The time includes encoding, decoding, encryption and system calls.

Usage: python -m benchmarks.transport.worker_cost [options]. Prints one JSON line per server count.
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
from ltps.config.schema import ClusterSection, JobConfig, JobSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.server import ServerExchange
from ltps.exchange.worker.gradient import Gradient
from ltps.exchange.worker.worker import WorkerExchange
from ltps.launcher.runtime import configure_allocator
from ltps.link.interfaces import (
    ChunkBatch,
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

DENSE_ROW_COUNT = 15_625
TABLE_ROW_COUNT = 1_000_000
LOOKUP_COUNT = 16_000
"""Log-uniform draws, which give about 8,000 distinct rows."""
COMPUTE_S = 0.15
WARM_UP_S = 5.0
OPTIONS = {"lr": 0.01, "eps": 1e-10}


class SyntheticWorker:
    """Follows the Trainer's sequence of calls."""

    def __init__(self, context: DataContext, start_time: float) -> None:
        self._exchange = WorkerExchange(context, is_initial=True)
        generator = np.random.default_rng(0)
        draws = TABLE_ROW_COUNT ** generator.random((200, LOOKUP_COUNT))
        self._batches = [np.unique(row) for row in draws.astype(np.int64)]
        self._dense = np.zeros((DENSE_ROW_COUNT, 64), np.float32)
        self._values = generator.standard_normal(self._dense.shape, np.float32)
        self._resume_time = start_time
        self._is_computing = False
        self.push_times: list[float] = []

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self._exchange.handle_message(source, message)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        self._exchange.handle_chunks(chunks)

    def poll(self, now: float) -> float:
        timer = self._resume_time if now < self._resume_time else self._advance_step(now)
        self._exchange.send_pending(0.0)
        return timer

    def _advance_step(self, now: float) -> float:
        exchange, batches = self._exchange, self._batches
        if self._is_computing:
            self._is_computing, ids = False, batches[exchange.step % len(batches)]
            tables = {"table": (ids, self._values[: len(ids)])}
            gradient = Gradient(np.arange(DENSE_ROW_COUNT), self._values, tables)
            encoded = exchange.encode_gradient(gradient, exchange.step)
            exchange.push_gradient(encoded, [OPTIONS], False, False, 0, now)
            self.push_times.append(now)
        if (start_time := exchange.prepare_step(now)) > now:
            return start_time
        for lookup in exchange.start_step(self._dense).values():
            lookup.gather_rows(lookup.ids)
        exchange.request_rows(
            exchange.step + 1, "table", batches[(exchange.step + 1) % len(batches)]
        )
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


def create_plan(server_count: int, duration_s: float) -> ProcessPlan:
    parameters = (
        ParameterSpec("tower", (DENSE_ROW_COUNT, 64), 0),
        ParameterSpec("table", (TABLE_ROW_COUNT, 64), 0, is_table=True),
    )
    layout = Layout(ModelSpec(parameters, (GroupSpec("adagrad", OPTIONS),)), server_count)
    cluster = ClusterSection(worker_count=1, shard_count=server_count, sites=["0"])
    job, transport = JobSection(script=Path(__file__)), {"encoding": "compact"}
    config = JobConfig(job=job, cluster=cluster, transport=transport)

    def create_node(
        loop: EventLoop, identity: Peer, peers: list[Peer], start_time: float, result: ProcessResult
    ) -> Node:
        network, (worker, *servers) = loop.network, peers
        context = NodeContext(config, network, loop.executor, result, [], identity.site, "", 0)
        assignment = Assignment(
            1, 0, network.get_chunk_size(), servers, [worker], frozenset([worker.peer_id]), ["0"]
        )
        node: Node
        if identity == worker:
            node = SyntheticWorker(DataContext(context, identity, assignment, layout), start_time)
        else:
            shard = servers.index(identity)
            states = {shard: ShardState(layout, shard)}
            node = ServerExchange(context, identity, assignment, layout, states)
        times = [start_time + WARM_UP_S, start_time + WARM_UP_S + duration_s]
        return MeasuredNode(node, loop, times, result)

    roles: list[Role] = ["worker"] + ["server"] * server_count
    return ProcessPlan(config, [1] + [0] * server_count, roles, create_node)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-counts", nargs="+", type=int, default=[1, 16, 64, 256])
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--duration-s", type=float, default=6)
    options = parser.parse_args()
    configure_allocator()
    with Testbed(f"cost{os.getpid()}", 2, site_count=1) as testbed:
        testbed.set_loss(options.loss_percent)
        for server_count in options.server_counts:
            worker = run_processes(testbed, create_plan(server_count, options.duration_s))[0]
            step_count = len(worker.round_ends)
            usage = {key: round(value / step_count) for key, value in worker.usage.items()}
            print(json.dumps({"server_count": server_count, "step_count": step_count} | usage))


if __name__ == "__main__":
    main()
