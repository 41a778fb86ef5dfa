"""Fault sequences with rewinds enabled, whose other tests set `checkpoint.rewind = false`."""

import math

import pytest

from ltps.simulation import Fault, Scenario, Simulation, create_config
from tests.recovery.test_simulated_timing import simulate_job
from tests.simulation.support import INTERRUPTED_STEP, create_step_kill, trigger_step_kill
from tests.simulation.test_excuse_limits import assert_longer_miss_is_unexplained
from tests.simulation.test_lost_worker_causes import run_job
from tests.simulation.test_reader_waits import create_simulation, run_to_end


def list_retained_steps(result, partition):
    """Return the steps whose batches of `partition` no later generation has undone."""
    steps, stop_step = [], math.inf
    for started in reversed(result.get_records("generation_started")):
        generation = started["generation"]
        pushes = result.get_records("worker_step", generation=generation, partition=partition)
        steps += [item["step"] for item in pushes if item["step"] < stop_step]
        stop_step = min(stop_step, started["first_step"])
    return sorted(steps)


def test_checkpoints_avoid_an_unwritable_store_across_a_rewind():
    faults = [
        Fault("full_disk", "server:1", 4, trigger_event="checkpoint_saved"),
        Fault("kill", "server:0", 0.1, delay_s=1.5),
    ]
    config = create_config({"job.step_count": 120})
    result = run_to_end(Simulation(Scenario(config=config, faults=faults)))
    [store_id] = {item["store_id"] for item in result.get_records("store_failed")}
    _, started = result.get_records("generation_started")
    _, *saved = result.get_records("checkpoint_saved")
    before = [item for item in saved if item["time"] < started["time"]]
    assert started["is_rewind"] and started["first_step"] >= before[-1]["step"]
    for record in saved[: len(before) + 1]:
        assert all(len(ids) == 2 and store_id not in ids for ids in record["replicas"].values())
    assert store_id in saved[-1]["replicas"]["shard-1"]


def test_returning_voter_forms_the_majority_for_a_rewind():
    faults = [Fault("kill", "server:2", 8, delay_s=1), Fault("kill", "server:1", math.inf, 6)]
    result = simulate_job({"job.step_count": 100}, 0.1, drop=0.02, faults=faults)
    _, first, second = result.get_records("generation_started")
    assert first["is_rewind"] and set(first["shard_servers"]) == {0, 1}
    assert second["is_rewind"] and 1 not in second["shard_servers"]
    returned = result.get_records("process_started", node="server:2")[-1]
    assert first["time"] < returned["time"] < second["time"]
    assert all(list_retained_steps(result, index) == list(range(100)) for index in range(3))


@pytest.mark.parametrize("is_partial", [True, False])
@pytest.mark.parametrize("scope", ["worker", "site"])
@pytest.mark.parametrize("target", ["coordinator", "server:1"])
def test_failures_during_a_wait_skip_only_the_batch_in_progress(scope, target, is_partial):
    faults = [create_step_kill("worker:2", 3), *[Fault("kill", target, 0.05, 0.7)] * 3]
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2, "data.scope": scope}
    simulation = create_simulation(faults, settings | {"sync.staleness_bound": 4})
    result = run_to_end(trigger_step_kill(simulation, is_partial))
    skipped_step = None if is_partial else INTERRUPTED_STEP + 1
    assert list_retained_steps(result, 2) == [step for step in range(60) if step != skipped_step]
    assert list_retained_steps(result, 0) == list_retained_steps(result, 1) == list(range(60))
    recoveries = result.get_records("generation_started")[1:]
    assert is_partial or all(item["is_rewind"] for item in recoveries)


@pytest.mark.parametrize("first_index", [0, 1])
@pytest.mark.parametrize("offset_s", [-0.2, 0.2])
def test_staggered_losses_of_the_workers_of_a_relay_skip_no_step(first_index, offset_s):
    settings = {"transport.host_relay": True, "cluster.worker_count": 6, "job.step_count": 12}
    settings |= {"cluster.server_count": 2, "sync.staleness_bound": 0}
    faults = [
        Fault("kill", f"worker:{first_index}", 0.6, delay_s=0.1),
        Fault("kill", f"worker:{1 - first_index}", 0.4 + offset_s, delay_s=0.2),
        Fault("kill", "worker:2", 0.3, delay_s=0.1),
    ]
    result = run_to_end(create_simulation(faults, settings, hosts_per_site=2))
    assert result.get_records("generation_started")[-1]["is_rewind"]
    assert all(list_retained_steps(result, index) == list(range(12)) for index in range(6))


def test_wait_for_readers_counts_if_a_recovery_ends_it():
    """With some of the delays, shard 0 closes the returning worker's step and shard 1 is lost."""
    settings, race_count = {"cluster.worker_count": 1, "cluster.shard_count": 2}, 0
    for delay_ms in range(0, 60, 6):
        server_loss = Fault("kill", "server:1", 0.02, delay_ms / 1000, "node_joined")
        result = run_job([Fault("kill", "worker", 2, 0.2), server_loss], settings)
        closed = result.get_records("step_closed", hop="shard", generation=1)
        shards = [item["shard"] for item in closed if (item["interval_ms"] or 0) > 2000]
        if shards:
            race_count += shards == [0]
            assert_longer_miss_is_unexplained(result, 3000)
    assert race_count


@pytest.mark.parametrize("step", range(16, 24))
def test_lost_server_undoes_at_most_one_standby_interval(step):
    settings = {"job.step_count": 30, "checkpoint.interval_s": 1000, "sync.staleness_bound": 0}
    simulation = Simulation(Scenario(config=create_config(settings)))
    simulation.run_until_version(step)
    simulation.faults.inject_fault(Fault("kill", "server:1", 0.3))
    _, started = run_to_end(simulation).get_records("generation_started")
    assert started["is_rewind"] and started["first_step"] >= step - 8
