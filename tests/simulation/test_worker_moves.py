"""Planned moves of workers to spares. Hosts 0-2 have two workers each, and hosts 3-5 two spares."""

import dataclasses
import random
from collections import defaultdict

import pytest

from ltps.coordinator import slow_workers, worker_moves
from ltps.coordinator.worker_moves import _Stage
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation, generate_scenario
from ltps.simulation.scenario import create_config
from ltps.simulation.workload import WorkloadOptions
from ltps.worker import speed

WORKER_COUNT, STEP_COUNT = 6, 40
SLOW_HOST, SPARE_HOST = "host-1", "host-4"
PHASES = [stage.name.lower() for stage in _Stage] + ["handed_over", "drained"]


@pytest.fixture(autouse=True)
def use_each_encoding():
    """Replaces that of this package, since a move hardly depends on the encoding."""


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


@pytest.mark.parametrize("encoding", ["fp32", "compact"])
@pytest.mark.parametrize("has_relays", [True, False])
@pytest.mark.parametrize("is_sequential", [False, True])
def test_slow_host_moves_in_one_step_without_a_pause(is_sequential, has_relays, encoding):
    settings = {"transport.host_relay": has_relays, "transport.encoding": encoding}
    result = create_simulation(0, settings, is_sequential).run()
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


@pytest.mark.parametrize("victim", ["other", "source_relay", "successor_relay", "server"])
def test_kill_of_a_third_process_during_a_move(victim):
    check_result(run_with_kill(len(victim), victim, "planned", is_sequential=True))


@pytest.mark.parametrize("kind", ["kill", "metadata_loss"])
def test_spare_takes_no_running_workers_index_from_a_new_leader(kind):
    for seed in range(3):
        simulation = create_simulation(seed, {"job.step_count": 30}, True, lambda *_: 0.05)
        simulation.run_until_version(10)
        simulation.faults.inject_fault(Fault(kind, "coordinator"))
        check_result(result := simulation.run(), 30)
        assert len(result.get_records("generation_started")) == 1


@pytest.mark.parametrize(
    "settings", [{"data.scope": "worker"}, {"cluster.move_slow_workers": False}]
)
def test_no_move_without_permission(settings):
    check_result(result := create_simulation(0, settings | {"job.step_count": 40}).run(), 40)
    assert not result.get_records("worker_moved") + result.get_records("worker_move_cancelled")


def test_worker_stays_if_its_sites_only_spare_host_was_slower():
    times = {SLOW_HOST: 0.15, SPARE_HOST: 0.1}
    simulation = create_simulation(
        0, {"job.step_count": 120}, get_script_time=lambda host, *_: times.get(host, 0.05)
    )
    check_result(result := simulation.run(), 120)
    assert [item["target_host"] for item in result.get_records("worker_moved")] == [SPARE_HOST] * 2


def test_workers_return_at_once_from_a_spare_host_that_is_slower():
    times = {SLOW_HOST: 0.2, SPARE_HOST: 0.4}
    simulation = create_simulation(
        0, {"job.step_count": 80}, get_script_time=lambda host, *_: times.get(host, 0.05)
    )
    check_result(result := simulation.run(), 80)
    moves = result.get_records("worker_moved")
    assert [item["target_host"] for item in moves] == [SPARE_HOST] * 2 + [SLOW_HOST] * 2
    assert moves[-1]["step"] - moves[0]["step"] <= 12


def test_spare_with_a_slow_probe_is_not_chosen():
    simulation = create_simulation(0, {"job.step_count": 40})
    simulation.run_until_version(4)
    for slot in simulation.cluster.select_slots("worker")[WORKER_COUNT:]:
        duration_s = 0.1 if slot.host.host_id == SPARE_HOST else 0.02
        for time in range(6):
            slot.process.node.control.probe_times.add_sample(duration_s, time)
    check_result(result := simulation.run(), 40)
    assert not result.get_records("worker_moved")


def test_expensive_partition_moves_ever_more_rarely():
    simulation = create_simulation(
        0, {"job.step_count": 200}, get_script_time=None, lag_factors={2: 3}
    )
    workload = simulation.oracle.workload
    workload.options = dataclasses.replace(workload.options, get_script_time=None)
    check_result(result := simulation.run(), 200)
    assert 1 <= len(result.get_records("worker_moved", name="worker:2")) <= 3


@pytest.mark.parametrize(
    ("node", "settings", "expected_names", "expected_error"),
    [
        ("worker:4", {}, ["worker:4"], None),
        ("worker:4", {"data.scope": "worker"}, [], 'since data.scope = "worker"'),
        ("worker:9", {}, [], "no running worker:9"),
        ("host-2", {"cluster.server_count": 2}, ["worker:4", "worker:5"], None),
    ],
)
def test_drain_moves_workers(node, settings, expected_names, expected_error):
    simulation = create_simulation(0, settings, get_script_time=lambda *_: 0.1)
    simulation.run_until_version(15)
    client = simulation.cluster.select_slots("launcher")[0].process.node
    client.request_drain(node)
    check_result(result := simulation.run())
    assert sorted(item["name"] for item in result.get_records("worker_moved")) == expected_names
    if expected_error:
        assert expected_error in client.drain_result.error
    else:
        assert (client.drain_result.servers, client.drain_result.error) == (expected_names, None)


def test_move_is_cancelled_if_the_source_has_no_data_for_its_step():
    simulation = create_simulation(0, {"job.step_count": None}, stop_steps=(60, 60, 60, 13, 60, 60))
    result = simulation.run()
    assert result.violations == []
    assert "worker:3" in [item["name"] for item in result.get_records("worker_move_cancelled")]
    assert len(result.get_records("generation_started")) == 1


def test_hops_forget_the_processes_of_earlier_moves(monkeypatch):
    monkeypatch.setattr(slow_workers, "_MEMORY_STEP_COUNT", 1)
    monkeypatch.setattr(slow_workers, "_BACKOFF_STEP_COUNT", 0)
    simulation = create_simulation(
        0,
        {"job.step_count": 200},
        get_script_time=lambda host, *_: 0.2 if host in (SLOW_HOST, SPARE_HOST) else 0.05,
    )
    simulation.run_until_version(150)
    plane = simulation.cluster.select_slots("server:1")[0].process.node.data_plane
    assert sum(item["event"] == "worker_moved" for item in simulation.records) >= 10
    assert len(list(plane._aggregator.roster.iterate_members())) <= 6


def test_frequent_moves_among_random_faults(monkeypatch):
    monkeypatch.setattr(speed, "_WINDOW_S", 0.1)
    monkeypatch.setattr(slow_workers, "_MEMORY_STEP_COUNT", 1)
    monkeypatch.setattr(worker_moves, "_MIN_REMAINING_STEP_COUNT", 0)
    move_count = 0
    for seed in range(12):
        scenario = generate_scenario(seed, seed % 2 == 0)

        def get_script_time(host, _, step, seed=seed):
            return 0.15 if random.Random(f"{seed} {host} {step // 15}").random() < 0.35 else 0.05

        workload = dataclasses.replace(scenario.workload, get_script_time=get_script_time)
        spare_count = 2 * len(scenario.config.cluster.sites)
        scenario = dataclasses.replace(scenario, workload=workload, spare_host_count=spare_count)
        result = Simulation(scenario).run()
        assert result.violations == [], seed
        move_count += len(result.get_records("worker_moved"))
    assert move_count >= 3


@pytest.mark.parametrize("is_sequential", [False, True])
def test_server_lost_soon_after_a_move_costs_no_rollback(is_sequential):
    """The new processes have no gradient of the steps before the move."""
    settings = {"checkpoint.interval_s": 1000, "checkpoint.standby_interval_step_count": 32}
    simulation = create_simulation(0, settings, is_sequential)

    def list_moves():
        return [item for item in simulation.records if item["event"] == "worker_moved"]

    assert simulation.scheduler.run_until(list_moves, 20)
    simulation.run_until_version((step := list_moves()[0]["step"]) + 3)
    simulation.faults.inject_fault(Fault("kill", "server:1", 0.3))
    check_result(result := simulation.run())
    _, started = result.get_records("generation_started")
    assert (started["is_rewind"], started["first_step"]) == (True, step), started["rollback_cause"]


def test_no_move_starts_while_the_coordinator_has_a_backlog():
    simulation = create_simulation(settings={"job.step_count": 150})
    simulation.run_until_version(1)
    endpoint = simulation.cluster.select_slots("coordinator")[0].process.endpoint
    endpoint.is_backlogged = True
    simulation.run_until_version(STEP_COUNT)
    assert simulation.highest_version >= STEP_COUNT
    endpoint.is_backlogged = False
    result = simulation.run()
    check_result(result, 150)
    assert min(record["step"] for record in result.get_records("worker_moved")) > STEP_COUNT
