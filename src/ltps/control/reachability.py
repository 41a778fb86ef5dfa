"""Detects partitions between nodes that both still reach the coordinator."""

from ltps.control.clock import ActiveClock
from ltps.control.messages import ReachabilityProbe
from ltps.control.peer_list import PeerList
from ltps.control.probing import ROUTE_CHECK_TICK_COUNT, get_probe_count
from ltps.link.interfaces import Network, PeerId

UNREACHABLE_TIMEOUT_COUNT = 2
"""A probe needs both directions, so it gets twice as many attempts as a heartbeat."""

_PROBE_BUDGET = 192
"""Per tick."""
_SINGLE_PROBE_TICK_COUNT = 4
_MAX_REPORTED_COUNT = 96
"""Keeps a heartbeat within one datagram at the smallest MTU."""


class ReachabilityMonitor:
    """Probes servers in rotation, and repeats an unanswered probe on every tick."""

    def __init__(self, network: Network, clock: ActiveClock) -> None:
        self._network = network
        self._clock = clock
        self._servers: PeerList = {}
        self._selected: PeerList = {}
        self._unanswered_since: dict[PeerId, float] = {}
        self._answer_times: dict[PeerId, float] = {}
        self._never_reached: set[PeerId] = set()
        self._suspects: set[PeerId] = set()
        self._tick_count = network.peer_id[0]

    def set_servers(self, selected: PeerList, registered: PeerList) -> None:
        """Probe `selected`, and any `registered` server until its failed path works again."""
        servers = selected | {
            key: peer for key, peer in registered.items() if key in self._suspects
        }
        for peer_id in servers:
            if peer_id not in self._servers and peer_id != self._network.peer_id:
                self._unanswered_since[peer_id] = self._clock.now
                self._never_reached.add(peer_id)
        for peer_id in self._servers.keys() - servers.keys():
            self._clear_probe(peer_id)
            self._answer_times.pop(peer_id, None)
        self._servers, self._selected = servers, selected

    def handle_probe(self, source: PeerId, probe: ReachabilityProbe) -> None:
        if probe.is_reply:
            self._clear_probe(source)
            if source in self._servers:
                self._answer_times[source] = self._clock.now
        else:
            self._network.send_unreliable(source, ReachabilityProbe(is_reply=True))

    def send_probes(self) -> None:
        self._tick_count += 1
        suspects = {
            peer_id
            for peer_id, start in self._unanswered_since.items()
            if self._clock.has_elapsed(start, 0.5)
        }
        peer_ids = list(self._servers)
        # A new failure triggers a probe of all servers, so that a partition is reported whole.
        if peer_ids and suspects <= self._suspects:
            peer_ids = [peer_ids[self._tick_count % len(peer_ids)]]
        self._suspects = suspects
        for peer_id in peer_ids:
            if peer_id != self._network.peer_id:
                self._unanswered_since.setdefault(peer_id, self._clock.now)
        clock = self._clock
        silent_tick_counts = {
            peer_id: tick_count
            for peer_id, start in self._unanswered_since.items()
            if (tick_count := (clock.now - start) / clock.tick_interval_s)
            > _SINGLE_PROBE_TICK_COUNT
            and not clock.has_elapsed(start, UNREACHABLE_TIMEOUT_COUNT)
        }
        for peer_id, start in self._unanswered_since.items():
            if clock.now - start > (ROUTE_CHECK_TICK_COUNT - 0.5) * clock.tick_interval_s:
                self._network.check_route(peer_id)
            tick_count = silent_tick_counts.get(peer_id, 0) - _SINGLE_PROBE_TICK_COUNT
            for _ in range(
                get_probe_count(tick_count, _PROBE_BUDGET, len(silent_tick_counts) or 1)
            ):
                self._network.send_unreliable(peer_id, ReachabilityProbe(is_reply=False))

    def get_unreachable_servers(self) -> list[int]:
        return [
            self._servers[peer_id].index
            for peer_id, start in self._unanswered_since.items()
            if self._clock.has_elapsed(start, UNREACHABLE_TIMEOUT_COUNT)
        ][:_MAX_REPORTED_COUNT]

    def measure_unanswered_s(self) -> float:
        """Return for how long a path in use may have failed. Servers are probed in rotation."""
        items = (item for item in self._unanswered_since.items() if item[0] in self._selected)
        times = (self._answer_times.get(*item) for item in items)
        return self._clock.now - min(times, default=self._clock.now)

    def has_reached_all_servers(self) -> bool:
        return bool(self._servers) and not self._never_reached

    def _clear_probe(self, peer_id: PeerId) -> None:
        self._unanswered_since.pop(peer_id, None)
        self._never_reached.discard(peer_id)
