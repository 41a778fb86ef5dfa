"""Chooses the speed by which a server shares its site's slots (journal/placement-changes.md).

Fewer slots save a slow server bytes but no messages, and cost its own rows a hop. So the servers
that are measured as slow try their proportional shares together. If that does not shorten the
steps they try none, and then return to their earlier shares.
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
"""Of the step time, over the earlier shares."""
_NO_SHARE_SPEED = 0.001
_COOLDOWN_WINDOW_COUNT, _MAX_FAILURE_COUNT = 30, 4
"""Between two decisions, since each change slows a step. Every trial without a gain doubles it."""


@dataclass
class _Trial:
    servers: list[Peer]
    earlier_speeds: dict[Peer, float]
    earlier_step_s: float
    is_last: bool = False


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
        self._failure_count = self._cooldown_window_count = 0

    def is_undecided(self, server: Peer) -> bool:
        """Return whether `server` shares its site's slots, and fewer of them may still help it."""
        others = self._routing.servers if self._routing else []
        has_others = any(peer.site == server.site and peer != server for peer in others)
        return has_others and server not in self._references

    def add_window(
        self, routing: Routing, home_count: int, busy_fractions: Mapping[Peer, float], step_s: float
    ) -> None:
        """`busy_fractions` are of the event loops, while the servers had the work of `routing`."""
        if routing != self._routing:  # This window began with other shares.
            self._routing = routing
            self._set_speeds(self.speeds)
            return
        self._step_times_s.append(step_s)
        if self._trial:
            if len(self._step_times_s) >= _TRIAL_WINDOW_COUNT:
                self._advance_trial(self._trial)
            return
        for site in routing.aggregators:
            for peer, estimate in _estimate_speeds(routing, site, home_count, busy_fractions):
                self._estimates[peer].append(estimate)
        self._cooldown_window_count -= 1
        slower_speeds, faster_servers = self._find_changed_servers()
        if self._cooldown_window_count > 0 or not (slower_speeds or faster_servers):
            return
        for peer in faster_servers:
            del self._references[peer]
        speeds = {key: item for key, item in self.speeds.items() if key not in faster_servers}
        if slower_speeds:
            self._trial = _Trial(list(slower_speeds), speeds, statistics.median(self._step_times_s))
        self._cooldown_window_count = _COOLDOWN_WINDOW_COUNT
        self._set_speeds(speeds | slower_speeds)

    def _find_changed_servers(self) -> tuple[dict[Peer, float], list[Peer]]:
        """Return the new speeds of those that have become slower, and those that have recovered."""
        slower_speeds, faster_servers = {}, []
        for peer, window_estimates in self._estimates.items():
            if len(estimates := sorted(window_estimates)) < _WINDOW_COUNT:
                continue
            estimate, reference = statistics.median(estimates), self._references.get(peer, 1.0)
            if reference is None:
                self._references[peer] = estimate
            elif _MIN_RATIO * estimates[-2] < reference:
                slower_speeds[peer] = self.speeds.get(peer, 1.0) * estimate / reference
            elif peer in self._references and estimates[1] > _MIN_RATIO * reference:
                faster_servers.append(peer)
        return slower_speeds, faster_servers

    def _advance_trial(self, trial: _Trial) -> None:
        has_gain = statistics.median(self._step_times_s) < (1 - _MIN_GAIN) * trial.earlier_step_s
        if not (has_gain or trial.is_last):
            trial.is_last = True
            self._set_speeds(self.speeds | dict.fromkeys(trial.servers, _NO_SHARE_SPEED))
            return
        self._trial = None
        self._references |= dict.fromkeys(trial.servers)
        self._failure_count = 0 if has_gain else min(self._failure_count + 1, _MAX_FAILURE_COUNT)
        self._cooldown_window_count = _COOLDOWN_WINDOW_COUNT << self._failure_count
        self._set_speeds(self.speeds if has_gain else trial.earlier_speeds)

    def _set_speeds(self, speeds: dict[Peer, float]) -> None:
        self.speeds = speeds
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
