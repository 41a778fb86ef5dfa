"""`ltps verify` attributes the misses that a paused relay causes to that pause."""

import signal
import time

from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_event
from tests.support.jobs import PRIORITY_PREFIX
from tests.support.scripts import STOP_AT_MARKER


def test_paused_relay_causes_no_deadline_violation(jobs):
    settings = {"cluster.worker_count": 5, "sync.loss_limit": 0.4, "sync.step_deadline_ms": 500}
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.03)" + STOP_AT_MARKER), settings)
    roles = {"run_coordinator": True, "server_count": 2, "worker_count": 3}
    priority = {"command_prefix": PRIORITY_PREFIX}
    job = jobs.start_node(
        job_file, "direct", overrides={"transport.host_relay": False}, **roles, **priority
    )
    jobs.start_node(job_file, "relayed", worker_count=2, **priority)
    job.wait_for_step(30)
    relay = job.wait_for_event("step_closed", hop="relay")["node"]
    for _ in range(3):
        job.signal_node(relay, signal.SIGSTOP)
        time.sleep(2)
        job.signal_node(relay, signal.SIGCONT)
        job.wait_for_step(wait_for_next_event(job, "step_closed", hop="shard")["step"] + 20)
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    job.verify_logs()
