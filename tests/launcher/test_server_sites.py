"""A shard is on a server of its home's site, in whatever order the hosts arrive."""

import itertools
from collections import Counter
from dataclasses import dataclass

import pytest

from ltps.config.schema import ClusterSection
from ltps.control.messages import Slot
from ltps.coordinator.indexes import IndexTable
from ltps.coordinator.leadership import IndexRecord
from ltps.coordinator.placement import place_shards
from ltps.link.interfaces import Peer
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec

SITES = ["a", "b", "c"]
CLUSTER = ClusterSection(worker_count=1, shard_count=4, sites=SITES)


@dataclass(eq=False)
class Server:
    peer: Peer
    slot: Slot
    exclusion: str | None = None


def create_slot(number):
    return Slot(role="server", host_id=f"host-{number}", local_index=0)


def create_servers(sites):
    return [
        Server(Peer(bytes([index]), ("", 0), "server", index, site), create_slot(index))
        for index, site in enumerate(sites)
    ]


def place_on_servers(servers, shard_count, replicas=None):
    layout = Layout(ModelSpec((), ()), shard_count, len(SITES))
    return [item.peer.index for item in place_shards(servers, layout, SITES, replicas or {})]


def register_server(table, number, site):
    index = table.choose_index(create_slot(number), site, lambda _: False, lambda _: True)
    table.assign_index(create_slot(number), index, site)
    return index


def test_server_indexes_come_from_the_block_of_the_site():
    for sites in set(itertools.permutations("aabbc")):
        table = IndexTable(CLUSTER, [])
        indexes = {register_server(table, *item): item[1] for item in enumerate(sites)}
        assert indexes == dict(enumerate("aabcb"))


def test_indexes_of_released_records_are_kept():
    """Releases numbered servers in their order of arrival."""
    table = IndexTable(CLUSTER, [IndexRecord(create_slot(i), i, s) for i, s in enumerate("cab")])
    assert [table.find_index(create_slot(number)) for number in range(3)] == [0, 1, 2]
    assert register_server(table, 3, "a") == 4
    assert place_on_servers(create_servers("cabba"), 4) == [4, 1, 2, 0]


def test_every_shard_is_in_its_home_whatever_the_indexes():
    for sites in set(itertools.permutations("aaabbc")):
        indexes = place_on_servers(create_servers(sites), 6)
        assert "".join(sites[index] for index in indexes) == "aabbcc"
        assert sorted(Counter(indexes).values()) == [1, 1, 1, 1, 2]


def test_shards_of_a_site_without_a_usable_server_go_to_spares_and_then_evenly():
    assert place_on_servers(create_servers("aac"), 3) == [0, 1, 2]
    assert place_on_servers(create_servers("aacc"), 6) == [0, 1, 0, 1, 2, 3]
    servers = create_servers("abcc")
    servers[1].exclusion = "drain"
    assert place_on_servers(servers, 3) == [0, 3, 2]


def test_a_shard_returns_to_the_server_with_its_replica():
    servers = create_servers("aaaabbbb")
    replicas = {"shard-3": {"store": servers[4]}}
    assert place_on_servers(servers, 6, replicas)[2:4] == [5, 4]


@pytest.mark.parametrize("seed", range(2))
def test_nodes_with_spares_keep_shards_in_their_homes_across_a_rollback(seed):
    config = create_config(
        {"cluster.server_count": 6, "job.step_count": 20, "checkpoint.rewind": False}
    )
    faults = [Fault("kill", "server:2", duration_s=0, delay_s=0.5)]
    result = run_scenario(Scenario(seed, config, faults=faults, has_fixed_indices=False))
    assert not result.violations
    sites = {item["name"]: item["node_site"] for item in result.get_records("node_joined")}
    starts = result.get_records("generation_started")
    assert len(starts) == 2
    for start in starts:
        assert [sites[f"server:{index}"] for index in start["shard_servers"]] == SITES


@pytest.mark.parametrize("seed", range(2))
def test_shard_returns_from_its_standby_to_its_home_after_a_rewind(seed):
    config = create_config({"cluster.server_count": 6, "job.step_count": 140})
    faults = [Fault("kill", "server:2", duration_s=0, delay_s=0.5)]
    result = run_scenario(Scenario(seed, config, faults=faults, has_fixed_indices=False))
    assert not result.violations
    sites = {item["name"]: item["node_site"] for item in result.get_records("node_joined")}
    _, started = result.get_records("generation_started")
    last = [started, *result.get_records("placement_changed")][-1]
    assert started["is_rewind"]
    assert [sites[f"server:{index}"] for index in last["shard_servers"]] == SITES
