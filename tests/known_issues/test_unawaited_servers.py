"""A launch must not start below a step that the stores of a late host have saved."""

from tests.known_issues.support import mark_known_issue
from tests.recovery.test_additional_servers import check_resume_after_disk_loss


@mark_known_issue("a rebooted host with an empty disk equals that of a first launch")
def test_job_resumes_from_additional_servers_after_the_first_host_was_replaced(jobs):
    check_resume_after_disk_loss(jobs, has_rebooted=True)
