"""Endpoints on a virtual clock, behind one tail-drop queue per site pair and one per host port."""

import math
import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from benchmarks.transport import create_config
from ltps.config.schema import JobConfig
from ltps.link.interfaces import Peer
from ltps.link.protocol.wire import BASE_MTU, IP_UDP_HEADER_SIZE
from ltps.link.simulated import SimulatedEndpoint
from ltps.simulation.scheduler import Scheduler
from tests.link.support import Recorder
from tests.link.traffic import ProcessResult, Traffic, TrafficNode

ETHERNET_HEADER_SIZE = 14
TIME_RESOLUTION_S = 250e-6
STALL_PERIOD_S = 0.037
REORDERING_DELAY_S = 0.01
STEAL_PERIOD_S = 4.0


@dataclass
class Conditions:
    """Mutable while the network runs."""

    loss: float = 0.0
    duplication: float = 0.0
    duplicate_delay_s: float = 0.0
    burst_length: int = 0
    """This many of the next datagrams are lost."""
    burst_probability: float = 0.0
    """Of a datagram starting a burst of loss with a mean length of 20."""
    delay_s: float = 50e-6
    jitter_s: float = 0.0
    host_delay_s: float = 0.0
    """The mean of a delay in the receiving host that keeps packets in order, at any load."""
    site_mbit: float = math.inf
    port_mbit: float = math.inf
    queue_size: int = 256 * 1024
    mtu: float = math.inf
    wake_latency_s: float = 200e-6
    """The mean of an exponential distribution."""
    receive_capacity: int = 3640
    clock_drift: float = 0.0
    """Of each process relative to the previous one."""
    stall_s: float = 0.0
    """The network holds all datagrams for this long, once in every `STALL_PERIOD_S`."""
    steal_s: float = 0.0
    """A host is descheduled for this long, on average once in every `STEAL_PERIOD_S`."""
    reordering: float = 0.0
    """The fraction of datagrams that arrive `REORDERING_DELAY_S` late."""


class VirtualProcess:
    def __init__(self, network: "VirtualNetwork", index: int, site: str, config: JobConfig):
        self.node = Recorder()
        self.peer = Peer(network.random.randbytes(16), ("192.0.2.1", index), "server", index, site)
        capacity = network.conditions.receive_capacity
        self.endpoint = SimulatedEndpoint(config, self.peer.peer_id, self.node, capacity)
        self.endpoint.set_identity(self.peer)
        self.endpoint.set_mtu(config.transport.mtu)
        self.iteration_count, self.mtu = 0, config.transport.mtu
        self.egress_mtu = math.inf
        self._clock_rate = 1 + index * network.conditions.clock_drift
        self._network, self._scheduler = network, network.scheduler
        self._bursts = []
        self._queued_count = 0
        self._wake_time, self._resume_time = math.inf, 0.0
        self.steal_end_time = 0.0
        if network.conditions.steal_s:
            self._schedule_steal()

    def _schedule_steal(self) -> None:
        def start_steal():
            self.block(self._network.conditions.steal_s)
            self.steal_end_time = self._resume_time
            self._schedule_steal()

        delay_s = self._network.random.expovariate(1 / STEAL_PERIOD_S)
        self._scheduler.call_later(delay_s, start_steal)

    def add_peer(self, other: "VirtualProcess") -> None:
        self.endpoint.add_peer(other.peer)
        self.endpoint.accept_payloads(other.peer.peer_id)

    def send_payload(self, other: "VirtualProcess", payload, priority=0, tag=0) -> None:
        self.endpoint.send_payload(other.peer.peer_id, tag, payload, priority)

    def block(self, duration_s: float) -> None:
        self._resume_time = self._scheduler.now + duration_s

    def enqueue_burst(self, source: Peer, burst: list[bytes]) -> None:
        count = 0
        for size in map(len, burst):
            if self._queued_count < self._network.conditions.receive_capacity:
                # Linux charges 832 bytes for a small datagram, 2,304 at 1,500 and 16,640 at 9,000.
                self._queued_count += 0.36 if size <= 256 else 1 + 1.24 * (size // BASE_MTU)
                count += 1
        self._network.overflow_count += len(burst) - count
        if not count:
            return
        self._bursts.append((burst[:count], source.address, self._scheduler.now * self._clock_rate))
        if len(self._bursts) == 1:
            self.wake_at(self._scheduler.now)

    def wake_at(self, time: float) -> None:
        latency_s = self._network.random.expovariate(1 / self._network.conditions.wake_latency_s)
        time = max(time, self._scheduler.now, self._resume_time) + latency_s
        if time < self._wake_time:
            self._wake_time = time
            self._scheduler.call_later(time - self._scheduler.now, self._run_iteration, time)

    def _run_iteration(self, now: float) -> None:
        if now != self._wake_time:
            return
        self._wake_time, timer = math.inf, now
        if now >= self._resume_time:
            self.iteration_count += 1
            bursts, self._bursts, self._queued_count = self._bursts, [], 0
            for burst in bursts:
                self.endpoint.receive_datagrams(*burst, now * self._clock_rate)
            self.endpoint.deliver_inputs(self.node, now)
            timer = self.node.poll(now)
            runs, link_timer = self.endpoint.take_datagrams(now * self._clock_rate)
            timer = min(timer, link_timer / self._clock_rate)
            for remote, datagrams, port_index in runs:
                destination = self._network.processes[remote.address[1]]
                if loss := self._network.get_flow_loss(self.peer, destination.peer, port_index):
                    datagrams = [item for item in datagrams if self._network.random.random() > loss]
                self._network.send_burst(self, destination, datagrams)
        self.wake_at(timer)


class VirtualNetwork:
    def __init__(self, conditions: Conditions | None = None, seed: int = 0) -> None:
        self.conditions = conditions or Conditions()
        self.scheduler = Scheduler()
        self.random = random.Random(seed)
        self.processes: list[VirtualProcess] = []
        self.sent_count = self.overflow_count = 0
        self.get_flow_loss = lambda source, destination, port_index: 0.0
        self._idle_times: defaultdict[object, float] = defaultdict(float)
        self._host_batches: dict[Peer, tuple[float, float]] = {}

    def add_process(self, site: str, config: JobConfig) -> VirtualProcess:
        self.processes.append(VirtualProcess(self, len(self.processes), site, config))
        return self.processes[-1]

    def add_pair(self, **transport_options) -> tuple[VirtualProcess, VirtualProcess]:
        first, second = (
            self.add_process(site, create_config(**transport_options)) for site in "ab"
        )
        first.add_peer(second)
        second.add_peer(first)
        return first, second

    def run_until(self, is_done: Callable[[], object], timeout_s: float = 60) -> bool:
        for process in self.processes:
            process.wake_at(self.scheduler.now)
        return self.scheduler.run_until(is_done, timeout_s)

    def run_for(self, duration_s: float) -> None:
        self.run_until(lambda: False, duration_s)

    def start_traffic(self, traffic: Traffic, site_count: int) -> list[ProcessResult]:
        for spec in traffic.processes:
            site = str(spec.host % site_count)
            self.add_process(site, traffic.create_config())
        results = [ProcessResult() for _ in self.processes]
        for index, process in enumerate(self.processes):
            peers = [self.processes[other].peer for other in traffic.list_neighbors(index)]
            process.node = TrafficNode(traffic, index, process.endpoint, peers, results[index])
        return results

    def get_overflow_fraction(self) -> float:
        return self.overflow_count / self.sent_count

    def send_burst(
        self, source: VirtualProcess, destination: VirtualProcess, burst: list[bytes]
    ) -> None:
        conditions, now, draw = self.conditions, self.scheduler.now, self.random.random
        deliveries = defaultdict(list)
        for index, size in enumerate(map(len, burst)):
            self.sent_count += 1
            size += IP_UDP_HEADER_SIZE
            assert size <= source.mtu
            delay_s = self._enqueue_packet(source.peer, destination.peer, size)
            if conditions.burst_probability and draw() < conditions.burst_probability:
                conditions.burst_length = int(self.random.expovariate(1 / 20))
            if conditions.burst_length:
                conditions.burst_length -= 1
                continue
            if delay_s is None or size > min(conditions.mtu, source.egress_mtu, destination.mtu):
                continue
            for copy in range(1 + (draw() < conditions.duplication)):
                if draw() < conditions.loss:
                    continue
                total_s = delay_s + conditions.delay_s + conditions.jitter_s * draw()
                total_s += self._compute_host_delay(destination.peer, now + total_s)
                total_s = max(total_s, destination.steal_end_time - now)
                total_s += max(conditions.stall_s - now % STALL_PERIOD_S, 0)
                if conditions.reordering and draw() < conditions.reordering:
                    total_s += REORDERING_DELAY_S
                total_s += copy * conditions.duplicate_delay_s
                deliveries[total_s // TIME_RESOLUTION_S].append((total_s, index))
        for entries in deliveries.values():
            entries.sort()
            delay_s = entries[-1][0]
            part = [burst[index] for _, index in entries]
            self.scheduler.call_later(delay_s, destination.enqueue_burst, source.peer, part)

    def _compute_host_delay(self, host: Peer, time: float) -> float:
        """A host collects packets for 1 ms, and delivers each batch after a random delay."""
        if not (mean_s := self.conditions.host_delay_s):
            return 0.0
        end_time, delivery_time = self._host_batches.get(host, (0.0, 0.0))
        if time > end_time:
            end_time = time + 0.001
            delivery_time = max(delivery_time, end_time + self.random.expovariate(1 / mean_s))
            self._host_batches[host] = end_time, delivery_time
        return delivery_time - time

    def _enqueue_packet(self, source: Peer, destination: Peer, size: int) -> float | None:
        """Return the delay in the path's longest queue, or None if a queue is full."""
        conditions, now = self.conditions, self.scheduler.now
        queues = [(("egress", source.index), conditions.port_mbit)]
        if source.site != destination.site:
            queues.append(((source.site, destination.site), conditions.site_mbit))
        queues.append((("ingress", destination.index), conditions.port_mbit))
        max_delay_s = 0.0
        for queue, rate_mbit in queues:
            rate = rate_mbit * 125e3
            delay_s = max(self._idle_times[queue] - now, 0) + (size + ETHERNET_HEADER_SIZE) / rate
            if delay_s > conditions.queue_size / rate:
                self.overflow_count += 1
                return None
            self._idle_times[queue] = now + delay_s
            max_delay_s = max(max_delay_s, delay_s)
        return max_delay_s
