"""A server that is writing a checkpoint is neither lost nor stalled."""

import time

import numpy as np

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_checkpoint
from tests.support.scripts import create_disk_faults

SLOW_COPY_SETTINGS = {
    "cluster.worker_count": 1,
    "transport.encoding": None,
    "cluster.stall_timeout_s": 15,
    # A new standby copy queues 2 MiB ahead of a part, which is over half of that timeout here.
    "checkpoint.standby_interval_step_count": 0,
}


def test_coordinator_restart_during_a_slow_write_causes_no_rollback(jobs):
    settings = {
        "cluster.worker_count": 1,
        "transport.encoding": None,
        "cluster.shard_count": 3,
        "checkpoint.interval_s": 1,
    }
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.05)"), settings)
    job = jobs.start_node(job_file, "fast", run_coordinator=True, worker_count=1, server_count=2)
    jobs.start_node(job_file, "slow", server_count=1, environment=create_disk_faults(jobs))
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 0)
    (jobs.directory / "disk-hangs").touch()
    time.sleep(2 * settings["checkpoint.interval_s"])
    job.signal_node("coordinator:0")
    time.sleep(8)  # Over two failure timeouts.
    (jobs.directory / "disk-hangs").unlink()
    wait_for_next_checkpoint(job)
    assert [event["first_step"] for event in job.read_events("generation_started")] == [0]


def test_final_checkpoint_may_outlast_the_stall_timeout(jobs):
    settings = SLOW_COPY_SETTINGS | {"job.step_count": 20}
    script = create_script("model.table = torch.nn.Embedding(200_000, 16, sparse=True)")
    # Each server needs 25 s to copy its 6.4 MB to the other.
    faults = [{"source": "server", "destination": "server", "rate_mbit": 2, "buffer_kb": 64}]
    job = jobs.run_job(jobs.write_job(script, settings), faults=faults)
    np.testing.assert_array_equal(job.load_model()["weight"], 20)


def test_checkpoint_of_a_stop_may_outlast_the_stall_timeout(jobs):
    script = create_script("model.table = torch.nn.Embedding(200_000, 16, sparse=True)")
    faults = [{"source": "server", "destination": "server", "rate_mbit": 2, "buffer_kb": 64}]
    job = jobs.start_job(jobs.write_job(script, SLOW_COPY_SETTINGS), faults=faults)
    job.wait_for_step(20)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    assert [event["step"] >= 20 for event in job.read_events("checkpoint_saved")] == [True]
