"""The selection of a coordinator's port."""

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import find_free_port


def test_job_does_not_select_an_unbound_port_that_another_process_has_selected(jobs):
    port = find_free_port()
    job = jobs.start_job("demo", f"--port-range={port}-{port}")
    job.wait_for_exit(ExitCode.INVALID_INPUT)
    assert "no free UDP port" in job.read_output()
