"""The same commands have the same effect, whichever coordinator leads."""

import signal
import socket
import time

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST
from ltps.launcher.fault_state import FaultState, write_active_faults
from ltps.link.transport.faults_file import FaultFile
from tests.recovery.test_standby_failures import create_address, etcd, write_job  # noqa: F401
from tests.support.jobs import run_ltps
from tests.support.scripts import wait_for_exit, wait_while_running

SETTINGS = {"cluster.worker_count": 2, "checkpoint.interval_s": 1}
ARGUMENTS = {"a": "first", "b": "second"}


@pytest.fixture
def job_file(jobs, etcd):  # noqa: F811
    jobs.coordinator = ",".join(create_address() for _ in range(2))
    return write_job(jobs, etcd, SETTINGS)


def start_host(jobs, job_file, name, argument):
    """All hosts have the same relative --output-directory. Host "a" has the servers."""
    (directory := jobs.directory / name).mkdir(exist_ok=True)
    prefix = ["sh", "-c", 'cd "$0" && exec "$@" --output-directory=output', str(directory)]
    return jobs.start_node(
        *(job_file, f"{name}/output", "--run-coordinator"),
        overrides={"job.arguments": [argument]},
        command_prefix=prefix,
        worker_count=1,
        server_count=2 * (name == "a"),
    )


def start_hosts(jobs, job_file):
    """Return the leader and the standby of a job that has saved a checkpoint."""
    leader = start_host(jobs, job_file, "a", ARGUMENTS["a"])
    leader.wait_for_event("job_started")
    standby = start_host(jobs, job_file, "b", ARGUMENTS["b"])
    standby.wait_for_event("checkpoint_saved")
    return leader, standby


def test_standby_with_its_own_arguments_leads_a_resume(jobs, job_file):
    hosts = start_hosts(jobs, job_file)
    for host in hosts:
        host.process.terminate()
    for host in hosts:
        wait_for_exit(host, 90, ExitCode.TERMINATED)
    (jobs.directory / "finish").touch()
    port = int(jobs.coordinator.split(",")[0].rpartition(":")[2])
    for argument, exit_code in ("third", ExitCode.INVALID_INPUT), ("second", ExitCode.FINISHED):
        start_time = time.time()
        with socket.socket(type=socket.SOCK_DGRAM) as reservation:  # For coordinator:0.
            reservation.bind((LOOPBACK_HOST, port))
            leader = start_host(jobs, job_file, "b", argument)
            leader.wait_for_event("job_started", lambda item, t=start_time: item["time"] > t)
        for host in start_host(jobs, job_file, "a", ARGUMENTS["a"]), leader:
            wait_for_exit(host, 120, exit_code)


def test_fault_rules_are_shown_and_cleared_on_the_other_host(jobs, job_file):
    leader, standby = start_hosts(jobs, job_file)

    def wait_for_rules(host, text):
        wait_while_running(host, lambda: text in run_ltps("faults", host.output_directory).stdout)

    for _ in range(2):
        run_ltps("faults", leader.output_directory, "--set=delay_ms=1")
        wait_for_rules(standby, "delay_ms")
        run_ltps("faults", standby.output_directory, "--clear")
        wait_for_rules(leader, "no fault rules")


def test_second_clear_removes_the_rules_that_another_coordinator_has_set(tmp_path):
    state, rules = FaultState(None), FaultFile.model_validate({"rule": [{"drop": 0.5}]})
    for _ in range(2):
        state.merge_rules((state.rules[0] + 1, rules.model_dump_json()))
        state.follow_file(tmp_path)
        write_active_faults(tmp_path, FaultFile())
        state.follow_file(tmp_path)
    assert FaultFile.model_validate_json(state.rules[1]).rule == []


def test_standby_with_its_own_arguments_adopts_a_restarted_job(jobs, etcd):  # noqa: F811
    job_file = write_job(jobs, etcd, {"cluster.worker_count": 2})
    coordinators = ",".join(create_address() for _ in range(2))

    def start_host(name):
        (directory := jobs.directory / name).mkdir()
        command = ["node", job_file, "--output-directory=output", "--run-coordinator", "--restart"]
        command += ["--workers=1", "--servers=1", "--site=main", f"--set=job.arguments=['{name}']"]
        command += ["--coordinator", coordinators, "--secret-file", jobs.secret_file]
        prefix = ["env", "-C", directory]
        return jobs.start_command(command, f"{name}/output", command_prefix=prefix)

    leader = start_host("leader")
    leader.wait_for_event("job_started")
    standby = start_host("standby")
    leader.wait_for_step(5)
    leader.signal_node("coordinator:0", signal.SIGSTOP)
    standby.wait_for_event("job_started", node="coordinator:1")
    (jobs.directory / "finish").touch()
    standby.wait_for_exit()
