"""A failed job must neither provide a model nor discard an earlier one."""

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.support.scripts import SINGLE_WORKER


@mark_known_issue("an empty output directory of another name is also valid for this run")
def test_host_of_another_night_with_equal_arguments_does_not_join(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 2})
    jobs.start_node(job_file, "nights/2", run_coordinator=True, server_count=2)
    jobs.start_node(job_file, "nights/1", worker_count=1).wait_for_exit(ExitCode.INVALID_INPUT)
