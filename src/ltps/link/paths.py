"""Creates and configures one `Path` per destination site."""

import math
from collections.abc import Callable

from ltps.config.schema import JobConfig
from ltps.link.frames import PRIORITY_COUNT
from ltps.link.scheduler import QUANTUM_S, Scheduler
from ltps.link.state import Path
from ltps.link.tables import LinkTables

UNKNOWN_SITE = ""
_INITIAL_LOCAL_RATE = 80e6
_INITIAL_INTER_SITE_RATE = 15e6
_QUEUE_SIZES = (50_000, 45_000, 10_000)
"""By traffic class: the bytes that all senders together keep in a bottleneck's queue."""
_NOISE_FACTORS = (4.0, 3.5, 2.6)
"""By traffic class. A lower target delay makes a class yield to other senders' traffic."""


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
        _configure_controllers(path.send_scheduler, _INITIAL_LOCAL_RATE, sender_count=1)
        site_count = len(self._config.cluster.sites)  # The grants to all sites share one port.
        _configure_controllers(path.grant_scheduler, _INITIAL_LOCAL_RATE / site_count, site_count)
        path.grant_scheduler.first_queue_index = PRIORITY_COUNT
        self._configure_inter_site_path(site, path)

    def _configure_inter_site_path(self, site: str, path: Path) -> None:
        if self._local_site is None or site in (self._local_site, UNKNOWN_SITE):
            return
        path.is_inter_site = True
        sender_count = _count_site_link_senders(self._config)
        _configure_controllers(path.send_scheduler, _INITIAL_INTER_SITE_RATE, sender_count)
        if rate_mbit := self._config.transport.site_rate_mbit:
            path.send_scheduler.max_rate = rate_mbit * 125e3 / sender_count


def _configure_controllers(scheduler: Scheduler, initial_rate: float, sender_count: int) -> None:
    """`sender_count` is the expected number of schedulers that share the bottleneck."""
    for traffic_class, controller in enumerate(scheduler.controllers):
        controller.start_rate = controller.base_rate = initial_rate
        # The end of a quantum waits in the queue for its start.
        controller.min_target_delay = QUANTUM_S / max(sender_count, 2)
        controller.queue_size = _QUEUE_SIZES[traffic_class] / sender_count
        controller.noise_factor = _NOISE_FACTORS[traffic_class]


def _count_site_link_senders(config: JobConfig) -> int:
    cluster = config.cluster
    sender_count = cluster.get_server_count() + (
        0 if config.sync.aggregation else cluster.worker_count
    )
    return math.ceil(sender_count / len(cluster.sites))
