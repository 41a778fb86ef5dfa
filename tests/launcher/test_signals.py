"""Preemption: a scheduler signals every process of a job, and the job saves first."""

import signal

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.launcher.signals import STOP_SIGNALS
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script

SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT, "checkpoint.interval_s": 3600}
LOADER_SETUP = """
import multiprocessing
child = multiprocessing.Process(target=time.sleep, args=[600])
child.start()
time.sleep(0.2)
child.terminate()
child.join()
assert child.exitcode == -15
source = torch.utils.data.DataLoader(range(10**6), num_workers=2)
"""


@pytest.mark.parametrize("signals", [[signal.SIGTERM], [signal.SIGUSR1], STOP_SIGNALS])
def test_loader_processes_survive_until_the_checkpoint_is_saved(jobs, signals):
    job_file = jobs.write_job(create_script(LOADER_SETUP), SETTINGS)
    job = jobs.start_job(job_file)
    job.wait_for_step(20)
    for number in signals:
        job.signal_host(number)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert "Traceback" not in job.read_output()
    assert job.read_events("checkpoint_saved")[-1]["step"] > 20


def test_script_that_fails_because_of_the_signal_still_saves(jobs):
    setup = "import subprocess\nreader = subprocess.Popen(['sleep', '600'])"
    job_file = jobs.write_job(create_script(setup, "assert reader.poll() is None"), SETTINGS)
    job = jobs.start_job(job_file, overrides={"job.max_restart_count": 1})
    job.wait_for_step(20)
    job.signal_host(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert job.read_events("checkpoint_saved")[-1]["step"] > 20
