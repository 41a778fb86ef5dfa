"""Keeps a route from returning to an aggregator that is still retiring.

A retiring aggregator sends a last message for its open step. Its server cannot send another for
that step, so the step would close without the workers that are routed back to it.
"""

import math

from ltps.control.messages import Placement
from ltps.coordinator.generation import RunningGeneration
from ltps.link.interfaces import Peer

_RETIREMENT_STEP_COUNT = 3
"""An aggregator's open step is at most two ahead of its shard's version."""


def _list_aggregators(placement: Placement) -> set[tuple[int, Peer]]:
    servers = {peer.index: peer for peer in placement.servers}
    return {
        (shard, servers[index])
        for route in placement.routes.values()
        for shard, index in enumerate(route)
        if index != placement.shard_servers[shard].index
    }


class RetiringAggregators:
    def __init__(self, generation: RunningGeneration) -> None:
        self._generation = generation
        self._retirements: dict[tuple[int, Peer], tuple[float, float]] = {}
        """The start time and the stop step, by shard and server."""

    def record_change(self, previous: Placement, placement: Placement, now: float) -> None:
        for key in _list_aggregators(previous) - _list_aggregators(placement):
            self._retirements[key] = now, math.inf

    def remove_retired(self) -> bool:
        """Return whether the shards have passed the last step of any aggregator."""
        generation, previous_count = self._generation, len(self._retirements)
        for key, (start_time, stop_step) in list(self._retirements.items()):
            if generation.has_reports_after(start_time):
                lowest, highest = generation.get_step_range()
                self._retirements[key] = (
                    start_time,
                    min(stop_step, highest + _RETIREMENT_STEP_COUNT),
                )
                if lowest >= stop_step:
                    del self._retirements[key]
        return len(self._retirements) < previous_count

    def bypass_in_routes(self, routes: dict[str, list[int]], shard_servers: list[Peer]) -> None:
        """Replace each retiring aggregator in `routes` with its shard's server."""
        for shard, peer in self._retirements:
            if (route := routes.get(peer.site)) and route[shard] == peer.index:
                route[shard] = shard_servers[shard].index
