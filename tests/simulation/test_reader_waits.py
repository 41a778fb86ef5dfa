"""Training waits for readers wherever the coordinator fails, and for nothing else."""

import dataclasses
import itertools
from collections import defaultdict

import pytest

from ltps.coordinator.readers import ReaderTracker
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation, WorkloadOptions, create_config
from ltps.simulation.handover_generator import generate_handover_scenario
from ltps.simulation.restart_generator import generate_restart_scenario
from ltps.worker.control import WorkerControl

SETTINGS = {
    "cluster.worker_count": 3,
    "cluster.shard_count": 1,
    "cluster.sites": ["a"],
    "data.scope": "worker",
    "job.step_count": 60,
    "sync.staleness_bound": 1,
}
REJOINING_SENDERS = "worker:4", "worker:5", "relay:4", "relay:5"


def create_simulation(faults, settings=None, **options):
    config = create_config(SETTINGS | (settings or {}))
    options = {"workload": WorkloadOptions(compute_s=0.03)} | options
    return Simulation(Scenario(config=config, faults=faults, **options))


def run_to_end(simulation):
    result = simulation.run()
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED
    assert len(result.injected_faults) >= len(simulation.scenario.faults)
    return result


def count_batches(result, partition):
    return sum(record["partition"] == partition for record in result.get_records("worker_step"))


@pytest.mark.parametrize("scope", ["worker", "global"])
def test_coordinator_pauses_before_the_wait_reaches_the_workers(scope):
    faults = [
        Fault("partition", "coordinator", 0.2, delay_s=0.2, peer="worker"),
        Fault("kill", "worker:0", 2),
        Fault("pause", "coordinator", 0.8, delay_s=0.01, trigger_event="node_lost"),
    ]
    run_to_end(create_simulation(faults, {"data.scope": scope}, hosts_per_site=3))


def test_relay_counts_an_exited_worker_for_as_long_as_the_coordinator_is_paused():
    faults = [Fault("pause", "coordinator", 5, delay_s=0.2), Fault("kill", "worker:0", 5)]
    result = run_to_end(create_simulation(faults, {"transport.host_relay": True}))
    assert count_batches(result, 0) >= 57


@pytest.mark.parametrize("delay_s", [0.0001, 0.001, 0.01, 0.05])
def test_coordinator_pauses_after_ending_a_substitution(delay_s):
    simulation = create_simulation([Fault("kill", "worker:0", 0.5)], {"data.scope": "global"})
    simulation.run_until_version(6)
    control = simulation.cluster.select_slots("worker:1")[0].process.node.control
    assert control.reader_orders.substitutions
    assert simulation.scheduler.run_until(lambda: not control.reader_orders.substitutions, 5)
    pause = Fault("pause", "coordinator", 0.8)
    simulation.scheduler.call_later(delay_s, simulation.faults.inject_fault, pause)
    assert count_batches(run_to_end(simulation), 0) >= 50


def test_new_leader_keeps_the_wait_until_it_knows_the_rejoining_worker():
    simulation = create_simulation([Fault("kill", "worker:0", 0.2)], coordinator_count=3)
    simulation.run_until_version(3)  # The first step of the restarted worker.
    simulation.faults.inject_fault(Fault("pause", "worker:0", 4))
    simulation.faults.inject_fault(Fault("kill", "coordinator", 0.1))
    assert count_batches(run_to_end(simulation), 0) >= 57


def test_new_leader_logs_an_absence_only_once_it_knows_the_step():
    faults = [Fault("kill", "worker:0", 4, 0.5), Fault("kill", "coordinator", 0.1, 0.2)]
    events = run_to_end(create_simulation(faults)).get_records("readers_changed")
    assert len({event["incarnation"] for event in events}) == 2
    assert min(event["step"] for event in events) >= 10


@pytest.mark.parametrize("has_relay", [False, True])
def test_restarts_before_the_first_push_skip_no_further_batches(has_relay):
    faults = [Fault("kill", "worker:0", 0.1)]
    faults += [Fault("kill", "worker:0", 0.1, delay_s=0.25, trigger_event="node_joined")] * 4
    workload = WorkloadOptions(compute_s=0.01, lag_factors={0: 30})
    settings = {"transport.host_relay": has_relay, "job.step_count": 20}
    result = run_to_end(create_simulation(faults, settings, workload=workload))
    assert count_batches(result, 0) >= 17


@pytest.mark.parametrize("has_relay", [False, True])
def test_wait_continues_while_the_first_push_reaches_no_server(has_relay):
    settings = {"transport.host_relay": has_relay, "cluster.worker_count": 6, "job.step_count": 30}
    settings |= {"cluster.server_count": 2, "cluster.failure_timeout_s": 2}
    simulation = create_simulation([Fault("kill", "host:2", 0.1)], settings, hosts_per_site=3)
    simulation.run_until_version(3)
    simulation.scheduler.run_until(lambda: False, 0.02)  # Into the first computation.
    rules = [FaultRule(source=name, destination="server", drop=1) for name in REJOINING_SENDERS]
    simulation.network.faults.set_rules(rules)
    simulation.scheduler.call_later(1, simulation.network.faults.set_rules, [])
    assert count_batches(run_to_end(simulation), 5) >= 27


def test_nobody_trains_before_the_last_required_worker_has_its_first_step():
    faults = [Fault("kill", "worker:0,worker:1", 0.1), Fault("kill", "worker:2", 0.6)]
    simulation = create_simulation(faults, {"job.step_count": 20})
    simulation.run_until_version(3)
    [slot] = simulation.cluster.select_slots("worker:2")
    assert simulation.scheduler.run_until(
        lambda: (
            slot.process
            and slot.process.is_alive
            and slot.process.node.control.reader_orders.generation
        ),
        5,
    )
    simulation.faults.inject_fault(Fault("pause", "worker:2", 0.5))
    result = run_to_end(simulation)
    assert [count_batches(result, partition) for partition in range(3)] == [20] * 3


@pytest.mark.parametrize("first_index", [0, 1])
@pytest.mark.parametrize("offset_s", [-0.2, 0.2])
@pytest.mark.usefixtures("undetected_relay_loss")
def test_fence_of_one_worker_skips_no_step_of_another_on_its_relay(first_index, offset_s):
    settings = {"transport.host_relay": True, "cluster.worker_count": 6, "job.step_count": 12}
    settings |= {"cluster.server_count": 2, "sync.staleness_bound": 0, "checkpoint.rewind": False}
    faults = [
        Fault("kill", f"worker:{first_index}", 0.6, delay_s=0.1),
        Fault("kill", f"worker:{1 - first_index}", 0.4 + offset_s, delay_s=0.2),
        Fault("kill", "worker:2", 0.3, delay_s=0.1),
    ]
    result = run_to_end(create_simulation(faults, settings, hosts_per_site=2))
    assert count_batches(result, first_index) == 11


@pytest.mark.parametrize("has_relay", [False, True])
def test_lost_coordinator_delays_no_step(has_relay):
    simulation = create_simulation([], {"transport.host_relay": has_relay})
    simulation.run_until_version(5)
    simulation.faults.inject_fault(Fault("kill", "coordinator", 0.2))
    result = run_to_end(simulation)
    assert max(record["interval_ms"] or 0 for record in result.get_records("worker_step")) < 50


@pytest.mark.parametrize("seed", range(12))
def test_seed_with_restarts_keeps_the_promises(seed):
    scenario = generate_restart_scenario(seed, has_relays=seed % 2 == 1)
    assert not Simulation(scenario, keeps_records=False).run().violations


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(217271, id="new_relay_has_workers_with_different_fence_steps"),
        pytest.param(223408, id="relayed_worker_is_evicted_in_a_private_stage"),
        pytest.param(905158, id="aggregator_learns_of_an_eviction_before_the_shard"),
    ],
)
def test_regression_seed_with_relays_keeps_the_promises(seed):
    scenario = generate_restart_scenario(seed, has_relays=True)
    assert not Simulation(scenario, keeps_records=False).run().violations


def test_substitutions_continue_until_a_new_leader_has_told_the_servers_of_their_end():
    """The paused worker keeps that leader from counting the partitions without a reader."""
    faults = [
        Fault("kill", "worker:1,worker:5", 0.3, delay_s=0.1),
        Fault("pause", "worker:0", 1.5, delay_s=0.1, trigger_event="node_lost"),
        Fault("kill", "coordinator", 0.1, delay_s=0.05),
    ]
    settings = {"cluster.worker_count": 6, "data.scope": "site", "sync.loss_limit": 0.35}
    result = run_to_end(create_simulation(faults, settings | {"sync.staleness_bound": 2}))
    steps = result.get_records("worker_step")
    assert len({item["incarnation"] for item in steps if item["node"] == "worker:5"}) == 2


def test_rejoining_worker_skips_no_step_during_a_handover():
    scenario = generate_handover_scenario(1021169, has_relays=True)
    scenario.faults[1] = Fault("kill", "relay:0", 0.035, 0.0055, trigger_event="shard_staged")
    result = Simulation(scenario).run()
    assert not result.violations
    steps = defaultdict(list)
    for record in result.get_records("worker_step"):
        steps[record["incarnation"], record["generation"]].append(record["step"])
    assert all(items == list(range(items[0], items[-1] + 1)) for items in steps.values())


def iterate_timings(scenario_seed):
    """Yield simulations of one scenario's faults. Any change of a message's size moves a race."""
    scenario = generate_restart_scenario(scenario_seed)
    for seed in range(40):
        yield Simulation(dataclasses.replace(scenario, seed=seed))
    pytest.fail(f"no timing of scenario {scenario_seed} had the expected wait")


def test_wait_that_spans_several_steps_is_logged_at_each_step_that_it_delays():
    """The new leader waits for the paused worker, and three steps later for a rejoining one."""
    for simulation in iterate_timings(1004399):
        result = simulation.run()
        assert not result.violations
        runs = itertools.groupby(result.get_records("readers_changed"), lambda x: x["is_waiting"])
        waits = [{item["step"] for item in run} for is_waiting, run in runs if is_waiting]
        if any(steps.issuperset(range(step, step + 4)) for steps in waits for step in steps):
            break


def assert_unexplained_miss(simulation):
    result = simulation.run()
    assert result.outcome.exit_code == ExitCode.FINISHED
    assert any("promise 3" in violation for violation in result.violations)


@pytest.mark.parametrize("faults", [[], [Fault("kill", "worker:0", 3)]])
def test_wait_without_an_unread_partition_is_a_violation(monkeypatch, faults):
    simulation = create_simulation(faults, {"data.scope": "global"})
    simulation.run_until_version(10)
    send_assignment = ReaderTracker._send_assignment

    def send_wait(tracker, members, substitutions, *_):
        send_assignment(tracker, members, substitutions, True, None, False)

    monkeypatch.setattr(ReaderTracker, "_send_assignment", send_wait)
    simulation.scheduler.call_later(0.8, monkeypatch.undo)
    assert_unexplained_miss(simulation)


def test_worker_that_delays_the_end_of_a_wait_is_a_violation(monkeypatch):
    """The leader's pause of 408 ms does not account for a worker's further 600 ms."""
    must_wait, end_times = WorkerControl.must_wait_for_readers, {}

    def extend_wait(control, step):
        now, is_waiting = simulation.scheduler.now, must_wait(control, step)
        if is_waiting:
            end_times[control] = now + 0.6
        return is_waiting or now < end_times.get(control, 0)

    for simulation in iterate_timings(1209546):
        simulation.run_until_version(40)
        with monkeypatch.context() as patch:
            # A leader would time the whole delay as a wait for the rejoining worker.
            patch.setattr(ReaderTracker, "reclaim_partition", lambda *_: False)
            patch.setattr(WorkerControl, "must_wait_for_readers", extend_wait)
            result = simulation.run()
        assert result.outcome.exit_code == ExitCode.FINISHED
        waits_ms = [item["duration_ms"] for item in result.get_records("readers_awaited")]
        if end_times and max(waits_ms, default=0) > 300 + 408:  # The deadline and the pause.
            break
        assert end_times or not result.violations
    assert any("promise 3" in violation for violation in result.violations)


def test_wait_counts_until_a_new_leader_decides_on_it():
    faults = [Fault("kill", "worker:0", 3, 0.2), Fault("kill", "coordinator", 2.1, 0.1)]
    result = run_to_end(create_simulation(faults))
    assert max(item["inherited_ms"] for item in result.get_records("readers_awaited")) > 2000


def test_prefetching_in_an_interrupted_step_leaves_no_partition_unread_after_the_rollback():
    script_times = {("host-0", 40): 5.0}

    def get_script_time(host, local_index, step):
        return script_times.pop((host, step), 0.03)

    settings = {"data.scope": "global", "checkpoint.rewind": False, "checkpoint.interval_s": 60}
    workload = WorkloadOptions(get_script_time=get_script_time)
    simulation = create_simulation([], settings, workload=workload, hosts_per_site=3)
    assert simulation.scheduler.run_until(lambda: not script_times, 10)
    worker = simulation.cluster.select_slots("worker:0")[0].process.node
    simulation.faults.inject_fault(Fault("kill", "worker:2", 5.2))
    simulation.faults.inject_fault(Fault("kill", "server:0"))
    control = worker.control
    assert simulation.scheduler.run_until(
        lambda: control.reader_orders.generation == control.script_generation == 2, 4
    )
    assert worker.is_step_interrupted() and control.reader_orders.substitutions == {2: 0}
    for step in range(41, 44):  # As the Trainer does within step 40.
        worker.get_partition(step)
    steps = run_to_end(simulation).get_records("worker_step", generation=2, partition=2)
    gaps = [second["step"] - first["step"] for first, second in itertools.pairwise(steps)]
    assert max(gaps) <= 3


def test_hop_of_a_later_placement_reports_no_earlier_step_of_a_lost_worker_as_skipped():
    faults = [
        Fault("drain", "server:0", delay_s=0.5),
        Fault("kill", "worker:2", 0.3, 0.02, "placement_changed"),
    ]
    settings = {"data.scope": "global", "cluster.server_count": 3, "transport.host_relay": False}
    result = run_to_end(create_simulation(faults, settings, hosts_per_site=3))
    change, events = (
        result.get_records("placement_changed")[0],
        result.get_records("worker_dropped"),
    )
    pushes = result.get_records("worker_step", generation=1, partition=2)
    whole_step = max(item["step"] for item in pushes if item["time"] < change["time"]) - 1
    assert whole_step > 5 and change["first_step"] in {item["stop_step"] for item in events}
    assert min(item["first_step"] for item in events) >= whole_step
