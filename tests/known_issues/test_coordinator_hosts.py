"""A coordinator's clock or own arguments must not decide the job's result."""

from ltps.checkpoint.records import RunRecord
from ltps.coordinator.run_request import RunRequest
from ltps.coordinator.run_tracker import _list_changed_keys
from ltps.logs.control_events import JobEnded
from tests.analysis.synthetic_job import summarize_records
from tests.analysis.test_late_logs import create_running_log
from tests.known_issues.support import mark_known_issue


@mark_known_issue("a summary is rebuilt from the coordinators' logs in wall-clock order")
def test_outcome_of_a_standby_with_an_earlier_clock_is_shown_without_the_saved_summary():
    log, started = create_running_log(first_step=0)
    log.add_process("coordinator:1", started, JobEnded(0, "finished", 45))
    assert summarize_records(log.records[-2:] + log.records[:-2]).ended


@mark_known_issue("the run's record has only the arguments of its workers and of one leader")
def test_standby_without_workers_resumes_with_its_own_arguments():
    run = RunRecord({"job.arguments": ["leader"]}, coordinator_directories={0: "out", 1: "out"})
    assert not _list_changed_keys(run, {"job.arguments": ["standby"]}, RunRequest())
