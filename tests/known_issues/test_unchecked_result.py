"""A failed job must neither provide a model nor discard an earlier one."""

from pathlib import Path

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.support.scripts import SINGLE_WORKER


@mark_known_issue("an export of release 0.2.0 does not say that its job failed")
def test_export_of_a_failed_job_of_release_0_2_starts_no_job(jobs):
    """`ltps export` of that release wrote the file, after the script had raised in step 3."""
    path = Path(__file__).with_name("failed-0.2.safetensors")
    settings = SINGLE_WORKER | {"job.step_count": 2, "job.initial_state": path}
    jobs.run_job(jobs.write_job(create_script(), settings), ExitCode.INVALID_INPUT)


@mark_known_issue("an empty output directory of another name is also valid for this run")
def test_host_of_another_night_with_equal_arguments_does_not_join(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 2})
    jobs.start_node(job_file, "nights/2", run_coordinator=True, server_count=2)
    jobs.start_node(job_file, "nights/1", worker_count=1).wait_for_exit(ExitCode.INVALID_INPUT)
