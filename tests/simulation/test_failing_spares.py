"""A spare that is lost together with a worker does not get that worker's index."""

import pytest

from ltps.simulation import Fault
from tests.simulation.test_worker_moves import check_result, create_simulation


@pytest.mark.parametrize("is_host_lost", [False, True])
@pytest.mark.parametrize("seed", [0, 4])
def test_spare_beside_a_lost_worker_is_passed_over(is_host_lost, seed):
    settings = {"transport.host_relay": True, "cluster.move_slow_workers": False}
    simulation = create_simulation(seed, settings, True, lambda *_: 0.05)
    simulation.run_until_version(10)
    simulation.faults.inject_fault(Fault("kill", "worker:0", 60))
    simulation.run_until_version(30)
    job = simulation.cluster.select_slots("coordinator")[0].process.node.job
    peer_id = job.cluster.membership.get_members("worker")[0].peer.peer_id
    slots = simulation.cluster.select_slots("worker")
    slot = next(item for item in slots if item.process and item.process.peer_id == peer_id)
    fault = Fault("power_loss", f"host:{slot.host.index}", 60)
    simulation.faults.inject_fault(
        fault if is_host_lost else Fault("kill", f"worker:{slot.index}", 60)
    )
    check_result(result := simulation.run())
    assert [item["name"] for item in result.get_records("node_lost")] == ["worker:0"] * 2
