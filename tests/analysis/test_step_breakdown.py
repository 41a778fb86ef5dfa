"""Known delays in simulated jobs appear in the right part of the step, and in incidents' costs."""

import functools

import pytest

from ltps.analysis.report import JobReport, build_report
from ltps.analysis.status import build_status
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from ltps.simulation.workload import WorkloadOptions
from tests.analysis.synthetic_job import summarize_records

SETTINGS = {"cluster.worker_count": 12, "job.step_count": 30}
WORKLOAD = WorkloadOptions(compute_s=0.05)


def run_report(**options) -> JobReport:
    result = run_scenario(Scenario(1, create_config(SETTINGS), WORKLOAD, **options))
    summary = summarize_records(result.records)
    report, status = build_report(summary, False), build_status(summary, [], False)
    assert status.step_breakdown == report.step_breakdown
    return report


@pytest.fixture(scope="module")
def baseline() -> JobReport:
    return run_report()


def assert_increases(report: JobReport, baseline: JobReport, **increases_ms: float) -> None:
    parts = baseline.step_breakdown.parts_ms
    expected = {name: duration + increases_ms.get(name, 0) for name, duration in parts.items()}
    assert report.step_breakdown.parts_ms == pytest.approx(expected, abs=12)


def get_last_nodes(report: JobReport) -> dict[str, str]:
    nodes = report.step_breakdown.last_nodes
    return {last.receiver: last.node for last in nodes if last.step_fraction > 0.8}


def test_parts_add_up_to_the_mean_step(baseline):
    breakdown = baseline.step_breakdown
    assert breakdown.step_time_ms == pytest.approx(baseline.worker_step_time_ms.mean, abs=0.1)
    assert breakdown.parts_ms["computation"] == pytest.approx(50, abs=2)


def test_slow_worker(baseline, monkeypatch):
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(self, *arguments):
        delay_s = 0.08 * (self._identity.index == 5)
        self._call_later(delay_s, functools.partial(push_gradient, self, *arguments[:-1]))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_after_delay)
    report = run_report()
    assert_increases(report, baseline, slow_workers=75)
    assert get_last_nodes(report)["aggregator"] == "worker:5"


def test_throttled_server_is_the_only_server_that_is_named():
    report = run_report(faults=[Fault("pause", "server:1", duration_s=0.06, delay_s=0.065)] * 80)
    breakdown = report.step_breakdown
    assert list(breakdown.stalled_nodes) == ["server:1"]
    assert {last.node for last in breakdown.last_nodes if "server" in last.node} <= {"server:1"}


def test_throttled_worker_is_named_with_an_action():
    report = run_report(faults=[Fault("pause", "worker:5", duration_s=0.06, delay_s=0.065)] * 80)
    assert list(report.step_breakdown.stalled_nodes) == ["worker:5"]
    assert "on the hosts of worker:5" in report.verdict.actions[-1]


def test_run_queue_delay_after_the_last_completed_step_names_no_server():
    summary = summarize_records(
        run_scenario(Scenario(1, create_config(SETTINGS), WORKLOAD)).records
    )
    samples = summary.step_samples
    generation, step = max(key for key, sample in samples.samples.items() if sample.worker_count)
    for _ in range(300):  # 2% of a job stall of 300 s.
        samples.add_stall(generation, step - 1, "server:1", 20)
    assert build_report(summary, False).step_breakdown.stalled_nodes == {}


def test_slow_link_between_servers(baseline):
    # Shard 1 has neither of the rows that all workers share.
    report = run_report(rules=[FaultRule(source="server:0", destination="server:1", delay_ms=60)])
    # The link delays the sums of server:0, and the parameters of the workers behind server:1.
    # The phase between the sites divides the delay between those two parts.
    shard_ms = report.step_breakdown.parts_ms["shard"] - baseline.step_breakdown.parts_ms["shard"]
    assert 30 < shard_ms < 72
    assert_increases(report, baseline, shard=shard_ms, transfer=60 - shard_ms)
    (last,) = report.step_breakdown.last_nodes
    assert (last.receiver, last.node) in [("shard", "server:0"), ("shard", "server:1")]


@pytest.mark.parametrize(
    "fault",
    [
        Fault("kill", "server:1", duration_s=2, delay_s=1),
        Fault("kill", "worker:5", delay_s=1),
        Fault("pause", "worker:5", duration_s=5, delay_s=1),
        Fault("pause", "server:1", duration_s=5, delay_s=1),
    ],
    ids=lambda fault: f"{fault.kind}-{fault.target}",
)
@pytest.mark.parametrize("may_rewind", [False, True])
def test_cost_of_a_failure_is_the_time_by_which_it_delays_the_last_step(fault, may_rewind):
    config = create_config(SETTINGS | {"checkpoint.rewind": may_rewind})
    results = [
        run_scenario(Scenario(1, config, WORKLOAD, faults=faults)) for faults in ([], [fault])
    ]
    end_times = [
        max((r["step"], r["time"]) for r in result.get_records("step_closed"))[1]
        for result in results
    ]
    summary = summarize_records(results[1].records)
    report = build_report(summary, is_alive=False)
    assert fault.target in report.incidents[0].description
    assert report.lost_time_s == pytest.approx(end_times[1] - end_times[0], abs=0.1)
    assert build_status(summary, [], is_alive=False).lost_time_s == report.lost_time_s
    recomputed_count = sum(incident.recomputed_step_count for incident in report.incidents)
    undone_count = report.executed_step_count - report.step_count
    assert (recomputed_count, report.rewound_step_count) == (
        (0, undone_count) if may_rewind else (undone_count, 0)
    )


def test_failure_from_which_the_job_never_recovers_costs_the_time_until_its_end():
    config = create_config(SETTINGS | {"cluster.stall_timeout_s": 8, "sync.loss_limit": 0})
    workload = WorkloadOptions(compute_s=0.05, sequential_step=-1)
    faults = [Fault("kill", "worker:5", duration_s=1000, delay_s=1)]
    result = run_scenario(Scenario(1, config, workload, faults=faults))
    step_time = result.get_records("step_closed", hop="shard")[-1]["time"]
    expected_s = result.get_records("job_ended")[-1]["time"] - step_time
    report = build_report(summarize_records(result.records), is_alive=False)
    assert expected_s > 5 and report.lost_time_s == pytest.approx(expected_s, abs=1)
