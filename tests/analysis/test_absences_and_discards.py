"""Promise 5 on absent senders and discarded gradient, in current logs and those of release 0.4."""

import json
import lzma
from pathlib import Path
from types import SimpleNamespace

import pytest

from ltps.analysis.verification import verify_records
from ltps.analysis.verification.loss_limit import _check_absent_senders
from ltps.exchange.hop.loss_limit import LossLimit, SiteStatus
from ltps.exchange.wire.payloads import SHARED
from ltps.logs.exchange_events import (
    BucketAbsence,
    GradientAccount,
    GradientDiscarded,
    GradientForwarded,
    SiteCounts,
    StepDelayed,
)
from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario
from tests.analysis.editable_log import EditableLog


def list_violations(records):
    return verify_records(records).promises[4].violations


def run_lagging_job(loss_limit):
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 8, "job.step_count": 20}
    settings |= {"sync.loss_limit": loss_limit, "checkpoint.interval_s": 60}
    workload = WorkloadOptions(compute_s=0.1, lag_factors={4: 3, 5: 3}, weight_row_count=10)
    return run_scenario(Scenario(0, create_config(settings), workload))


@pytest.fixture(scope="module")
def lagging_job_json():
    result = run_lagging_job(0.3)
    assert not result.violations
    return json.dumps(result.records)


@pytest.fixture
def records(lagging_job_json):
    return json.loads(lagging_job_json)


def find_incomplete_steps(records):
    steps = [item for item in records if item["event"] == "step_closed"]
    return [item for item in steps if len(item["sites"][0]["absent_senders"]) == 2]


def test_single_bucket_above_the_limit_is_found(monkeypatch):
    """The step's other buckets are complete, so its chunks together are within the limit."""
    measure_sites, is_exceeded, buckets = LossLimit.measure_sites, LossLimit.is_exceeded, []

    def record_bucket(self, gathering, *arguments):
        buckets.append(gathering.bucket)
        return measure_sites(self, gathering, *arguments)

    def ignore_shared_rows(self, status):
        is_empty = status.missing_workers == status.due_workers
        return is_exceeded(self, status) and (is_empty or buckets[-1] != SHARED)

    assert not run_lagging_job(0.2).violations
    monkeypatch.setattr(LossLimit, "measure_sites", record_bucket)
    monkeypatch.setattr(LossLimit, "is_exceeded", ignore_shared_rows)
    violations = run_lagging_job(0.2).verification.promises[4].violations
    assert any("closed a bucket with 2 of 8 workers from site a" in item for item in violations)


def test_absent_workers_that_the_missing_fraction_omits_are_found(monkeypatch):
    monkeypatch.setattr(SiteStatus, "missing_fraction", 0.15)
    monkeypatch.setattr(SiteStatus, "absent_chunk_count", 0)
    violations = run_lagging_job(0.3).verification.promises[4].violations
    assert any("did not count the absent senders of site a" in item for item in violations)


@pytest.mark.parametrize("field", ["worker_count", "sender_count"])
def test_absent_sender_that_no_bucket_counts_is_found(records, field):
    for absence in find_incomplete_steps(records)[0]["sites"][0]["bucket_absences"]:
        absence[field] = 0
    [violation] = list_violations(records)
    assert "did not count the absent senders" in violation


@pytest.mark.parametrize(
    ("role", "worker_count", "is_violation"),
    [("server", 1, False), ("server", 0, True), ("relay", 1, True)],
)
def test_only_aggregators_may_share_an_absent_worker(role, worker_count, is_violation):
    site = SiteCounts("c", 72, 24, 0, 24, [f"{role}:0", f"{role}:1"])
    site.bucket_absences = [BucketAbsence(worker_count, 3, 2)]
    event = SimpleNamespace(end_to_end_missing_fraction=1 / 3)
    assert bool(list(_check_absent_senders(event, site, 0.5))) == is_violation


def test_estimate_for_workers_that_only_the_rows_lacked_is_found(records):
    assert any(item.get("estimate_ratio") for item in records)
    for record in find_incomplete_steps(records):
        record["sites"][0]["row_absent_senders"] = record["sites"][0]["absent_senders"]
    assert "estimated the gradients of" in list_violations(records)[0]


@pytest.mark.parametrize("reason", ["expired", "uncompensated", "lost_server"])
def test_any_lost_gradient_is_a_violation_in_current_logs(records, reason):
    last = [item for item in records if item["node"] == "worker:1"][-1]
    discard = {"generation": 1, "shard": None, "origin_step": 3, "block_count": 1, "rows": {}}
    last |= discard | {"event": "gradient_discarded", "reason": reason}
    assert list_violations(records) == [f"worker:1, generation 1: discarded 1 blocks as {reason}"]


@pytest.mark.parametrize("change", [{"absent_senders": ["worker:0"]}, {"carried": 10**6}])
def test_logs_of_release_0_4_keep_their_checks(change):
    path = Path(__file__).with_name("release_0_4") / "aggregator_per_shard.json.xz"
    records = json.loads(lzma.decompress(path.read_bytes()))
    record = next(item for item in records if item.get("hop") == "shard" and item.get("sites"))
    record["end_to_end_missing_fraction"] = 0.5
    record["sites"][0] |= change
    [violation] = list_violations(records)
    assert ("closed with" if "carried" in change else "did not count the absent") in violation


@pytest.mark.parametrize(
    ("expired_count", "is_delayed", "is_violation"),
    [(200, False, True), (200, True, False), (100, False, False)],
)
def test_discards_of_release_0_4_are_limited(expired_count, is_delayed, is_violation):
    log = EditableLog(step_count=70)
    log.add_process(
        "server:7",
        GradientDiscarded(1, 2, 5, "expired", expired_count, {}),
        *(GradientForwarded(1, 2, step, GradientAccount(computed=1000)) for step in range(64)),
    )
    if is_delayed:
        delay = StepDelayed("shard", 1, 2, 30, "a", 0.1, "discards", [])
        log.insert_event(log.find_closed_step(), delay)
    violations = list_violations(log.records)
    assert len(violations) == is_violation
    assert all("site a discarded 20.0% of its gradient" in item for item in violations)
