"""Correlated loss and repeated rollbacks, on the simulated clock."""

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.runner import SimulationResult
from ltps.simulation.workload import WorkloadOptions


def simulate_job(settings: dict, compute_s: float, **options) -> SimulationResult:
    config = create_config(
        {"cluster.failure_timeout_s": 3, "sync.step_deadline_ms": None} | settings
    )
    workload = WorkloadOptions(compute_s=compute_s, counter_rows_per_step=1)
    return run_scenario(Scenario(config=config, workload=workload, **options))


@pytest.mark.parametrize(("burst_length", "compute_s"), [(20, 0.5), (20, 10), (40, 1)])
def test_runs_of_lost_datagrams_evict_nobody(burst_length, compute_s):
    settings = {
        "cluster.worker_count": 6,
        "job.step_count": int(60 / compute_s),
        "checkpoint.interval_s": 10,
    }
    result = simulate_job(
        settings, compute_s, rules=[FaultRule(drop=0.1, burst_length=burst_length)]
    )
    assert result.get_records("node_lost") == []
    assert len(result.get_records("generation_started")) == 1
    assert result.outcome.exit_code == ExitCode.FINISHED


def test_job_that_rolls_back_every_eight_seconds_saves_more_often_and_finishes():
    settings = {"job.step_count": 100, "checkpoint.interval_s": 60, "cluster.stall_timeout_s": 30}
    settings["checkpoint.rewind"] = False
    result = simulate_job(settings, 0.25, faults=[Fault("kill", "server:1", delay_s=8)] * 12)
    first_steps = [record["first_step"] for record in result.get_records("generation_started")]
    assert first_steps[:3] == [0, 0, 0]
    assert first_steps[3] >= 20
    assert len(first_steps) <= 7
    assert result.violations == []


def test_recomputed_steps_do_not_postpone_the_stall_timeout():
    """Each checkpoint is interrupted, although every generation computes some steps."""
    settings = {"job.step_count": 100, "checkpoint.interval_s": 2, "cluster.stall_timeout_s": 15}
    settings["checkpoint.rewind"] = False
    fault = Fault("kill", "server:1", delay_s=0.3, trigger_event="checkpoint_started")
    result = simulate_job(settings, 0.25, faults=[fault] * 100)
    assert result.outcome.exit_code == ExitCode.STALLED
    assert "rolled back to step 0" in result.outcome.reason
    assert "lost server:1" in result.outcome.reason
    losses = result.get_records("node_lost", name="server:1")
    text = f"server:1 was lost {len(losses)} times, most recently: {losses[-1]['reason']}"
    assert text in result.outcome.reason
    assert result.duration_s < 22
