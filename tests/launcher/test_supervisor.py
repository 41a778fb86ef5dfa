"""The order in which a launcher restarts its processes."""

from unittest import mock

import pytest

from ltps.config.schema import ClusterSection
from ltps.launcher.process_messages import FirstStepReached, LoopStarted, ProcessExited, ProcessSpec
from ltps.launcher.supervisor import Supervisor

RELAY, NEW_WORKER, OLD_WORKER, UNCONNECTED_WORKER = (
    ProcessSpec(role, index, "main", "") for index, role in enumerate(["relay", *["worker"] * 3])
)


@pytest.mark.parametrize("has_exited", [True, False], ids=["exit", "timeout"])
def test_relay_restarts_after_the_exit_of_a_worker_that_is_lost_with_its_predecessor(has_exited):
    def deliver_reports(*reports):
        launch.reports.wait_for_reports.side_effect = [reports, []]
        return supervisor.wait_for_exits(0) + supervisor.wait_for_exits(0)

    launch, cluster = (
        mock.Mock(get_return_code=lambda: None),
        ClusterSection(worker_count=3, shard_count=1, failure_timeout_s=3),
    )
    launch.connection.config.cluster = cluster
    with mock.patch("ltps.launcher.supervisor.time") as clock:
        clock.monotonic.return_value = 0.0
        supervisor = Supervisor(launch, dict.fromkeys(["relay", "worker"], launch), launch)
        for spec in RELAY, NEW_WORKER, OLD_WORKER, UNCONNECTED_WORKER:
            supervisor.start_process(spec)
        [relay] = deliver_reports(
            LoopStarted(NEW_WORKER.name, b"new", 1),
            LoopStarted(OLD_WORKER.name, b"old", 2),
            FirstStepReached(OLD_WORKER.name, 0.0),
            ProcessExited(RELAY.name, 0),
        )
        supervisor.restart_process(relay)
        deliver_reports()
        assert RELAY.name not in supervisor.running
        clock.monotonic.return_value = 0.0 if has_exited else 3.0
        deliver_reports(*[ProcessExited(NEW_WORKER.name, 0)] * has_exited)
        assert RELAY.name in supervisor.running
