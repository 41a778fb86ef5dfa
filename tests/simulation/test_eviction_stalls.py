"""Losing workers within `sync.loss_limit` must not stall training."""

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation, create_config
from tests.simulation.test_overlapping_failures import TOPOLOGIES
from tests.simulation.test_reader_waits import count_batches, create_simulation, run_to_end


def get_longest_step_ms(result):
    return max(record.get("interval_ms") or 0 for record in result.records)


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("scope", ["worker", "global"])
def test_training_continues_if_the_leader_pauses_during_an_eviction(topology, scope):
    """The leader pauses before the acknowledgments of its first message can return."""
    faults = [
        Fault("kill", "worker:8", 60, delay_s=0.3),
        Fault("pause", "coordinator", 3, delay_s=0.01, trigger_event="node_lost"),
    ]
    settings = {"cluster.worker_count": 9, "sync.loss_limit": 0.35, "sync.staleness_bound": 4}
    settings |= {"data.scope": scope, "job.step_count": 150, "checkpoint.interval_s": 60}
    rules = [FaultRule(source="coordinator", destination="server", delay_ms=20)]
    result = run_to_end(create_simulation(faults, settings | TOPOLOGIES[topology], rules=rules))
    assert get_longest_step_ms(result) <= 300


def test_evicted_worker_uses_its_sites_limit_until_the_other_sites_know_of_it():
    """Only site a learns of the eviction. Each site then loses one more of its three workers."""
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 2, "job.step_count": 30}
    settings |= {"cluster.worker_count": 6, "sync.loss_limit": 0.5, "sync.staleness_bound": 8}
    simulation = create_simulation([], settings | {"checkpoint.interval_s": 60})
    simulation.run_until_version(5)
    rule = FaultRule(source="coordinator", destination="server:1", drop=1)
    simulation.network.faults.set_rules([rule])
    simulation.faults.inject_fault(Fault("kill", "worker:0", 5))
    simulation.scheduler.run_until(lambda: False, 0.1)
    simulation.faults.inject_fault(Fault("pause", "coordinator", 1.5))
    simulation.network.faults.set_rules([])
    simulation.faults.inject_fault(Fault("pause", "worker:1", 0.9))
    simulation.scheduler.run_until(lambda: False, 0.3)
    version = simulation.highest_version
    simulation.scheduler.run_until(lambda: False, 0.55)
    assert simulation.highest_version == version
    assert count_batches(run_to_end(simulation), 1) == 30


def test_training_continues_if_workers_are_silent_during_an_eviction():
    settings = {"cluster.worker_count": 5, "cluster.sites": ["a"], "sync.loss_limit": 0.5}
    faults = [Fault("pause", "worker:0,worker:1", 3, 0.5), Fault("kill", "worker:2", 0.1, 0.1)]
    # The step of a checkpoint would wait for every live worker.
    config = create_config(settings | {"job.step_count": 150, "checkpoint.interval_s": 60})
    result = run_to_end(Simulation(Scenario(config=config, faults=faults)))
    records = [item for item in result.records if item["node"] not in ("worker:0", "worker:1")]
    assert max(record.get("interval_ms") or 0 for record in records) < 900


def test_relay_can_return_to_a_server_that_knew_only_its_evicted_workers():
    """Site b's relay uses the shard's server while its aggregator is drained, twice."""
    settings = {"cluster.sites": ["a", "b"], "cluster.server_count": 3, "cluster.worker_count": 4}
    settings |= {"transport.host_relay": True, "job.step_count": 400}
    drain = [
        Fault("drain", "server:2", delay_s=1),
        Fault("kill", "server:2", 0.5, trigger_event="server_drained"),
    ]
    restarts = [Fault("kill", "worker:2", delay_s=2), Fault("kill", "worker:3", delay_s=1)]
    result = run_to_end(create_simulation(drain + restarts + drain, settings))
    assert len(result.get_records("generation_started")) == 1
