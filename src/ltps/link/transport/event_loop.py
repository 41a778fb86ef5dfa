"""Runs a `Node` on a real socket and the real clock."""

import math
import os
import resource
import sys
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from ltps.config.schema import JobConfig
from ltps.link.burst import UNKNOWN_PEER_ID, BurstBatch
from ltps.link.endpoint import Endpoint
from ltps.link.interfaces import Address, ChunkBatch, Message, Node, Peer, PeerId
from ltps.link.receive_history import UNDELAYED_PEER_COUNT
from ltps.link.transport.datagram_socket import DEFAULT_BUFFER_SIZE, DatagramSocket
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.socket_reader import RING_SIZE
from ltps.link.transport.stalls import StallDetector
from ltps.logs.base import EventSink
from ltps.logs.link_events import TransportCounters

T = TypeVar("T")

_COUNTER_INTERVAL_S = 2.0
_MAX_WAIT_S = 0.25
"""Bounds the delay of a signal handler when the kernel delivers the signal to another thread."""
_LINGER_S = 0.3
_MIN_IO_THREAD_CPU_COUNT = 3
_MAX_UNSENT_COUNT = 768
"""While the sender thread is this many datagrams behind, data stays in its priority queue."""
_BATCH_INTERVAL_PER_PEER_S = 60e-6
_MAX_BATCH_INTERVAL_S = 0.002
_TIMER_BATCH_INTERVAL_S = 0.001
_MIN_PAUSE_S = 0.0002
_MAX_OUTPUT_DELAY_S = 0.001
_GIL_SWITCH_INTERVAL_S = 0.0005
"""Python's default of 5 ms would delay every acknowledgment while the script runs bytecode."""


class ThreadExecutor:
    """Implements `Executor` with one background thread."""

    def __init__(self, call_soon: Callable[[Callable[[float], None]], None]) -> None:
        self._call_soon = call_soon
        self._pool = ThreadPoolExecutor(1, thread_name_prefix="ltps-executor")

    def submit(
        self, function: Callable[[], T], on_done: Callable[[Future[T], float], None]
    ) -> None:
        self._pool.submit(function).add_done_callback(
            lambda future: self._call_soon(lambda now: on_done(future, now))
        )

    def shutdown(self) -> None:
        self._pool.shutdown(wait=False)


class _DiscardingNode:
    """Replaces the node while a stopped loop delivers its last messages."""

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        pass

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        pass

    def poll(self, now: float) -> float:
        return math.inf


class EventLoop:
    """One incarnation: a socket, a random peer id and an endpoint. `now` is `time.monotonic()`."""

    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        bind_address: Address,
        events: EventSink,
        faults: FaultInjector | None = None,
        *,
        buffer_size: int = DEFAULT_BUFFER_SIZE,
    ) -> None:
        peer_id = os.urandom(16)
        mtu = config.transport.mtu
        self._socket = DatagramSocket(secret, peer_id, bind_address, mtu, buffer_size)
        self.address = self._socket.address
        self.network = Endpoint(
            config, peer_id, events, self._socket.receive_capacity, self._socket.get_overflow_count
        )
        self.executor = ThreadExecutor(self.call_soon)
        self.faults = faults
        self._events = events
        self._callbacks: deque[Callable[[float], object]] = deque()
        self._is_stopping = False
        self._has_chosen_threads = False
        self._input_time = 0.0

    def call_soon(self, callback: Callable[[float], object]) -> None:
        """Run `callback(now)` on the loop's thread. Safe in other threads and signal handlers."""
        self._callbacks.append(callback)
        self._socket.wake()

    def stop(self) -> None:
        """Make `run` return. Safe in other threads and signal handlers."""
        self._is_stopping = True
        self._socket.wake()

    def close(self) -> None:
        """Release the port and the executor's thread. `run` must have returned."""
        self.executor.shutdown()
        self._socket.close()

    def run(self, node: Node) -> None:
        """Run `node` until `stop`, then try briefly to deliver the queued messages."""
        sys.setswitchinterval(min(sys.getswitchinterval(), _GIL_SWITCH_INTERVAL_S))
        timer = time.monotonic()
        counter_time = timer + _COUNTER_INTERVAL_S
        self._stalls = StallDetector(self._events)
        try:
            while not self._is_stopping:
                timer = self._run_iteration(node, min(timer, counter_time))
                if (now := time.monotonic()) >= counter_time:
                    counter_time = now + _COUNTER_INTERVAL_S
                    self._events.emit(self.collect_counters())
            self._run_iteration(node if self._callbacks else _DiscardingNode(), 0.0)
            timer, end_time = 0.0, time.monotonic() + _LINGER_S
            while self.network.has_undelivered_messages() and time.monotonic() < end_time:
                timer = self._run_iteration(_DiscardingNode(), min(timer, end_time))
        finally:
            self._stalls.close()
            self._socket.sender.drain()
            self._is_stopping = False
            self._events.emit(self.collect_counters())

    def collect_counters(self) -> TransportCounters:
        counters = self.network.collect_counters()
        counters.rejected_datagram_count += self._socket.receiver.get_rejected_count()
        counters.fault_counts = dict(self.faults.counts) if self.faults else {}
        counters.cpu_s = time.process_time()
        counters.max_rss_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        return counters

    def _run_iteration(self, node: Node, timer: float) -> float:
        """Wait for input until `timer`, process it, and return the next timer."""
        network = self.network
        start_time = time.monotonic()
        if not self._has_chosen_threads and network.identity is not None:
            self._choose_threads(network.identity)
        # With many peers, a minimum interval between iterations makes their batches larger.
        excess_peer_count = max(network.peer_count - UNDELAYED_PEER_COUNT, 0)
        interval = min(
            excess_peer_count * _BATCH_INTERVAL_PER_PEER_S,
            max(timer - self._input_time, _TIMER_BATCH_INTERVAL_S),
            0.0 if network.has_waiting_senders else _MAX_BATCH_INTERVAL_S,
        )
        pause = self._input_time + interval - start_time
        pause = pause if pause > _MIN_PAUSE_S else 0.0
        timeout = min(max(timer - start_time - pause, 0.0), _MAX_WAIT_S)
        batch = self._socket.receiver.receive_batch(network.resolve_source, timeout, pause)
        self._input_time = now = time.monotonic()
        if batch.burst_count:
            network.receive_batch(batch, node, now)
        # The node may compute for a long time. A few peers should not wait for acknowledgments;
        # with many, it is cheaper to send them together with the node's replies.
        if not excess_peer_count:
            self._send_output()
        for _ in range(len(self._callbacks)):
            self._callbacks.popleft()(time.monotonic())
        timer = min(node.poll(time.monotonic()), self._send_output())
        self._stalls.record_iteration(now)
        return timer

    def _choose_threads(self, identity: Peer) -> None:
        """Offload a server's I/O. A worker computes in another thread already."""
        self._has_chosen_threads = True
        has_enough_cpus = len(os.sched_getaffinity(0)) >= _MIN_IO_THREAD_CPU_COUNT
        # Fault injection encrypts on this thread, so it leaves little to offload.
        has_faults = self.faults is not None and self.faults.has_rules()
        if identity.role == "server" and has_enough_cpus and not has_faults:
            self._socket.start_threads()
            self.network.set_ring_capacity(RING_SIZE)

    def _send_output(self) -> float:
        now = time.monotonic()
        sender, faults = self._socket.sender, self.faults
        can_send_data = sender.count_unsent_rows() < _MAX_UNSENT_COUNT
        timer = self.network.poll(
            now, self._input_time, can_send_data, sender.get_output_delay(now)
        )
        if not can_send_data:
            timer = min(timer, now + _MAX_OUTPUT_DELAY_S)
        batch = self.network.take_batch()
        if batch.burst_count:
            if faults is not None and faults.has_rules():
                self._send_with_faults(batch, faults, now)
            else:
                sender.add_batch(batch, self.network.destinations)
        if faults is not None:
            for address, datagrams in faults.release_batches(now):
                sender.add_datagrams(address, datagrams)
            timer = min(timer, faults.get_next_release_time())
        sender.flush()
        return timer

    def _send_with_faults(self, batch: BurstBatch, faults: FaultInjector, now: float) -> None:
        sender, network = self._socket.sender, self.network
        for index, encrypted in sender.encrypt_bursts(batch, network.destinations):
            peer_id, address = network.destinations[index]
            peer = network.get_peer(peer_id)
            if peer_id == UNKNOWN_PEER_ID:
                peer = Peer(peer_id, address, "coordinator", -1, "")
            if datagrams := faults.filter_batch(network.identity, peer, address, encrypted, now):
                sender.add_datagrams(address, datagrams)
