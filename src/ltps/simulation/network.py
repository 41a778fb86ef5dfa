"""Carries plaintext bursts between simulated sockets, through the production fault layer."""

import math
from collections import Counter
from collections.abc import Callable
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
        destination = self.sockets.get(burst.address)
        if not destination or self.blocked_paths.get((source.owner.address[0], burst.address[0])):
            return
        is_local = source.owner.site == destination.owner.site
        base_delay_s = LOCAL_DELAY_S if is_local else self._inter_site_delay_s
        max_size = math.inf if is_local else self.inter_site_mtu - IP_UDP_HEADER_SIZE
        sizes = [size + PACKET_OVERHEAD - IP_UDP_HEADER_SIZE for size in burst.get_payload_sizes()]
        groups = self.faults.plan_deliveries(
            source.owner, destination.owner, sizes, self._scheduler.now
        )
        for delay_s, indices in groups:
            if indices := [index for index in indices if sizes[index] <= max_size]:
                self._scheduler.call_later(
                    base_delay_s + delay_s,
                    self._deliver_burst,
                    source.owner,
                    burst.select_datagrams(indices),
                    source.clock.get_monotonic_time(),
                )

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
