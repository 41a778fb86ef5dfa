"""No verdict is good because events are missing."""

import signal

import pytest

from ltps.analysis.report import build_report
from ltps.analysis.summary_file import load_summary
from ltps.logs.control_events import JobEnded, JobStarted, OutcomeConfirmed
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records, write_logs
from tests.launcher.scripts import create_script
from tests.support.jobs import run_ltps
from tests.support.scripts import SINGLE_WORKER, continue_script, wait_for_script, write_job


def get_verdict(records, is_alive=False):
    return build_report(summarize_records(records), is_alive).verdict


@pytest.mark.parametrize(("node", "subject"), [("worker:3", "worker:3"), ("server:2", "shard 2")])
@pytest.mark.parametrize(
    "lost_steps", [range(170, 201), range(40, 70), range(201), range(199, 201)]
)
def test_steps_that_no_log_has_are_named(node, subject, lost_steps):
    records, step = [], 0
    for record in EditableLog(step_count=200).records:
        step = 200 if record["event"] == "job_ended" else record.get("step", step)
        if record["node"] != node or step not in lost_steps:
            records.append(record)
    verdict = get_verdict(records)
    if len(lost_steps) == 2:
        assert verdict.level == "good"
    else:
        assert verdict.title == "Warning: check the model"
        assert f"of the steps of {subject}, whose host" in " ".join(verdict.problems)


@pytest.mark.parametrize(
    ("exit_code", "is_alive", "level"),
    [(None, True, "warning"), (None, False, "failed"), (1, False, "failed"), (0, False, "good")],
)
def test_provisional_outcome_needs_its_confirmation(exit_code, is_alive, level):
    log = EditableLog()
    log.find_record("job_ended")["is_provisional"] = True
    if exit_code is not None:
        closed = log.find_record("log_closed", node="coordinator:0")
        log.insert_event(closed, OutcomeConfirmed(exit_code, "reason", 45))
    assert get_verdict(log.records, is_alive).level == level


@pytest.mark.parametrize("has_leaders_end", [True, False])
def test_standby_confirms_the_outcome_of_a_lost_leader(has_leaders_end):
    log = EditableLog()
    ended = log.find_record("job_ended") | {"is_provisional": True}
    log.omit_event(log.find_record("job_ended"))
    log.add_process("coordinator:1", OutcomeConfirmed(0, "finished", 45))
    log.records[-1]["time"] = ended["time"] + 5
    log.records += [ended | {"sequence": 10**6}] * has_leaders_end
    assert get_verdict(log.records).level == "good"


@pytest.mark.parametrize("incarnation", ["a", "z"])
def test_last_launch_counts_although_the_summary_is_lost(tmp_path, incarnation):
    log = EditableLog()
    config = log.find_record("job_started")["config"]
    log.add_process("coordinator:0", JobStarted(config), JobEnded(4, "diverged", 50))
    for record in log.records[-2:]:
        record |= {"incarnation": incarnation, "time": log.records[-3]["time"] + 100}
    write_logs(tmp_path, log.records)
    assert load_summary(tmp_path).ended.reason == "diverged"


def test_verify_reports_an_empty_coordinator_log_as_incomplete(jobs):
    job = jobs.run_job(jobs.write_job(create_script(), {"job.step_count": 10}))
    for path in job.output_directory.glob("logs/coordinator-*/*"):
        path.write_bytes(b"")
    run_ltps("verify", job.output_directory, expected_exit_code=2)
    run_ltps("report", job.output_directory)


def test_steps_of_processes_without_any_log_are_named(jobs):
    """The logs are as after the loss of the disk of the coordinator and worker 0."""
    job_file = jobs.write_job(create_script())
    job = jobs.run_job(job_file, overrides={"job.step_count": 10})
    lost = [job.get_process(node)["incarnation"] for node in ("coordinator:0", "worker:0")]
    jobs.run_job(job_file, overrides={"job.step_count": 20})
    records = [record for record in job.read_events() if record["incarnation"] not in lost]
    assert get_verdict(job.read_events()).level == "good"
    assert "50.0% of the steps of worker:0," in " ".join(get_verdict(records).problems)


def test_step_that_a_killed_server_never_closed_is_not_missing(jobs):
    script = """
    model = UseCounts(128)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(40)):
            if index == 2:
                wait_for_fault()
            trainer.minimize_loss(model(index))
    """
    settings = SINGLE_WORKER | {"cluster.shard_count": 3, "cluster.failure_timeout_s": 60}
    job = jobs.start_job(write_job(jobs, script, settings | {"transport.host_relay": False}))
    wait_for_script(jobs, job)
    job.signal_node("server:1", signal.SIGSTOP)
    continue_script(jobs)
    job.wait_for_event("step_closed", hop="shard", step=2)
    job.signal_node("server:1")
    job.wait_for_exit()
    assert "the logs lack" not in str(job.get_report()["verdict"])
