"""Ends a job: workers and launchers first, and servers once nobody reads from them."""

import contextlib

from ltps.control import messages
from ltps.control.session import EXPORTING_EXIT_CODES
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError
from ltps.coordinator.member import Member
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.link.interfaces import PeerId

_COMMIT_TIMEOUT_COUNT = 5
"""How many failure timeouts the servers stay for a change of the run's record."""


class Shutdown:
    def __init__(self, cluster: Cluster) -> None:
        self.acknowledged: set[PeerId] = set()
        self._is_exported = False
        self._cluster = cluster
        self._sent: dict[Member, bool] = {}
        """`may_exit` of the last message to each member."""
        self._uncommitted_time: float | None = None

    def handle_acknowledgment(self, member: Member, message: messages.EndAcknowledged) -> None:
        self.acknowledged.add(member.peer.peer_id)
        self._is_exported |= message.has_exported

    def announce_outcome(self, outcome: Outcome) -> bool:
        """Announce `outcome`, and return whether the coordinator may exit."""
        membership, catalog = self._cluster.membership, self._cluster.catalog
        is_run_recorded = self._replicate_run(outcome)
        saved_step = catalog.saved.checkpoint_id.step if catalog.saved else None
        membership.refuse_waiting(outcome)
        awaited_collectors = self._find_awaited_collectors(outcome)
        remaining = [
            member
            for member in membership.members.values()
            if member.peer.peer_id not in self.acknowledged
            and (member.is_responsive or member in awaited_collectors)
        ]
        # After a failover, the collector and the workers may still be looking for this leader.
        may_servers_exit = (
            is_run_recorded
            and not membership.is_incomplete()
            and all(member.peer.role == "server" for member in remaining)
        )
        if catalog.is_committed:
            servers = membership.get_members("server")
            catalog.update_stores([member for member in servers if not self._sent.get(member)])
        for member in membership.members.values():
            may_exit = member.peer.role != "server" or (
                may_servers_exit and not self._cluster.catalog.has_pending_update(member)
            )
            if member not in self._sent or may_exit > self._sent[member]:
                self._sent[member] = may_exit
                membership.send_message(member, messages.EndJob(outcome, saved_step, may_exit))
        return may_servers_exit and not remaining

    def _replicate_run(self, outcome: Outcome) -> bool:
        """Return whether the run's record is committed, or cannot be."""
        membership, catalog = self._cluster.membership, self._cluster.catalog
        has_run = catalog.has_committed or membership.has_job_started
        if not (has_run or outcome.exit_code == ExitCode.FINISHED) or self._has_released_server():
            return True
        servers, clock = membership.get_members("server"), self._cluster.clock
        with contextlib.suppress(JobError):
            catalog.merge_reports(servers)
            self._cluster.run.record_ending(outcome, self._is_exported)
            if catalog.has_base and catalog.has_majority(servers):
                catalog.update_voters(servers, [])
                catalog.replicate_state(servers)
                if not catalog.is_run_committed:
                    self._uncommitted_time = self._uncommitted_time or clock.now
                    return clock.has_elapsed(self._uncommitted_time, _COMMIT_TIMEOUT_COUNT)
        self._uncommitted_time = None
        return True

    def _has_released_server(self) -> bool:
        return any(self._sent[member] for member in self._sent if member.peer.role == "server")

    def _find_awaited_collectors(self, outcome: Outcome) -> list[Member]:
        """Until one collector has the model, silent ones get `cluster.stall_timeout_s`."""
        cluster = self._cluster
        members = cluster.membership.members.values()
        collectors = [member for member in members if member.registration.is_collector]
        is_collected = any(member.peer.peer_id in self.acknowledged for member in collectors)
        if is_collected or outcome.exit_code not in EXPORTING_EXIT_CODES:
            return []
        min_time = cluster.clock.now - cluster.config.cluster.stall_timeout_s
        return [member for member in collectors if member.last_echo > min_time]
