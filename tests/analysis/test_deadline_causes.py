"""Real processes: `ltps verify` tells a delay in ltps from a pause or a slow script."""

import json
import signal
import time
from pathlib import Path

import pytest

from tests.support.jobs import PRIORITY_PREFIX, run_ltps
from tests.support.slow_steps import delay_steps

SCRIPT = Path(__file__).with_name("dense_script.py")
DELAY_S = 4
SETTINGS = {"job.step_count": 20, "sync.step_deadline_ms": 1500, "cluster.failure_timeout_s": 60}
PLANTED_DELAY = """
import importlib, itertools, time

def sleep(duration_s):
    time.sleep(duration_s)

def spin(duration_s):
    end_cpu_s = time.thread_time() + duration_s
    while time.thread_time() < end_cpu_s:
        pass

owner = getattr(importlib.import_module("{0}"), "{1}")
method, call_counter = getattr(owner, "{2}"), itertools.count()

def call_after_delay(*arguments, **options):
    if next(call_counter) == 10:
        {function}({delay_s})
    return method(*arguments, **options)

setattr(owner, "{2}", call_after_delay)
"""
SHARD = ("ltps.exchange.owner.owner", "Owner", "_sum_bucket")
PUSH = ("ltps.exchange.worker.gradient", "Gradient", "refuse_non_finite")


def get_deadline_result(job, expected_exit_code: int) -> dict:
    result = run_ltps(
        "verify", job.output_directory, "--json", expected_exit_code=expected_exit_code
    )
    return json.loads(result.stdout)["promises"][2]


@pytest.mark.parametrize("function", ["sleep", "spin"])
@pytest.mark.parametrize("target", [SHARD, PUSH], ids=["shard", "push_gradient"])
def test_delay_planted_in_ltps_is_a_violation(jobs, tmp_path, target, function):
    source = PLANTED_DELAY.format(*target, function=function, delay_s=DELAY_S)
    (tmp_path / "sitecustomize.py").write_text(source)
    settings = SETTINGS | {"cluster.shard_count": 1, "cluster.server_count": 2}
    job = jobs.run_job(
        jobs.write_job(SCRIPT, settings),
        environment={"PYTHONPATH": str(tmp_path)},
        command_prefix=PRIORITY_PREFIX,
    )
    violation = get_deadline_result(job, expected_exit_code=1)["violations"][0]
    assert ("ltps blocked server:" if target == SHARD else "step 10 took") in violation


def test_paused_server_explains_a_miss_but_the_deadline_does_not_pass(jobs):
    job_file = jobs.write_job(SCRIPT, SETTINGS | {"job.step_count": 150})
    with delay_steps(jobs.directory, first_step=50) as prefix:
        job = jobs.start_job(job_file, command_prefix=[*PRIORITY_PREFIX, *prefix])
        job.wait_for_step(10)
        job.signal_node("server:0", signal.SIGSTOP)
    time.sleep(DELAY_S)
    job.signal_node("server:0", signal.SIGCONT)
    job.wait_for_exit()
    promise = get_deadline_result(job, expected_exit_code=3)
    assert promise["status"] == "missed"
    assert "server:0 did not run for" in str(promise["notes"])
