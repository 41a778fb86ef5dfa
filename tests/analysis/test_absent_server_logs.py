"""`ltps verify` must not take an absent log for a violation."""

import shutil

from ltps.exchange.assignment import ExitCode
from tests.analysis.editable_log import EditableLog
from tests.launcher.scripts import create_script
from tests.support.jobs import run_ltps
from tests.support.scripts import STOP_AT_MARKER, wait_for_exit


def test_replaced_server_causes_no_violation_in_a_new_output_directory(jobs, tmp_path):
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    settings = {"cluster.worker_count": 1, "cluster.shard_count": 3, "transport.encoding": None}
    job_file = jobs.write_job(script, settings)

    def start_hosts():
        options = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
        job = jobs.start_node(job_file, "output", "--data-directory", tmp_path / "data", **options)
        return job, jobs.start_node(job_file, "replaced", server_count=1)

    hosts = start_hosts()
    hosts[0].wait_for_step(5)
    hosts[0].process.terminate()
    for host in hosts:
        wait_for_exit(host, 60, ExitCode.TERMINATED)
        shutil.rmtree(host.output_directory)
    (jobs.directory / "finish").touch()
    hosts = start_hosts()
    for host in hosts:
        wait_for_exit(host, 120)
    run_ltps("verify", hosts[0].output_directory)


def test_lost_host_of_the_coordinator_and_a_server_causes_no_violation_of_promise_1():
    log = EditableLog()
    log.omit_event(log.find_record("generation_started"))  # A later leader has the settings.
    log.records = [item for item in log.records if item["node"] != "server:0"]
    assert log.verify_promises().promises[0].violations == []
