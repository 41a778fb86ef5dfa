"""Detects a failed path between a relay and a server that the relay's workers still reach.

A relay has its own socket but no session, so the coordinator sees none of its paths. Its workers
leave instead, and their successors get a relay with another port.
"""

from ltps.config.schema import ClusterSection
from ltps.control.clock import ActiveClock
from ltps.control.messages import ReachabilityProbe
from ltps.control.reachability import ReachabilityMonitor
from ltps.exchange.assignment import Outcome
from ltps.exchange.relay import RelayNode
from ltps.link.interfaces import Address, Message, Network, NodeContext, Peer, PeerId


class RelayPathsFailed(Message, frozen=True):
    """A relay sends this to its workers in every tick in which it cannot reach `servers`."""

    servers: list[Peer]


class ProbingRelayNode:
    """It probes its next hops only while no version arrives, as any failed path causes."""

    def __init__(self, node_context: NodeContext, address: Address) -> None:
        self._relay = RelayNode(node_context, address)
        self.add_worker, self.remove_worker = self._relay.add_worker, self._relay.remove_worker
        if isinstance(self._relay, RelayNode):
            self.handle_payload = self._relay.handle_payload
        self._network = node_context.network
        self._clock = ActiveClock(node_context.config.cluster)
        self._monitor = ReachabilityMonitor(node_context.network, self._clock)
        self._next_tick = self._version_time = 0.0
        self._version = -1

    @property
    def outcome(self) -> Outcome | None:
        return self._relay.outcome

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, ReachabilityProbe):
            self._monitor.handle_probe(source, message)
        else:
            self._relay.handle_message(source, message, now)

    def poll(self, now: float) -> float:
        timer = self._relay.poll(now)
        if (version := self._relay.get_dense_version()) is None:
            return timer
        if now >= self._next_tick:
            self._clock.advance(now)
            self._next_tick = now + self._clock.tick_interval_s
            self._probe_paths(version)
        return min(timer, self._next_tick)

    def _probe_paths(self, version: int) -> None:
        clock, servers = self._clock, self._relay.list_servers()
        if version != self._version:
            self._version, self._version_time = version, clock.now
        self._monitor.set_servers(servers if clock.has_elapsed(self._version_time, 0.5) else {}, {})
        self._monitor.send_probes()
        if indexes := self._monitor.get_unreachable_servers():
            report = RelayPathsFailed([peer for peer in servers.values() if peer.index in indexes])
            for peer_id in self._relay.workers:
                self._network.send_message(peer_id, report)


class RelayPathChecker:
    """The worker's side. A server that it cannot reach either is left to the coordinator."""

    def __init__(self, network: Network, cluster: ClusterSection) -> None:
        self._network = network
        self._timeout_s = cluster.failure_timeout_s
        self._report_time = 0.0
        self._reply_times: dict[PeerId, list[float]] = {}
        """By reported server: its replies to this worker during the current series of reports."""

    def handle_message(self, source: PeerId, message: Message, now: float) -> str | None:
        """Return the reason to leave, once a server has answered for a whole failure timeout."""
        is_current = now - self._report_time < self._timeout_s
        if is_current and isinstance(message, ReachabilityProbe) and source in self._reply_times:
            self._reply_times[source].append(now)
        if not isinstance(message, RelayPathsFailed):
            return None
        previous = self._reply_times if is_current else {}
        self._reply_times = {
            peer.peer_id: previous.get(peer.peer_id, []) for peer in message.servers
        }
        self._report_time = now
        for peer in message.servers:
            times = self._reply_times[peer.peer_id]
            if times and times[-1] - times[0] > self._timeout_s:
                return f"its relay cannot reach {peer.name}"
            self._network.add_peer(peer)
            self._network.send_unreliable(peer.peer_id, ReachabilityProbe(is_reply=False))
        return None
