"""Finds a flow that loses much more than its neighbors, and compares the loss of its routes."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from ltps.link.remote import Remote
from ltps.link.routing.routes import Route

_MIN_WINDOW_COUNT = 200
"""Of resolved datagrams."""
_LOSS_FACTOR, _LOSS_MARGIN = 1.5, 0.06
_MAX_BUSY_FRACTION, _HEAVY_LOSS_FRACTION = 0.05, 0.4
PROBE_INTERVAL_S, PROBE_COUNT = 0.02, 8
"""A comparison sends so many probes on each route in each round."""
_BLOCK_ROUND_COUNT = 4
_MIN_BLOCK_COUNT, _MAX_BLOCK_COUNT, _PENDING_BLOCK_COUNT = 10, 30, 3
_MIN_Z_SCORE, _MIN_GAIN, _RETURN_MARGIN = 4.0, 0.05, 0.02


class LossyFlow(NamedTuple):
    remote: Remote
    loss_fraction: float
    neighbor_loss_fraction: float
    busy_fraction: float
    """Of the time, in which the sender's data waited for the flow's bottleneck."""

    def may_use_third_site(self) -> bool:
        """That doubles its load on the site links, which costs more than repairs if they bind."""
        return self.busy_fraction < _MAX_BUSY_FRACTION or self.loss_fraction > _HEAVY_LOSS_FRACTION


@dataclass(slots=True)
class _Window:
    total: int = 0
    lost_count: int = 0
    limited_s: float = 0.0
    """The connection's and its path's counters at `start_time`."""
    start_time: float = -math.inf
    fractions: tuple[float, ...] = ()
    """Of the last two windows."""


class LossMonitor:
    def __init__(self) -> None:
        self._windows: dict[Remote, _Window] = {}

    def restart_window(self, remote: Remote, now: float) -> None:
        self._windows[remote] = _Window(*_read_counts(remote), _read_limited_s(remote), now)

    def remove_remote(self, remote: Remote) -> None:
        self._windows.pop(remote, None)

    def list_lossy_flows(self, remotes: Iterable[Remote], now: float) -> list[LossyFlow]:
        """Return, worst first, those whose last two windows stand out. One has just ended."""
        updated = []
        for remote in remotes:
            total, lost_count = _read_counts(remote)
            window = self._windows.get(remote) or _Window()
            if (count := total - window.total) >= _MIN_WINDOW_COUNT:
                fractions = *window.fractions[-1:], (lost_count - window.lost_count) / count
                limited_s = _read_limited_s(remote)
                self._windows[remote] = _Window(total, lost_count, limited_s, now, fractions)
                if len(fractions) == 2:
                    busy_fraction = (limited_s - window.limited_s) / (now - window.start_time)
                    updated.append((remote, fractions, busy_fraction))
        latest = [window.fractions[-1] for window in self._windows.values() if window.fractions]
        reference = max(statistics.median_low(latest or [0.0]), 0.0)
        flows = [
            LossyFlow(remote, statistics.fmean(fractions), reference, busy_fraction)
            for remote, fractions, busy_fraction in updated
            if min(fractions) > _LOSS_FACTOR * reference + _LOSS_MARGIN
        ]
        return sorted(flows, key=lambda flow: -flow.loss_fraction)


def _read_limited_s(remote: Remote) -> float:
    return remote.path["limited_s"].item(0)


def _read_counts(remote: Remote) -> tuple[int, int]:
    lost_count = int(remote.connection["lost_count"])
    return int(remote.connection["acked_count"]) + lost_count, lost_count


@dataclass(slots=True)
class Comparison:
    """Probes `routes` at the same time, so that a burst of loss or a pause affects them alike."""

    flow: LossyFlow
    routes: list[Route]
    """The current one is the first."""
    is_return: bool
    """The only other route is the direct one, which wins unless it is worse."""
    round_time: float
    round_indexes: dict[float, int] = field(default_factory=dict)
    """By the time of their probes."""
    answer_counts: Counter[tuple[Route, int]] = field(default_factory=Counter)
    """By route and block of rounds."""

    def add_answer(self, route: Route, send_time: float) -> None:
        self.answer_counts[route, self.round_indexes.get(send_time, -1) // _BLOCK_ROUND_COUNT] += 1

    def choose_route(self) -> Route | None:
        """Return the route to use, once that is decided.

        The last blocks are left out, so that delay does not count as loss. The variance between
        blocks covers correlated loss.
        """
        count, remainder = divmod(len(self.round_indexes), _BLOCK_ROUND_COUNT)
        if (count := count - _PENDING_BLOCK_COUNT) < _MIN_BLOCK_COUNT or remainder:
            return None
        size, is_last = _BLOCK_ROUND_COUNT * PROBE_COUNT, count == _MAX_BLOCK_COUNT
        counts = [[self.answer_counts[route, i] for i in range(count)] for route in self.routes]
        shares = np.array(counts) / size
        best_share = shares.mean(axis=1).max()
        for route, row in zip(self.routes[1:], shares[1:], strict=True):
            gains, mean = row - shares[0], (row + shares[0]).mean() / 2
            variance = max(gains.var(ddof=1), 2 * mean * (1 - mean) / size) / count
            margin = max(_MIN_Z_SCORE * math.sqrt(variance), _MIN_GAIN)
            if gains.mean() > margin and row.mean() > best_share - margin:
                return route
            if self.is_return and is_last and gains.mean() > -_RETURN_MARGIN and row.any():
                return route
        return self.routes[0] if is_last else None
