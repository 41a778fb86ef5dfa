"""Replays the messages of ltps over TCP: the same sizes, dependencies and aggregators.

Two processes have separate connections for critical and for background traffic, so neither
class blocks the other. Workers run the job's computation, but messages contain zeros and servers
do no arithmetic. The replay therefore trains nothing, and is faster than a real system would be.
"""

import enum
import itertools
import math
import selectors
import socket
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import torch

from benchmarks.peers.ranker import ShardedRanker
from benchmarks.peers.tcp import (
    Endpoint,
    TcpCluster,
    connect_socket,
    create_socket,
    set_pacing_rate,
)
from ltps.workloads.model import TABLE_WIDTH

_HEADER = struct.Struct("<iI")
"""The index of a message's flow, or -1 for a message without content, and its step."""
_GREETING = struct.Struct("<16s?")
"""The client's name, and whether the connection is for critical traffic."""


class Kind(enum.IntEnum):
    """In the order in which a process sends the messages that are due together."""

    CRITICAL_GRADIENT = 0
    PARAMETERS = 1
    """Dense deltas, hot rows and the receipt."""
    ROW_REQUEST = 2
    COLD_ROWS = 3
    COLD_GRADIENT = 4


class Flow(NamedTuple):
    """One message per step, between processes with names such as "worker:0"."""

    source: str
    destination: str
    shard: int
    kind: Kind

    @property
    def is_critical(self) -> bool:
        return self.kind <= Kind.PARAMETERS


class Rule(NamedTuple):
    """A server sends a step's `outputs` once it has that step's `inputs`."""

    inputs: tuple[Flow, ...]
    outputs: tuple[Flow, ...]


class ReplayOptions(NamedTuple):
    critical_pacing_mbit: float
    """The maximum rate of the critical traffic to one peer in another site; 0 is unlimited."""
    stripe_count: int
    """Connections per peer and class. Each carries a part of every message."""
    trailer_count: int
    """Small segments after each message. They reveal a lost tail without a timeout."""


Sizes = dict[Flow, int]


def format_sizes(sizes: Sizes) -> str:
    return msgspec.json.encode(list(sizes.items())).decode()


def load_sizes(path: Path) -> Sizes:
    return dict(msgspec.json.decode(path.read_bytes(), type=list[tuple[Flow, int]]))


def create_server_rules(flows: Iterable[Flow], name: str) -> list[Rule]:
    inputs, outputs = defaultdict(tuple), defaultdict(tuple)
    for flow in flows:
        if name in (flow.source, flow.destination):
            (inputs if flow.destination == name else outputs)[flow.shard, flow.kind] += (flow,)
    rules = []
    for shard in sorted({shard for shard, _ in inputs}):
        requests = inputs[shard, Kind.ROW_REQUEST]
        cold_gradients = inputs[shard, Kind.COLD_GRADIENT]  # Those of the previous step.
        gradients = inputs[shard, Kind.CRITICAL_GRADIENT] + cold_gradients
        if forwarded := outputs[shard, Kind.CRITICAL_GRADIENT]:  # This server is an aggregator.
            rules.append(Rule(gradients, forwarded))
            rules.append(Rule(requests, outputs[shard, Kind.ROW_REQUEST]))
            rules.append(Rule(requests + cold_gradients, outputs[shard, Kind.COLD_GRADIENT]))
            for kind in (Kind.PARAMETERS, Kind.COLD_ROWS):
                rules.append(Rule(requests + inputs[shard, kind], outputs[shard, kind]))
            continue
        for kind, required in (Kind.PARAMETERS, gradients), (Kind.COLD_ROWS, cold_gradients):
            for reply in outputs[shard, kind]:
                request = tuple(flow for flow in requests if flow.source == reply.destination)
                rules.append(Rule(request + required, (reply,)))
    return rules


class Connections:
    """One process's connections. Socket buffers hold whole steps, so sending never blocks."""

    def __init__(self, cluster: TcpCluster, sizes: Sizes, options: ReplayOptions, name: str):
        self._flows, self._options = list(sizes), options
        self._flow_indices = {flow: index for index, flow in enumerate(sizes)}
        self._stripe_sizes = [math.ceil(size / options.stripe_count) for size in sizes.values()]
        self._stripe_counts: Counter[tuple[int, int]] = Counter()
        self._sockets: dict[tuple[str, bool], list[socket.socket]] = defaultdict(list)
        """By peer, and by whether they carry critical traffic."""
        self._selector = selectors.DefaultSelector()
        endpoints = {f"server:{index}": item for index, item in enumerate(cluster.servers)}
        endpoints |= {f"worker:{index}": item for index, item in enumerate(cluster.workers)}
        self._connect_peers(endpoints, name)
        for (peer, is_critical), connections in self._sockets.items():
            rate_mbit = options.critical_pacing_mbit if is_critical else cluster.pacing_mbit
            if endpoints[peer].site == endpoints[name].site:
                rate_mbit = 0 if is_critical else cluster.local_pacing_mbit
            for connection in connections:
                set_pacing_rate(connection, rate_mbit / options.stripe_count)
                self._selector.register(connection, selectors.EVENT_READ, bytearray())

    def _connect_peers(self, endpoints: dict[str, Endpoint], name: str) -> None:
        """The process with the greater name connects, and the other one accepts."""
        peers = sorted({flow.destination for flow in self._flows if flow.source == name})
        keys = list(itertools.product(peers, [False, True] * self._options.stripe_count))
        with create_socket() as listener:
            if name.startswith("server"):
                listener.bind((endpoints[name].address, endpoints[name].port))
                listener.listen(len(keys))
            for key in keys:
                if key[0] < name:
                    connection = connect_socket(endpoints[key[0]])
                    connection.sendall(_GREETING.pack(name.encode(), key[1]))
                    self._sockets[key].append(connection)
                else:
                    connection = listener.accept()[0]
                    greeting = connection.recv(_GREETING.size, socket.MSG_WAITALL)
                    client, is_critical = _GREETING.unpack(greeting)
                    self._sockets[client.rstrip(b"\0").decode(), is_critical].append(connection)

    def send_messages(self, messages: Iterable[tuple[Flow, int]]) -> None:
        """Send the message of each flow and step, with one write per connection."""
        stripes: dict[tuple[str, bool], bytearray] = defaultdict(bytearray)
        for flow, step in sorted(messages, key=lambda message: message[0].kind):
            index = self._flow_indices[flow]
            stripe = _HEADER.pack(index, step) + bytes(self._stripe_sizes[index])
            stripes[flow.destination, flow.is_critical] += stripe
        trailers = [_HEADER.pack(-1, 0)] * self._options.trailer_count
        for key, stripe in stripes.items():
            for connection, data in itertools.product(self._sockets[key], [stripe, *trailers]):
                connection.sendall(data, socket.MSG_EOR)  # Keeps trailers in their own segments.

    def receive_messages(self) -> list[tuple[Flow, int]]:
        """Wait for input, and return the flow and step of each message that it completes."""
        messages = []
        for key, _ in self._selector.select():
            if not (data := key.fileobj.recv(1 << 16)):
                self._selector.unregister(key.fileobj)
            key.data.extend(data)
            for index, step in self._take_stripes(key.data):
                self._stripe_counts[index, step] += 1
                if self._stripe_counts[index, step] == self._options.stripe_count:
                    del self._stripe_counts[index, step]
                    messages.append((self._flows[index], step))
        return messages

    def _take_stripes(self, buffer: bytearray) -> Iterator[tuple[int, int]]:
        while len(buffer) >= _HEADER.size:
            index, step = _HEADER.unpack_from(buffer)
            size = _HEADER.size + (self._stripe_sizes[index] if index >= 0 else 0)
            if len(buffer) < size:
                return
            del buffer[:size]
            if index >= 0:
                yield index, step

    def close(self) -> None:
        """Wait for the peers, because closing a socket with unread data resets the connection."""
        for connection in itertools.chain(*self._sockets.values()):
            connection.shutdown(socket.SHUT_WR)
        while self._selector.get_map():
            self.receive_messages()


def run_server(
    cluster: TcpCluster, sizes: Sizes, options: ReplayOptions, index: int, step_count: int
) -> None:
    name = f"server:{index}"
    connections, rules = (
        Connections(cluster, sizes, options, name),
        create_server_rules(sizes, name),
    )
    dependent_rules = defaultdict(list)
    for rule_index, rule in enumerate(rules):
        for flow in rule.inputs:
            dependent_rules[flow].append(rule_index)
    input_counts: Counter[tuple[int, int]] = Counter()
    remaining_count = step_count * len(rules)
    while remaining_count:
        due_messages = []
        for flow, step in connections.receive_messages():
            for rule_index in dependent_rules[flow]:
                input_counts[rule_index, step] += 1
                if input_counts[rule_index, step] == len(rules[rule_index].inputs):
                    del input_counts[rule_index, step]
                    due_messages += [(output, step) for output in rules[rule_index].outputs]
                    remaining_count -= 1
        connections.send_messages(due_messages)
    connections.close()


def run_worker(
    ranker: ShardedRanker, cluster: TcpCluster, sizes: Sizes, options: ReplayOptions, index: int
) -> Iterator[float]:
    """After each push, yield the seconds that the step had waited for parameters and rows."""
    name = f"worker:{index}"
    connections = Connections(cluster, sizes, options, name)
    outputs = [flow for flow in sizes if flow.source == name]
    input_count = sum(flow.destination == name for flow in sizes)
    rows, wait_s = torch.empty(0), 0.0
    for step in range(ranker.config.job.step_count):
        batch = ranker.load_batch(index, step)
        connections.send_messages((flow, step) for flow in outputs if not flow.is_critical)
        if len(rows) < len(batch.keys):
            rows = 0.01 * torch.randn(2 * len(batch.keys), TABLE_WIDTH)
        ranker.compute_row_gradients(ranker.model.tower, batch, rows[: len(batch.keys)])
        push_time = time.monotonic()
        connections.send_messages((flow, step) for flow in outputs if flow.is_critical)
        yield wait_s
        remaining_count = input_count
        while remaining_count:
            remaining_count -= len(connections.receive_messages())
        wait_s = time.monotonic() - push_time
    connections.close()
