"""Finds the MTU of the paths to the servers before a generation fixes its chunk size."""

import math
import zlib

from ltps.control.peer_list import PeerList
from ltps.link.interfaces import NodeContext, Peer, Role

_RELAYED_PROBE_COUNT = 8
"""About as many servers are probed by a worker with a relay. The host's workers share the paths."""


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
            peers = _select_share(context, local_peers) if context.relay else local_peers
        elif len(peers) < config.cluster.get_server_count():
            return 0
    for peer in peers:
        if peer.peer_id != context.network.peer_id:
            context.network.probe_path(peer.peer_id)
    return len(servers)


def _select_share(context: NodeContext, servers: list[Peer]) -> list[Peer]:
    """Return every n-th of a site's `servers`, from an offset that differs among the workers."""
    cluster = context.config.cluster
    stride = math.ceil(cluster.get_server_count() / len(cluster.sites) / _RELAYED_PROBE_COUNT)
    offset = zlib.crc32(context.host_id.encode()) + context.local_index
    return [peer for peer in servers if (peer.index + offset) % stride == 0] or servers
