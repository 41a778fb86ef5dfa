"""Losing workers within `sync.loss_limit` must not stall training.

The second fault has to fall within a round trip of the first, so these jobs are simulated.
"""

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, Simulation, create_config
from ltps.simulation.scenario import Fault
from tests.known_issues.support import mark_known_issue

PAUSE_S = 3
SETTINGS = {"job.step_count": 100, "cluster.sites": ["a"], "cluster.shard_count": 2}


def measure_longest_step_s(result):
    return max(record.get("interval_ms") or 0 for record in result.records) / 1000


def pause_leader_during_eviction(delay_s=0.15):
    config = create_config(SETTINGS | {"cluster.worker_count": 8, "data.scope": "worker"})
    rules = [FaultRule(source="coordinator", destination="server", delay_ms=100)]
    faults = [
        Fault("kill", "worker:0", 2 * PAUSE_S, 0.5),
        Fault("pause", "coordinator", PAUSE_S, delay_s, trigger_event="node_lost"),
    ]
    return Simulation(Scenario(config=config, rules=rules, faults=faults)).run()


@mark_known_issue("an eviction needs a second message from the leader")
def test_training_continues_if_the_leader_pauses_during_an_eviction():
    assert measure_longest_step_s(pause_leader_during_eviction()) < PAUSE_S / 2


@mark_known_issue("a lost node excuses a miss of any length")
def test_checks_do_not_excuse_the_stall_of_an_eviction():
    result = pause_leader_during_eviction()
    assert measure_longest_step_s(result) < PAUSE_S / 2 or result.violations


@mark_known_issue("the eviction waits for the acknowledgments of silent workers")
def test_training_continues_if_workers_are_silent_during_an_eviction():
    config = create_config(SETTINGS | {"cluster.worker_count": 5, "sync.loss_limit": 0.5})
    faults = [
        Fault("pause", "worker:0,worker:1", PAUSE_S, 0.5),
        Fault("kill", "worker:2", 0.1, 0.1),
    ]
    result = Simulation(Scenario(config=config, faults=faults)).run()
    assert measure_longest_step_s(result) < PAUSE_S / 2
