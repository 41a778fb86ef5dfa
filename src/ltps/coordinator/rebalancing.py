"""Plans the smallest changes that spread shards and aggregators evenly."""

from collections import Counter

from ltps.control.messages import Placement
from ltps.link.interfaces import Peer


def plan_shard_moves(shard_servers: list[Peer], eligible: list[Peer]) -> dict[int, Peer]:
    """Return new owners that put all shards on `eligible`, evenly by server and then by site."""
    owners = list(shard_servers)
    counts = Counter(peer for peer in owners if peer in eligible)
    site_counts = Counter(peer.site for peer in counts.elements())

    def get_load(peer: Peer) -> tuple[int, int]:
        return counts[peer], site_counts[peer.site]

    def count_shard(peer: Peer, change: int) -> None:
        counts[peer] += change
        site_counts[peer.site] += change

    for shard, owner in enumerate(owners):
        if eligible and owner not in counts:
            owners[shard] = min(eligible, key=get_load)
            count_shard(owners[shard], 1)
    while eligible:
        source, target = max(eligible, key=get_load), min(eligible, key=get_load)
        excess = (
            counts[source] - counts[target],
            site_counts[source.site] - site_counts[target.site],
        )
        if excess < (1, 2):
            break
        shards = [shard for shard, owner in enumerate(owners) if owner == source]
        # A shard that moves anyway costs nothing; otherwise shard N returns to server N.
        costs = {
            i: (shard_servers[i] == source, i != target.index, i == source.index) for i in shards
        }
        owners[min(costs, key=costs.__getitem__)] = target
        count_shard(source, -1)
        count_shard(target, 1)
    return {shard: peer for shard, peer in enumerate(owners) if peer != shard_servers[shard]}


def plan_routes(
    previous: Placement, shard_servers: list[Peer], eligible: list[Peer], should_balance: bool
) -> dict[str, list[int]]:
    """Return routes whose aggregators are on `eligible`. A site without any uses the shards."""
    routes = {}
    for site in dict.fromkeys(peer.site for peer in eligible):
        loads = {peer.index: shard_servers.count(peer) for peer in eligible if peer.site == site}
        remote_shards = [shard for shard, peer in enumerate(shard_servers) if peer.site != site]
        current = previous.routes.get(site)
        aggregators = {i: current[i] for i in remote_shards if current and current[i] in loads}
        for index in aggregators.values():
            loads[index] += 1
        for shard in remote_shards:
            if shard not in aggregators:
                aggregators[shard] = min(loads, key=loads.__getitem__)
                loads[aggregators[shard]] += 1
        if should_balance:
            _balance_aggregators(aggregators, loads)
        routes[site] = [aggregators.get(i, peer.index) for i, peer in enumerate(shard_servers)]
    return routes


def _balance_aggregators(aggregators: dict[int, int], loads: dict[int, int]) -> None:
    while aggregators:
        shard = max(aggregators, key=lambda shard: loads[aggregators[shard]])
        source, target = aggregators[shard], min(loads, key=loads.__getitem__)
        if loads[source] - loads[target] < 2:
            return
        aggregators[shard] = target
        loads[source] -= 1
        loads[target] += 1
