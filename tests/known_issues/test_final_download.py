"""The final checkpoint must stay available until a coordinator's host has downloaded it."""

from unittest import mock

from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.host import HostLauncher
from tests.known_issues.support import mark_known_issue


@mark_known_issue("a host without a coordinator ends the restarts as soon as the job has finished")
def test_host_restarts_its_servers_while_it_waits_for_the_result():
    launcher = mock.MagicMock(_signals=[], **{"_disk.error": None})
    HostLauncher._finish_job(launcher, Outcome(ExitCode.FINISHED, "finished"))
    calls = launcher.mock_calls
    wait_index = [name for name, *_ in calls].index("_wait_for_result")
    assert mock.call._supervisor.cancel_starts("server") not in calls[:wait_index]
