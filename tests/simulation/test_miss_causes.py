"""`ltps verify` names the cause of a deadline miss from the logs, and never without evidence."""

import functools

import msgspec
import pytest

from ltps.analysis.verification.verifier import verify_records
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.logs.exchange_events import MessageGroup
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from tests.simulation.support import replace_first_steps

SETTINGS = {
    "cluster.worker_count": 6,
    "cluster.shard_count": 1,
    "cluster.sites": ["a"],
    "job.step_count": 12,
    "sync.loss_limit": 0.6,
}
NO_CHECKPOINTS = {"checkpoint.interval_s": 60}
"""The step of a checkpoint waits for every worker."""


def run_job(settings=None, faults=(), **workload_options):
    config = create_config(SETTINGS | NO_CHECKPOINTS | (settings or {}))
    workload = WorkloadOptions(**workload_options)
    result = run_scenario(Scenario(config=config, faults=list(faults), workload=workload))
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED
    return result


def assert_cause(result, text):
    promise = result.verification.promises[2]
    assert promise.status == "missed"
    assert any(text in note for note in promise.notes), promise.notes


def assert_unexplained_miss(step, records):
    assert any(f"step {step} took" in item for item in verify_records(records).violations)


@pytest.mark.parametrize("has_relay", [False, True])
def test_last_step_waits_for_a_worker_that_fell_behind_gradually(has_relay):
    settings = {"transport.host_relay": has_relay, "job.step_count": 8, "sync.staleness_bound": 8}
    result = run_job(settings, compute_s=0.15, lag_factors={5: 1.55})
    assert_cause(result, "worker:5 (1 of 6")
    for record in result.get_records("worker_step"):
        if record["node"] == "worker:5":
            record["script_ms"] = 150.0  # The rest of the interval is then time in ltps.
    assert_unexplained_miss(7, result.records)


def test_last_step_waits_for_a_paused_worker_until_its_eviction():
    faults, stop_steps = [Fault("pause", "worker:5", 1.6)], (5, 50, 50, 50, 50, 50)
    result = run_job(
        {"job.step_count": 50, "sync.staleness_bound": 12},
        faults,
        compute_s=0.02,
        stop_steps=stop_steps,
    )
    assert [record["name"] for record in result.get_records("node_lost")] == ["worker:5"]
    assert_cause(result, "worker:5 (1 of 6")
    pause_events = "process_stalled", "peer_unresponsive"
    records = [item for item in result.records if item["event"] not in pause_events]
    assert_unexplained_miss(4, records)


def test_step_has_no_worker_while_the_only_unfinished_one_restarts(monkeypatch):
    replace_first_steps(monkeypatch, lambda offer: 13)
    faults = [Fault("kill", "worker:0", 2)]
    result = run_job({"job.step_count": None}, faults, stop_steps=(8, 12, 12, 12, 12, 12))
    assert_cause(result, "no worker was left")


@pytest.mark.parametrize(("staleness_bound", "slow_workers"), [(4, [5]), (4, [2, 3, 4, 5])])
def test_relay_omits_slow_workers_within_the_loss_limit(staleness_bound, slow_workers):
    settings = {
        "transport.host_relay": True,
        "sync.staleness_bound": staleness_bound,
        "sync.loss_limit": 0.7,
        "job.step_count": 20,
    }
    target = ",".join(f"worker:{index}" for index in slow_workers)
    result = run_job(settings, [Fault("pause", target, 0.6, delay_s=0.1)])
    assert result.verification.promises[2].status == "passed"


def test_relay_delivers_a_late_gradient_that_a_synchronous_shard_waits_for():
    settings = {"transport.host_relay": True, "sync.staleness_bound": 0, "sync.loss_limit": 0.1}
    result = run_job(settings, [Fault("pause", "worker:5", 0.6, delay_s=0.1)])
    assert result.counts["trained_batches"] == 6 * 12
    assert not result.get_records("gradient_discarded")
    assert_cause(result, "worker:5 (1 of 6")


def delay_pushes(monkeypatch, worker_steps, duration_s=0.6):
    push_gradient = TrainingScript._push_gradient

    def push_late(self, start, ids, now):
        delay_s = duration_s * ((self._identity.index, start.step) in worker_steps)
        self._call_later(delay_s, functools.partial(push_gradient, self, start, ids))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_late)


def test_stragglers_of_consecutive_steps_add_up_only_if_both_were_awaited(monkeypatch):
    delay_pushes(monkeypatch, [(1, 5), (3, 6)])
    result = run_job({"sync.loss_limit": 0.125}, lag_factors={1: 1.1, 3: 1.1})
    closed_steps = result.get_records("step_closed", hop="shard")
    closed_steps[6]["interval_ms"] = 1300.0
    assert_unexplained_miss(6, result.records)
    closed_steps[5]["interval_ms"] = 210.0  # As on a shard that closed step 5 without worker:1.
    assert not verify_records(result.records).violations
    for record in result.get_records("step_delayed"):
        if record["step"] == 5:
            record["absent_senders"] = []
    assert_unexplained_miss(6, result.records)


def test_delays_of_a_shard_and_of_its_aggregator_on_one_server_are_told_apart():
    result = run_job({"sync.loss_limit": 0.125}, [Fault("pause", "worker:5", 0.6)])
    [delay] = result.get_records("step_delayed", hop="aggregator")
    index = result.records.index(delay) + 1
    result.records.insert(index, delay | {"hop": "shard", "step": delay["step"] + 1})
    for record in result.records[index:]:
        record["sequence"] += record["incarnation"] == delay["incarnation"]
    verification = verify_records(result.records)
    assert (verification.violations, verification.gaps) == ([], result.verification.gaps)


def test_held_step_waits_for_the_election_after_a_pause_of_the_coordinator():
    faults = [
        Fault("drain", "server:0"),
        Fault("pause", "coordinator", 3, trigger_event="placement_awaited"),
    ]
    settings = {"cluster.server_count": 3, "sync.step_deadline_ms": 100}
    assert_cause(run_job(settings, faults), "lost coordinator")


def test_held_step_waits_while_it_is_cut_off_from_the_coordinator():
    """Site c has the leader, but no worker and no server."""
    settings = {"cluster.sites": ["a", "b", "c"], "cluster.worker_count": 2}
    settings |= {"cluster.server_count": 2, "job.step_count": 24, "transport.reroute": False}
    config = create_config(SETTINGS | settings)
    faults = [
        Fault("drain", "server:0", delay_s=0.4),
        Fault("partition", "site:a", 0.7, trigger_event="placement_awaited", peer="site:c"),
    ]
    scenarios = (Scenario(seed, config, faults=faults, coordinator_count=3) for seed in range(30))
    result = next(
        result
        for result in map(run_scenario, scenarios)
        if result.get_records("job_started")[0]["node"] == "coordinator:2"
    )
    assert not result.violations
    assert_cause(result, "lost coordinator")


def test_last_step_waits_for_a_worker_that_catches_up_and_reads_rows_on_demand(monkeypatch):
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(script, *arguments):
        delay_s = 0.95 * ((script._identity.index, script._next_step) == (5, 7))
        script._call_later(delay_s, lambda now: push_gradient(script, *arguments[:-1], now))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_after_delay)
    config = create_config(
        SETTINGS | NO_CHECKPOINTS | {"sync.staleness_bound": 8, "sync.prefetch_depth": 0}
    )
    rules = [FaultRule(source="worker:5", delay_ms=10)]
    result = run_scenario(Scenario(0, config, WorkloadOptions(compute_s=0.15), rules))
    assert not result.verification.violations
    assert_cause(result, "step 11 took")


def test_shard_that_claims_to_have_had_no_worker_explains_nothing():
    result = run_job(faults=[Fault("kill", "worker:0", 2)])
    result.get_records("step_closed", hop="shard")[9].update(interval_ms=60_000.0, worker_count=0)
    assert_unexplained_miss(9, result.records)


def test_late_message_that_two_receivers_accepted_is_a_violation():
    result = run_job({"cluster.sites": ["a", "b"], "cluster.server_count": 2})
    for record in result.get_records("step_closed", node="server:1", step=6):
        group = MessageGroup("a", 5, "worker", [(0, 0)], 1, 1)
        record["messages"] = [*record["messages"], msgspec.to_builtins(group)]
        record["summed_chunk_count"] += 1
    assert "both accepted the message of worker:0" in verify_records(result.records).violations[0]


def test_slower_script_explains_a_miss_after_a_step_that_closed_by_its_timer():
    result = run_job(compute_s=0.1)
    record = result.get_records("worker_step")[-20]
    record.update(interval_ms=310.0, wait_ms=145.0)  # The timer can be 85% of the deadline.
    assert not verify_records(result.records).violations
    record.update(wait_ms=190.0)
    assert_unexplained_miss(record["step"], result.records)


def test_awaited_worker_is_slow_in_an_earlier_step_whose_gradient_joins_a_later_one(monkeypatch):
    delay_pushes(monkeypatch, [(1, 15)], 2.0)
    delay_pushes(monkeypatch, [(0, 20)])
    settings = {"cluster.worker_count": 2, "sync.loss_limit": 1.0, "sync.staleness_bound": 12}
    result = run_job(settings | {"job.step_count": 32}, lag_factors={1: 1.1})
    assert_cause(result, "worker:0, worker:1 (2 of 2")
    for record in result.get_records("worker_step"):
        if record["node"] == "worker:1":
            record["script_ms"] = 50.0
    assert_unexplained_miss(20, result.records)


def test_finished_worker_does_not_count_toward_the_size_of_its_site(monkeypatch):
    delay_pushes(monkeypatch, [(0, 4), (1, 4), (1, 9)])
    settings = {"cluster.worker_count": 2, "sync.loss_limit": 1.0, "job.step_count": None}
    result = run_job(settings, stop_steps=(5, 14), lag_factors={1: 1.1})
    assert_cause(result, "worker:1 (1 of 1")


def test_consecutive_waits_for_readers_under_lost_leaders_add_up():
    result = run_job()
    records, durations_ms = result.records, {5: 600.0, 6: 300.0}
    result.get_records("step_closed", hop="shard")[5]["interval_ms"] = 1150.0
    steps = [item for item in result.get_records("worker_step") if item["step"] in durations_ms]

    def add_wait(step_record):
        wait_ms = durations_ms[step_record["step"]]
        wait = {"event": "readers_awaited", "duration_ms": wait_ms, "inherited_ms": wait_ms}
        index = records.index(step_record)
        records.insert(index, step_record | wait)
        for record in records[index + 1 :]:
            record["sequence"] += record["incarnation"] == step_record["incarnation"]

    by_worker = {(item["node"], item["step"]): item for item in steps}
    add_wait(by_worker["worker:0", 5])
    add_wait(by_worker["worker:1", 6])  # It may be the same wait.
    assert_unexplained_miss(5, records)
    add_wait(by_worker["worker:0", 6])
    assert not verify_records(records).violations


def test_step_waits_at_the_staleness_bound_for_a_worker_of_a_relay(monkeypatch):
    delay_pushes(monkeypatch, [(2, 7)], 0.8)
    settings = {"transport.host_relay": True, "sync.staleness_bound": 1}
    result = run_job(settings, lag_factors={2: 1.1})
    assert_cause(result, "step 8 took")
    assert_cause(result, "worker:2")
    for record in result.get_records("worker_step"):
        if record["step"] == 7:  # The gradient of worker 1 was not late.
            record["script_ms"] = 600.0 if record["node"] == "worker:1" else 100.0
    for record in result.get_records("step_delayed"):
        if record["hop"] == "relay" and record["step"] == 8:
            record["absent_senders"] = ["worker:1", "worker:2"]
    assert_unexplained_miss(8, result.records)


@pytest.mark.parametrize("duration_s", [0.6, 2.0])
def test_uplink_that_is_briefly_too_slow_shows_in_its_queue(duration_s):
    config = create_config(
        NO_CHECKPOINTS
        | {"cluster.sites": ["a"], "job.step_count": 30, "transport.encoding": "fp32"}
    )
    rule = FaultRule(source="worker:1", rate_mbit=10, start_s=0.5, duration_s=duration_s)
    result = run_scenario(Scenario(1, config, WorkloadOptions(weight_row_count=2000), [rule]))
    assert_cause(result, "datagrams of worker:1 queued for")
    steps = result.get_records("step_closed", hop="shard")
    longest = max(steps, key=lambda item: item["interval_ms"] or 0)
    longest["interval_ms"] += 1500
    assert_unexplained_miss(longest["step"], result.records)


def test_first_step_waits_for_a_worker_without_data_that_has_no_leader():
    settings = {"cluster.sites": ["a"], "cluster.worker_count": 4, "cluster.shard_count": 2}
    settings |= {"job.step_count": 20, "checkpoint.interval_s": 0.3, "checkpoint.rewind": False}
    config = create_config(settings | {"transport.reroute": False})
    faults = [
        Fault("kill", "server:1", 0.1, 0.7),
        Fault("partition", "worker:3", 0.5, trigger_event="shard_restored"),
    ]
    workload = WorkloadOptions(stop_steps=(20, 20, 20, 2))
    result = run_scenario(Scenario(1, config, workload, faults=faults, hosts_per_site=4))
    assert_cause(result, "or for a leader")
    step = result.get_records("generation_started")[-1]["first_step"] + 1
    result.get_records("leader_regained", node="worker:3")[-1]["monotonic"] -= 60
    assert_unexplained_miss(step, result.records)
