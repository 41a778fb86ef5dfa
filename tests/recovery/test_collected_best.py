"""A resume on empty stores must return the best checkpoint to them."""

import shutil

from safetensors.numpy import load_file

from tests.launcher.scripts import create_script
from tests.launcher.test_reruns import PEAK_AT_STEP_2
from tests.support.scripts import BEST_SCORE, SINGLE_WORKER


def test_best_checkpoint_returns_to_empty_stores_and_outlives_the_output_directory(jobs, tmp_path):
    job_file = jobs.write_job(create_script(in_step=PEAK_AT_STEP_2), SINGLE_WORKER | BEST_SCORE)

    def run_host(data_directory, step_count, *flags):
        job = jobs.start_node(
            *(job_file, "output", "--data-directory", tmp_path / data_directory, *flags),
            run_coordinator=True,
            server_count=2,
            worker_count=1,
            overrides={"job.step_count": step_count},
        )
        job.wait_for_exit()
        return job.output_directory

    run_host("first", 4)
    shutil.rmtree(run_host("second", 6))
    directory = run_host("second", 8, "--resume")
    assert (load_file(directory / "best/model.safetensors")["weight"] == 2).all()
