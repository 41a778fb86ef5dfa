"""etcd's record of a deleted or copied run must not block a launch."""

import shutil
import socket

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from tests.launcher.scripts import ENDLESS_STEP_COUNT, create_script
from tests.support.etcd import EtcdCluster
from tests.support.preloading import PRELOAD_PREFIX, continue_launchers

SHORT_TIMEOUT = {"cluster.stall_timeout_s": 10}
"""A blocked launch waits this long for the stores that etcd's record names."""


@pytest.fixture
def start_node(jobs, tmp_path):
    def start_job(directory, step_count, *flags, settings=None):
        roles = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
        overrides = {"job.step_count": step_count, **(settings or {})}
        options = {"overrides": overrides, "command_prefix": PRELOAD_PREFIX}
        continue_launchers(job := jobs.start_node(job_file, directory, *flags, **options, **roles))
        return job

    with EtcdCluster(tmp_path / "etcd") as etcd:
        job_file = jobs.write_job(
            create_script(), {"cluster.worker_count": 1, "metadata.etcd_endpoints": etcd.endpoints}
        )
        yield start_job


def test_preempted_night_that_was_deleted_is_trained_again(start_node):
    job = start_node("nights/1", ENDLESS_STEP_COUNT)
    job.wait_for_step(2)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    shutil.rmtree(job.output_directory)
    job = start_node("nights/1", 2, settings=SHORT_TIMEOUT)
    assert job.wait_for_exit(None) == ExitCode.FINISHED


def test_original_resumes_under_a_standby_after_a_launch_on_its_copy(jobs, start_node):
    port = int(jobs.coordinator.rpartition(":")[2])
    jobs.coordinator += f",{LOOPBACK_HOST}:{find_free_port()}"
    start_node("output", 2).wait_for_exit()
    shutil.copytree(jobs.directory / "output", jobs.directory / "copy")
    start_node("copy", 4).wait_for_exit()
    with socket.socket(type=socket.SOCK_DGRAM) as reservation:
        reservation.bind((LOOPBACK_HOST, port))  # The next coordinator binds the second address.
        job = start_node("output", 3, "--resume", settings=SHORT_TIMEOUT)
        assert job.wait_for_exit(None) == ExitCode.FINISHED


def test_preempted_night_whose_disk_was_replaced_stops(jobs, start_node):
    job = start_node("disk/1", ENDLESS_STEP_COUNT)
    job.wait_for_step(2)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    shutil.rmtree(jobs.directory / "disk")
    start_node("disk/1", 2, settings=SHORT_TIMEOUT).wait_for_exit(ExitCode.CHECKPOINT_LOST)
