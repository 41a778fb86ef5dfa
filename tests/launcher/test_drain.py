"""`ltps drain`, and a host that leaves on a signal, move shards without a rollback."""

import re

import numpy as np

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.jobs import run_ltps

SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT, "cluster.shard_count": 3}


def check_final_model(job):
    job.wait_for_step(job.get_status()["step"] + 50)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    assert len(job.read_events("generation_started")) == 1
    run_ltps("export", job.output_directory, job.output_directory / "model.safetensors")
    np.testing.assert_array_equal(job.load_model()["weight"], job.get_status()["saved_step"])


def test_command_drains_a_server(jobs):
    job = jobs.start_job(jobs.write_job(create_script(), SETTINGS))
    directory = job.output_directory
    job.wait_for_step(5)
    assert "is no server" in run_ltps("drain", directory, "server:9", expected_exit_code=2).stderr
    assert run_ltps("drain", directory, "server:1").stdout == "drained server:1\n"
    job.signal_node("server:1")
    check_final_model(job)
    assert "no job is" in run_ltps("drain", directory, "server:1", expected_exit_code=2).stderr


def test_signalled_host_hands_over_its_shard(jobs):
    job_file = jobs.write_job(create_script(), SETTINGS)
    job = jobs.start_node(job_file, "first", worker_count=2, server_count=2, run_coordinator=True)
    leaving = jobs.start_node(job_file, "second", server_count=1)
    job.wait_for_step(5, node="server:2")
    leaving.process.terminate()
    leaving.wait_for_exit(ExitCode.TERMINATED)
    check_final_model(job)
    assert [event["reason"] for event in job.read_events("node_lost")] in (
        [],
        ["its host has left the job"],
    )
    [name] = re.findall(r"(\S+) is drained", job.read_output())  # Indices follow the join order.
    assert len(job.read_events("process_stopped", node=name)) == 1
