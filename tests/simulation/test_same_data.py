"""Each batch is trained once and with equal weight; the oracle finds planted violations."""

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.scenario import create_site_links
from ltps.simulation.workload import CountingWorkload
from ltps.worker.control import WorkerControl
from ltps.worker.node import WorkerNode

SITE_OUTAGE = Scenario(
    config=create_config({"data.scope": "site", "job.step_count": 60}),
    faults=[Fault("kill", "worker:2", duration_s=8, delay_s=0.3)],
)
SCENARIOS = {
    "site_outage": SITE_OUTAGE,
    "uneven_data": Scenario(workload=WorkloadOptions(stop_steps=(10, 10, 30))),
    "lagging_worker_and_kill": Scenario(
        config=create_config(
            {"cluster.worker_count": 9, "cluster.sites": ["a"], "sync.loss_limit": 0.35}
        ),
        workload=WorkloadOptions(lag_factors={4: 6}),
        faults=[Fault("kill", "worker:1", duration_s=2, delay_s=0.3)],
    ),
    "congested_links": Scenario(rules=create_site_links(["a", "b", "c"], 2, 9)),
    "correlated_loss": Scenario(rules=[FaultRule(drop=0.1, burst_length=20)]),
}


def assert_violation(scenario, text):
    violations = run_scenario(scenario).oracle_violations
    assert any(text in violation for violation in violations), violations


@pytest.mark.parametrize("name", SCENARIOS)
def test_job_trains_on_the_same_data(name):
    result = run_scenario(SCENARIOS[name])
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED
    assert result.counts["trained_batches"] >= 50


@pytest.mark.parametrize("scope", ["global", "worker"])
@pytest.mark.parametrize("lifetime_s", [0.01, 0.1, 0.2])
def test_training_waits_for_a_restarted_worker_that_dies_before_its_first_push(scope, lifetime_s):
    settings = {"cluster.worker_count": 2, "cluster.sites": ["a"], "job.step_count": 50}
    scenario = Scenario(
        config=create_config(settings | {"data.scope": scope, "cluster.failure_timeout_s": 2}),
        workload=WorkloadOptions(compute_s=0.1),
        has_launchers=False,  # A launcher would report the exit at once.
        faults=[
            Fault("kill", "worker:0", duration_s=0.03, delay_s=0.5),
            Fault(
                "kill", "worker:0", duration_s=4, delay_s=lifetime_s, trigger_event="node_joined"
            ),
        ],
    )
    result = run_scenario(scenario)
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED


def test_partition_with_two_readers_is_found(monkeypatch):
    monkeypatch.setattr(WorkerNode, "get_partition", lambda self, step: 0)
    assert_violation(Scenario(), "was trained by worker")


def test_overweighted_batch_is_found(monkeypatch):
    compute_gradient = CountingWorkload.compute_gradient

    def compute_doubled_gradient(*arguments):
        gradient = compute_gradient(*arguments)
        gradient.dense_values[-1] *= 2
        return gradient

    monkeypatch.setattr(CountingWorkload, "compute_gradient", compute_doubled_gradient)
    assert_violation(Scenario(), "has weight 2")


def test_training_without_a_site_is_found(monkeypatch):
    monkeypatch.setattr(WorkerControl, "must_wait_for_readers", lambda *_: False)
    assert_violation(SITE_OUTAGE, "partitions [2] had no reader")


@pytest.mark.parametrize("stop_step", [0, 3])
def test_finished_worker_that_restarts_before_a_rollback_was_not_missed(stop_step):
    scenario = Scenario(
        workload=WorkloadOptions(stop_steps=(40, 40, stop_step)),
        faults=[
            Fault("kill", "worker:2", 0.01, delay_s=1.5),
            Fault("pause", "server:0", 2, trigger_event="readers_changed"),
        ],
    )
    result = run_scenario(scenario)
    events = [item for item in result.get_records("readers_changed") if item["generation"] == 1]
    assert events[-1]["absent"] == {"c": [2]}
    assert not result.violations
