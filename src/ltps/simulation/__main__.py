"""`python -m ltps.simulation`: runs a range of seeds and prints those that violate a promise."""

import dataclasses
import functools
import math
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated

import typer

from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.simulation.generator import generate_scenario
from ltps.simulation.handover_generator import generate_handover_scenario
from ltps.simulation.home_generator import add_row_moves
from ltps.simulation.restart_generator import generate_restart_scenario
from ltps.simulation.runner import Simulation
from ltps.simulation.scenario import Scenario

PRINTED_VIOLATION_COUNT = 4
MAX_SEQUENTIAL_STEP = 30
SITE_OUTAGE_S = 10


def make_sequential(scenario: Scenario) -> Scenario:
    """A lost site returns, since the job needs its workers and no simulated host starts others."""
    step = BEFORE_FIRST_STEP if scenario.seed % 2 else scenario.seed // 2 % MAX_SEQUENTIAL_STEP
    faults = [
        dataclasses.replace(fault, duration_s=SITE_OUTAGE_S)
        if fault.target.startswith("site:") and fault.duration_s == math.inf
        else fault
        for fault in scenario.faults
    ]
    workload = dataclasses.replace(scenario.workload, sequential_step=step)
    return dataclasses.replace(scenario, workload=workload, faults=faults)


def run_seed(
    seed: int,
    has_trace: bool = False,
    has_handovers: bool = False,
    has_relays: bool = False,
    has_restarts: bool = False,
    is_sequential: bool = False,
    has_row_moves: bool = False,
) -> tuple[list[str], Counter[str]]:
    """Return the violations of one seed, and its counters."""
    start_time = time.process_time()
    generate = generate_restart_scenario if has_restarts else generate_scenario
    scenario = (generate_handover_scenario if has_handovers else generate)(seed, has_relays)
    if is_sequential:
        scenario = make_sequential(scenario)
    if has_row_moves:
        scenario = add_row_moves(scenario)
    if has_trace:
        print(scenario)
    result = Simulation(scenario, False, print if has_trace else None).run()
    counts = result.counts + Counter(f"{fault.kind}_faults" for fault in result.injected_faults)
    counts[f"{result.outcome.exit_code.name.lower() if result.outcome else 'unended'}_jobs"] = 1
    counts["simulated_ms"] = round(result.duration_s * 1000)
    counts["cpu_ms"] = round((time.process_time() - start_time) * 1000)
    return result.violations, counts


def run_seeds(
    first_seed: Annotated[int, typer.Argument(min=0)] = 0,
    seed_count: Annotated[int, typer.Option(min=1, help="Number of consecutive seeds.")] = 1,
    process_count: Annotated[int, typer.Option(min=1, help="Seeds that run in parallel.")] = 1,
    trace: Annotated[bool, typer.Option(help="Print each scenario, fault and event.")] = False,
    handovers: Annotated[bool, typer.Option(help="Aim the faults at shard handovers.")] = False,
    restarts: Annotated[bool, typer.Option(help="Aim the faults at worker restarts.")] = False,
    relays: Annotated[bool, typer.Option(help="Give hosts several workers and a relay.")] = False,
    sequential: Annotated[bool, typer.Option(help="Let no worker miss a step.")] = False,
    homes: Annotated[bool, typer.Option(help="Let rows keep moving between sites.")] = False,
) -> None:
    """Run simulated jobs under random faults. Exits with 1 if any seed violates a promise."""
    if handovers and restarts:
        raise typer.BadParameter("--handovers and --restarts exclude each other")
    seeds = range(first_seed, first_seed + seed_count)
    totals: Counter[str] = Counter()
    failure_count = 0
    with ProcessPoolExecutor(process_count) as pool:
        run = functools.partial(
            run_seed,
            has_trace=trace,
            has_handovers=handovers,
            has_relays=relays,
            has_restarts=restarts,
            is_sequential=sequential,
            has_row_moves=homes,
        )
        results = (pool.map if process_count > 1 else map)(run, seeds)
        for seed, (violations, counts) in zip(seeds, results, strict=True):
            totals += counts
            if violations:
                failure_count += 1
                for violation in violations[:PRINTED_VIOLATION_COUNT]:
                    print(f"seed {seed}: {violation}", flush=True)
    print(", ".join(f"{name}={count}" for name, count in sorted(totals.items())))
    print(f"{failure_count} of {seed_count} seeds failed")
    raise typer.Exit(1 if failure_count else 0)


if __name__ == "__main__":
    typer.run(run_seeds)
