"""`stop_job`, `average_metrics` and a divergence must have the same effect despite a fault."""

import contextlib
import signal
import time

import numpy as np
import pytest

from ltps.exchange.assignment import ExitCode
from tests.support.scripts import (
    BEST_SCORE,
    continue_script,
    create_disk_faults,
    wait_for_exit,
    wait_for_script,
    write_job,
)
from tests.training.settings import EXACT_MODE

FAILURE_TIMEOUT_S = 3
SETTINGS = EXACT_MODE | {"cluster.failure_timeout_s": FAILURE_TIMEOUT_S}


def continue_without_coordinator(jobs, job, timeout_count, signal_number=signal.SIGCONT):
    """Pause the coordinator for `timeout_count` failure timeouts, then send it `signal_number`."""
    wait_for_script(jobs, job)
    job.signal_node("coordinator:0", signal.SIGSTOP)
    continue_script(jobs)
    time.sleep(timeout_count * FAILURE_TIMEOUT_S)
    with contextlib.suppress(ProcessLookupError):
        job.signal_node("coordinator:0", signal_number)


def test_stop_job_ends_all_workers_during_a_coordinator_outage(jobs):
    script = """
    model = UseCounts(2)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for partition in trainer.iterate_batches(lambda partition, step: partition):
            time.sleep(0.02)
            trainer.minimize_loss(model(partition))
            if (partition, trainer.step_index) == (0, 9):
                wait_for_fault()
                trainer.stop_job()
    """
    job = jobs.start_job(write_job(jobs, script, SETTINGS))
    continue_without_coordinator(jobs, job, 2)
    job.wait_for_exit()
    assert np.ptp(job.load_model()["counts"]) <= 5


def test_final_validation_outlasts_a_coordinator_outage(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(lambda partition, step: 0):
            trainer.minimize_loss(model(index))
        wait_for_fault()
        print(trainer.average_metrics({"score": trainer.worker_index}))
    """
    job = jobs.start_job(write_job(jobs, script, SETTINGS | {"job.step_count": 3}))
    continue_without_coordinator(jobs, job, 4)
    job.wait_for_exit()
    assert "{'score': 0.5}" in job.read_output()


def test_divergence_during_a_coordinator_outage_ends_the_job(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for step in trainer.iterate_batches(lambda partition, step: step):
            if step == 5:
                wait_for_fault()
            trainer.minimize_loss(model(0) * (1 if step < 5 else math.nan))
    """
    job_file = write_job(jobs, script, SETTINGS | {"cluster.worker_count": 1})
    job = jobs.start_node(job_file, "servers", run_coordinator=True, server_count=2)
    jobs.start_node(job_file, "worker", worker_count=1)
    continue_without_coordinator(jobs, job, 4, signal.SIGKILL)
    wait_for_exit(job, 15, ExitCode.DIVERGED)


def test_validation_that_called_stop_job_is_repeated_after_a_rollback(jobs):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(5):
            for _ in trainer.iterate_batches(range(4)):
                trainer.minimize_loss(model(0))
            if trainer.is_finished:
                break
            if trainer.generation == 1:
                (DIRECTORY / "disk-hangs").touch()
            trainer.average_metrics({"score": 1.0})
            trainer.stop_job()
            (DIRECTORY / "waiting").touch()
    """
    settings = {"cluster.worker_count": 1, "checkpoint.best_threshold": 1}
    job_file = write_job(jobs, script, EXACT_MODE | BEST_SCORE | settings)
    job = jobs.start_job(job_file, environment=create_disk_faults(jobs))
    wait_for_script(jobs, job)
    job.signal_node("server:1")
    (jobs.directory / "disk-hangs").unlink()
    job.wait_for_exit()
    assert job.load_model()["counts"] == 4


@pytest.mark.parametrize("has_rewinds", [False, True])
def test_restarted_worker_gets_the_mean_of_its_first_start(jobs, has_rewinds):
    script = """
    model = UseCounts(1)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        mean = trainer.average_metrics({"index": trainer.worker_index})["index"]
        (DIRECTORY / f"mean-{mean}").touch()
        for index in trainer.iterate_batches(range(20)):
            if (trainer.worker_index, index) == (1, 5):
                wait_for_fault()
            trainer.minimize_loss(model(0))
    """
    job = jobs.start_job(write_job(jobs, script, {"checkpoint.rewind": has_rewinds}))
    wait_for_script(jobs, job)
    job.signal_node("worker:1")
    continue_script(jobs)
    job.wait_for_exit()
    assert [path.name for path in jobs.directory.glob("mean-*")] == ["mean-0.5"]
