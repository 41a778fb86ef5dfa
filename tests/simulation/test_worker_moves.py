"""Planned moves of workers to spares. Hosts 0-2 have two workers each, and hosts 3-5 two spares."""

import random
from collections import defaultdict

import pytest

from ltps.coordinator.worker_moves import _Stage
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation
from ltps.simulation.scenario import create_config
from ltps.simulation.workload import WorkloadOptions

WORKER_COUNT, STEP_COUNT = 6, 60
SLOW_HOST, SPARE_HOST = "host-1", "host-4"
PHASES = [stage.name.lower() for stage in _Stage] + ["handed_over", "drained"]


def create_simulation(
    seed=0, settings=None, is_sequential=False, get_script_time=None, drop=0.0, **options
):
    defaults = {"cluster.worker_count": WORKER_COUNT, "job.step_count": STEP_COUNT}
    workload = WorkloadOptions(
        sequential_step=-1 if is_sequential else None,
        start_s=0.1,
        get_script_time=get_script_time or (lambda host, *_: 0.2 if host == SLOW_HOST else 0.05),
        **options,
    )
    rules = [FaultRule(drop=drop)] if drop else []
    config = create_config(defaults | (settings or {}))
    return Simulation(Scenario(seed, config, workload, rules, spare_host_count=3))


def list_trained_partitions(result):
    """Return, by step, the partitions of the batches in the final model."""
    partitions = defaultdict(list)
    starts = result.get_records("generation_started")
    start, stop_step = starts[-1], float("inf")
    while start:
        for record in result.get_records("worker_step", generation=start["generation"]):
            if record["step"] < stop_step:
                partitions[record["step"]].append(record["partition"])
        source, stop_step = start["restored_generation"], min(stop_step, start["first_step"])
        start = next((item for item in starts if item["generation"] == source), None)
    return [sorted(partitions[step]) for step in range(len(partitions))]


def check_result(result, step_count=STEP_COUNT):
    assert result.violations == []
    assert result.outcome.exit_code == ExitCode.FINISHED
    assert list_trained_partitions(result) == [list(range(WORKER_COUNT))] * step_count


def get_moves(simulation):
    process = simulation.cluster.select_slots("coordinator")[0].process
    return process.node.job._moves._host_moves if process and process.node.job else []


def run_until_phase(simulation, phase):
    """Return the first worker's move."""

    def has_reached():
        return any(
            item.stage.name.lower() == phase or phase in item.moves[0].phases.keys() - {"planned"}
            for item in get_moves(simulation)
        )

    assert simulation.scheduler.run_until(has_reached, 20)
    return get_moves(simulation)[0].moves[0]


def find_selector(simulation, member):
    slots = simulation.cluster.select_slots("worker")
    return next(
        f"worker:{slot.index}"
        for slot in slots
        if slot.process and slot.process.peer_id == member.peer.peer_id
    )


def run_with_kill(seed, victim, phase, is_sequential):
    rng = random.Random(seed)
    settings = {"transport.host_relay": seed % 3 > 0 or "relay" in victim}
    if not is_sequential:  # Otherwise the others may train on without a lost worker.
        settings["sync.staleness_bound"] = 0
    simulation = create_simulation(seed, settings, is_sequential, drop=0.03 * (seed % 2))
    move = run_until_phase(simulation, phase)
    targets = {
        "source": find_selector(simulation, move.source),
        "successor": find_selector(simulation, move.successor),
        "coordinator": "coordinator",
        "other": "worker:0",
        "source_relay": "relay:2",
        "successor_relay": "relay:8",
        "server": "server:1",
    }
    delay_s = rng.choice([0, rng.uniform(0, 0.005), rng.uniform(0, 0.3)])
    simulation.scheduler.call_later(
        delay_s, simulation.faults.inject_fault, Fault("kill", targets[victim], 0.1)
    )
    return simulation.run()


@pytest.mark.parametrize("has_relays", [True, False])
@pytest.mark.parametrize("is_sequential", [False, True])
def test_slow_host_moves_in_one_step_without_a_pause(is_sequential, has_relays):
    result = create_simulation(0, {"transport.host_relay": has_relays}, is_sequential).run()
    check_result(result)
    moves = result.get_records("worker_moved")
    assert sorted((item["name"], item["source_host"], item["target_host"]) for item in moves) == [
        ("worker:2", SLOW_HOST, SPARE_HOST),
        ("worker:3", SLOW_HOST, SPARE_HOST),
    ]
    (step,) = {item["step"] for item in moves}
    intervals = {
        item["step"]: item["interval_ms"] for item in result.get_records("worker_step", partition=0)
    }
    assert max(intervals[key] for key in range(2, step + 1)) < 220
    assert max(intervals[key] for key in range(step + 2, STEP_COUNT)) < 70
    assert len(result.get_records("generation_started")) == 1
    assert not result.get_records("node_lost")


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.parametrize("victim", ["source", "successor", "coordinator"])
def test_kill_during_a_move_leaves_one_reader_per_step(victim, phase, is_sequential):
    seed = PHASES.index(phase) + len(victim) + is_sequential
    check_result(run_with_kill(seed, victim, phase, is_sequential))
