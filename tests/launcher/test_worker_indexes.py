"""A worker whose partition only its host can read keeps its index when the job is relaunched."""

import shutil
import signal
import time

import pytest

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.scripts import STOP_AT_MARKER


@pytest.mark.parametrize(
    "lost_names", ["second", "output/coordinator", "second output/coordinator"]
)
def test_hosts_keep_their_indexes_if_they_start_in_another_order(jobs, lost_names):
    script = create_script(in_step=STOP_AT_MARKER)
    job_file = jobs.write_job(script, {"cluster.worker_count": 2, "data.scope": "worker"})
    options = {"run_coordinator": True, "server_count": 2, "worker_count": 0}
    job = jobs.start_node(job_file, "output", **options)
    hosts = [jobs.start_node(job_file, "first", worker_count=1)]
    first_host = job.wait_for_event("node_joined", name="worker:0")["node_host"]
    hosts.append(jobs.start_node(job_file, "second", worker_count=1))
    job.wait_for_step(3)
    job.signal_host(signal.SIGTERM)
    for host in job, *hosts:
        host.wait_for_exit(ExitCode.TERMINATED)

    for name in lost_names.split():
        shutil.rmtree(jobs.directory / name)
    (jobs.directory / "finish").touch()
    start_time = time.time()
    job = jobs.start_node(job_file, "output", **options)
    jobs.start_node(job_file, "second", worker_count=1)
    job.wait_for_event("node_joined", lambda event: event["time"] > start_time, name="server:1")
    time.sleep(8)  # No event shows that a worker waits for an index; too short a sleep passes.
    jobs.start_node(job_file, "first", worker_count=1)
    job.wait_for_exit()
    joins = job.read_events("node_joined", name="worker:0")
    assert max(joins, key=lambda event: event["time"])["node_host"] == first_host
