"""A job, `ltps verify` and `ltps report` must find no fault that did not happen."""

import time

import numpy as np

from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_event
from tests.support.scripts import SINGLE_WORKER, STOP_AT_MARKER


@mark_known_issue("a chunk that its parity overtakes counts as lost", strict=False)
def test_jitter_is_not_reported_as_loss(jobs):
    script = create_script(
        "model.table = torch.nn.Embedding(500, 16, sparse=True)",
        "model.table(torch.arange(500)).sum().backward()",
    )
    settings = {"job.step_count": 400, "cluster.sites": ["a", "b"], "transport.encoding": "compact"}
    job_file = jobs.write_job(script, settings)
    job = jobs.run_job(job_file, faults=[{"drop": 0.03, "delay_ms": 1, "jitter_ms": 2}])
    assert job.get_report()["degraded_links"] == []


@mark_known_issue("two relays log under one name")
def test_worker_on_a_spare_host_causes_no_duplicate_finding(jobs):
    job_file = jobs.write_job(create_script(in_step=STOP_AT_MARKER), {"cluster.worker_count": 3})
    job = jobs.start_node(job_file, "first", run_coordinator=True, server_count=2, worker_count=3)
    job.wait_for_step(5)
    spare = jobs.start_node(job_file, "spare", worker_count=2)
    time.sleep(12)  # A spare worker logs nothing.
    job.signal_node("worker:0")
    wait_for_next_event(job, "process_started", node="worker:0")
    job.wait_for_step(job.read_events("step_closed")[-1]["step"] + 300)
    (jobs.directory / "finish").touch()
    for host in job, spare:
        host.wait_for_exit()
    job.verify_logs()


@mark_known_issue("a new shard is expected to have logged the earlier steps")
def test_killed_job_that_resumes_on_more_shards_lacks_no_log_of_the_new_shard(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"checkpoint.interval_s": 1})
    job = jobs.start_job(job_file)
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 100)
    job.kill_host()
    step_count = job.read_events("step_closed")[-1]["step"] + 200
    job = jobs.run_job(job_file, overrides={"cluster.shard_count": 2, "job.step_count": step_count})
    np.testing.assert_array_equal(job.load_model()["weight"], step_count)
    assert [text for text in job.get_report()["verdict"]["problems"] if "shard 1" in text] == []
