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
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Address, Message, Node, Peer, PeerId
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.stalls import StallDetector
from ltps.link.transport.time_slice import request_short_time_slice
from ltps.link.transport.udp_endpoint import DEFAULT_BUFFER_SIZE, UdpEndpoint
from ltps.logs.base import EventSink
from ltps.logs.link_events import TransportCounters

T = TypeVar("T")

_COUNTER_INTERVAL_S = 2.0
_MAX_WAIT_S = 0.25
"""Bounds the delay of a signal handler when the kernel delivers the signal to another thread."""
_LINGER_S = 0.3
_LINGER_POLL_INTERVAL_S = 0.002
_MIN_IO_THREAD_CPU_COUNT = 3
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

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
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
        self.faults = faults or FaultInjector()
        self.network = UdpEndpoint(config, secret, bind_address, events, self.faults, buffer_size)
        self.address = self.network.address
        self.executor = ThreadExecutor(self.call_soon)
        self._events = events
        self._callbacks: deque[Callable[[float], object]] = deque()
        self._is_stopping = False
        self._has_chosen_threads = False

    def call_soon(self, callback: Callable[[float], object]) -> None:
        """Run `callback(now)` on the loop's thread. Safe in other threads and signal handlers."""
        self._callbacks.append(callback)
        self.network.wakeup.add_count(1)

    def stop(self) -> None:
        """Make `run` return. Safe in other threads and signal handlers."""
        self._is_stopping = True
        self.network.wakeup.add_count(1)

    def close(self) -> None:
        """Release the port and the executor's thread. `run` must have returned."""
        self.executor.shutdown()
        self.network.close()

    def run(self, node: Node) -> None:
        """Run `node` until `stop`, then try briefly to deliver the queued messages."""
        sys.setswitchinterval(min(sys.getswitchinterval(), _GIL_SWITCH_INTERVAL_S))
        timer = now = time.monotonic()
        counter_time = now + _COUNTER_INTERVAL_S
        self._stalls = StallDetector(self._events)
        try:
            while not self._is_stopping:
                timer = self._run_iteration(node, min(timer, counter_time, now + _MAX_WAIT_S))
                if (now := time.monotonic()) >= counter_time:
                    counter_time = now + _COUNTER_INTERVAL_S
                    self._events.emit(self.collect_counters())
            if self._callbacks:
                self._run_iteration(node, 0.0)
            self._run_iteration(_DiscardingNode(), 0.0)
            end_time = time.monotonic() + _LINGER_S
            while self.network.has_undelivered_data() and (now := time.monotonic()) < end_time:
                self._run_iteration(_DiscardingNode(), now + _LINGER_POLL_INTERVAL_S)
        finally:
            self._stalls.close()
            self.network.stop_thread()
            self._is_stopping = False
            self._events.emit(self.collect_counters())

    def collect_counters(self) -> TransportCounters:
        counters = self.network.collect_counters()
        counters.cpu_s = time.process_time()
        counters.max_rss_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        return counters

    def _run_iteration(self, node: Node, timer: float) -> float:
        """Send what is queued, wait for input until `timer`, and return the node's next timer."""
        if not self._has_chosen_threads and self.network.identity is not None:
            self._choose_threads(self.network.identity)
        input_time = self.network.exchange_datagrams(node, timer)
        for _ in range(len(self._callbacks)):
            self._callbacks.popleft()(time.monotonic())
        timer = node.poll(time.monotonic())
        self._stalls.record_iteration(input_time)
        return timer

    def _choose_threads(self, identity: Peer) -> None:
        """Offload a server's or relay's I/O. A worker computes in another thread already."""
        self._has_chosen_threads = True
        if identity.role in ("server", "relay", "worker"):
            request_short_time_slice()
        has_enough_cpus = len(os.sched_getaffinity(0)) >= _MIN_IO_THREAD_CPU_COUNT
        if identity.role in ("server", "relay") and has_enough_cpus:
            self.network.enable_thread()
        self.network.is_batching = identity.role == "coordinator"
