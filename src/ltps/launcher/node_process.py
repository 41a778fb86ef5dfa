"""Hosts one coordinator, server or worker node in a real process."""

import contextlib
import dataclasses
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import cast

from ltps.exchange.assignment import Outcome
from ltps.launcher.launch import Launch
from ltps.launcher.process_messages import (
    FirstStepReached,
    IdentityAssigned,
    JobEndReceived,
    LoopPolled,
    LoopStarted,
    ProcessSpec,
)
from ltps.link.flows import (
    ChunkCounts,
    Flows,
    Payload,
    PayloadHandler,
)
from ltps.link.interfaces import Message, Network, Node, Peer, PeerId
from ltps.link.transport.host_network import HostNetwork
from ltps.link.transport.payload_arena import PayloadArena
from ltps.logs.base import Event
from ltps.logs.control_events import ProcessStarted
from ltps.logs.event_log import EventWriter
from ltps.logs.exchange_events import StepClosed, WorkerStep

FAULT_POLL_INTERVAL_S = 0.02


def _get_index_path(launch: Launch, spec: ProcessSpec) -> Path | None:
    """Return the file that keeps a worker's index, in case the coordinator loses its metadata."""
    is_bound = launch.connection.config.data.scope != "global" and spec.requested_index is None
    return Path(spec.data_directory, "index") if is_bound and spec.role == "worker" else None


def _read_previous_index(path: Path | None) -> int | None:
    with contextlib.suppress(OSError, ValueError):
        return int(path.read_text()) if path else None
    return None


class ProcessEvents(EventWriter):
    """Also logs ProcessStarted, and reports the process's first step to the launcher."""

    def __init__(self, launch: Launch, spec: ProcessSpec) -> None:
        directory, buffer = launch.get_log_directory(spec), launch.get_line_buffer(spec)
        max_bytes = launch.connection.config.logs.get_max_bytes()
        super().__init__(directory, spec.role, spec.site, max_bytes=max_bytes, buffer=buffer)
        self._reports = launch.reports
        self._spec = spec
        self._has_stepped = False
        self._index_path = _get_index_path(launch, spec)

    def set_node_name(self, name: str) -> None:
        if name != self._node_name:
            super().set_node_name(name)
            self.emit(ProcessStarted(os.getpid(), socket.gethostname(), self._spec.data_directory))
            self._reports.send_report(IdentityAssigned(self._spec.name))
            if self._index_path:
                with contextlib.suppress(OSError):
                    self._index_path.parent.mkdir(exist_ok=True)
                    self._index_path.write_text(name.partition(":")[2])

    def emit(self, event: Event) -> None:
        super().emit(event)
        if not self._has_stepped and isinstance(event, WorkerStep | StepClosed):
            self._has_stepped = True
            self._reports.send_report(FirstStepReached(self._spec.name, time.monotonic()))


class NodeProcess:
    """Wraps a node: stops the event loop at its outcome and keeps the fault rules current."""

    def __init__(self, launch: Launch, spec: ProcessSpec, events: ProcessEvents) -> None:
        host_id = launch.host_directory.host_id
        self._faults = launch.faults
        self._injector = launch.faults.create_injector(
            spec.name if launch.is_whole_cluster else f"{host_id}/{spec.name}"
        )
        self._fault_poll_time = self._report_time = 0.0
        self._reports = launch.reports
        self._name = spec.name
        self._has_reported_end = False
        address = launch.coordinator_address if spec.role == "coordinator" else None
        self.loop = launch.connection.open_loop(events, self._injector, address)
        self.context = dataclasses.replace(
            launch.connection.create_context(self.loop, host_id, events),
            site=spec.site,
            local_index=spec.local_index,
            requested_index=spec.requested_index,
            previous_index=_read_previous_index(_get_index_path(launch, spec)),
        )
        self.host_network: HostNetwork | None = None
        self._arena: PayloadArena | None = None
        if listener := launch.get_relay_listener(spec):
            self._open_host_network(listener, spec, launch.connection.secret)
        launch.reports.send_report(LoopStarted(spec.name, self.loop.network.peer_id, os.getpid()))

    def _open_host_network(self, listener: socket.socket, spec: ProcessSpec, secret: bytes) -> None:
        relay, self._arena = None, PayloadArena()
        self.host_network = HostNetwork(self.loop, self._arena)
        if spec.role == "relay":
            self.host_network.accept_peers(listener, secret)
        else:
            relay_id = self.host_network.connect_peer(listener.getsockname(), secret)
            relay = Peer(relay_id, self.loop.address, "relay", 0, spec.site)
        network, flows = cast(Network, self.host_network), cast(Flows, self.host_network)
        self.context = dataclasses.replace(self.context, network=network, relay=relay, flows=flows)

    def run_node(
        self,
        node: Node,
        get_outcome: Callable[[], Outcome | None],
        has_job_ended: Callable[[], bool] = lambda: False,
    ) -> Outcome:
        if self.host_network:
            self.host_network.node, node = node, self.host_network
        self._node, self._get_outcome, self._has_job_ended = node, get_outcome, has_job_ended
        self.loop.run(self)
        if (outcome := get_outcome()) is None:
            raise RuntimeError("the event loop stopped before the node had an outcome")
        return outcome

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self._node.handle_message(source, message, now)

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        cast(PayloadHandler, self._node).handle_payload(source, tag, payload, counts, now)

    def poll(self, now: float) -> float:
        # Faults apply only to sent datagrams, so an idle process needs no timer for this.
        if now >= self._fault_poll_time:
            self._fault_poll_time = now + FAULT_POLL_INTERVAL_S
            self._faults.update_injector(self._injector)
        timer = self._node.poll(now)
        if now >= self._report_time:
            self._report_time = now + self.context.config.cluster.failure_timeout_s / 2
            self._reports.try_send_report(LoopPolled(self._name))
            if self._arena:
                self._arena.trim_idle_blocks(now)
        if not self._has_reported_end and self._has_job_ended():
            self._has_reported_end = True
            self._reports.send_report(JobEndReceived(self._name))
        if self._get_outcome():
            self.loop.stop()
            if self.host_network:  # A worker that connects to an exiting relay is lost with it.
                self.host_network.is_accepting = False
        return min(timer, self._report_time)
