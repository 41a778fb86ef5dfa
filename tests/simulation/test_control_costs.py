"""The parts of the control plane whose cost would otherwise grow with every pair of processes."""

import math
from collections import Counter
from types import SimpleNamespace

import pytest

from ltps.control.path_probing import probe_server_paths
from ltps.exchange.assignment import ExitCode
from ltps.link.interfaces import Peer
from ltps.simulation import Fault, Scenario, Simulation, create_config

SETTINGS = {"cluster.worker_count": 9, "transport.host_relay": True}


@pytest.fixture(autouse=True)
def use_each_encoding():
    """Replaces that of this package, since the control plane does not depend on the encoding."""


def test_worker_knows_only_the_workers_of_its_relay():
    simulation = Simulation(Scenario(config=create_config(SETTINGS)))
    simulation.run_until_version(2)
    for slot in simulation.cluster.select_slots("worker"):
        assignment, first_index = slot.process.node.control.assignment, slot.index // 3 * 3
        assert [peer.index for peer in assignment.workers] == [first_index + i for i in range(3)]
        assert assignment.worker_summary.count == 9
    for slot in simulation.cluster.select_slots("server"):
        assert len(slot.process.node.data_plane.assignment.workers) == 9


@pytest.mark.parametrize("seed", range(4))
def test_workers_of_a_lost_host_move_to_one_spare_host_of_their_site(seed):
    simulation = Simulation(Scenario(seed, create_config(SETTINGS), spare_host_count=6))
    simulation.run_until_version(10)
    simulation.records.clear()
    simulation.faults.inject_fault(Fault("kill", "worker:3,worker:4,worker:5", math.inf))
    result = simulation.run()
    assert (result.violations, result.outcome.exit_code) == ([], ExitCode.FINISHED)
    joins = result.get_records("node_joined")
    assert sorted(item["name"] for item in joins) == ["worker:3", "worker:4", "worker:5"]
    assert {item["node_host"] for item in joins} in ({"host-4"}, {"host-7"})


def list_probed_indexes(server_count, local_index, has_relay):
    """The first third of the servers is in the worker's site."""
    indexes = []
    network = SimpleNamespace(peer_id=b"worker", probe_path=lambda key: indexes.append(key[0]))
    config = create_config({"cluster.shard_count": server_count})
    context = SimpleNamespace(
        config=config,
        network=network,
        site="a",
        host_id="host",
        local_index=local_index,
        relay=has_relay or None,
    )
    servers = [
        Peer(bytes([index]), ("", 0), "server", index, "abc"[3 * index // server_count])
        for index in range(server_count)
    ]
    count = probe_server_paths(context, "worker", {peer.peer_id: peer for peer in servers})
    assert count == server_count
    return indexes


@pytest.mark.parametrize(("server_count", "copy_counts"), [(24, {8}), (72, {2, 3}), (192, {1})])
def test_workers_of_a_host_share_the_path_probes(server_count, copy_counts):
    shares = [list_probed_indexes(server_count, index, has_relay=True) for index in range(8)]
    assert [len(share) for share in shares] == [8] * 8
    counts = Counter(index for share in shares for index in share)
    assert sorted(counts) == list(range(server_count // 3))
    assert set(counts.values()) == copy_counts
    assert list_probed_indexes(server_count, 0, has_relay=False) == sorted(counts)
