"""When a hop may close its open step. `CloseRule._evaluate_site` is the rule."""

import math
from collections import defaultdict
from collections.abc import Iterable

from ltps.exchange.context import DataContext
from ltps.exchange.push.inbox import Inbox, IncomingMessage, Sender
from ltps.exchange.push.lateness import LatenessBudget
from ltps.exchange.push.loss_limit import (
    SiteStatus,
    enforce_loss_limit,
    has_enough_relayed_workers,
    measure_site,
)
from ltps.exchange.push.step_timer import StepTimer
from ltps.logs.exchange_events import DelayCause, Hop, StepDelayed

EVALUATION_INTERVAL_PER_SENDER_S = 4e-5
"""Bounds the share of time spent on evaluating a delayed step, which is linear in senders."""
RELAY_GRACE_FRACTION = 0.05
"""Of the step timeout: how long a relay waits at least, once most of its workers have pushed."""


class CloseRule:
    def __init__(self, context: DataContext, shard: int, hop: Hop, first_step: int) -> None:
        self._context = context
        self._sync = sync = context.config.sync
        self._shard = shard
        self._hop: Hop = hop
        self.step = first_step
        self.timer = StepTimer(context.config, hop != "relay" and first_step > context.first_step)
        self.has_changed = True
        """Set this when anything changes that the rule depends on."""
        self._budgets: dict[str, LatenessBudget] = defaultdict(lambda: LatenessBudget(sync))
        self._quorum_times: dict[str, float] = {}
        self._delay_causes: dict[tuple[str, DelayCause], None] = {}
        self._evaluation_time = -math.inf
        self._next_time = math.inf
        """When a site that does not let the step close may do so without any further input."""

    def select_expected_senders(self, senders: Iterable[Sender]) -> None:
        step = self.step
        active = [sender for sender in senders if sender.first_step <= step < sender.stop_step]
        established_sites = {sender.peer.site for sender in active if sender.is_established}
        self._expected: dict[str, list[Sender]] = defaultdict(list)
        self._pending: dict[str, set[Sender]] = defaultdict(set)
        """The expected senders that have delivered the previous step, but not this one."""
        self.is_flushing, self.has_changed = False, True
        for sender in active:
            if sender.is_established or sender.peer.site not in established_sites:
                self._expected[sender.peer.site].append(sender)
                if message := sender.get_ended_message(step):
                    self._record_flush(message)
                elif not sender.is_behind(step):
                    self._pending[sender.peer.site].add(sender)

    def record_message(self, message: IncomingMessage, now: float) -> None:
        """Call this for an ended message of the open step."""
        site = message.sender.peer.site
        self._pending[site].discard(message.sender)
        self._record_flush(message)
        sender_count = len(self._expected.get(site, ()))
        if self._hop == "relay" and 2 * len(self._pending[site]) + 2 >= sender_count:
            self.timer.postpone_expiry(now, RELAY_GRACE_FRACTION)

    def _record_flush(self, message: IncomingMessage) -> None:
        """Wait for every sender in a worker's last step, and in its first after a pause."""
        marker = message.marker
        needs_all = marker.is_flush or marker.awaits_all_workers
        if needs_all and marker.worker_count and message.sender.peer.role != "server":
            self.is_flushing = True

    def record_computation(self, sender: Sender, step: int, now: float) -> None:
        """Count `sender` as computing the gradient of `step`, until it has been silent too long."""
        oldest_step = self.step - self._sync.staleness_bound
        times = {key: time for key, time in sender.computing_times.items() if key >= oldest_step}
        sender.silence_time = now + self.timer.silence_timeout_s
        sender.computing_times = times | {step: sender.silence_time}

    def get_timer(self) -> float:
        if self.has_changed:
            interval_s = EVALUATION_INTERVAL_PER_SENDER_S * sum(map(len, self._expected.values()))
            return self._evaluation_time + (interval_s if self._delay_causes else 0)
        expiry_time = self.timer.expiry_time
        return min(
            self._next_time, expiry_time if self._evaluation_time < expiry_time else math.inf
        )

    def measure_sites(self, now: float) -> list[SiteStatus]:
        return [measure_site(*item, self.step, now) for item in self._expected.items()]

    def evaluate_step(self, inbox: Inbox, now: float) -> list[SiteStatus] | None:
        """Return the status of every site, if all of them let the step close."""
        self.has_changed, self._next_time, self._evaluation_time = False, math.inf, now
        statuses = []
        for site, senders in self._expected.items():
            # Measuring takes time, so it starts only when a quorum is possible.
            is_near = len(self._pending[site]) <= self._sync.loss_limit * len(senders)
            if is_near or now >= self.timer.expiry_time:
                status = measure_site(site, senders, self.step, now)
                close_time = self._evaluate_site(status, inbox, now)
                if close_time <= now:
                    statuses.append(status)
                else:
                    self._next_time = min(self._next_time, close_time)
        return statuses if len(statuses) == len(self._expected) else None

    def _evaluate_site(self, status: SiteStatus, inbox: Inbox, now: float) -> float:
        """Return the time from which a site lets the step close, unless its status changes.

        1. A late worker is waited for until the step timer expires, or until shortly after a quorum
           if the lateness budget covers it. A silent one is not.
        2. A flush waits for every sender, as does every step at a staleness bound of 0.
        3. The site's missing fraction must be within the loss limit.
        4. A gradient that is still being computed is waited for in the last step that it may join.
        """
        is_expired = now >= self.timer.expiry_time
        if status.late_count and not is_expired:
            close_time = min(self._get_quorum_close_time(status, now), self.timer.expiry_time)
            if now < close_time:
                return close_time
        if status.absent_senders and (self.is_flushing or not self._sync.staleness_bound):
            self._log_delay(status, "absent_senders", self.step, is_expired)
            return math.inf
        if not self.enforce_loss_limit(status, inbox, self.step, is_expired):
            return math.inf
        if times := self._find_computing_senders(status.absent_senders, now):
            self._log_delay(status, "computing_workers", self.step, True, list(times))
            return min(times.values())
        return now

    def _get_quorum_close_time(self, status: SiteStatus, now: float) -> float:
        site, limit = status.counts.site, self._sync.loss_limit
        budget, late_fraction = self._budgets[site], status.late_count / status.worker_count
        if status.counts.missing > limit * status.counts.expected or (
            status.absent_count > limit * status.worker_count
        ):
            return math.inf
        if not status.absent_senders:  # The relays of the late workers have had their grace.
            return now if budget.covers(late_fraction) else math.inf
        grace_s = budget.compute_grace(late_fraction, self.timer.step_s)
        return self._quorum_times.setdefault(site, now) + grace_s

    def _find_computing_senders(self, senders: list[Sender], now: float) -> dict[str, float]:
        """Return by name when each turns silent. A forwarder's next message holds the gradient."""
        step = self.step - self._sync.staleness_bound
        return {
            sender.peer.name: sender.computing_times[step]
            for sender in senders
            if sender.computing_times.get(step, -math.inf) > now
            and sender.last_ended_step < (step if sender.peer.role == "worker" else self.step)
        }

    def enforce_loss_limit(
        self, status: SiteStatus, inbox: Inbox, step: int, is_expired: bool
    ) -> bool:
        """Return whether a stage of `step` is within the limit, and log the delay if it is not."""
        cause: DelayCause | None
        if self._hop == "relay":
            cause = None if has_enough_relayed_workers(status, self._sync) else "absent_senders"
        else:
            cause = enforce_loss_limit(status, self._sync, self._context.assignment, inbox)
        if cause:
            self._log_delay(status, cause, step, is_expired or cause != "absent_senders")
        return cause is None

    def _log_delay(
        self,
        status: SiteStatus,
        cause: DelayCause,
        step: int,
        is_overdue: bool,
        names: list[str] | None = None,
    ) -> None:
        context, counts = self._context, status.counts
        if is_overdue and (counts.site, cause) not in self._delay_causes:
            self._delay_causes[counts.site, cause] = None
            fraction, names = (
                round(counts.missing / counts.expected, 4),
                names or counts.absent_senders,
            )
            context.events.emit(
                StepDelayed(
                    self._hop,
                    context.generation,
                    self._shard,
                    step,
                    counts.site,
                    fraction,
                    cause,
                    names,
                )
            )

    def take_delay_cause(self) -> DelayCause | None:
        causes, self._delay_causes = self._delay_causes, {}
        return min((cause for _, cause in causes), default=None)

    def record_close(self, statuses: list[SiteStatus], now: float) -> float | None:
        """Open the next step. Return the milliseconds since the previous close, if there is one."""
        is_undisturbed = now < self.timer.expiry_time or not any(s.absent_count for s in statuses)
        for status in statuses:
            late_fraction = status.late_count / max(status.worker_count, 1)
            self._budgets[status.counts.site].record_step(late_fraction)
            if now < self.timer.expiry_time:
                status.counts.omitted_worker_fraction = round(late_fraction, 5)
            for sender in status.absent_senders:
                # A worker learns from this close that it is late, so it cannot have reported.
                if sender.peer.role == "worker" and not sender.is_behind(self.step):
                    self.record_computation(sender, self.step, now)
        self.step, self._quorum_times = self.step + 1, {}
        return self.timer.record_close(now, is_undisturbed)
