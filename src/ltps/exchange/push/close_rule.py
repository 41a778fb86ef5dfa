"""When a hop may close a stage of a step. `CloseRule._evaluate_site` is the rule."""

import math
from collections import defaultdict
from collections.abc import Collection

from ltps.exchange.context import DataContext
from ltps.exchange.push.inbox import Inbox, IncomingMessage, Sender
from ltps.exchange.push.lateness import LatenessBudget
from ltps.exchange.push.later_stages import LaterStages
from ltps.exchange.push.loss_limit import (
    SiteStatus,
    enforce_loss_limit,
    has_enough_relayed_workers,
    measure_site,
)
from ltps.exchange.push.step_timer import StepTimer
from ltps.exchange.wire.chunks import Stage
from ltps.logs.exchange_events import DelayCause, Hop, StepDelayed

EVALUATION_INTERVAL_PER_SENDER_S = 4e-5
"""Bounds the share of time spent on evaluating a delayed step, which is linear in senders."""
GRACE_FRACTION = 0.05
"""Of the step timeout: the shortest wait for a retransmission, or for a relay's last workers."""
PRIVATE_TIMEOUT_FRACTION = 0.5
"""Of the step timeout. The rest of the computation is left for the prefetch that follows."""


class CloseRule:
    def __init__(self, context: DataContext, shard: int, hop: Hop, first_step: int) -> None:
        self._context = context
        self._sync = sync = context.config.sync
        self._shard = shard
        self._hop: Hop = hop
        self.step = first_step
        """The step whose first stage is open."""
        self.later_stages: LaterStages | None = None
        """The unclosed stages of the previous step, which close first."""
        self.timer = StepTimer(context.config, hop != "relay" and first_step > context.first_step)
        self.has_changed = True
        """Set this when anything changes that the rule depends on."""
        self._budgets: dict[str, LatenessBudget] = defaultdict(lambda: LatenessBudget(sync))
        self._needs_complete_steps = False
        self._quorum_times: dict[str, float] = {}
        self._delay_causes: dict[tuple[str, DelayCause], None] = {}
        self._evaluation_time = -math.inf
        self._next_time = math.inf
        """When a site that does not let the step close may do so without any further input."""

    def select_expected_senders(self, senders: Collection[Sender]) -> None:
        step = self.step
        active = [sender for sender in senders if sender.first_step <= step < sender.stop_step]
        established_sites = {sender.peer.site for sender in active if sender.is_established}
        self._expected: dict[str, list[Sender]] = defaultdict(list)
        self._pending: dict[str, set[Sender]] = defaultdict(set)
        """The expected senders that have delivered the previous step, but not this one."""
        self.is_flushing, self.has_changed = False, True
        if self.later_stages:
            self.later_stages.select_senders(set(senders))
        for sender in active:
            if sender.is_established or sender.peer.site not in established_sites:
                self._expected[sender.peer.site].append(sender)
                if message := sender.get_ended_message(step):
                    self._record_flush(message)
                elif not sender.is_behind(step):
                    self._pending[sender.peer.site].add(sender)

    def record_message(self, message: IncomingMessage, now: float) -> None:
        """Call this for an ended message of the open stage."""
        site, self.has_changed = message.sender.peer.site, True
        pending = self._get_pending_senders(site)
        pending.discard(message.sender)
        self._record_flush(message)
        if self._hop == "relay" and 2 * len(pending) + 2 >= len(self._expected.get(site, ())):
            self.timer.postpone_expiry(now, GRACE_FRACTION)

    def _get_pending_senders(self, site: str) -> set[Sender]:
        return (self.later_stages.pending if self.later_stages else self._pending).get(site, set())

    def _record_flush(self, message: IncomingMessage) -> None:
        """Wait for every sender in a worker's last step, and in its first after a pause."""
        marker = message.marker
        self._needs_complete_steps |= marker.needs_complete_steps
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
        expiry_time = self._get_expiry_time()
        return min(
            self._next_time, expiry_time if self._evaluation_time < expiry_time else math.inf
        )

    def _get_expiry_time(self) -> float:
        if self.later_stages and self.later_stages.stage == Stage.PRIVATE:
            return self.later_stages.close_time + PRIVATE_TIMEOUT_FRACTION * self.timer.timeout_s
        return self.timer.expiry_time

    def _list_sites(self) -> list[str]:
        return list(self.later_stages.pending if self.later_stages else self._expected)

    def _measure_site(self, site: str, now: float) -> SiteStatus:
        if self.later_stages:
            return self.later_stages.measure_site(site, now)
        return measure_site(site, self._expected[site], self.step, now)

    def measure_sites(self, now: float) -> list[SiteStatus]:
        return [self._measure_site(site, now) for site in self._list_sites()]

    def evaluate_stage(self, inbox: Inbox, now: float) -> list[SiteStatus] | None:
        """Return the status of every site, if all of them let the open stage close."""
        self.has_changed, self._next_time, self._evaluation_time = False, math.inf, now
        sites, statuses = self._list_sites(), []
        for site in sites:
            # Measuring takes time, so it starts only when a quorum is possible.
            max_count = self._sync.loss_limit * len(self._expected.get(site, ()))
            if len(self._get_pending_senders(site)) <= max_count or now >= self._get_expiry_time():
                status = self._measure_site(site, now)
                close_time = self._evaluate_site(status, inbox, now)
                if close_time <= now:
                    statuses.append(status)
                else:
                    self._next_time = min(self._next_time, close_time)
        return statuses if len(statuses) == len(sites) else None

    def _evaluate_site(self, status: SiteStatus, inbox: Inbox, now: float) -> float:
        """Return the time from which a site lets the stage close, unless its status changes.

        1. A late worker is waited for until the timer expires, or until shortly after a quorum
           if the lateness budget covers it. A silent one is not.
        2. A flush waits for every sender, as does every step at a staleness bound of 0.
        3. The site's missing fraction must be within the loss limit.
        4. A lost chunk is waited for until the timer expires, unless it has only private rows.
           No estimate stands in for it, so it would make momentum oscillate.
        5. A gradient that is still being computed is waited for in the last step that it may join.
        6. Without a deadline, a late worker that has spent its own budget is waited for.
        7. A model that needs complete steps has no quorum, and its lost private rows are waited
           for too. Without a deadline, the timer ends neither wait.
        """
        expiry_time = self._get_expiry_time()
        if status.late_count and status.is_awaited and now < expiry_time:
            close_time = min(self._get_quorum_close_time(status, now), expiry_time)
            if now < close_time:
                return close_time
        is_flushing = self.later_stages.is_flushing if self.later_stages else self.is_flushing
        if status.absent_senders and (is_flushing or not self._sync.staleness_bound):
            self._log_delay(status, "absent_senders", now >= expiry_time)
            return math.inf
        if cause := self._enforce_loss_limit(status, inbox):
            self._log_delay(status, cause, now >= expiry_time or cause != "absent_senders")
            return math.inf
        incomplete = [item for item in status.messages if item.missing_count]
        if self._needs_complete_steps:
            for message in incomplete:
                inbox.request_chunks(message, message.missing_count)
            is_pending = bool(self._get_pending_senders(status.counts.site))
            if (is_pending or incomplete) and not self._sync.step_deadline_ms:
                cause = "absent_senders" if is_pending else "loss"
                self._log_delay(status, cause, now >= expiry_time)
                return math.inf
        if incomplete and (status.stage != Stage.PRIVATE or self._needs_complete_steps):
            end_time = max(item.end_time or now for item in incomplete)
            close_time = max(expiry_time, end_time + GRACE_FRACTION * self.timer.timeout_s)
            if now < close_time:
                return close_time
        if status.stage == Stage.FIRST and (
            times := self._find_computing_senders(status.absent_senders, now)
        ):
            self._log_delay(status, "computing_workers", True, list(times))
            return min(times.values())
        names = self._budgets[status.counts.site].list_indebted_senders(status.late_names)
        is_awaited = status.is_awaited and status.stage != Stage.PRIVATE
        if names and is_awaited and not self._sync.step_deadline_ms:
            self._log_delay(status, "computing_workers", True, names)
            silence_times = (sender.silence_time for sender in status.absent_senders)
            return min((time for time in silence_times if time > now), default=math.inf)
        return now

    def _get_quorum_close_time(self, status: SiteStatus, now: float) -> float:
        site, limit = status.counts.site, self._sync.loss_limit
        budget, late_fraction = self._budgets[site], status.late_count / status.worker_count
        if (
            status.stage == Stage.PRIVATE  # It delays no step, so it spends no budget.
            or self._needs_complete_steps
            or status.counts.missing > limit * status.counts.expected
            or status.absent_count > limit * status.worker_count
            or not budget.covers(late_fraction, status.late_names)
        ):
            return math.inf
        if not status.absent_senders:  # The relays of the late workers have had their grace.
            return now
        grace_s = budget.compute_grace(late_fraction, self.timer.step_s)
        return self._quorum_times.setdefault(site, now) + grace_s

    def _find_computing_senders(self, senders: list[Sender], now: float) -> dict[str, float]:
        """Return by name when each turns silent. A forwarder's next message holds the gradient."""
        step = self.step - self._sync.staleness_bound
        return {
            sender.peer.name: sender.computing_times[step]
            for sender in senders
            if sender.computing_times.get(step, -math.inf) > now
            and sender.next_step <= (step if sender.peer.role == "worker" else self.step)
        }

    def _enforce_loss_limit(self, status: SiteStatus, inbox: Inbox) -> DelayCause | None:
        if self._hop == "relay":
            return None if has_enough_relayed_workers(status, self._sync) else "absent_senders"
        return enforce_loss_limit(status, self._sync, self._context.assignment, inbox)

    def _log_delay(
        self,
        status: SiteStatus,
        cause: DelayCause,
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
                    self.step - (status.stage != Stage.FIRST),
                    counts.site,
                    fraction,
                    cause,
                    names,
                )
            )

    def take_delay_cause(self) -> DelayCause | None:
        causes, self._delay_causes = self._delay_causes, {}
        return min((cause for _, cause in causes), default=None)

    def end_stage(self, statuses: list[SiteStatus], stage: Stage, now: float) -> None:
        """A worker learns from this close that it is late, so it cannot have reported yet."""
        step = self.step - (stage != Stage.FIRST)
        for status in statuses if stage != Stage.PRIVATE else ():
            for sender in status.absent_senders:
                if sender.peer.role == "worker" and not sender.is_behind(step):
                    self.record_computation(sender, step, now)
        self.step, self._quorum_times, self.has_changed = step + 1, {}, True

    def record_close(self, statuses: list[SiteStatus], now: float) -> float | None:
        """Follow a step's last critical stage. Return the milliseconds since the previous one."""
        is_undisturbed = now < self.timer.expiry_time or not any(s.absent_count for s in statuses)
        for status in statuses:
            site = status.counts.site
            first = self.later_stages.first_statuses[site] if self.later_stages else status
            # The stages have different parameters, so the larger fraction holds for each.
            last = status if status.is_awaited else first  # A silent worker may have returned.
            late_fraction = max(last.late_count, first.late_count) / max(status.worker_count, 1)
            names = sorted({*last.late_names, *first.late_names})
            self._budgets[site].record_step(late_fraction, names)
            if now < self.timer.expiry_time:
                status.counts.omitted_worker_fraction = round(late_fraction, 5)
                status.counts.omitted_senders = names
        return self.timer.record_close(now, is_undisturbed)
