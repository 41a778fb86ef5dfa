"""All workers get the same mean of all workers' values, whenever a process fails."""

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault
from tests.simulation.validation import ValidatedSimulation

SCORES = {5: 10, 6: 20, 12: 30}
SETTINGS = {"job.step_count": 15}


def check_means(simulation):
    result = simulation.run()
    assert result.violations == []
    assert simulation.means == {step: dict.fromkeys(range(3), SCORES[step]) for step in SCORES}
    logged = {(item["step"], item["values"]["score"]) for item in result.get_records("metrics")}
    assert logged == (set() if simulation.uses_sums else {*SCORES.items()})
    assert result.get_records("model_notice") == []


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("target", ["coordinator", "server:1"])
@pytest.mark.parametrize("uses_sums", [False, True])
def test_process_is_killed_between_the_offers(monkeypatch, target, seed, uses_sums):
    rules = [FaultRule(drop=0.1)]
    simulation = ValidatedSimulation(monkeypatch, SCORES, SETTINGS, rules=rules, seed=seed)
    simulation.uses_sums = uses_sums

    def kill_process(step, index):
        if (step, index) == (5, seed) and not simulation.faults.injected_faults:
            simulation.scheduler.call_later(
                0, simulation.faults.inject_fault, Fault("kill", target)
            )

    simulation.on_offer = kill_process
    check_means(simulation)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("uses_sums", [False, True])
def test_coordinator_is_killed_after_answering_only_some_workers(monkeypatch, seed, uses_sums):
    simulation = ValidatedSimulation(monkeypatch, SCORES, SETTINGS, seed=seed)
    simulation.uses_sums = uses_sums
    faults = simulation.faults

    def disconnect_worker(step, index):
        if (step, index) == (5, 2):
            faults.inject_fault(Fault("outbound_partition", "coordinator", 0.1, peer="worker:1"))

    def kill_coordinator(step, index):
        if (step, index) == (5, 0):
            assert 1 not in simulation.means[5]
            faults.inject_fault(Fault("kill", "coordinator"))

    simulation.on_offer, simulation.on_result = disconnect_worker, kill_coordinator
    check_means(simulation)


def test_worker_that_is_lost_during_its_validation_is_named(monkeypatch):
    simulation = ValidatedSimulation(monkeypatch, {5: 10}, SETTINGS)

    def kill_worker(step, index):
        if index == 0:
            simulation.faults.inject_fault(Fault("kill", "worker:2", duration_s=3))

    simulation.on_offer = kill_worker
    result = simulation.run()
    assert [item["values"] for item in result.get_records("metrics")] == [{"score": 9.5}]
    (notice,) = result.get_records("model_notice")
    assert "step 5 has no values of worker:2" in notice["message"]
