"""Measures the path between two hosts with the transport that training uses."""

import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from ltps.link.endpoint import Endpoint
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Address, Message, Peer, PeerId
from ltps.link.protocol.wire import PACKET_OVERHEAD, get_body_size

CONNECT_TIMEOUT_S = 5.0
LOSS_PROBE_COUNT = 1000
PROBE_INTERVAL_S = 0.002
THROUGHPUT_PROBE_INTERVAL_S = 0.02
"""At PROBE_INTERVAL_S, the probes would take 0.5 Mbit/s from the chunks."""
THROUGHPUT_DURATION_S = 2.0
INBOUND_TIMEOUT_S = 15.0
"""On a slow path, requests for chunks wait behind the queued outbound chunks."""
_PAYLOAD_GROWTH_DIVISOR = 64
"""A payload is this fraction of those before it, so that it is short on a path of any rate."""
_MAX_PAYLOAD_SIZE = 2**19
_QUEUED_PAYLOAD_COUNT = 8
_REFILL_INTERVAL_S = 0.001


class PathProbe(Message, frozen=True):
    sequence: int
    send_time: float
    requests_chunks: bool


class PathProbeReply(Message, frozen=True):
    probe: PathProbe
    received_probe_count: int
    received_bytes: int


@dataclass(frozen=True)
class PathMeasurement:
    """Pairs are (outbound, inbound)."""

    rtt_s: float
    mtu: int
    loss_fractions: tuple[float, float]
    bytes_per_s: tuple[float, float]


class _ChunkSource:
    """Keeps a path to another site busy with chunks until `end_time`."""

    def __init__(self, network: Endpoint, peer_id: PeerId) -> None:
        network.set_identity(Peer(network.peer_id, ("", 0), "launcher", 0, "local"))
        network.add_peer(Peer(peer_id, network.get_address(peer_id), "launcher", 1, "remote"))
        network.probe_path(peer_id)
        network.accept_payloads(peer_id)
        self._network = network
        self.peer_id = peer_id
        self.end_time = -math.inf
        self._sent_size = 0
        self._zeros = np.zeros(_MAX_PAYLOAD_SIZE, np.uint8)

    def queue_chunks(self, now: float) -> float:
        """Return the time of the next call."""
        if now >= self.end_time:
            return math.inf
        mtu = self._network.get_chunk_size() + PACKET_OVERHEAD
        self._network.set_mtu(mtu)
        size = min(self._sent_size // _PAYLOAD_GROWTH_DIVISOR, _MAX_PAYLOAD_SIZE)
        size = max(size // get_body_size(mtu), 1) * get_body_size(mtu)
        while self._network.count_unsent_bytes() < _QUEUED_PAYLOAD_COUNT * size:
            self._network.send_payload(self.peer_id, 0, self._zeros[:size], 0)
            self._sent_size += size
        return now + _REFILL_INTERVAL_S


class _ChunkSink:
    """Counts the bytes that arrive within THROUGHPUT_DURATION_S of the first chunk."""

    def __init__(self) -> None:
        self.received_bytes = 0
        self.end_time = math.inf

    def count_payload(self, payload: Payload, now: float) -> None:
        self.end_time = min(self.end_time, now + THROUGHPUT_DURATION_S)
        if now < self.end_time:
            self.received_bytes += len(payload)


class ProbeResponder:
    """The Node of `ltps doctor --listen`. A new prober replaces the previous one."""

    def __init__(self, network: Endpoint) -> None:
        self._network = network
        self._source: _ChunkSource | None = None
        self._probe_count, self._sink = 0, _ChunkSink()

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not isinstance(message, PathProbe):
            return
        if self._source is None or self._source.peer_id != source:
            if self._source:
                self._network.remove_peer(self._source.peer_id)
            self._source = _ChunkSource(self._network, source)
            self._probe_count, self._sink = 0, _ChunkSink()
        self._probe_count += 1
        if message.requests_chunks:
            self._source.end_time = now + 0.2
        reply = PathProbeReply(message, self._probe_count, self._sink.received_bytes)
        self._network.send_unreliable(source, reply)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        self._sink.count_payload(payload, now)

    def poll(self, now: float) -> float:
        return self._source.queue_chunks(now) if self._source else math.inf


class PathProber:
    """Measures loss and delay on the idle path, then the throughput in each direction."""

    def __init__(self, network: Endpoint, address: Address, on_done: Callable[[], None]) -> None:
        self._network = network
        self._address = address
        self._on_done = on_done
        self._source: _ChunkSource | None = None
        self._idle_replies: list[PathProbeReply] = []
        self._rtts: list[float] = []
        self._sequence = self._delivered_bytes = 0
        self._sink = _ChunkSink()
        self._probe_time = 0.0
        self._end_time = self._inbound_start_time = math.inf

    def get_measurement(self) -> PathMeasurement | None:
        """Return None if the peer is unreachable."""
        if len(self._idle_replies) < 2:
            return None
        first, last = self._idle_replies[0], self._idle_replies[-1]
        sent_count = max(last.probe.sequence - first.probe.sequence, 1)
        arrived_count = max(last.received_probe_count - first.received_probe_count, 1)
        return PathMeasurement(
            statistics.median(self._rtts),
            self._network.get_chunk_size() + PACKET_OVERHEAD,
            (
                max(0, 1 - arrived_count / sent_count),
                max(0, 1 - (len(self._idle_replies) - 1) / arrived_count),
            ),
            (
                self._delivered_bytes / THROUGHPUT_DURATION_S,
                self._sink.received_bytes / THROUGHPUT_DURATION_S,
            ),
        )

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not isinstance(message, PathProbeReply):
            return
        if self._source is None:
            self._source = _ChunkSource(self._network, source)
            self._end_time = math.inf
        self._delivered_bytes = max(self._delivered_bytes, message.received_bytes)
        if self._inbound_start_time == math.inf:
            self._idle_replies.append(message)
            self._rtts.append(now - message.probe.send_time)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        self._sink.count_payload(payload, now)
        self._end_time = self._sink.end_time

    def poll(self, now: float) -> float:
        if self._sequence == 0:
            self._end_time = now + CONNECT_TIMEOUT_S
        if now >= self._end_time:
            self._on_done()
        if self._source:
            idle_probe_count = self._sequence - self._idle_replies[0].probe.sequence
            if idle_probe_count >= LOSS_PROBE_COUNT and self._inbound_start_time == math.inf:
                self._source.end_time = self._inbound_start_time = now + THROUGHPUT_DURATION_S
                self._end_time = self._inbound_start_time + INBOUND_TIMEOUT_S
        if now >= self._probe_time:
            is_idle = self._inbound_start_time == math.inf
            interval_s = PROBE_INTERVAL_S if is_idle else THROUGHPUT_PROBE_INTERVAL_S
            self._probe_time = now + (interval_s if self._source else 0.1)
            self._sequence += 1
            probe = PathProbe(self._sequence, now, now >= self._inbound_start_time)
            self._network.send_unreliable(
                self._source.peer_id if self._source else self._address, probe
            )
        return min(self._probe_time, self._source.queue_chunks(now) if self._source else math.inf)
