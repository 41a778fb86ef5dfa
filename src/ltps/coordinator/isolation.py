"""Makes a leader that reaches the metadata store, but not the job, release its lease."""

from ltps.coordinator.job import JobController
from ltps.coordinator.leadership import Leadership
from ltps.link.interfaces import NodeContext, PeerId
from ltps.logs.table_events import ModelNotice

_ISOLATION_TIMEOUT_COUNT = 2


class IsolationMonitor:
    """A coordinator releases the lease once per loss of contact.

    If no coordinator has contact, one of them therefore keeps it until the stall timeout.
    """

    def __init__(self, context: NodeContext, leadership: Leadership) -> None:
        self._context = context
        self._leadership = leadership
        self._timeout_s = context.config.cluster.failure_timeout_s
        self._contact: tuple[int, float] | None = None
        """The term, and the time on its clock at which the leader last had contact."""
        self._release_time: float | None = None
        self._reachable_ids: set[PeerId] = set()
        """The processes that still reached this coordinator at `_release_time`."""

    def check_contact(self, job: JobController, now: float) -> None:
        """Call it while this coordinator holds the lease."""
        context, cluster = self._context, job.cluster
        standby_count = len(context.coordinator_addresses) - 1
        if not standby_count or job.is_stopping:
            return
        membership, clock = cluster.membership, cluster.clock
        members = membership.members.values()
        if membership.has_job_started or cluster.run.is_accepted:
            has_contact = membership.has_majority_contact
            timeout_s = _ISOLATION_TIMEOUT_COUNT * self._timeout_s
        else:  # The other hosts may not have started yet.
            has_contact = any(
                m.is_responsive and m.slot.host_id != context.host_id for m in members
            )
            timeout_s = context.config.cluster.stall_timeout_s / 2
        if has_contact or self._contact is None or self._contact[0] != job.term:
            self._contact = job.term, clock.now
        if membership.has_majority_contact:
            self._release_time = None
        if self._release_time is None and clock.now - self._contact[1] > timeout_s:
            self._release_time = now
            self._reachable_ids = {m.peer.peer_id for m in members if m.is_responsive}
            message = f"the leader has reached no majority of the stores for {timeout_s:g} s"
            context.events.emit(ModelNotice(f"{message}, and lets a standby take over"))
            # Each standby may be cut off as well, and needs this long to find out.
            turn_s = (_ISOLATION_TIMEOUT_COUNT + 1) * self._timeout_s
            self._leadership.release_lease(until=now + standby_count * turn_s)

    def handle_heartbeat(self, source: PeerId) -> None:
        """Compete for the lease early if processes that were missing look for a leader."""
        if self._release_time is not None and source not in self._reachable_ids:
            self._leadership.limit_abstention(self._release_time + self._timeout_s)
