"""Creates and configures one `Path` per destination site."""

import math
from collections.abc import Callable

from ltps.config.schema import JobConfig
from ltps.link.congestion import create_controller
from ltps.link.frames import PRIORITY_COUNT
from ltps.link.state import Path
from ltps.link.tables import LinkTables

UNKNOWN_SITE = ""
_INITIAL_LOCAL_RATE = 100e6
_INITIAL_INTER_SITE_RATE = 12.5e6
_LOCAL_STALL_FACTOR = 4.0
_INTER_SITE_STALL_FACTOR = 1.5
"""Lower, because many senders share that queue; see journal/message-cost.md."""


class PathTable:
    def __init__(self, config: JobConfig, tables: LinkTables) -> None:
        self._config = config
        self._tables = tables
        self._local_site: str | None = None
        self._indices: dict[str, int] = {}
        self.find_path(UNKNOWN_SITE)  # A new connection has path index 0.

    def set_local_site(self, local_site: str) -> None:
        if local_site != self._local_site:
            self._local_site = local_site
            for site, index in self._indices.items():
                self._configure_inter_site_path(site, self._tables.paths[index])

    def find_path(self, site: str) -> int:
        """Return the index of the path to `site`, which is created if necessary."""
        if site not in self._indices:
            self._create_path(site)
        return self._indices[site]

    def set_peer_counts(self, get_count: Callable[[str], int]) -> None:
        self._tables.paths["peer_count"] = list(map(get_count, self._indices))

    def read_counter(self, name: str) -> dict[str, int]:
        values = self._tables.paths[name].tolist()
        return {site: values[i] for site, i in self._indices.items() if site != UNKNOWN_SITE}

    def _create_path(self, site: str) -> None:
        index = self._indices[site] = self._tables.add_path()
        path: Path = self._tables.paths[index]
        transport = self._config.transport
        for scheduler in (path.send_scheduler, path.grant_scheduler):
            scheduler.controller = create_controller(
                _INITIAL_LOCAL_RATE, transport.mtu, _LOCAL_STALL_FACTOR
            )
        path.send_scheduler.is_controlled = transport.congestion_control
        path.grant_scheduler.first_queue_index = PRIORITY_COUNT
        self._configure_inter_site_path(site, path)

    def _configure_inter_site_path(self, site: str, path: Path) -> None:
        if self._local_site is None or site in (self._local_site, UNKNOWN_SITE):
            return
        path.is_inter_site = True
        mtu, sender_count = self._config.transport.mtu, _count_site_link_senders(self._config)
        path.send_scheduler.controller = create_controller(
            _INITIAL_INTER_SITE_RATE, mtu, _INTER_SITE_STALL_FACTOR, sender_count
        )
        path.grant_scheduler.controller = create_controller(
            2 * _INITIAL_INTER_SITE_RATE, mtu, _INTER_SITE_STALL_FACTOR
        )
        if rate_mbit := self._config.transport.site_rate_mbit:
            path.send_scheduler.max_rate = rate_mbit * 125e3 / sender_count


def _count_site_link_senders(config: JobConfig) -> int:
    cluster = config.cluster
    sender_count = cluster.get_server_count() + (
        0 if config.sync.aggregation else cluster.worker_count
    )
    return math.ceil(sender_count / len(cluster.sites))
