"""Chooses the server of each shard's standby copy."""

from collections import Counter

from ltps.coordinator.cluster import Cluster
from ltps.exchange.rewind_limits import can_use_standby_copies
from ltps.link.interfaces import Peer


def choose_standbys(cluster: Cluster, owners: list[Peer], servers: list[Peer]) -> dict[int, int]:
    """Return the index of one of `servers` by shard, or none if no rewind could use the copies."""
    if not (cluster.model and can_use_standby_copies(cluster.config, cluster.model)):
        return {}
    members = [item for item in cluster.membership.members.values() if item.peer.role == "server"]
    placements = filter(None, (member.known_placement for member in members))
    latest = max(placements, key=lambda item: (item.generation, item.epoch), default=None)
    hosts = {member.peer: member.slot.host_id for member in members}
    return assign_standbys(owners, servers, hosts, latest.standby_indexes if latest else {})


def assign_standbys(
    owners: list[Peer], servers: list[Peer], hosts: dict[Peer, str], previous: dict[int, int]
) -> dict[int, int]:
    """Prefer another host, then the owner's site, then few shards and copies, then `previous`."""
    indexes, owned_counts = {}, Counter(peer.index for peer in owners)
    loads = Counter(previous.values())  # A shard with its undo log weighs as much as two copies.
    loads.update({index: 2 * count for index, count in owned_counts.items()})
    for shard, owner in enumerate(owners):
        loads[previous.get(shard, -1)] -= 1
        costs = {
            peer.index: (
                hosts.get(peer) == hosts.get(owner),
                peer.site != owner.site,
                loads[peer.index],
                peer.index != previous.get(shard),
                owned_counts[peer.index],
                (peer.index <= owner.index, peer.index),
            )
            for peer in servers
            if peer != owner
        }
        if costs:
            indexes[shard] = min(costs, key=costs.__getitem__)
            loads[indexes[shard]] += 1
    return indexes
