"""Hops that close without their late senders, on the simulated clock."""

import dataclasses
import functools
import random
import statistics
import typing

import numpy as np
import pytest

from ltps.exchange.hop.lateness import BUDGET_FRACTION, can_omit_workers
from ltps.exchange.owner.owner import Owner
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from ltps.simulation.workload import EMBEDDING_SEGMENT
from ltps.tensors.model import GroupSpec, ModelSpec, OptimizerKind
from ltps.tensors.shard_state import ShardState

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


def run_job(
    monkeypatch,
    is_late,
    relay_count=0,
    settings=(),
    faults=(),
    part="_push_gradient",
    drop=0.0,
    **options,
):
    """Each computation takes 100 ms, and 60 ms more if `is_late(worker_index, step)`.

    That time precedes the script's method `part`. Steps are split if that is "_end_step".
    """
    method = getattr(TrainingScript, part)
    workload = dataclasses.replace(
        WORKLOAD, weight_gradient_fraction=0.3 * (part == "_end_step"), **options
    )

    def call_after_delay(script, start, *arguments):
        delay_s = 0.1 + 0.06 * is_late(script._identity.index, start.step)
        script._call_later(delay_s, functools.partial(method, script, start, *arguments[:-1]))

    config = create_config(SETTINGS | {"transport.host_relay": bool(relay_count)} | dict(settings))
    rules = [
        FaultRule(source=role, delay_ms=15, drop=drop) for role in ("server", "relay", "worker")
    ]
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


def list_shard_steps(result, hop="shard"):
    records = result.get_records("step_closed")
    return [record for record in records if (record["hop"], record["shard"]) == (hop, 0)]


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
    sites = [record["sites"][0] for record in list_shard_steps(result, "aggregator")]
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
@pytest.mark.parametrize("deadline_ms", [None, 600])
def test_worker_that_always_misses_the_timer_sets_the_pace(monkeypatch, topology, deadline_ms):
    def get_lateness(index, step):
        return 10 * (index == 5 and step >= 25)

    result = run_job(
        monkeypatch, get_lateness, TOPOLOGIES[topology], {"sync.step_deadline_ms": deadline_ms}
    )
    assert result.violations == []
    assert result.get_records("steps_skipped") == []
    steps = [item["step"] for item in list_shard_steps(result) if item["estimate_ratio"]]
    assert 0 < len(steps) <= 3 + BUDGET_FRACTION * STEP_COUNT


def test_relay_past_its_timer_forwards_workers_that_end_together_in_one_message(monkeypatch):
    """Each step exceeds the deadline, and its workers push within 1.5 ms."""
    settings = {"sync.step_deadline_ms": 100, "job.step_count": 10}
    result = run_job(monkeypatch, lambda index, step: index / 1000, 1, settings)
    assert result.oracle_violations == []
    steps = [item for item in result.get_records("step_closed") if item["hop"] == "relay"]
    assert [item["sites"][0]["absent_senders"] for item in steps] == [[]] * 10


@pytest.fixture
def row_gradients(monkeypatch):
    """What the optimizer gets for embedding row 0, by update. Each worker's gradient of it is 1."""
    apply_rows, gradients = ShardState.apply_rows, {}

    def record_gradient(state, segment, ids, gradient, hyperparameters, step, *arguments):
        if segment == EMBEDDING_SEGMENT and 0 in ids:
            gradients[step] = gradient[ids == 0, 0].item()
        apply_rows(state, segment, ids, gradient, hyperparameters, step, *arguments)

    monkeypatch.setattr(ShardState, "apply_rows", record_gradient)
    monkeypatch.setattr(
        "ltps.simulation.workload._draw_rows", lambda _, *shape: np.ones(shape, np.float32)
    )
    return gradients


@pytest.mark.parametrize("part", ["_push_gradient", "_end_step"])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_row_with_momentum_gets_the_mean_gradient_in_every_step(
    monkeypatch, row_gradients, topology, part
):
    def is_late(worker_index, step):
        return 0.4 * (step % 2 and worker_index == 7 * step % WORKER_COUNT)

    settings, relay_count = {"transport.encoding": "fp32"}, TOPOLOGIES[topology]
    result = run_job(
        monkeypatch, is_late, relay_count, settings, part=part, has_table_momentum=True
    )
    assert result.violations == []
    assert result.counts["estimates"] == 0
    assert list(row_gradients.values()) == pytest.approx([1] * STEP_COUNT)


@pytest.mark.parametrize(("deadline_ms", "delay_factor"), [(600, 1), (600, 10), (None, 10)])
@pytest.mark.parametrize("part", ["_push_gradient", "_end_step"])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_no_worker_is_omitted_from_a_model_that_needs_complete_steps(
    monkeypatch, topology, part, deadline_ms, delay_factor
):
    """With a `delay_factor` of 10, the late workers also miss the timer."""
    result = run_job(
        monkeypatch,
        lambda index, step: delay_factor * (step > 20 and is_randomly_late(index, step)),
        TOPOLOGIES[topology],
        {"sync.step_deadline_ms": deadline_ms},
        part=part,
        needs_complete_steps=True,
    )
    assert result.violations == []
    fractions = [item["end_to_end_missing_fraction"] for item in list_shard_steps(result)]
    assert fractions == [0] * STEP_COUNT


def test_complete_step_that_misses_the_deadline_names_its_late_worker(monkeypatch):
    result = run_job(
        monkeypatch, lambda index, step: 10 * (index == 5 and step == 30), needs_complete_steps=True
    )
    assert result.violations == []
    assert result.verification.exit_code == 3
    for item in (delays := result.get_records("step_delayed")):
        expected = "worker:5" if item["hop"] == "aggregator" else item["node"]
        assert (item["step"], item["absent_senders"]) == (30, [expected])
    assert {item["hop"] for item in delays} == {"aggregator", "shard"}


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_complete_steps_meet_the_deadline_at_10_percent_loss(monkeypatch, topology):
    result = run_job(
        monkeypatch, lambda *_: False, TOPOLOGIES[topology], drop=0.1, needs_complete_steps=True
    )
    assert result.violations == []
    assert max(item["interval_ms"] for item in list_shard_steps(result)[1:]) < 600
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


def test_lost_private_rows_are_awaited_for_complete_steps(monkeypatch):
    settings = {"sync.step_deadline_ms": None, "transport.error_correction": False}
    result = run_job(
        monkeypatch, lambda *_: False, 0, settings, drop=0.02, needs_complete_steps=True
    )
    assert result.violations == []
    sites = [item["sites"][0] for item in result.get_records("step_closed")]
    assert sum(site["lost"] for site in sites) > 0 == sum(site["missing"] for site in sites)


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
    add_estimate = Owner._add_estimate

    def add_uncorrected_estimate(owner, *arguments):
        add_estimate(owner, *arguments)
        owner._corrections.clear()

    monkeypatch.setattr(Owner, "_add_estimate", add_uncorrected_estimate)
    result = run_job(monkeypatch, lambda index, step: index < 2 and step % 5 == 0)
    assert any("no worker has an unapplied increment" in item for item in result.oracle_violations)


@pytest.mark.parametrize("optimizer", typing.get_args(OptimizerKind))
def test_only_optimizers_without_a_moving_average_have_a_quorum(optimizer):
    model = ModelSpec((), (GroupSpec("sgd", {}), GroupSpec(optimizer, {})))
    expected = optimizer in ("sgd", "adagrad", "rowwise_adagrad")
    assert can_omit_workers(model, [{"momentum": 0.0}, {}]) == expected
    assert not can_omit_workers(model, [{"momentum": 0.9}, {}])
