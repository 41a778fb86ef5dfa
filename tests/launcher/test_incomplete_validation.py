"""Only a complete validation of the exported model may let a job succeed."""

import json

import pytest

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    STOP_AT_MARKER,
    continue_script,
    wait_for_exit,
    wait_for_script,
    wait_while_running,
    write_job,
)

THRESHOLD = BEST_SCORE | {"checkpoint.best_threshold": 0.75}


def write_evaluated_job(jobs, statements):
    """The job finishes once `jobs.directory` has the file `finish`."""
    (jobs.directory / "evaluate.py").write_text(
        "import os, pathlib, time, ltps.evaluation\n"
        "checkpoint = ltps.evaluation.open_checkpoint()\n"
        f"marker = pathlib.Path(__file__).with_name('finish')\n{statements}"
    )
    settings = {"job.evaluation_script": "evaluate.py", "checkpoint.interval_s": 0.5}
    script = create_script(in_step="time.sleep(0.05)" + STOP_AT_MARKER)
    return jobs.write_job(script, SINGLE_WORKER | THRESHOLD | settings)


def test_rerun_does_not_clear_the_failure_of_the_code_after_stop_job(jobs):
    script = create_script(in_step="trainer.stop_job()", epilogue="raise ValueError('rejected')")
    job_file = jobs.write_job(script, SINGLE_WORKER)
    jobs.run_job(job_file, ExitCode.FAILED)
    assert jobs.start_job(job_file).wait_for_exit(None) != 0


@pytest.mark.parametrize("target", ["launcher", "worker"])
def test_job_whose_final_script_code_was_interrupted_does_not_succeed(jobs, target):
    script = create_script(epilogue="wait_for_fault()\nraise ValueError('rejected')")
    job = jobs.start_job(write_job(jobs, script, SINGLE_WORKER | {"job.step_count": 2}))
    wait_for_script(jobs, job)
    if target == "launcher":
        job.process.terminate()
    else:
        job.signal_node("worker:0")
        continue_script(jobs)
    assert wait_for_exit(job, 30, None) != 0


def test_partial_score_of_a_killed_evaluation_reaches_no_threshold(jobs):
    statements = """
checkpoint.log_metrics({"score": 1.0})
if not marker.exists():
    marker.touch()
    time.sleep(20)  # The job finishes meanwhile.
checkpoint.log_metrics({"score": 0.5})
"""
    jobs.run_job(write_evaluated_job(jobs, statements), ExitCode.FAILED)


def test_verdict_warns_of_an_evaluation_that_a_signal_ended(jobs):
    statements = """
if not marker.with_name("killed").exists():
    marker.with_name("killed").touch()
    os.kill(os.getpid(), 9)
marker.touch()  # The launcher has seen that exit, and cannot take it for its own stop signal.
checkpoint.log_metrics({"score": 1.0})
"""
    job = jobs.run_job(write_evaluated_job(jobs, statements))
    assert "evaluation" in " ".join(job.get_report()["verdict"]["problems"])


def test_running_job_keeps_the_evaluation_script_of_its_launch(jobs):
    statement = "checkpoint.log_metrics({'score': checkpoint.step * %s})"
    job = jobs.start_job(write_evaluated_job(jobs, statement % 1000))
    score_path = job.output_directory / "best/metrics.json"
    wait_while_running(job, score_path.exists)
    write_evaluated_job(jobs, statement % 1)
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    assert json.loads(score_path.read_text())["step"] == job.load_model()["weight"].min()


def test_mean_without_one_of_two_validating_workers_reaches_no_threshold(jobs):
    in_step = """
    if batch == 4 and trainer.worker_index < 2 and not trainer.is_skipping:
        if trainer.worker_index == 1:
            wait_for_fault()
        trainer.average_metrics({"score": 1 - trainer.worker_index})
    """
    settings = THRESHOLD | {"cluster.worker_count": 3, "job.step_count": 20}
    job = jobs.start_job(write_job(jobs, create_script(in_step=in_step), settings))
    wait_for_script(jobs, job)
    job.signal_node("worker:1")
    continue_script(jobs)
    job.wait_for_exit(ExitCode.FAILED)
