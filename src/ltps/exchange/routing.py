"""Which servers own and aggregate the rows during a range of steps (journal/placement-changes.md).

A routing ends where the next one starts, at step N. Its owners apply step N - 1 as a flush, so no
gradient crosses two routings. They still serve version N, so that the next owners can start while
the workers compute. They publish it only to clients that know the next routing, so none can push
step N to the wrong servers, however late it learns of the change.
"""

import msgspec

from ltps.link.interfaces import Peer


class SlotRange(msgspec.Struct, frozen=True, array_like=True):
    """It starts where the previous one of its site stops."""

    server: Peer
    stop: int


class Routing(msgspec.Struct, frozen=True):
    first_step: int
    shard_servers: list[Peer]
    aggregators: dict[str, list[SlotRange]]
    """By site. The workers of a site without an entry use the servers of the default homes."""
    number: int = 0
    """Consecutive within a generation."""
    epoch: int = 0
    """Of the placement that introduced it."""

    @property
    def servers(self) -> list[Peer]:
        """Those with work. The ones with shards come first, by their lowest shard."""
        aggregators = (item.server for ranges in self.aggregators.values() for item in ranges)
        return list(dict.fromkeys([*self.shard_servers, *aggregators]))

    def compute_shares(self, site: str) -> dict[Peer, float]:
        """Return the fraction of the slots that each server aggregates for `site`."""
        shares, start = dict[Peer, float](), 0
        for item in (ranges := self.aggregators.get(site, [])):
            shares[item.server] = shares.get(item.server, 0) + (item.stop - start) / ranges[-1].stop
            start = item.stop
        return shares

    def list_shards(self, server: Peer) -> list[int]:
        return [shard for shard, owner in enumerate(self.shard_servers) if owner == server]


def select_routing(routings: list[Routing], step: int) -> Routing:
    """Return the one that has `step`, or the oldest if that has ended."""
    return next((item for item in reversed(routings) if item.first_step <= step), routings[0])
