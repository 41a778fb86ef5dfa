"""Hops that close without their late senders, on the simulated clock."""

import dataclasses
import functools
import random
import statistics

import pytest

from ltps.exchange import shard_update
from ltps.exchange.push.late_estimate import NO_ROWS
from ltps.exchange.push.lateness import BUDGET_FRACTION
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript

WORKER_COUNT, STEP_COUNT = 24, 60
SETTINGS = {
    "job.step_count": STEP_COUNT,
    "cluster.worker_count": WORKER_COUNT,
    "cluster.shard_count": 2,
    "cluster.sites": ["a"],
    "sync.step_deadline_ms": 600,
    "checkpoint.interval_s": 60,
}
WORKLOAD = WorkloadOptions(
    counter_rows_per_step=2, weight_row_count=4, compute_s=0.001, straggler_probability=1e-9
)
TOPOLOGIES = {"direct": 0, "one_relay": 1, "twelve_relays": 12}


def run_job(monkeypatch, is_late, relay_count=0, settings=(), faults=(), part="_push_gradient"):
    """Each computation takes 100 ms, and 60 ms more if `is_late(worker_index, step)`.

    That time precedes the script's method `part`. Steps are split if that is "_end_step".
    """
    method = getattr(TrainingScript, part)
    workload = dataclasses.replace(WORKLOAD, weight_gradient_fraction=0.3 * (part == "_end_step"))

    def call_after_delay(script, start, *arguments):
        delay_s = 0.1 + 0.06 * is_late(script._identity.index, start.step)
        script._call_later(delay_s, functools.partial(method, script, start, *arguments[:-1]))

    config = create_config(SETTINGS | {"transport.host_relay": bool(relay_count)} | dict(settings))
    rules = [FaultRule(source=role, delay_ms=15) for role in ("server", "relay", "worker")]
    with monkeypatch.context() as patch:
        patch.setattr(TrainingScript, part, call_after_delay)
        scenario = Scenario(
            0,
            config,
            workload,
            rules,
            faults,
            hosts_per_site=relay_count or 1,
            receive_capacity=4096,
        )
        return run_scenario(scenario)


def is_randomly_late(worker_index, step):
    return random.Random(f"{worker_index} {step}").random() < 0.02


def list_shard_steps(result):
    records = result.get_records("step_closed")
    return [record for record in records if (record["hop"], record["shard"]) == ("shard", 0)]


def compute_step_ms(result):
    return statistics.fmean(record["interval_ms"] for record in list_shard_steps(result)[10:-1])


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_late_workers_cost_little_time_and_no_batch(monkeypatch, topology):
    punctual = run_job(monkeypatch, lambda *_: False, TOPOLOGIES[topology])
    result = run_job(monkeypatch, is_randomly_late, TOPOLOGIES[topology])
    waiting = run_job(monkeypatch, is_randomly_late, TOPOLOGIES[topology], {"sync.loss_limit": 0})
    assert result.violations == []
    assert result.counts["counted_cells"] == 3 * WORKER_COUNT * STEP_COUNT
    assert result.counts["estimates"] > 20
    assert compute_step_ms(result) < 1.06 * compute_step_ms(punctual)
    assert compute_step_ms(waiting) > 1.12 * compute_step_ms(punctual)


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_hops_wait_once_the_budget_is_spent(monkeypatch, topology):
    """Two workers of one host are within the loss limit, but over the budget."""
    result = run_job(monkeypatch, lambda index, step: index // 2 == step % 12, TOPOLOGIES[topology])
    assert result.violations == []
    sites = [record["sites"][0] for record in list_shard_steps(result)]
    late_fraction = statistics.fmean(site["omitted_worker_fraction"] for site in sites)
    assert 0.5 * BUDGET_FRACTION < late_fraction <= BUDGET_FRACTION


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_worker_that_is_late_with_its_dense_gradient_is_estimated(monkeypatch, topology):
    result = run_job(monkeypatch, is_randomly_late, TOPOLOGIES[topology], part="_end_step")
    assert result.violations == []
    assert result.counts["counted_cells"] == 3 * WORKER_COUNT * STEP_COUNT
    split_steps = [record for record in list_shard_steps(result) if record.get("dense_stage_ms")]
    assert sum(bool(record["estimate_ratio"]) for record in split_steps) > 5


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_worker_that_is_always_late_has_a_budget_of_its_own(monkeypatch, topology):
    """It is within the site's budget, but its own parameters would always be one step old."""
    result = run_job(monkeypatch, lambda index, step: index == 5, TOPOLOGIES[topology])
    assert result.violations == []
    steps = [item["step"] for item in list_shard_steps(result) if item["estimate_ratio"]]
    assert 3 < len(steps) <= 3 + BUDGET_FRACTION * STEP_COUNT


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_worker_that_always_misses_the_timer_sets_the_pace_without_a_deadline(
    monkeypatch, topology
):
    def get_lateness(index, step):
        return 10 * (index == 5 and step >= 25)

    result = run_job(
        monkeypatch, get_lateness, TOPOLOGIES[topology], {"sync.step_deadline_ms": None}
    )
    assert result.violations == []
    assert result.get_records("steps_skipped") == []
    steps = [item["step"] for item in list_shard_steps(result) if item["estimate_ratio"]]
    assert 0 < len(steps) <= 3 + BUDGET_FRACTION * STEP_COUNT


def test_checkpoints_and_handovers_keep_the_weight_of_every_batch(monkeypatch):
    settings = {"checkpoint.interval_s": 0.7, "cluster.server_count": 3}
    faults = [Fault("drain", "server:0", 5, delay_s=2)]
    result = run_job(monkeypatch, lambda index, step: index == step % 24, 0, settings, faults)
    assert result.violations == []
    assert result.counts["moved_shards"]
    ratios = {record["step"]: record["estimate_ratio"] for record in list_shard_steps(result)}
    saved_steps = [record["step"] for record in result.get_records("checkpoint_saved")][1:]
    assert len(saved_steps) > 3 and not any(ratios[step - 1] for step in saved_steps)
    assert sum(map(bool, ratios.values())) > STEP_COUNT / 3


def test_oracle_finds_an_estimate_that_is_not_subtracted(monkeypatch):
    add_estimate = shard_update.add_estimate
    monkeypatch.setattr(
        shard_update, "add_estimate", lambda rows, _, ratio: add_estimate(rows, NO_ROWS, ratio)
    )
    result = run_job(monkeypatch, lambda index, step: index < 2 and step % 5 == 0)
    assert any("no worker has an unapplied increment" in item for item in result.oracle_violations)
