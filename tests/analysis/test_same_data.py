"""Promise 7 in `ltps verify` and in the verdict, on synthetic logs."""

import pytest

from ltps.analysis.report import build_report
from ltps.analysis.status import build_status
from ltps.analysis.verdict import Verdict
from ltps.logs.control_events import GenerationStarted, JobEnded, JobStarted, NodeLost
from ltps.logs.training_events import BatchesSkipped, ReadersChanged
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records

SITE_C = {"c": [8, 9, 10, 11]}


def get_verdict(log: EditableLog) -> Verdict:
    """Return the verdict without verification, as the launcher prints it."""
    return build_report(summarize_records(log.records), is_alive=False).verdict


def create_absence(steps: range, workers: range = range(8, 12), **options) -> EditableLog:
    """Return a log in which `workers` log nothing in `steps`."""
    log = EditableLog(is_absent=lambda worker, step: worker in workers and step in steps, **options)
    log.find_record("job_started")["config"]["data"]["scope"] = "site"
    return log


@pytest.mark.parametrize("is_accepted", [True, False])
def test_batch_that_two_workers_trained_is_a_violation(is_accepted):
    log = create_absence(range(0 if is_accepted else 30, 0 if is_accepted else 45), range(3, 4))
    if not is_accepted:
        log.add_process("worker:3", log.find_worker_step(29) | {"step": 30})
    log.find_worker_step()["partition"] = 2
    violations = log.verify_promises().promises[6].violations
    expected = "generation 1, step 30: the batch of partition 2 was trained twice, by "
    assert violations == [expected + "worker:2, worker:3"] * is_accepted


@pytest.mark.parametrize(("divisor", "status"), [(11, "passed"), (10, "violated"), (1, "violated")])
def test_batch_weight_is_bounded_by_the_loss_limit(divisor, status):
    log = EditableLog()
    log.find_closed_step()["divisor"] = divisor
    assert log.verify_promises().promises[6].status == status


def test_skipped_batch_must_be_counted():
    log = EditableLog(is_skipped=lambda worker, step: (worker, step) == (3, 30))
    promise = log.verify_promises().promises[6]
    assert (promise.status, "1 in site a" in promise.notes[0]) == ("passed", True)
    log.omit_event(log.find_record("steps_skipped"))
    assert "neither trained nor counted" in log.verify_promises().violations[0]


@pytest.mark.parametrize("is_waiting", [False, True])
def test_training_without_a_site_is_a_violation_whatever_the_coordinator_says(is_waiting):
    log = create_absence(range(20, 45))
    log.insert_event(
        log.find_record("job_ended"), ReadersChanged(1, 20, SITE_C, SITE_C, is_waiting)
    )
    assert "4 of 12 partitions had no reader" in log.verify_promises().violations[0]
    assert "site c skipped 55.6% of its batches" in get_verdict(log).problems[0]


def test_training_without_a_site_is_found_without_the_coordinators_events():
    log = create_absence(range(10, 30))
    assert "4 of 12 partitions had no reader" in log.verify_promises().violations[-1]
    log = create_absence(range(20, 45))
    for index in SITE_C["c"]:
        log.insert_event(log.find_record("job_ended"), NodeLost(f"worker:{index}", "timeout"))
    assert "site c skipped 55.6% of its batches" in get_verdict(log).problems[0]


def test_shorter_partitions_are_not_uneven_data():
    log = create_absence(range(20, 45))
    assert log.verify_promises().is_passed
    assert get_verdict(log).level == "good"


@pytest.mark.parametrize(("is_rotated", "level"), [(True, "good"), (False, "warning")])
def test_absent_worker_makes_the_data_uneven_unless_others_read_its_partition(is_rotated, level):
    log = create_absence(range(20, 45), range(3, 4), worker_count=48)
    for step in range(20, 45 if is_rotated else 0):
        log.find_record("worker_step", node=f"worker:{(4 + step % 15) % 16}", step=step)[
            "partition"
        ] = 3
    event = ReadersChanged(1, 20, {"a": [3]}, {} if is_rotated else {"a": [3]}, False)
    log.insert_event(log.find_record("job_ended"), event)
    assert log.verify_promises().is_passed
    verdict = get_verdict(log)
    assert verdict.level == level
    assert is_rotated or "55.6% of the batches of partition 3" in verdict.problems[0]


@pytest.mark.parametrize(("first_step", "stop_step"), [(20, 30), (26, 28)])
def test_absence_that_the_coordinator_and_the_worker_logged_counts_once(first_step, stop_step):
    log = create_absence(range(20, 30), range(3, 4))
    for step, absent in ((20, {"a": [3]}), (stop_step, {})):
        event = ReadersChanged(1, step, absent, absent, False)
        log.insert_event(log.find_record("job_ended"), event)
    log.insert_event(log.find_worker_step(30), BatchesSkipped(first_step, 30 - first_step, 1, 3))
    report = build_report(summarize_records(log.records), is_alive=False)
    counts = [(site.site, site.trained_count, site.skipped_count) for site in report.site_batches]
    assert counts == [("a", 170, 10), ("b", 180, 0), ("c", 180, 0)]
    assert report.partition_batches[3].skipped_count == 10


def test_absence_that_the_coordinator_dates_too_early_includes_no_trained_batch():
    log = create_absence(range(20, 45), range(3, 4))
    log.insert_event(log.find_record("job_ended"), ReadersChanged(1, 17, {"a": [3]}, {}, False))
    report = build_report(summarize_records(log.records), is_alive=False)
    assert report.partition_batches[3].skipped_count == 25


def test_absence_before_the_rotation_starts_counts_for_the_absent_partition():
    log = create_absence(range(20, 45), range(3, 4))
    for step, worker in (43, 4), (44, 5):
        log.find_record("worker_step", node=f"worker:{worker}", step=step)["partition"] = 3
    log.insert_event(log.find_record("job_ended"), ReadersChanged(1, 20, {"a": [3]}, {}, False))
    report = build_report(summarize_records(log.records), is_alive=False)
    assert [item.skipped_count for item in report.partition_batches[2:7]] == [0, 23, 1, 1, 0]


def test_substitution_in_a_step_that_never_closed_offsets_no_skipped_batch():
    log = create_absence(range(20, 45), range(3, 4))
    log.find_record("worker_step", node="worker:4", step=44).update(step=45, partition=3)
    log.insert_event(log.find_record("job_ended"), ReadersChanged(1, 20, {"a": [3]}, {}, False))
    report = build_report(summarize_records(log.records), is_alive=False)
    assert report.partition_batches[3].skipped_count == 25


def test_status_says_that_training_waits_for_readers():
    log = EditableLog()
    ended = log.find_record("job_ended")
    log.insert_event(ended, ReadersChanged(1, 45, SITE_C, SITE_C, True))
    status = build_status(summarize_records(log.records[: log.records.index(ended)]), [], True)
    assert status.warnings == ["training waits: 4 partitions in site c have no reader"]


def test_job_whose_steps_were_all_empty_is_not_good():
    log = EditableLog(get_loss=lambda step: 1.0, loss_limit=1.0)
    assert log.verify_promises().exit_code == 2
    assert get_verdict(log).problems == ["the job trained nothing: no step applied a gradient"]


def test_rerun_of_a_finished_job_is_not_good():
    log = EditableLog()
    assert get_verdict(log).level == "good"
    ended = log.find_record("job_ended")
    ended["time"] += 1
    log.insert_event(ended, JobEnded(0, "finished", 45))
    log.insert_event(ended, JobStarted(log.find_record("job_started")["config"]))
    assert "the last run trained nothing" in get_verdict(log).problems[0]


@pytest.mark.parametrize(("generation_count", "level"), [(2, "good"), (3, "warning")])
def test_job_that_mostly_recomputed_steps_is_not_good(generation_count, level):
    log = EditableLog(step_count=6 * generation_count)
    for record in log.records:
        if record["event"] in ("step_closed", "worker_step"):
            record.update(generation=record["step"] // 6 + 1, step=record["step"] % 6)
    for generation in range(2, generation_count + 1):
        started = GenerationStarted(generation, 0, None, "server:1 was lost", list(range(6)))
        log.insert_event(log.find_record("job_ended"), started)
    verdict = get_verdict(log)
    assert verdict.level == level
    assert level == "good" or verdict.problems == ["rollbacks undid 12 of 18 executed steps"]


@pytest.mark.parametrize(
    ("second_worker", "is_reassigned", "is_unread"),
    [(9, False, False), (8, False, True), (8, True, False)],
)
def test_rotation_begins_with_each_absence_or_substitution(second_worker, is_reassigned, is_unread):
    """Site c has 4 workers, and none of them substitutes in two runs of 5 steps."""
    log = EditableLog(
        is_absent=lambda worker, step: (
            (worker == 8 and 20 <= step < 26) or (worker == second_worker and 25 <= step < 31)
        ),
        loss_limit=0.05,
    )
    log.find_record("job_started")["config"]["data"]["scope"] = "site"
    absent = {"c": [8]}
    for unread in (absent, {}) if is_reassigned else ():
        event = ReadersChanged(1, 25, absent, unread, bool(unread))
        log.insert_event(log.find_record("job_ended"), event)
    assert any("no reader" in item for item in log.verify_promises().violations) == is_unread
