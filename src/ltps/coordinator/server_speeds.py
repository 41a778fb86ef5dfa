"""Chooses the speed by which a server shares its site's slots (journal/placement-changes.md).

Fewer slots save a slow server bytes but no messages, and cost its own rows a hop. So a server that
is measured as slow tries its proportional share and then none, and keeps what gave the best steps.
"""

import statistics
from collections import defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass

from ltps.coordinator.rebalancing import OWNER_WORK_FRACTION, compute_owner_work
from ltps.exchange.routing import Routing
from ltps.link.interfaces import Peer

_WINDOW_COUNT, _TRIAL_WINDOW_COUNT = 5, 3
_MIN_BUSY_FRACTION = 0.25
"""Of a site's busiest server. Below it, the servers hardly add to the step time."""
_MIN_RATIO = 1.35
"""Between a server's estimates and its reference. It must hold in all windows but one."""
_MIN_GAIN = 0.03
"""Of the step time, over the best larger share."""
_NO_SHARE_SPEED = 0.001


@dataclass
class _Trial:
    server: Peer
    untried_speeds: list[float]
    best_speed: float
    best_step_s: float


class SpeedSelector:
    def __init__(self) -> None:
        self.speeds: dict[Peer, float] = {}
        """Those below 1. It is replaced, never modified."""
        self._routing: Routing | None = None
        self._trial: _Trial | None = None
        self._step_times_s: deque[float] = deque(maxlen=_WINDOW_COUNT)
        self._estimates: dict[Peer, deque[float]] = defaultdict(lambda: deque(maxlen=_WINDOW_COUNT))
        self._references: dict[Peer, float | None] = {}
        """By slow server: its first estimate after a trial, or None until that is known."""

    def add_window(
        self, routing: Routing, home_count: int, busy_fractions: Mapping[Peer, float], step_s: float
    ) -> None:
        """`busy_fractions` are of the event loops, while the servers had the work of `routing`."""
        if routing != self._routing:  # This window began with other shares.
            self._routing = routing
            self._clear_windows()
            return
        self._step_times_s.append(step_s)
        if self._trial:
            if len(self._step_times_s) >= _TRIAL_WINDOW_COUNT:
                self._advance_trial(self._trial)
            return
        for site in routing.aggregators:
            for peer, estimate in _estimate_speeds(routing, site, home_count, busy_fractions):
                self._estimates[peer].append(estimate)
                if len(self._estimates[peer]) == _WINDOW_COUNT:
                    self._check_server(peer)
                if self._trial:
                    return

    def is_undecided(self, server: Peer) -> bool:
        """Return whether `server` shares its site's slots, and fewer of them may still help it."""
        others = self._routing.servers if self._routing else []
        has_others = any(peer.site == server.site and peer != server for peer in others)
        return has_others and server not in self._references

    def _check_server(self, server: Peer) -> None:
        estimates, reference = self._estimates[server], self._references.get(server, 1.0)
        estimate = statistics.median(estimates)
        if reference is None:
            self._references[server] = estimate
        elif _MIN_RATIO * sorted(estimates)[-2] < reference:
            speed, step_s = self.speeds.get(server, 1.0), statistics.median(self._step_times_s)
            self._trial = _Trial(server, [_NO_SHARE_SPEED], speed, step_s)
            self._set_speed(server, speed * estimate / reference)
        elif server in self._references and sorted(estimates)[1] > _MIN_RATIO * reference:
            del self._references[server]
            self._set_speed(server, 1.0)

    def _advance_trial(self, trial: _Trial) -> None:
        if (step_s := statistics.median(self._step_times_s)) < (1 - _MIN_GAIN) * trial.best_step_s:
            trial.best_speed, trial.best_step_s = self.speeds[trial.server], step_s
        if trial.untried_speeds:
            self._set_speed(trial.server, trial.untried_speeds.pop())
        else:
            self._trial = self._references[trial.server] = None
            self._set_speed(trial.server, trial.best_speed)

    def _set_speed(self, server: Peer, speed: float) -> None:
        self.speeds = {key: item for key, item in self.speeds.items() if key != server}
        if speed < 1:
            self.speeds[server] = speed
        self._clear_windows()

    def _clear_windows(self) -> None:
        self._step_times_s.clear()
        self._estimates.clear()


def _estimate_speeds(
    routing: Routing, site: str, home_count: int, busy_fractions: Mapping[Peer, float]
) -> list[tuple[Peer, float]]:
    """Return each server's work per busy time, relative to the median of the site's others."""
    shares = routing.compute_shares(site)
    fractions = {peer: busy_fractions.get(peer, 0) for peer in routing.servers if peer.site == site}
    if len(fractions) < 2 or not min(fractions.values()):
        return []
    rates = {
        peer: (
            compute_owner_work(routing.shard_servers, peer, home_count)
            + (1 - OWNER_WORK_FRACTION) * shares.get(peer, 0)
        )
        / fraction
        for peer, fraction in fractions.items()
    }
    estimates = [
        (peer, rate / statistics.median(item for key, item in rates.items() if key != peer))
        for peer, rate in rates.items()
    ]
    is_busy = max(fractions.values()) >= _MIN_BUSY_FRACTION
    return [(peer, estimate if is_busy else max(estimate, 1)) for peer, estimate in estimates]
