"""Each integration gives the weights and metrics of the framework's DistributedDataParallel run."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from torch.utils._pytree import tree_flatten

from ltps.exchange.assignment import ExitCode
from tests.integrations.torchrun import run_two_ranks
from tests.support.jobs import wait_until
from tests.training.settings import EXACT_MODE

SCRIPTS_DIRECTORY = Path(__file__).parent / "scripts"
EXPECTED_NOTICES = ("all checkpoint replicas are on one host", "every restore reads")


@contextlib.contextmanager
def hold_worker(jobs, job_file, step):
    """Start the job. Yield it and the pid of worker 1, which waits after `step` steps."""
    path = jobs.directory / f"fault-{step}"
    path.touch()
    job = jobs.start_job(job_file)

    def find_markers():
        assert job.process.poll() is None, job.read_output()
        return list(jobs.directory.glob(f"waiting-{step}-*"))

    yield job, int(wait_until(find_markers)[0].name.rpartition("-")[2])
    path.unlink()


def assert_results_equal(directory, expected_directory):
    for name in "results-0.json", "results-1.json":
        actual, expected = (
            tree_flatten(json.loads((item / name).read_text()))
            for item in (directory, expected_directory)
        )
        assert actual[1] == expected[1]
        assert actual[0] == pytest.approx(expected[0], abs=1e-4)


@pytest.mark.parametrize(
    ("case", "stop_step", "kill_step"),
    [
        ("lightning", 7, 16),
        ("lightning manual", 10, 16),
        ("lightning hooks", 10, 17),
        ("transformers", 10, 17),
        ("transformers stream", 8, 16),
        ("accelerate", 7, 16),
    ],
)
def test_job_equals_ddp_after_a_stop_and_a_kill(jobs, case, stop_step, kill_step):
    name, *options = case.split()
    script = SCRIPTS_DIRECTORY / f"train_{name}.py"
    directory, expected_directory = jobs.directory, jobs.directory / "reference"
    expected_directory.mkdir()
    run_two_ranks(script, expected_directory, *options)
    settings = EXACT_MODE | {"job.arguments": [directory, *options], "checkpoint.interval_s": 0.1}
    job_file = jobs.write_job(script, settings)

    with hold_worker(jobs, job_file, stop_step) as (job, _):
        job.signal_host(signal.SIGTERM)
        job.wait_for_event("job_ended")
    job.wait_for_exit(ExitCode.TERMINATED)
    assert job.read_events("checkpoint_saved")[-1]["step"] == stop_step
    with hold_worker(jobs, job_file, kill_step) as (job, pid):
        os.kill(pid, signal.SIGKILL)
    job.wait_for_exit()

    torch.testing.assert_close(
        load_file(job.output_directory / "model.safetensors"),
        load_file(expected_directory / "model.safetensors"),
        rtol=0,
        atol=1e-4,
    )
    assert_results_equal(directory, expected_directory)
    notices = {event["message"] for event in job.read_events("model_notice")}
    assert not [item for item in notices if not item.startswith(EXPECTED_NOTICES)]
