"""A new run must start although worker 0 is absent."""

from tests.known_issues.support import mark_known_issue
from tests.recovery.test_initial_values import PRETRAINED_VALUE, SCRIPT, SETTINGS


@mark_known_issue("the initial values, and the data of worker 0, may exist only on its own host")
def test_other_site_starts_worker_0_if_its_own_site_never_arrives(jobs):
    settings = {"cluster.sites": ["a", "b"], "job.step_count": 3, "cluster.stall_timeout_s": 60}
    job_file = jobs.write_job(SCRIPT, SETTINGS | settings | {"cluster.failure_timeout_s": 2})
    options = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job = jobs.start_node(job_file, "output", site="b", **options)
    job.wait_for_exit()
    assert job.load_model()["weight"].min() > PRETRAINED_VALUE
