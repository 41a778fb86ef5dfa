"""A host must not exit with 0 if its job has failed."""

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.support.udp_proxy import UdpProxy

EPILOGUE = """
while "FAILS" in os.environ and not os.path.exists(os.environ["FAILS"]):
    time.sleep(0.02)
assert "FAILS" not in os.environ
"""


@mark_known_issue("a host that stops waiting for the job's result exits with its scripts' code")
def test_host_that_never_receives_the_result_of_a_failed_job_does_not_exit_with_0(jobs):
    settings = {"job.step_count": 2, "cluster.stall_timeout_s": 10}
    job_file = jobs.write_job(create_script(epilogue=EPILOGUE), settings)
    marker_path = jobs.directory / "fail"
    roles = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job = jobs.start_node(job_file, "first", environment={"FAILS": str(marker_path)}, **roles)
    with UdpProxy(jobs.coordinator) as proxy:
        jobs.coordinator = proxy.address
        host = jobs.start_node(job_file, "second", worker_count=1)
        # Only the second host's worker can exit, after that host has learned of the last step.
        job.wait_for_event("log_closed", lambda event: event["node"].startswith("worker"))
        proxy.is_blocked = True
        marker_path.touch()
        job.wait_for_exit(ExitCode.FAILED)
        assert host.wait_for_exit(None) != ExitCode.FINISHED
