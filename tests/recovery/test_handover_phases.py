"""A fault in every phase of a shard's handover, during exact training at 10% loss."""

import os
import signal
import time
from pathlib import Path

import pytest

from tests.recovery.crash_points import HANDOVER_POINTS
from tests.recovery.support import (
    EXACT,
    assert_states_match_reference,
    isolate,
    set_faults,
    stop_job,
    wait_for_next_checkpoint,
    wait_for_next_event,
)
from tests.recovery.test_checkpoint_phases import start_job
from tests.support.jobs import Job, JobRunner, wait_until


def wait_for_paused_server(jobs: JobRunner, job: Job) -> tuple[str, int]:
    path = jobs.directory / "paused"
    pid = int(wait_until(lambda: path.exists() and path.read_text()))
    path.unlink()
    wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    return job.read_events("process_started", pid=pid)[-1]["node"], pid


def inject_fault(jobs: JobRunner, job: Job, fault: str, start: float) -> None:
    """`start` precedes the pause, since the server can be lost before this process sees that."""
    node, pid = wait_for_paused_server(jobs, job)
    if fault == "coordinator":
        job.signal_node("coordinator:0")
    elif fault == "partition":
        set_faults(jobs, job, isolate(node))
    elif fault == "pause":
        wait_for_next_event(job, "node_lost", start, name=node)
    os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGCONT)
    if fault in ("kill", "partition"):
        wait_for_next_event(job, "node_lost", start, name=node)
    if fault == "partition":
        set_faults(jobs, job, [])
    wait_for_next_event(job, "node_joined", start, name=node)


@pytest.mark.parametrize("fault", ["kill", "pause", "partition", "coordinator"])
def test_fault_during_a_handover_leaves_the_exact_state(jobs, fault):
    # While the test replaces the coordinator, the paused server must not be lost.
    timeout_s = 5 if fault == "coordinator" else 2
    job = start_job(jobs, {**EXACT, "cluster.failure_timeout_s": timeout_s})
    for point in HANDOVER_POINTS:
        placements = [record for record in job.read_events() if "shard_servers" in record]
        source = f"server:{placements[-1]['shard_servers'][0]}"
        start = time.time()
        (jobs.directory / f"{point}.pause").touch()
        drain = jobs.start_command(["drain", job.output_directory, source])
        inject_fault(jobs, job, fault, start)
        drain.wait_for_exit()
        start = time.time()
        job.signal_node(source)
        wait_for_next_event(job, "node_joined", start, name=source)
        wait_for_next_checkpoint(job)
    stop_job(job)
    assert fault != "coordinator" or len(job.read_events("generation_started")) == 1
    assert_states_match_reference(job)
