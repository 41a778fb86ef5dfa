"""Chooses the route to each peer. journal/detours.md has the reasons and the measurements.

A route is replaced only by one whose probes do better at the same time, so a peer that is dead,
paused or overloaded keeps its route.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from ltps.config.schema import JobConfig
from ltps.link.connections import ConnectionTable
from ltps.link.interfaces import PeerId
from ltps.link.protocol.wire import PORT_COUNT
from ltps.link.remote import Remote
from ltps.link.routing.loss import PROBE_COUNT, PROBE_INTERVAL_S, Comparison, LossMonitor, LossyFlow
from ltps.link.routing.routes import DIRECT_ROUTE, Route, RoutedEndpoint, RouteProbe, RouteTable
from ltps.logs.base import EventSink
from ltps.logs.link_events import RouteChanged, RouteReason

_MIN_ROUND_S, _MAX_ROUND_S, _ROUND_S_PER_OUTAGE = 0.1, 2.0, 0.001
_COORDINATOR_ROUND_S_PER_WORKER = 0.003
"""All processes suspect a slow coordinator at once, so they share a budget of rounds."""
_ROUND_BACKOFF = 0.25
"""Except while a route is being confirmed, a round lasts for this fraction of the outage so far."""
_CONFIRMATION_COUNT = 3
"""The rounds in which another route must answer, while the current one does not."""
_CURRENT_COPY_COUNT, _CANDIDATE_COPY_COUNT = 16, 2
"""Per round, after one in which another route has answered."""
_MAX_SEARCH_GAP_S = 2 * _MAX_ROUND_S
_RETURN_INTERVAL_S, _RETURN_COUNT, _MAX_RETURN_DELAY_S = 0.5, 4, 0.05
"""The direct route is used again after so many consecutive answers that are at most so late."""
_MIN_HOLD_S, _MAX_HOLD_S, _RELAPSE_S = 2.0, 600.0, 30.0
"""A detour's least duration doubles if the direct route fails soon after the previous return."""
_LOSS_CHECK_INTERVAL_S, _FAILED_COMPARISON_PAUSE_S = 1.0, 5.0


@dataclass(slots=True)
class _PeerState:
    route: Route = DIRECT_ROUTE
    outage_start_time: float | None = None
    """While the kernels get no acknowledgment."""
    round_time: float = math.inf
    last_round_time: float = -math.inf
    round_count: int = 0
    candidates: list[Route] = field(default_factory=list)
    answered_routes: set[Route] = field(default_factory=set)
    """Since the last round."""
    answer_counts: Counter[Route] = field(default_factory=Counter)
    """Of the rounds since `route` last answered, or of those in which it has in a row."""
    departure_time: float = -math.inf
    relapse_time: float = -math.inf
    """Until this time, a failure of the direct route doubles `hold_s`."""
    was_stalled: bool = False
    """The direct route has delivered a probe from before `departure_time`, so it was not dead."""
    hold_s: float = _MIN_HOLD_S
    return_time: float = math.inf
    direct_answer_count: int = 0
    has_direct_answer: bool = False
    lossy_flow: LossyFlow | None = None
    """If loss is the reason for leaving the direct route."""
    comparison_time: float = -math.inf


class Router:
    def __init__(
        self,
        endpoint: RoutedEndpoint,
        table: ConnectionTable,
        remotes: dict[PeerId, Remote],
        events: EventSink,
        config: JobConfig,
    ) -> None:
        """`remotes` is a live view."""
        self.timer = math.inf
        is_enabled, worker_count = config.transport.reroute, config.cluster.worker_count
        self._coordinator_round_s = min(
            _COORDINATOR_ROUND_S_PER_WORKER * worker_count, _MAX_ROUND_S
        )
        self._endpoint, self._remotes, self._events = endpoint, remotes, events
        self._is_enabled, self._routes = is_enabled, RouteTable(endpoint, table)
        self._states: dict[Remote, _PeerState] = {}
        self._outages: set[Remote] = set()
        self._servers: list[tuple[Remote, str]] | None = None
        """With their sites, during one `poll`."""
        self._losses = LossMonitor()
        self._lossy_flows: list[LossyFlow] = []
        self._comparison: Comparison | None = None
        self._now, self._comparison_time = 0.0, -math.inf
        self._loss_check_time = -math.inf if is_enabled else math.inf

    def request_round(self, remote: Remote) -> None:
        """Probe other routes once. The caller sets the pace, since it knows the peer's load."""
        if self._is_enabled and remote not in self._outages:
            state = self._states.setdefault(remote, _PeerState())
            state.round_time = state.last_round_time + self._get_min_round_s(remote)
            self.timer = min(self.timer, state.round_time)

    def _get_min_round_s(self, remote: Remote) -> float:
        label = remote.get_label()
        return self._coordinator_round_s if label and label.role == "coordinator" else 0.0

    def set_outage(self, remote: Remote, has_outage: bool) -> None:
        if has_outage and self._is_enabled and not remote.is_closed:
            self.request_round(remote)
            self._outages.add(remote)
        elif remote in self._outages:
            self._outages.remove(remote)
            state = self._states[remote]
            state.round_time, state.outage_start_time = math.inf, None

    def remove_remote(self, remote: Remote) -> None:
        self._states.pop(remote, None)
        self._outages.discard(remote)
        for other, state in self._states.items():
            state.answered_routes.discard(Route(remote))
            del state.answer_counts[Route(remote)]
            if state.route.forwarder is remote:
                self._change_route(other, DIRECT_ROUTE, "unreachable")
        self._routes.remove_remote(remote)
        self._losses.remove_remote(remote)
        comparison = self._comparison
        if comparison and (comparison.flow.remote is remote or Route(remote) in comparison.routes):
            self._comparison = None

    def close(self) -> None:
        """Forget the routes without logging, since the log may already be closed."""
        self._states.clear()

    def handle_probe(self, source: Remote, probe: RouteProbe, now: float) -> None:
        if not self._is_enabled or (self._endpoint.is_backlogged and not probe.is_selected):
            return  # Random answers would make the senders multiply their probes, and reroute.
        if not (origin := self._routes.receive_probe(source, probe)):
            return
        (remote, route), self._now = origin, now
        if not probe.is_reply:
            reply = RouteProbe(probe.send_time, True, probe.port_index, False)
            self._routes.send_probe(remote, route, reply)
            if probe.is_selected:
                self._change_route(remote, route, "unreachable")
        elif state := self._states.get(remote):
            state.answered_routes.add(route)
            if route == DIRECT_ROUTE != state.route:
                self._handle_direct_answer(remote, state, probe.send_time)
            if self._comparison and self._comparison.flow.remote is remote:
                self._comparison.add_answer(route, probe.send_time)

    def poll(self, now: float) -> float:
        """Return `timer`."""
        self._now, self._servers = now, None
        if self._endpoint.is_backlogged:  # The peers' answers are in the socket, or were dropped.
            self.timer = max(self.timer, now + _MIN_ROUND_S)
            return self.timer
        if now >= self._loss_check_time:  # It needs no timer, since loss implies traffic.
            self._check_losses()
        if now >= self.timer:
            self.timer = math.inf
            if self._comparison and now >= self._comparison.round_time:
                self._advance_comparison(self._comparison)
            for remote, state in self._states.items():
                if now >= state.round_time:
                    self._run_round(remote, state)
                if now >= state.return_time:
                    self._try_return(remote, state)
                self.timer = min(self.timer, state.round_time, state.return_time)
            if self._comparison:
                self.timer = min(self.timer, self._comparison.round_time)
        return self.timer

    def _run_round(self, remote: Remote, state: _PeerState) -> None:
        """Evaluate the answers to the previous round's probes, and send the next ones."""
        counts, answered = state.answer_counts, state.answered_routes
        if self._now > state.last_round_time + _MAX_SEARCH_GAP_S:
            answered.clear()
            counts.clear()
        count, has_answers = counts.pop(state.route, 0) + 1, bool(answered)
        if state.route in answered:
            counts = state.answer_counts = Counter({state.route: count})
        else:
            counts.update(answered)
            if routes := [key for key in state.candidates if counts[key] >= _CONFIRMATION_COUNT]:
                self._change_route(remote, routes[0], "unreachable")
                counts[state.route] = _CONFIRMATION_COUNT
        answered.clear()
        state.last_round_time, state.round_time = self._now, math.inf
        state.candidates = self._list_candidates(remote, state)
        if not state.candidates:
            self._outages.discard(remote)
            return
        if state.route in counts:
            is_selected = counts[state.route] >= _CONFIRMATION_COUNT
            self._send_probes(remote, state.route, _CANDIDATE_COPY_COUNT, is_selected)
        else:
            self._send_probes(remote, state.route, _CURRENT_COPY_COUNT if has_answers else 1)
            for route in state.candidates:
                self._send_probes(remote, route, _CANDIDATE_COPY_COUNT if route in counts else 1)
        if remote in self._outages:
            start_time = state.outage_start_time = state.outage_start_time or self._now
            interval_s = max(_MIN_ROUND_S, _ROUND_S_PER_OUTAGE * len(self._outages))
            if not 0 < max(counts.values(), default=0) <= 2 * _CONFIRMATION_COUNT:
                interval_s = max(interval_s, _ROUND_BACKOFF * (self._now - start_time))
            interval_s = max(
                interval_s, float(remote.connection["rtt"]), self._get_min_round_s(remote)
            )
            state.round_time = self._now + min(interval_s, _MAX_ROUND_S)

    def _list_candidates(
        self, remote: Remote, state: _PeerState, has_third_site: bool = True
    ) -> list[Route]:
        """Return, cheapest first, of each kind of route one that has answered, or the next one.

        The kinds are another port, and a server of the peer's, this process's or a third site.
        A peer takes the source of its first datagram for the sender's address, so the source port
        changes only after contact.
        """
        port_count = PORT_COUNT if remote.connection["has_contact"] else 0
        kinds = [[Route(None, index) for index in range(1, port_count)], [], [], []]
        labels = remote.get_label(), self._endpoint.get_label()
        sites = [label.site if label else None for label in labels]
        if self._servers is None:
            peers = ((other, other.peer) for other in self._remotes.values())
            self._servers = [
                (key, peer.site) for key, peer in peers if peer and peer.role == "server"
            ]
        for server, site in self._servers:
            if server is not remote and server not in self._outages:
                kinds[1 + [*sites, site].index(site)].append(Route(server))
        state.round_count += 1
        # Each pair starts at another server, which spreads the forwarded traffic.
        offset = state.round_count + int.from_bytes(self._endpoint.peer_id[:2] + remote.peer_id[:2])
        candidates = [DIRECT_ROUTE]
        for routes in kinds[: 3 + has_third_site]:
            if routes := [route for route in routes if route != state.route]:
                answered = [route for route in routes if route in state.answer_counts]
                candidates += answered or [routes[offset % 65521 % len(routes)]]
        return [route for route in candidates if route != state.route]

    def _check_losses(self) -> None:
        """A comparison costs thousands of probes, so only one runs at a time."""
        self._loss_check_time = self._now + _LOSS_CHECK_INTERVAL_S
        self._lossy_flows = self._losses.list_lossy_flows(self._remotes.values(), self._now)
        self._compare_next_flow()

    def _compare_next_flow(self) -> None:
        while self._lossy_flows and not self._comparison and self._now >= self._comparison_time:
            flow = self._lossy_flows.pop(0)
            if flow.remote.is_closed:
                continue
            state = self._states.setdefault(flow.remote, _PeerState())
            if self._now >= state.comparison_time:
                routes = self._list_candidates(flow.remote, state, flow.may_use_third_site())
                self._start_comparison(flow, routes, False)

    def _start_comparison(self, flow: LossyFlow, routes: list[Route], is_return: bool) -> None:
        routes = [self._states[flow.remote].route, *routes]
        self._comparison = Comparison(flow, routes, is_return, self._now)
        self.timer = self._now

    def _advance_comparison(self, comparison: Comparison) -> None:
        flow, now = comparison.flow, self._now
        state = self._states[flow.remote]
        if (route := comparison.choose_route()) is None:
            comparison.round_indexes[now] = len(comparison.round_indexes)
            comparison.round_time = now + PROBE_INTERVAL_S
            for route in comparison.routes:
                self._send_probes(flow.remote, route, PROBE_COUNT)
            return
        self._comparison = None
        if route != state.route:
            reason: RouteReason = "recovered" if comparison.is_return else "loss"
            self._change_route(flow.remote, route, reason, flow)
            self._compare_next_flow()
            return
        state.hold_s = min(2 * state.hold_s, _MAX_HOLD_S)
        if comparison.is_return:
            state.return_time = now + state.hold_s
            self.timer = min(self.timer, state.return_time)
        else:
            state.comparison_time = now + state.hold_s
            self._comparison_time = now + _FAILED_COMPARISON_PAUSE_S

    def _handle_direct_answer(self, remote: Remote, state: _PeerState, send_time: float) -> None:
        is_prompt = self._now < send_time + _MAX_RETURN_DELAY_S + float(remote.connection["rtt"])
        state.has_direct_answer |= is_prompt
        if send_time <= state.departure_time and not (state.was_stalled or state.lossy_flow):
            state.was_stalled, state.return_time = True, self._now
            self.timer = self._now
        if state.was_stalled and is_prompt:
            self._change_route(remote, DIRECT_ROUTE, "recovered")
            state.relapse_time = -math.inf

    def _try_return(self, remote: Remote, state: _PeerState) -> None:
        state.direct_answer_count = (state.direct_answer_count + 1) * state.has_direct_answer
        state.has_direct_answer, state.return_time = False, self._now + _RETURN_INTERVAL_S
        if state.direct_answer_count < _RETURN_COUNT:
            self._send_probes(remote, DIRECT_ROUTE, _CANDIDATE_COPY_COUNT)
        elif not state.lossy_flow:
            self._change_route(remote, DIRECT_ROUTE, "recovered")
        elif not self._comparison:
            self._start_comparison(state.lossy_flow, [DIRECT_ROUTE], True)

    def _send_probes(
        self, remote: Remote, route: Route, count: int, is_selected: bool = False
    ) -> None:
        probe = RouteProbe(self._now, False, route.port_index, is_selected)
        self._routes.send_probe(remote, route, probe, count)

    def _change_route(
        self, remote: Remote, route: Route, reason: RouteReason, flow: LossyFlow | None = None
    ) -> None:
        state, now = self._states.setdefault(remote, _PeerState()), self._now
        if route == state.route:
            return
        if route == DIRECT_ROUTE:
            state.return_time, state.relapse_time = math.inf, now + _RELAPSE_S + state.hold_s
        elif state.route == DIRECT_ROUTE:
            is_repeated, state.was_stalled = now < state.relapse_time, False
            self._send_probes(remote, DIRECT_ROUTE, 1)
            state.hold_s = min(2 * state.hold_s, _MAX_HOLD_S) if is_repeated else _MIN_HOLD_S
            state.departure_time, state.return_time = now, now + state.hold_s
            state.direct_answer_count, state.has_direct_answer, state.lossy_flow = 0, False, flow
            self.timer = min(self.timer, state.return_time)
        state.route = route
        state.answer_counts.clear()
        self._routes.set_route(remote, route, now)
        self._losses.restart_window(remote, now)
        if self._comparison and self._comparison.flow.remote is remote:
            self._comparison = None
        forwarder = route.forwarder.get_name() if route.forwarder else None
        fractions = (flow.loss_fraction, flow.neighbor_loss_fraction) if flow else (0.0, 0.0)
        site = label.site if (label := remote.get_label()) else None
        self._events.emit(
            RouteChanged(remote.get_name(), site, forwarder, route.port_index, reason, *fractions)
        )
