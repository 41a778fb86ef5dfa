"""`ltps verify` must find the cause of a deadline miss that a failed worker explains."""

import time

from ltps.simulation.__main__ import run_seed
from tests.launcher.scripts import create_script
from tests.support.scripts import wait_for_script

SETTINGS = {"job.step_count": 30, "cluster.worker_count": 3, "sync.step_deadline_ms": 400}
HANG_ONCE = """
marker = os.path.join(os.path.dirname(__file__), "waiting")
if (trainer.worker_index, batch) == (1, 10) and not os.path.exists(marker):
    open(marker, "w").close()
    time.sleep(999)
"""


def test_hung_script_explains_its_deadline_miss(jobs):
    settings = SETTINGS | {"data.max_partition_absence_s": 12}
    jobs.run_job(jobs.write_job(create_script(in_step=HANG_ONCE), settings)).verify_logs()


def test_slow_worker_that_dies_after_a_failover_explains_its_deadline_miss(jobs):
    job = jobs.start_job(jobs.write_job(create_script(in_step=HANG_ONCE), SETTINGS))
    wait_for_script(jobs, job)
    time.sleep(15)  # The part of the miss that precedes the new leader.
    job.signal_node("coordinator:0")
    time.sleep(8)
    job.signal_node("worker:1")
    job.wait_for_exit()
    job.verify_logs()


def test_wait_for_readers_before_a_rollback_explains_its_deadline_miss():
    violations, _ = run_seed(31700623, has_relays=True, is_sequential=True)
    assert violations == []
