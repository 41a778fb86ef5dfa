"""Carries datagrams between simulated sockets, through the production fault layer."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from ltps.link.burst import (
    IP_UDP_HEADER_SIZE,
    PACKET_OVERHEAD,
    TIMESTAMP_MODULUS,
    Burst,
    Kind,
)
from ltps.link.interfaces import Address, Peer
from ltps.link.transport.faults import FaultInjector
from ltps.simulation.scheduler import HostClock, Scheduler

LOCAL_DELAY_S = 50e-6


@dataclass(eq=False)
class Socket:
    owner: Peer
    clock: HostClock
    capacity: int
    """In datagrams."""
    on_readable: Callable[[], None]
    bursts: list[Burst] = field(default_factory=list)
    queued_count: int = 0
    overflow_count: int = 0
    flow_datagrams: list[bytes] = field(default_factory=list)
    """They have a receive buffer of their own."""

    def take_bursts(self) -> list[Burst]:
        bursts, self.bursts, self.queued_count = self.bursts, [], 0
        return bursts


class SimulatedNetwork:
    def __init__(
        self, scheduler: Scheduler, faults: FaultInjector, inter_site_delay_s: float
    ) -> None:
        self.faults = faults
        self.sockets: dict[Address, Socket] = {}
        self.blocked_paths: Counter[tuple[str, str]] = Counter()
        """The number of partitions that block each (source IP address, destination IP address)."""
        self.inter_site_mtu = math.inf
        """Larger packets between sites are silently dropped."""
        self._scheduler = scheduler
        self._inter_site_delay_s = inter_site_delay_s

    def send_burst(self, source: Socket, burst: Burst) -> None:
        sizes = [size + PACKET_OVERHEAD - IP_UDP_HEADER_SIZE for size in burst.get_payload_sizes()]
        for delay_s, indices in self._plan_deliveries(source, burst.address, sizes):
            self._scheduler.call_later(
                delay_s,
                self._deliver_burst,
                source.owner,
                burst.select_datagrams(indices),
                source.clock.get_monotonic_time(),
            )

    def send_flow_datagrams(self, source: Socket, address: Address, datagrams: list[bytes]) -> None:
        for delay_s, indices in self._plan_deliveries(source, address, list(map(len, datagrams))):
            group = [datagrams[index] for index in indices]
            self._scheduler.call_later(delay_s, self._deliver_flow_datagrams, address, group)

    def _plan_deliveries(
        self, source: Socket, address: Address, sizes: list[int]
    ) -> Iterator[tuple[float, list[int]]]:
        """Yield each delay, and the indices of the UDP payloads of `sizes` that arrive after it."""
        destination = self.sockets.get(address)
        if not destination or self.blocked_paths.get((source.owner.address[0], address[0])):
            return
        is_local = source.owner.site == destination.owner.site
        base_delay_s = LOCAL_DELAY_S if is_local else self._inter_site_delay_s
        max_size = math.inf if is_local else self.inter_site_mtu - IP_UDP_HEADER_SIZE
        groups = self.faults.plan_deliveries(
            source.owner, destination.owner, sizes, self._scheduler.now
        )
        for delay_s, indices in groups:
            if indices := [index for index in indices if sizes[index] <= max_size]:
                yield base_delay_s + delay_s, indices

    def _deliver_flow_datagrams(self, address: Address, datagrams: list[bytes]) -> None:
        if socket := self.sockets.get(address):
            socket.flow_datagrams += datagrams[: socket.capacity - len(socket.flow_datagrams)]
            socket.on_readable()

    def _deliver_burst(self, source: Peer, burst: Burst, send_time: float) -> None:
        socket = self.sockets.get(burst.address)
        if not socket or (burst.kind != Kind.DISCOVERY and burst.peer_id != socket.owner.peer_id):
            return
        free_count = socket.capacity - socket.queued_count
        if len(burst) > free_count:
            socket.overflow_count += len(burst) - free_count
            if not free_count:
                return
            burst = burst.select_datagrams(range(free_count))
        burst.peer_id, burst.address = source.peer_id, source.address
        burst.arrival_time = socket.clock.get_monotonic_time()
        burst.transit_us = int((burst.arrival_time - send_time) * 1e6) % TIMESTAMP_MODULUS
        socket.bursts.append(burst)
        socket.queued_count += len(burst)
        socket.on_readable()
