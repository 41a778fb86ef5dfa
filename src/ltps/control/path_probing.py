"""Finds the MTU of the paths to the servers before a generation fixes its chunk size."""

from ltps.control.peer_list import PeerList
from ltps.link.interfaces import NodeContext, Role


def probe_server_paths(context: NodeContext, role: Role, servers: PeerList) -> int:
    """Probe the `servers` that a process of `role` may exchange chunks with.

    Return the number of servers whose paths are then known, including the unused ones.
    """
    if role not in ("server", "worker"):
        return 0
    peers, config = list(servers.values()), context.config
    if role == "worker" and config.sync.aggregation:
        # Every contact takes a share of a server's receive buffer.
        if local_peers := [peer for peer in peers if peer.site == context.site]:
            peers = local_peers
        elif len(peers) < config.cluster.get_server_count():
            return 0
    for peer in peers:
        if peer.peer_id != context.network.peer_id:
            context.network.probe_path(peer.peer_id)
    return len(servers)
