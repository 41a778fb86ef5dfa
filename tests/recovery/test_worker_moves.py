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


def drain_worker(job, name):
    """Repeat the command until the spare has started."""

    def run_command():
        result = run_ltps("drain", job.output_directory, name, expected_exit_code=None)
        return None if "too few spare workers" in result.stderr else result

    return wait_until(run_command)


@pytest.fixture(scope="module", params=["function", "loader"])
def reference(request, tmp_path_factory):
    with JobRunner(tmp_path_factory.mktemp("reference")) as jobs:
        return request.param, finish_job(jobs, start_cluster(jobs, request.param)[0])


def test_slow_host_moves_and_the_model_keeps_its_bits(jobs, reference):
    kind, expected = reference
    job, job_file = start_cluster(jobs, kind, {"IS_SLOW_HOST": "1"})
    jobs.start_node(job_file, "spare", worker_count=2)
    steps = {job.wait_for_event("worker_moved", name=f"worker:{i}")["step"] for i in (2, 3)}
    assert len(steps) == 1
    np.testing.assert_equal(finish_job(jobs, job), expected)


def test_command_drains_a_worker(jobs, reference):
    kind, expected = reference
    job, job_file = start_cluster(jobs, kind, **{"cluster.move_slow_workers": False})
    jobs.start_node(job_file, "spare", worker_count=1)
    assert drain_worker(job, "worker:0").stdout == "drained worker:0\n"
    assert [event["name"] for event in job.read_events("worker_moved")] == ["worker:0"]
    for name, values in finish_job(jobs, job).items():
        np.testing.assert_allclose(values, expected[name], atol=1e-4)


def test_failing_spare_leaves_the_worker_in_place(jobs):
    job, job_file = start_cluster(jobs, "function", **{"cluster.move_slow_workers": False})
    jobs.start_node(job_file, "spare", worker_count=1, environment={"IS_BROKEN_HOST": "1"})
    result = drain_worker(job, "worker:3")
    assert result.returncode == 1
    assert "this host lacks the data" in result.stderr
    finish_job(jobs, job)
    assert not job.read_events("worker_moved") + job.read_events("node_lost")
