"""A further launch of a run must judge it by its current script."""

from safetensors import safe_open

from ltps.checkpoint.score import read_score
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.support.jobs import run_ltps
from tests.support.scripts import BEST_SCORE, SINGLE_WORKER


@mark_known_issue("the best score of average_metrics is kept after the script has changed")
def test_corrected_metric_replaces_the_best_score(jobs):
    for step_count, score in (3, 1000.0), (6, 1.0):
        script = create_script(in_step=f"trainer.average_metrics({{'score': {score}}})")
        job_file = jobs.write_job(
            script, SINGLE_WORKER | BEST_SCORE | {"job.step_count": step_count}
        )
        (job := jobs.start_job(job_file, "--resume")).wait_for_exit()
    assert read_score(job.output_directory / "best").metrics == {"score": 1.0}


@mark_known_issue("the failure of the final script code is attributed to the checkpoint")
def test_resume_without_a_step_whose_final_code_raises_keeps_the_delivered_model(jobs):
    script = create_script(epilogue="assert 'FAILS' not in os.environ")
    job_file = jobs.write_job(script, SINGLE_WORKER | {"job.step_count": 2})
    job = jobs.run_job(job_file)
    jobs.start_job(job_file, "--resume", environment={"FAILS": "1"}).wait_for_exit(None)
    with safe_open(job.output_directory / "model.safetensors", "np") as model:
        assert "ltps_failure" not in model.metadata()
    run_ltps("report", job.output_directory, "--check")
