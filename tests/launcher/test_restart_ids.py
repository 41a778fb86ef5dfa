"""Each restart id discards a run at most once."""

from tests.launcher.scripts import create_script
from tests.support.jobs import run_ltps
from tests.support.scripts import SINGLE_WORKER


def test_requeue_of_an_earlier_restart_id_keeps_the_run(jobs):
    def run_with_restart(restart_id, step_count, expected_exit_code=0):
        options = {"environment": {"LTPS_RESTART_ID": restart_id}}
        job = jobs.start_job(
            job_file, "--restart", overrides={"job.step_count": step_count}, **options
        )
        job.wait_for_exit(expected_exit_code)
        return job

    job_file = jobs.write_job(create_script(), SINGLE_WORKER)
    run_with_restart("a", 2)
    run_with_restart("b", 3)
    job = run_with_restart("a", 2, expected_exit_code=2)
    assert "restart id 'a'" in job.read_output()
    assert job.load_model()["weight"].min() == 3
    run_ltps("report", job.output_directory, "--check")
    assert run_with_restart("c", 1).load_model()["weight"].max() == 1
