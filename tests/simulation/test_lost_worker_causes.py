"""A lost worker explains the whole time for which steps waited for it, and no more."""

import collections

import pytest

from ltps.analysis.verification.verifier import verify_records
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from tests.simulation.test_excuse_limits import (
    SMALL_SITE,
    assert_longer_miss_is_unexplained,
    find_longest_step,
)
from tests.simulation.test_miss_causes import NO_CHECKPOINTS, SETTINGS, assert_cause, delay_pushes


def run_job(faults, settings=None, **options):
    config = create_config(SETTINGS | NO_CHECKPOINTS | SMALL_SITE | (settings or {}))
    result = run_scenario(Scenario(config=config, faults=faults, hosts_per_site=6, **options))
    assert not result.violations
    return result


def hang_once(monkeypatch):
    class SingleHang:
        has_hung = False

        def __contains__(self, worker_step):
            is_due = worker_step == (5, 5) and not self.has_hung
            self.has_hung |= is_due
            return is_due

    delay_pushes(monkeypatch, SingleHang(), 999)


def test_hung_script_explains_the_time_until_its_eviction(monkeypatch):
    hang_once(monkeypatch)
    result = run_job(
        [],
        {"data.max_partition_absence_s": 6, "data.scope": "worker"},
        workload=WorkloadOptions(lag_factors={5: 1.1}),
    )
    assert_cause(result, "worker:5 (1 of 6")
    assert_longer_miss_is_unexplained(result, 1000)


@pytest.mark.parametrize("delay_s", [0, 3], ids=["with_the_leader", "after_the_failover"])
def test_slow_worker_that_dies_explains_its_time_under_an_earlier_leader(monkeypatch, delay_s):
    hang_once(monkeypatch)
    result = run_job([Fault("kill", "coordinator", 0.2, 9), Fault("kill", "worker:5", 1, delay_s)])
    assert_cause(result, "worker:5 (1 of 6")
    assert_longer_miss_is_unexplained(result, 5000)


@pytest.mark.parametrize("kill_delay_s", [1.9, 3, None])
def test_worker_that_cannot_reach_a_server_explains_the_time_until_its_loss(kill_delay_s):
    """It probes 16 servers in rotation, so its eviction takes over 3.5 failure timeouts."""
    rule = FaultRule(source="worker:5", destination="server:0", drop=1, start_s=0.1, duration_s=6)
    faults = [Fault("kill", "worker:5", 6, kill_delay_s)] if kill_delay_s else []
    settings = {"cluster.server_count": 16, "sync.aggregation": False}  # It sends to server 0.
    result = run_job(faults, settings | {"transport.reroute": False}, rules=[rule])
    assert_cause(result, "worker:5 (1 of 6")
    lost = result.get_records("node_lost")[0]
    longest_ms = find_longest_step(result)["interval_ms"]
    assert longest_ms - 300 <= lost["inactive_ms"] <= longest_ms + 1500
    assert_longer_miss_is_unexplained(result, 2000)


def test_worker_starts_no_step_of_a_generation_that_a_rollback_has_replaced():
    """The orders of the new generation reach it before that generation's worker states."""
    faults = [Fault("kill", "worker:5", 2, 0.2)]
    settings = {"job.step_count": 12}
    result = run_job(faults, settings, workload=WorkloadOptions(sequential_step=-1))
    assert len(result.get_records("generation_started")) == 2
    assert [item for item in result.get_records("readers_awaited") if item["generation"] == 1] == []
    assert max(item["interval_ms"] or 0 for item in result.get_records("worker_step")) < 300


def convert_to_release_0_3(records):
    """Omit the events and the field that release 0.4 added, and leave no gap in `sequence`."""
    omitted_counts = collections.Counter()
    for record in records:
        process = record["node"], record["incarnation"]
        if record["event"] in ("peer_responsive", "leader_regained", "worker_inactive"):
            omitted_counts[process] += 1
        else:
            fields = {key: value for key, value in record.items() if key != "inactive_ms"}
            yield fields | {"sequence": record["sequence"] - omitted_counts[process]}


def test_wait_for_a_lost_worker_without_a_leader_is_no_violation_in_logs_of_release_0_3():
    result = run_job([Fault("pause", "coordinator", 10, 0.2), Fault("kill", "worker:5", 10)])
    assert not verify_records(list(convert_to_release_0_3(result.records))).violations
    find_longest_step(result)["interval_ms"] += 5000
    assert verify_records(list(convert_to_release_0_3(result.records))).violations


def test_wait_that_spans_a_failover_is_not_checkable_in_logs_of_release_0_3():
    result = run_job([Fault("kill", "coordinator", 10, 0.2), Fault("kill", "worker:5", 20)])
    verification = verify_records(list(convert_to_release_0_3(result.records)))
    assert not verification.violations
    assert verification.promises[2].status == "not checkable"


def test_wait_for_readers_counts_if_a_rollback_ends_it():
    """Shard 0 closes the step of the first returning worker just after shard 1 was lost."""
    faults = [
        Fault("kill", "worker", 2, 0.2),
        Fault("kill", "server:1", 0.02, 0.008, "node_joined"),
    ]
    settings = {"cluster.worker_count": 1, "cluster.shard_count": 2, "checkpoint.rewind": False}
    result = run_job(faults, settings)
    longest = find_longest_step(result)
    assert (longest["generation"], longest["interval_ms"] > 2000) == (1, True)
    assert_longer_miss_is_unexplained(result, 3000)
