"""Checks what a resumed job computes, and that it never starts below a saved step."""

import shutil
from pathlib import Path

import numpy as np

from tests.promises import train_regression
from tests.promises.cluster import TracedCluster

EXACT_MODE = {"sync.staleness_bound": 0, "sync.loss_limit": 0, "transport.encoding": "fp32"}
INVALID_INPUT_EXIT_CODE = 2
CHECKPOINT_LOST_EXIT_CODE = 6


def test_rollbacks_under_loss_give_the_result_of_plain_pytorch(jobs):
    settings = {**EXACT_MODE, "job.script": train_regression.__file__, "job.step_count": 100}
    settings["job.evaluation_script"] = None
    cluster = TracedCluster(jobs, settings, [{"drop": 0.1, "duplicate": 0.1}])
    job = cluster.run_job(
        [TracedCluster.erase_store, TracedCluster.terminate_and_rerun, TracedCluster.corrupt_store]
    )

    model, optimizers = train_regression.build_model()
    for step in range(100):
        train_regression.compute_loss(model, train_regression.load_batch(0, step)).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    for name, expected in model.state_dict().items():
        np.testing.assert_allclose(job.load_model()[name], expected, atol=1e-4)
    replica_sites = cluster.find_replica_sites()
    assert len(replica_sites) == 4
    assert min(map(len, replica_sites.values())) >= 2


def test_empty_data_directory_does_not_restart_a_saved_job(jobs):
    settings = {"cluster.stall_timeout_s": 30, "job.step_count": 10}
    job_file = jobs.write_job(Path(train_regression.__file__), settings)
    data_directory = jobs.directory / "data"
    arguments = job_file, "output", "--data-directory", data_directory
    options = {"worker_count": 2, "server_count": 2, "run_coordinator": True}
    job = jobs.start_node(*arguments, **options)
    job.wait_for_exit()
    expected = job.load_model()

    shutil.rmtree(data_directory)
    job = jobs.start_node(*arguments, **options, overrides={"job.step_count": 5})
    job.wait_for_exit(INVALID_INPUT_EXIT_CODE)
    assert [item["first_step"] for item in job.read_events("generation_started")] == [0, 10]
    assert "an earlier launch has delivered this model" in job.read_output()
    np.testing.assert_equal(job.load_model(), expected)


def test_logs_prevent_a_restart_without_stores_and_metadata(jobs):
    job_file = jobs.write_job(Path(train_regression.__file__), {"job.step_count": 10})
    job = jobs.run_job(job_file)
    expected = job.load_model()
    for name in "hosts", "coordinator":
        shutil.rmtree(job.output_directory / name)

    for _ in range(2):  # The first refusal creates empty stores and metadata.
        job = jobs.run_job(job_file, CHECKPOINT_LOST_EXIT_CODE, overrides={"job.step_count": 20})
        assert "of step 10 was saved, but no running store has one" in job.read_output()
    assert len(job.read_events("generation_started")) == 1
    np.testing.assert_equal(job.load_model(), expected)
