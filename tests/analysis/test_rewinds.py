"""The verifier and the reports on recoveries without a rollback, with bugs planted in them."""

import pytest

from ltps.analysis.prometheus import _build_job_metrics
from ltps.analysis.report import build_report
from ltps.analysis.status import build_status
from ltps.analysis.verification import verify_records
from ltps.control.sequential_messages import BEFORE_FIRST_STEP
from ltps.coordinator.rewind import _StepCandidates
from ltps.exchange.worker import retained_steps
from ltps.exchange.worker.retained_steps import RetainedSteps
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config
from ltps.simulation.runner import Simulation
from ltps.tensors.undo_log import UndoLog
from tests.analysis.synthetic_job import summarize_records

STEP_COUNT, WORKER_COUNT = 30, 6
SETTINGS = {
    "job.step_count": STEP_COUNT,
    "cluster.worker_count": WORKER_COUNT,
    "sync.staleness_bound": 0,
    "checkpoint.interval_s": 1000,
}


def run_job(target="worker:2"):
    workload = WorkloadOptions(sequential_step=BEFORE_FIRST_STEP, needs_complete_steps=True)
    simulation = Simulation(Scenario(0, create_config(SETTINGS), workload))
    simulation.run_until_version(19)
    simulation.faults.inject_fault(Fault("kill", target, 0.3))
    return simulation.run()


def rewind_further(monkeypatch):
    restrict = _StepCandidates.restrict

    def exclude_recent_steps(self, is_possible, obstacle):
        restrict(self, lambda step: step <= 16 and is_possible(step), obstacle)

    monkeypatch.setattr(_StepCandidates, "restrict", exclude_recent_steps)


@pytest.fixture(scope="module")
def rewound_job():
    result = run_job()
    assert not result.violations and result.get_records("worker_step", is_resent=True)
    return result


@pytest.fixture
def records(rewound_job):
    return [dict(record) for record in rewound_job.records]


def select_records(records, event, **fields):
    return [item for item in records if item.items() >= (fields | {"event": event}).items()]


def assert_violation(verification, text):
    assert any(text in item for item in verification.violations), verification.violations


@pytest.mark.parametrize("offset", [1, -1], ids=["doubled", "skipped"])
def test_shard_that_undoes_too_few_or_too_many_steps_is_found(monkeypatch, offset):
    restore_version = UndoLog.restore_version

    def restore_other_version(self, version):
        restore_version(self, version + offset * (self._state.shard == 1))
        self._savepoints[-1].version = version

    monkeypatch.setattr(UndoLog, "restore_version", restore_other_version)
    rewind_further(monkeypatch)
    assert_violation(run_job().verification, "shard 1 differs from its version")


def test_steps_that_a_rewind_undid_are_not_reported_as_recomputed(monkeypatch):
    rewind_further(monkeypatch)
    result = run_job()
    report = build_report(summarize_records(result.records), False, result.verification)
    assert not result.violations and report.verdict.level == "good"
    assert (report.rewound_step_count, report.recomputed_step_count) == (3, 0)
    assert {item.trained_count for item in report.partition_batches} == {STEP_COUNT}


def test_survivor_that_computes_a_pushed_step_again_is_found(monkeypatch):
    continue_in = RetainedSteps.continue_in

    def forget_pushes(self, exchange):
        continue_in(self, exchange)
        if exchange.context.identity.index == 4:
            self._resend_stop_step = exchange.step

    monkeypatch.setattr(RetainedSteps, "continue_in", forget_pushes)
    assert_violation(run_job().verification, "worker:4 computed step 19 a second time")


@pytest.mark.parametrize(
    ("node", "offset", "text"),
    [
        ("worker:4", -1, "worker:4 continued at step 18"),
        ("worker:4", 1, "worker:4 continued at step 20"),
        ("worker:2", -1, "successor of worker:2 continued at step 18"),
        ("worker:2", 1, "successor of worker:2 continued at step 20"),
    ],
)
def test_worker_that_repeats_or_skips_a_step_is_found(records, node, offset, text):
    for record in select_records(records, "worker_step", node=node, generation=2):
        record["step"] += offset
    assert_violation(verify_records(records), text)


def test_survivor_that_leaves_without_resending_is_found(records):
    for record in select_records(records, "worker_step", node="worker:4", generation=2):
        record["event"] = "unknown"
    select_records(records, "data_ended", node="worker:4")[0]["step"] = 19
    assert_violation(verify_records(records), "worker:4 never resent its gradient of step 19")


def test_gradient_that_was_resent_without_being_computed_is_found(records):
    select_records(records, "worker_step", node="worker:4", step=22)[0]["is_resent"] = True
    assert_violation(verify_records(records), "worker:4 resent step 22 before it had computed it")


def test_gradient_that_is_resent_after_a_rollback_is_found(records):
    select_records(records, "generation_started", generation=2)[0]["is_rewind"] = False
    assert_violation(verify_records(records), "is no rewind, but worker:4 resent a gradient")


def test_accepted_message_of_a_step_before_the_rewind_is_found(records):
    record = select_records(records, "step_closed", generation=2)[0]
    record["messages"] = [*record["messages"], record["messages"][0] | {"step": 18}]
    assert_violation(verify_records(records), "step 18, which precedes the generation")


def test_rewind_to_a_version_that_a_shard_lacks_is_found(records):
    for record in select_records(records, "step_closed", generation=1, hop="shard", shard=1):
        record["event"] = "unknown" if record["step"] >= 18 else record["event"]
    assert_violation(verify_records(records), "shard 1 had not reached that version")


def test_rewind_past_a_gradient_in_flight_is_found(records):
    config = select_records(records, "job_started")[0]
    config["config"] = config["config"] | {"sync": {"staleness_bound": 3, "loss_limit": 0.5}}
    for record in select_records(records, "step_closed", step=18, site="c", hop="aggregator"):
        record["messages"] = [group | {"senders": [(5, 5)]} for group in record["messages"]]
    assert_violation(verify_records(records), "no hop had accepted step 18 of worker:4")


def test_report_counts_a_rewind_as_a_pause(rewound_job):
    summary = summarize_records(rewound_job.records)
    report = build_report(summary, False)
    [incident] = [item for item in report.incidents if item.generation]
    assert "continued from step 19 without a rollback: lost worker:2" in incident.description
    times = [item["time"] for item in rewound_job.get_records("step_closed", hop="shard", shard=0)]
    expected_s = times[-1] - times[0] - (STEP_COUNT - 1) * (times[10] - times[9])
    assert report.lost_time_s == incident.lost_time_s == pytest.approx(expected_s, abs=0.1)
    assert (report.rewind_count, report.rollback_count, report.recomputed_step_count) == (1, 0, 0)
    assert report.executed_step_count == STEP_COUNT + report.rewound_step_count
    batches = [(item.trained_count, item.skipped_count) for item in report.partition_batches]
    assert batches == [(STEP_COUNT, 0)] * WORKER_COUNT
    assert report.verdict.level == "good", report.verdict.problems
    metrics = _build_job_metrics(summary, build_status(summary, [], False), 0, 0)
    values = {sample.name: sample.value for item in metrics for sample in item.samples}
    assert (values["ltps_rewinds_total"], values["ltps_rollbacks_total"]) == (1, 0)
    assert values["ltps_lost_seconds"] == report.lost_time_s


def test_rewound_step_is_not_reported_as_saved(records):
    stop = records.index(select_records(records, "worker_step", step=25)[0])
    status = build_status(summarize_records(records[:stop]), [], True)
    assert (status.saved_step or 0, status.rewind_count) == (0, 1)


def test_report_says_why_a_rollback_was_needed(monkeypatch):
    monkeypatch.setattr(retained_steps, "STEP_BYTE_LIMIT", 0)
    report = build_report(summarize_records(run_job().records), False)
    [text] = report.verdict.recoveries
    assert "a rollback was needed: worker:" in text and "keeps no gradient of more than" in text
    assert (report.rewind_count, report.rollback_count, report.rewound_step_count) == (0, 1, 0)
    assert report.recomputed_step_count >= 19


@pytest.mark.parametrize("node", ["worker:2", "worker:4"])
def test_last_step_follows_the_end_of_the_data_in_the_log(records, node):
    first, *others = select_records(records, "worker_step", node=node, generation=2)
    for record in others + select_records(records, "data_ended", node=node):
        record["event"] = "unknown"
    for record in records[records.index(first) :]:
        record["sequence"] += record["node"] == node
    ended = first | {"event": "data_ended", "step": 20, "sequence": first["sequence"] - 1}
    records.insert(records.index(first), ended | {"script_ms": 0})
    assert not [item for item in verify_records(records).violations if "rewind" in item]


def test_process_may_rejoin_after_a_successor_that_never_pushed(records):
    first = select_records(records, "worker_step", node="worker:2", generation=2)[0]
    first["event"] = "unknown"
    assert_violation(verify_records(records), "successor of worker:2 continued at step 20")
    records.append(first | {"incarnation": "killed", "sequence": 0})
    assert not [item for item in verify_records(records).violations if "rewind" in item]
