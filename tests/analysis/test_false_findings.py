"""A job, `ltps verify` and `ltps report` must find no fault that did not happen."""

import copy
import time

import numpy as np
import pytest

from ltps.analysis.missing_logs import describe_missing_steps
from ltps.analysis.verification import verify_records
from ltps.link.transport.faults_file import FaultRule
from ltps.logs.control_events import GenerationStarted, JobStarted
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_event
from tests.support.scripts import SINGLE_WORKER, STOP_AT_MARKER


def test_jitter_is_not_reported_as_loss(jobs):
    script = create_script(
        "model.table = torch.nn.Embedding(500, 16, sparse=True)",
        "model.table(torch.arange(500)).sum().backward()",
    )
    settings = {"job.step_count": 400, "cluster.sites": ["a", "b"], "transport.encoding": "compact"}
    job_file = jobs.write_job(script, settings)
    job = jobs.run_job(job_file, faults=[{"drop": 0.03, "delay_ms": 1, "jitter_ms": 2}])
    assert job.get_report()["degraded_links"] == []


def test_worker_on_a_spare_host_causes_no_duplicate_finding(jobs):
    job_file = jobs.write_job(create_script(in_step=STOP_AT_MARKER), {"cluster.worker_count": 3})
    job = jobs.start_node(job_file, "first", run_coordinator=True, server_count=2, worker_count=3)
    job.wait_for_step(5)
    spare = jobs.start_node(job_file, "spare", worker_count=2)
    time.sleep(12)  # A spare worker logs nothing.
    kill_time = time.time()
    job.signal_node("worker:0")
    wait_for_next_event(job, "process_started", kill_time, node="worker:0")
    job.wait_for_step(job.read_events("step_closed")[-1]["step"] + 300)
    (jobs.directory / "finish").touch()
    for host in job, spare:
        host.wait_for_exit()
    job.verify_logs()


def test_killed_job_that_resumes_on_more_shards_lacks_no_log_of_the_new_shard(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"checkpoint.interval_s": 1})
    job = jobs.start_job(job_file)
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 100)
    job.kill_host()
    step_count = job.read_events("step_closed")[-1]["step"] + 200
    job = jobs.run_job(job_file, overrides={"cluster.shard_count": 2, "job.step_count": step_count})
    np.testing.assert_array_equal(job.load_model()["weight"], step_count)
    assert [text for text in job.get_report()["verdict"]["problems"] if "shard 1" in text] == []


def test_worker_that_a_resume_added_lacks_no_log_of_the_earlier_steps():
    log = EditableLog(step_count=200, is_absent=lambda worker, step: worker == 11 and step < 100)
    config = log.find_record("job_started")["config"]
    log.find_record("job_started")["config"] = config | {
        "cluster": config["cluster"] | {"worker_count": 11}
    }
    ended = log.find_record("job_ended")
    log.insert_event(ended, JobStarted(config))
    log.insert_event(ended, GenerationStarted(2, 100, 1, "resume", list(range(6))))
    log.omit_event(log.find_record("log_closed", node="worker:11"))
    assert describe_missing_steps(summarize_records(log.records), 0.01) is None


def test_loss_counts_exclude_reordered_chunks():
    config = create_config({"job.step_count": 150, "cluster.sites": ["a", "b"]})
    rules = [FaultRule(drop=0.03, delay_ms=1, jitter_ms=2)]
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=32, compute_s=0.01)
    result = run_scenario(Scenario(0, config, workload, rules))
    assert not result.violations and not result.get_records("link_degraded")
    sites = [site for record in result.get_records("step_closed") for site in record["sites"]]
    sent_count = sum(site["expected"] - site["local"] for site in sites)
    lost_fraction = sum(site["lost"] for site in sites) / sent_count
    assert lost_fraction == pytest.approx(0.03, abs=0.01)


def test_relay_and_aggregator_that_were_lost_together_have_applied_nothing():
    settings = {"cluster.sites": ["a", "b"], "cluster.worker_count": 4, "cluster.shard_count": 1}
    settings |= {"cluster.server_count": 2, "transport.host_relay": True, "job.step_count": 8}
    result = run_scenario(Scenario(config=create_config(settings)))
    closed = [item for item in result.get_records("step_closed") if item["step"] == 5]
    by_hop = {(item["hop"], item["site"]): copy.deepcopy(item) for item in closed}
    relay = by_hop["relay", "b"] | {"node": "relay:3", "incarnation": "lost relay"}
    aggregator = by_hop["aggregator", "b"] | {"node": "server:2", "incarnation": "lost server"}
    aggregator["messages"][0] |= {"senders": [[3, 3]], "relay_ids": ["0"]}
    records = [*result.records, relay, aggregator]
    assert not verify_records(records).promises[0].violations
    [applied] = [item for item in closed if item["hop"] == "shard"]
    [group] = [item for item in applied["messages"] if item["site"] == "b"]
    group["senders"].append([2, 2])
    assert "both accepted" in verify_records(records).promises[0].violations[0]


def test_relay_that_is_killed_before_its_first_step_leaves_the_totals_unchecked():
    """It may have sent receipts, so the checker needs its log, as a real one has."""
    config = create_config({"transport.host_relay": True, "cluster.sites": ["a"]})
    workload = WorkloadOptions(compute_s=0.02, lag_factors={1: 20, 2: 20})
    faults = [Fault("kill", "relay", delay_s=0.2, trigger_event="generation_started")]
    result = run_scenario(Scenario(0, config, workload, faults=faults, has_start_up_faults=True))
    assert not result.violations
    relay_logs = {item["incarnation"] for item in result.records if item["node"] == "relay:0"}
    assert len(relay_logs) == 2


def test_worker_whose_log_is_gone_leaves_the_totals_unchecked():
    result = run_scenario(Scenario(faults=[Fault("kill", "worker:0", delay_s=0.3)]))
    lost = next(item for item in result.get_records("worker_step") if item["node"] == "worker:0")
    records = [item for item in result.records if item["incarnation"] != lost["incarnation"]]
    assert len(result.get_records("generation_started")) == 1
    assert not verify_records(records).promises[0].violations
