"""A host starts no additional worker for which `--port-range` has no port."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from ltps.launcher.host import HostLauncher
from ltps.launcher.launch import Launch


@pytest.mark.parametrize(("ports", "expected_count"), [(range(7000, 7010), 1), (range(1), 4)])
def test_takeover_stays_within_the_port_range(tmp_path, ports, expected_count):
    """Four workers, one server and five further ports, of which only `ltps export`'s is free."""
    launch = Mock(worker_count=4, server_count=1, relay_listeners={"main": None})
    launch.connection.ports, launch.coordinator_address = ports, ("127.0.0.1", 7000)
    launch.host_directory.path = tmp_path
    launch.count_spare_ports = lambda: Launch.count_spare_ports(launch)
    launcher = SimpleNamespace(
        _launch=launch, _supervisor=Mock(), _unused_worker_indexes=iter(range(4, 8))
    )
    for partition in range(4, 8):
        HostLauncher._start_additional_worker(launcher, partition)
    assert launcher._supervisor.start_process.call_count == expected_count
