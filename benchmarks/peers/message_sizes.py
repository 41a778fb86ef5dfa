"""Measure the mean size of each message in a step of a bundled job, for the TCP replay.

The production workers, aggregators and shards exchange the job's batches in this process, on a
lossless network without delay. Sizes are payloads: without datagram headers and parity.

Usage: python -m benchmarks.peers.message_sizes JOB [--set KEY=VALUE] > SIZES_FILE
"""

import argparse
import functools
import math
from collections import Counter, deque
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
import torch

from benchmarks.peers.ranker import ShardedRanker
from benchmarks.peers.replay import Flow, Kind, Sizes, format_sizes
from ltps.config.loading import load_config
from ltps.config.schema import JobConfig
from ltps.exchange import chunks as chunk_format
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.exchange.messages import Bundle, Reply
from ltps.exchange.server_exchange import ServerExchange
from ltps.exchange.worker_exchange import WorkerExchange
from ltps.exchange.worker_gradient import Gradient
from ltps.link.burst import BASE_MTU, PACKET_OVERHEAD
from ltps.link.frames import TRAILER_SIZE
from ltps.link.interfaces import ChunkBatch, NodeContext, Peer, PeerId, Priority, Role
from ltps.tensors.layout import DENSE_SEGMENT, Layout
from ltps.tensors.shard_state import ShardState
from ltps.torch.model_spec import describe_model
from ltps.torch.schedule import Schedule
from ltps.workloads import train
from ltps.workloads.model import TABLE_NAME, TABLE_WIDTH

WARMUP_STEP_COUNT = 30
"""Workers need this many steps to find their hot rows."""
MEASURED_STEP_COUNT = 5
_KINDS = {
    Priority.GRADIENTS: Kind.CRITICAL_GRADIENT,
    Priority.DEFERRED_GRADIENTS: Kind.COLD_GRADIENT,
    Priority.PARAMETERS: Kind.PARAMETERS,
    Priority.ROWS: Kind.COLD_ROWS,
}


class LocalCluster:
    def __init__(self) -> None:
        self.names: dict[PeerId, str] = {}
        self.workers: dict[PeerId, WorkerExchange] = {}
        self.servers: dict[PeerId, ServerExchange] = {}
        self.pending: deque[Callable[[], None]] = deque()
        self.sizes: Counter[Flow] = Counter()
        self.now = 0.0

    def deliver_item(self, source: PeerId, destination: PeerId, item: Bundle | ChunkBatch) -> None:
        if destination in self.workers and isinstance(item, Bundle):
            self.workers[destination].handle_message(source, item)
        elif destination in self.workers:
            self.workers[destination].handle_chunks(item)
        elif isinstance(item, Bundle):
            self.servers[destination].handle_message(source, item, self.now)
        else:
            self.servers[destination].handle_chunks(source, item, self.now)

    def run_for(self, duration_s: float) -> None:
        end_time = self.now + duration_s
        while self.now < end_time:
            while self.pending:
                self.pending.popleft()()
            for worker in self.workers.values():
                worker.send_pending()
            timer = min(server.poll(self.now) for server in self.servers.values())
            self.now = self.now if self.pending else min(max(timer, self.now), end_time)


class CountingNetwork:
    """One process's `Network` and `EventSink`."""

    def __init__(self, cluster: LocalCluster, peer: Peer) -> None:
        self.peer_id, self._cluster = peer.peer_id, cluster
        cluster.names[peer.peer_id] = peer.name

    def add_peer(self, peer: Peer) -> None:
        """All peers are addressable."""

    def emit(self, event: object) -> None:
        """Events are not needed."""

    def send_message(self, peer_id: PeerId, bundle: Bundle, priority: Priority) -> None:
        for message in bundle.messages:
            kind = Kind.PARAMETERS if isinstance(message, Reply) else Kind.CRITICAL_GRADIENT
            self._count_bytes(peer_id, message.shard, kind, len(msgspec.msgpack.encode(message)))
        self._enqueue_item(peer_id, bundle)

    def send_chunks(
        self, peer_id: PeerId, chunks: ChunkBatch, priority: Priority, **options: Any
    ) -> None:
        shards = chunk_format.read_field(chunks, chunk_format.SHARD) - 1
        chunk_kinds = chunk_format.read_field(chunks, chunk_format.KIND)
        for shard, chunk_kind, size in zip(shards, chunk_kinds, chunks.lengths, strict=True):
            is_request = chunk_kind == chunk_format.ChunkKind.ROW_REQUEST
            kind = Kind.ROW_REQUEST if is_request else _KINDS[priority]
            self._count_bytes(peer_id, int(shard), kind, int(size))
        self._enqueue_item(peer_id, chunks[np.arange(len(chunks))])
        if options["on_sent"]:
            self._cluster.pending.append(options["on_sent"])

    def _count_bytes(self, peer_id: PeerId, shard: int, kind: Kind, size: int) -> None:
        names = self._cluster.names
        self._cluster.sizes[Flow(names[self.peer_id], names[peer_id], shard, kind)] += size

    def _enqueue_item(self, peer_id: PeerId, item: Bundle | ChunkBatch) -> None:
        cluster = self._cluster
        cluster.pending.append(functools.partial(cluster.deliver_item, self.peer_id, peer_id, item))


def _create_peers(role: Role, count: int, sites: list[str]) -> list[Peer]:
    return [
        Peer(f"{role}:{i}".encode().ljust(16), ("", 0), role, i, sites[i * len(sites) // count])
        for i in range(count)
    ]


def create_cluster(config: JobConfig, layout: Layout) -> LocalCluster:
    workers = _create_peers("worker", config.cluster.worker_count, config.cluster.sites)
    servers = _create_peers("server", layout.shard_count, config.cluster.sites)
    assignment = Assignment(
        generation=1,
        first_step=0,
        chunk_size=min(config.transport.mtu, BASE_MTU) - PACKET_OVERHEAD - TRAILER_SIZE,
        shard_servers=servers,
        workers=workers,
        initial_workers=frozenset(worker.peer_id for worker in workers),
        partition_sites=[worker.site for worker in workers],
    )
    cluster, generator = LocalCluster(), np.random.default_rng(0)
    for peer in workers + servers:
        network: Any = CountingNetwork(cluster, peer)
        context = NodeContext(config, network, network, network, [], peer.site, "", 0)
        if peer.role == "worker":
            data_context = DataContext(context, peer, assignment, layout)
            cluster.workers[peer.peer_id] = WorkerExchange(data_context, is_initial=True)
            continue
        states = {peer.index: ShardState(layout, peer.index)}
        for values in states[peer.index].parameters:
            values[:] = 0.01 * generator.standard_normal(values.shape, np.float32)
        cluster.servers[peer.peer_id] = ServerExchange(context, peer, assignment, layout, states)
    return cluster


def measure_sizes(config: JobConfig) -> Sizes:
    ranker = ShardedRanker(config, shard_count=1)
    schedule = Schedule([ranker.table_optimizer, ranker.tower_optimizer], [])
    model = describe_model(ranker.model, schedule, train.INITIALIZERS, has_warm_start=False)
    layout = Layout(model, config.cluster.shard_count)
    cluster = create_cluster(config, layout)
    dense = np.zeros((layout.segments[DENSE_SEGMENT].row_count, TABLE_WIDTH), np.float32)

    # The values select each block's encoding, so they come from a real backward pass.
    batch = ranker.load_batch(0, 0)
    rows = 0.01 * torch.randn(len(batch.keys), TABLE_WIDTH)
    row_values = ranker.compute_row_gradients(ranker.model.tower, batch, rows).numpy()
    dense_values = np.resize(ranker.get_dense_gradient().numpy(), dense.shape)
    hyperparameters = [group.options for group in model.groups]
    phase_s = (config.sync.step_deadline_ms or 200) / 4000  # No step reaches its deadline.

    @functools.lru_cache(2 * len(cluster.workers))
    def load_ids(partition: int, step: int) -> np.ndarray:
        return ranker.load_batch(partition, step).keys

    for step in range(WARMUP_STEP_COUNT + MEASURED_STEP_COUNT + 1):
        cluster.run_for(phase_s)
        if step == WARMUP_STEP_COUNT:
            cluster.sizes.clear()
        elif step == WARMUP_STEP_COUNT + MEASURED_STEP_COUNT:
            break
        for index, worker in enumerate(cluster.workers.values()):
            if worker.prepare_step(cluster.now) > cluster.now:
                raise RuntimeError(f"worker {index} cannot start step {step}")
            worker.start_step(dense)
            for next_step in (step, step + 1):
                worker.request_rows(next_step, TABLE_NAME, load_ids(index, next_step))
        cluster.run_for(phase_s)
        for index, worker in enumerate(cluster.workers.values()):
            ids = load_ids(index, step)
            tables = {TABLE_NAME: (ids, np.resize(row_values, (len(ids), TABLE_WIDTH)))}
            gradient = Gradient(np.arange(len(dense)), dense_values.copy(), tables)
            encoded = worker.encode_gradient(gradient, step)
            worker.push_gradient(encoded, hyperparameters, False, False, index, cluster.now)
    return {flow: math.ceil(size / MEASURED_STEP_COUNT) for flow, size in cluster.sizes.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.peers.message_sizes", description=__doc__
    )
    parser.add_argument("job", help="a bundled job")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    step_count = 2 * (WARMUP_STEP_COUNT + MEASURED_STEP_COUNT)  # A job's last step is larger.
    config = load_config(arguments.job, [*arguments.set, f"job.step_count={step_count}"])
    print(format_sizes(measure_sizes(config)))


if __name__ == "__main__":
    main()
