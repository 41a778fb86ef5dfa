"""The report's skipped batches must equal those that the model lacks."""

from tests.analysis.test_ended_partitions import SCRIPT
from tests.known_issues.support import mark_known_issue
from tests.support.scripts import write_job


@mark_known_issue("no process loads a batch of the partition after its end", strict=False)
def test_worker_that_is_absent_until_the_last_step_skips_no_batch_after_its_end(jobs):
    script = "import os, time\n" + SCRIPT.replace("KILL_STEP", "15").replace("1.5", "5")
    settings = {"job.step_count": 40, "data.scope": "worker", "sync.loss_limit": 0.6}
    job = jobs.run_job(write_job(jobs, script, settings))
    skipped_count = (job.load_model()["weight"].ravel()[120:] == 0).sum()
    assert job.get_report()["partition_batches"][1]["skipped_count"] == skipped_count
