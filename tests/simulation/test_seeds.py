import os
import subprocess
import sys
from typing import get_args

import pytest

from ltps.config.schema import SyncSection, TransportSection
from ltps.simulation import Simulation, generate_scenario
from ltps.simulation.handover_generator import generate_handover_scenario
from ltps.simulation.restart_generator import generate_restart_scenario
from ltps.simulation.scenario import FaultKind, has_correlated_loss, is_congested

SEEDS = range(200)
in_drawn_encodings = pytest.mark.parametrize("simulated_encoding", ["fp32"], indirect=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_seed_keeps_the_promises(seed):
    result = Simulation(generate_scenario(seed), keeps_records=False).run()
    assert not result.violations, f"python -m ltps.simulation {seed} --trace"


def test_relay_serves_an_evicted_worker_that_a_later_generation_admits_again():
    assert not Simulation(generate_scenario(1203285, True), keeps_records=False).run().violations


def test_relayed_worker_rejoins_while_the_last_step_of_a_routing_is_closed_at_one_aggregator():
    assert not Simulation(generate_scenario(77007263, True), keeps_records=False).run().violations


@pytest.mark.parametrize(("seed", "has_relays"), [(1209546, False), (1210771, True)])
def test_wait_for_readers_counts_until_a_paused_leader_has_told_the_workers(seed, has_relays):
    scenario = generate_restart_scenario(seed, has_relays)
    assert not Simulation(scenario, keeps_records=False).run().violations


def test_workers_rejoin_after_a_relayed_worker_was_lost_at_the_final_version():
    scenario = generate_restart_scenario(1311610, True)
    assert not Simulation(scenario, keeps_records=False).run().violations


@in_drawn_encodings
def test_seeds_cover_every_fault_kind_and_vary_every_data_plane_setting():
    scenarios = [generate_scenario(seed) for seed in SEEDS]
    scenarios.append(generate_handover_scenario(0, has_relays=True))  # Run by test_relays.py.
    assert {fault.kind for item in scenarios for fault in item.faults} == set(get_args(FaultKind))
    for section, model in ("sync", SyncSection), ("transport", TransportSection):
        for key in model.model_fields:
            assert len({getattr(getattr(item.config, section), key) for item in scenarios}) > 1, key


@in_drawn_encodings
def test_seeds_cover_congested_links_correlated_loss_and_lagging_workers():
    scenarios = [generate_scenario(seed) for seed in SEEDS]
    for has_condition in is_congested, has_correlated_loss:
        assert sum(any(map(has_condition, item.rules)) for item in scenarios) >= 20
    assert sum(bool(item.workload.lag_factors) for item in scenarios) >= 20


@in_drawn_encodings
def test_trace_is_identical_in_separate_processes():
    seed = max(SEEDS[:20], key=lambda seed: len(generate_scenario(seed).faults))

    def read_trace(hash_seed):
        output = subprocess.check_output(
            [sys.executable, "-m", "ltps.simulation", str(seed), "--seed-count", "3", "--trace"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            text=True,
        )
        return [line for line in output.splitlines() if "cpu_ms=" not in line]

    trace = read_trace("1")
    assert trace[-1] == "0 of 3 seeds failed"
    assert any("start of Fault" in line for line in trace)
    assert trace == read_trace("2")


def test_wait_for_readers_counts_although_the_leader_dates_it_by_old_heartbeats():
    assert not Simulation(generate_restart_scenario(1601190, True), False).run().violations
