"""A worker of a stateless job that exits while there is no leader must not stall training."""

import pytest

from ltps.simulation import Fault, WorkloadOptions
from tests.simulation.test_eviction_stalls import get_longest_step_ms
from tests.simulation.test_overlapping_failures import TOPOLOGIES
from tests.simulation.test_reader_waits import count_batches, create_simulation, run_to_end

SETTINGS = {"cluster.worker_count": 9, "sync.staleness_bound": 4, "checkpoint.interval_s": 60}
LEADER_PAUSE = Fault("pause", "coordinator", 3, delay_s=0.3)


def test_training_continues_if_a_worker_is_lost_while_the_leader_is_paused():
    faults = [LEADER_PAUSE, Fault("kill", "worker:8", 60)]
    assert get_longest_step_ms(create_simulation(faults, SETTINGS).run()) <= 300


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_exited_worker_is_omitted_until_it_returns(topology):
    settings = SETTINGS | TOPOLOGIES[topology] | {"sync.loss_limit": 0.35, "job.step_count": 120}
    result = run_to_end(create_simulation([LEADER_PAUSE, Fault("kill", "worker:8", 1)], settings))
    assert get_longest_step_ms(result) <= 300
    assert 60 < count_batches(result, 8) < 120


@pytest.mark.parametrize(
    ("fault", "workload"),
    [
        pytest.param(Fault("pause", "worker:8", 2), {}, id="paused"),
        pytest.param(Fault("kill", "worker:7,worker:8", 1), {}, id="beyond_the_loss_limit"),
        pytest.param(Fault("kill", "worker:8", 1), {"sequential_step": -1}, id="sequential"),
    ],
)
def test_steps_still_wait_for_other_absent_workers(fault, workload):
    options = WorkloadOptions(compute_s=0.03, **workload)
    simulation = create_simulation([LEADER_PAUSE, fault], SETTINGS, workload=options)
    assert simulation.scheduler.run_until(lambda: len(simulation.faults.injected_faults) == 2, 10)
    version = simulation.highest_version
    simulation.scheduler.run_until(lambda: False, 1.9)
    assert simulation.highest_version <= version + SETTINGS["sync.staleness_bound"] + 1
    run_to_end(simulation)
