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

import signal, subprocess
def end_programs(_):
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1):
        program = subprocess.Popen(["sleep", "600"])
        program.send_signal(number)
        assert program.wait(60) == -number
source = torch.utils.data.DataLoader(range(10**6), num_workers=2, worker_init_fn=end_programs)
"""
PIPE_SETUP = """
import subprocess
class Lines(torch.utils.data.IterableDataset):
    def __iter__(self):
        with subprocess.Popen(["seq", "-f", "%0999g", "0", "1199"], stdout=subprocess.PIPE) as pipe:
            yield from map(int, pipe.stdout)
source = torch.utils.data.DataLoader(Lines(), 4, num_workers=int(sys.argv[1]))
"""
PIPE_STEP = """
assert trainer.is_skipping or batch.tolist() == [4 * trainer.step_index + i for i in range(4)]
if trainer.step_index == 20 and trainer.generation == 1:
    os.killpg(0, 15)
    time.sleep(0.1)
"""


@pytest.mark.parametrize("signals", [[signal.SIGTERM], [signal.SIGUSR1], STOP_SIGNALS])
def test_job_with_loader_processes_saves_at_a_signal_to_all_processes(jobs, signals):
    job_file = jobs.write_job(create_script(LOADER_SETUP), SETTINGS)
    job = jobs.start_job(job_file)
    job.wait_for_step(20)
    for number in signals:
        job.signal_host(number)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert "Traceback" not in job.read_output()
    assert job.read_events("checkpoint_saved")[-1]["step"] > 20


@pytest.mark.parametrize("process_count", [0, 1])
def test_signal_that_ends_a_datasets_program_loses_no_data(jobs, process_count):
    settings = {**SETTINGS, "cluster.worker_count": 1, "job.arguments": [str(process_count)]}
    job_file = jobs.write_job(create_script(PIPE_SETUP, PIPE_STEP), settings)
    jobs.run_job(job_file, ExitCode.TERMINATED)
    assert (jobs.run_job(job_file).load_model()["weight"] == 300).all()


def test_script_that_fails_because_of_the_signal_still_saves(jobs):
    setup = "import subprocess\nreader = subprocess.Popen(['sleep', '600'])"
    job_file = jobs.write_job(create_script(setup, "assert reader.poll() is None"), SETTINGS)
    job = jobs.start_job(job_file, overrides={"job.max_restart_count": 1})
    job.wait_for_step(20)
    job.signal_host(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert job.read_events("checkpoint_saved")[-1]["step"] > 20
