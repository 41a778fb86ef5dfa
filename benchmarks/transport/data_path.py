"""Gradient datagrams per second that one core receives, decrypts, sums and applies. Requires root.

A production shard runs on one CPU, and receive packet steering puts the kernel's receive work
on the same CPU. The testbed delivers single datagrams: there is no GRO.

Usage: python -m benchmarks.transport.data_path [options]. Prints one JSON line per run.
"""

import argparse
import functools
import json
import math
import os
import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.testbed import Testbed, run_command
from benchmarks.transport.processes import ProcessPlan, run_processes
from benchmarks.transport.traffic import ProcessResult
from ltps.config.schema import ClusterSection, JobConfig, JobSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.chunks import MESSAGE_ID, OLDEST_STEP, ChunkKind, MessageKey, write_field
from ltps.exchange.gradient import GradientPart, encode_gradient
from ltps.exchange.messages import EndMarker, Receipt
from ltps.exchange.server_exchange import ServerExchange
from ltps.launcher.runtime import configure_allocator
from ltps.link.interfaces import ChunkBatch, Message, Node, NodeContext, Peer, PeerId, Priority
from ltps.link.transport.event_loop import EventLoop
from ltps.tensors.codec import ENCODING_CODES
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState

ROW_COUNT = 300_000
LOOKUP_COUNT = 28_000
"""Zipf(1.05) draws per worker, which give about 8,000 distinct rows."""
DENSE_PARAMETER_COUNT = 512_000
PIPELINED_STEP_COUNT = 3
WARM_UP_S = 1.0
OPTIONS = {"lr": 0.01, "eps": 1e-10}
LAYOUT = Layout(
    ModelSpec(
        (
            ParameterSpec("tower", (DENSE_PARAMETER_COUNT,), 0),
            ParameterSpec("table", (ROW_COUNT, 64), 0, is_table=True),
        ),
        (GroupSpec("adagrad", OPTIONS),),
    ),
    shard_count=1,
)


class ReplayingWorker:
    """Sends the same encoded gradient for every step, as fast as receipts arrive."""

    def __init__(
        self,
        loop: EventLoop,
        index: int,
        server: Peer,
        segment: int,
        start_time: float,
        end_time: float,
    ):
        self._loop, self._server = loop, server
        self._start_time, self._end_time = start_time, end_time
        self._next_step, self._receipt_count = 0, 0
        rng = np.random.default_rng(index)
        ids = np.arange(LAYOUT.segments[segment].row_count)
        if segment:
            weights = (ids + 1.0) ** -1.05
            ranks = rng.choice(ROW_COUNT, LOOKUP_COUNT, p=weights / weights.sum())
            ids = np.unique(np.random.default_rng(0).permutation(ROW_COUNT)[ranks])
        part = GradientPart(segment, 0, ids, rng.standard_normal((len(ids), 64), np.float32))
        key, chunk_size = MessageKey(ChunkKind.GRADIENT, 1, 0, 0), loop.network.get_chunk_size()
        self._chunks = encode_gradient(
            key, [part], [], lambda _: ENCODING_CODES["bf16"], chunk_size, rng
        ).chunks
        hyperparameters = msgspec.msgpack.encode([OPTIONS])
        self._marker = EndMarker(
            1, 0, 0, hyperparameters, [segment], False, chunk_count=len(self._chunks)
        )
        loop.network.add_peer(server)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self._receipt_count += isinstance(message, Receipt)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        pass

    def poll(self, now: float) -> float:
        if now < self._start_time:
            return self._start_time
        network, peer_id = self._loop.network, self._server.peer_id
        while self._next_step < self._receipt_count + PIPELINED_STEP_COUNT:
            chunks = ChunkBatch(self._chunks.payloads.copy(), self._chunks.lengths)
            for field in (MESSAGE_ID, OLDEST_STEP):
                write_field(chunks, field, np.full(len(chunks), self._next_step))
            marker = msgspec.structs.replace(self._marker, step=self._next_step)
            send_marker = functools.partial(network.send_message, peer_id, marker)
            network.send_chunks(peer_id, chunks, Priority.GRADIENTS, on_sent=send_marker)
            self._next_step += 1
        if now >= self._end_time:
            self._loop.stop()
        return self._end_time


class MeasuredShard(ServerExchange):
    def __init__(
        self,
        loop: EventLoop,
        config: JobConfig,
        peers: list[Peer],
        start_time: float,
        end_time: float,
    ) -> None:
        *workers, server = peers
        context = NodeContext(config, loop.network, loop.executor, ProcessResult(), [], "0", "", 0)
        initial_workers = frozenset(worker.peer_id for worker in workers)
        chunk_size, sites = loop.network.get_chunk_size(), ["0"] * len(workers)
        assignment = Assignment(1, 0, chunk_size, [server], workers, initial_workers, sites)
        super().__init__(context, server, assignment, LAYOUT, {0: ShardState(LAYOUT, 0)})
        self._loop = loop
        self._sample_times = [start_time + WARM_UP_S, end_time, math.inf]
        self._samples: list[tuple[float, float, int, int]] = []
        self._chunk_count = 0

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        self._chunk_count += len(chunks)
        super().handle_chunks(source, chunks, now)

    def poll(self, now: float) -> float:
        if now >= self._sample_times[len(self._samples)]:
            self._samples.append((now, time.process_time(), self._chunk_count, self.get_steps()[0]))
            if len(self._samples) == 2:
                self._print_figures(*np.diff(self._samples, axis=0)[0])
                self._loop.stop()
        return min(super().poll(now), self._sample_times[len(self._samples)])

    def _print_figures(self, wall_s: float, cpu_s: float, count: float, step_count: float) -> None:
        figures = {
            "datagrams_per_s": count / wall_s,
            "datagrams_per_cpu_s": count / cpu_s,
            "applied_step_count": step_count,
            "datagrams_per_step": count / step_count,
        }
        print(json.dumps({name: round(value) for name, value in figures.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dense", action="store_true", help="dense gradients instead of rows")
    parser.add_argument("--worker-count", type=int, default=8)
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--cpu", type=int, choices=range(32), default=0, metavar="0..31")
    options = parser.parse_args()
    configure_allocator()
    count = options.worker_count
    cluster = ClusterSection(worker_count=count, shard_count=1)
    config = JobConfig(job=JobSection(script=Path(__file__)), cluster=cluster)

    def create_node(
        loop: EventLoop, identity: Peer, peers: list[Peer], start_time: float, _: ProcessResult
    ) -> Node:
        times = start_time, start_time + WARM_UP_S + options.duration_s
        if identity.role == "server":
            os.sched_setaffinity(0, {options.cpu})
            return MeasuredShard(loop, config, peers, *times)
        os.sched_setaffinity(0, os.sched_getaffinity(0) - {options.cpu})
        return ReplayingWorker(loop, identity.index, peers[-1], 0 if options.dense else 1, *times)

    plan = ProcessPlan(config, [1] * count + [0], ["worker"] * count + ["server"], create_node)
    with Testbed(f"path{os.getpid()}", host_count=2, site_count=1) as testbed:
        steering_command = ["tee", "/sys/class/net/eth0/queues/rx-0/rps_cpus"]
        run_command(testbed.build_command(0, steering_command), [f"{1 << options.cpu:x}"])
        for _ in range(options.run_count):
            run_processes(testbed, plan)


if __name__ == "__main__":
    main()
