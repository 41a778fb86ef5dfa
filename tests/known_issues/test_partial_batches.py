"""A batch must be applied by all shards or counted as skipped."""

from tests.exchange.test_loss_accounting import (
    count_missing_batches,
    count_reported_batches,
    create_counting_script,
)
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import write_job


@mark_known_issue("a batch counts as trained once any shard has accepted it", strict=False)
def test_last_batch_of_a_killed_worker_is_applied_whole_or_counted(jobs):
    settings = {"job.step_count": 10, "transport.host_relay": False}
    faults = [{"source": "worker:1", "destination": "server:1", "delay_ms": 700}]
    job = jobs.start_job(write_job(jobs, create_counting_script(10), settings), faults=faults)
    job.wait_for_step(2, shard=0)
    job.signal_node("worker:1")
    job.wait_for_exit()
    assert count_reported_batches(job) == count_missing_batches(job)
