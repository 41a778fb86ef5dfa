"""The gradient that a restore or a killed process loses is logged, reported and verified."""

import msgspec
import numpy as np
import pytest

from ltps.analysis import verdict
from ltps.analysis.degraded_links import DegradedLink
from ltps.analysis.report import build_report
from ltps.analysis.summary import JobSummary
from ltps.coordinator.checkpoints import CheckpointScheduler
from ltps.exchange.worker.gradient import Gradient
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.checkpoint_oracle import CheckpointOracle
from ltps.simulation.counter_oracle import CounterOracle
from ltps.simulation.workload import CELL_REUSE_PERIOD, ROW_COUNTERS, CountingWorkload
from ltps.worker.control import WorkerControl
from tests.analysis.synthetic_job import summarize_records

SERVER_KILL = Fault("kill", "server:1", delay_s=0.4, trigger_event="checkpoint_saved")


def run_job(settings, faults, **workload_options):
    config = create_config({"sync.loss_limit": 0.5, "transport.error_correction": False} | settings)
    workload = WorkloadOptions(**workload_options)
    result = run_scenario(Scenario(0, config, workload, [FaultRule(drop=0.25)], faults))
    assert not result.violations
    return result


@pytest.fixture
def unflushed_checkpoints(monkeypatch):
    monkeypatch.setattr(WorkerControl, "is_flushed", lambda *_: False)


@pytest.fixture
def incomplete_checkpoints(monkeypatch, unflushed_checkpoints):
    """As releases up to 0.3 saved them."""
    monkeypatch.setattr(CheckpointScheduler, "_handle_incomplete_part", lambda *_: None)
    monkeypatch.setattr(CheckpointOracle, "check_closed_step", lambda *_: None)


def test_restore_discards_nothing():
    result = run_job({"checkpoint.interval_s": 1}, [SERVER_KILL], weight_row_count=600)
    assert result.get_records("generation_started")[-1]["first_step"] > 0
    assert "restore" not in summarize_records(result.records).count_discarded_blocks()


def test_checkpoint_with_a_residual_is_not_saved(unflushed_checkpoints):
    result = run_job({"checkpoint.interval_s": 1}, [], weight_row_count=600)
    carried_steps = {record["step"] for record in result.get_records("gradient_carried")}
    saved_steps = {record["step"] for record in result.get_records("checkpoint_saved")}
    assert carried_steps and carried_steps.isdisjoint(saved_steps)


@pytest.mark.usefixtures("incomplete_checkpoints")
def test_logged_amount_equals_the_increments_that_each_checkpoint_lacks(monkeypatch):
    """With only `row_counters` in the gradient, a block is one increment that the oracle sees."""
    compute_gradient = CountingWorkload.compute_gradient
    check_increment = CounterOracle._check_increment
    increments = []

    def compute_row_counters(self, *arguments):
        gradient = compute_gradient(self, *arguments)
        tables = {ROW_COUNTERS: gradient.tables[ROW_COUNTERS]}
        return Gradient(np.empty(0, np.int64), gradient.dense_values[:0], tables)

    def record_increment(self, closed, cell, amount):
        origin_step = cell[1] // WorkloadOptions.counter_rows_per_step % CELL_REUSE_PERIOD
        increments.append((origin_step, closed.step))
        check_increment(self, closed, cell, amount)

    monkeypatch.setattr(CountingWorkload, "compute_gradient", compute_row_counters)
    monkeypatch.setattr(CounterOracle, "_check_increment", record_increment)
    settings = {"job.step_count": CELL_REUSE_PERIOD}
    result = run_job(settings | {"cluster.sites": ["a"]}, [], straggler_probability=0.1)
    carried_counts = summarize_records(result.records).restore_discards.carried_counts
    steps = [record["step"] for record in result.get_records("checkpoint_saved")]
    expected = [sum(origin < step <= applied for origin, applied in increments) for step in steps]
    assert any(expected)
    assert [carried_counts.get((1, step), 0) for step in steps] == expected


@pytest.mark.parametrize("faults", [[], [SERVER_KILL]], ids=["no_restore", "restore"])
@pytest.mark.usefixtures("incomplete_checkpoints")
def test_only_a_restore_discards_what_was_carried(faults):
    result = run_job({"checkpoint.interval_s": 1}, faults, weight_row_count=600)
    restored_step = result.get_records("generation_started")[-1]["first_step"]
    carried = result.get_records("gradient_carried")
    assert {record["node"].partition(":")[0] for record in carried} == {"worker", "server"}
    expected = sum(record["block_count"] for record in carried if record["step"] == restored_step)
    assert bool(expected) == bool(faults)
    encoded = msgspec.msgpack.encode(summarize_records(result.records))
    summary = msgspec.msgpack.decode(encoded, type=JobSummary)
    assert summary.count_discarded_blocks().get("restore", 0) == expected
    notes = " ".join(result.verification.promises[2].notes)
    assert (f"restores discarded {expected} gradient blocks" in notes) == bool(faults)


@pytest.mark.parametrize("target", ["server:3", "worker:1", None])
def test_report_counts_what_a_killed_process_had_pending(target):
    settings = {"cluster.shard_count": 3, "cluster.server_count": 6, "checkpoint.interval_s": 1}
    faults = [Fault("kill", target, trigger_event="checkpoint_saved")] if target else []
    result = run_job(settings, faults)
    assert len(result.get_records("generation_started")) == (2 if target == "server:3" else 1)
    records = [item for item in result.records if item["node"] == target and "account" in item]
    pending_counts = {
        record.get("shard"): record["account"]["pending"]
        for record in records
        if record["incarnation"] == records[0]["incarnation"]
    }
    expected = sum(pending_counts.values())
    assert bool(expected) == bool(target)
    counts = summarize_records(result.records).count_discarded_blocks()
    assert counts.get("lost_process", 0) == expected


@pytest.mark.usefixtures("incomplete_checkpoints")
def test_discarded_and_applied_shares_add_up_after_a_rollback(monkeypatch):
    """What was pending at the rollback is recomputed; what missed the checkpoint is discarded."""
    result = run_job({"checkpoint.interval_s": 1}, [SERVER_KILL], weight_row_count=600)
    summary = summarize_records(result.records)
    summary.degraded_links["link"] = DegradedLink("site:a", "server:0", 0, 0.3, max_duration_s=60)
    monkeypatch.setattr(verdict, "MAX_HARMLESS_DISCARDED_FRACTION", -1)
    report = build_report(summary, is_alive=False)
    counts = report.discarded_block_counts
    assert counts["rollback"] and counts["lost_process"] and counts["restore"]
    lost_count = sum(counts.values()) - counts["rollback"] - counts["lost_process"]
    assert report.gradient_discarded_fraction == lost_count / summary.computed_block_count
    fraction = report.gradient_discarded_fraction
    assert f"{fraction:.2%} of the gradient was never applied" in report.verdict.loss_effect
    monkeypatch.setattr(verdict, "MAX_HARMLESS_DISCARDED_FRACTION", 1)
    loss_effect = build_report(summary, is_alive=False).verdict.loss_effect
    assert f"{1 - fraction:.2%} of the gradient was applied" in loss_effect
