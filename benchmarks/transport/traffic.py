"""Synthetic periodic traffic, without I/O, for the benchmarks and the tests."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from ltps.config.schema import ClusterSection, JobConfig, JobSection, TransportSection
from ltps.link.protocol.wire import BASE_MTU, PACKET_OVERHEAD
from ltps.link.interfaces import ChunkBatch, Message, Network, Peer, PeerId, Priority
from ltps.logs.base import Event
from ltps.logs.link_events import TransportCounters

FRAME_BITS = 1514 * 8
"""A full chunk datagram in an Ethernet frame."""
_BASE_CHUNK_SIZE = BASE_MTU - PACKET_OVERHEAD - TRAILER_SIZE


def create_config(
    sender_count: int = 1, mtu: int = BASE_MTU, **transport_options: Any
) -> JobConfig:
    return JobConfig(
        job=JobSection(script=Path(__file__)),
        cluster=ClusterSection(worker_count=2, shard_count=2 * sender_count, sites=["a", "b"]),
        transport=TransportSection(mtu=mtu, **transport_options),
    )


class EndOfRound(Message, frozen=True):
    round_index: int
    priority: int
    start_s: float
    """When the transfer was due, relative to the start of round 0."""


class Phase(NamedTuple):
    """A transfer of `chunk_count` chunks to each destination, `offset_s` into every round."""

    offset_s: float
    priority: Priority
    chunk_count: int


@dataclass(frozen=True)
class ProcessSpec:
    """A process that sends `chunk_count` chunks to each destination in every round."""

    host: int
    destinations: tuple[int, ...] = ()
    chunk_count: int = 0
    priority: Priority = Priority.GRADIENTS
    blocking_s: float = 0.0
    """The event loop blocks for this long once per round, at a random time."""
    later_phases: tuple[Phase, ...] = ()


INCAST_PROCESSES = [ProcessSpec(0), *(ProcessSpec(1 + n % 32, (0,), 34) for n in range(512))]
SATURATING_PROCESSES = [ProcessSpec(0, (2, 3), 500)] * 2 + [ProcessSpec(1)] * 2
WIDE_LINK_PROCESSES = [ProcessSpec(0, tuple(range(21, 42)), 45)] * 21 + [ProcessSpec(1)] * 21
BULK_PROCESSES = [ProcessSpec(0, (5,), 2000, Priority.BULK), ProcessSpec(1)]
"""To append to `create_site_link_processes`."""


def create_site_link_processes(blocking_s: float = 0.0) -> list[ProcessSpec]:
    return [
        ProcessSpec(host, (1 - host % 2, 3 - host % 2), 264, blocking_s=blocking_s)
        for host in range(4)
    ]


def create_step_processes(
    server_count: int, critical_count: int, background_count: int, hop_s: float
) -> list[ProcessSpec]:
    """Return the senders, then the receivers, of a synchronous step's traffic on one site link.

    The counts are chunks per pair. Gradients, parameters and rows start `hop_s` apart.
    """
    phases = (
        Phase(hop_s, Priority.PARAMETERS, critical_count),
        Phase(2 * hop_s, Priority.ROWS, background_count),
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
    """Times are relative to the start of round 0."""

    arrivals: list[tuple[float, float]] = field(default_factory=list)
    """(time, chunk count at `BASE_MTU`)"""
    end_markers: list[tuple[EndOfRound, float]] = field(default_factory=list)
    """(message, arrival time)"""
    round_ends: list[tuple[int, float]] = field(default_factory=list)
    """(round index, time), for nodes that time their own rounds."""
    sent_chunk_count: int = 0
    counters: TransportCounters | None = None
    usage: dict[str, float] = field(default_factory=dict)
    """Resources used during the measured interval, by name."""

    def emit(self, event: Event) -> None:
        if isinstance(event, TransportCounters):
            self.counters = event

    def set_node_name(self, name: str) -> None:
        pass


def _create_chunks(phase: Phase, network: Network) -> ChunkBatch:
    size, max_length = phase.chunk_count * _BASE_CHUNK_SIZE, network.get_chunk_size()
    lengths = np.minimum(size - np.arange(0, size, max_length), max_length).astype(np.int32)
    return ChunkBatch(np.ones((len(lengths), max_length), np.uint8), lengths)


class TrafficNode:
    def __init__(
        self,
        traffic: Traffic,
        index: int,
        network: Network,
        peers: list[Peer],
        start_time: float,
        result: ProcessResult,
    ) -> None:
        self.result = result
        self.block: Callable[[float], None] = lambda duration_s: None
        self.stop: Callable[[], None] = lambda: None
        self._traffic, self._spec, self._network = traffic, traffic.processes[index], network
        first_phase = Phase(0, self._spec.priority, self._spec.chunk_count)
        self._phases = (first_phase, *self._spec.later_phases)
        self._chunks = {phase: _create_chunks(phase, network) for phase in self._phases}
        for peer in peers:
            network.add_peer(peer)
        self._destinations = [p.peer_id for p in peers if p.index in self._spec.destinations]
        self._random = random.Random(index)
        self._random.shuffle(self._destinations)
        self._start_time = start_time
        self._blocking_time = math.inf
        self._started_phase_count = 0

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, EndOfRound):
            self.result.end_markers.append((message, now - self._start_time))

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        count = int(chunks.lengths.sum()) / _BASE_CHUNK_SIZE
        self.result.arrivals.append((now - self._start_time, count))

    def poll(self, now: float) -> float:
        period_s = self._traffic.period_s
        if now >= self._blocking_time:
            self._blocking_time = math.inf
            self.block(self._spec.blocking_s)
        round_index, phase_index = divmod(self._started_phase_count, len(self._phases))
        phase = self._phases[phase_index]
        start_s = round_index * period_s + phase.offset_s
        if now < self._start_time + start_s:
            return min(self._start_time + start_s, self._blocking_time)
        if round_index == self._traffic.round_count:
            self.stop()
            return math.inf
        for peer_id in self._destinations:
            self._send_phase(peer_id, phase, EndOfRound(round_index, phase.priority, start_s))
        self._started_phase_count += 1
        if self._spec.blocking_s and not phase_index:
            self._blocking_time = now + self._random.uniform(0, period_s)
        return self.poll(now)

    def _send_phase(self, peer_id: PeerId, phase: Phase, end: EndOfRound) -> None:
        def send_end() -> None:
            self.result.sent_chunk_count += phase.chunk_count
            if phase.priority != Priority.BULK:
                self._network.send_message(peer_id, end)

        chunks = self._chunks[phase]
        self._network.send_chunks(peer_id, chunks, phase.priority, on_sent=send_end)


def measure_rounds_ms(
    results: list[ProcessResult], priority: Priority = Priority.GRADIENTS
) -> list[float]:
    """Time each round's transfers of `priority`, from their start to their last end marker."""
    durations: defaultdict[int, float] = defaultdict(float)
    for end, arrival_s in (entry for result in results for entry in result.end_markers):
        if end.priority == priority:
            durations[end.round_index] = max(durations[end.round_index], arrival_s - end.start_s)
    return [1e3 * durations[index] for index in sorted(durations)]


def summarize_rounds(
    results: list[ProcessResult], priority: Priority = Priority.GRADIENTS
) -> dict[str, float]:
    median, tail = np.percentile(measure_rounds_ms(results, priority), (50, 99))
    return {"round_p50_ms": float(median), "round_p99_ms": float(tail)}


def compute_rate_mbit(results: list[ProcessResult], start_s: float, end_s: float) -> float:
    count = sum(n for result in results for t, n in result.arrivals if start_s <= t < end_s)
    return count * FRAME_BITS / (end_s - start_s) / 1e6
