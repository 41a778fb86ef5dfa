"""The resolution of a coordinator's name, and the selection of its port."""

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import find_free_port, resolve_address


def test_job_does_not_select_an_unbound_port_that_another_process_has_selected(jobs):
    port = find_free_port()
    job = jobs.start_job("demo", f"--port-range={port}-{port}")
    job.wait_for_exit(ExitCode.INVALID_INPUT)
    assert "no free UDP port" in job.read_output()


def test_name_with_only_an_ipv6_address_is_not_reported_as_unknown():
    with pytest.raises(OSError, match=r"only an IPv6 address \(::1\)"):
        resolve_address(("::1", 7000))
