"""Sizes for which the documentation states no limit must work."""

import numpy as np

from tests.launcher.scripts import create_script
from tests.support.jobs import wait_until

ONE_SHARD = {"cluster.worker_count": 1, "cluster.shard_count": 1}


def assert_no_process_crashes(job, command):
    """Wait for the end of `command`, but not for the restarts that follow a crash in `job`."""
    wait_until(lambda: command.process.poll() is not None or "Error: " in job.read_output())
    assert [line for line in job.read_output().splitlines() if "Error: " in line] == []
    command.wait_for_exit()


def test_drain_moves_a_shard_with_70_mib_of_dense_parameters(jobs):
    script = create_script("model.tower = torch.nn.Linear(4096, 4480)", "time.sleep(0.3)")
    settings = {"cluster.server_count": 3, "cluster.failure_timeout_s": 30}
    job = jobs.start_job(jobs.write_job(script, ONE_SHARD | settings))
    server = job.wait_for_step(3)["node"]
    assert_no_process_crashes(job, jobs.start_command(["drain", job.output_directory, server]))
    assert len(job.read_events("generation_started")) == 1


def test_relayed_workers_train_a_model_with_8000_tensors(jobs):
    setup = """
    for index in range(8000):
        name = f"calibration_weight_of_the_regional_travel_time_head_{index}"
        model.register_parameter(name, torch.nn.Parameter(torch.zeros(1, 4)))
    """
    job = jobs.start_job(jobs.write_job(create_script(setup), {"job.step_count": 2}))
    assert_no_process_crashes(job, job)
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=0.01)
