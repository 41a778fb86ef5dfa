"""A worker that restarts too late to compute another step, on the simulated clock."""

from ltps.analysis.status import count_batches, count_skipped_batches
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from tests.analysis.synthetic_job import summarize_records
from tests.simulation.support import replace_first_steps

STEP_COUNT = 8


def test_report_counts_the_batches_of_a_worker_that_rejoins_after_the_last_step(monkeypatch):
    replace_first_steps(monkeypatch, lambda offer: STEP_COUNT)
    settings = {"job.step_count": STEP_COUNT, "sync.loss_limit": 0.6, "data.scope": "worker"}
    faults = [Fault("kill", "worker:1", delay_s=0.1)]
    result = run_scenario(Scenario(config=create_config(settings), faults=faults))
    assert not result.violations
    steps = [item["step"] for item in result.get_records("worker_step") if item["partition"] == 1]
    assert max(steps) < STEP_COUNT - 2
    [skipped] = result.get_records("batches_skipped")
    assert (skipped["first_step"], skipped["step_count"]) == (len(steps), STEP_COUNT - len(steps))
    counts = count_batches(summarize_records(result.records))[1]
    assert counts.skipped_count >= STEP_COUNT - len(steps)

    # A successor that dies before its first push logs the same `first_step` as the next one.
    earlier = skipped | {"incarnation": "earlier", "step_count": skipped["step_count"] - 1}
    for records in [earlier, *result.records], [*result.records, earlier]:
        summary = summarize_records(records)
        assert count_batches(summary)[1] == counts
        assert count_skipped_batches(summary) == counts.skipped_count
        assert summary.data.partitions[1].restart_count == skipped["step_count"]


def test_total_counts_the_batches_of_a_worker_that_logs_nothing_after_its_loss():
    settings = {"job.step_count": 40, "sync.loss_limit": 0.6, "data.scope": "worker"}
    faults = [Fault("kill", "worker:1", delay_s=0.1)]
    records = run_scenario(Scenario(config=create_config(settings), faults=faults)).records
    trained_count = sum(
        item["event"] == "worker_step" and item["partition"] == 1 for item in records
    )
    summary = summarize_records([item for item in records if item["event"] != "batches_skipped"])
    assert count_skipped_batches(summary) >= 40 - trained_count > 0
    assert count_skipped_batches(summary) == count_batches(summary)[1].skipped_count
