"""`python -m ltps.simulation.soak`: one long job, during which no node's memory may grow."""

import gc
import sys
import types
from typing import Annotated

import typer

from ltps.link.remote import Remote
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation.process import SimulatedProcess
from ltps.simulation.runner import Simulation, SimulationResult
from ltps.simulation.scenario import Scenario, create_config
from ltps.simulation.workload import WorkloadOptions

SAMPLE_COUNT = 24
MAX_GROWTH_BYTES = 32 << 10


def measure_memory(process: SimulatedProcess, has_detours: bool) -> int:
    """Return the bytes that the node and its endpoint retain, without the simulator's objects.

    With `has_detours`, one connection per node name does not count, since a forwarder opens those
    at any time.
    """
    visited: dict[int, object] = {}
    stack: list[object] = [process.node, process.endpoint]
    while stack:
        item = stack.pop()
        if (
            id(item) in visited
            or isinstance(item, type | types.ModuleType)
            or type(item).__module__.startswith("ltps.simulation")
        ):
            continue
        visited[id(item)] = item
        is_function = isinstance(item, types.FunctionType)
        stack += (
            (getattr(item, "__closure__", None) or ()) if is_function else gc.get_referents(item)
        )
    remotes = (item for item in visited.values() if isinstance(item, Remote) and item.get_label())
    connection_sizes = {remote.get_name(): remote.connection.nbytes for remote in remotes}
    exempt_size = sum(connection_sizes.values()) if has_detours else 0
    return sum(map(sys.getsizeof, visited.values())) - exempt_size


def run_soak(
    step_count: int, has_detours: bool = True
) -> tuple[SimulationResult, dict[str, tuple[int, int]]]:
    """Return the result, and each node's smallest size in the job's second and last quarter."""
    settings = {
        "job.step_count": step_count,
        "cluster.worker_count": 2,
        "cluster.shard_count": 2,
        "cluster.sites": ["a", "b"],
        "cluster.failure_timeout_s": 3,
        "checkpoint.interval_s": 1,
        "transport.reroute": has_detours,
    }
    scenario = Scenario(
        config=create_config(settings),
        workload=WorkloadOptions(counter_width=4, weight_row_count=4, compute_s=0.02),
        rules=[FaultRule(drop=0.1, duplicate=0.02, duplicate_delay_ms=100, reorder=0.02)],
    )
    simulation = Simulation(scenario, keeps_records=False)
    sizes: dict[str, list[int]] = {}
    for index in range(SAMPLE_COUNT):
        simulation.run_until_version(step_count * (index + 1) // (SAMPLE_COUNT + 1))
        for slot in simulation.cluster.slots:
            if slot.process:
                size = measure_memory(slot.process, has_detours)
                sizes.setdefault(slot.process.name, []).append(size)
    quarter = SAMPLE_COUNT // 4
    return simulation.run(), {
        name: (min(samples[quarter : 2 * quarter]), min(samples[-quarter:]))
        for name, samples in sizes.items()
    }


def check_memory(step_count: Annotated[int, typer.Option(min=100)] = 72_000) -> None:
    """Run one job at 10% loss. Exits with 1 on a violation, or if a node's memory grows."""
    result, sizes = run_soak(step_count)
    print(result.outcome, dict(result.counts), *result.violations, sep="\n")
    for name, (early_size, late_size) in sizes.items():
        print(f"{name}: {early_size} bytes in the second quarter, {late_size} in the last")
    has_growth = any(late - early > MAX_GROWTH_BYTES for early, late in sizes.values())
    raise typer.Exit(1 if result.violations or has_growth else 0)


if __name__ == "__main__":
    typer.run(check_memory)
