"""The simulator's value oracles and `ltps verify`, on the bucket exchange."""

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, Simulation, create_config, generate_scenario
from ltps.simulation.restart_generator import generate_restart_scenario
from ltps.simulation.workload import WorkloadOptions


def run_without_records(scenario):
    return Simulation(scenario, keeps_records=False).run()


@pytest.mark.parametrize("has_relays", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_seed_keeps_the_promises(seed, has_relays):
    assert not run_without_records(generate_scenario(seed, has_relays)).violations


@pytest.mark.parametrize("has_relays", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_restart_seed_keeps_the_promises(seed, has_relays):
    assert not run_without_records(generate_restart_scenario(seed, has_relays)).violations


def list_closed_steps(result, hop):
    return [item for item in result.get_records("step_closed") if item["hop"] == hop]


def test_rows_that_miss_a_bucket_are_applied_once_in_a_later_step():
    settings = {"job.step_count": 60, "sync.loss_limit": 0.6, "sync.step_deadline_ms": 100}
    settings |= {"transport.mtu": 576, "transport.encoding": "fp32", "checkpoint.interval_s": 60}
    outages = FaultRule(drop=0.25, burst_length=12)
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=32, compute_s=0.07)
    result = Simulation(Scenario(1, create_config(settings), workload, [outages])).run()

    assert not result.violations
    groups = [group for item in list_closed_steps(result, "shard") for group in item["messages"]]
    assert any(0 < item["accepted_chunk_count"] < item["sent_chunk_count"] for item in groups)
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


@pytest.mark.parametrize("needs_complete_steps", [False, True])
def test_only_a_model_without_momentum_closes_steps_without_a_slow_worker(needs_complete_steps):
    settings = {"cluster.worker_count": 16, "cluster.sites": ["a"], "transport.encoding": "fp32"}
    workload = WorkloadOptions(lag_factors={3: 1.5}, needs_complete_steps=needs_complete_steps)
    result = Simulation(Scenario(1, create_config(settings), workload)).run()

    assert not result.violations
    sites = [site for item in list_closed_steps(result, "aggregator") for site in item["sites"]]
    absent_names = {name for site in sites for name in site["absent_senders"]}
    assert ("worker:3" in absent_names) != needs_complete_steps
    assert bool(result.counts["estimates"]) != needs_complete_steps
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


@pytest.mark.parametrize("staleness_bound", [0, 1])
def test_shared_rows_close_if_they_overtake_the_previous_private_rows(staleness_bound):
    settings = {"cluster.worker_count": 4, "cluster.sites": ["a"], "sync.step_deadline_ms": None}
    config = create_config(settings | {"sync.staleness_bound": staleness_bound})
    workload = WorkloadOptions(compute_s=0.01, weight_gradient_fraction=0.3)
    result = Simulation(Scenario(0, config, workload, [FaultRule(drop=0.1, delay_ms=5)])).run()

    assert not result.violations
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
