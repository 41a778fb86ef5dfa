from unittest.mock import Mock

from ltps.control.placement_messages import DrainEnded, DrainRequested
from ltps.coordinator.drains import DrainTracker


def create_server(index):
    server = Mock(exclusion=None, keeps_replicas=True)
    server.peer = Mock(role="server", address=("127.0.0.1", index))
    server.peer.name = f"server:{index}"
    return server


def test_drain_waits_for_its_restarting_server_until_the_stall_timeout():
    cluster, client = Mock(), Mock()
    cluster.config.cluster.stall_timeout_s = 300
    membership = cluster.membership
    membership.is_incomplete.return_value = False
    membership.get_members.return_value = []
    tracker, others = DrainTracker(cluster, Mock()), [create_server(0), create_server(1)]

    def advance_drains(now, *servers):
        cluster.clock.now, cluster.servers = now, [*others, *servers]
        membership.members = dict(enumerate(cluster.servers))
        tracker.advance_drains(Mock(servers=cluster.servers), Mock())

    tracker.handle_request(client, DrainRequested("server:2"))
    advance_drains(0, create_server(2))
    advance_drains(299)
    advance_drains(299, restarted := create_server(2))
    membership.exclude_server.assert_called_with(restarted, "drain")
    advance_drains(598)
    membership.send_message.assert_not_called()
    advance_drains(600)
    error = "'server:2' is no server or host of this job, which has server:0, server:1"
    membership.send_message.assert_called_once_with(client, DrainEnded([], error))
