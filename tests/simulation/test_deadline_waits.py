"""The waits that 0.4.0 added delay only their own step, and only for as long as their cause."""

import math

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from tests.simulation.test_miss_causes import NO_CHECKPOINTS, SETTINGS, delay_pushes, run_job

DEADLINE_MS = 300


def get_intervals_ms(result):
    closed_steps = result.get_records("step_closed")
    return [item["interval_ms"] or 0 for item in closed_steps if item["hop"] == "shard"]


def list_late_steps(result):
    return [step for step, ms in enumerate(get_intervals_ms(result)) if ms > DEADLINE_MS]


@pytest.mark.parametrize("has_relay", [False, True])
def test_straggler_within_its_budget_causes_no_miss_at_10_percent_loss(monkeypatch, has_relay):
    delay_pushes(monkeypatch, [(0, 15)], 1.0)
    settings = {"job.step_count": 40, "sync.staleness_bound": 10}
    config = create_config(
        SETTINGS | NO_CHECKPOINTS | settings | {"transport.host_relay": has_relay}
    )
    workload = WorkloadOptions(compute_s=0.1, lag_factors={0: 0.2})
    rules = [FaultRule(drop=0.1, duplicate=0.1, reorder=0.1)]
    result = run_scenario(Scenario(0, config, workload, rules))
    assert not result.violations
    assert result.verification.promises[2].status == "passed"
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


def test_only_the_step_of_a_checkpoint_waits_for_a_straggler(monkeypatch):
    delay_pushes(monkeypatch, [(0, 15)], 2.0)
    settings = {"job.step_count": 40, "sync.staleness_bound": 16, "checkpoint.interval_s": 0.5}
    result = run_job(settings, lag_factors={0: 0.2})
    [step] = list_late_steps(result)
    assert step + 1 in [item["step"] for item in result.get_records("checkpoint_saved")]
    backlog_ms = 12 * (step - 14)
    assert sum(get_intervals_ms(result)[15 : step + 1]) < 2000 + backlog_ms


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize("staleness_bound", [1, 4])
def test_paused_worker_is_omitted_up_to_the_bound_and_awaited_until_it_resumes(
    staleness_bound, has_relay
):
    settings = {"transport.host_relay": has_relay, "sync.staleness_bound": staleness_bound}
    settings |= {"cluster.failure_timeout_s": 5, "job.step_count": 20}
    result = run_job(settings, [Fault("pause", "worker:5", 2, delay_s=0.1)])
    omitted_steps = [
        item["step"]
        for item in result.get_records("step_closed", hop="aggregator")
        if [site["absent_senders"] for site in item["sites"]] == [["worker:5"]]
    ]
    [step] = list_late_steps(result)
    assert omitted_steps[:staleness_bound] == list(range(step - staleness_bound, step))
    backlog_ms = 55 * (staleness_bound + 1)
    assert sum(get_intervals_ms(result)[step - staleness_bound : step + 1]) < 2000 + backlog_ms
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


def test_sequential_job_that_loses_a_site_for_good_stops_with_its_checkpoint():
    """`--sequential` lets such a site return, since no simulated host starts further workers."""
    config = create_config({"data.max_partition_absence_s": 5})
    faults = [Fault("power_loss", "site:c", math.inf, trigger_event="checkpoint_saved")]
    result = run_scenario(Scenario(0, config, WorkloadOptions(sequential_step=0), faults=faults))
    assert result.outcome.exit_code == ExitCode.STALLED
    assert result.violations == [f"the job ended with STALLED: {result.outcome.reason}"]
    [saved] = result.get_records("checkpoint_saved")
    assert result.get_records("job_ended")[-1]["saved_step"] == saved["step"]
