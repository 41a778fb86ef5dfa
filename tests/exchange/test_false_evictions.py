"""A relay accepts no further step of an evicted worker that has not heard of its eviction."""

import pytest

from ltps.exchange.relay import RelayNode
from ltps.exchange.wire.messages import HopState
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, Simulation, create_config

SETTINGS = {
    "job.step_count": 76,
    "cluster.worker_count": 6,
    "cluster.shard_count": 2,
    "cluster.sites": ["a", "b"],
    "data.scope": "global",
    "sync.loss_limit": 0.6,
    "transport.host_relay": True,
    "transport.reroute": False,
}
CUT_OFF_RULES = [FaultRule(source="coordinator", destination="worker:1", drop=1)]


def run_with_false_eviction(simulation):
    simulation.network.faults.set_rules(CUT_OFF_RULES)
    simulation.run_until_version(70)
    simulation.network.faults.set_rules([])
    result = simulation.run()
    assert "worker:1" in [record["name"] for record in result.get_records("node_lost")]
    assert any(
        record["partition"] == 1 and record["node"] != "worker:1"
        for record in result.get_records("worker_step")
    )
    assert result.oracle_violations == []
    assert result.verification.promises[6].status != "violated"


def create_simulation(has_aggregation):
    settings = SETTINGS | {"sync.aggregation": has_aggregation, "sync.step_deadline_ms": None}
    return Simulation(Scenario(0, create_config(settings), has_launchers=False))


@pytest.mark.parametrize("has_aggregation", [False, True])
def test_removal_that_reaches_the_relay_after_later_versions(monkeypatch, has_aggregation):
    """Versions are payloads, which overtake a message that needs retransmissions."""
    simulation, handle_message = create_simulation(has_aggregation), RelayNode.handle_message
    simulation.run_until_version(3)
    [process] = [slot.process for slot in simulation.cluster.select_slots("relay:0")]

    removals = []

    def handle_removal_later(relay, source, message, now):
        if isinstance(message, HopState) and message.evicted_ids:
            removals.append(message)
            process.call_later(0.5, lambda now: handle_message(relay, source, message, now))
        else:
            handle_message(relay, source, message, now)

    monkeypatch.setattr(RelayNode, "handle_message", handle_removal_later)
    run_with_false_eviction(simulation)
    assert removals


@pytest.mark.parametrize("has_aggregation", [False, True])
def test_removal_that_precedes_the_subscription_of_the_relay(has_aggregation):
    simulation = create_simulation(has_aggregation)

    def has_assignment():
        [slot] = simulation.cluster.select_slots("worker:1")
        return slot.process and slot.process.node.control.assignment

    assert simulation.scheduler.run_until(has_assignment, 5)
    simulation.network.faults.set_rules([*CUT_OFF_RULES, FaultRule(source="relay:0", drop=1)])
    simulation.scheduler.run_until(lambda: False, 3)
    run_with_false_eviction(simulation)
