"""Carries datagrams between simulated sockets, through the production fault layer."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from ltps.link.interfaces import Address, Peer, PeerId
from ltps.link.protocol.wire import IP_UDP_HEADER_SIZE, UNKNOWN_PEER_ID
from ltps.link.transport.faults import FaultInjector
from ltps.simulation.scheduler import HostClock, Scheduler

LOCAL_DELAY_S = 50e-6


class Burst(NamedTuple):
    """UDP payloads for one destination."""

    peer_id: PeerId
    address: Address
    datagrams: list[bytes]


ReceivedBurst = tuple[list[bytes], Address, float]
"""UDP payloads, their source and their arrival time."""


@dataclass(eq=False)
class Socket:
    owner: Peer
    clock: HostClock
    capacity: int
    """In datagrams."""
    on_readable: Callable[[], None]
    bursts: list[ReceivedBurst] = field(default_factory=list)
    queued_count: int = 0
    overflow_count: int = 0

    def take_bursts(self) -> list[ReceivedBurst]:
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
        sizes = list(map(len, burst.datagrams))
        for delay_s, indices in self._plan_deliveries(source, burst.address, sizes):
            group = Burst(burst.peer_id, burst.address, [burst.datagrams[i] for i in indices])
            self._scheduler.call_later(delay_s, self._deliver_burst, source.owner.address, group)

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

    def _deliver_burst(self, source: Address, burst: Burst) -> None:
        socket = self.sockets.get(burst.address)
        if not socket or burst.peer_id not in (socket.owner.peer_id, UNKNOWN_PEER_ID):
            return
        datagrams = burst.datagrams[: socket.capacity - socket.queued_count]
        socket.overflow_count += len(burst.datagrams) - len(datagrams)
        if datagrams:
            socket.bursts.append((datagrams, source, socket.clock.get_monotonic_time()))
            socket.queued_count += len(datagrams)
            socket.on_readable()
