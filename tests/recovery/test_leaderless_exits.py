"""tests/simulation/test_leaderless_exits.py, with a real launcher and relay."""

import signal

from tests.launcher.scripts import ENDLESS_STEP_COUNT, create_script
from tests.support.scripts import STOP_AT_MARKER


def test_training_continues_if_a_worker_is_killed_while_the_leader_is_paused(jobs):
    settings = {"cluster.worker_count": 3, "sync.loss_limit": 0.4, "sync.staleness_bound": 2}
    settings |= {"job.step_count": ENDLESS_STEP_COUNT, "checkpoint.interval_s": 600}
    job_file = jobs.write_job(create_script(in_step=STOP_AT_MARKER), settings)
    job = jobs.start_job(job_file)
    job.wait_for_step(25)  # Without a deadline, the step timer starts after 20 steps.
    job.wait_for_event("worker_step")  # Each process flushes its log at its own time.
    job.signal_node("coordinator:0", signal.SIGSTOP)
    job.signal_node("worker:2")
    step = max(event["step"] for event in job.read_events("worker_step"))
    job.wait_for_event("step_closed", lambda event: event["step"] > step + 10, hop="shard")
    assert len(job.read_events("job_started")) == 1  # The launcher has not replaced the leader.
    job.signal_node("coordinator:0", signal.SIGCONT)
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    job.verify_logs()
