"""A worker with a thread in a disk wait survives SIGKILL, and must not block the job's end."""

import itertools
import signal
from unittest import mock

from ltps.config.schema import JobConfig
from ltps.launcher import supervisor as supervisor_module
from ltps.launcher.process_messages import LoopPolled, ProcessSpec
from ltps.launcher.supervisor import Supervisor


def test_killed_worker_without_an_outcome_is_not_awaited_after_the_end(monkeypatch):
    times = itertools.count(step=0.1)
    monkeypatch.setattr(supervisor_module, "time", mock.Mock(monotonic=lambda: next(times)))
    launch, fork_server = mock.Mock(), mock.Mock(get_return_code=lambda: None)
    settings = {"job": {"script": "train.py"}, "cluster": {"worker_count": 1, "shard_count": 1}}
    launch.connection.config = JobConfig.model_validate(settings)
    supervisor = Supervisor(launch, {"worker": fork_server}, mock.Mock())
    supervisor.start_process(spec := ProcessSpec("worker", 0, "a", "unused"))
    process = supervisor.running[spec.name]
    process.has_identity = process.has_stepped = True
    launch.reports.wait_for_reports.side_effect = itertools.chain(
        [[LoopPolled(spec.name)]], itertools.repeat([])
    )

    def collect_exits():
        return [item for _ in range(2000) for item in supervisor.wait_for_exits(0)]

    assert collect_exits() == []
    fork_server.kill_process.assert_called_once_with(spec.name)
    supervisor.cancel_starts("worker")
    assert collect_exits() == [process]
    assert (process.outcome, process.return_code) == (None, -signal.SIGKILL)
    assert not supervisor.has_processes("worker")
