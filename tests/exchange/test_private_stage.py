"""Routes that change, and checkpoints that start, between the two stages of a step."""

from collections import defaultdict

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.counter_oracle import CounterOracle
from ltps.simulation.workload import CELL_REUSE_PERIOD, ROW_COUNTER_SEGMENT

SETTINGS = {
    "job.step_count": 30,
    "cluster.shard_count": 2,
    "cluster.server_count": 3,
    "checkpoint.interval_s": 60,
    "sync.step_deadline_ms": None,
}


def test_shard_waits_for_the_private_rows_of_workers_that_get_an_aggregator(monkeypatch):
    """Site c has one server, so its worker uses the other sites' while that restarts."""
    check_increment, ages = CounterOracle._check_increment, defaultdict(set)

    def record_age(self, closed, cell, amounts):
        if cell[0] == ROW_COUNTER_SEGMENT:
            origin_step = cell[1] // WorkloadOptions.counter_rows_per_step
            ages[(closed.step - origin_step) % CELL_REUSE_PERIOD].add(closed.step)
        check_increment(self, closed, cell, amounts)

    monkeypatch.setattr(CounterOracle, "_check_increment", record_age)
    # With this delay, shards spend most of a step in its private stage.
    rules = [FaultRule(source="worker", delay_ms=50)]
    faults = [Fault("kill", "server:2", duration_s=1.5, delay_s=0.3)]  # It outlasts the rollback.
    workload = WorkloadOptions(compute_s=0.01)
    result = run_scenario(Scenario(0, create_config(SETTINGS), workload, rules, faults))
    assert not result.violations
    own_steps, remote_steps = [], []
    for record in result.get_records("step_closed", hop="aggregator", generation=2):
        if any(group["site"] == "c" for group in record["messages"]):
            (own_steps if record["node"] == "server:2" else remote_steps).append(record["step"])
    last_direct_step = max(remote_steps)
    assert min(own_steps) == last_direct_step + 1
    assert last_direct_step in ages.pop(0)
    assert [step for steps in ages.values() for step in steps if step >= last_direct_step] == []


@pytest.mark.parametrize("delay_ms", range(350, 650, 50))
def test_checkpoint_that_is_announced_between_the_stages_holds_no_part_of_its_step(delay_ms):
    settings = {"job.step_count": 16, "sync.step_deadline_ms": 600, "checkpoint.interval_s": 1}
    config = create_config(settings | {"cluster.failure_timeout_s": 3.0})
    rules = [
        FaultRule(source="worker", delay_ms=40),
        FaultRule(source="coordinator", destination="server", delay_ms=delay_ms),
    ]
    faults = [Fault("kill", "server:1", 0.5, 0.05, trigger_event="checkpoint_saved")]
    result = run_scenario(Scenario(0, config, WorkloadOptions(compute_s=0.2), rules, faults))
    assert result.violations == []
    assert result.counts["restored_shards"]
