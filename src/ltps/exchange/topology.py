"""The route of each row, and the division of the dense parameters into tiles.

The servers of a site divide all slots, so a row has one *aggregator* in each site. Only that server
needs to know the row's *owner*. Servers are numbered as in `Routing.servers`.
"""

import functools

import numpy as np

from ltps.config.schema import JobConfig
from ltps.exchange.plans.plan import Mask
from ltps.exchange.routing import Routing
from ltps.exchange.wire.payloads import FIRST_TILE, PRIVATE, SHARED
from ltps.link.interfaces import PeerId
from ltps.tensors.dense_tiles import list_dense_tiles
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Layout


class Topology:
    def __init__(self, config: JobConfig, layout: Layout, routing: Routing) -> None:
        self.layout = layout
        self._config = config
        self.routing, shard_servers = routing, routing.shard_servers
        self.servers = routing.servers
        self.owners = list(dict.fromkeys(shard_servers))
        """The first of `servers`."""
        self.numbers = {server.peer_id: number for number, server in enumerate(self.servers)}
        self._shard_numbers = np.array([self.numbers[item.peer_id] for item in shard_servers])
        self.widths = np.array([segment.row_width for segment in layout.segments])
        self.tiles = dict(enumerate(list_dense_tiles(layout), FIRST_TILE))
        """The dense rows of each bucket. There is at least one, since it carries the version."""
        self.has_tables = len(layout.segments) > 1
        self.buckets = [SHARED, *self.tiles, PRIVATE] if self.has_tables else list(self.tiles)
        self._slot_maps: dict[str, Ids] = {}

    def get_slot_map(self, site: str) -> Ids:
        """Return, by slot, the number of the aggregator that the workers of `site` use."""
        if site not in self._slot_maps:
            if ranges := self.routing.aggregators.get(site):
                numbers = [self.numbers[item.server.peer_id] for item in ranges]
                sizes = np.diff([item.stop for item in ranges], prepend=0)
                self._slot_maps[site] = np.repeat(numbers, sizes)
            else:
                self._slot_maps[site] = self._shard_numbers[self.layout.default_shards]
        return self._slot_maps[site]

    def has_aggregators(self, site: str) -> bool:
        """Return False if the workers of `site` send to the rows' default owners."""
        return bool(self.routing.aggregators.get(site))

    def get_log_shard(self, number: int) -> int:
        """Return the server's lowest shard, or else a number that follows all shards."""
        if number < len(self.owners):
            return self.routing.shard_servers.index(self.owners[number])
        return self.layout.shard_count + self.servers[number].index

    def locate_aggregators(self, site: str, segments: Ids | int, ids: Ids) -> Ids:
        return self.get_slot_map(site).take(self.layout.compute_slots(segments, ids))

    def get_server_numbers(self, shards: Ids) -> Ids:
        return self._shard_numbers.take(shards)

    def list_shards(self, number: int) -> list[int]:
        return np.flatnonzero(self._shard_numbers == number).tolist()

    def locate_default_owners(self, segments: Ids | int, ids: Ids) -> Ids:
        return self.get_server_numbers(self.layout.locate_rows(segments, ids))

    def list_aggregators(self, site: str) -> list[int]:
        return np.bincount(self.get_slot_map(site)).nonzero()[0].tolist()

    def list_sites(self, aggregator: int) -> list[str]:
        """Return the sites whose workers use `aggregator`."""
        return [
            site for site in self._config.cluster.sites if aggregator in self.get_slot_map(site)
        ]

    @functools.cached_property
    def _owner_maps(self) -> Ids:
        """By slot, in each column: the servers that may own one of its rows."""
        layout = self.layout
        shards = layout.slot_shards if layout.movable_segments else layout.default_shards[None]
        return self.get_server_numbers(shards)

    @functools.cached_property
    def _server_maps(self) -> Ids:
        """Likewise, with its aggregators."""
        return np.vstack([self._owner_maps, *map(self.get_slot_map, self._config.cluster.sites)])

    @functools.cached_property
    def connections(self) -> list[tuple[int, int]]:
        """Each aggregator and owner that have a slot in common."""
        count, sites = len(self.servers), self._config.cluster.sites
        pairs = [self.get_slot_map(site) * count + self._owner_maps for site in sites]
        return [divmod(pair, count) for pair in np.unique(pairs).tolist()]

    def _find_known_slots(self, number: int) -> Mask:
        """Return the slots that a server aggregates or may own. It knows their rows' homes."""
        return np.any(self._server_maps == number, axis=0)

    def find_known_slots(self, peer_id: PeerId) -> Mask:
        """Like `_find_known_slots`. A process without work knows none."""
        return self._find_known_slots(self.numbers.get(peer_id, -1))

    def list_announcers(self, number: int) -> list[int]:
        """Return the owners that announce their moves to a server, possibly including itself."""
        if not self.layout.movable_segments:
            return []
        return np.unique(self._owner_maps[:, self._find_known_slots(number)]).tolist()

    def list_listeners(self, owner: int) -> dict[int, Mask]:
        """Return the servers to which `owner` announces its moves, each with its slots."""
        numbers = np.unique(self._server_maps[:, np.any(self._owner_maps == owner, axis=0)])
        return {number: self._find_known_slots(number) for number in numbers.tolist()}

    def list_tile_rows(self, bucket: int, site: str, aggregator: int) -> Ids:
        """Return the rows of a tile that the workers of `site` exchange with `aggregator`."""
        ids = np.arange(self.tiles[bucket].start, self.tiles[bucket].stop)
        return ids[self.locate_aggregators(site, DENSE_SEGMENT, ids) == aggregator]

    def list_aggregated_rows(self, bucket: int, aggregator: int) -> Ids:
        """Return the rows of a tile that pass `aggregator`, for any site."""
        sites = self._config.cluster.sites
        parts = [self.list_tile_rows(bucket, site, aggregator) for site in sites]
        return np.unique(np.concatenate(parts))
