"""The gradient that a restore or a killed process loses is logged, reported and verified."""

import msgspec
import pytest

from ltps.analysis import verdict
from ltps.analysis.degraded_links import DegradedLink
from ltps.analysis.report import build_report
from ltps.analysis.summary import JobSummary
from ltps.analysis.verification import verify_records
from ltps.exchange.owner.owner import Owner
from ltps.link.transport.faults_file import FaultRule
from ltps.logs.exchange_events import GradientCarried
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.worker.control import WorkerControl
from tests.analysis.synthetic_job import summarize_records

SERVER_KILL = Fault("kill", "server:1", delay_s=0.4, trigger_event="checkpoint_saved")


def run_job(settings, faults, **workload_options):
    settings = settings | {"checkpoint.rewind": False}
    config = create_config({"sync.loss_limit": 0.5, "transport.error_correction": False} | settings)
    workload = WorkloadOptions(**workload_options)
    result = run_scenario(Scenario(0, config, workload, [FaultRule(drop=0.25)], faults))
    assert not result.violations
    return result


def add_carried_gradients(records) -> list[dict]:
    """As releases up to 0.3 logged them: a checkpoint at step N lacks N and 2 N blocks."""
    additions = []
    for saved in (record for record in records if record["event"] == "checkpoint_saved"):
        for factor, node in enumerate(("worker:0", "server:0"), 1):
            event = GradientCarried(saved["generation"], saved["step"], factor * saved["step"])
            header = {"node": node, "incarnation": f"earlier {len(additions)}", "sequence": 0}
            additions.append(saved | msgspec.to_builtins(event) | header)
    return records + additions


def test_restore_discards_nothing():
    result = run_job({"checkpoint.interval_s": 1}, [SERVER_KILL], weight_row_count=600)
    assert result.get_records("generation_started")[-1]["first_step"] > 0
    assert "restore" not in summarize_records(result.records).count_discarded_blocks()


def test_checkpoint_that_lacks_a_late_gradient_is_not_saved(monkeypatch):
    request_snapshot = Owner.request_snapshot

    def request_without_flush(self, *arguments):
        request_snapshot(self, *arguments)
        self._exact_version = -1

    monkeypatch.setattr(Owner, "request_snapshot", request_without_flush)
    monkeypatch.setattr(WorkerControl, "is_flushed", lambda *_: False)
    settings = {"cluster.sites": ["a"], "checkpoint.interval_s": 0.5, "job.step_count": 80}
    result = run_job(settings, [], straggler_probability=0.15)
    crossed_steps = {
        step
        for record in result.get_records("step_closed")
        if record["hop"] == "shard"
        for group in record["messages"]
        for step in range(group["step"] + 1, record["step"] + 1)
    }
    started_steps, saved_steps = (
        {record["step"] for record in result.get_records(event)}
        for event in ("checkpoint_started", "checkpoint_saved")
    )
    assert crossed_steps & started_steps and crossed_steps.isdisjoint(saved_steps)


@pytest.mark.parametrize("faults", [[], [SERVER_KILL]], ids=["no_restore", "restore"])
def test_only_a_restore_discards_what_was_carried(faults):
    result = run_job({"checkpoint.interval_s": 1}, faults, weight_row_count=600)
    restored_step = result.get_records("generation_started")[-1]["first_step"]
    records, expected = add_carried_gradients(result.records), 3 * restored_step
    assert bool(expected) == bool(faults)
    encoded = msgspec.msgpack.encode(summarize_records(records))
    summary = msgspec.msgpack.decode(encoded, type=JobSummary)
    assert summary.count_discarded_blocks().get("restore", 0) == expected
    notes = " ".join(verify_records(records).promises[2].notes)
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


def test_discarded_and_applied_shares_add_up_after_a_rollback(monkeypatch):
    """What was pending at the rollback is recomputed; what missed the checkpoint is discarded."""
    result = run_job({"checkpoint.interval_s": 1}, [SERVER_KILL], weight_row_count=600)
    summary = summarize_records(add_carried_gradients(result.records))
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
