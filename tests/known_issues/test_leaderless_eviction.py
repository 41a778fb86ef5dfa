"""Losing a worker within `sync.loss_limit` must not stall training."""

from ltps.simulation import Fault
from tests.known_issues.support import mark_known_issue
from tests.simulation.test_eviction_stalls import get_longest_step_ms
from tests.simulation.test_reader_waits import create_simulation


@mark_known_issue("only a leader evicts a silent worker, and only that ends the wait for it")
def test_training_continues_if_a_host_is_lost_while_the_leader_is_paused():
    faults = [Fault("pause", "coordinator", 3, delay_s=0.3), Fault("kill", "host:8", 60)]
    settings = {"cluster.worker_count": 9, "sync.staleness_bound": 4, "checkpoint.interval_s": 60}
    assert get_longest_step_ms(create_simulation(faults, settings, hosts_per_site=9).run()) <= 300
