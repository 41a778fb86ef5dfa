"""Faults in the phases of a handover, on the simulated clock."""

import pytest

from ltps.server.handover import OutgoingHandover
from ltps.simulation import Fault, Scenario, run_scenario
from ltps.simulation.handover_generator import generate_handover_scenario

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
