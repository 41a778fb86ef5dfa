"""A schedule that reads a variable outside `state` must resume like PyTorch, or be reported."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import (
    SINGLE_WORKER,
    assert_equals_pytorch,
    run_until_interruption,
    write_job,
)
from tests.training.test_restored_script_state import RATE_VARIABLES, SCHEDULE_MODULE


@mark_known_issue("the script is stopped when the variable changes, even without a restore")
def test_resume_keeps_or_reports_a_variable_that_a_schedule_reads(jobs):
    script = RATE_VARIABLES.format(function="Schedule().get_rate")
    (jobs.directory / "schedule.py").write_text(SCHEDULE_MODULE)
    job_file = write_job(jobs, script, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 6)
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    if not any("state" in problem for problem in job.get_report()["verdict"]["problems"]):
        assert_equals_pytorch(jobs, job, script)
