"""Each cause of a deadline miss explains only the time that it took."""

import pytest

from ltps.analysis.verification.verifier import verify_records
from ltps.coordinator.readers import ReaderTracker
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import (
    Fault,
    Scenario,
    WorkloadOptions,
    create_config,
    run_scenario,
)
from ltps.simulation.__main__ import run_seed
from ltps.simulation.handover_generator import generate_handover_scenario
from tests.simulation.support import replace_first_steps
from tests.simulation.test_miss_causes import (
    NO_CHECKPOINTS,
    SETTINGS,
    assert_cause,
    assert_unexplained_miss,
    delay_pushes,
    run_job,
)

SMALL_SITE = {"sync.loss_limit": 0.125, "job.step_count": 20}
HANDOVER = {"cluster.server_count": 3, "sync.step_deadline_ms": 100}


def find_longest_step(result):
    closed_steps = result.get_records("step_closed", hop="shard")
    return max(closed_steps, key=lambda item: item["interval_ms"] or 0)


def assert_longer_miss_is_unexplained(result, added_ms):
    record = find_longest_step(result)
    record["interval_ms"] += added_ms
    assert_unexplained_miss(record["step"], result.records)


@pytest.mark.parametrize(
    ("settings", "faults", "cause", "added_ms"),
    [
        pytest.param(
            SMALL_SITE,
            [Fault("pause", "coordinator", 2, 0.2), Fault("kill", "worker:5", 2)],
            "worker:5 (1 of 6",
            6000,
            id="lost_worker_and_paused_leader",
        ),
        pytest.param(
            SMALL_SITE,
            [Fault("kill", "coordinator", 6, 0.2), Fault("kill", "worker:5", 6)],
            "worker:5 (1 of 6",
            8000,
            id="lost_worker_and_lost_leader",
        ),
        pytest.param(
            SMALL_SITE,
            [Fault("partition", "host:0", 0.6, 0.2)],
            "did not answer",
            2000,
            id="outage",
        ),
        pytest.param(
            HANDOVER,
            [
                Fault("drain", "server:0"),
                Fault("kill", "coordinator", 1, trigger_event="placement_awaited"),
            ],
            "lost coordinator",
            4000,
            id="handover",
        ),
    ],
)
def test_fault_explains_no_longer_miss(settings, faults, cause, added_ms):
    config = create_config(SETTINGS | NO_CHECKPOINTS | settings)
    result = run_scenario(Scenario(config=config, faults=faults, hosts_per_site=6))
    assert not result.violations
    assert_cause(result, cause)
    assert_longer_miss_is_unexplained(result, added_ms)


def test_lost_worker_does_not_explain_a_withheld_eviction(monkeypatch):
    """The leader knows of the loss at once, so not even one failure timeout is explained."""
    may_announce_evictions, times = ReaderTracker.may_announce_evictions, []

    def may_announce_late(tracker):
        times.append(tracker._cluster.clock.now)
        return times[-1] > times[0] + 1.8 and may_announce_evictions(tracker)

    monkeypatch.setattr(ReaderTracker, "may_announce_evictions", may_announce_late)
    config = create_config(SETTINGS | NO_CHECKPOINTS | {"sync.staleness_bound": 1})
    result = run_scenario(Scenario(config=config, faults=[Fault("kill", "worker:5", 9, 0.2)]))
    assert_unexplained_miss(find_longest_step(result)["step"], result.records)


def test_lost_server_explains_only_its_detection():
    result = run_job({"cluster.sites": ["a", "b"], "cluster.server_count": 2})
    [applied] = result.get_records("step_closed", hop="shard", step=6)
    [aggregated] = result.get_records("step_closed", node="server:1", step=6)
    records = [
        item
        for item in result.records
        if item["node"] != aggregated["node"] or item["sequence"] <= aggregated["sequence"]
    ]
    applied["interval_ms"] = 2000.0
    assert not verify_records(records).violations
    applied["interval_ms"] = 5000.0
    assert_unexplained_miss(6, records)


@pytest.mark.parametrize(
    "rule", [FaultRule(drop=0.3), FaultRule(delay_ms=30)], ids=["loss", "slow_path"]
)
def test_network_fault_explains_no_stall(rule):
    config = create_config(SETTINGS | NO_CHECKPOINTS | {"job.step_count": 100})
    result = run_scenario(Scenario(config=config, rules=[rule]))
    record = result.get_records("step_closed", hop="shard")[50]
    record["interval_ms"] = 700.0
    assert not verify_records(result.records).violations
    record["interval_ms"] = 30_000.0
    assert_unexplained_miss(record["step"], result.records)


def test_absent_worker_explains_an_empty_step_only_until_its_return(monkeypatch):
    replace_first_steps(monkeypatch, lambda offer: 13)
    faults = [Fault("kill", "worker:0", 2)]
    result = run_job({"job.step_count": None}, faults, stop_steps=(8, 12, 12, 12, 12, 12))
    assert_longer_miss_is_unexplained(result, 3000)


@pytest.mark.parametrize("offset", [-1, 1])
@pytest.mark.parametrize("cause", ["script", "paused_server"])
def test_one_delay_explains_one_miss(monkeypatch, cause, offset):
    if cause == "script":
        delay_pushes(monkeypatch, [(1, 5)], 0.9)
    faults = [Fault("pause", "server:0", 0.9, 0.3)] * (cause != "script")
    result = run_job(SMALL_SITE, faults, lag_factors={1: 1.1})
    record = find_longest_step(result)
    neighbor = result.get_records("step_closed", hop="shard")[record["step"] + offset]
    neighbor["interval_ms"] = record["interval_ms"]
    assert_unexplained_miss(max(record["step"], neighbor["step"]), result.records)


def test_hop_that_names_a_worker_within_its_budget_explains_nothing(monkeypatch):
    """The step was free to omit worker 1, and did."""
    delay_pushes(monkeypatch, [(1, 5)], 0.5)
    result = run_job(lag_factors={1: 1.1})
    closed = result.get_records("step_closed", hop="shard")[5]
    closed["interval_ms"] = 550.0
    delay = {"event": "step_delayed", "source_site": "a", "cause": "computing_workers"}
    index = result.records.index(closed)
    result.records.insert(index, closed | delay | {"absent_senders": ["worker:1"]})
    for record in result.records[index + 1 :]:
        record["sequence"] += record["incarnation"] == closed["incarnation"]
    assert_unexplained_miss(5, result.records)


@pytest.mark.parametrize("cause", ["lost_worker", "outage", "interrupted_script"])
def test_first_step_of_a_generation_is_explained_by_events_before_the_first_push(cause):
    """Each fault follows a rollback, so the worker has no step of the new generation yet."""
    faults = [Fault("kill", "server:0", 0.05, delay_s=0.2)]
    if cause != "interrupted_script":
        kind = "kill" if cause == "lost_worker" else "outbound_partition"
        faults += [Fault(kind, "worker:5", 0.8, trigger_event="generation_started", peer="server")]
    config = create_config(SETTINGS | NO_CHECKPOINTS | {"job.step_count": 5})
    workload = WorkloadOptions(lag_factors={5: 40} if cause == "interrupted_script" else {5: 1.1})
    result = run_scenario(
        Scenario(
            0, config, workload, faults=faults, hosts_per_site=6, has_launchers=len(faults) < 2
        )
    )
    assert not result.violations
    pushes = [item for item in result.get_records("worker_step") if item["generation"] == 2]
    record = max(pushes[:12], key=lambda item: item["wait_ms"] if item["interval_ms"] else 0)
    assert record["interval_ms"] > 600
    record["interval_ms"] += 10_000
    record["wait_ms"] += 10_000
    assert_unexplained_miss(record["step"], result.records)


def test_miss_that_another_straggler_explains_leaves_a_delay_unspent():
    """In step 2, the shard waits for worker 4, while the workers still wait for worker 7."""
    result = run_scenario(generate_handover_scenario(10002730, has_relays=True))
    assert not result.violations
    assert result.verification.promises[2].status == "missed"


def test_new_process_starts_one_step_after_the_older_ones():
    settings = {"job.step_count": 4, "checkpoint.rewind": False}
    faults = [Fault("kill", "worker:5", delay_s=0.2)]
    result = run_job(settings, faults, compute_s=0.17, sequential_step=-1)
    assert_cause(result, "a new process waited")
    record = max(result.get_records("worker_step"), key=lambda item: item["interval_ms"] or 0)
    record["interval_ms"] += 5000
    record["wait_ms"] += 5000
    assert_unexplained_miss(record["step"], result.records)


@pytest.mark.parametrize("staleness_bound", [2, 8])
def test_consecutive_expensive_batches_explain_one_miss_each(monkeypatch, staleness_bound):
    delay_pushes(monkeypatch, [(1, 3)], 4.0)
    delay_pushes(monkeypatch, [(1, 4)], 1.0)
    settings = {"job.step_count": 24, "sync.staleness_bound": staleness_bound}
    assert_cause(run_job(settings, lag_factors={1: 1.1}), "worker:1")


def test_step_waits_at_the_bound_for_what_a_lost_worker_had_pending():
    """Worker 5 is killed after step 4 has closed with it, and step 6 waits for the rest."""
    assert run_seed(10004488, has_restarts=True, is_sequential=True)[0] == []


def test_synchronous_step_waits_two_timeouts_for_a_successor():
    faults = [Fault("kill", "worker:5", 10, 0.2)]
    result = run_job({"sync.staleness_bound": 0}, faults)
    assert find_longest_step(result)["interval_ms"] > 2000
    assert_cause(result, "worker:5 (1 of 6")
    assert_longer_miss_is_unexplained(result, 1000)
