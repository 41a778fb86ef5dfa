"""Estimates each server's speed relative to the others of its site, which share its slots."""

import statistics
from collections import defaultdict, deque
from collections.abc import Mapping

from ltps.coordinator.rebalancing import OWNER_WORK_FRACTION, compute_owner_work
from ltps.exchange.routing import Routing
from ltps.link.interfaces import Peer

WINDOW_COUNT = 6
_MIN_BUSY_FRACTION = 0.25
"""Of a site's busiest server. Below it, the servers hardly add to the step time."""
_MIN_RATIO = 1.4
"""Between an estimate and the speed in use. It must hold in all but one of the windows."""
_FULL_SPEED = 0.8
"""A higher estimate counts as 1, since equal shares save a hop."""


class SpeedEstimator:
    def __init__(self) -> None:
        self.speeds: dict[Peer, float] = {}
        """Those below 1. It is replaced, never modified."""
        self._routing: Routing | None = None
        self._estimates: dict[Peer, deque[float]] = defaultdict(lambda: deque(maxlen=WINDOW_COUNT))

    def add_window(
        self, routing: Routing, home_count: int, busy_fractions: Mapping[Peer, float]
    ) -> None:
        """`busy_fractions` are of the event loops, while the servers had the work of `routing`."""
        if routing != self._routing:  # This window began with other shares.
            self._routing = routing
            self._estimates.clear()
            return
        for site in routing.aggregators:
            shares = routing.compute_shares(site)
            servers = [peer for peer in routing.servers if peer.site == site]
            if len(servers) < 2 or not all(busy_fractions.get(peer) for peer in servers):
                continue
            rates = {
                peer: (
                    compute_owner_work(routing.shard_servers, peer, home_count)
                    + (1 - OWNER_WORK_FRACTION) * shares.get(peer, 0)
                )
                / busy_fractions[peer]
                for peer in servers
            }
            reference = statistics.median_high(rates.values())
            is_busy = max(busy_fractions[peer] for peer in servers) >= _MIN_BUSY_FRACTION
            for peer, rate in rates.items():
                self._estimates[peer].append(
                    min(rate / reference, 1) if is_busy else self._get_speed(peer)
                )
            self._update_speeds(servers)

    def _get_speed(self, server: Peer) -> float:
        return self.speeds.get(server, 1.0)

    def _update_speeds(self, servers: list[Peer]) -> None:
        for peer in filter(self._has_changed, servers):
            speed = round(statistics.median(self._estimates.pop(peer)), 2)
            self.speeds = {key: item for key, item in self.speeds.items() if key != peer}
            if speed < _FULL_SPEED:
                self.speeds[peer] = max(speed, 0.01)

    def _has_changed(self, server: Peer) -> bool:
        speed, estimates = self._get_speed(server), self._estimates[server]
        slower_count = sum(_MIN_RATIO * item < speed for item in estimates)
        faster_count = sum(item > min(_MIN_RATIO * speed, _FULL_SPEED) for item in estimates)
        change_count = max(slower_count, faster_count if speed < 1 else 0)
        return len(estimates) == WINDOW_COUNT and change_count >= WINDOW_COUNT - 1
