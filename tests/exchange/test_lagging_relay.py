"""A relay whose steps the shards close without it, on real processes."""

import signal

from tests.exchange.test_relay import COUNTING_SCRIPT
from tests.support.jobs import PRIORITY_PREFIX, wait_until
from tests.support.slow_steps import delay_steps

SETTINGS = {
    "job.step_count": 150,
    "cluster.worker_count": 4,
    "cluster.failure_timeout_s": 30,
    "cluster.stall_timeout_s": 60,
    "sync.loss_limit": 0.6,
    "sync.step_deadline_ms": 500,
}


def test_paused_host_is_awaited_at_the_staleness_bound_and_loses_no_batch(jobs):
    job_file = jobs.write_job(COUNTING_SCRIPT, SETTINGS)
    with delay_steps(jobs.directory, first_step=20) as prefix:
        options = {"worker_count": 2, "command_prefix": [*PRIORITY_PREFIX, *prefix]}
        job = jobs.start_node(job_file, "first", server_count=2, run_coordinator=True, **options)
        host = jobs.start_node(job_file, "second", **options)
        job.wait_for_step(5)
        host.signal_host(signal.SIGSTOP)
    wait_until(lambda: job.read_events("step_delayed", cause="computing_workers"))
    host.signal_host(signal.SIGCONT)
    job.wait_for_exit()
    assert not job.read_events("node_lost")
    assert (job.load_model()["counters"].round() == 1).all()
    job.verify_logs()
