"""How a process on this host joins the job's network, and how it runs its nodes."""

import contextlib
import errno
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future

from ltps.control.leader_hint import create_hint_memory
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.launcher.addresses import SharedAddresses, parse_port_range, resolve_address
from ltps.launcher.launch_record import LaunchRecord, read_secret
from ltps.link.interfaces import Address, Node, NodeContext
from ltps.link.transport.event_loop import EventLoop
from ltps.link.transport.faults import FaultInjector
from ltps.logs.base import Event, EventSink

WaitUntil = Callable[[Callable[[], object]], None]


class NullSink:
    """The EventSink of an endpoint that is no part of the training cluster."""

    def emit(self, event: Event) -> None:
        pass

    def set_node_name(self, name: str) -> None:
        pass


NULL_SINK = NullSink()


class Connection:
    def __init__(self, record: LaunchRecord) -> None:
        self.config = record.config
        self.secret = read_secret(record.secret_file) if record.secret_file else record.local_secret
        self.coordinator_addresses = SharedAddresses(record.coordinator_addresses)
        self._hint_memory = create_hint_memory()
        self._coordinator_names = record.coordinator_names
        self.host = record.host
        """The address that this host's processes bind, and that their peers therefore see."""
        self.site = record.site
        self.ports = parse_port_range(record.port_range) if record.port_range else range(1)

    def resolve_coordinators(self) -> None:
        """Follow a coordinator that was replaced under its name, as a pod is. May block on DNS."""
        for index, name in enumerate(self._coordinator_names):
            with contextlib.suppress(OSError):
                self.coordinator_addresses.set_host(index, resolve_address(name, self.host)[0])

    def open_loop(
        self,
        events: EventSink = NULL_SINK,
        faults: FaultInjector | None = None,
        address: Address | None = None,
    ) -> EventLoop:
        """Bind `address`, or else a free port of `ports`."""
        if address:
            return EventLoop(self.config, self.secret, address, events, faults)
        for port in random.SystemRandom().sample(self.ports, len(self.ports)):
            if (self.host, port) not in self.coordinator_addresses:
                try:
                    return self.open_loop(events, faults, (self.host, port))
                except OSError as error:
                    if error.errno != errno.EADDRINUSE:
                        raise
        raise OSError(errno.EADDRINUSE, "every port of --port-range is in use")

    @contextlib.contextmanager
    def open_client(self, name: str) -> Iterator[tuple[EventLoop, CoordinatorClient, WaitUntil]]:
        """Run a session with the coordinator for the command `name`."""
        loop = self.open_loop()
        client = CoordinatorClient(self.create_context(loop, f"{name}-{os.urandom(4).hex()}"))

        def wait_until(condition: Callable[[], object]) -> None:
            while not condition():
                check_loop()
                time.sleep(0.05)

        with run_in_background(loop, client) as check_loop:
            yield loop, client, wait_until

    def create_context(
        self, loop: EventLoop, host_id: str, events: EventSink = NULL_SINK
    ) -> NodeContext:
        return NodeContext(
            self.config,
            loop.network,
            loop.executor,
            events,
            self.coordinator_addresses,
            self.site,
            host_id,
            local_index=0,
            hint_memory=self._hint_memory,
            flows=loop.network,
        )


@contextlib.contextmanager
def run_in_background(loop: EventLoop, node: Node) -> Iterator[Callable[[], None]]:
    """Run `node` on a thread. Yields a function that raises the thread's exception, if any."""
    result: Future[None] = Future()

    def run_loop() -> None:
        try:
            loop.run(node)
        except Exception as error:
            result.set_exception(error)

    thread = threading.Thread(target=run_loop, name="event-loop", daemon=True)
    thread.start()
    try:
        yield lambda: result.result() if result.done() else None
    finally:
        loop.stop()
        thread.join()
        loop.close()
