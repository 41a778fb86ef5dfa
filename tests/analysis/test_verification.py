"""Each rule of the checker, on a correct synthetic log with one edit."""

import subprocess
import sys

import pytest

from ltps.analysis.verification import verify_records
from ltps.logs.control_events import GenerationStarted, ShardRestored
from ltps.logs.link_events import PeerUnresponsive, ProcessStalled
from tests.analysis.editable_log import EditableLog


def repeat_message(log: EditableLog) -> None:
    group, record = log.find_closed_step(29)["messages"][0], log.find_closed_step(30)
    record["messages"] = [*record["messages"], group]
    record["summed_chunk_count"] += group["accepted_chunk_count"]


def forward_accepted_messages(log: EditableLog) -> None:
    """An aggregator accepts the same messages as the shard, which also accepts their sum."""
    record = log.find_closed_step(0)
    log.add_process("server:0", record | {"hop": "aggregator"})
    group = record["messages"][0] | {"sender_role": "server", "senders": [(0, 0)]}
    record["messages"] = [*record["messages"], group]
    record["summed_chunk_count"] += group["accepted_chunk_count"]


def lose_chunks(log: EditableLog) -> None:
    """A site loses 27%, which is within the limit for the shard as a whole."""
    group = log.find_closed_step()["messages"][0]
    group["sent_chunk_count"] = round(group["accepted_chunk_count"] / 0.73)


def store_part_late(log: EditableLog) -> None:
    record = log.find_record("part_stored")
    record.update(time=record["time"] + 0.05, monotonic=record["monotonic"] + 0.05)


def restore_other_state(log: EditableLog) -> None:
    log.add_rerun(2, 45)
    log.add_process("server:0", ShardRestored(2, 0, 6, 45, "shard-0@40"))


def undercount_accepted_chunks(log: EditableLog) -> None:
    log.find_record("account_closed")["account"]["accepted_chunk_count"] -= 1


def discard_silently(log: EditableLog) -> None:
    account = log.find_record("account_closed")["account"]
    account.update(discarded=account["rescaled"], rescaled=0)


VIOLATIONS = {
    "a second time": (1, repeat_message),
    "distinct chunks": (1, lambda log: log.find_closed_step().update(summed_chunk_count=601)),
    "gradient of step 25": (1, lambda log: log.find_closed_step().update(oldest_origin_step=25)),
    "receivers accepted": (1, undercount_accepted_chunks),
    "another receiver": (1, forward_accepted_messages),
    "dense chunk of version 25": (2, lambda log: log.find_worker_step().update(dense_version=25)),
    "row of version 25": (2, lambda log: log.find_worker_step().update(row_version=25)),
    "no shard reached": (2, lambda log: log.find_worker_step().update(row_version=90)),
    "went from (1, 30) to (1, 0)": (
        2,
        lambda log: log.insert_event(log.find_closed_step(), ShardRestored(1, 2, 6, 0, None)),
    ),
    "two processes": (2, lambda log: log.add_process("server:2", ShardRestored(1, 2, 6, 0, None))),
    "generation 1 again": (2, lambda log: log.add_rerun(1, 45)),
    "201 ms on server:2": (3, lambda log: log.find_closed_step().update(interval_ms=201)),
    "250 ms on worker:3": (
        3,
        lambda log: log.find_worker_step().update(interval_ms=250, wait_ms=170),
    ),
    "its counts give": (3, lambda log: log.find_closed_step().update(missing_fraction=0)),
    "logged a reason for 0": (3, discard_silently),
    "accounts for": (3, lambda log: log.find_worker_step()["account"].update(rescaled=0)),
    "with 1 replicas": (
        4,
        lambda log: log.find_record("checkpoint_saved")["replicas"].update(workers=["store0"] * 2),
    ),
    "before store store0": (4, lambda log: log.omit_event(log.find_record("part_stored"))),
    "store0 held it": (4, store_part_late),
    "different checksums": (4, lambda log: log.find_record("part_stored").update(checksum="x")),
    "although step 45 was saved": (4, lambda log: log.add_rerun(2, 40)),
    "restored state differs": (4, restore_other_state),
    "from site a missing": (5, lose_chunks),
    "end-to-end": (5, lambda log: log.find_closed_step().update(end_to_end_missing_fraction=0)),
    "without a step_delayed": (5, lambda log: log.find_closed_step().update(delay_cause="loss")),
}


@pytest.mark.parametrize("expected_text", VIOLATIONS)
def test_edit_violates_exactly_one_promise(expected_text):
    number, edit_log = VIOLATIONS[expected_text]
    log = EditableLog()
    edit_log(log)
    result = log.verify_promises()
    assert not result.is_passed
    assert [p.number for p in result.promises if p.status == "violated"] == [number]
    assert expected_text in result.violations[0]


def test_correct_log_passes_in_any_order_with_duplicates_and_clock_steps():
    log = EditableLog()
    for record in log.records:
        if record["node"].startswith("server") and record["monotonic"] > 1:
            record["time"] += 3600 if record["node"] < "server:3" else -3600
            record["monotonic"] += 500
    records = sorted(log.records, key=lambda record: record["incarnation"])
    result = verify_records(records + records)
    assert result.is_passed
    promises = [promise for promise in result.promises if promise.number != 6]
    assert [promise.status for promise in promises] == ["passed"] * 6
    (note,) = [note for promise in promises for note in promise.notes]
    assert "the order of the two events is not checkable" in note
    assert result.gaps == []


def test_step_without_a_logged_missing_fraction_is_a_violation():
    log = EditableLog()
    log.omit_event(log.find_closed_step())
    assert "no missing fraction was logged for step 30" in str(log.verify_promises().violations)


@pytest.mark.parametrize("omitted_role", ["", "coordinator", "server", "worker"])
def test_insufficient_logs_do_not_pass(omitted_role):
    records = [r for r in EditableLog().records if not r["node"].startswith(omitted_role)]
    result = verify_records(records)
    assert (result.is_passed, result.violations) == (False, [])


def test_malformed_record_does_not_pass():
    log = EditableLog()
    log.find_closed_step()["step"] = "thirty"
    result = log.verify_promises()
    assert (result.is_passed, result.violations) == (False, [])
    assert "1 events were not checked: they are malformed" in result.gaps


@pytest.mark.parametrize("node", ["server:2", "worker:3"])
@pytest.mark.parametrize(
    ("missing_times", "expected_gap"),
    [
        ((3.95, 9), "may be missing"),
        ((0, 2.5), "rotated away"),
        ((1.5, 2.5), "rotated away"),
        ((0, 9), "there is no log"),
    ],
)
def test_missing_history_is_reported_and_is_no_violation(node, missing_times, expected_gap):
    result = verify_records(
        record
        for record in EditableLog().records
        if record["node"] != node or not missing_times[0] <= record["monotonic"] < missing_times[1]
    )
    assert result.is_passed, result.violations
    (gap,) = result.gaps
    assert node in gap and expected_gap in gap


def test_steps_are_checked_although_the_start_of_their_generation_is_missing():
    log = EditableLog()
    log.records.remove(log.find_record("generation_started"))
    result = log.verify_promises()
    assert result.is_passed
    assert "no coordinator's log has the start of generation 1" in result.gaps
    log.find_worker_step()["dense_version"] = 25
    assert log.verify_promises().promises[1].status == "violated"


def test_rerun_with_other_settings_does_not_change_the_check_of_earlier_steps():
    log = EditableLog()
    log.add_rerun(2, 45, staleness_bound=0, step_deadline_ms=1, loss_limit=0)
    log.records.sort(key=lambda record: record["node"])
    assert log.verify_promises().is_passed


def test_absent_deadline_is_not_configured():
    log = EditableLog()
    log.find_record("job_started")["config"]["sync"]["step_deadline_ms"] = None
    log.find_closed_step()["interval_ms"] = 9000
    result = log.verify_promises()
    assert (result.is_passed, result.promises[2].status) == (True, "not configured")


def update_counters(log: EditableLog, step: int, **fields) -> None:
    """Change the first counter event that follows `step`."""
    monotonic = log.find_closed_step(step // 10 * 10 + 9)["monotonic"]
    log.find_record("transport_counters", monotonic=monotonic).update(fields)


FAILED_ASSUMPTIONS = {
    "paused server": lambda log, step: log.insert_event(
        log.find_closed_step(step), ProcessStalled(200)
    ),
    "outage": lambda log, step: log.insert_event(
        log.find_worker_step(step), PeerUnresponsive("server:2", 150)
    ),
    "slow, starting or absent workers": lambda log, step: log.find_worker_step(step).update(
        interval_ms=300
    ),
    "loss above 10%": lambda log, step: update_counters(
        log, step, lost_datagrams_by_site={"a": 200}, acknowledged_datagrams_by_site={"a": 800}
    ),
    "slow path": lambda log, step: update_counters(log, step, max_rtt_ms=80),
    "insufficient bandwidth": lambda log, step: update_counters(log, step, rate_limited_s=0.95),
}


@pytest.mark.parametrize("cause", FAILED_ASSUMPTIONS)
def test_failed_assumption_explains_only_a_nearby_deadline_miss(cause):
    log = EditableLog()
    for step in (15, 35):
        log.find_closed_step(step)["interval_ms"] = 300
    FAILED_ASSUMPTIONS[cause](log, 15)
    promise = log.verify_promises().promises[2]
    assert promise.notes[0] == f"1 deadline misses with the cause '{cause}'"
    assert "step 15" in promise.notes[1]
    assert ["step 35" in violation for violation in promise.violations] == [True]


@pytest.mark.parametrize(("loss", "exit_code"), [(0.1, 1), (0.2, 3)])
def test_deadline_miss_is_a_violation_up_to_ten_percent_loss(loss, exit_code):
    log = EditableLog(get_loss=lambda step: loss, loss_limit=1.0)
    log.find_closed_step()["interval_ms"] = 300
    assert log.verify_promises().exit_code == exit_code


@pytest.mark.parametrize(
    ("loss", "datagram_count", "expected_cause"),
    [(0.1, 40, None), (0.1, 400, "outage"), (0.3, 40, "loss above 10%")],
)
def test_bursts_explain_a_deadline_miss_only_above_ten_percent(
    loss, datagram_count, expected_cause
):
    log = EditableLog(get_loss=lambda step: loss, loss_limit=1.0, burst_length=20)
    log.find_closed_step()["interval_ms"] = 300
    log.insert_event(log.find_worker_step(), PeerUnresponsive("server:2", 150, datagram_count))
    promise = log.verify_promises().promises[2]
    assert len(promise.violations) == (expected_cause is None)
    assert expected_cause is None or expected_cause in promise.notes[0]


def test_slow_worker_within_the_loss_limit_does_not_explain_a_deadline_miss():
    log = EditableLog(worker_count=48)
    log.find_worker_step()["interval_ms"] = 300
    assert log.verify_promises().is_passed
    log.find_closed_step()["interval_ms"] = 300
    assert log.verify_promises().promises[2].status == "violated"


@pytest.mark.parametrize(("flush_step", "is_excused"), [(25, False), (30, True), (31, False)])
def test_one_slow_worker_explains_a_miss_only_from_an_epochs_last_step_on(flush_step, is_excused):
    log = EditableLog(worker_count=48)
    log.find_worker_step(flush_step)["is_flush"] = True
    log.find_closed_step()["interval_ms"] = 300
    assert log.verify_promises().promises[2].status == "violated"
    log.find_worker_step()["interval_ms"] = 300
    assert log.verify_promises().exit_code == (3 if is_excused else 1)


@pytest.mark.parametrize(("wait_ms", "is_excused"), [(0, True), (290, False)])
def test_skipped_step_explains_a_miss_only_if_the_worker_was_slow(wait_ms, is_excused):
    log = EditableLog(is_skipped=lambda worker, step: (step, worker) == (29, 3))
    log.find_worker_step().update(interval_ms=300, wait_ms=wait_ms)
    log.find_closed_step()["interval_ms"] = 300
    assert log.find_record("steps_skipped", node="worker:3")["first_step"] == 29
    assert log.verify_promises().exit_code == (3 if is_excused else 1)


@pytest.mark.parametrize(
    ("stall", "exit_code"),
    [
        (ProcessStalled(650), 3),
        (ProcessStalled(0, busy_ms=650), 1),
        (ProcessStalled(100, busy_ms=550), 1),
    ],
)
def test_blocked_server_is_a_violation_although_it_looks_unreachable_and_lossy(stall, exit_code):
    log = EditableLog()
    log.find_closed_step()["interval_ms"] = 750
    log.insert_event(log.find_closed_step(), stall)
    for cause in ("outage", "loss above 10%", "slow path"):
        FAILED_ASSUMPTIONS[cause](log, 30)
    assert log.verify_promises().exit_code == exit_code


@pytest.mark.parametrize("cause", ["paused server", "slow, starting or absent workers"])
def test_short_delay_does_not_explain_a_long_miss(cause):
    log = EditableLog()
    log.find_closed_step()["interval_ms"] = 900
    FAILED_ASSUMPTIONS[cause](log, 30)
    assert log.verify_promises().exit_code == 1


@pytest.mark.parametrize(("script_ms", "exit_code"), [(280, 3), (80, 1)])
def test_only_time_in_the_script_makes_a_worker_slow(script_ms, exit_code):
    log = EditableLog()
    log.find_closed_step()["interval_ms"] = 300
    log.find_worker_step().update(interval_ms=300, script_ms=script_ms)
    assert log.verify_promises().exit_code == exit_code


def test_workers_own_slowness_explains_only_its_own_miss():
    log = EditableLog(worker_count=48)
    log.find_worker_step().update(interval_ms=260, script_ms=180)
    assert log.verify_promises().exit_code == 3
    log.find_closed_step()["interval_ms"] = 210
    assert log.verify_promises().exit_code == 1


def test_slow_step_explains_a_miss_at_the_end_of_the_steps_that_it_skipped():
    log = EditableLog(is_skipped=lambda worker, step: worker == 3 and 20 < step < 30)
    log.find_closed_step()["interval_ms"] = 300
    assert log.verify_promises().exit_code == 1
    log.find_worker_step(20)["interval_ms"] = 1200
    assert log.verify_promises().exit_code == 3


def test_first_steps_must_meet_the_deadline():
    log = EditableLog()
    for record in log.records:
        if record["event"] == "worker_step" and record["step"] == 0:
            record.update(interval_ms=None, script_ms=80)
    log.find_closed_step(1)["interval_ms"] = 300
    assert log.verify_promises().exit_code == 1


@pytest.mark.parametrize("node", ["worker:3", "server:4"])
@pytest.mark.parametrize(("step", "exit_code"), [(11, 3), (30, 1)])
def test_killed_node_explains_no_later_miss(node, step, exit_code):
    log = EditableLog()
    log.records = [r for r in log.records if r["node"] != node or r["monotonic"] < 1.15]
    log.find_closed_step(step)["interval_ms"] = 3000
    assert log.verify_promises().exit_code == exit_code


def test_miss_whose_evidence_was_rotated_away_is_not_checkable():
    log = EditableLog()
    log.records = [r for r in log.records if r["node"] != "server:4" or r["monotonic"] > 3]
    log.find_closed_step(15)["interval_ms"] = 300
    result = log.verify_promises()
    assert (result.exit_code, result.promises[2].status) == (2, "not checkable")


def test_rerun_that_repeats_a_generation_must_resume_from_the_saved_step():
    log = EditableLog()
    started = GenerationStarted(1, 0, None, "start", list(range(6)))
    log.insert_event(log.find_record("job_ended"), started)
    assert "resumed from step 0" in log.verify_promises().promises[3].violations[0]


def test_checker_imports_no_code_that_it_checks():
    code = "import sys, ltps.analysis.verification; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    packages = {name.split(".")[1] for name in modules if name.startswith("ltps.")}
    checked = {"exchange", "link", "server", "worker", "coordinator", "checkpoint", "tensors"}
    assert "analysis" in packages and not packages & checked
