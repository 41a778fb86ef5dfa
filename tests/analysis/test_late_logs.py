"""Logs of an earlier launch that arrive late do not describe the current one."""

import shutil

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.scripts import STOP_AT_MARKER, wait_for_exit, wait_while_running


def test_job_that_resumes_in_a_new_output_directory_is_running(jobs, tmp_path):
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    job_file = jobs.write_job(script, {"cluster.worker_count": 1, "transport.encoding": None})
    arguments = job_file, "output", "--data-directory", tmp_path / "data"
    options = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job = jobs.start_node(*arguments, **options)
    job.wait_for_step(5)
    job.process.terminate()
    wait_for_exit(job, 60, ExitCode.TERMINATED)
    saved_step = job.read_events("job_ended")[-1]["saved_step"]
    shutil.rmtree(job.output_directory)
    job = jobs.start_node(*arguments, **options)
    job.wait_for_event("job_ended", exit_code=ExitCode.TERMINATED)
    job.wait_for_step(saved_step + 60)
    status = wait_while_running(
        job, lambda: (status := job.get_status())["step"] > saved_step + 60 and status
    )
    assert status["state"] == "running"
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 60)
    assert job.get_status()["state"] == "finished"
