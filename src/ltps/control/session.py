"""A node's session with the leading coordinator: discovery, registration and heartbeats."""

import math
from collections import deque

from ltps import __version__
from ltps.checkpoint.format import compute_checksum
from ltps.control import messages
from ltps.control.clock import HEARTBEATS_PER_TIMEOUT, ActiveClock
from ltps.control.clock_offset import ClockOffsetEstimator
from ltps.control.leader_hint import read_hint
from ltps.control.load_sampler import LoadSampler
from ltps.control.path_probing import probe_server_paths
from ltps.control.peer_list import AssignmentDecoder, PeerList, apply_delta
from ltps.control.probing import ROUTE_CHECK_TICK_COUNT, get_probe_count
from ltps.control.reachability import ReachabilityMonitor
from ltps.control.run_identity import HostRun, RunIdentity
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Role
from ltps.logs.control_events import LeaderRegained

MAX_FENCED_COUNT = 4096
_DISCOVERY_THRESHOLD = 3
"""After this many unanswered heartbeats, a node looks for another leader."""
_HINT_THRESHOLD = 6
"""After this many, a node without peers takes the leader and the forwarders of its launcher."""
_DISCOVERY_BUDGET = 64
"""Heartbeats per tick that the processes of a small job share while they look for a leader."""


class SessionNode:
    """Base of every Node that registers with the coordinator.

    A node registers again with each new leader and then repeats its persistent messages, so a
    leader needs no state from its predecessor.
    """

    def __init__(self, context: NodeContext, role: Role, is_collector: bool = False) -> None:
        self.identity: Peer | None = None
        self.outcome: Outcome | None = None
        """Set when this process should exit."""
        self.job_outcome: Outcome | None = None
        self.job_step: int | None = None
        self.saved_step: int | None = None
        self.source_digests: dict[str, str] = {}
        """Set by the owner of a worker's session."""
        self.host_run: HostRun | None = None
        """Set by the owner of a session that belongs to a launcher's host."""
        self.run_identity: RunIdentity | None = None
        self.is_successor = False
        """Whether this spare has the index of a worker from which it has yet to take over."""
        self.has_handed_over = False
        self._is_refused = False
        self._metadata_error: str | None = None
        self._context = context
        self._network = context.network
        self._slot = messages.Slot(context.host_id, role, context.local_index)
        self._is_collector = is_collector
        self._clock = ActiveClock(context.config.cluster)
        self._clock_offset = ClockOffsetEstimator(context.events)
        self._reachability = ReachabilityMonitor(context.network, self._clock)
        self._load = LoadSampler(context, is_server=role == "server")
        self._assignments = AssignmentDecoder()
        self._peers: PeerList = {}
        self._fenced: deque[PeerId] = deque(maxlen=MAX_FENCED_COUNT)
        self._generation = 0
        self._leader: PeerId | None = None
        self._reply = messages.HeartbeatReply(0, 0, 0.0, None, None, None, False)
        self._reply_time = 0.0
        self._sequence = self._answered_sequence = 0
        """The latest heartbeat when a reply last arrived. A late reply shows that the leader is
        only slow, and more heartbeats or a search for another route would add to its load."""
        self._idle_tick_count = 0
        self._session_number = 0
        self._is_registered = False
        self._persistent_messages: dict[type[Message], Message] = {}
        self._next_tick = -math.inf
        self._probed_server_count = self._reported_server_count = 0
        index = -1 if context.requested_index is None else context.requested_index
        self._set_label(self._network.peer_id, role, index, context.site)

    def request_stop(self, exit_code: ExitCode, reason: str, save: bool = True) -> None:
        """End the whole job, after a checkpoint if `save` is set."""
        self.request_outcome(Outcome(ExitCode(exit_code), reason), save)

    def request_outcome(self, outcome: Outcome, save: bool = True) -> None:
        self._send_persistent(messages.StopRequested(outcome, save))

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self._clock.advance(now)
        if isinstance(message, messages.HeartbeatReply):
            self._handle_reply(source, message, now)
        elif isinstance(message, messages.MetadataUnavailable):
            self._metadata_error = message.reason
        elif isinstance(message, messages.ReachabilityProbe):
            self._reachability.handle_probe(source, message)
        elif source == self._leader:
            self._handle_session_message(message)
        else:
            self._handle_peer_message(source, message)

    def poll(self, now: float) -> float:
        self._clock.advance(now)
        if now >= self._next_tick:
            self._next_tick = now + self._clock.tick_interval_s
            if self._generation:
                self._load.add_sample(
                    now, self._peers, self._assignments.workers, self._is_disk_busy()
                )
            self._send_heartbeat(now)
            self._reachability.send_probes()
            self._check_leader_timeout()
            self._handle_tick()
        elif not self._generation and self._has_unreported_probes():
            self._idle_tick_count = 0  # A generation may be waiting for this report.
            self._send_heartbeat(now)
        return self._next_tick

    def _handle_leader_message(self, message: Message) -> None:
        raise NotImplementedError

    def _handle_peer_message(self, source: PeerId, message: Message) -> None:
        raise NotImplementedError

    def _handle_tick(self) -> None:
        raise NotImplementedError

    def _get_steps(self) -> tuple[int, int] | None:
        return None

    def _get_step_duration(self) -> float:
        return 0

    def _get_script_time(self) -> float:
        return 0

    def _is_idle(self) -> bool:
        return False

    def _is_disk_busy(self) -> bool:
        return False

    def _is_script_waiting(self) -> bool:
        return False

    def _select_probed_servers(self) -> list[Peer]:
        """Return the servers in use. A node that is about to join a running job probes all."""
        is_joining = self.job_step is not None and self._slot.role != "launcher"
        return list(self._peers.values()) if is_joining else []

    def _set_label(self, peer_id: PeerId, role: Role, index: int, site: str) -> None:
        self._network.set_peer_label(Peer(peer_id, ("", 0), role, index, site))

    def _set_outcome(self, outcome: Outcome) -> None:
        self.outcome = self.outcome or outcome

    def _send_to_leader(self, message: Message) -> None:
        """Send `message` in the current session; without one, drop it."""
        if self._leader is not None and self._is_registered:
            self._network.send_message(self._leader, message)

    def _send_persistent(self, message: Message) -> None:
        """Send `message` to this and every later leader, until one of its type replaces it."""
        self._persistent_messages[type(message)] = message
        self._send_to_leader(message)

    def _fence_peers(self, peer_ids: list[PeerId]) -> None:
        for peer_id in peer_ids:
            if peer_id != self._network.peer_id:
                self._network.remove_peer(peer_id)
                self._fenced.append(peer_id)

    def _begin_registration(self) -> None:
        self._send_registration(None)

    def _send_registration(self, server_status: messages.ServerStatus | None) -> None:
        has_job_started = self._generation > 0 or self.job_step is not None
        registration = messages.Register(
            term=self._reply.term,
            session_number=self._session_number,
            slot=self._slot,
            site=self._context.site,
            index=self.identity.index if self.identity else None,
            requested_index=self._context.requested_index,
            previous_index=self._context.previous_index,
            has_job_started=has_job_started,
            chunk_size=self._network.get_chunk_size(),
            settings=messages.get_shared_settings(self._context.config),
            job_outcome=self.job_outcome,
            is_collector=self._is_collector,
            server_status=server_status,
            relay_id=self._context.relay.peer_id if self._context.relay else None,
            source_digests=self.source_digests,
            argument_digest=compute_checksum([repr(self._context.config.job.arguments).encode()]),
            host=self.host_run.description if self.host_run else None,
            run=self.run_identity or (self.host_run.read_identity() if self.host_run else None),
            saved_step=self.saved_step if has_job_started else None,
            is_moving=self.is_successor or self.has_handed_over,
        )
        if self._leader is not None:
            self._network.send_message(self._leader, registration)

    def _has_unreported_probes(self) -> bool:
        is_new = self._count_probed_servers() > self._reported_server_count
        return is_new and not self._network.count_pending_probes()

    def _count_probed_servers(self) -> int:
        """A lost server stays in the list, and its probe never ends."""
        return max(self._probed_server_count - self._network.count_pending_probes(), 0)

    def _send_heartbeat(self, now: float) -> None:
        is_leader_slow = self._reply.has_backlog and not self._clock.has_elapsed(self._reply_time)
        is_answered = self._is_registered and self._answered_sequence == self._sequence
        if (is_answered or is_leader_slow) and self._idle_tick_count:
            self._idle_tick_count -= 1
            return
        self._idle_tick_count = self._clock.get_idle_tick_count(self._slot.role)
        self._sequence += 1
        self._clock_offset.record_heartbeat(self._sequence, now)
        self._reported_server_count = self._count_probed_servers()
        heartbeat = messages.Heartbeat(
            sequence=self._sequence,
            term=self._reply.term,
            leader_time=self._reply.leader_time,
            chunk_size=self._network.get_chunk_size(),
            generation=self._generation,
            steps=self._get_steps(),
            unreachable_servers=self._reachability.get_unreachable_servers(),
            has_reached_all_servers=self._reachability.has_reached_all_servers(),
            is_script_waiting=self._is_script_waiting(),
            epoch=self._assignments.placement.epoch if self._assignments.placement else 0,
            is_idle=self._is_idle(),
            load=self._load.take_report(self._get_step_duration()),
            probed_server_count=self._reported_server_count,
            unanswered_ms=round(1000 * self._reachability.measure_unanswered_s()),
            script_s=self._get_script_time(),
        )
        unanswered_count = 0 if is_leader_slow else self._sequence - self._answered_sequence - 1
        if self._leader:
            self._network.send_unreliable(self._leader, heartbeat)
            if unanswered_count >= ROUTE_CHECK_TICK_COUNT:
                self._network.check_route(self._leader)
        if unanswered_count >= _HINT_THRESHOLD and not self._peers:
            self._send_to_hinted_leader(heartbeat)
        if not self._leader or unanswered_count >= _DISCOVERY_THRESHOLD:
            cluster = self._context.config.cluster
            copy_count = get_probe_count(
                (self._clock.now - self._reply_time) / self._clock.tick_interval_s / 2 - 2,
                _DISCOVERY_BUDGET,
                cluster.worker_count + cluster.get_server_count(),
            )
            for address in list(self._context.coordinator_addresses) * copy_count:
                self._network.send_unreliable(address, heartbeat)

    def _send_to_hinted_leader(self, heartbeat: messages.Heartbeat) -> None:
        memory = self._context.hint_memory
        if peers := read_hint(memory) if memory else []:
            for peer in peers:
                self._network.add_peer(peer)
            self._network.send_unreliable(peers[0].peer_id, heartbeat)
            self._network.check_route(peers[0].peer_id)

    def _handle_reply(self, source: PeerId, reply: messages.HeartbeatReply, now: float) -> None:
        if reply.sequence <= self._reply.sequence or self._is_refused:
            return
        is_new_term = (source, reply.term) != (self._leader, self._reply.term)
        if is_new_term and self._sequence - reply.sequence > HEARTBEATS_PER_TIMEOUT:
            return
        self._log_leader_absence(is_new_term)
        if self._generation:
            self._clock_offset.record_reply(reply.sequence, reply.term, reply.leader_monotonic, now)
        self._leader, self._reply, self._reply_time = source, reply, self._clock.now
        self._metadata_error, self._answered_sequence = None, self._sequence
        if self._is_registered and not is_new_term:
            self._copy_job_progress()
        if reply.eviction_reason is not None:
            self._set_outcome(Outcome(ExitCode.EVICTED, f"evicted: {reply.eviction_reason}"))
        elif is_new_term:
            self._set_label(source, "coordinator", reply.leader_index, reply.leader_site)
            self._session_number += 1
            self._is_registered = False
            self._begin_registration()  # Also with another version: the coordinator then logs it.
        if reply.version != __version__:
            reason = f"this host has ltps {__version__}, but the coordinator has {reply.version}"
            self._set_outcome(Outcome(ExitCode.INVALID_INPUT, reason))

    def _log_leader_absence(self, is_new_term: bool) -> None:
        duration_s = self._clock.now - self._reply_time
        period_s = self._clock.get_heartbeat_period(self._slot.role)
        is_late = duration_s > period_s + _DISCOVERY_THRESHOLD * self._clock.tick_interval_s
        if self._generation and (is_new_term or is_late):
            self._context.events.emit(LeaderRegained(round(1000 * duration_s, 3), is_new_term))

    def _copy_job_progress(self) -> None:
        """Until the leader has accepted the registration, its replies may describe another run."""
        if self._reply.step is not None:
            self.job_step = self._reply.step
        if self._reply.saved_step is not None and self.job_outcome is None:
            self.saved_step = self._reply.saved_step

    def _handle_session_message(self, message: Message) -> None:
        match message:
            case messages.Registered() if message.session_number == self._session_number:
                self._copy_job_progress()
                self.is_successor = message.is_successor
                self._complete_registration(message.identity)
            case messages.RegistrationRefused():
                self._is_refused = True
                self._set_outcome(self.job_outcome or message.outcome)
            case messages.SessionProbe() if self._leader:
                self._reply_time, self._idle_tick_count = self._clock.now, 0
                self._network.send_unreliable(self._leader, message)
            case _ if not self._is_registered:
                return
            case messages.RunAnnounced(identity):
                self.run_identity = identity
                if self.host_run and self._slot.role == "launcher":
                    self.host_run.publish_identity(identity)
            case messages.PeersChanged():
                self._update_peers(message.delta)
            case messages.EndJob():
                ended_step = self.saved_step if self.job_outcome else None
                self.job_outcome = message.outcome
                if message.saved_step is not None:
                    # A new leader may not have read the newest manifest yet.
                    self.saved_step = max(message.saved_step, ended_step or 0)
                self._handle_leader_message(message)
            case _:
                self._handle_leader_message(message)

    def _complete_registration(self, identity: Peer) -> None:
        if self.identity is None:
            self.identity = identity
            self._network.set_identity(identity)
            self._context.events.set_node_name(identity.name)
        self._is_registered = True
        for message in self._persistent_messages.values():
            self._send_to_leader(message)

    def _update_peers(self, delta: messages.PeerDelta) -> None:
        self._peers = apply_delta(self._peers, delta)
        for peer in delta.added:
            if peer.peer_id != self._network.peer_id:
                self._network.add_peer(peer)
        self._fence_peers(delta.removed)
        self._probed_server_count = probe_server_paths(self._context, self._slot.role, self._peers)
        self._update_probed_servers()

    def _update_probed_servers(self) -> None:
        selected_ids = (peer.peer_id for peer in self._select_probed_servers())
        selected = {key: self._peers[key] for key in selected_ids if key in self._peers}
        self._reachability.set_servers(selected, self._peers)

    def _check_leader_timeout(self) -> None:
        timeout_s = self._context.config.cluster.stall_timeout_s
        is_stalled = self._clock.now - self._reply_time > timeout_s
        if outcome := self.job_outcome:
            # A coordinator's host that restarts still has to download the final checkpoint.
            is_needed = self._slot.role == "server" and outcome.exit_code in EXPORTING_EXIT_CODES
            if is_stalled or (not is_needed and self._clock.has_elapsed(self._reply_time, 3)):
                self._set_outcome(outcome)
        elif is_stalled:
            self._set_outcome(Outcome(ExitCode.STALLED, self._describe_silence(timeout_s)))

    def _describe_silence(self, timeout_s: float) -> str:
        addresses = [f"{host}:{port}" for host, port in self._context.coordinator_addresses]
        subject = f"coordinator at {', '.join(addresses)}"
        timeout = f"cluster.stall_timeout_s={timeout_s:g}"
        if self._metadata_error:
            return f"the metadata store was unavailable for {timeout}: {self._metadata_error}"
        if self._leader:
            return (
                f"lost contact with the {subject} at step {self.job_step or 0}, for {timeout}: "
                f"it has stopped, or this host in site {self._context.site} is cut off from it"
            )
        return (
            f"no {subject} answered within {timeout}: check that it is running, and check the "
            "address, the job secret, the firewall and `ltps --version`"
        )
