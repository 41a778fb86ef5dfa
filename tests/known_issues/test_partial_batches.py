"""A batch must be applied by all shards or counted as skipped."""

from tests.exchange.test_loss_accounting import (
    count_missing_batches,
    count_reported_batches,
    create_counting_script,
)
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import run_with_rollback, write_job


@mark_known_issue("a batch counts as trained once any shard has accepted it", strict=False)
def test_last_batch_of_a_killed_worker_is_applied_whole_or_counted(jobs):
    settings = {"job.step_count": 10, "transport.host_relay": False}
    faults = [{"source": "worker:1", "destination": "server:1", "delay_ms": 700}]
    job = jobs.start_job(write_job(jobs, create_counting_script(10), settings), faults=faults)
    job.wait_for_step(2, shard=0)
    job.signal_node("worker:1")
    job.wait_for_exit()
    assert count_reported_batches(job) == count_missing_batches(job)


@mark_known_issue("undone batches count as trained, which lowers the skipped fraction")
def test_batches_that_a_rollback_undid_do_not_count_as_trained(jobs):
    script = create_counting_script(10, "step == 8 and wait_for_fault()")
    job = run_with_rollback(jobs, script, {"job.step_count": 10})
    assert job.get_report()["partition_batches"][0]["trained_count"] == 10
