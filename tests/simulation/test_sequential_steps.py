"""No worker misses an iteration that changes its state; the oracle checks each step for that."""

import pytest

from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.simulation import Fault, WorkloadOptions
from ltps.simulation.__main__ import run_seed
from ltps.simulation.training_script import TrainingScript
from tests.simulation.test_reader_waits import create_simulation, run_to_end

SETTINGS = {"cluster.worker_count": 8, "data.scope": "global"}


def run_job(faults, sequential_step, **options):
    workload = WorkloadOptions(compute_s=0.03, sequential_step=sequential_step)
    return run_to_end(create_simulation(faults, SETTINGS, workload=workload, **options))


def list_first_steps(result):
    return [record["first_step"] for record in result.get_records("generation_started")]


@pytest.mark.parametrize("target", ["worker:1", "worker:1,coordinator", "worker,coordinator"])
def test_lost_worker_causes_one_rollback_to_a_step_that_it_had_reached(target):
    result = run_job([Fault("kill", target, duration_s=2, delay_s=1.2)], BEFORE_FIRST_STEP)
    _, restored_step = list_first_steps(result)
    last_step = max(
        record["step"]
        for record in result.get_records("worker_step")
        if (record["node"], record["generation"]) == ("worker:1", 1)
    )
    assert 0 < restored_step <= last_step + 1


@pytest.mark.parametrize(("sequential_step", "generation_count"), [(10, 2), (50, 1)])
def test_first_change_of_state_rolls_back_only_if_a_worker_missed_it(
    sequential_step, generation_count
):
    result = run_job([Fault("kill", "worker:1", duration_s=0.6, delay_s=0.1)], sequential_step)
    first_steps = list_first_steps(result)
    assert len(first_steps) == generation_count and first_steps[-1] <= sequential_step + 1


def test_slow_script_learns_of_a_rollback_although_a_faster_one_has_exited(monkeypatch):
    """Worker 2 computes step 5 until worker 0 has left generation 2, as for a restart."""
    handle_start, generations = TrainingScript._handle_start, []

    def record_start(script, start):
        if start and start.is_restore and script._identity.index == 2:
            generations.append(start.generation)
        handle_start(script, start)

    def get_script_time(host_id, local_index, step):
        return 1.0 if (local_index, step, generations) == (2, 5, [1]) else 0.03

    monkeypatch.setattr(TrainingScript, "_handle_start", record_start)
    faults = [
        Fault("kill", "worker:1", duration_s=0.1, delay_s=0.3),
        Fault("kill", "worker:0", duration_s=2, trigger_event="generation_started"),
    ]
    workload = WorkloadOptions(get_script_time=get_script_time, sequential_step=BEFORE_FIRST_STEP)
    run_to_end(create_simulation(faults, {"checkpoint.rewind": False}, workload=workload))
    assert generations == [1, 2, 3]


@pytest.mark.parametrize("seed", range(24))
def test_seed_keeps_the_promises_of_a_sequential_job(seed):
    options = {"has_relays": seed % 4 > 1, "has_restarts": seed < 16}
    assert not run_seed(seed, is_sequential=True, **options)[0]
