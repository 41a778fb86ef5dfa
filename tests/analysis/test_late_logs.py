"""Logs of an earlier launch that arrive late do not describe the current one."""

import shutil

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.logs.control_events import CheckpointSaved, JobEnded, JobStarted, OutcomeConfirmed
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records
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


def test_outcome_of_a_standby_with_an_earlier_clock_is_shown():
    log = EditableLog()
    started = log.find_record("job_started")
    started["time"] += 3600
    log.omit_event(log.find_record("job_ended"))
    log.add_process("coordinator:1", JobStarted(started["config"]), JobEnded(0, "finished", 45))
    assert summarize_records(log.records).ended


def create_running_log(first_step):
    log = EditableLog()
    log.find_record("generation_started").update(generation=2, first_step=first_step)
    for record in log.records:
        record["time"] += 3600
    log.omit_event(log.find_record("job_ended"))
    return log, JobStarted(log.find_record("job_started")["config"])


def test_confirmation_of_a_standby_with_an_earlier_clock_is_shown():
    log, started = create_running_log(first_step=20)
    ended = JobEnded(0, "finished", 45, is_provisional=True)
    log.add_process("coordinator:1", started, ended, OutcomeConfirmed(1, "evaluation failed", 10))
    assert summarize_records(log.records).ended == JobEnded(1, "evaluation failed", 45)


@pytest.mark.parametrize("saved_step", [20, 40], ids=["resumed", "abandoned"])
def test_late_outcome_of_an_earlier_launch_is_not_shown(saved_step):
    log, started = create_running_log(first_step=20)
    events = [started, CheckpointSaved(1, saved_step, 0.1, {}), JobEnded(0, "finished", saved_step)]
    log.add_process("coordinator:1", *events, OutcomeConfirmed(0, "finished", saved_step))
    assert summarize_records(log.records).ended is None


def test_outcome_is_shown_after_the_clock_of_the_only_leader_was_set_back():
    log = EditableLog()
    log.find_record("job_started")["time"] += 3600
    log.find_record("job_ended").update(exit_code=1, saved_step=None)
    assert summarize_records(log.records).ended.exit_code == 1
