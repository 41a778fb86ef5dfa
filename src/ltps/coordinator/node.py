"""The Node of a coordinator process, which is either the leader or a standby."""

import math

from ltps import __version__
from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.isolation import IsolationMonitor
from ltps.coordinator.job import JobController
from ltps.coordinator.leadership import Leadership
from ltps.coordinator.metadata import MetadataStore
from ltps.coordinator.run_request import RunRequest
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId

_MIN_UPDATE_INTERVAL_S = 0.002
_UPDATE_INTERVAL_PER_MEMBER_S = 25e-6
"""An update takes time linear in the member count, so larger clusters batch more messages."""
_BACKLOG_UPDATE_TICK_COUNT = 5
"""With a backlog, more frequent updates would take the CPU time that reading needs."""
_MAX_EVICTION_REASON_LENGTH = 100
_MAX_METADATA_ERROR_LENGTH = 200
_UNCHECKED_RESUME = RunRequest(is_resume_forced=True)


class Coordinator:
    def __init__(
        self, context: NodeContext, metadata: MetadataStore, request: RunRequest = _UNCHECKED_RESUME
    ) -> None:
        self.outcome: Outcome | None = None
        """Set when this process should exit."""
        self.job: JobController | None = None
        """None on a standby."""
        addresses = context.coordinator_addresses
        index = context.requested_index or 0
        self.identity = Peer(
            context.network.peer_id,
            addresses[index % len(addresses)],
            "coordinator",
            index,
            context.site,
        )
        self._context = context
        self._request = request
        self._clock = ActiveClock(context.config.cluster)
        self._leadership = Leadership(context, metadata)
        self._isolation = IsolationMonitor(context, self._leadership)
        self._last_update = -math.inf
        self._has_input = False
        self._was_flushed = True
        context.network.set_identity(self.identity)
        context.events.set_node_name(self.identity.name)

    @property
    def metadata_error(self) -> str | None:
        return self._leadership.error

    def request_stop(self, exit_code: ExitCode, reason: str) -> None:
        """Save a checkpoint and end the job. A standby only exits."""
        outcome = Outcome(ExitCode(exit_code), reason)
        if self.job:
            self.job.request_stop(outcome, should_save=exit_code != ExitCode.DIVERGED)
            self._has_input = True
        else:
            self.outcome = outcome

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        job, error = self.job, self._leadership.error
        holds_lease = self._leadership.holds_lease(now)
        if error and not holds_lease and isinstance(message, messages.Heartbeat):
            notice = messages.MetadataUnavailable(error[:_MAX_METADATA_ERROR_LENGTH])
            self._context.network.send_unreliable(source, notice)
        if job is None:
            if isinstance(message, messages.Heartbeat):
                self._isolation.handle_heartbeat(source)
            return
        if holds_lease:
            self._clock.advance(now)
        membership = job.cluster.membership
        if isinstance(message, messages.SessionProbe):
            membership.detector.handle_probe(source, message)
        elif isinstance(message, messages.ProcessesBlocked):
            membership.detector.handle_blocked_processes(message)
        elif not isinstance(message, messages.Heartbeat):
            job.handle_message(source, message)
            self._has_input = True
        elif holds_lease:
            membership.handle_heartbeat(source, message, job.term)
            reason = membership.eviction_reasons.get(source)
            reply = messages.HeartbeatReply(
                sequence=message.sequence,
                term=job.term,
                leader_time=self._clock.now,
                eviction_reason=reason and reason[:_MAX_EVICTION_REASON_LENGTH],
                step=job.step,
                saved_step=job.saved_step,
                is_stopping=job.is_stopping,
                version=__version__,
                leader_index=self.identity.index,
                leader_site=self.identity.site,
                leader_monotonic=now,
                has_backlog=self._context.network.has_input_backlog(),
            )
            self._context.network.send_unreliable(source, reply)

    def poll(self, now: float) -> float:
        leadership, timer = self._leadership, math.inf
        if leadership.term is None:
            outcome = self.job and self.job.job_outcome
            # A provisional outcome needs a leader until the launchers have their result.
            if outcome and outcome.exit_code not in EXPORTING_EXIT_CODES:
                self.outcome = outcome
            self.job = None
        elif self.job is None or self.job.term != leadership.term:
            self._clock.advance(now)
            cluster = Cluster(self._context, leadership, self._clock, self._request)
            self.job = JobController(cluster, leadership)
        if self.job and leadership.holds_lease(now):
            timer = self._update_job(self.job, now)
            self._isolation.check_contact(self.job, now)
        return min(timer, leadership.poll(now))

    def _update_job(self, job: JobController, now: float) -> float:
        self._clock.advance(now)
        self._has_input |= self._leadership.is_flushed != self._was_flushed
        interval_s = self._clock.tick_interval_s
        if self._context.network.has_input_backlog():
            interval_s *= _BACKLOG_UPDATE_TICK_COUNT
        elif self._has_input:
            batch_s = len(job.cluster.membership.members) * _UPDATE_INTERVAL_PER_MEMBER_S
            interval_s = min(interval_s, _MIN_UPDATE_INTERVAL_S + batch_s)
        if now < self._last_update + interval_s:
            return self._last_update + interval_s
        job.update_job()
        self._last_update, self._has_input = now, False
        self._was_flushed = self._leadership.is_flushed
        if job.may_exit:
            self.outcome = job.job_outcome
        return now + self._clock.tick_interval_s
