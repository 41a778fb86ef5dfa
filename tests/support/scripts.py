"""Runs short training scripts with interruptions, and compares them with plain PyTorch."""

import runpy
import sys
from textwrap import dedent
from unittest import mock

import numpy as np
from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.support.jobs import wait_until
from tests.training.settings import EXACT_MODE, ROLLBACKS

SINGLE_WORKER = {**EXACT_MODE, "cluster.worker_count": 1, "cluster.shard_count": 1}
BEST_SCORE = {"checkpoint.best_metric": "score", "checkpoint.best_mode": "max"}
STOP_SIGNAL = "SIGTERM"
"""As an interruption: the job gets this signal once its script calls `wait_for_stop_signal`."""

SCRIPT_HEADER = '''
import itertools, math, os, random, sys, time
from pathlib import Path
import torch
from torch import nn
from torch.optim import SGD, lr_scheduler
from torch.utils import data
import ltps.torch
from ltps.torch import Trainer

DIRECTORY = Path(__file__).parent

class UseCounts(nn.Module):
    """SGD with lr = worker count adds 1 to `counts[i]` for each use of sample i."""
    def __init__(self, sample_count):
        super().__init__()
        self.counts = nn.Parameter(torch.zeros(sample_count))

    def forward(self, indices):
        selected = self.counts[torch.as_tensor(indices)]
        return 1 - (selected - selected.detach()).sum()

def wait_for_stop_signal():
    if "EXPECTS_STOP_SIGNAL" in os.environ:
        (DIRECTORY / "waiting").touch()
        time.sleep(300)

def wait_for_fault():
    (DIRECTORY / "waiting").touch()
    while not (DIRECTORY / "continue").exists():
        time.sleep(0.02)
'''

PLAIN_TRAINER = '''
class Trainer:
    """The Trainer's interface in single-process PyTorch."""
    is_skipping = is_finished = False
    worker_index = step_index = step_count = 0

    def __init__(self, model, optimizer, scheduler=None, **options):
        self.model, self.optimizer, self.scheduler = model, optimizer, scheduler

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        from safetensors.torch import save_file
        save_file(self.model.state_dict(), DIRECTORY / "reference.safetensors")

    def iterate_batches(self, source, epoch_count=None):
        return map(self.begin_iteration, source)

    def begin_iteration(self, batch):
        self.step_index = self.step_count
        return batch

    def average_metrics(self, values):
        return values

    def clip_gradient_norm(self, max_norm):
        nn.utils.clip_grad_norm_(self.model.parameters(), max_norm)

    def minimize_loss(self, loss):
        loss.backward()
        self.step()

    def step(self, loss=None):
        self.optimizer.step()
        self.model.zero_grad()
        if self.scheduler:
            self.scheduler.step()
        self.step_count += 1
'''

DISK_FAULTS = """
import errno, os, time
from pathlib import Path

directory, fsync = Path(__file__).parents[1], os.fsync

def sync_with_faults(descriptor):
    while (directory / "disk-hangs").exists():
        time.sleep(0.02)
    if (directory / "disk-is-full").exists():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    fsync(descriptor)

os.fsync = sync_with_faults
"""
STOP_AT_MARKER = """
if os.path.exists(os.path.join(os.path.dirname(__file__), "finish")):
    trainer.stop_job()
"""
"""For `create_script`: the job finishes once `jobs.directory` has the file `finish`."""


def write_job(jobs, script, settings=None):
    return jobs.write_job(SCRIPT_HEADER + dedent(script), settings)


def run_reference(jobs, script):
    """Return the state_dict that `script` trains in single-process PyTorch."""
    path = jobs.directory / "reference.py"
    path.write_text(SCRIPT_HEADER + PLAIN_TRAINER + dedent(script))
    with mock.patch("sys.path", [str(jobs.directory), *sys.path]):
        runpy.run_path(str(path))
    return load_file(jobs.directory / "reference.safetensors")


def assert_equals_pytorch(jobs, job, script):
    expected, actual = run_reference(jobs, script), job.load_model()
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        np.testing.assert_allclose(actual[name], values, rtol=1e-4, atol=1e-5, err_msg=name)


def wait_while_running(job, get_value):
    """Return the first true result of `get_value`, or fail as soon as `job` has exited."""

    def poll_value():
        has_exited = job.process.poll() is not None
        value = get_value()
        assert value or not has_exited, job.read_output()
        return value

    return wait_until(poll_value)


def wait_for_exit(job, timeout_s, expected_exit_code=0):
    """Like `Job.wait_for_exit`, but a hang raises AssertionError, as the marks require."""
    try:
        return job.wait_for_exit(expected_exit_code, timeout_s)
    except TimeoutError as error:
        raise AssertionError(error) from None


def run_until_interruption(jobs, job_file, interruption):
    """Run a job up to `interruption`, which is a step count or STOP_SIGNAL."""
    if interruption != STOP_SIGNAL:
        return jobs.run_job(job_file, overrides={"job.step_count": interruption})
    job = jobs.start_job(job_file, environment={"EXPECTS_STOP_SIGNAL": "1"})
    wait_for_script(jobs, job)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)
    return job


def assert_resume_equals_pytorch(jobs, script, interruptions):
    job_file = write_job(jobs, script, SINGLE_WORKER)
    for interruption in interruptions:
        run_until_interruption(jobs, job_file, interruption)
    job = jobs.start_job(job_file, "--resume")
    job.wait_for_exit()
    assert_equals_pytorch(jobs, job, script)


def create_disk_faults(jobs):
    """Return the environment of a host whose disk fails while a marker is in `jobs.directory`."""
    directory = jobs.directory / "disk-faults"
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(DISK_FAULTS)
    return {"PYTHONPATH": str(directory)}


def wait_for_script(jobs, job):
    """Wait until the script of `job` has called `wait_for_fault` or `wait_for_stop_signal`."""
    wait_while_running(job, (jobs.directory / "waiting").exists)


def continue_script(jobs):
    (jobs.directory / "continue").touch()


def run_with_rollback(jobs, script, settings=None):
    """Kill a server once `script` calls `wait_for_fault`, which returns after the rollback."""
    settings = SINGLE_WORKER | ROLLBACKS | {"cluster.shard_count": 3} | (settings or {})
    job = jobs.start_job(write_job(jobs, script, settings))
    wait_for_script(jobs, job)
    if "checkpoint.best_metric" in settings:
        job.wait_for_event("checkpoint_saved")
    job.signal_node("server:1")
    job.wait_for_event("generation_started", lambda event: event["generation"] > 1)
    continue_script(jobs)
    job.wait_for_exit()
    return job


def assert_equals_pytorch_or_refused(jobs, job, script, construct):
    """An error of `job` must name `construct`."""
    if job.wait_for_exit(None):
        assert construct in job.read_output().splitlines()[-1]
    else:
        assert_equals_pytorch(jobs, job, script)
