"""What `ltps verify` finds about late workers, and the logging of their empty messages."""

import math

import pytest

from ltps.exchange.hop import lateness
from ltps.exchange.owner.owner import Owner
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import (
    Fault,
    Scenario,
    WorkloadOptions,
    create_config,
    run_scenario,
)


def run_job(has_relay):
    settings = {"cluster.worker_count": 17, "cluster.sites": ["a"], "cluster.shard_count": 1}
    config = create_config(settings | {"job.step_count": 24, "transport.host_relay": has_relay})
    workload = WorkloadOptions(counter_rows_per_step=1, lag_factors={3: 1.5, 9: 1.5})
    return run_scenario(Scenario(config=config, workload=workload, hosts_per_site=6))


@pytest.mark.parametrize("has_relay", [False, True])
def test_job_that_spends_its_lateness_budget_passes(has_relay):
    result = run_job(has_relay)
    assert not result.violations
    assert has_relay or result.counts["estimates"]


def test_relay_of_finished_workers_is_not_a_late_sender():
    settings = {"cluster.worker_count": 4, "cluster.sites": ["a"], "cluster.shard_count": 1}
    config = create_config(settings | {"transport.host_relay": True, "sync.loss_limit": 1})
    workload, rules = (
        WorkloadOptions(stop_steps=(20, 20, 2, 2)),
        [FaultRule(source="relay:2", delay_ms=5)],
    )
    result = run_scenario(Scenario(0, config, workload, rules, hosts_per_site=2))
    assert not result.violations


def test_doubled_lateness_budget_is_found(monkeypatch):
    monkeypatch.setattr(lateness, "BUDGET_FRACTION", 2 * lateness.BUDGET_FRACTION)
    monkeypatch.setattr(lateness, "SENDER_BURST_COUNT", math.inf)
    assert "lateness budget covered only" in str(run_job(False).verification.violations)


def test_sender_that_is_omitted_too_often_is_found(monkeypatch):
    monkeypatch.setattr(lateness, "SENDER_BURST_COUNT", 5)
    assert "spent its own lateness budget" in run_job(False).verification.violations[0]


def test_estimate_for_a_worker_that_contributed_is_found(monkeypatch):
    add_estimate = Owner._add_estimate

    def estimate_one_more(self, rows, gathering):
        add_estimate(self, rows, gathering)
        if self._open.estimate_ratio:
            self._open.estimate_ratio += 1 / gathering.get_contributors().bit_count()

    monkeypatch.setattr(Owner, "_add_estimate", estimate_one_more)
    assert "estimated the gradients of" in run_job(False).verification.violations[0]


def test_empty_late_message_in_a_step_that_never_closes_is_logged():
    """Its sender counts the receipt, so the totals of accepted chunks differ."""
    config = create_config({"sync.loss_limit": 0.6, "cluster.sites": ["a"]})
    workload = WorkloadOptions(compute_s=0.1, lag_factors={2: 2.5}, non_finite_probability=1)
    discards = []
    for delay_s in 0.1, 0.2, 0.3, 0.4:
        faults = [Fault("kill", "server:0", delay_s=delay_s)]
        result = run_scenario(Scenario(config=config, workload=workload, faults=faults))
        assert not result.violations
        discards += result.get_records("gradient_discarded")
    assert any(not (item["is_in_account"] or item["block_count"]) for item in discards)


def test_empty_message_without_a_receipt_is_logged():
    """Its receiver may have counted it, so the totals of accepted chunks may differ."""
    workload = WorkloadOptions(non_finite_probability=1)
    faults = [Fault("kill", "server:0", delay_s=0.2)]
    result = run_scenario(Scenario(workload=workload, faults=faults))
    assert not result.violations
    discards = result.get_records("gradient_discarded")
    assert any(item["reason"] == "rollback" and item["is_in_account"] for item in discards)
