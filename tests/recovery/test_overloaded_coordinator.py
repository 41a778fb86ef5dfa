"""A coordinator that is short of CPU time, so that its socket buffer drops heartbeats."""

import random

import pytest

from ltps.simulation import Fault, Scenario, Simulation, create_config


def overload_coordinator(simulation: Simulation) -> None:
    slot, rng = simulation.cluster.select_slots("coordinator")[0], random.Random(0)
    simulation.network.sockets[slot.address].capacity = 6

    def pause_coordinator() -> None:
        slot.process.pause(duration_s := rng.uniform(0.05, 0.15))
        if simulation.highest_version < 150:
            simulation.scheduler.call_later(duration_s + 0.001, pause_coordinator)

    pause_coordinator()


@pytest.mark.parametrize("lost_nodes", [[], ["server:11"]])
def test_only_a_failed_server_is_lost(lost_nodes):
    """The overload drops nearly all input, so it postpones the detection until it ends."""
    settings = {"cluster.server_count": 12, "sync.aggregation": False, "job.step_count": 200}
    simulation = Simulation(Scenario(0, create_config(settings | {"checkpoint.interval_s": 600})))
    simulation.run_until_version(5)
    overload_coordinator(simulation)
    for node in lost_nodes:
        simulation.faults.inject_fault(Fault("pause", node, duration_s=600))
    simulation.run_until_version(190)
    records = [record for record in simulation.records if record["node"] == "coordinator:0"]
    counters = [record for record in records if record["event"] == "transport_counters"][-1]
    assert counters["socket_overflow_count"] > counters["received_datagram_count"]
    assert [record["name"] for record in records if record["event"] == "node_lost"] == lost_nodes
