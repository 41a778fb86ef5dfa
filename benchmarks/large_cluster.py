"""Measure CPU time and traffic by role in a large simulated job: its start, steps and faults.

The production nodes run in the simulator, on hosts as in `full`: one per server, one per 8 workers,
and one for the coordinator. The model is tiny, so the costs are those of the messages and not of
the rows. A process is busy for its measured CPU time, which makes the simulated durations vary.

Usage: python -m benchmarks.large_cluster [--shard-count 64] [worker-host server drain move link]
"""

import argparse
import contextlib
import cProfile
import gc
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from ltps.analysis.verification import Verifier
from ltps.link import endpoint
from ltps.link.interfaces import Role
from ltps.link.simulated import SimulatedEndpoint
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import (
    Fault,
    Scenario,
    Simulation,
    WorkloadOptions,
    create_config,
    run_scenario,
)
from ltps.simulation.cluster import Cluster, Slot
from ltps.simulation.network import SimulatedNetwork
from ltps.simulation.oracle import Oracle
from ltps.simulation.process import SimulatedProcess

WORKERS_PER_HOST = 8
SCRIPT_S = 0.375
PHASE_TIMEOUT_S = 60
PROFILER_SLOWDOWN = 2
FAULTS = "worker-host", "server", "drain", "move", "link"
SHOWN_EVENTS = (
    *("node_lost", "generation_started", "recovery_blocked", "placement_changed"),
    *("shard_released", "server_drained", "worker_moved", "worker_move_cancelled"),
)


class Meter:
    def __init__(self, coordinator_speed: float, profile_roles: list[str]) -> None:
        self.cpu_s: dict[str, Counter[SimulatedProcess]] = defaultdict(Counter)
        self.longest_s: dict[str, float] = defaultdict(float)
        self.counts: Counter[tuple[str, str]] = Counter()
        self.sizes: Counter[tuple[str, str]] = Counter()
        """Like `counts`, by the sender's role and the kind of message."""
        self._profiles: dict[str, cProfile.Profile] = defaultdict(cProfile.Profile)
        self._profile_roles = profile_roles
        self._coordinator_speed = coordinator_speed
        self._role = ""
        self._start_time = self._send_delay_s = 0.0
        self._bursts: list[tuple[Any, ...]] = []

    @contextlib.contextmanager
    def instrument_processes(self) -> Iterator[None]:
        run_iteration, send_burst = SimulatedProcess._run_iteration, SimulatedNetwork.send_burst
        encode_message, send_payload = endpoint.encode_message, endpoint.Endpoint.send_payload
        take_datagrams = SimulatedEndpoint.take_datagrams

        def time_iteration(process: SimulatedProcess, now: float) -> None:
            role = self._role = process._socket.owner.role
            is_profiled, self._start_time = role in self._profile_roles, time.thread_time()
            with self._profiles[role] if is_profiled else contextlib.nullcontext():
                run_iteration(process, now)
            cpu_s, busy_s = time.thread_time() - self._start_time, self._measure_busy_time()
            self.cpu_s[role][process] += cpu_s
            self.longest_s[role] = max(self.longest_s[role], cpu_s)
            process._resume_time = process._scheduler.now + busy_s
            for arguments in self._bursts:
                process._scheduler.call_later(self._send_delay_s, send_burst, *arguments)
                self._count("datagrams", sum(map(len, arguments[2][2])), len(arguments[2][2]))
            self._bursts.clear()

        def take_later(link: SimulatedEndpoint, now: float) -> Any:
            """With `now`, congestion control would take the node's CPU time for a queue."""
            self._send_delay_s = self._measure_busy_time()
            return take_datagrams(link, now + self._send_delay_s)

        def count_message(message: Any, *arguments: Any) -> bytes:
            data = encode_message(message, *arguments)
            self._count(type(message).__name__, len(data))
            return data

        def count_payload(*arguments: Any) -> None:
            self._count("payloads", len(arguments[3]))
            send_payload(*arguments)

        replacements: list[tuple[Any, str, Callable[..., Any]]] = [
            (SimulatedProcess, "_run_iteration", time_iteration),
            (SimulatedNetwork, "send_burst", lambda *arguments: self._bursts.append(arguments)),
            (SimulatedEndpoint, "take_datagrams", take_later),
            (endpoint, "encode_message", count_message),
            (endpoint.Endpoint, "send_payload", count_payload),
            (Cluster, "_add_slots", _add_slots),
            (Cluster, "_add_spare_hosts", _add_spare_hosts),
            (Verifier, "observe", lambda *_: None),
        ]
        checks = (name for name in vars(Oracle) if name.startswith(("observe", "check", "record")))
        replacements += [(Oracle, name, lambda *_, **__: None) for name in checks]
        with contextlib.ExitStack() as stack:
            for replacement in replacements:
                stack.enter_context(mock.patch.object(*replacement))
            yield

    def _measure_busy_time(self) -> float:
        """Return the simulated duration of the running iteration so far."""
        speed = self._coordinator_speed if self._role == "coordinator" else 1
        slowdown = PROFILER_SLOWDOWN if self._role in self._profile_roles else 1
        return (time.thread_time() - self._start_time) / speed / slowdown

    def _count(self, kind: str, size: int, count: int = 1) -> None:
        self.counts[self._role, kind] += count
        self.sizes[self._role, kind] += size

    def print_totals(self, phase: str, divisor: int) -> None:
        """Print the costs per process since the last call, divided by `divisor`."""
        for role, times in sorted(self.cpu_s.items()):
            scale = 1 / len(times) / divisor
            keys = [key for key, _ in self.sizes.most_common() if key[0] == role][:6]
            items = (
                f"{self.counts[key] * scale:.1f} {key[1]} {self.sizes[key] * scale / 1e3:.1f} kB"
                for key in keys
            )
            print(
                f"  {role:11} CPU ms: mean {1e3 * times.total() * scale:.1f},",
                f"max {1e3 * max(times.values()) / divisor:.1f},",
                f"longest iteration {1e3 * self.longest_s[role]:.0f}; sent",
                ", ".join(items),
                flush=True,
            )
        for role, profile in self._profiles.items():
            profile.dump_stats(f"{phase}-{role}.prof".replace(" ", "-"))
        for totals in (self._profiles, self.cpu_s, self.longest_s, self.counts, self.sizes):
            totals.clear()


def _add_slots(cluster: Cluster, role: Role, count: int) -> None:
    """Give each role its own hosts, in the sites in blocks. Every host gets a launcher."""
    if role == "coordinator":
        cluster.hosts.clear()
    if role != "launcher":
        _add_hosts(cluster, role, count)
    for host in cluster.hosts if role == "launcher" else ():
        cluster.slots.append(Slot(host, role, host.index, 0, (host.ip_address, 1000)))


def _add_spare_hosts(cluster: Cluster) -> None:
    _add_hosts(cluster, "worker", WORKERS_PER_HOST * cluster._scenario.spare_host_count)


def _add_hosts(cluster: Cluster, role: Role, count: int) -> None:
    sites, first_index = cluster._scenario.config.cluster.sites, len(cluster.select_slots(role))
    for index in range(count):
        local_index = index % WORKERS_PER_HOST if role == "worker" else 0
        if not local_index:
            site = sites[index * len(sites) // count]
            cluster.hosts.append(cluster._create_host(len(cluster.hosts), site))
        host = cluster.hosts[-1]
        address = (host.ip_address, 1024 + len(cluster.slots))
        cluster.slots.append(Slot(host, role, first_index + index, local_index, address))


def create_simulation(arguments: argparse.Namespace, slow_hosts: set[str]) -> Simulation:
    shard_count = arguments.shard_count
    settings = {
        "job.step_count": 1000,
        "cluster.worker_count": WORKERS_PER_HOST * shard_count,
        "cluster.shard_count": shard_count,
        "cluster.server_count": shard_count + arguments.spare_server_count,
        "cluster.failure_timeout_s": 3,
        "cluster.stall_timeout_s": 300,
        "sync.step_deadline_ms": 600,
        "transport.host_relay": True,
        "transport.mtu": 9000,
        "checkpoint.interval_s": 1000,
    }
    workload = WorkloadOptions(
        counter_rows_per_step=1,
        counter_width=4,
        embedding_row_count=64 * shard_count,
        lookup_count=64,
        get_script_time=lambda host_id, *_: SCRIPT_S * (2 if host_id in slow_hosts else 1),
        needs_complete_steps=True,
        sequential_step=-1 if arguments.loader else None,
    )
    scenario = Scenario(
        seed=arguments.seed,
        config=create_config(settings),
        workload=workload,
        rules=[FaultRule(drop=arguments.loss)],
        spare_host_count=arguments.spare_host_count,
        inter_site_delay_s=0.0015,
        receive_capacity=4096,
    )
    return Simulation(scenario)


def run_phase(simulation: Simulation, name: str, step_count: int, event: str | None) -> None:
    """Run until `step_count` new steps have followed the first `event`."""
    scheduler, start_time, wall_time = simulation.scheduler, simulation.scheduler.now, time.time()
    version, step_time, pause_s = simulation.highest_version, start_time, 0.0
    stop_version = math.inf if event else version + step_count
    first_records: dict[str, tuple[float, dict[str, Any]]] = {}
    counts: Counter[str] = Counter()
    while version < stop_version and scheduler.now < start_time + PHASE_TIMEOUT_S:
        scheduler.run_until(lambda: False, 0.01)
        if simulation.highest_version > version:
            pause_s = max(pause_s, scheduler.now - step_time)
            version, step_time = simulation.highest_version, scheduler.now
        for record in simulation.records:
            counts[record["event"]] += 1
            first_records.setdefault(record["event"], (scheduler.now - start_time, record))
        simulation.records.clear()
        if event in counts:
            stop_version = min(stop_version, version + step_count)
    print(
        f"{name}: {scheduler.now - start_time:.2f} s until step {version}, at most {pause_s:.2f} s",
        f"between steps, simulated in {time.time() - wall_time:.0f} s",
    )
    for tag, (elapsed_s, record) in first_records.items():
        if tag in SHOWN_EVENTS:
            details = {key: record[key] for key in ("name", "reason", "is_rewind") if key in record}
            print(f"  {elapsed_s:.2f} s: the first of {counts[tag]} {tag} {details}")


def measure_phases(arguments: argparse.Namespace, meter: Meter) -> None:
    slow_hosts: set[str] = set()
    simulation = create_simulation(arguments, slow_hosts)
    select_hosts = simulation.cluster.select_hosts

    def measure_phase(name: str, step_count: int, event: str | None = None) -> None:
        run_phase(simulation, name, step_count, event)
        meter.print_totals(name, step_count if name == "per step" else 1)
        gc.collect()
        gc.freeze()

    measure_phase("start", 1)
    simulation.oracle.counts["trained_batches"] = 1  # This starts the spares.
    measure_phase("first steps", 3)
    measure_phase("per step", arguments.step_count)
    for name in arguments.faults:
        if name == "move":
            slow_hosts.add(select_hosts(f"worker:{WORKERS_PER_HOST}")[0].host_id)
            measure_phase(name, 2, "worker_moved")
        elif name == "drain":
            simulation.faults.inject_fault(Fault("drain", "server:2"))
            measure_phase(name, 1, "shard_released")
        elif name == "link":
            simulation.faults.inject_fault(Fault("partition", "site:a", math.inf, peer="site:b"))
            measure_phase(name, 16)  # This outlasts the failure timeouts.
        else:
            host = select_hosts("server:1" if name == "server" else "worker:0")[0]
            simulation.faults.inject_fault(Fault("kill", f"host:{host.index}", math.inf))
            measure_phase(name, 2, "generation_started")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.large_cluster", description=__doc__)
    parser.add_argument("faults", nargs="*", help=f"of {', '.join(FAULTS)}")
    parser.add_argument("--shard-count", type=int, default=64)
    parser.add_argument("--spare-server-count", type=int, default=0)
    parser.add_argument("--spare-host-count", type=int, default=0)
    parser.add_argument("--step-count", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--loss", type=float, default=0.02)
    parser.add_argument("--loader", action="store_true", help="make the job sequential")
    parser.add_argument("--coordinator-speed", type=float, default=1)
    parser.add_argument(
        "--profile", action="append", default=[], metavar="ROLE", help="write PHASE-ROLE.prof"
    )
    arguments = parser.parse_args()
    if unknown := set(arguments.faults).difference(FAULTS):
        parser.error(f"unknown faults: {sorted(unknown)}")
    run_scenario(Scenario(config=create_config({"job.step_count": 3})))  # This loads the kernels.
    gc.disable()  # One process would be charged for the objects of all.
    meter = Meter(arguments.coordinator_speed, arguments.profile)
    with meter.instrument_processes():
        measure_phases(arguments, meter)


if __name__ == "__main__":
    main()
