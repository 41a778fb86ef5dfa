"""Losing workers within `sync.loss_limit` must not stall training."""

import signal
import time

from ltps.simulation import Scenario, Simulation, create_config
from ltps.simulation.scenario import Fault
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.recovery.support import set_faults, wait_for_next_event
from tests.support.jobs import run_ltps
from tests.support.scripts import STOP_AT_MARKER, wait_for_exit

PAUSE_S = 6
SCRIPT = create_script(in_step="time.sleep(0.05)" + STOP_AT_MARKER)
SETTINGS = {
    "cluster.worker_count": 5,
    "sync.step_deadline_ms": 1000,
    "transport.host_relay": False,
}


def finish_job(jobs, job):
    """Return the longest step of any shard, in seconds."""
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 20)
    events = job.read_events("step_closed", hop="shard")
    return max(event["interval_ms"] or 0 for event in events if event["step"] > 5) / 1000


def pause_leader_during_eviction(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS | {"sync.loss_limit": 0.4})
    job = jobs.start_node(job_file, "first", run_coordinator=True, server_count=2, worker_count=3)
    host = jobs.start_node(
        job_file, "second", worker_count=2, overrides={"transport.host_relay": True}
    )
    job.wait_for_step(5)
    # The delay lengthens the round trip in which the servers acknowledge the lost workers.
    set_faults(jobs, job, [{"source": "coordinator", "destination": "server", "delay_ms": 1000}])
    job.wait_for_step(wait_for_next_event(job, "step_closed")["step"] + 40)
    host.kill_host()
    time.sleep(3 + 1.7)  # cluster.failure_timeout_s, the first message and part of the second.
    job.signal_node("coordinator:0", signal.SIGSTOP)
    time.sleep(PAUSE_S)
    job.signal_node("coordinator:0", signal.SIGCONT)
    return job


@mark_known_issue("an eviction needs a second message from the leader", strict=False)
def test_training_continues_if_the_leader_pauses_during_an_eviction(jobs):
    assert finish_job(jobs, pause_leader_during_eviction(jobs)) < PAUSE_S / 2


@mark_known_issue("a lost node excuses a miss of any length", strict=False)
def test_verify_does_not_excuse_the_stall_of_an_eviction(jobs):
    job = pause_leader_during_eviction(jobs)
    if finish_job(jobs, job) >= PAUSE_S:
        run_ltps("verify", job.output_directory, expected_exit_code=1)


@mark_known_issue("the eviction waits for the acknowledgments of silent workers")
def test_training_continues_if_workers_are_silent_during_an_eviction():
    settings = {"cluster.worker_count": 5, "cluster.sites": ["a"], "sync.loss_limit": 0.5}
    faults = [Fault("pause", "worker:0,worker:1", 3, 0.5), Fault("kill", "worker:2", 0.1, 0.1)]
    config = create_config(settings | {"job.step_count": 150})
    records = Simulation(Scenario(config=config, faults=faults)).run().records
    assert max(record.get("interval_ms") or 0 for record in records) < 900
