"""What a launcher runs on its host."""

import math
import socket
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import get_args

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME
from ltps.coordinator.run_request import RunRequest
from ltps.launcher.connection import Connection
from ltps.launcher.directories import MODEL_FILE_NAME, PENDING_DIRECTORY_NAME, HostDirectory
from ltps.launcher.earlier_files import EarlierLogs, EarlierResults
from ltps.launcher.fault_state import FaultState
from ltps.launcher.process_messages import ProcessRole, ProcessSpec, ReportChannel
from ltps.launcher.run_trace import COORDINATOR_DIRECTORY_NAME
from ltps.launcher.sources import SourceSnapshot
from ltps.link.interfaces import Address
from ltps.link.transport.host_network import create_listener
from ltps.logs.line_buffer import LineBuffer


@dataclass(frozen=True)
class Launch:
    """Every process of the host inherits this object from the launcher."""

    connection: Connection
    output_directory: Path
    host_directory: HostDirectory
    worker_count: int
    server_count: int
    coordinator_address: Address | None
    """The address that this host's coordinator binds, if it runs one."""
    is_whole_cluster: bool
    """True for `ltps run`: all stores and logs are local, and the launcher assigns indices."""
    faults: FaultState
    sources: SourceSnapshot
    evaluation_sources: SourceSnapshot | None
    request: RunRequest
    earlier_logs: EarlierLogs
    earlier_results: EarlierResults | None
    """None on a host without a coordinator."""
    stop_time: float
    reports: ReportChannel = field(default_factory=ReportChannel)
    relay_listeners: dict[str, socket.socket] = field(default_factory=dict)
    """By site: the socket of the relay that the host's workers of that site share."""
    _line_buffers: dict[tuple[str, int], LineBuffer] = field(default_factory=dict)
    """By role and local index. A restarted process reuses its predecessor's."""

    def __post_init__(self) -> None:
        indices = filter(self._can_use_relay, range(self.worker_count))
        sites = Counter(self._place_process("worker", index)[0] for index in indices)
        self.relay_listeners.update((site, create_listener()) for site in sites if sites[site] > 1)
        counts = {"worker": self.max_worker_count, "server": self.server_count, "relay": len(sites)}
        for role in get_args(ProcessRole):
            for index in range(counts.get(role, 1)):
                self._line_buffers[role, index] = LineBuffer()

    @property
    def max_worker_count(self) -> int:
        """Includes the workers that replace those of hosts that have left."""
        return self.worker_count * (1 if self.is_whole_cluster else 2)

    def count_spare_ports(self) -> float:
        """Return how many ports of `--port-range` no process of this host needs."""
        connection, address = self.connection, self.coordinator_address
        if 0 in connection.ports:
            return math.inf
        used_count = 1 + self.worker_count + self.server_count + len(self.relay_listeners)
        if address:
            used_count += (address[1] in connection.ports) + bool(self.evaluation_sources)
        return len(connection.ports) - used_count

    def get_line_buffer(self, spec: ProcessSpec) -> LineBuffer:
        return self._line_buffers[spec.role, spec.local_index]

    def get_log_directory(self, spec: ProcessSpec) -> Path:
        return self.output_directory if spec.role == "evaluation" else self.log_directory

    def _can_use_relay(self, local_index: int) -> bool:
        if (has_relays := self.connection.config.transport.host_relay) is not None:
            return has_relays
        # Fault rules apply to datagrams, so a worker that they select has to send its own.
        selectors = {"worker", f"worker:{local_index}"}
        return not (self.is_whole_cluster and selectors & self.faults.initial_selectors)

    def get_relay_listener(self, spec: ProcessSpec) -> socket.socket | None:
        """Return the socket at which a relay listens, or to which a worker connects."""
        if spec.role == "relay" or (
            spec.role == "worker" and self._can_use_relay(spec.local_index)
        ):
            return self.relay_listeners.get(spec.site)
        return None

    @property
    def is_collector(self) -> bool:
        """Whether this host receives the other hosts' logs and the last checkpoint."""
        return self.coordinator_address is not None and not self.is_whole_cluster

    @property
    def log_directory(self) -> Path:
        return self.output_directory if self.is_whole_cluster else self.host_directory.path

    @property
    def store_root(self) -> Path:
        """The directory that holds all parts of the last checkpoint when the job has ended."""
        if self.is_whole_cluster:
            return self.host_directory.path.parent
        return self.output_directory / COLLECTED_STORE_NAME

    @property
    def pending_model_path(self) -> Path:
        return self.output_directory / PENDING_DIRECTORY_NAME / MODEL_FILE_NAME

    def plan_processes(self) -> list[ProcessSpec]:
        specs = []
        if self.coordinator_address:
            directory = str(self.output_directory / COORDINATOR_DIRECTORY_NAME)
            site = self.connection.site
            index = self.connection.coordinator_addresses.index(self.coordinator_address)
            specs.append(ProcessSpec("coordinator", 0, site, directory, index))
        stores = self.host_directory.assign_stores(self.server_count)
        for index, paths in enumerate(stores):
            site, requested_index = self._place_process("server", index)
            directory, *extra_directories = map(str, paths)
            specs.append(
                ProcessSpec(
                    "server", index, site, directory, requested_index, tuple(extra_directories)
                )
            )
        for index, site in enumerate(self.relay_listeners):
            specs.append(ProcessSpec("relay", index, site, str(self.host_directory.path)))
        for index in range(self.worker_count):
            site, requested_index = self._place_process("worker", index)
            directory = str(self.host_directory.path / f"worker-{index}")
            specs.append(ProcessSpec("worker", index, site, directory, requested_index))
        return specs

    def _place_process(self, role: ProcessRole, local_index: int) -> tuple[str, int | None]:
        """Return the site and the cluster-wide index, or None if the coordinator assigns it."""
        if not self.is_whole_cluster:
            return self.connection.site, None
        cluster = self.connection.config.cluster
        if role == "server":
            return cluster.list_server_sites(self.server_count)[local_index], local_index
        return cluster.sites[local_index * len(cluster.sites) // self.worker_count], local_index
