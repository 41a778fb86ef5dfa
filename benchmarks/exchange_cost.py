"""Measure what the exchange code alone adds to a step of the `full` job.

The production workers, relays and servers run in this process. Each has a clock that advances by
its own thread CPU time. The network has a fixed delay, and no loss, rate limit or CPU cost. The
link layer, PyTorch and logging are excluded.

Usage: python -m benchmarks.exchange_cost [--host-count N] [--shard-count N] [--clip | --split]
"""

import argparse
import ctypes
import gc
import heapq
import itertools
import math
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np

from benchmarks.peers.ranker import ShardedRanker
from ltps.config.loading import load_config
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.relay import RelayNode
from ltps.exchange.server import ServerExchange
from ltps.exchange.wire.messages import RelayAssignment
from ltps.exchange.worker.gradient import Gradient
from ltps.exchange.worker.worker import WorkerExchange
from ltps.launcher.runtime import configure_allocator
from ltps.link.burst import PACKET_OVERHEAD
from ltps.link.frames import TRAILER_SIZE
from ltps.link.interfaces import ChunkBatch, NodeContext, Peer, PeerId, Priority, Role
from ltps.link.message_codec import decode_message, encode_message
from ltps.logs.exchange_events import StepClosed
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Layout
from ltps.tensors.shard_state import ShardState
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.schedule import Schedule
from ltps.workloads import train
from ltps.workloads.model import TABLE_NAME

HOST_WORKER_COUNT = 8
ONE_WAY_DELAY_S = 0.0015
COMPUTE_S = 0.35
WEIGHT_GRADIENT_S = 0.1
"""The part of the computation that follows the row gradients, with `--split`."""
RESERVED_BYTES_PER_HOST = 300 << 20
M_TRIM_THRESHOLD = -1
WARM_UP_STEP_COUNT = 4
"""Workers start these together, so that no page fault of a first step makes one late."""


class Cluster:
    def __init__(self) -> None:
        self.processes: dict[PeerId, Process] = {}
        self.step = 0
        """The newest that a worker has pushed."""
        self.times: dict[tuple[int, str], list[float]] = defaultdict(list)
        """By step and stage."""
        self.totals: dict[int, Counter[tuple[str, str]]] = defaultdict(Counter)
        """By step, then by role and quantity."""
        self.order = itertools.count()
        self._queue: list[tuple[float, int, Process]] = []

    def wake_process(self, process: "Process", wake_time: float) -> None:
        if wake_time < process.wake_time:
            process.wake_time = wake_time
            heapq.heappush(self._queue, (wake_time, next(self.order), process))

    def run_until(self, is_done: Callable[[], bool]) -> None:
        collected_step = 0
        while not is_done():
            now, _, process = heapq.heappop(self._queue)
            if now == process.wake_time:
                process.run_iteration(now)
            if self.step > collected_step:
                collected_step, _ = self.step, gc.collect()


class Process:
    """One process's event loop, `Network` and `EventSink`."""

    def __init__(self, cluster: Cluster, peer: Peer) -> None:
        self.peer, self.peer_id, self._cluster = peer, peer.peer_id, cluster
        self.node: Any = None
        self.inputs: list[tuple[float, int, PeerId, Any]] = []
        self.free_time, self.wake_time = 0.0, math.inf
        self._outputs: list[tuple[Process, Any]] = []
        self._callbacks: list[Callable[[], None]] = []
        self._clock_offset = 0.0
        cluster.processes[peer.peer_id] = self
        cluster.wake_process(self, 0.0)

    def add_peer(self, peer: object) -> None:
        """All peers are addressable."""

    set_identity = set_node_name = add_peer

    def read_clock(self) -> float:
        return self._clock_offset + time.thread_time()

    def record_stage(self, step: int, stage: str) -> None:
        self._cluster.times[step, stage].append(self.read_clock())

    def emit(self, event: object) -> None:
        if isinstance(event, StepClosed):
            close_time = self.read_clock() - (event.private_stage_ms or 0) / 1000
            self._cluster.times[event.step, f"{event.hop} closed"].append(close_time)
            if event.dense_stage_ms:
                row_time = close_time - event.dense_stage_ms / 1000
                self._cluster.times[event.step, f"{event.hop} closed the rows"].append(row_time)
            if event.private_stage_ms:
                self.record_stage(event.step, f"{event.hop} closed the private stage")

    def send_message(self, peer_id: PeerId, message: Any, priority: Priority) -> None:
        item = message if isinstance(message, RelayAssignment) else encode_message(message)
        self._outputs.append((self._cluster.processes[peer_id], item))

    def send_chunks(
        self, peer_id: PeerId, chunks: ChunkBatch, priority: Priority, **options: Any
    ) -> None:
        target = self._cluster.processes[peer_id]
        if "worker" in (self.peer.role, target.peer.role):
            chunks = ChunkBatch(chunks.payloads.copy(), chunks.lengths.copy(), is_local=True)
        else:
            name = "background" if priority > Priority.PARAMETERS else "critical"
            for role, direction in (self.peer.role, "sent"), (target.peer.role, "received"):
                totals = self._cluster.totals[self._cluster.step]
                totals[role, f"{name} MB {direction}"] += int(chunks.lengths.sum()) / 1e6
        self._outputs.append((target, chunks))
        if options["on_sent"]:
            self._callbacks.append(options["on_sent"])

    def run_iteration(self, now: float) -> None:
        cluster, self._clock_offset, timer = self._cluster, now - time.thread_time(), now
        callbacks, self._callbacks, self.wake_time = self._callbacks, [], math.inf
        for callback in callbacks:
            callback()
        if not callbacks:
            self._deliver_inputs(now)
            timer = self.node.poll(now)
        self.free_time = self.read_clock()
        cluster.totals[cluster.step][self.peer.role, "CPU ms"] += 1000 * (self.free_time - now)
        outputs, self._outputs = self._outputs, []
        for target, item in outputs:
            is_local = "worker" in (self.peer.role, target.peer.role)
            arrival_time = self.free_time + (0 if is_local else ONE_WAY_DELAY_S)
            heapq.heappush(target.inputs, (arrival_time, next(cluster.order), self.peer_id, item))
            cluster.wake_process(target, max(arrival_time, target.free_time))
        timer = min(now if self._callbacks else timer, self.inputs[0][0] if self.inputs else timer)
        cluster.wake_process(self, max(timer, self.free_time))

    def _deliver_inputs(self, now: float) -> None:
        while self.inputs and self.inputs[0][0] <= now:
            _, _, source, item = heapq.heappop(self.inputs)
            if isinstance(item, ChunkBatch):
                self.node.handle_chunks(source, item, now)
            else:
                message = decode_message(item) if isinstance(item, bytes) else item
                self.node.handle_message(source, message, now)


class SyntheticWorker:
    """Drives the exchange as the Trainer does. `values` stand for every gradient."""

    def __init__(
        self,
        process: Process,
        context: DataContext,
        batches: list[np.ndarray],
        values: np.ndarray,
        norm_limit: tuple[float, float] | None,
        is_split: bool,
    ) -> None:
        self._process, self._batches, self._values = process, batches, values
        self._norm_limit, self._is_split = norm_limit, is_split
        self._options = [group.options for group in context.layout.model.groups]
        self._exchange = WorkerExchange(context, is_initial=True)
        self._dense = np.zeros_like(values[: context.layout.segments[DENSE_SEGMENT].row_count])
        self._push_time = self._row_time = math.inf
        self._request_rows(0)

    def _request_rows(self, first_step: int) -> None:
        exchange = self._exchange
        for step in range(
            first_step, exchange.step + exchange.context.config.sync.prefetch_depth + 1
        ):
            exchange.request_rows(step, TABLE_NAME, self._batches[step])

    def handle_message(self, source: PeerId, message: Any, now: float) -> None:
        self._exchange.handle_message(source, message)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        self._exchange.handle_chunks(source, chunks)

    def poll(self, now: float) -> float:
        exchange, step = self._exchange, self._exchange.step
        if self._row_time <= now:
            rows = self._create_gradient(0, True)
            exchange.push_rows(exchange.encode_gradient(rows, step), self._options, False)
            self._row_time = math.inf
        elif self._push_time <= now:
            self._push_gradient(step, now)
        elif self._push_time == math.inf and exchange.can_start_step():
            for lookup in exchange.start_step(self._dense).values():
                lookup.gather_rows(lookup.ids)
            self._process.record_stage(step - 1, "worker starts the next step")
            self._request_rows(step + exchange.context.config.sync.prefetch_depth)
            start_time = 2 * math.ceil(now / 2) if step < WARM_UP_STEP_COUNT else now
            self._push_time = start_time + COMPUTE_S
            self._row_time = self._push_time - WEIGHT_GRADIENT_S if self._is_split else math.inf
        exchange.send_pending(0.0)
        return min(self._push_time, self._row_time)

    def _create_gradient(self, dense_count: int, has_rows: bool) -> Gradient:
        ids = self._batches[self._exchange.step]
        tables = {TABLE_NAME: (ids, self._values[: len(ids)])} if has_rows else {}
        return Gradient(np.arange(dense_count), self._values[:dense_count], tables)

    def _push_gradient(self, step: int, now: float) -> None:
        exchange = self._exchange
        self._process.record_stage(step, "backward pass ended")
        gradient = self._create_gradient(len(self._dense), not self._is_split)
        encoded = exchange.encode_gradient(gradient, step)
        exchange.push_gradient(encoded, self._options, False, False, 0, now, self._norm_limit)
        self._process.record_stage(step, "worker pushed")
        self._process._cluster.step, self._push_time = step, math.inf


def create_cluster(arguments: argparse.Namespace) -> Cluster:
    worker_count = HOST_WORKER_COUNT * arguments.host_count
    overrides = [f"cluster.worker_count={worker_count}", "sync.step_deadline_ms=10000"]
    config = load_config(
        "full", [*overrides, f"cluster.shard_count={arguments.shard_count}", *arguments.set]
    )
    ranker, sites = ShardedRanker(config, shard_count=1), config.cluster.sites
    schedule = Schedule([ranker.table_optimizer, ranker.tower_optimizer], [])
    model = describe_model(ranker.model, schedule, train.INITIALIZERS, has_warm_start=False)
    layout, cluster = Layout(model, arguments.shard_count), Cluster()

    def create_peers(role: Role, count: int, group_size: int = 1) -> list[Peer]:
        site_indices = (i // group_size * group_size * len(sites) // count for i in range(count))
        return [
            Peer(f"{role}{index}".encode().ljust(16), ("", 0), role, index, sites[site_index])
            for index, site_index in enumerate(site_indices)
        ]

    servers = create_peers("server", arguments.shard_count)
    relays = create_peers("relay", arguments.host_count)
    workers = create_peers("worker", worker_count, HOST_WORKER_COUNT)
    worker_ids, partition_sites = (frozenset(w.peer_id for w in workers), [w.site for w in workers])
    chunk_size = arguments.mtu - PACKET_OVERHEAD - TRAILER_SIZE
    assignment = Assignment(1, 0, chunk_size, servers, workers, worker_ids, partition_sites)
    values = np.random.default_rng(0).standard_normal((1 << 15, DENSE_WIDTH), np.float32)
    step_count = WARM_UP_STEP_COUNT + arguments.step_count + config.sync.prefetch_depth + 2
    for process in [Process(cluster, peer) for peer in servers + relays + workers]:
        peer, network = process.peer, process
        relay = relays[peer.index // HOST_WORKER_COUNT] if peer.role == "worker" else None
        context = NodeContext(config, network, network, network, [], peer.site, "", 0, None, relay)
        if peer.role == "server":
            state = ShardState(layout, peer.index)
            for rows in state.parameters:
                rows[:] = 0.01 * values[0]
            process.node = ServerExchange(context, peer, assignment, layout, {peer.index: state})
        elif peer.role == "relay":
            process.node = RelayNode(context, peer.address)
            for worker in workers[HOST_WORKER_COUNT * peer.index :][:HOST_WORKER_COUNT]:
                process.node.add_worker(worker.peer_id)
        else:
            batches = [ranker.load_batch(peer.index, step).keys for step in range(step_count)]
            data_context = DataContext(context, peer, assignment, layout)
            norm_limit = (1.0, 2.0) if arguments.clip else None
            process.node = SyntheticWorker(
                process, data_context, batches, values, norm_limit, arguments.split
            )
    return cluster


def reserve_memory(size: int) -> None:
    """Take the page faults now, which a process of a long job has taken in its first steps."""
    ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, -1)
    blocks = [bytearray(b"\1") * (1 << 24) for _ in range(size >> 24)]
    blocks.clear()


def print_results(cluster: Cluster, steps: range) -> None:
    offsets_ms = defaultdict(list)
    for (step, stage), times in cluster.times.items():
        if step in steps:
            origin = statistics.median(cluster.times[step, "backward pass ended"])
            offsets_ms[stage].append(1000 * (np.percentile(times, (50, 100)) - origin))
    medians_ms = {stage: np.median(values, axis=0) for stage, values in offsets_ms.items()}
    print("Milliseconds after the median backward pass: median and last process")
    for stage, (median, last) in sorted(medians_ms.items(), key=lambda item: item[1][0]):
        print(f"  {stage:40}{median:7.1f}{last:7.1f}")
    print("Per process and step")
    counts = Counter(process.peer.role for process in cluster.processes.values())
    for role, name in sorted(cluster.totals[steps[0]]):
        value = statistics.median(cluster.totals[step][role, name] for step in steps)
        print(f"  {role:8}{name:32}{value / counts[role]:7.2f}")
    print(f"exchange time: {medians_ms['worker starts the next step'][0]:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.exchange_cost", description=__doc__)
    parser.add_argument("--host-count", type=int, default=64)
    parser.add_argument("--shard-count", type=int, default=64)
    parser.add_argument("--step-count", type=int, default=3, help="measured steps")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--clip", action="store_true")
    parser.add_argument("--split", action="store_true", help="as Trainer.minimize_loss does")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    configure_allocator()
    cluster = create_cluster(arguments)
    reserve_memory(RESERVED_BYTES_PER_HOST * arguments.host_count)
    gc.disable()
    steps = range(WARM_UP_STEP_COUNT, WARM_UP_STEP_COUNT + arguments.step_count)
    cluster.run_until(lambda: cluster.step == steps.stop)
    print_results(cluster, steps)


if __name__ == "__main__":
    main()
