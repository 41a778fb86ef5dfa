"""Hops that close without their late senders, on the simulated clock."""

import functools
import random
import statistics

import pytest

from ltps.exchange import shard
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


def run_job(monkeypatch, is_late, relay_count=0, settings=(), faults=()):
    """Each computation takes 100 ms, and 60 ms more if `is_late(worker_index, step)`."""
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(script, start, ids, now):
        delay_s = 0.1 + 0.06 * is_late(script._identity.index, start.step)
        script._call_later(delay_s, functools.partial(push_gradient, script, start, ids))

    config = create_config(SETTINGS | {"transport.host_relay": bool(relay_count)} | dict(settings))
    rules = [FaultRule(source=role, delay_ms=15) for role in ("server", "relay", "worker")]
    with monkeypatch.context() as patch:
        patch.setattr(TrainingScript, "_push_gradient", push_after_delay)
        scenario = Scenario(
            0,
            config,
            WORKLOAD,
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
    add_estimate = shard.add_estimate
    monkeypatch.setattr(
        shard, "add_estimate", lambda rows, _, ratio: add_estimate(rows, NO_ROWS, ratio)
    )
    result = run_job(monkeypatch, lambda index, step: index < 2 and step % 5 == 0)
    assert any("no worker has an unapplied increment" in item for item in result.oracle_violations)
