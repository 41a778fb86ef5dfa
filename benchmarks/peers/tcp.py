"""A parameter server on TCP with bf16 payloads, pipelining, extrapolation and lookahead.

In each step a worker sends two messages to every server: its dense gradient, then its row
gradients with the ids of a later batch. The server answers each kind once it has that kind from
all workers. Socket buffers hold several whole messages, so the kernel transfers and retransmits
on all connections concurrently, also during computation, and blocking reads in a fixed order
delay no transfer.
"""

import dataclasses
import os
import random
import socket
import struct
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import torch

from benchmarks.peers.ranker import ShardedBatch, ShardedRanker, TableLookahead, TowerLookahead
from ltps.workloads.model import TABLE_WIDTH

_SO_SNDBUFFORCE, _SO_RCVBUFFORCE, _SO_MAX_PACING_RATE = 32, 33, 47
_SOCKET_BUFFER_BYTES = 4 << 20
_CONNECT_TIMEOUT_S = 300
_HEADER = struct.Struct("<II")
"""The number of int32 ids and of bf16 rows that follow."""
_NO_IDS = torch.empty(0, dtype=torch.int32)
_NO_ROWS = torch.empty(0, TABLE_WIDTH, dtype=torch.bfloat16)


class Endpoint(NamedTuple):
    address: str
    port: int
    site: str


@dataclasses.dataclass(frozen=True)
class TcpCluster:
    workers: Sequence[Endpoint]
    servers: Sequence[Endpoint]
    dense_age: int
    """How many steps old the tower is when a worker uses it."""
    row_age: int
    pacing_mbit: float
    """The maximum rate of each connection between sites; 0 is unlimited."""
    local_pacing_mbit: float

    def limit_pacing_rate(self, connection: socket.socket, is_local: bool) -> None:
        set_pacing_rate(connection, self.local_pacing_mbit if is_local else self.pacing_mbit)


def set_pacing_rate(connection: socket.socket, rate_mbit: float) -> None:
    if rate_mbit:
        connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(rate_mbit * 125_000))


def create_socket() -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if os.geteuid() == 0:  # Other users keep the kernel's automatic buffer sizes.
        connection.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _SOCKET_BUFFER_BYTES)
        connection.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _SOCKET_BUFFER_BYTES)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return connection


def send_message(
    connection: socket.socket, ids: torch.Tensor = _NO_IDS, rows: torch.Tensor = _NO_ROWS
) -> None:
    header = _HEADER.pack(len(ids), len(rows))
    connection.sendall(b"".join([header, ids.numpy().data, rows.view(torch.int16).numpy().data]))


def _receive_bytes(connection: socket.socket, byte_count: int) -> torch.Tensor:
    buffer = torch.empty(byte_count, dtype=torch.uint8)
    remaining = buffer.numpy().data
    while remaining:
        if not (received_count := connection.recv_into(remaining, 0, socket.MSG_WAITALL)):
            raise ConnectionError(f"connection closed with {len(remaining)} bytes outstanding")
        remaining = remaining[received_count:]
    return buffer


def receive_message(connection: socket.socket) -> tuple[torch.Tensor, torch.Tensor]:
    id_count, row_count = _HEADER.unpack(_receive_bytes(connection, _HEADER.size).numpy().data)
    payload = _receive_bytes(connection, 4 * id_count + 2 * TABLE_WIDTH * row_count)
    rows = payload[4 * id_count :].view(torch.bfloat16).view(row_count, TABLE_WIDTH)
    return payload[: 4 * id_count].view(torch.int32), rows


def _accept_workers(cluster: TcpCluster, shard: int) -> list[socket.socket]:
    endpoint = cluster.servers[shard]
    local_addresses = {worker.address for worker in cluster.workers if worker.site == endpoint.site}
    connections = []
    with create_socket() as listener:
        listener.bind((endpoint.address, endpoint.port))
        listener.listen(len(cluster.workers))
        for _ in cluster.workers:
            connection, (address, _) = listener.accept()
            cluster.limit_pacing_rate(connection, address in local_addresses)
            connections.append(connection)
    random.Random(shard).shuffle(connections)  # A common reply order would cause incast.
    return connections


def run_server(
    ranker: ShardedRanker, cluster: TcpCluster, shard: int
) -> tuple[torch.Tensor, torch.Tensor]:
    """Serve all steps, and return the shard's final dense and table parameters."""
    dense, table = ranker.create_dense_shard(shard), ranker.create_table_shard(shard)
    connections = _accept_workers(cluster, shard)
    pulled_ids: deque[Sequence[torch.Tensor]] = deque()

    def send_dense(values: torch.Tensor) -> None:
        rows = values.bfloat16()
        for connection in connections:
            send_message(connection, rows=rows)

    def exchange_rows(has_gradient: bool) -> None:
        ids, gradients = zip(*map(receive_message, connections), strict=True)
        if has_gradient:
            table.apply_row_gradients(pulled_ids.popleft(), gradients)
        pulled_ids.append([worker_ids.clone() for worker_ids in ids])
        for connection, worker_ids in zip(connections, ids, strict=True):
            send_message(connection, rows=table.values.index_select(0, worker_ids).bfloat16())

    for _ in range(cluster.row_age + 1):
        exchange_rows(has_gradient=False)
    for _ in range(cluster.dense_age + 1):
        send_dense(dense.values)
    for step in range(ranker.config.job.step_count):
        gradient, previous = torch.zeros_like(dense.values), dense.values.clone()
        for connection in connections:
            gradient += receive_message(connection)[1]
        gradient /= len(connections)
        dense.apply_dense_gradient(gradient, ranker.compute_learning_rate_factor(step))
        send_dense(dense.values + cluster.dense_age * (dense.values - previous))
        exchange_rows(has_gradient=True)
    return dense.values, table.values


def connect_socket(server: Endpoint) -> socket.socket:
    deadline = time.monotonic() + _CONNECT_TIMEOUT_S
    while time.monotonic() < deadline:
        connection = create_socket()
        if connection.connect_ex((server.address, server.port)) == 0:
            return connection
        connection.close()
        time.sleep(0.1)
    raise TimeoutError(f"no connection to {server} within {_CONNECT_TIMEOUT_S} s")


def run_worker(ranker: ShardedRanker, cluster: TcpCluster, worker: int) -> Iterator[int]:
    """Train, yielding each step once its gradient is sent."""
    connections = list(map(connect_socket, cluster.servers))
    for connection, server in zip(connections, cluster.servers, strict=True):
        cluster.limit_pacing_rate(connection, server.site == cluster.workers[worker].site)
    shard_order = [(worker + offset) % len(connections) for offset in range(len(connections))]
    batches: deque[ShardedBatch] = deque()
    dense_replies: deque[torch.Tensor] = deque()
    row_replies: deque[torch.Tensor] = deque()
    # The queue that each outstanding reply goes to, in the order in which the servers send them.
    outstanding = deque([row_replies] * (cluster.row_age + 1))
    outstanding += [dense_replies] * (cluster.dense_age + 1)

    def receive_reply() -> None:
        replies = [receive_message(connection)[1] for connection in connections]
        outstanding.popleft().append(torch.cat(replies))

    def request_rows(step: int, gradients: Sequence[torch.Tensor]) -> None:
        batches.append(ranker.load_batch(worker, step))
        for shard in shard_order:
            send_message(connections[shard], batches[-1].local_ids[shard], gradients[shard])

    for step in range(cluster.row_age + 1):
        request_rows(step, [_NO_ROWS] * len(connections))
    lookahead, dense_gradient = TowerLookahead(ranker), None
    table_lookahead = TableLookahead(ranker, cluster.row_age)
    for step in range(ranker.config.job.step_count):
        while not (dense_replies and row_replies):
            receive_reply()
        ranker.dense.view(-1, TABLE_WIDTH).copy_(dense_replies.popleft())
        if cluster.dense_age and dense_gradient is not None:
            lookahead.subtract_update(dense_gradient, step - 1)
        batch, rows = batches.popleft(), row_replies.popleft().float()
        rows = table_lookahead.add_updates(batch, rows, step)
        row_gradients = ranker.compute_row_gradients(ranker.model.tower, batch, rows)
        dense_gradient = ranker.get_dense_gradient()
        for shard in shard_order:
            send_message(connections[shard], rows=dense_gradient[shard].bfloat16())
        row_counts = list(map(len, batch.local_ids))
        request_rows(step + cluster.row_age + 1, row_gradients.bfloat16().split(row_counts))
        outstanding += [dense_replies, row_replies]
        table_lookahead.record_gradient(batch, row_gradients, step)
        yield step
    while outstanding:  # Closing a socket with unread data would reset the connection.
        receive_reply()
