"""Starts and ends a scenario's process, network, disk and clock faults."""

import itertools
import math
from collections import deque
from collections.abc import Callable, Iterator

from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.coordinator.metadata import VersionedValue
from ltps.coordinator.node import Coordinator
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation.cluster import Cluster, Slot
from ltps.simulation.disk import Directory, SimulatedDisk
from ltps.simulation.process import Environment
from ltps.simulation.scenario import DATA_LOSS_KINDS, Fault, Scenario

BACKUP_EVENTS = ("generation_started", "checkpoint_saved")
MAX_BACKUP_COUNT = 4


class FaultSchedule:
    """Each `_inject_*` method yields once, between the start of its fault and the end."""

    def __init__(
        self,
        scenario: Scenario,
        environment: Environment,
        cluster: Cluster,
        log_line: Callable[[str], None],
    ) -> None:
        self.injected_faults: list[Fault] = []
        self._end_times: list[float] = []
        """Of `injected_faults`."""
        self.damaged_disks: set[SimulatedDisk] = set()
        self.end_time = -math.inf
        """When the faults injected so far end."""
        self._pending = deque(scenario.faults)
        self._rules = list(scenario.rules)
        self._scheduler = environment.scheduler
        self._network = environment.network
        self._rng = environment.rng
        self._cluster = cluster
        self._log_line = log_line
        self._awaited_event: str | None = None
        self._disk_backups: dict[SimulatedDisk, deque[Directory]] = {
            slot.disk: deque([Directory()], MAX_BACKUP_COUNT) for slot in cluster.slots
        }
        self._metadata_backups = deque([cluster.metadata.value], MAX_BACKUP_COUNT)

    def list_faults_since(self, time: float) -> list[Fault]:
        """Return the injected faults that had not ended at `time`."""
        pairs = zip(self.injected_faults, self._end_times, strict=True)
        return [fault for fault, end_time in pairs if end_time >= time]

    def schedule_next_fault(self) -> None:
        if self._pending:
            self._awaited_event = self._pending[0].trigger_event
            if self._awaited_event is None:
                self._scheduler.call_later(self._pending[0].delay_s, self._start_next_fault)

    def observe_event(self, tag: str) -> None:
        if tag == self._awaited_event:
            self._awaited_event = None
            self._scheduler.call_later(self._pending[0].delay_s, self._start_next_fault)
        if tag in BACKUP_EVENTS:
            self._metadata_backups.append(self._cluster.metadata.value)
            if any(fault.kind == "old_disk" for fault in self._pending):
                for slot in self._cluster.select_slots("server"):
                    self._disk_backups[slot.disk].append(slot.disk.copy_root())

    def _start_next_fault(self) -> None:
        if self._cluster.has_job_ended:
            self._scheduler.call_later(1, self._start_next_fault)
        else:
            self.inject_fault(self._pending.popleft())
            self.schedule_next_fault()

    def inject_fault(self, fault: Fault) -> None:
        """Start `fault` now, ignoring its delay and trigger."""
        if not self._cluster.select_slots(fault.target):
            raise ValueError(f"target {fault.target!r} matches no process")
        self._log_line(f"start of {fault}")
        self.injected_faults.append(fault)
        self._end_times.append(self._scheduler.now + fault.duration_s)
        self.end_time = max(self.end_time, self._scheduler.now + fault.duration_s)
        phases = {
            "pause": self._inject_pause,
            "partition": self._inject_partition,
            "outbound_partition": self._inject_partition,
            "inbound_partition": self._inject_partition,
            "loss_burst": self._inject_loss_burst,
            "clock_step": self._inject_clock_step,
            "full_disk": self._inject_full_disk,
            "metadata_outage": self._inject_metadata_outage,
            "drain": self._inject_drain,
            "terminate": self._inject_termination,
        }.get(fault.kind, self._inject_crash)(fault)
        next(phases)
        self._scheduler.call_later(fault.duration_s, next, phases, None)
        self._scheduler.call_later(fault.duration_s, self._log_line, f"end of {fault}")

    def _inject_crash(self, fault: Fault) -> Iterator[None]:
        slots = self._cluster.select_slots(fault.target)
        for slot in slots:
            slot.outage_count += 1
            self._cluster.kill_process(slot)
            self._damage_disk(slot.disk, fault)
        if fault.kind == "requeue":
            self._replace_hosts(slots)
        elif fault.kind == "metadata_loss":
            self._cluster.metadata.value = self._rng.choice(self._metadata_backups)
        yield
        for slot in slots:
            slot.outage_count -= 1
            self._cluster.schedule_start(slot)

    def _damage_disk(self, disk: SimulatedDisk, fault: Fault) -> None:
        if fault.kind in DATA_LOSS_KINDS:
            self.damaged_disks.add(disk)
        if fault.kind in ("power_loss", "requeue"):
            disk.lose_unsynced_writes(self._rng)
        elif fault.kind == "empty_disk":
            disk.root = Directory()
        elif fault.kind == "old_disk":
            disk.root = self._rng.choice(self._disk_backups[disk])
            disk.root = disk.copy_root()
        elif fault.kind in ("corrupt_disk", "truncated_disk"):
            disk.damage_files(self._rng, is_truncation=fault.kind == "truncated_disk")

    def _replace_hosts(self, slots: list[Slot]) -> None:
        """Keep only the checkpoint directories, each on an arbitrary new host."""
        for host in self._cluster.hosts:
            host.host_id = f"host-{self._rng.randbytes(4).hex()}"
        self._cluster.metadata.value = VersionedValue(0, b"")
        servers = [slot for slot in slots if slot.role == "server"]
        disks = self._rng.sample([slot.disk for slot in servers], len(servers))
        for slot, disk in zip(servers, disks, strict=True):
            slot.disk = disk

    def _inject_pause(self, fault: Fault) -> Iterator[None]:
        for slot in self._cluster.select_slots(fault.target):
            if slot.process:
                slot.process.pause(fault.duration_s)
        yield

    def _inject_partition(self, fault: Fault) -> Iterator[None]:
        inside = [host.ip_address for host in self._cluster.select_hosts(fault.target)]
        outside = {host.ip_address for host in self._cluster.select_hosts(fault.peer)} - {*inside}
        paths: list[tuple[str, str]] = []
        if fault.kind != "inbound_partition":
            paths += itertools.product(inside, outside)
        if fault.kind != "outbound_partition":
            paths += itertools.product(outside, inside)
        self._network.blocked_paths.update(paths)
        yield
        self._network.blocked_paths.subtract(paths)

    def _inject_loss_burst(self, fault: Fault) -> Iterator[None]:
        rule = FaultRule(source=fault.target, drop=self._rng.choice([0.2, 0.2, 0.5, 0.8]))
        self._rules.append(rule)
        self._network.faults.set_rules(self._rules)
        yield
        self._rules.remove(rule)
        self._network.faults.set_rules(self._rules)

    def _inject_clock_step(self, fault: Fault) -> Iterator[None]:
        for host in self._cluster.select_hosts(fault.target):
            host.clock.wall_offset_s += self._rng.choice([-1, 1]) * self._rng.choice([1, 3600])
        yield

    def _inject_full_disk(self, fault: Fault) -> Iterator[None]:
        disks = [slot.disk for slot in self._cluster.select_slots(fault.target)]
        for disk in disks:
            disk.is_full = True
        yield
        for disk in disks:
            disk.is_full = False

    def _inject_metadata_outage(self, fault: Fault) -> Iterator[None]:
        self._cluster.metadata.outage_count += 1
        yield
        self._cluster.metadata.outage_count -= 1

    def _inject_drain(self, fault: Fault) -> Iterator[None]:
        """The first running launcher acts as `ltps drain`."""
        for slot in self._cluster.select_slots("launcher"):
            if slot.process and isinstance(client := slot.process.node, CoordinatorClient):
                client.request_drain(fault.target)
                break
        yield

    def _inject_termination(self, fault: Fault) -> Iterator[None]:
        """SIGTERM goes to the launchers, or without launchers to the leading coordinator."""
        select_slots = self._cluster.select_slots
        for slot in select_slots("launcher") or select_slots("coordinator"):
            node = slot.process.node if slot.process and not slot.process.is_standby else None
            if isinstance(node, Coordinator | CoordinatorClient):
                node.request_stop(ExitCode.TERMINATED, "received SIGTERM")
        yield
