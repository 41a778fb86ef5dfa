"""The `Network` contract while peers are replaced, and slots and records are reused.

To run other seeds: `PROMISE_SEEDS="$(seq 100 139)" pytest tests/promises -k link_churn -n 4`.
"""

import functools
import math
import random
import weakref
from collections import defaultdict

import numpy as np
import pytest

from benchmarks.transport import create_config
from ltps.link.interfaces import Priority
from tests.link.support import NumberedMessage, Recorder
from tests.link.virtual_network import Conditions, VirtualNetwork, VirtualProcess
from tests.promises.record import SEEDS


class ChurningNode(Recorder):
    """Also sends and replaces peers from inside the endpoint's callbacks."""

    def __init__(self, cluster: "ChurningCluster", process: VirtualProcess) -> None:
        super().__init__()
        self._cluster, self._process = cluster, process
        self.messages_by_channel = defaultdict(list)
        self.payloads_by_source = defaultdict(list)

    def handle_message(self, source, message, now):
        self.messages_by_channel[source, message.number].append(message.data)
        self._cluster.run_nested_operation(self._process)

    def handle_payload(self, source, tag, payload, counts, now):
        self.payloads_by_source[source, tag].append(payload.tobytes())
        self._cluster.run_nested_operation(self._process)


class ChurningCluster:
    def __init__(self, network: VirtualNetwork, process_count: int) -> None:
        self.network, self.random = network, network.random
        self.processes = [self._add_process() for _ in range(process_count)]
        self.sent_messages = defaultdict(list)
        self.sent_payloads = []
        """By tag: source, destination and data."""

    def _add_process(self) -> VirtualProcess:
        process = self.network.add_process(self.random.choice("aabcde"), create_config())
        process.node = ChurningNode(self, process)
        return process

    def run_nested_operation(self, source: VirtualProcess) -> None:
        if source in self.processes and self.random.random() < 0.3:
            self.run_operation(source)

    def run_operation(self, source: VirtualProcess) -> None:
        destination = self.random.choice([item for item in self.processes if item is not source])
        source.endpoint.add_peer(destination.peer)
        priority, draw = self.random.choice(list(Priority)), self.random.random()
        if draw < 0.6:
            data = self.random.randbytes(self.random.choice([8, 8, 8, 300, 1400, 9000]))
            message = NumberedMessage(int(priority), data)
            source.endpoint.send_message(destination.peer.peer_id, message, priority)
            self.sent_messages[source, destination, priority].append(data)
        elif draw < 0.99:
            self._send_payload(source, destination)
        elif destination not in self.processes[:2]:
            self._replace_process(destination)

    def _send_payload(self, source, destination) -> None:
        size = self.random.choice([1, 3, 10, 60]) * self.random.randrange(20, 1401)
        generator = np.random.default_rng(self.random.getrandbits(64))
        payload = generator.integers(0, 256, size, np.uint8).view()
        destination.add_peer(source)
        source.send_payload(
            destination, payload, self.random.randrange(64), len(self.sent_payloads)
        )
        self.sent_payloads.append((source, destination, payload.tobytes()))
        # A kernel that still reads a released buffer delivers data that was never sent.
        weakref.finalize(payload, payload.base.fill, 0)

    def _replace_process(self, process: VirtualProcess) -> None:
        """The old process keeps sending for a while, as one that was paused and evicted does."""
        self.processes.remove(process)
        for other in self.network.processes:
            if other is not process:
                other.endpoint.remove_peer(process.peer.peer_id)
                other.wake_at(0)
                remove_peer = functools.partial(process.endpoint.remove_peer, other.peer.peer_id)
                self.network.scheduler.call_later(1, remove_peer)
        self.processes.append(self._add_process())


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("process_count", [3, 40])
def test_churn_loses_and_repeats_nothing(seed, process_count):
    choose = random.Random(f"{seed} {process_count}").choice
    conditions = Conditions(
        duplication=0.2,
        duplicate_delay_s=choose([0, 3]),
        jitter_s=choose([0, 0.001, 0.05]),
        port_mbit=choose([math.inf, 200]),
        receive_capacity=choose([3640, 184, 25]),
    )
    network = VirtualNetwork(conditions, seed)
    cluster = ChurningCluster(network, process_count)
    for _ in range(40):
        conditions.loss = choose([0, 0.1, 0.1, 0.3, 1])
        conditions.mtu = choose([1500] * 5 + [1300])
        source = choose([cluster.processes[0], choose(cluster.processes)])
        for _ in range(choose([1, 10, 30, 300])):
            cluster.run_operation(source)
        choose(cluster.processes).block(choose([0, 0.03, 1]))
        network.run_for(choose([0.001, 0.02, 0.3]))
    conditions.loss = 0.1
    network.run_for(120)

    survivors = set(cluster.processes)
    for (source, destination, priority), expected in cluster.sent_messages.items():
        received = destination.node.messages_by_channel.pop((source.peer.peer_id, priority), [])
        is_complete = {source, destination} <= survivors
        assert received == (expected if is_complete else expected[: len(received)])
    for tag, (source, destination, data) in enumerate(cluster.sent_payloads):
        received = destination.node.payloads_by_source.pop((source.peer.peer_id, tag), [])
        assert received == [data] or (not received and not {source, destination} <= survivors)
    sent_count = network.sent_count
    network.run_for(10)
    assert network.sent_count == sent_count
    for process in network.processes:
        assert not process.node.messages_by_channel and not process.node.payloads_by_source
        assert process.endpoint.collect_counters().rejected_datagram_count == 0
        assert not process.endpoint.has_undelivered_data()
        assert process.endpoint.count_unsent_bytes() == 0
