"""A rerun must not depend on which coordinator gets the lease."""

import socket

import numpy as np

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST
from tests.launcher.scripts import create_script
from tests.recovery.test_standby_failures import (
    SETTINGS,
    TRAINING_ROLES,
    create_address,
    etcd,  # noqa: F401
)
from tests.support.scripts import wait_while_running


def test_rerun_resumes_under_a_standby_that_missed_the_failed_launch(jobs, etcd):  # noqa: F811
    script = create_script(in_step="assert trainer.step_index < int(os.environ['FAILING_STEP'])")
    settings = {"metadata.etcd_endpoints": etcd.endpoints, "job.step_count": 4}
    job_file = jobs.write_job(script, SETTINGS | settings)
    jobs.coordinator = ",".join(addresses := [create_address() for _ in range(2)])

    def start_trainer(failing_step):
        environment = {"FAILING_STEP": str(failing_step)}
        return jobs.start_node(job_file, "trainer", environment=environment, **TRAINING_ROLES)

    first = jobs.start_node(job_file, "first", run_coordinator=True)
    for host in first, start_trainer(2):
        host.wait_for_exit(ExitCode.FAILED)
    with socket.socket(type=socket.SOCK_DGRAM) as reservation:
        reservation.bind((LOOPBACK_HOST, int(addresses[0].rpartition(":")[2])))
        standby = jobs.start_node(job_file, "standby", run_coordinator=True)
        standby.wait_for_event("job_started")
    trainer = start_trainer(4)
    wait_while_running(
        standby, lambda: "has no trace of" in str(standby.read_events("recovery_blocked"))
    )
    for host in jobs.start_node(job_file, "first", run_coordinator=True), standby, trainer:
        host.wait_for_exit()
    np.testing.assert_array_equal(standby.load_model()["weight"], 4)
