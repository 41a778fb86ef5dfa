"""A good night must get no warning."""

from ltps.analysis.report import build_report
from ltps.analysis.status import find_current_bias
from ltps.logs.control_events import JobStarted, NodeJoined, OutcomeConfirmed
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records


def test_standby_that_leads_after_the_end_is_no_further_run():
    log = EditableLog()
    end_time = (ended := log.find_record("job_ended"))["time"]
    ended["time"] += 1
    started = JobStarted(log.find_record("job_started")["config"])
    log.add_process("coordinator:1", started, OutcomeConfirmed(0, "finished", 45))
    for record in log.records[-2:]:
        record["time"] = end_time + 5
    problems = build_report(summarize_records(log.records), False).verdict.problems
    assert [problem for problem in problems if "trained nothing" in problem] == []


def test_uniform_loss_names_no_link_after_workers_change_hosts():
    log = EditableLog(step_count=200, get_loss=lambda step: 0.03)
    nodes = [f"server:{index}" for index in range(6)] + [f"worker:{index}" for index in range(12)]
    for node in nodes:
        log.insert_event(log.find_record("generation_started"), NodeJoined(node, "a", node))
    if find_current_bias(summarize_records(log.records)):
        raise RuntimeError("the control has a finding")
    for node in nodes[6:9]:
        log.insert_event(log.find_record("job_ended"), NodeJoined(node, "a", "server:0"))
    assert find_current_bias(summarize_records(log.records)) == []
