"""Faults in the phases of a handover, on the simulated clock."""

import dataclasses
import random
from unittest.mock import Mock

import msgspec
import pytest

from ltps.control.peer_list import AssignmentDecoder
from ltps.coordinator import placement_changes
from ltps.coordinator.placement_changes import PlacementController
from ltps.exchange.client.upstreams import Upstreams
from ltps.exchange.owner.owner import Owner
from ltps.exchange.wire.messages import JoinOffer
from ltps.link.transport.faults_file import FaultRule
from ltps.server.shard_copy import IncomingCopy, OutgoingCopy
from ltps.simulation import Fault, Scenario, Simulation, create_config, run_scenario
from ltps.simulation.handover_generator import HANDOVER_PHASES, generate_handover_scenario
from ltps.simulation.home_generator import add_row_moves
from ltps.simulation.restart_generator import generate_restart_scenario
from ltps.simulation.workload import WorkloadOptions

DRAIN = Fault("drain", "server:1", delay_s=0.1)


@pytest.mark.parametrize("seed", range(20))
def test_generated_scenario_keeps_every_promise(seed):
    assert run_scenario(generate_handover_scenario(seed)).violations == []


@pytest.mark.parametrize("seed", range(4))
def test_rows_move_between_homes_while_a_shard_moves(seed):
    scenario = add_row_moves(generate_handover_scenario(seed, has_relays=seed % 2 == 1))
    result = run_scenario(scenario)
    assert result.violations == []
    assert result.get_records("shard_activated")


@pytest.mark.parametrize("phase", HANDOVER_PHASES[1:])
def test_lost_leader_costs_no_rollback_in_any_phase(phase):
    faults = [DRAIN, Fault("kill", "coordinator", 0.3, trigger_event=phase)]
    result = run_scenario(Scenario(config=create_config({"job.step_count": 120}), faults=faults))
    assert result.violations == []
    assert len(result.injected_faults) == 2
    assert len(result.get_records("generation_started")) == 1
    last_steps = result.get_records("step_closed", step=119)
    assert {item["node"] for item in last_steps if item["hop"] != "relay"} == {
        "server:0",
        "server:2",
    }


def test_new_leader_rolls_back_if_a_lost_target_may_own_the_shard():
    faults = [DRAIN, Fault("kill", "coordinator,server:0", trigger_event="shard_staged")]
    result = run_scenario(Scenario(faults=faults))
    assert result.get_records("handover_started")[0]["target"] == "server:0"
    assert len(result.get_records("generation_started")) == 2
    assert result.violations == []


def test_oracle_finds_a_source_that_continues_after_the_freeze(monkeypatch):
    send_last_round = OutgoingCopy.send_last_round

    def send_and_continue(copy, history):
        send_last_round(copy, history)
        copy._host.exchange._owner.version += 1

    monkeypatch.setattr(OutgoingCopy, "send_last_round", send_and_continue)
    result = run_scenario(Scenario(faults=[DRAIN]))
    assert any("shard 1 has version" in text or "two servers" in text for text in result.violations)


def test_oracle_finds_a_copy_that_lacks_the_last_changes(monkeypatch):
    send_last_round = OutgoingCopy.send_last_round

    def drop_changes_and_send(copy, history):
        copy._changes.take_snapshot()
        send_last_round(copy, history)

    monkeypatch.setattr(OutgoingCopy, "send_last_round", drop_changes_and_send)
    result = run_scenario(Scenario(faults=[DRAIN]))
    assert any("a handover changed shard 1" in text for text in result.violations)


@pytest.mark.parametrize("encoding", ["fp32", "compact"])
@pytest.mark.parametrize("first_step", [29, 30, 31, 32])
def test_job_ends_near_the_first_step_of_a_change(monkeypatch, first_step, encoding):
    """With "compact", the old routing publishes the final values as version 31."""
    monkeypatch.setattr(Owner, "hold_steps", lambda owner, lead_s: first_step)
    config = create_config({"job.step_count": 30, "transport.encoding": encoding})
    workload = WorkloadOptions(reads_final_rows=True)
    result = run_scenario(Scenario(config=config, workload=workload, faults=[DRAIN]))
    assert result.violations == []
    assert result.counts["final_rows"]
    assert result.get_records("placement_changed")[0]["first_step"] == first_step
    assert bool(result.get_records("shard_activated")) == (first_step <= 30)


@pytest.mark.parametrize("has_relay", [False, True])
def test_worker_that_returns_to_other_servers_knows_its_first_absent_step(monkeypatch, has_relay):
    """No hop of the new routing has seen the worker's earlier process."""
    settings = {"cluster.sites": ["a"], "cluster.shard_count": 1, "cluster.server_count": 2}
    settings |= {"cluster.worker_count": 8, "sync.loss_limit": 0.5, "job.step_count": 150}
    config = create_config(settings | {"transport.host_relay": has_relay})
    workload = WorkloadOptions(flush_probability=1)
    simulation = Simulation(Scenario(config=config, workload=workload))
    simulation.run_until_version(5)
    simulation.faults.inject_fault(Fault("kill", "worker:7", 1.5))
    simulation.scheduler.run_until(lambda: False, 0.2)
    simulation.faults.inject_fault(Fault("drain", "server:0"))
    slot = simulation.cluster.select_slots("worker:7")[0]

    def get_exchange():
        return slot.process and slot.process.is_alive and slot.process.node._data_plane

    assert simulation.scheduler.run_until(lambda: get_exchange() and get_exchange().next_step, 5)
    exchange, result = get_exchange(), simulation.run()
    assert result.violations == []
    assert len(result.get_records("generation_started")) == 1
    steps = [item["step"] for item in result.get_records("worker_step", node="worker:7")]
    first_step = result.get_records("shard_activated")[0]["step"]
    assert exchange.first_absent_step - 1 == max(step for step in steps if step < first_step) >= 4


def test_final_rows_are_read_although_only_the_servers_learn_of_the_old_routings_end(monkeypatch):
    apply_change = AssignmentDecoder.apply_change

    def keep_old_routing(decoder, change):
        if change.unread_count is None and decoder.placement and decoder.placement.routings[1:]:
            change = msgspec.structs.replace(change, placement=None)
        return apply_change(decoder, change)

    monkeypatch.setattr(AssignmentDecoder, "apply_change", keep_old_routing)
    monkeypatch.setattr(Owner, "hold_steps", lambda owner, lead_s: 30)
    monkeypatch.setattr(placement_changes, "_LINGER_TICK_COUNT", 0)
    config, workload = create_config({"job.step_count": 30}), WorkloadOptions(reads_final_rows=True)
    result = run_scenario(Scenario(config=config, workload=workload, faults=[DRAIN]))
    assert result.violations == []
    assert result.counts["final_rows"] and result.get_records("shard_released")


@pytest.mark.parametrize("seed", range(4))
def test_workers_restart_while_the_slots_keep_moving(monkeypatch, seed):
    start_change = PlacementController.start_change

    def start_random_change(controller, speeds):
        placement = controller._generation.placement
        rng = random.Random(placement.epoch)
        start_change(controller, {peer: rng.choice([0.001, 0.5, 1]) for peer in placement.servers})

    monkeypatch.setattr(PlacementController, "start_change", start_random_change)
    scenario = generate_restart_scenario(seed, has_relays=seed % 2 == 1)
    cluster = scenario.config.cluster
    cluster = cluster.model_copy(update={"server_count": cluster.get_server_count() + 2})
    config = scenario.config.model_copy(update={"cluster": cluster})
    result = run_scenario(dataclasses.replace(scenario, config=config))
    assert result.violations == []
    assert result.get_records("placement_changed")


def test_worker_whose_offer_is_the_next_routings_first_step_does_not_wait_for_its_start():
    """Another hop of the old routing may hold its last step for the worker."""
    upstreams = Upstreams.__new__(Upstreams)
    upstreams._context = Mock()
    upstreams._upstreams = [
        Mock(get_offer=lambda _: JoinOffer(7, 4)),
        Mock(get_offer=lambda _: JoinOffer(7, 0, is_provisional=True), context=Mock(first_step=7)),
    ]
    offer = upstreams.get_offer(b"")
    assert (offer.first_step, offer.first_absent_step) == (7, 4)


def test_worker_states_move_before_shard_0_freezes(monkeypatch):
    simulation = Simulation(Scenario(config=create_config({"checkpoint.interval_s": 0.2})))
    simulation.run_until_version(25)
    source, target = (
        simulation.cluster.select_slots(name)[0].process.node for name in ("server:0", "server:1")
    )
    handle_data, rounds = IncomingCopy.handle_data, [[]]

    def record_states(handover, piece):
        rounds[-1] += piece.worker_states
        if piece.final_state:
            rounds.append(source._part_creator.worker_states.list_states())
        elif piece.is_round_end:
            rounds.append([])
        handle_data(handover, piece)

    monkeypatch.setattr(IncomingCopy, "handle_data", record_states)
    simulation.faults.inject_fault(Fault("drain", "server:0"))
    assert simulation.scheduler.run_until(lambda: 0 in target.data_plane.states, 5)
    first_round, *later_rounds, expected = rounds
    assert len(first_round) == len(expected) >= 9
    assert not any(state in first_round for states in later_rounds for state in states)
    assert target._part_creator.worker_states.list_states() == expected
    assert simulation.run().violations == []


def test_site_is_in_every_step_although_its_route_changes_twice():
    settings = {
        "cluster.sites": ["a", "b", "c"],
        "cluster.worker_count": 6,
        "cluster.shard_count": 3,
        "cluster.server_count": 6,
        "job.step_count": 25,
        "sync.step_deadline_ms": None,
    }
    workload = WorkloadOptions(compute_s=1.7)
    simulation = Simulation(Scenario(config=create_config(settings), workload=workload))
    simulation.run_until_version(2)
    (started,) = (item for item in simulation.records if item["event"] == "generation_started")
    spare = f"server:{min(set(range(6)) - set(started['shard_servers']))}"
    simulation.faults.inject_fault(Fault("kill", spare, 3))  # It returns after the rollback.
    assert simulation.scheduler.run_until(
        lambda: any(item.get("reason") == "aggregators moved" for item in simulation.records[-3:]),
        20,
    )
    first_step = simulation.highest_version
    simulation.scheduler.run_until(lambda: False, 0.05)
    simulation.faults.inject_fault(Fault("drain", spare))
    result = simulation.run()
    assert result.violations == [] and result.get_records("server_drained")
    closed = [item for item in result.get_records("step_closed") if item["step"] >= first_step]
    assert {item["worker_count"] for item in closed if item["hop"] == "shard"} == {6}
    nodes = {item["node"] for item in closed if item["hop"] == "aggregator" and item["step"] == 23}
    assert nodes == {f"server:{index}" for index in range(6)} - {spare}


def test_joining_server_keeps_announcements_that_precede_its_generation():
    """After a partition, an owner's connection to it can recover before the coordinator's."""
    settings = {
        "job.step_count": 45,
        "cluster.failure_timeout_s": 2.0,
        "cluster.stall_timeout_s": 8,
        "sync.staleness_bound": 0,
        "sync.loss_limit": 0,
        "sync.step_deadline_ms": None,
        "sync.prefetch_depth": 0,
    }
    faults = [
        Fault("pause", "server:2", 2.83, 0.3),
        Fault("partition", "server:2", 1.258, 0.01, "node_joined"),
    ]
    workload = WorkloadOptions(compute_s=0.04, counter_rows_per_step=1)
    scenario = Scenario(0, create_config(settings), workload, [FaultRule(drop=0.1)], faults)
    assert run_scenario(scenario).violations == []
