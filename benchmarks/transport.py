"""Times bursts of payloads through the transport, between processes in network namespaces.

Run `python -m benchmarks.transport SCENARIO...` as root. In each step, every sender queues
its payloads at the same time, and the step's time is that of the last delivery at any receiver.
"""

import argparse
import contextlib
import ctypes
import dataclasses
import itertools
import json
import multiprocessing
import os
import socket
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.testbed import Testbed
from ltps.config.schema import ClusterSection, JobConfig, JobSection, TransportSection
from ltps.launcher.connection import NullSink
from ltps.launcher.runtime import configure_allocator
from ltps.link.interfaces import Peer
from ltps.link.protocol import wire
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule

WARMUP_STEP_COUNT = 5
_ETHERNET_HEADER_SIZE = 14


@dataclass(frozen=True)
class Scenario:
    host_count: int
    site_count: int
    payload_size: int
    payload_count: int
    """For each destination and step."""
    period_s: float
    loss_percent: float = 0
    site_mbit: float = 0
    host_mbit: float = 0
    buffer_kb: int = 256
    mtu: int = 1500
    delay_ms: float = 0
    """One way. A fault rule adds it, before the link's queue."""
    handler_ms: float = 0
    """The computation for each delivered payload, during which the transport does not run."""
    error_correction: bool = True
    has_tcp_flow: bool = False
    """A CUBIC flow from host 0 to host 1 competes after the warm-up."""

    def list_destinations(self, index: int) -> list[int]:
        """With one site, all send to host 0. Otherwise all send to all hosts of other sites."""
        if self.site_count == 1:
            return [0] if index else []
        return [other for other in range(self.host_count) if (other - index) % self.site_count]

    def compute_limit_s(self) -> float:
        """Return the time of a step on a bottleneck that carries only chunks and their repairs."""
        is_incast = self.site_count == 1
        pair_count = self.host_count - 1 if is_incast else (self.host_count / self.site_count) ** 2
        efficiency = (self.mtu - wire.PACKET_OVERHEAD) / (self.mtu + _ETHERNET_HEADER_SIZE)
        efficiency *= 1 if is_incast else 1 - self.loss_percent / 100  # A port follows the loss.
        rate = (self.site_mbit or self.host_mbit or np.inf) * 125e3 * efficiency
        return pair_count * self.payload_size * self.payload_count / rate + self.delay_ms / 1000


SCENARIOS = {
    "reference": Scenario(6, 3, 50_000, 10, 0.17, 10, site_mbit=200, handler_ms=0.3),
    "short-burst": Scenario(6, 3, 20_000, 3, 0.05, 10, site_mbit=200, handler_ms=0.3),
    "one-payload": Scenario(2, 2, 40_000, 1, 0.04, 10, site_mbit=1000, delay_ms=1.5),
    "wide-link": Scenario(2, 2, 64_000, 500, 0.3, 2, site_mbit=2500, mtu=9000, delay_ms=1.5),
    "many-senders": Scenario(16, 2, 50_000, 4, 0.25, 2, site_mbit=1000, mtu=9000, delay_ms=1.5),
    "incast": Scenario(22, 1, 60_000, 10, 0.2, 2, host_mbit=1000, mtu=9000),
    "long-path": Scenario(2, 2, 500_000, 16, 0.5, 1, site_mbit=400, mtu=9000, delay_ms=25),
    "tcp": Scenario(2, 2, 100_000, 20, 0.3, site_mbit=200, buffer_kb=2500, has_tcp_flow=True),
    "unlimited": Scenario(2, 2, 64_000, 500, 0.15, mtu=9000),
}


def create_config(
    sender_count: int = 1, mtu: int = wire.BASE_MTU, **transport_options: Any
) -> JobConfig:
    return JobConfig(
        job=JobSection(script=Path(__file__)),
        cluster=ClusterSection(worker_count=2, shard_count=2 * sender_count, sites=["a", "b"]),
        transport=TransportSection(mtu=mtu, **transport_options),
    )


def enter_namespace(testbed: Testbed, host: int) -> None:
    with open(f"/run/netns/{testbed.get_host_namespace(host)}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"setns failed for host={host}")


class TrafficNode:
    def __init__(
        self,
        scenario: Scenario,
        loop: EventLoop,
        destinations: list[Peer],
        start_times: list[float],
    ) -> None:
        self._scenario, self._loop, self._destinations = scenario, loop, destinations
        self._start_times, self._step = start_times, 0
        shape = scenario.payload_count, scenario.payload_size
        self._payloads = list(np.random.default_rng(0).integers(0, 256, shape, np.uint8))
        self.end_times = [0.0] * (len(start_times) - 1)
        self.delivery_count = 0

    def handle_payload(self, source, tag, payload, counts, now):
        step, index = divmod(tag, len(self._payloads))
        assert step or np.array_equal(payload, self._payloads[index])
        self.end_times[step] = now
        self.delivery_count += 1
        if self._scenario.handler_ms:
            time.sleep(self._scenario.handler_ms / 1000)

    def poll(self, now):
        if now >= self._start_times[self._step]:
            if self._step == len(self.end_times):
                self._loop.stop()
                return now
            for index, peer in itertools.product(range(len(self._payloads)), self._destinations):
                tag = self._step * len(self._payloads) + index
                self._loop.network.send_payload(peer.peer_id, tag, self._payloads[index], 0)
            self._step += 1
        return self._start_times[self._step]


def run_host(scenario: Scenario, testbed: Testbed, index: int, pipe: Connection) -> None:
    enter_namespace(testbed, index)
    configure_allocator()
    sender_count = scenario.host_count // scenario.site_count
    config = create_config(sender_count, scenario.mtu, error_correction=scenario.error_correction)
    rules = [FaultRule(delay_ms=scenario.delay_ms)] if scenario.delay_ms else []
    address, site = (testbed.get_address(index), 0), "abc"[index % scenario.site_count]
    loop = EventLoop(config, b"secret", address, NullSink(), FaultInjector(FaultFile(rule=rules)))
    identity = Peer(loop.network.peer_id, loop.address, "server", index, site)
    loop.network.set_identity(identity)
    loop.network.set_mtu(scenario.mtu)
    pipe.send(identity)
    peers, start_times = pipe.recv()
    for peer in peers:
        loop.network.add_peer(peer)
        loop.network.accept_payloads(peer.peer_id)
    destinations = [peers[other] for other in scenario.list_destinations(index)]
    node, start_cpu_s = TrafficNode(scenario, loop, destinations, start_times), time.process_time()
    loop.run(node)
    pipe.send((node.end_times, node.delivery_count, time.process_time() - start_cpu_s))


def measure_tcp_mbit(testbed: Testbed, start_time: float, end_time: float) -> float:
    """Return the goodput of a CUBIC flow. Moves the calling process to host 0."""
    enter_namespace(testbed, 1)
    listener = socket.create_server((testbed.get_address(1), 0))
    enter_namespace(testbed, 0)
    sender = socket.socket()
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    sender.connect(listener.getsockname())
    receiver, size = listener.accept()[0], 0
    sender.setblocking(False)
    receiver.setblocking(False)
    time.sleep(max(start_time - time.monotonic(), 0))
    while time.monotonic() < end_time:
        with contextlib.suppress(BlockingIOError):
            sender.send(bytes(2**20))
        with contextlib.suppress(BlockingIOError):
            size += len(receiver.recv(2**22))
        time.sleep(0.001)
    return size * 8e-6 / (end_time - start_time)


def run_scenario(scenario: Scenario, step_count: int) -> dict[str, float]:
    names = "host_count", "site_count", "site_mbit", "host_mbit", "buffer_kb", "mtu"
    options = {name: getattr(scenario, name) for name in names}
    context, step_count = multiprocessing.get_context("fork"), step_count + WARMUP_STEP_COUNT
    with Testbed(f"flows{os.getpid()}", **options) as testbed:
        testbed.set_loss(scenario.loss_percent)
        pipes = []
        for index in range(scenario.host_count):
            pipe, child_pipe = context.Pipe()
            arguments = scenario, testbed, index, child_pipe
            context.Process(target=run_host, args=arguments, daemon=True).start()
            child_pipe.close()
            pipes.append(pipe)
        peers = [pipe.recv() for pipe in pipes]
        start_times = time.monotonic() + 0.5 + scenario.period_s * np.arange(step_count + 1)
        start_times[-1] += 0.5
        for pipe in pipes:
            pipe.send((peers, start_times.tolist()))
        tcp_results = {}
        if scenario.has_tcp_flow:
            with context.Pool(1) as pool:
                arguments = testbed, start_times[WARMUP_STEP_COUNT], start_times[-2]
                tcp_results["tcp_mbit"] = pool.apply(measure_tcp_mbit, arguments)
        end_times, delivery_counts, cpu_times = zip(*(pipe.recv() for pipe in pipes), strict=True)
        counters = testbed.read_counters()
    pair_count = sum(len(scenario.list_destinations(index)) for index in range(len(pipes)))
    payload_count = pair_count * scenario.payload_count * step_count
    times_ms = 1000 * (np.max(end_times, axis=0) - start_times[:-1])
    median_ms, p90_ms, max_ms = np.percentile(times_ms[WARMUP_STEP_COUNT:], [50, 90, 100])
    return {
        "limit_ms": 1000 * scenario.compute_limit_s(),
        "first_ms": times_ms[0],
        "p50_ms": median_ms,
        "p90_ms": p90_ms,
        "max_ms": max_ms,
        "cpu_ms": 1000 * max(cpu_times) / step_count,
        "bytes_ratio": counters["offered_bytes"] / (payload_count * scenario.payload_size),
        "overflow_percent": 100 * counters["queue_dropped_packets"] / counters["offered_packets"],
        "undelivered_count": payload_count - sum(delivery_counts),
        **tcp_results,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--steps", type=int, default=25)
    parser.add_argument("--set", type=json.loads, default={}, help="JSON: fields of Scenario")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        result = run_scenario(
            dataclasses.replace(SCENARIOS[name], **arguments.set), arguments.steps
        )
        print(name, *(f"{key}={value:.4g}" for key, value in result.items()), flush=True)


if __name__ == "__main__":
    main()
