import math

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.exchange.hop.step_timer import StepTimer
from ltps.simulation import Fault, Scenario, Simulation, WorkloadOptions, create_config
from ltps.simulation.generator import generate_scenario
from ltps.simulation.handover_generator import generate_handover_scenario

SETTINGS = {"transport.host_relay": True, "cluster.sites": ["a"], "job.step_count": 20}


def run_to_end(simulation):
    result = simulation.run()
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED
    return result


def list_absent_workers(result):
    records = [item for item in result.get_records("step_closed") if item["hop"] == "relay"]
    sites = [site for record in records for site in record["sites"]]
    return [name for site in sites for name in site.get("absent_senders", ())]


def test_relay_logs_a_late_message_that_it_accepts_after_the_last_step():
    run_to_end(Simulation(generate_scenario(188, has_relays=True)))


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("generate", [generate_scenario, generate_handover_scenario])
def test_seed_with_relays_keeps_the_promises(generate, seed):
    assert not Simulation(generate(seed, has_relays=True), keeps_records=False).run().violations


def test_rows_of_a_late_shard_stay_within_a_staleness_bound_of_one():
    run_to_end(Simulation(generate_handover_scenario(169, has_relays=True)))


def test_workers_restart_with_their_relay():
    faults = [Fault("kill", "relay", delay_s=0.5)]
    result = run_to_end(Simulation(Scenario(config=create_config(SETTINGS), faults=faults)))
    assert len({record["incarnation"] for record in result.get_records("worker_step")}) == 6


@pytest.mark.parametrize("kill_delay_s", [0.6, math.inf])
def test_shards_stop_waiting_for_an_absent_worker_that_is_lost(kill_delay_s):
    faults = [Fault("pause", "worker:1", 3, 0.5), Fault("kill", "worker:1", delay_s=kill_delay_s)]
    result = run_to_end(Simulation(Scenario(config=create_config(SETTINGS), faults=faults)))
    assert "worker:1" in list_absent_workers(result)


def test_shards_stop_waiting_for_an_absent_worker_whose_data_has_ended():
    workload = WorkloadOptions(stop_steps=(20, 1, 20), lag_factors={1: 20}, breaks_loop=True)
    config = create_config(SETTINGS | {"cluster.failure_timeout_s": 0.5})
    simulation = Simulation(Scenario(config=config, workload=workload))
    [slot] = simulation.cluster.select_slots("worker:1")
    simulation.scheduler.run_until(lambda: slot.process is not None, 5)
    process, finish = slot.process, slot.process.node.finish
    process.node.finish = lambda *arguments: process.call_later(2, lambda _: finish(*arguments))
    assert "worker:1" in list_absent_workers(run_to_end(simulation))


def test_no_step_exceeds_the_loss_limit_before_an_exited_worker_is_removed():
    config = create_config(SETTINGS | {"data.scope": "worker"})
    faults, workload = [Fault("kill", "worker:1", 2)], WorkloadOptions(compute_s=0.01)
    scenario = Scenario(config=config, workload=workload, faults=faults, has_launchers=False)
    assert run_to_end(Simulation(scenario)).get_records("readers_changed")[0]["step"] <= 2


def test_relay_whose_workers_are_all_paused_delivers_every_batch():
    settings = SETTINGS | {
        "cluster.worker_count": 4,
        "sync.loss_limit": 1,
        "sync.staleness_bound": 1,
    }
    faults = [Fault("pause", "worker:0,worker:1", 0.8, 0.5)]
    scenario = Scenario(config=create_config(settings), faults=faults, hosts_per_site=2)
    result = run_to_end(Simulation(scenario))
    assert result.counts["trained_batches"] == 4 * scenario.config.job.step_count
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


@pytest.mark.parametrize(("loss_limit", "is_omitted"), [(0.2, True), (0.15, False)])
def test_absent_worker_counts_by_its_share_of_a_small_message(loss_limit, is_omitted):
    settings = {"cluster.worker_count": 6, "sync.loss_limit": loss_limit, "transport.mtu": 9000}
    faults = [Fault("pause", "worker:2", 0.8, 0.5)]
    result = run_to_end(
        Simulation(Scenario(config=create_config(SETTINGS | settings), faults=faults))
    )
    steps = result.get_records("step_closed", hop="aggregator")
    assert any(site["absent_senders"] for item in steps for site in item["sites"]) == is_omitted


def test_fenced_relay_exits_although_a_restarted_worker_brings_a_new_generation():
    faults = [
        Fault("pause", "worker:0,worker:1,worker:2", 3, delay_s=0.2),
        Fault("kill", "server:1", 0.1, delay_s=1.6),
        Fault("kill", "worker:0", 0.1, delay_s=0.4),
    ]
    run_to_end(Simulation(Scenario(config=create_config(SETTINGS), faults=faults)))


def test_relay_keeps_workers_that_a_new_generation_admits_one_after_another():
    faults = [
        Fault("partition", "site:c", 3, delay_s=0.2),
        Fault("kill", "coordinator,server:0", 0.1),  # The new leader has evicted nobody.
    ]
    settings = {
        "cluster.sites": ["a", "b", "c"],
        "cluster.worker_count": 6,
        "cluster.shard_count": 2,
        "data.scope": "worker",
    }
    run_to_end(Simulation(Scenario(config=create_config(SETTINGS | settings), faults=faults)))


def test_fenced_relay_exits_although_it_waits_for_a_restarted_worker():
    faults = [
        Fault("pause", "worker:0,worker:1,worker:2", 3, delay_s=0.2),
        Fault("kill", "worker:0", 0.1, delay_s=2),
    ]
    config = create_config(SETTINGS | {"sync.staleness_bound": 0})
    run_to_end(Simulation(Scenario(config=config, faults=faults)))


@pytest.mark.parametrize("index", [0, 1])
def test_fenced_relay_exits_although_a_restarted_worker_has_finished_without_a_step(index):
    """The relay learns only of the first of the two evictions."""
    faults = [
        Fault("pause", "worker:0,worker:1", 3, delay_s=0.2),
        Fault("kill", f"worker:{index}", 0.1, delay_s=2),
    ]
    settings = {"cluster.worker_count": 4, "cluster.server_count": 2, "job.step_count": None}
    config = create_config(SETTINGS | settings | {"sync.loss_limit": 0.6})
    workload = WorkloadOptions(compute_s=0.1, stop_steps=(0, 0, 70, 70), reads_final_rows=True)
    result = run_to_end(Simulation(Scenario(0, config, workload, faults=faults, hosts_per_site=2)))
    assert result.counts["final_rows"] == 4 * workload.embedding_row_count


def test_moved_hop_starts_its_timer_at_its_first_version():
    """Its first message can follow a relay's whole timeout, to which it must add none."""
    timer = StepTimer(create_config(), has_moved=True)
    timer.record_first_version(1.0)
    timer.record_message(1.0 + timer.timeout_s)
    assert timer.expiry_time == 1.0 + timer.timeout_s
