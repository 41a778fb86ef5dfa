"""A coordinator's clock must not decide the job's result."""

from ltps.logs.control_events import JobEnded
from tests.analysis.synthetic_job import summarize_records
from tests.analysis.test_late_logs import create_running_log
from tests.known_issues.support import mark_known_issue


@mark_known_issue("a summary is rebuilt from the coordinators' logs in wall-clock order")
def test_outcome_of_a_standby_with_an_earlier_clock_is_shown_without_the_saved_summary():
    log, started = create_running_log(first_step=0)
    log.add_process("coordinator:1", started, JobEnded(0, "finished", 45))
    assert summarize_records(log.records[-2:] + log.records[:-2]).ended
