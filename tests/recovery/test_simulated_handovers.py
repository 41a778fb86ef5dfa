"""Faults in the phases of a handover, on the simulated clock."""

import pytest

from ltps.exchange.server import ServerExchange
from ltps.server.handover import IncomingHandover, OutgoingHandover
from ltps.simulation import Fault, Scenario, Simulation, create_config, run_scenario
from ltps.simulation.handover_generator import generate_handover_scenario
from ltps.simulation.workload import WorkloadOptions

DRAIN = Fault("drain", "server:1", delay_s=0.1)


@pytest.mark.parametrize("seed", range(20))
def test_generated_scenario_keeps_every_promise(seed):
    assert run_scenario(generate_handover_scenario(seed)).violations == []


def test_new_leader_rolls_back_if_a_lost_target_may_own_the_shard():
    faults = [DRAIN, Fault("kill", "coordinator,server:0", trigger_event="shard_staged")]
    result = run_scenario(Scenario(faults=faults))
    assert result.get_records("handover_started")[0]["target"] == "server:0"
    assert len(result.get_records("generation_started")) == 2
    assert result.violations == []


def test_oracle_finds_a_source_that_continues_after_the_freeze(monkeypatch):
    send_last_round = OutgoingHandover._send_last_round

    def send_and_resume(handover, exchange_state):
        send_last_round(handover, exchange_state)
        handover.resume_shard()

    monkeypatch.setattr(OutgoingHandover, "_send_last_round", send_and_resume)
    pause = Fault("pause", "coordinator", duration_s=0.4, trigger_event="shard_frozen")
    result = run_scenario(Scenario(faults=[DRAIN, pause]))
    assert any("shard 1 has version" in text or "two servers" in text for text in result.violations)


def test_oracle_finds_a_copy_that_lacks_the_last_changes(monkeypatch):
    send_last_round = OutgoingHandover._send_last_round

    def drop_changes_and_send(handover, exchange_state):
        handover._changes.take_snapshot()
        send_last_round(handover, exchange_state)

    monkeypatch.setattr(OutgoingHandover, "_send_last_round", drop_changes_and_send)
    result = run_scenario(Scenario(faults=[DRAIN]))
    assert any("a handover changed shard 1" in text for text in result.violations)


def test_replay_that_differs_in_one_bit_is_replaced_by_a_larger_copy_of_the_rows(monkeypatch):
    config = create_config({"job.step_count": 80})
    scenario = Scenario(
        config=config,
        workload=WorkloadOptions(weight_row_count=300, needs_complete_steps=True),
        faults=[DRAIN],
    )
    replayed, replay_updates = run_scenario(scenario), ServerExchange.replay_updates

    def replay_and_flip_bit(exchange, state, read_bytes):
        replay_updates(exchange, state, read_bytes)
        state.slots[0][1].view("int32")[0, 0] ^= 1

    monkeypatch.setattr(ServerExchange, "replay_updates", replay_and_flip_bit)
    copied = run_scenario(scenario)
    assert replayed.violations == copied.violations == []
    assert replayed.get_records("server_drained") and copied.get_records("server_drained")
    assert replayed.get_records("handover_cancelled") == []
    (cancelled,) = copied.get_records("handover_cancelled")
    assert cancelled["reason"] == "server:0 computed other rows from the same gradients"
    sizes = [item.get_records("shard_frozen")[-1]["delta_bytes"] for item in (replayed, copied)]
    assert 2 * sizes[0] < sizes[1]


def test_worker_states_move_before_shard_0_freezes(monkeypatch):
    simulation = Simulation(Scenario(config=create_config({"checkpoint.interval_s": 0.2})))
    simulation.run_until_version(25)
    source, target = (
        simulation.cluster.select_slots(name)[0].process.node for name in ("server:0", "server:1")
    )
    handle_data, rounds = IncomingHandover.handle_data, [[]]

    def record_states(handover, piece):
        rounds[-1] += piece.worker_states
        if piece.frozen_state:
            rounds.append(source._part_creator.worker_states.list_states())
        elif piece.is_round_end:
            rounds.append([])
        handle_data(handover, piece)

    monkeypatch.setattr(IncomingHandover, "handle_data", record_states)
    simulation.faults.inject_fault(Fault("drain", "server:0"))
    assert simulation.scheduler.run_until(lambda: 0 in target.data_plane.states, 5)
    first_round, *later_rounds, expected = rounds
    assert len(first_round) == len(expected) >= 9
    assert not any(state in first_round for states in later_rounds for state in states)
    assert target._part_creator.worker_states.list_states() == expected
    assert simulation.run().violations == []


def test_site_is_in_every_step_although_its_route_changes_twice_in_one():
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
    assert sum(item["hop"] == "aggregator" and item["step"] == 23 for item in closed) == 6
