"""A job that hosts' blocked paths keep from starting says what to check."""

from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, create_config, run_scenario


def test_server_that_reaches_only_the_coordinator_is_attributed_to_nat_or_a_firewall():
    config = create_config({"cluster.stall_timeout_s": 12})
    rules = [
        FaultRule(source=role, destination="server:1", drop=1) for role in ("worker", "server")
    ]
    result = run_scenario(Scenario(0, config, rules=rules))
    assert result.outcome.exit_code == ExitCode.STALLED
    for reason in result.outcome.reason, result.get_records("recovery_blocked")[-1]["reason"]:
        assert "check for NAT, and that the firewalls" in reason
