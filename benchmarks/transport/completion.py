"""Completion time of the slowest transfer of one hop, with and without parity. Requires root.

In every round, each sender sends one repaired transfer and one marker to each receiver.
Usage: python -m benchmarks.transport.completion HOP [options]. Prints one JSON line per run.
"""

import argparse
import functools
import json
import math
import os
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.testbed import Testbed
from benchmarks.transport.processes import ProcessPlan, run_processes
from benchmarks.transport.traffic import EndOfRound, ProcessResult, create_config
from ltps.link.interfaces import ChunkBatch, Message, Network, Node, Peer, PeerId, Priority, Role
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule

PERIOD_S = 0.1
WARM_UP_ROUND_COUNT = 20


@dataclass(frozen=True)
class Hop:
    sender_count: int
    receiver_count: int
    chunk_count: int
    site_mbit: float = 0
    """If not 0, the receivers are in another site."""
    host_mbit: float = 0
    round_count: int = 120
    protect: bool = True


HOPS = {
    "site-link": Hop(2, 2, 40, site_mbit=200),
    "hosts": Hop(21, 21, 7, host_mbit=400),
    **{f"fan-out-{count}": Hop(1, count, 512 // count) for count in (1, 16, 64, 256)},
}


class HopNode:
    """A sender if it has `receivers`. The first two words of a chunk are its round and index."""

    def __init__(
        self,
        hop: Hop,
        network: Network,
        receivers: list[Peer],
        start_time: float,
        result: ProcessResult,
        stop_loop: Callable[[], None],
    ) -> None:
        self._hop, self._network, self._receivers = hop, network, receivers
        self._start_time, self._result, self._stop_loop = start_time, result, stop_loop
        self._received: defaultdict[tuple[PeerId, int], set[int]] = defaultdict(set)
        self._round_index = 0

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, EndOfRound):
            self._record_item(source, message.round_index, -1, now)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        for round_index, index in chunks.payloads.view(np.int32)[:, :2].tolist():
            self._record_item(source, round_index, index, now)

    def poll(self, now: float) -> float:
        if now >= self._start_time + self._round_index * PERIOD_S:
            if self._round_index in (WARM_UP_ROUND_COUNT, self._hop.round_count):
                usage = self._result.usage
                usage["cpu_s"] = time.process_time() - usage.get("cpu_s", 0)
            if self._round_index < self._hop.round_count and self._receivers:
                self._send_round()
            self._round_index += 1
        if self._round_index > self._hop.round_count + 5:
            self._stop_loop()
            return math.inf
        return self._start_time + self._round_index * PERIOD_S

    def _record_item(self, source: PeerId, round_index: int, index: int, now: float) -> None:
        indices = self._received[source, round_index]
        if index not in indices and len(indices) == self._hop.chunk_count:
            self._result.round_ends.append((round_index, now - self._start_time))
        indices.add(index)

    def _send_round(self) -> None:
        network, count, priority = self._network, self._hop.chunk_count, Priority.PARAMETERS
        words = np.full((count, network.get_chunk_size() // 4), self._round_index, np.int32)
        words[:, 1] = np.arange(count)
        chunks = ChunkBatch(words.view(np.uint8), np.full(count, words[0].nbytes, np.int32))
        marker = EndOfRound(self._round_index, priority, self._round_index * PERIOD_S)
        protect = self._hop.protect
        for peer in self._receivers:
            on_sent = functools.partial(network.send_message, peer.peer_id, marker, priority)
            network.send_chunks(
                peer.peer_id, chunks, priority, repair=True, protect=protect, on_sent=on_sent
            )


def connect_process(hop: Hop, network: Network, index: int, peers: list[Peer]) -> list[Peer]:
    """Add the peers on the other side of the hop. Return the receivers, in a rotated order."""
    senders, receivers = peers[: hop.sender_count], peers[hop.sender_count :]
    for peer in receivers if index < hop.sender_count else senders:
        network.add_peer(peer)
    return receivers[index:] + receivers[:index] if index < hop.sender_count else []


def summarize_results(hop: Hop, results: list[ProcessResult]) -> dict[str, float]:
    durations = defaultdict(list)
    for result in results:
        for index, end_time in result.round_ends:
            durations[index].append((end_time - index * PERIOD_S) * 1e3)
    pair_count = hop.sender_count * hop.receiver_count
    slowest = [
        max(durations[index]) if len(durations[index]) == pair_count else math.inf
        for index in range(WARM_UP_ROUND_COUNT, hop.round_count)
    ]
    counters = [result.counters for result in results if result.counters]
    sent_bytes = sum(sum(item.sent_bytes_by_site.values()) for item in counters)
    cpu_ms = [result.usage["cpu_s"] / len(slowest) * 1e3 for result in results]
    return {
        "slowest_mean_ms": float(np.mean(slowest)),
        "slowest_p50_ms": float(np.median(slowest)),
        "slowest_p99_ms": float(np.percentile(slowest, 99)),
        "bytes_ratio": sent_bytes / (hop.round_count * pair_count * hop.chunk_count * 1500),
        "sender_cpu_ms": float(np.mean(cpu_ms[: hop.sender_count])),
        "receiver_cpu_ms": float(np.mean(cpu_ms[hop.sender_count :])),
    }


def measure_hop(hop: Hop, testbed: Testbed, rtt_ms: float) -> dict[str, float]:
    def create_node(
        loop: EventLoop, identity: Peer, peers: list[Peer], start_time: float, result: ProcessResult
    ) -> Node:
        if rtt_ms:
            loop.faults = FaultInjector(FaultFile(rule=[FaultRule(delay_ms=rtt_ms / 2)]))
        receivers = connect_process(hop, loop.network, identity.index, peers)
        return HopNode(hop, loop.network, receivers, start_time, result, loop.stop)

    hosts = [2 * index for index in range(hop.sender_count)]
    hosts += [(2 * index + 1) % testbed.host_count for index in range(hop.receiver_count)]
    roles: list[Role] = ["worker"] * len(hosts)
    plan = ProcessPlan(create_config(hop.sender_count), hosts, roles, create_node)
    return summarize_results(hop, run_processes(testbed, plan))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hop", choices=HOPS)
    parser.add_argument("--loss-percent", type=float, nargs="+", default=[2, 10, 20])
    parser.add_argument("--rtt-ms", type=float, nargs="+", default=[0], help="added delay")
    options = parser.parse_args()
    hop = HOPS[options.hop]
    rates, site_count = (hop.site_mbit, hop.host_mbit), 2 if hop.site_mbit else 1
    with Testbed(f"hop{os.getpid()}", 2 * hop.sender_count, site_count, *rates) as testbed:
        for loss_percent in options.loss_percent:
            testbed.set_loss(loss_percent)
            for rtt_ms in options.rtt_ms:
                for protect in (False, True) if loss_percent else (True,):
                    figures = measure_hop(replace(hop, protect=protect), testbed, rtt_ms)
                    figures = {name: round(value, 2) for name, value in figures.items()}
                    case = {"loss_percent": loss_percent, "rtt_ms": rtt_ms, "protect": protect}
                    print(json.dumps(case | figures), flush=True)


if __name__ == "__main__":
    main()
