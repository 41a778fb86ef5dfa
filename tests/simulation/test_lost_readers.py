"""The oracle counts a worker as lost only if a server has removed it from its assignment."""

from collections import Counter

import pytest

from ltps.link.interfaces import Peer
from ltps.simulation import Scenario
from ltps.simulation.batch_oracle import BatchOracle
from ltps.simulation.runner import Simulation

SHARD, STEP = 0, 5


@pytest.mark.parametrize("is_evicted", [False, True])
@pytest.mark.parametrize("hop", ["aggregator", "shard"])
def test_worker_that_a_hop_has_not_learned_of_excuses_no_other_partition(hop, is_evicted):
    scenario, violations = Scenario(), []
    workload = Simulation(scenario).oracle.workload
    oracle = BatchOracle(scenario.config, workload, {}, Counter(), violations.append)
    worker = Peer(b"worker", ("127.0.0.1", 1), "worker", 1, "a")
    oracle.record_due_worker(worker, STEP)
    oracle.record_read(STEP, [2])
    oracle.record_evictions({worker} if is_evicted else set())
    if hop == "aggregator":
        oracle.record_aggregation(SHARD, STEP, worker.site, members=[])
    oracle.check_closed_step(SHARD, STEP, members=[worker] if hop == "aggregator" else [])
    violation = f"shard {SHARD} applied step {STEP} although partitions [0] had no reader"
    assert violations == ([] if is_evicted else [violation])
