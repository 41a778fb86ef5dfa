"""Plans the smallest changes that spread the shards evenly, and the slots by speed."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from ltps.exchange.routing import SlotRange
from ltps.link.interfaces import Peer
from ltps.tensors.layout import Layout
from ltps.tensors.slots import SLOT_COUNT, divide_slots

OWNER_WORK_FRACTION = 0.35
"""Of the work of a site's servers, if it has its share of the shards. The rest is aggregation."""
_MIN_RANGE_FRACTION = 1 / 5
"""Of a server's even share. Each range that it gives away costs its slots' owners messages."""
_MIN_EXCESS_FRACTION = 1 / 4
"""Of a server's even share. So a large site's few spare servers aggregate only for slow servers."""


def plan_shard_moves(
    shard_servers: list[Peer], eligible: list[Peer], home_sites: Sequence[str]
) -> dict[int, Peer]:
    """Return new owners that spread the shards evenly over the `eligible` servers of their homes.

    Shard s belongs to `home_sites[s]`. If that site has no such server, any other one will do.
    """
    owners, counts = list(shard_servers), Counter[Peer]()
    groups: dict[str | None, list[int]] = {site: [] for site in (*home_sites, None)}
    for shard, site in enumerate(home_sites):
        groups[site if any(peer.site == site for peer in eligible) else None].append(shard)
    for group_site, shards in groups.items():
        if servers := [peer for peer in eligible if group_site in (None, peer.site)]:
            _spread_shards(owners, shards, servers, counts)
    return {shard: peer for shard, peer in enumerate(owners) if peer != shard_servers[shard]}


def _spread_shards(
    owners: list[Peer], shards: list[int], servers: list[Peer], counts: Counter[Peer]
) -> None:
    """Put `shards` on `servers`, and add them to `counts`. Shard s prefers server s."""
    moving = [shard for shard in shards if owners[shard] not in servers]
    counts.update(owners[shard] for shard in shards if shard not in moving)
    for shard in moving:
        costs = {peer: (counts[peer], peer.index != shard) for peer in servers}
        owners[shard] = min(costs, key=costs.__getitem__)
        counts[owners[shard]] += 1
    while shards:
        target = min(servers, key=counts.__getitem__)
        gains = {i: (counts[owners[i]], i == target.index, i != owners[i].index) for i in shards}
        shard = max(gains, key=gains.__getitem__)
        if counts[owners[shard]] - counts[target] < 2:
            return
        counts.update({owners[shard]: -1, target: 1})
        owners[shard] = target


def compute_owner_work(shard_servers: list[Peer], server: Peer, site_count: int) -> float:
    """The unit of work is all that one of `site_count` equal sites does in a step."""
    return OWNER_WORK_FRACTION * site_count * shard_servers.count(server) / len(shard_servers)


def plan_aggregators(
    layout: Layout, shard_servers: list[Peer], eligible: list[Peer], speeds: Mapping[Peer, float]
) -> dict[str, list[SlotRange]]:
    """Divide the slots among the `eligible` servers of each site, so that they finish together.

    A server keeps the slots of its shards as far as possible, since their rows then save a hop.
    """
    aggregators = {}
    for site in dict.fromkeys(peer.site for peer in eligible):
        servers = sorted((peer for peer in eligible if peer.site == site), key=lambda p: p.index)
        works = [compute_owner_work(shard_servers, peer, layout.home_count) for peer in servers]
        shares = _compute_shares(works, [speeds.get(peer, 1.0) for peer in servers])
        # With all shards in their homes, these ranges are `layout.get_home_slots`.
        holders = [peer for peer in shard_servers if peer in servers] or servers
        ranges = [(peer, divide_slots(i, len(holders))) for i, peer in enumerate(holders)]
        aggregators[site] = _resize_ranges(ranges, dict(zip(servers, shares, strict=True)))
    return aggregators


def _compute_shares(owner_works: list[float], speeds: list[float]) -> list[float]:
    """Return fractions of the slots that minimize the highest ratio of work to speed."""
    indexes = list(range(len(speeds)))
    while True:
        total_work = 1 - OWNER_WORK_FRACTION + sum(owner_works[i] for i in indexes)
        duration = total_work / sum(speeds[i] for i in indexes)
        works = {i: duration * speeds[i] - owner_works[i] for i in indexes}
        if min(works.values()) >= 0:
            return [works.get(i, 0) / (1 - OWNER_WORK_FRACTION) for i in range(len(speeds))]
        indexes = [i for i in indexes if works[i] > 0]


def _resize_ranges(ranges: list[tuple[Peer, range]], shares: dict[Peer, float]) -> list[SlotRange]:
    """Give the ends of the ranges of servers that exceed their `shares` to the other servers."""
    min_size = _MIN_RANGE_FRACTION * SLOT_COUNT / len(shares)
    deficits = {peer: round(share * SLOT_COUNT) for peer, share in shares.items()}
    for peer, slots in ranges:
        deficits[peer] -= len(slots)
    result: list[SlotRange] = []

    def add_range(server: Peer, stop: int) -> None:
        if result and result[-1].server == server:
            result.pop()
        result.append(SlotRange(server, stop))

    for peer, slots in ranges:
        excess = min(max(-deficits[peer], 0), len(slots))
        if excess < _MIN_EXCESS_FRACTION * SLOT_COUNT / len(shares):
            excess = 0
        elif len(slots) - excess < min_size / 2:
            excess = len(slots)
        deficits[peer] += excess
        if (start := slots.stop - excess) > slots.start:
            add_range(peer, start)
        while start < slots.stop:
            taker, rest = max(deficits, key=deficits.__getitem__), slots.stop - start
            size = max(deficits[taker], math.ceil(min_size))
            size = size if size < rest - min_size / 2 else rest
            deficits[taker] -= size
            add_range(taker, start := start + size)
    return result
