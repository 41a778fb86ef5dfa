"""Promise 7 under failures that overlap, and the checkers' view of the same runs."""

import functools
import math

import msgspec
import pytest

from ltps.analysis.verification.verifier import verify_records
from ltps.control.messages import AssignmentChanged, EndJob, UnreadCountChanged
from ltps.control.peer_list import AssignmentDecoder
from ltps.control.reader_messages import PartitionsAssigned
from ltps.coordinator.membership import Membership
from ltps.coordinator.partial_batches import PARTIAL_BATCH_REASON
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, WorkloadOptions
from ltps.worker.control import WorkerControl
from tests.simulation.support import create_step_kill, replace_first_steps, trigger_step_kill
from tests.simulation.test_reader_waits import count_batches, create_simulation, run_to_end

TOPOLOGIES = {
    "direct": {},
    "relay": {"transport.host_relay": True},
    "aggregators": {"cluster.sites": ["a", "b", "c"], "cluster.shard_count": 3},
}


def create_second_loss(has_relay=False, has_coordinator=False, kind="pause"):
    """Two evicted workers of six are within the loss limit, and so is one of the other four."""
    faults = [Fault("kill", "worker:0,worker:4", 4, delay_s=0.1)]
    faults += [] if has_coordinator else [Fault("pause", "coordinator", 1.5, delay_s=0.2)]
    faults += [Fault(kind, "worker:1", 0.9, delay_s=0.2)]
    settings = {"cluster.worker_count": 6, "sync.loss_limit": 0.35}
    return create_simulation(faults, settings | {"transport.host_relay": has_relay})


def assert_both_checkers_find_unread_partitions(simulation):
    result = simulation.run()
    assert any("had no reader" in item for item in result.oracle_violations)
    assert any("had no reader" in item for item in result.verification.violations)


@pytest.mark.parametrize("has_coordinator", [False, True])
@pytest.mark.parametrize("has_relay", [False, True])
def test_evicted_and_silent_workers_share_one_loss_limit(has_relay, has_coordinator):
    assert count_batches(run_to_end(create_second_loss(has_relay, has_coordinator)), 1) == 60


@pytest.mark.parametrize(
    ("scope", "receivers"), [("worker", "server:0"), ("worker", "server:1"), ("global", "worker")]
)
def test_limit_is_shared_if_the_leader_stops_while_it_announces_an_eviction(
    monkeypatch, scope, receivers
):
    """Site a loses two workers, of which `receivers` learn late, and then site b loses one."""
    faults = [
        Fault("kill", "worker:0,worker:1", 4, delay_s=0.1),
        Fault("pause", "coordinator", 1.5, delay_s=0.1),
        Fault("pause", "worker:4", 0.9, delay_s=0.01),
    ]
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2, "data.scope": scope}
    settings |= {"cluster.worker_count": 6, "sync.loss_limit": 0.35}
    simulation = create_simulation(faults, settings)
    send_message = Membership.send_message

    def send_late(membership, member, message):
        delay_s = 1.8 - simulation.scheduler.now
        is_change = isinstance(message, AssignmentChanged | UnreadCountChanged | PartitionsAssigned)
        is_delayed = is_change and member.peer.name.startswith(receivers)
        if is_delayed and membership.eviction_reasons and delay_s > 0:
            send = functools.partial(send_message, membership, member, message)
            simulation.scheduler.call_later(delay_s, send)
        else:
            send_message(membership, member, message)

    monkeypatch.setattr(Membership, "send_message", send_late)
    run_to_end(simulation)


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize("silent_node", ["leader", "restarting_leader", "reader"])
def test_loss_within_the_limit_waits_for_a_silent_node_only_at_the_bound(silent_node, has_relay):
    faults = [
        Fault("kill", "worker:7", 30, delay_s=0.5),
        Fault("pause", "coordinator", 2, delay_s=1e-5, trigger_event="node_lost"),
    ]
    if silent_node == "restarting_leader":
        faults[1] = Fault("kill", "coordinator", 0.3, delay_s=1e-5, trigger_event="node_lost")
    if silent_node == "reader":
        faults = [Fault("pause", "worker:1", 2, 0.5), Fault("kill", "worker:7", 30, 0.01)]
    settings = {"cluster.worker_count": 9, "cluster.failure_timeout_s": 10.0}
    settings |= {"data.scope": "global", "sync.staleness_bound": 2, "checkpoint.interval_s": 60}
    result = run_to_end(create_simulation(faults, settings | {"transport.host_relay": has_relay}))
    steps = [item for item in result.get_records("step_closed") if item["hop"] == "shard"]
    delays = result.get_records("step_delayed")
    bound_steps = {item["step"] for item in delays if item["cause"] == "computing_workers"}
    slow_steps = {item["step"] for item in steps[1:-1] if item["interval_ms"] > 300}
    # The last step waits for everyone.
    assert slow_steps <= bound_steps and len(slow_steps) == (silent_node == "reader")
    # The paused reader is omitted from `sync.staleness_bound` steps of 210 ms, the first of which
    # began up to 33 ms before the pause.
    assert max(item["interval_ms"] for item in steps[1:-1]) <= 2000 - 2 * 210 + 33


@pytest.mark.parametrize("has_relay", [False, True])
def test_reader_that_pauses_as_a_step_begins_is_omitted_up_to_the_bound(has_relay):
    settings = {"cluster.worker_count": 9, "cluster.failure_timeout_s": 10.0}
    settings |= {"data.scope": "global", "sync.staleness_bound": 2, "checkpoint.interval_s": 60}
    faults = [
        Fault("pause", "worker:1", 2, 0.005, "pause_due"),
        Fault("kill", "worker:7", 30, 0.01),
    ]
    simulation = create_simulation(faults, settings | {"transport.host_relay": has_relay})
    simulation.run_until_version(15)
    simulation.faults.observe_event("pause_due")
    steps = run_to_end(simulation).get_records("step_closed", hop="shard")[1:-1]
    [interval_ms] = [item["interval_ms"] for item in steps if item["interval_ms"] > 300]
    assert interval_ms <= 2000 - 2 * 200


def test_worker_that_is_lost_before_its_first_push_counts_until_its_eviction_is_announced():
    faults = [
        Fault("kill", "worker:5", 0.2, delay_s=0.3),
        Fault("kill", "worker:5", 30, delay_s=0.01, trigger_event="node_joined"),
        Fault("pause", "coordinator", 3, delay_s=1e-5, trigger_event="node_lost"),
        Fault("pause", "worker:1", 1, delay_s=0.01),
    ]
    settings = {"cluster.worker_count": 6, "sync.loss_limit": 0.25, "sync.staleness_bound": 2}
    run_to_end(create_simulation(faults, settings))


def test_checkers_find_hops_that_ignore_evicted_workers(monkeypatch):
    apply_change = AssignmentDecoder.apply_change

    def apply_without_count(self, change):
        return apply_change(self, msgspec.structs.replace(change, unread_count=0))

    monkeypatch.setattr(AssignmentDecoder, "apply_change", apply_without_count)
    assert_both_checkers_find_unread_partitions(create_second_loss(kind="kill"))


def count_retained_batches(result, partition):
    """Omit those that a rewind undid. No loss may cause a rollback."""
    count, stop_step = 0, math.inf
    for started in reversed(result.get_records("generation_started")):
        generation = started["generation"]
        assert generation == 1 or started["is_rewind"]
        pushes = result.get_records("worker_step", generation=generation, partition=partition)
        count += sum(item["step"] < stop_step for item in pushes)
        stop_step = min(stop_step, started["first_step"])
    return count


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("staleness_bound", [0, 8])
def test_each_loss_skips_at_most_the_batch_in_progress(topology, staleness_bound):
    faults = [Fault("kill", "worker:0", 0.1, delay_s=0.4)] * 3
    settings = TOPOLOGIES[topology] | {"sync.staleness_bound": staleness_bound}
    result = run_to_end(create_simulation(faults, settings))
    assert count_retained_batches(result, 0) >= (57 if staleness_bound else 60)
    assert count_retained_batches(result, 1) == count_retained_batches(result, 2) == 60


def test_checkers_find_a_second_skipped_batch(monkeypatch):
    replace_first_steps(monkeypatch, lambda offer: offer.first_step + 2)
    assert_both_checkers_find_unread_partitions(create_simulation([Fault("kill", "worker:0")]))


def assert_wait_skips_no_batch(result, generation_count):
    """Worker 2 is killed with a partial batch, so its wait follows a rollback to step 0."""
    generations = result.get_records("generation_started")
    assert len(generations) == generation_count
    assert generations[1]["reason"] == f"worker:2 {PARTIAL_BATCH_REASON}"
    pushes = [item for item in result.get_records("worker_step") if item["partition"] == 2]
    steps = [item["step"] for item in pushes if item["generation"] == generation_count]
    assert steps == list(range(60))


@pytest.mark.parametrize("is_partial", [True, False])
@pytest.mark.parametrize("scope", ["worker", "site"])
@pytest.mark.parametrize(
    "fault",
    [Fault("kill", "coordinator", 0.05, 0.7), Fault("kill", "server:1", 0.05, 0.7)],
    ids=["leaders", "aggregators"],
)
def test_other_failures_during_a_wait_skip_no_batch(scope, fault, is_partial):
    faults = [create_step_kill("worker:2", 3), fault, fault, fault]
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2, "data.scope": scope}
    settings |= {"sync.staleness_bound": 4, "checkpoint.rewind": False}
    result = run_to_end(trigger_step_kill(create_simulation(faults, settings), is_partial))
    if is_partial:
        assert_wait_skips_no_batch(result, 2 if fault.target == "coordinator" else 5)
    elif fault.target == "coordinator":
        assert len(result.get_records("generation_started")) == 1
        assert count_batches(result, 2) == 59
    else:
        assert len(result.get_records("generation_started")) == 4
        pushes = [item for item in result.get_records("worker_step") if item["generation"] == 4]
        assert [item["step"] for item in pushes if item["partition"] == 2] == list(range(60))


@pytest.mark.parametrize("is_partial", [True, False])
def test_drain_during_a_wait_skips_no_batch(is_partial):
    faults = [create_step_kill("worker:2", 2), Fault("drain", "server:0", delay_s=0.2)]
    settings = {"cluster.sites": ["a", "b"], "cluster.shard_count": 2}
    result = run_to_end(trigger_step_kill(create_simulation(faults, settings), is_partial))
    assert result.get_records("shard_activated")
    if is_partial:
        assert_wait_skips_no_batch(result, 2)
    else:
        assert count_batches(result, 2) == 59


@pytest.mark.parametrize("scope", ["site", "global"])
def test_workers_that_return_one_after_another_leave_no_partition_unread(scope):
    faults = [Fault("kill", f"worker:{index}", 0.5 - 0.04 * index, 0.05) for index in range(5)]
    settings = {"cluster.worker_count": 6, "data.scope": scope, "sync.prefetch_depth": 4}
    run_to_end(create_simulation(faults, settings | {"sync.staleness_bound": 4}))


@pytest.mark.usefixtures("undetected_relay_loss")
def test_message_that_only_a_lost_relay_accepted_is_not_accepted_twice():
    settings = {"transport.host_relay": True, "job.step_count": 12}
    workload = WorkloadOptions(compute_s=0.03, flush_probability=1)  # No bucket is held back.
    simulation = create_simulation([], settings, workload=workload)
    simulation.run_until_version(5)
    simulation.scheduler.run_until(lambda: False, 0.01)
    simulation.network.faults.set_rules([FaultRule(source="relay", drop=1)])
    simulation.scheduler.run_until(lambda: False, 0.05)
    simulation.faults.inject_fault(Fault("kill", "relay,worker"))
    simulation.network.faults.set_rules([])
    result = run_to_end(simulation)
    closed = [item for item in result.get_records("step_closed") if item["step"] == 5]
    lost, successor = [item for item in closed if item["hop"] == "relay" and item["messages"]]
    assert lost["node"] == successor["node"]
    [applied] = [item for item in closed if item["hop"] == "aggregator"]
    # It is a violation if the aggregator also accepts a message that the successor has forwarded.
    applied["messages"].append(successor["messages"][0])
    assert any("both accepted" in item for item in verify_records(result.records).violations)
    applied["messages"].pop()
    # So it is once the aggregator accepts the step from both relays.
    for record in result.records:
        if record["incarnation"] == lost["incarnation"]:
            record["node"] = "relay:7"
    assert not verify_records(result.records).violations
    applied["messages"][0]["senders"].append([7, 7])
    assert any("both accepted" in item for item in verify_records(result.records).violations)


def test_server_that_joins_as_the_coordinator_fails_delays_no_step():
    faults = [Fault("kill", "server:1", 0.2)]
    settings = {"cluster.server_count": 2, "sync.aggregation": False}  # No route changes.
    simulation = create_simulation(faults, settings, rules=[FaultRule(source="worker", drop=0.1)])
    [slot] = simulation.cluster.select_slots("server:0")
    simulation.run_until_version(1)
    assert simulation.scheduler.run_until(
        lambda: slot.process.node._assignments.placement.epoch == 2, 5
    )
    simulation.faults.inject_fault(Fault("kill", "coordinator", 1))
    result = run_to_end(simulation)
    assert max(record["interval_ms"] or 0 for record in result.get_records("worker_step")) < 300


def test_wait_that_a_new_leader_continues_explains_only_its_own_duration():
    faults = [Fault("kill", "worker:0", 2, 0.2), Fault("kill", "coordinator", 0.5, 0.3)]
    result = run_to_end(create_simulation(faults, workload=WorkloadOptions(compute_s=0.02)))
    # The lost worker's log would explain any delay of the steps next to its end.
    records = [item for item in result.records if item["node"] != "worker:0"]
    assert not verify_records(records).violations
    slowest = max(
        (item for item in records if item["event"] == "worker_step"),
        key=lambda item: item["interval_ms"] or 0,
    )
    slowest["interval_ms"] += 1000
    slowest["wait_ms"] += 1000
    assert any("promise 3" in item for item in verify_records(records).violations)


def test_workers_rejoin_although_none_is_left_to_close_the_step_that_a_relay_held():
    settings = {"transport.host_relay": True, "data.scope": "global"}
    simulation = create_simulation([], settings | {"job.step_count": 20})
    simulation.run_until_version(5)
    for target in "worker:0", "worker:1", "worker:2", "coordinator":
        simulation.faults.inject_fault(Fault("kill", target, 0.3))
        simulation.scheduler.run_until(lambda: False, 0.025)
    assert count_batches(run_to_end(simulation), 0) >= 18


def test_relay_of_finished_workers_keeps_no_step_from_a_rejoining_one():
    workload = WorkloadOptions(compute_s=0.03, stop_steps=(30, 2, 2, 30, 30, 30))
    settings = {"transport.host_relay": True, "cluster.worker_count": 6}
    faults = [Fault("kill", "worker:0", 1, delay_s=0.3)]
    simulation = create_simulation(faults, settings, workload=workload, hosts_per_site=2)
    assert count_batches(run_to_end(simulation), 0) == 29


def test_placement_that_a_lost_coordinator_told_only_the_servers_explains_a_miss():
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2}
    simulation = create_simulation([Fault("drain", "server:1", delay_s=0.2)], settings)
    simulation.run_until_version(1)
    server = simulation.cluster.select_slots("server:1")[0].process.node
    assert simulation.scheduler.run_until(lambda: server.data_plane.assignment.routings[1:], 5)
    simulation.faults.inject_fault(Fault("kill", "coordinator", 1))
    result = run_to_end(simulation)
    assert "lost coordinator" in result.verification.promises[2].notes[0]
    records = [item for item in result.records if item["event"] != "placement_awaited"]
    assert verify_records(records).violations


def test_election_after_a_pause_during_a_placement_change_explains_a_miss():
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2}
    settings |= {"sync.step_deadline_ms": 100}
    simulation = create_simulation([Fault("drain", "server:1", delay_s=0.2)], settings)
    simulation.run_until_version(1)
    server = simulation.cluster.select_slots("server:1")[0].process.node
    assert simulation.scheduler.run_until(lambda: server.data_plane.assignment.routings[1:], 5)
    simulation.faults.inject_fault(Fault("pause", "coordinator", 3))
    result = run_to_end(simulation)
    assert len(result.get_records("job_started")) == 2
    assert "lost coordinator" in result.verification.promises[2].notes[0]


def test_launcher_that_never_registers_adopts_the_outcome_of_its_children():
    simulation = create_simulation([], hosts_per_site=2)
    launcher, send_burst = simulation.cluster.slots[-1], simulation.network.send_burst
    assert launcher.role == "launcher"

    def drop_launcher_bursts(source, burst):
        if source.owner.address != launcher.address:
            send_burst(source, burst)

    simulation.network.send_burst = drop_launcher_bursts
    run_to_end(simulation)
    assert not any(slot.process for slot in simulation.cluster.slots)


def test_launcher_kills_a_restarted_worker_that_never_registers():
    rules = [FaultRule(source="worker:0", start_s=0.1, drop=1)]
    faults = [Fault("kill", "worker:0", delay_s=0.1)]
    simulation = create_simulation(faults, {"sync.loss_limit": 0.6}, rules=rules)
    run_to_end(simulation)
    assert not any(slot.process for slot in simulation.cluster.slots)


def test_launcher_kills_an_evicted_worker_that_cannot_learn_of_the_end():
    rules = [FaultRule(source="worker:0", start_s=0.1, drop=1)]
    simulation = create_simulation([], {"sync.loss_limit": 0.6}, rules=rules)
    assert run_to_end(simulation).get_records("node_lost")
    assert not any(slot.process for slot in simulation.cluster.slots)


def test_member_that_does_not_learn_of_the_end_is_found(monkeypatch):
    handle_message = WorkerControl.handle_message

    def handle_unless_end(control, source, message, now):
        if not (isinstance(message, EndJob) and control.identity.index == 0):
            handle_message(control, source, message, now)

    monkeypatch.setattr(WorkerControl, "handle_message", handle_unless_end)
    [violation] = create_simulation([]).run().violations
    assert "'worker:0'" in violation and "did not exit" in violation


def test_last_worker_rejoins_for_the_last_step_through_a_relay_of_finished_workers():
    workload = WorkloadOptions(compute_s=0.03, stop_steps=(11, 2, 10, 10, 10, 10))
    settings = {"transport.host_relay": True, "cluster.worker_count": 6, "sync.loss_limit": 0.6}
    faults = [Fault("kill", "worker:0", 2, delay_s=0.1)]
    simulation = create_simulation(faults, settings, workload=workload, hosts_per_site=2)
    result = run_to_end(simulation)
    [closed] = [
        item
        for item in result.get_records("step_closed")
        if (item["hop"], item["step"]) == ("shard", 10)
    ]
    assert closed["hyperparameter_checksum"] is not None


def test_rejoining_worker_that_missed_its_first_step_lets_no_other_train_the_next():
    settings = {"cluster.worker_count": 2, "cluster.failure_timeout_s": 4, "job.step_count": 20}
    simulation = create_simulation([], settings, has_launchers=False)
    simulation.run_until_version(5)
    simulation.faults.inject_fault(Fault("kill", "worker"))
    slots = simulation.cluster.select_slots("worker")
    assert simulation.scheduler.run_until(
        lambda: all(slot.process and slot.process.node.control.step for slot in slots), 5
    )
    simulation.faults.inject_fault(Fault("kill", "worker:0", 2))
    simulation.run_until_version(6)
    simulation.faults.inject_fault(Fault("kill", "worker:1", 0.5))
    assert count_batches(run_to_end(simulation), 0) == 19


def test_launcher_without_children_that_never_registers_exits_after_the_stall_timeout():
    simulation = create_simulation([], {"cluster.worker_count": 1}, hosts_per_site=4)
    launcher, send_burst = simulation.cluster.slots[-1], simulation.network.send_burst
    assert [slot for slot in simulation.cluster.slots if slot.host is launcher.host] == [launcher]

    def drop_launcher_bursts(source, burst):
        if source.owner.address != launcher.address:
            send_burst(source, burst)

    simulation.network.send_burst = drop_launcher_bursts
    assert run_to_end(simulation).duration_s == pytest.approx(60, abs=1)
    assert launcher.process is None
