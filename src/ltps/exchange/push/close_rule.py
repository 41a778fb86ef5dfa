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
        self._has_sparse_adam = any(
            group.optimizer == "sparse_adam" for group in context.layout.model.groups
        )
        """It is the only optimizer with momentum whose tables have private rows."""
        self._quorum_times: dict[str, float] = {}
        self._delay_causes: dict[tuple[str, DelayCause], set[str]] = {}
        self._evaluation_time = -math.inf
        self._next_time = math.inf
        """When a site that does not let the step close may do so without any further input."""

    def select_expected_senders(self, senders: Collection[Sender]) -> None:
        step = self.step
        self._senders = senders
        self._expected: dict[str, list[Sender]] = defaultdict(list)
        self._pending: dict[str, set[Sender]] = defaultdict(set)
        """The expected senders whose first message of this step has not ended."""
        self.is_flushing, self.has_changed = False, True
        if self.later_stages:
            self.later_stages.select_senders(set(senders))
        for sender in senders:
            if sender.first_step <= step < sender.stop_step:
                self._expected[sender.peer.site].append(sender)
                if message := sender.get_ended_message(step):
                    self._record_flush(message)
                else:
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

    def _measure_site(self, site: str) -> SiteStatus:
        if self.later_stages:
            status = self.later_stages.measure_site(site)
            if self._hop == "aggregator":
                limit = self._sync.loss_limit
                status.downstream_count = self.later_stages.count_downstream_chunks(site, limit)
            return status
        return measure_site(site, self._expected[site], self.step)

    def measure_sites(self) -> list[SiteStatus]:
        return [self._measure_site(site) for site in self._list_sites()]

    def evaluate_stage(self, inbox: Inbox, now: float) -> list[SiteStatus] | None:
        """Return the status of every site, if all of them let the open stage close."""
        self.has_changed, self._next_time, self._evaluation_time = False, math.inf, now
        sites, statuses = self._list_sites(), []
        for site in sites:
            # Measuring takes time, so it starts only when a quorum is possible.
            max_count = self._sync.loss_limit * len(self._expected.get(site, ()))
            if len(self._get_pending_senders(site)) <= max_count or now >= self._get_expiry_time():
                status = self._measure_site(site)
                close_time = self._evaluate_site(status, inbox, now)
                if close_time <= now:
                    statuses.append(status)
                else:
                    self._next_time = min(self._next_time, close_time)
        if len(statuses) < len(sites) or self._awaits_expiring_gradients(statuses):
            return None
        return statuses

    def _awaits_expiring_gradients(self, statuses: list[SiteStatus]) -> bool:
        """Return whether a sender may still deliver a gradient that no later step can accept.

        Only its delivery or the sender's eviction ends this wait.
        """
        if self.later_stages:
            return False
        oldest_step, names = self.step - self._sync.staleness_bound, defaultdict(list)
        for sender in self._senders:
            if sender.peer.peer_id in self._context.exited_workers:
                continue
            if sender.find_oldest_undelivered_step(self.step, self._hop) <= oldest_step:
                names[sender.peer.site].append(sender.peer.name)
        counts = {status.counts.site: status.counts for status in statuses}
        for site, site_names in names.items():
            fraction = counts[site].missing_fraction if site in counts else 0
            self._emit_delay(site, Stage.FIRST, fraction, "computing_workers", site_names)
        return bool(names)

    def _evaluate_site(self, status: SiteStatus, inbox: Inbox, now: float) -> float:
        """Return the time from which a site lets the stage close, unless its status changes.

        1. A late worker is waited for until the timer expires, or until shortly after a quorum
           if the lateness budget covers it.
        2. A flush waits for every sender. So does every step at a staleness bound of 0, and of a
           model that needs complete steps.
        3. The site's missing fraction must be within the loss limit.
        4. A lost chunk is waited for until the timer expires, unless it has only private rows
           without momentum. In a complete step without a deadline, the timer does not end the wait.
        5. A late worker that has spent its own budget is waited for.
        """
        expiry_time = self._get_expiry_time()
        if status.absent_count and status.is_awaited and now < expiry_time:
            close_time = min(self._get_quorum_close_time(status, now), expiry_time)
            if now < close_time:
                return close_time
        if self._lacks_required_senders(status):
            self._log_delay(status, "absent_senders", now >= expiry_time)
            return math.inf
        if cause := self._enforce_loss_limit(status, inbox):
            self._log_delay(status, cause, now >= expiry_time or cause != "absent_senders")
            return math.inf
        incomplete = [item for item in status.messages if item.missing_count]
        if incomplete and self._is_complete_stage(status.stage):
            for message in incomplete:
                inbox.request_chunks(message, message.missing_count)
            if not self._sync.step_deadline_ms:
                self._log_delay(status, "loss", now >= expiry_time)
                return math.inf
        if incomplete and (status.stage != Stage.PRIVATE or self._is_complete_stage(status.stage)):
            end_time = max(item.end_time or now for item in incomplete)
            close_time = max(expiry_time, end_time + GRACE_FRACTION * self.timer.timeout_s)
            if now < close_time:
                return close_time
        exited_names = self._context.exited_workers.values()
        names = [name for name in status.late_names if name not in exited_names]
        names = self._budgets[status.counts.site].list_indebted_senders(names)
        if names and status.is_awaited and status.stage != Stage.PRIVATE:
            self._log_delay(status, "computing_workers", True, names)
            return math.inf
        return now

    def _is_complete_stage(self, stage: Stage) -> bool:
        return self._needs_complete_steps and (stage != Stage.PRIVATE or self._has_sparse_adam)

    def _lacks_required_senders(self, status: SiteStatus) -> bool:
        is_flushing = self.later_stages.is_flushing if self.later_stages else self.is_flushing
        if is_flushing or not self._sync.staleness_bound:
            return bool(status.absent_senders)
        pending_senders = self._get_pending_senders(status.counts.site)
        return bool(pending_senders) and self._is_complete_stage(status.stage)

    def _get_quorum_close_time(self, status: SiteStatus, now: float) -> float:
        site, limit = status.counts.site, self._sync.loss_limit
        budget, late_fraction = self._budgets[site], status.absent_count / status.worker_count
        if (
            status.stage == Stage.PRIVATE  # It delays no step, so it spends no budget.
            or self._needs_complete_steps
            or status.counts.missing > limit * status.counts.own
            or status.absent_count > limit * status.worker_count
            or not budget.covers(late_fraction, status.late_names)
        ):
            return math.inf
        if not status.absent_senders:  # The relays of the late workers have had their grace.
            return now
        grace_s = budget.compute_grace(late_fraction, self.timer.step_s)
        return self._quorum_times.setdefault(site, now) + grace_s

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
        if is_overdue:
            counts, fraction = status.counts, status.counts.missing_fraction
            self._emit_delay(
                counts.site, status.stage, fraction, cause, names or counts.absent_senders
            )

    def _emit_delay(
        self, site: str, stage: Stage, missing_fraction: float, cause: DelayCause, names: list[str]
    ) -> None:
        """Log each cause once per site and step, and each worker that the step may not omit."""
        logged_names = self._delay_causes.get((site, cause))
        if logged_names is None or (cause == "computing_workers" and set(names) - logged_names):
            self._delay_causes[site, cause] = {*names, *(logged_names or ())}
            self._context.events.emit(
                StepDelayed(
                    self._hop,
                    self._context.generation,
                    self._shard,
                    self.step - (stage != Stage.FIRST),
                    site,
                    round(missing_fraction, 4),
                    cause,
                    names,
                )
            )

    def take_delay_cause(self) -> DelayCause | None:
        causes, self._delay_causes = self._delay_causes, {}
        return min((cause for _, cause in causes), default=None)

    def end_stage(self, stage: Stage) -> None:
        self.step += stage == Stage.FIRST
        self._quorum_times, self.has_changed = {}, True

    def record_close(self, statuses: list[SiteStatus], now: float) -> float | None:
        """Follow a step's last critical stage. Return the milliseconds since the previous one."""
        is_undisturbed = now < self.timer.expiry_time or not any(s.absent_count for s in statuses)
        for status in statuses:
            site = status.counts.site
            first = self.later_stages.first_statuses[site] if self.later_stages else status
            # The stages have different parameters, so the larger fraction holds for each.
            last = status if status.is_awaited else first
            late_fraction = max(last.absent_count, first.absent_count) / max(status.worker_count, 1)
            names = sorted({*last.late_names, *first.late_names})
            self._budgets[site].record_step(late_fraction, names)
            if now < self.timer.expiry_time:
                status.counts.omitted_worker_fraction = round(late_fraction, 5)
                status.counts.omitted_senders = names
        return self.timer.record_close(now, is_undisturbed)
