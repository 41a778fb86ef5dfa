"""Decides from heartbeats and probes which members are responsive (journal/control-plane.md)."""

from collections.abc import Mapping

from ltps.control import messages
from ltps.control.clock import HEARTBEATS_PER_TIMEOUT, ActiveClock
from ltps.control.probing import get_probe_count
from ltps.coordinator.member import Member
from ltps.coordinator.overflow_meter import OverflowMeter
from ltps.link.interfaces import Network, PeerId, Role
from ltps.logs.control_events import WorkerInactive

_SILENCE_TIMEOUT_COUNT = 1 + 3 / HEARTBEATS_PER_TIMEOUT
"""A pause just below the failure timeout is preceded and followed by a heartbeat interval."""
_ECHO_TIMEOUT_COUNT = 2
_OVERLOAD_TIMEOUT_COUNT = 3
_PROBE_DELAY_TICK_COUNT = 4
_PROBE_BUDGET = 1024
"""Per tick."""


class FailureDetector:
    def __init__(
        self, network: Network, clock: ActiveClock, members: Mapping[PeerId, Member]
    ) -> None:
        """`members` is a live view."""
        self._network = network
        self._clock = clock
        self._members = members
        self._overflow_meter = OverflowMeter(network, clock)
        self._newest_echo = self._probe_time = self._listing_time = clock.now
        roles: list[Role] = ["server", "worker", "launcher"]
        self._periods_s = {role: clock.get_heartbeat_period(role) for role in roles}

    def is_connected(self, member: Member) -> bool:
        """Return whether a server shows, sooner than a timeout would, that the network works."""
        return not (
            self._clock.has_elapsed(member.last_heard, _SILENCE_TIMEOUT_COUNT / 2)
            or self._clock.has_elapsed(member.last_echo, _ECHO_TIMEOUT_COUNT / 2)
        )

    def was_recently_overloaded(self) -> bool:
        """Return whether this coordinator fell behind its input within the last timeouts."""
        return not self._clock.has_elapsed(
            self._overflow_meter.overload_time, _OVERLOAD_TIMEOUT_COUNT
        )

    def measure_inactivity_ms(self, member: Member) -> float:
        """Return for how long the job may have waited for `member`."""
        unanswered_s = member.heartbeat.unanswered_ms / 1000 if member.heartbeat else 0
        time = min(member.progress_time, member.last_echo, member.last_heard - unanswered_s)
        return round(1000 * (self._clock.now - max(time, member.registration_time)), 3)

    def list_inactive_workers(self) -> list[WorkerInactive]:
        """Return, once per failure timeout, those that others may have waited for as long."""
        if not self._clock.has_elapsed(self._listing_time):
            return []
        self._listing_time = self._clock.now
        workers = [member for member in self._members.values() if member.peer.role == "worker"]
        if not any(member.is_script_waiting for member in workers):
            return []
        timeout_ms = 1000 * self._clock.failure_timeout_s
        return [
            WorkerInactive(member.peer.name, heartbeat.generation, heartbeat.steps[0], inactive_ms)
            for member in workers
            if member.is_responsive and (heartbeat := member.heartbeat) and heartbeat.steps
            if (inactive_ms := self.measure_inactivity_ms(member)) > timeout_ms
        ]

    def handle_heartbeat(self, source: PeerId, heartbeat: messages.Heartbeat, term: int) -> None:
        now = self._clock.now
        member = self._members.get(source)
        if member is None or (member.heartbeat and heartbeat.sequence <= member.heartbeat.sequence):
            return
        period_s = self._periods_s[member.peer.role]
        due_time = member.last_heard + period_s - self._clock.tick_interval_s
        if self._clock.has_elapsed(due_time, _SILENCE_TIMEOUT_COUNT / 2):
            member.responsive_since = now
        if heartbeat.is_script_waiting or member.peer.role != "worker":
            member.progress_time = now
        elif member.heartbeat is None or heartbeat.steps != member.heartbeat.steps:
            member.progress_time = now - period_s  # The step began after the previous heartbeat.
        member.previous_heartbeat = member.heartbeat
        member.heartbeat, member.last_heard = heartbeat, now
        member.chunk_size = heartbeat.chunk_size
        if heartbeat.load:
            member.load_reports.append(heartbeat.load)
        member.is_script_waiting = heartbeat.is_script_waiting
        if heartbeat.term == term:
            member.report_time = heartbeat.leader_time
            delay_s = now - heartbeat.leader_time - period_s
            member.round_trip_s = min(member.round_trip_s, max(delay_s, 0))
            member.last_echo = max(member.last_echo, heartbeat.leader_time)
            self._newest_echo = max(self._newest_echo, heartbeat.leader_time)

    def handle_probe(self, source: PeerId, probe: messages.SessionProbe) -> None:
        if member := self._members.get(source):
            member.last_heard = self._clock.now
            member.last_echo = max(member.last_echo, probe.leader_time)
            member.round_trip_s = self._clock.now - probe.leader_time

    def handle_blocked_processes(self, report: messages.ProcessesBlocked) -> None:
        """Count the launcher's report as a heartbeat of each process that it names."""
        for peer_id in report.peer_ids:
            if (member := self._members.get(peer_id)) and member.is_responsive:
                member.last_heard = member.last_echo = self._clock.now
                member.is_script_waiting = False
                if member.peer.role == "server":  # Its unanswered probes show no partition.
                    member.responsive_since = self._clock.now

    def update_responsiveness(self) -> dict[Member, str | None]:
        """Return the members that changed, with the reason for each that became unresponsive."""
        self._discount_overflow()
        clock, changes, overdue = self._clock, {}, {}
        probe_time = clock.now - _PROBE_DELAY_TICK_COUNT * clock.tick_interval_s
        for member in self._members.values():
            period_s = self._periods_s[member.peer.role]
            # A heartbeat echoes the reply to the previous one.
            delay_s = probe_time - period_s - min(member.last_heard, member.last_echo + period_s)
            if delay_s <= 0 and member.is_responsive:
                continue
            reason = self._describe_silence(member, period_s - clock.tick_interval_s)
            if member.is_responsive != (reason is None):
                member.is_responsive, member.responsive_since = reason is None, clock.now
                changes[member] = reason
            elif member.is_responsive:
                overdue[member] = delay_s
        if clock.now - self._probe_time > 0.9 * clock.tick_interval_s:
            self._probe_time = clock.now
            self._send_probes(overdue)
        return changes

    def _discount_overflow(self) -> None:
        """Heartbeats that this coordinator's socket holds or dropped show no failure."""
        if overflow_s := self._overflow_meter.measure_overflow_time():
            for member in self._members.values():
                if member.is_responsive:
                    member.last_heard = min(member.last_heard + overflow_s, self._clock.now)
                    member.last_echo = min(member.last_echo + overflow_s, self._clock.now)

    def _send_probes(self, overdue: dict[Member, float]) -> None:
        probe = messages.SessionProbe(self._clock.now)
        # The answers would add to an overload, during which silence is discounted anyway.
        budget = 0 if self._overflow_meter.is_overloaded else _PROBE_BUDGET
        for member, delay_s in overdue.items():
            # More probes would only lengthen the queue that delays a congested path.
            tick_count = 1 + 2 * (delay_s - 2 * member.round_trip_s) / self._clock.tick_interval_s
            if budget:
                self._network.check_route(member.peer.peer_id)
            for _ in range(get_probe_count(tick_count, budget, len(overdue))):
                self._network.send_unreliable(member.peer.peer_id, probe)

    def _describe_silence(self, member: Member, idle_s: float) -> str | None:
        timeout_s = self._clock.failure_timeout_s
        suffix = f"within cluster.failure_timeout_s={timeout_s:g}"
        if self._clock.now - member.last_heard - idle_s > _SILENCE_TIMEOUT_COUNT * timeout_s:
            return f"sent no heartbeat {suffix}"
        # If all echoes are old, this coordinator is backlogged or cannot send.
        if self._newest_echo - member.last_echo - 2 * idle_s > _ECHO_TIMEOUT_COUNT * timeout_s:
            return f"received nothing from the coordinator {suffix}"
        return None
