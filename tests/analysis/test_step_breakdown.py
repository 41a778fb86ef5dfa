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
    assert status.lost_time_s == report.lost_time_s
    assert "faults" in options or status.step_breakdown == report.step_breakdown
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


def test_slow_link_between_servers(baseline):
    report = run_report(rules=[FaultRule(source="server:1", destination="server:2", delay_ms=60)])
    assert_increases(report, baseline, shard=60)
    assert get_last_nodes(report)["shard"] == "server:1"


@pytest.mark.parametrize("node", ["server:1", "worker:5"])
def test_cost_of_a_failure_is_the_time_that_it_adds_to_the_job(baseline, node):
    report = run_report(faults=[Fault("kill", node, delay_s=1.0)])
    assert report.lost_time_s > 0.3
    assert report.lost_time_s == pytest.approx(report.duration_s - baseline.duration_s, abs=0.25)
    recomputed_count = sum(incident.recomputed_step_count for incident in report.incidents)
    assert recomputed_count == report.executed_step_count - report.step_count
