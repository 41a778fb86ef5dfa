"""Synthetic periodic traffic for `VirtualNetwork`."""

import math
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from benchmarks.transport import create_config
from ltps.config.schema import JobConfig
from ltps.link.interfaces import Priority
from ltps.link.protocol.wire import BASE_MTU, get_body_size
from tests.link.support import NumberedMessage

FRAME_BITS = 1514 * 8
"""A full chunk datagram in an Ethernet frame."""
CHUNK_SIZE = get_body_size(BASE_MTU)
GRADIENTS, PARAMETERS, ROWS, BULK = 1, 2, 61, None
"""Priorities of payloads. Bulk data is a message."""


class Phase(NamedTuple):
    """A transfer of `chunk_count` chunks to each destination, `offset_s` into every round."""

    offset_s: float
    priority: int | None
    chunk_count: int


@dataclass(frozen=True)
class ProcessSpec:
    """A process that sends `chunk_count` chunks to each destination in every round."""

    host: int
    destinations: tuple[int, ...] = ()
    chunk_count: int = 0
    priority: int | None = GRADIENTS
    later_phases: tuple[Phase, ...] = ()

    def list_phases(self) -> list[Phase]:
        return [Phase(0, self.priority, self.chunk_count), *self.later_phases]


INCAST_PROCESSES = [ProcessSpec(0), *(ProcessSpec(1 + n % 32, (0,), 34) for n in range(512))]
SATURATING_PROCESSES = [ProcessSpec(0, (2, 3), 500)] * 2 + [ProcessSpec(1)] * 2
WIDE_LINK_PROCESSES = [ProcessSpec(0, tuple(range(21, 42)), 45)] * 21 + [ProcessSpec(1)] * 21
BULK_PROCESSES = [ProcessSpec(0, (5,), 2000, BULK), ProcessSpec(1)]
"""To append to `create_site_link_processes`."""


def create_site_link_processes() -> list[ProcessSpec]:
    return [ProcessSpec(host, (1 - host % 2, 3 - host % 2), 264) for host in range(4)]


def create_step_processes(
    server_count: int, critical_count: int, background_count: int, hop_s: float
) -> list[ProcessSpec]:
    """Return the senders, then the receivers, of a synchronous step's traffic on one site link.

    The counts are chunks per pair. Gradients, parameters and rows start `hop_s` apart.
    """
    phases = (
        Phase(hop_s, PARAMETERS, critical_count),
        Phase(2 * hop_s, ROWS, background_count),
    )
    destinations = tuple(range(server_count, 2 * server_count))
    sender = ProcessSpec(0, destinations, critical_count, later_phases=phases)
    return [sender] * server_count + [ProcessSpec(1)] * server_count


NARROW_STEP_PROCESSES = create_step_processes(2, 19, 170, hop_s=0.012)
WIDE_STEP_PROCESSES = create_step_processes(21, 5, 20, hop_s=0.025)


@dataclass(frozen=True)
class Traffic:
    processes: list[ProcessSpec]
    period_s: float
    round_count: int
    mtu: int = BASE_MTU
    """Chunk counts are those at `BASE_MTU`. A larger one carries the same bytes in fewer chunks."""

    def create_config(self) -> JobConfig:
        """Return a job with as many servers per site as a receiver has senders."""
        destinations = Counter(index for spec in self.processes for index in spec.destinations)
        return create_config(max(destinations.values()), self.mtu)

    def list_neighbors(self, index: int) -> list[int]:
        sources = [other for other, spec in enumerate(self.processes) if index in spec.destinations]
        return sorted({*sources, *self.processes[index].destinations})


@dataclass
class ProcessResult:
    arrivals: list[tuple[float, float]] = field(default_factory=list)
    """(time, chunk count at `BASE_MTU`)"""
    transfers: list[tuple[int, int, float]] = field(default_factory=list)
    """(round index, priority, duration) of each payload"""


class TrafficNode:
    """A payload's tag is the serial number of its phase."""

    def __init__(self, traffic, index, endpoint, peers, result):
        self.result = result
        self._traffic, self._endpoint = traffic, endpoint
        self._phases = {None: traffic.processes[index].list_phases()}
        for peer in peers:
            endpoint.add_peer(peer)
            endpoint.accept_payloads(peer.peer_id)
            if traffic.mtu > BASE_MTU:
                endpoint.probe_path(peer.peer_id)
            self._phases[peer.peer_id] = traffic.processes[peer.index].list_phases()
        destinations = traffic.processes[index].destinations
        self._destinations = [peer.peer_id for peer in peers if peer.index in destinations]
        random.Random(index).shuffle(self._destinations)
        self._serial = 0

    def handle_message(self, source, message, now):
        self.result.arrivals.append((now, len(message.data) / CHUNK_SIZE))

    def handle_payload(self, source, tag, payload, counts, now):
        round_index, phase, start_time = self._find_phase(source, tag)
        self.result.arrivals.append((now, len(payload) / CHUNK_SIZE))
        self.result.transfers.append((round_index, phase.priority, now - start_time))

    def poll(self, now):
        round_index, phase, start_time = self._find_phase(None, self._serial)
        if round_index == self._traffic.round_count or not self._destinations:
            return math.inf
        if now < start_time:
            return start_time
        payload = np.zeros(phase.chunk_count * CHUNK_SIZE, np.uint8)
        for peer_id in self._destinations:
            if phase.priority is BULK:
                message = NumberedMessage(0, payload.tobytes())
                self._endpoint.send_message(peer_id, message, Priority.BULK)
            else:
                self._endpoint.send_payload(peer_id, self._serial, payload, phase.priority)
        self._serial += 1
        return self.poll(now)

    def _find_phase(self, source, serial):
        round_index, index = divmod(serial, len(self._phases[source]))
        phase = self._phases[source][index]
        return round_index, phase, round_index * self._traffic.period_s + phase.offset_s


def measure_rounds_ms(
    results: list[ProcessResult], priority: int | None = GRADIENTS
) -> list[float]:
    """Time each round's transfers of `priority`, from their start to their last delivery."""
    durations: defaultdict[int, float] = defaultdict(float)
    for index, other_priority, duration_s in (item for each in results for item in each.transfers):
        if other_priority == priority:
            durations[index] = max(durations[index], duration_s)
    return [1e3 * durations[index] for index in sorted(durations)]


def summarize_rounds(
    results: list[ProcessResult], priority: int | None = GRADIENTS
) -> dict[str, float]:
    median, tail = np.percentile(measure_rounds_ms(results, priority), (50, 99))
    return {"round_p50_ms": float(median), "round_p99_ms": float(tail)}


def compute_rate_mbit(results: list[ProcessResult], start_s: float, end_s: float) -> float:
    count = sum(n for result in results for t, n in result.arrivals if start_s <= t < end_s)
    return count * FRAME_BITS / (end_s - start_s) / 1e6
