"""Hosts and their supervised processes: the simulator's counterpart of the launcher."""

import dataclasses
import functools
import mmap
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

from ltps.checkpoint.store import CheckpointStore
from ltps.control.leader_hint import create_hint_memory
from ltps.control.relay_paths import ProbingRelayNode
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.coordinator.node import Coordinator
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.host import OUTCOME_TIMEOUT_S
from ltps.launcher.supervisor import END_TIMEOUT_COUNT
from ltps.link.flows import Flows
from ltps.link.interfaces import Address, Network, NodeContext, Peer, PeerId, Role
from ltps.link.transport.faults import matches_selector
from ltps.server.node import ServerNode
from ltps.simulation.disk import SimulatedDisk
from ltps.simulation.host_channel import connect_processes
from ltps.simulation.metadata import MetadataService, SimulatedMetadataStore
from ltps.simulation.oracle import Oracle
from ltps.simulation.process import Environment, SimulatedProcess
from ltps.simulation.scenario import Scenario
from ltps.simulation.scheduler import HostClock
from ltps.simulation.training_script import TrainingScript
from ltps.worker.node import WorkerNode

MAX_START_DELAY_S = 0.1
MAX_WRITES_PER_TASK = 10
WALL_CLOCK_ORIGIN_S = 1.8e9


@dataclass(eq=False)
class Host:
    index: int
    host_id: str
    site: str
    clock: HostClock
    hint_memory: mmap.mmap = field(default_factory=create_hint_memory)

    @property
    def ip_address(self) -> str:
        return f"127.0.{self.index // 250}.{self.index % 250 + 1}"


@dataclass(eq=False)
class Slot:
    """What persists across the restarts of one process."""

    host: Host
    role: Role
    index: int
    local_index: int
    address: Address
    disk: SimulatedDisk = field(default_factory=SimulatedDisk)
    process: SimulatedProcess | None = None
    outage_count: int = 0
    """The number of faults that prevent a restart."""


class Cluster:
    def __init__(self, scenario: Scenario, environment: Environment, oracle: Oracle) -> None:
        self._scenario = scenario
        self._environment = environment
        self._rng = environment.rng
        self._oracle = oracle
        self.metadata = MetadataService(environment.scheduler)
        self.has_job_ended = False
        self._evicted_ids: set[PeerId] = set()
        """The processes that a leader had evicted when it ended the job."""
        cluster = scenario.config.cluster
        sites = [site for site in cluster.sites for _ in range(scenario.hosts_per_site)]
        self.hosts = [self._create_host(index, site) for index, site in enumerate(sites)]
        self.slots: list[Slot] = []
        self._add_slots("coordinator", scenario.coordinator_count)
        self._add_slots("server", cluster.get_server_count())
        self._add_slots("worker", cluster.worker_count)
        self._add_spare_hosts()
        self._add_slots("launcher", len(self.hosts) if scenario.has_launchers else 0)
        self._relay_slots: dict[Host, Slot] = {}
        for worker in self.select_slots("worker") if scenario.config.transport.host_relay else ():
            if worker.local_index == 1:  # A relay has the index of its first worker.
                address = (worker.host.ip_address, 1024 + len(self.slots))
                self.slots.append(Slot(worker.host, "relay", worker.index - 1, 0, address))
                self._relay_slots[worker.host] = self.slots[-1]

    def _create_host(self, index: int, site: str) -> Host:
        clock = HostClock(
            self._environment.scheduler,
            rate=1 + self._rng.uniform(-1e-4, 1e-4),
            monotonic_offset_s=self._rng.uniform(0, 1e6),
            wall_offset_s=WALL_CLOCK_ORIGIN_S,
        )
        return Host(index, f"host-{index}", site, clock)

    def _add_slots(self, role: Role, count: int) -> None:
        hosts = [self.hosts[index * len(self.hosts) // count] for index in range(count)]
        for index, host in enumerate(hosts):
            address = (host.ip_address, 1024 + len(self.slots))
            self.slots.append(Slot(host, role, index, index - hosts.index(host), address))

    def _add_spare_hosts(self) -> None:
        """Their workers' slots have the indexes from `cluster.worker_count` on."""
        count = sum(slot.host is self.hosts[0] for slot in self.select_slots("worker"))
        sites = self._scenario.config.cluster.sites
        for number in range(self._scenario.spare_host_count):
            self.hosts.append(
                host := self._create_host(len(self.hosts), sites[number % len(sites)])
            )
            for local_index in range(count):
                index, address = (
                    len(self.select_slots("worker")),
                    (host.ip_address, 1024 + len(self.slots)),
                )
                self.slots.append(Slot(host, "worker", index, local_index, address))

    def select_slots(self, selectors: str) -> list[Slot]:
        return [
            slot
            for slot in self.slots
            if any(
                selector == f"host:{slot.host.index}"
                or matches_selector(selector, (slot.role, slot.index, slot.host.site))
                for selector in selectors.split(",")
            )
        ]

    def select_hosts(self, selectors: str) -> list[Host]:
        return list(dict.fromkeys(slot.host for slot in self.select_slots(selectors)))

    def launch_job(self) -> None:
        """Kill whatever is left of an earlier launch, and start every process."""
        self.has_job_ended = False
        for slot in self.slots:
            self.kill_process(slot)
            self.schedule_start(slot)

    def record_job_end(self, leader: SimulatedProcess) -> None:
        self.has_job_ended = True
        if isinstance(leader.node, Coordinator) and (job := leader.node.job):
            self._evicted_ids.update(job.cluster.membership.eviction_reasons)

    def schedule_start(self, slot: Slot) -> None:
        delay_s = self._rng.uniform(0, MAX_START_DELAY_S)
        self._environment.scheduler.call_later(delay_s, self._start_process, slot)

    def kill_process(self, slot: Slot) -> None:
        if slot.process:
            slot.disk.remaining_write_count = self._rng.randint(0, MAX_WRITES_PER_TASK)
            slot.process.kill()
            slot.disk.remaining_write_count = None

    def _start_process(self, slot: Slot) -> None:
        if slot.process or slot.outage_count or self.has_job_ended:
            return
        relay_slot = self._relay_slots.get(slot.host) if slot.role == "worker" else None
        if relay_slot and (relay_slot.process is None or relay_slot.process.is_paused):
            self.schedule_start(slot)  # `connect_peer` blocks.
            return
        is_spare = (
            slot.role == "worker" and slot.index >= self._scenario.config.cluster.worker_count
        )
        if is_spare and not self._oracle.counts["trained_batches"]:
            self.schedule_start(slot)  # The other workers get the indexes.
            return
        peer = Peer(self._rng.randbytes(16), slot.address, slot.role, slot.index, slot.host.site)
        on_exit = functools.partial(self._handle_exit, slot)
        process = slot.process = SimulatedProcess(self._environment, peer, slot.host.clock, on_exit)
        if slot.role == "launcher":
            slot.host.hint_memory[:] = bytes(len(slot.host.hint_memory))
        has_fixed_index = self._scenario.has_fixed_indices or slot.role == "coordinator"
        context = NodeContext(
            self._scenario.config,
            process.endpoint,
            process,
            process,
            [coordinator.address for coordinator in self.slots[: self._scenario.coordinator_count]],
            slot.host.site,
            slot.host.host_id,
            slot.local_index,
            slot.index if has_fixed_index and slot.role != "launcher" and not is_spare else None,
            hint_memory=slot.host.hint_memory,
        )
        network = process.host_network
        host_context = dataclasses.replace(context, network=cast(Network, network))
        if slot.role in ("server", "worker", "relay"):
            context = dataclasses.replace(context, flows=process.endpoint)
            host_context = dataclasses.replace(host_context, flows=cast(Flows, network))
        if slot.role == "coordinator":
            is_reachable = functools.partial(self._reaches_metadata, slot.host)
            metadata = SimulatedMetadataStore(self.metadata, self._rng, is_reachable)
            process.node = Coordinator(context, metadata)
        elif slot.role == "server":
            store, *extra_stores = (
                CheckpointStore(slot.disk, Path(f"/data/{index}"), self._rng.randbytes(4).hex())
                for index in range(2 if context.config.cluster.get_server_count() == 1 else 1)
            )
            process.node = ServerNode(context, store, extra_stores)
        elif slot.role == "worker":
            if relay_slot and (relay := relay_slot.process):
                connect_processes(process, relay)
                relay_peer = Peer(relay.peer_id, slot.address, "relay", 0, slot.host.site)
                context = dataclasses.replace(host_context, relay=relay_peer)
            process.node = worker = WorkerNode(context)
            network.on_exit = lambda _: worker.control.leave_job("its relay has exited")
            TrainingScript(worker, self._oracle, process.call_later)
        elif slot.role == "relay":
            process.node = node = ProbingRelayNode(host_context, slot.address)
            network.on_connect, network.on_exit = node.add_worker, node.remove_worker
        else:
            process.node = CoordinatorClient(context)

    def _reaches_metadata(self, host: Host) -> bool:
        """Every coordinator's host has a member of the metadata service, which needs a majority."""
        blocked_paths = self._environment.network.blocked_paths
        members = [slot.host.ip_address for slot in self.slots[: self._scenario.coordinator_count]]
        reachable_count = sum(
            not blocked_paths[host.ip_address, member]
            and not blocked_paths[member, host.ip_address]
            for member in members
        )
        return 2 * reachable_count > len(members)

    def _handle_exit(self, slot: Slot, process: SimulatedProcess) -> None:
        slot.process = None
        self._oracle.record_exit(process)
        if slot.role == "coordinator" and self._scenario.coordinator_count == 1:
            self.metadata.set_lease(None, 0)  # The embedded store's lease is a file lock.
        if process.outcome and process.outcome.exit_code != ExitCode.EVICTED:
            if self.has_job_ended:
                self._end_unregistered_processes(slot, process.outcome)
                if slot.role == "launcher":
                    self._end_evicted_workers(slot.host)
            return
        self.schedule_start(slot)
        for launcher in (other.process for other in self.slots if other.host is slot.host):
            if launcher and isinstance(client := launcher.node, CoordinatorClient):
                launcher.call_later(0.02, functools.partial(_report_exit, client, slot, process))

    def _end_unregistered_processes(self, exited: Slot, outcome: Outcome) -> None:
        """Model `HostLauncher` for the processes on `exited.host` that no leader knows of.

        A launcher kills its unregistered children, and adopts the `outcome` of an exited child.
        Registered processes get neither, so that they have to learn the outcome from the leader.
        """
        for slot in self.slots:
            process = slot.process
            if slot.host is not exited.host or process is None or process.endpoint.identity:
                continue
            if isinstance(client := process.node, CoordinatorClient):
                adopt_outcome = functools.partial(_adopt_outcome, client, outcome)
                process.call_later(OUTCOME_TIMEOUT_S, adopt_outcome)
            elif exited.role == "launcher":
                self.kill_process(slot)

    def _end_evicted_workers(self, host: Host) -> None:
        """Model `Supervisor`, which kills the workers that do not learn of the job's end.

        Only evicted ones are killed here, since the leader has to tell all others.
        """
        delay_s = END_TIMEOUT_COUNT * self._scenario.config.cluster.failure_timeout_s
        for slot in self.select_slots("worker"):
            if slot.host is host and slot.process and slot.process.peer_id in self._evicted_ids:
                self._environment.scheduler.call_later(delay_s, _kill_uninformed, slot.process)


def _kill_uninformed(process: SimulatedProcess) -> None:
    node = process.node
    if process.is_alive and isinstance(node, WorkerNode) and node.control.job_outcome is None:
        process.kill()


def _adopt_outcome(client: CoordinatorClient, outcome: Outcome, now: float) -> None:
    client.outcome = client.outcome or outcome


def _report_exit(
    client: CoordinatorClient, slot: Slot, process: SimulatedProcess, now: float
) -> None:
    client.report_process_exit(slot.role, slot.local_index, process.peer_id, "exited")
