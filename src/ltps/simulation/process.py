"""One incarnation: the simulator's counterpart of the event loop, executor and event log."""

import contextlib
import functools
import itertools
import math
import random
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import msgspec

from ltps.config.schema import JobConfig
from ltps.control.relay_paths import ProbingRelayNode
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.coordinator.node import Coordinator
from ltps.exchange.assignment import Outcome
from ltps.link.flows import ChunkCounts, Payload, PayloadHandler
from ltps.link.interfaces import Message, Peer, PeerId
from ltps.link.simulated import SimulatedEndpoint
from ltps.link.transport.host_network import Channel, HostNetwork
from ltps.logs.base import Event
from ltps.logs.control_events import ProcessStarted
from ltps.logs.event_log import LogClosed
from ltps.logs.link_events import ProcessStalled
from ltps.server.node import ServerNode
from ltps.simulation.disk import ProcessKilled
from ltps.simulation.host_channel import SimulatedArena
from ltps.simulation.network import Burst, SimulatedNetwork, Socket
from ltps.simulation.scheduler import HostClock, Scheduler
from ltps.worker.node import WorkerNode

T = TypeVar("T")

WAKE_LATENCY_S = 100e-6
COUNTER_INTERVAL_S = 0.5
LINGER_S = 0.3
MAX_BUSY_ITERATION_COUNT = 2000


class BusyLoopError(Exception):
    """A node keeps asking to be polled at once, although it has no input."""


@dataclass(frozen=True)
class Environment:
    """What all processes of a simulation share."""

    config: JobConfig
    scheduler: Scheduler
    network: SimulatedNetwork
    rng: random.Random
    receive_capacity: int
    task_duration_s: float
    on_event: Callable[["SimulatedProcess", Event, dict[str, Any]], None]
    on_polled: Callable[["SimulatedProcess"], None]


class SimulatedProcess:
    """Implements `Executor` and `EventSink`. The owner sets `node` before the clock advances."""

    node: Coordinator | ServerNode | WorkerNode | ProbingRelayNode | CoordinatorClient

    def __init__(
        self,
        environment: Environment,
        peer: Peer,
        clock: HostClock,
        on_exit: Callable[["SimulatedProcess"], None],
    ) -> None:
        self.peer_id = peer.peer_id
        self.name: str = peer.role
        self.outcome: Outcome | None = None
        self.is_alive = True
        capacity = environment.receive_capacity
        self.endpoint = SimulatedEndpoint(
            environment.config, peer.peer_id, self, capacity, lambda: self._socket.overflow_count
        )
        self.host_network = HostNetwork(self, SimulatedArena())
        self.host_network.node = self
        self._environment = environment
        self._scheduler = environment.scheduler
        self._clock = clock
        self._exit_callbacks: list[Callable[[], None]] = [lambda: on_exit(self)]
        self._socket: Socket = Socket(peer, clock, capacity, self._request_iteration)
        environment.network.sockets[peer.address] = self._socket
        self._callbacks: deque[Callable[[float], None]] = deque()
        self._tasks: deque[tuple[Callable[[], Any], Callable[[Future, float], None]]] = deque()
        self._event_sequence = itertools.count()
        self._iteration_time = self._exit_time = math.inf
        self._counter_time = self._scheduler.now + COUNTER_INTERVAL_S
        self._resume_time = 0.0
        self._busy_iteration_count = 0
        self._request_iteration()

    @property
    def is_standby(self) -> bool:
        return isinstance(self.node, Coordinator) and self.node.job is None

    @property
    def network(self) -> SimulatedEndpoint:
        return self.endpoint

    @property
    def is_paused(self) -> bool:
        return self._scheduler.now < self._resume_time

    def add_channel(self, channel: Channel, remote: "SimulatedProcess") -> None:
        """Use `channel` until `remote` exits."""
        self.host_network.add_channel(channel, 0.0)
        remove_channel = functools.partial(self.host_network.remove_channel, channel)
        remote._exit_callbacks.append(lambda: self.call_soon(remove_channel))

    def call_soon(self, callback: Callable[[float], None]) -> None:
        self.call_later(0, callback)

    def emit(self, event: Event) -> None:
        record = msgspec.json.decode(msgspec.json.encode(event)) | {
            "node": self.name,
            "site": self._socket.owner.site,
            "incarnation": self.peer_id.hex(),
            "time": round(self._clock.get_wall_time(), 6),
            "monotonic": round(self._clock.get_monotonic_time(), 6),
            "sequence": next(self._event_sequence),
        }
        self._environment.on_event(self, event, record)

    def set_node_name(self, name: str) -> None:
        self.name = name
        if name.startswith(("worker", "relay", "server")):  # It may be lost before any other event.
            self.emit(ProcessStarted(0, self._socket.owner.address[0], ""))
        if identity := self.endpoint.identity:
            self._socket.owner = msgspec.structs.replace(self._socket.owner, index=identity.index)

    def submit(
        self, function: Callable[[], T], on_done: Callable[[Future[T], float], None]
    ) -> None:
        self._tasks.append((function, on_done))
        if len(self._tasks) == 1:
            self.call_later(self._draw_task_delay(), self._run_task)

    def _draw_task_delay(self) -> float:
        return self._environment.rng.expovariate(2 / self._environment.task_duration_s)

    def _run_task(self, now: float) -> None:
        """The task takes effect at one instant, and its result is delivered later."""
        function, on_done = self._tasks[0]
        self._tasks[0] = (lambda: None, on_done)
        future: Future = Future()
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

        def complete_task(now: float) -> None:
            self._tasks.popleft()
            if self._tasks:
                self.call_later(self._draw_task_delay(), self._run_task)
            on_done(future, now)

        self.call_later(self._draw_task_delay(), complete_task)

    def call_later(self, delay_s: float, callback: Callable[[float], None]) -> None:
        """Run `callback(now)` in the first iteration after `delay_s`, unless the node has ended."""

        def enqueue_callback() -> None:
            self._callbacks.append(callback)
            self._request_iteration()

        self._scheduler.call_later(delay_s, enqueue_callback)

    def pause(self, duration_s: float) -> None:
        """Send SIGSTOP now and SIGCONT after `duration_s`."""
        self._resume_time = max(self._resume_time, self._scheduler.now + duration_s)
        self.call_later(0, lambda now: self.emit(ProcessStalled(duration_s * 1000)))

    def kill(self) -> None:
        """Send SIGKILL. A background task that has not yet run is run until its disk stops it."""
        if self._tasks:
            with contextlib.suppress(ProcessKilled, Exception):
                self._tasks[0][0]()
        self._close()

    def _close(self) -> None:
        self.is_alive = False
        del self._environment.network.sockets[self._socket.owner.address]
        self.endpoint.close()
        for callback in self._exit_callbacks:
            callback()

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not self.outcome:
            self.node.handle_message(source, message, now)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if not self.outcome:
            cast(PayloadHandler, self.node).handle_payload(source, tag, payload, counts, now)

    def poll(self, now: float) -> float:
        timer = self.node.poll(now)
        self._environment.on_polled(self)
        if self.node.outcome:
            self.outcome, self._exit_time = self.node.outcome, now + LINGER_S
        return timer

    def _request_iteration(self, delay_s: float = 0.0) -> None:
        delay_s += WAKE_LATENCY_S
        if self._scheduler.now + delay_s < self._iteration_time:
            self._iteration_time = self._scheduler.now + delay_s
            self._scheduler.call_later(delay_s, self._handle_wake)

    def _handle_wake(self) -> None:
        if self.is_alive and self._scheduler.now == self._iteration_time:
            self._iteration_time = math.inf
            if self._scheduler.now < self._resume_time:
                self._request_iteration(self._resume_time - self._scheduler.now)
            else:
                self._run_iteration(self._clock.get_monotonic_time())

    def _run_iteration(self, now: float) -> None:
        bursts = self._socket.take_bursts()
        for burst in bursts:
            self.endpoint.receive_datagrams(*burst, now)
        self.endpoint.deliver_inputs(self, now)
        for _ in range(0 if self.outcome else len(self._callbacks)):
            self._callbacks.popleft()(now)
        timer = math.inf if self.outcome else self.host_network.poll(now)
        runs, link_timer = self.endpoint.take_datagrams(now)
        timer = min(timer, self._exit_time, link_timer)
        for remote, datagrams, _ in runs:
            output = Burst(remote.peer_id, remote.address, datagrams)
            self._environment.network.send_burst(self._socket, output)
        if self.outcome and (now >= self._exit_time or not self.endpoint.has_undelivered_data()):
            self._emit_counters()
            self.emit(LogClosed())
            self._close()
            return
        if self._scheduler.now >= self._counter_time:
            self._emit_counters()
        is_busy = timer <= now and not bursts
        self._busy_iteration_count = self._busy_iteration_count + 1 if is_busy else 0
        if self._busy_iteration_count > MAX_BUSY_ITERATION_COUNT:
            raise BusyLoopError(f"{self.name} ran {MAX_BUSY_ITERATION_COUNT} times without waiting")
        self._request_iteration(max(0.0, timer - now) / self._clock.rate)

    def _emit_counters(self) -> None:
        self._counter_time = self._scheduler.now + COUNTER_INTERVAL_S
        self.emit(self.endpoint.collect_counters())
