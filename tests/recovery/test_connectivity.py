"""Which ends of the failed paths leave the job."""

from unittest.mock import Mock

from ltps.coordinator.placement import Connectivity


def create_member(role, index, unreachable_servers=()):
    member = Mock(generation=1, is_responsive=True)
    member.peer.role, member.peer.index, member.slot.host_id = role, index, f"host-{index}"
    member.heartbeat.unreachable_servers = list(unreachable_servers)
    return member


def test_server_leaves_instead_of_worker_0_while_its_initial_values_are_required():
    servers = [create_member("server", index) for index in range(3)]
    members = [*servers, create_member("worker", 0, unreachable_servers=[1])]
    connectivity = Connectivity(Mock(members=dict(enumerate(members))), Mock())
    connectivity.update_paths(servers, generation=1)
    assert connectivity.usable_servers == servers

    connectivity.require_first_worker()
    connectivity.update_paths(servers, generation=1)
    assert connectivity.usable_servers == [servers[0], servers[2]]


def test_only_a_path_that_has_never_worked_is_attributed_to_a_firewall():
    servers = [create_member("server", index) for index in range(2)]
    worker = create_member("worker", 0, unreachable_servers=[1])
    servers[1].peer.address, worker.peer.address = ("10.0.0.2", 7001), ("10.0.0.1", 7002)
    connectivity = Connectivity(Mock(members=dict(enumerate([*servers, worker]))), Mock())
    connectivity.update_paths(servers, generation=1)
    for has_reached in True, False:
        worker.heartbeat.has_reached_all_servers = has_reached
        description = connectivity.describe_failed_paths()
        assert ("UDP 10.0.0.2:7001: check for NAT" in description) != has_reached
