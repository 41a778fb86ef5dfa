"""Only a failed path that a process uses counts as its inactivity."""

from unittest.mock import Mock

from ltps.control.clock import ActiveClock
from ltps.control.reachability import ReachabilityMonitor
from ltps.simulation import create_config


def test_path_to_a_server_that_is_no_longer_used_has_no_unanswered_time():
    clock, servers = ActiveClock(create_config().cluster), {b"server": Mock(index=0)}
    monitor = ReachabilityMonitor(Mock(peer_id=b"worker"), clock)
    monitor.set_servers(servers, servers)
    clock.now = 5.0
    monitor.send_probes()
    assert monitor.measure_unanswered_s() == 5
    monitor.set_servers({}, servers)
    assert monitor.get_unreachable_servers() == [0]
    assert monitor.measure_unanswered_s() == 0
