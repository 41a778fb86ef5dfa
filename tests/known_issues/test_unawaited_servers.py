"""A launch must not start below a step that the stores of a late host have saved."""

import contextlib
import shutil

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_checkpoint


@mark_known_issue(
    "without a record, a launch waits for only cluster.server_count servers", strict=False
)
def test_job_resumes_from_additional_servers_after_the_first_host_lost_its_disk(jobs):
    settings = {"cluster.worker_count": 1, "cluster.server_count": 2, "checkpoint.interval_s": 1}
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.05)"), settings)
    roles = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job = jobs.start_node(job_file, "first", **roles)
    other_host = jobs.start_node(job_file, "second", server_count=2)
    job.get_process("server:3")
    saved_step = wait_for_next_checkpoint(job)["step"]
    job.process.terminate()
    for host in job, other_host:
        host.wait_for_exit(ExitCode.TERMINATED)
    shutil.rmtree(job.output_directory)

    job = jobs.start_node(job_file, "first", **roles)
    with contextlib.suppress(TimeoutError):  # The other host is up to 25 s late.
        job.wait_for_event("generation_started", timeout_s=25)
    jobs.start_node(job_file, "second", server_count=2)
    assert job.wait_for_event("generation_started")["first_step"] >= saved_step
