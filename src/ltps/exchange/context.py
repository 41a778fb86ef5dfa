"""What all data plane components of one process share during one generation."""

from collections import Counter
from dataclasses import dataclass, field

from ltps.config.schema import JobConfig
from ltps.exchange.assignment import Assignment
from ltps.exchange.carry_log import CarryLog
from ltps.link.interfaces import Network, NodeContext, Peer
from ltps.logs.base import EventSink
from ltps.tensors.codec import ENCODING_CODES
from ltps.tensors.layout import DENSE_SEGMENT, Layout


@dataclass(frozen=True)
class DataContext:
    config: JobConfig
    network: Network
    events: EventSink
    identity: Peer
    layout: Layout
    generation: int
    first_step: int
    chunk_size: int
    shard_servers: list[Peer]
    spare_servers: list[Peer] = field(default_factory=list)
    carry_log: CarryLog = field(default_factory=CarryLog)

    @classmethod
    def from_assignment(
        cls, context: NodeContext, identity: Peer, assignment: Assignment, layout: Layout
    ) -> "DataContext":
        return cls(
            context.config,
            context.network,
            context.events,
            identity,
            layout,
            assignment.generation,
            assignment.first_step,
            assignment.chunk_size,
            assignment.shard_servers,
            assignment.spare_servers,
        )

    def log_carried_blocks(self) -> None:
        self.carry_log.emit_counts(self.events, self.generation)

    def get_encoding(self, peer: Peer, segment: int) -> int:
        is_inter_site, is_table = peer.site != self.identity.site, segment != DENSE_SEGMENT
        return ENCODING_CODES[self.config.transport.get_encoding(is_inter_site, is_table)]

    def compute_routes(self, site: str) -> list[Peer]:
        """Return the server that the workers of `site` use for each shard.

        The site's servers take turns as the aggregators of remote shards. Workers in a site
        without a server use the shards directly.
        """
        shard_counts = Counter({server: 0 for server in self.spare_servers if server.site == site})
        for server in self.shard_servers:
            if server.site == site:
                shard_counts[server] += 1
        routes = list(self.shard_servers)
        if shard_counts and self.config.sync.aggregation:
            for shard, server in enumerate(self.shard_servers):
                if server.site != site:
                    routes[shard] = min(shard_counts, key=shard_counts.__getitem__)
                    shard_counts[routes[shard]] += 1
        return routes
