"""A further launch of a run must judge it by its current script."""

from ltps.checkpoint.score import read_score
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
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
