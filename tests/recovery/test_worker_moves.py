"""Spare workers take over in real processes, and the model stays the same."""

from pathlib import Path

import numpy as np
import pytest

from tests.support.jobs import JobRunner, run_ltps, wait_until

SCRIPT = Path(__file__).with_name("move_script.py")
SETTINGS = {
    "cluster.worker_count": 4,
    "cluster.failure_timeout_s": 10,
    "job.step_count": 160,
    "transport.encoding": "fp32",
    "sync.staleness_bound": 0,
}


def start_cluster(jobs, kind, second_environment=None, **settings):
    """Return the coordinator's host, which has two workers like the second one."""
    arguments = {"job.arguments": [kind, str(jobs.directory)]}
    job_file = jobs.write_job(SCRIPT, SETTINGS | arguments | settings)
    job = jobs.start_node(job_file, "first", worker_count=2, server_count=2, run_coordinator=True)
    for name in "worker:0", "worker:1":
        job.wait_for_event("node_joined", name=name)
    jobs.start_node(job_file, "second", worker_count=2, environment=second_environment)
    job.wait_for_step(1)
    return job, job_file


def finish_job(jobs, job):
    (jobs.directory / "released").touch()
    job.wait_for_exit()
    assert len(job.read_events("generation_started")) == 1
    run_ltps("verify", job.output_directory)
    return job.load_model()


def drain_worker(job, name, expected_text):
    """Repeat the command while the spare starts. Return its exit code."""

    def run_command():
        result = run_ltps("drain", job.output_directory, name, expected_exit_code=None)
        assert result.returncode in (0, 1), result.stderr
        return result if expected_text in result.stdout + result.stderr else None

    return wait_until(run_command).returncode


def train_reference(directory, kind):
    with JobRunner(directory) as jobs:
        return finish_job(jobs, start_cluster(jobs, kind)[0])


@pytest.mark.parametrize("kind", ["function", "loader"])
def test_slow_host_moves_and_the_model_keeps_its_bits(jobs, tmp_path, kind):
    job, job_file = start_cluster(jobs, kind, {"IS_SLOW_HOST": "1"})
    jobs.start_node(job_file, "spare", worker_count=2)
    steps = {job.wait_for_event("worker_moved", name=f"worker:{i}")["step"] for i in (2, 3)}
    assert len(steps) == 1
    np.testing.assert_equal(finish_job(jobs, job), train_reference(tmp_path / "reference", kind))
    assert job.get_report()["worker_move_count"] == len(job.read_events("worker_moved"))


def test_drain_survives_a_failing_spare_and_changes_only_rounding(jobs, tmp_path):
    job, job_file = start_cluster(jobs, "loader", **{"cluster.move_slow_workers": False})
    jobs.start_node(job_file, "broken", worker_count=1, environment={"IS_BROKEN_HOST": "1"})
    assert drain_worker(job, "worker:0", "this host lacks the data") == 1
    jobs.start_node(job_file, "spare", worker_count=1)
    assert drain_worker(job, "worker:0", "drained worker:0") == 0
    actual, expected = finish_job(jobs, job), train_reference(tmp_path / "reference", "loader")
    assert [event["name"] for event in job.read_events("worker_moved")] == ["worker:0"]
    assert not job.read_events("node_lost")
    for name, values in actual.items():
        np.testing.assert_allclose(values, expected[name], atol=1e-4)
