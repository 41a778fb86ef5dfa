"""Recovery times and checkpoint announcements, on the simulated clock."""

import itertools
import math

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.runner import SimulationResult
from ltps.simulation.workload import WorkloadOptions


def simulate_job(settings: dict, compute_s: float, drop: float, **options) -> SimulationResult:
    defaults = {"cluster.failure_timeout_s": 3, "sync.step_deadline_ms": None}
    scenario = Scenario(
        config=create_config(defaults | settings),
        workload=WorkloadOptions(compute_s=compute_s, counter_rows_per_step=1),
        rules=[FaultRule(drop=drop)],
        **options,
    )
    result = run_scenario(scenario)
    assert result.violations == []
    return result


def get_longest_pause(result: SimulationResult) -> float:
    times = [
        record["time"]
        for record in result.get_records("step_closed")
        if record["hop"] == "shard" and record["shard"] == 1
    ]
    return max(end - start for start, end in itertools.pairwise(times))


@pytest.mark.parametrize(
    ("compute_s", "step_count", "interval_s"), [(0.002, 800, 0.2), (0.4, 40, 2), (8, 20, 10)]
)
def test_checkpoints_are_saved_at_any_step_duration(compute_s, step_count, interval_s):
    settings = {"job.step_count": step_count, "checkpoint.interval_s": interval_s}
    result = simulate_job(settings, compute_s, drop=0.2)
    assert len(result.get_records("checkpoint_saved")) >= 4
    assert result.get_records("node_lost") == []


def test_missed_announcement_is_repeated_further_ahead():
    config = create_config({"job.step_count": 500, "cluster.failure_timeout_s": 3})
    delay = FaultRule(source="coordinator", delay_ms=700, start_s=0)
    workload = WorkloadOptions(compute_s=0.03, counter_rows_per_step=1)
    result = run_scenario(Scenario(config=config, workload=workload, rules=[delay]))
    first_announced = result.get_records("checkpoint_started")[0]["step"]
    assert first_announced < result.get_records("checkpoint_saved")[0]["step"] < 500
    assert result.violations == []


@pytest.mark.parametrize("has_launchers", [True, False])
@pytest.mark.parametrize("restart_delay_s", [0.5, math.inf])
def test_killed_server_costs_at_most_five_seconds(has_launchers, restart_delay_s):
    fault = Fault("kill", "server:1", restart_delay_s, trigger_event="checkpoint_saved")
    result = simulate_job({}, 0.1, drop=0.1, faults=[fault], has_launchers=has_launchers)
    assert len(result.get_records("generation_started")) == 2
    assert get_longest_pause(result) < 5


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_killed_coordinators_cost_no_step(coordinator_count):
    fault = Fault("kill", "coordinator", duration_s=5, delay_s=1)
    result = simulate_job(
        {"job.step_count": 120}, 0.1, drop=0.02, faults=[fault], coordinator_count=coordinator_count
    )
    assert len(result.get_records("job_started")) == 2
    assert len(result.get_records("generation_started")) == 1
    assert get_longest_pause(result) < 0.2


def test_returning_voter_forms_a_majority_after_a_second_server_is_lost():
    faults = [
        Fault("kill", "server:2", duration_s=8, delay_s=1),
        Fault("kill", "server:1", duration_s=math.inf, delay_s=6),
    ]
    settings = {"job.step_count": 100, "checkpoint.rewind": False}
    result = simulate_job(settings, 0.1, drop=0.02, faults=faults)
    servers = [set(record["shard_servers"]) for record in result.get_records("generation_started")]
    assert servers == [{0, 1, 2}, {0, 1}, {0, 2}]


@pytest.mark.parametrize(
    ("kind", "staleness_bound", "encoding"),
    [
        ("kill", 4, "compact"),
        ("kill", 4, "fp32"),
        ("pause", 4, "compact"),
        ("pause", 32, "compact"),
    ],
)
def test_one_lost_worker_of_48_causes_a_miss_only_at_the_bound(kind, staleness_bound, encoding):
    settings = {"cluster.worker_count": 48, "job.step_count": 60, "sync.step_deadline_ms": 200}
    settings |= {"sync.staleness_bound": staleness_bound, "transport.encoding": encoding}
    if staleness_bound == 32:  # The eviction precedes the bound, and no checkpoint waits.
        settings["checkpoint.interval_s"] = 60
    fault = Fault(kind, "worker:20", duration_s=5, delay_s=0.5)
    result = simulate_job(settings, 0.1, drop=0.02, faults=[fault], receive_capacity=4096)
    steps = result.get_records("worker_step") + result.get_records("step_closed")
    assert [record["name"] for record in result.get_records("node_lost")] == ["worker:20"]
    steps = [item for item in steps if item["node"] != "worker:20" and item["interval_ms"]]
    if (kind, staleness_bound) == ("pause", 4):  # The workers' next push shows the wait too.
        step = min(item["step"] for item in steps if item["interval_ms"] > 200)
        delays = [item for item in result.get_records("step_delayed") if item["step"] == step]
        assert any("worker:20" in item["absent_senders"] for item in delays)
        assert max(item["interval_ms"] for item in steps) <= 3000 + 1000  # T, and its detection.
        [lost] = result.get_records("node_lost")
        assert lost["inactive_ms"] <= 1.2 * 3000 + 2 * 600  # Workers report every 600 ms.
        closed = [item for item in steps if (item["event"], item["step"]) == ("step_closed", step)]
        assert all(item["time"] < lost["time"] + 0.02 for item in closed)
        steps = [item for item in steps if item["step"] not in (step, step + 1)]
    assert max(item["interval_ms"] for item in steps) <= 200
