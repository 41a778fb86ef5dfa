from unittest.mock import Mock

from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.coordinator.membership import Membership
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.simulation import create_config


def test_leader_awaits_other_processes_after_a_launcher_reports_only_the_outcome():
    """Otherwise the leader exits before the servers and the collector have found it."""
    config = create_config()
    membership = Membership(Mock(config=config), ActiveClock(config.cluster), [])
    registration = messages.Register(
        term=2,
        session_number=2,
        slot=messages.Slot("host", "launcher", 0),
        site="a",
        index=0,
        requested_index=None,
        has_job_started=False,
        chunk_size=1400,
        settings=messages.get_shared_settings(config),
        job_outcome=Outcome(ExitCode.FINISHED, "finished at step 10"),
        is_collector=False,
        server_status=None,
    )
    assert not membership.is_incomplete()
    membership.handle_registration(bytes(16), registration)
    assert membership.is_incomplete()
