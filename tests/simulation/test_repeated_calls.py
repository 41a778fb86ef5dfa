"""A successor gets the results of the calls that the survivors have passed."""

import pytest

from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.coordinator import retained_calls
from ltps.simulation import Fault
from ltps.worker.node import WorkerNode
from tests.simulation.validation import ValidatedSimulation

SCORES = {step: 10 * step for step in range(1, 15)}
SETTINGS = {"job.step_count": 15, "sync.staleness_bound": 0, "checkpoint.interval_s": 1000}


def create_simulation(monkeypatch):
    """Worker 2 is lost after the call of step 10, and its latest record is of step 8."""
    submit_record = WorkerNode.submit_record
    monkeypatch.setattr(
        WorkerNode, "submit_record", lambda node, item: item.step % 8 or submit_record(node, item)
    )
    simulation = ValidatedSimulation(monkeypatch, dict(SCORES), SETTINGS, BEFORE_FIRST_STEP)

    def kill_worker(step, index):
        if (step, index) == (10, 2) and not simulation.faults.injected_faults:
            fault = Fault("kill", "worker:2", 0.3)
            simulation.scheduler.call_later(0, simulation.faults.inject_fault, fault)

    simulation.on_result = kill_worker
    return simulation


def run_to_end(simulation):
    """Return the generations after the first."""
    result = simulation.run()
    assert result.violations == [] and result.get_records("model_notice") == []
    scores = simulation.scores
    assert all(simulation.means[step] == dict.fromkeys(range(3), scores[step]) for step in scores)
    return result.get_records("generation_started")[1:]


@pytest.mark.parametrize("uses_sums", [False, True])
def test_successor_repeats_the_calls_alone(monkeypatch, uses_sums):
    simulation = create_simulation(monkeypatch)
    simulation.uses_sums = uses_sums
    [started] = run_to_end(simulation)
    assert started["is_rewind"] and started["first_step"] == 8
    assert [len(simulation.wait_times[step]) for step in range(7, 12)] == [3, 4, 4, 4, 3]


def test_job_rolls_back_if_the_results_do_not_fit(monkeypatch):
    monkeypatch.setattr(retained_calls, "_MAX_RETAINED_BYTES", 300)
    started = run_to_end(create_simulation(monkeypatch))[0]
    assert started["first_step"] == 0 and "repeat a call" in started["rollback_cause"]


@pytest.mark.parametrize("is_leader_lost", [False, True])
def test_job_rolls_back_if_a_repeated_call_has_no_result(monkeypatch, is_leader_lost):
    simulation = create_simulation(monkeypatch)

    def disturb_successor(step, index):
        if (step, index) == (8, 2) and len(simulation.faults.injected_faults) == 1:
            if is_leader_lost:
                simulation.faults.inject_fault(Fault("kill", "coordinator"))
            else:
                simulation.scores.pop(9, None)

    simulation.on_offer = disturb_successor
    rewind, rollback, *_ = run_to_end(simulation)
    assert rewind["is_rewind"] and not rollback.get("is_rewind")
    assert ("are lost" if is_leader_lost else "did not repeat") in rollback["reason"]
