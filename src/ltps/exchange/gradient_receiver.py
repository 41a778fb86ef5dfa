"""The receiving side of a gradient hop: decides when the open step closes.

Invariants:
- A message joins exactly one step, never one before its own, and is sealed when it does.
- A step closes only with every source site's missing fraction within the loss limit. A relay
  is the exception: it names its absent workers, and its next hops apply the limit.
- The last step that a gradient may join does not close while its worker is still computing it.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Callable

from ltps.exchange.closed_step import (
    ClosedStep,
    add_arrival_times,
    combine_markers,
    summarize_messages,
)
from ltps.exchange.context import DataContext
from ltps.exchange.discards import log_discarded_chunks
from ltps.exchange.inbox import Inbox, IncomingMessage, SealedMessage, Sender
from ltps.exchange.link_monitor import LinkMonitor
from ltps.exchange.loss_limit import (
    SiteStatus,
    enforce_loss_limit,
    has_enough_relayed_workers,
    measure_site,
)
from ltps.exchange.messages import EndMarker
from ltps.exchange.private_stage import TIMEOUT_FRACTION, PrivateStage
from ltps.exchange.step_sum import StepSum
from ltps.exchange.step_timer import StepTimer
from ltps.link.interfaces import ChunkBatch, PeerId
from ltps.logs.exchange_events import (
    DelayCause,
    DiscardReason,
    Hop,
    LinkDegraded,
    LinkRecovered,
    StepClosed,
    StepDelayed,
)
from ltps.tensors.layout import Values

EVALUATION_INTERVAL_PER_SENDER_S = 4e-5
"""Bounds the share of time spent on evaluating a delayed step, which is linear in senders."""
RELAY_GRACE_FRACTION = 0.05
"""Of the step timeout: how long a relay waits at least, once most of its workers have pushed."""


class GradientReceiver:
    def __init__(self, context: DataContext, shard: int, hop: Hop, first_step: int) -> None:
        self._context = context
        self._shard = shard
        self._hop: Hop = hop
        self.open_step = first_step
        self.forward_late_message: Callable[[SealedMessage], None] | None = None
        """If set, it takes the chunks of late messages instead of the open step's sum."""
        self.senders: dict[PeerId, Sender] = {}
        self._inbox = Inbox(context, shard)
        self._private_inbox = Inbox(context, shard, is_private=True)
        self._private_stage: PrivateStage | None = None
        self._previous_private_sum: StepSum | None = None
        self._ended_private_messages: list[IncomingMessage] = []
        self._timer = StepTimer(context.config, hop != "relay" and first_step > context.first_step)
        self._link_monitors: dict[str, LinkMonitor] = defaultdict(
            lambda: LinkMonitor(context.config.sync.loss_limit)
        )
        self._delay_causes: dict[tuple[str, DelayCause], None] = {}
        self._empty_step_limit = 0
        self._evaluation_time = -math.inf
        self._silence_time = math.inf
        """When a sender that the open step waits for stops counting as computing."""
        self._start_step(None)

    def _start_step(self, previous: StepSum | None) -> None:
        self._sum = StepSum(self._context, self.open_step, self._hop, previous)
        self._joined_messages: list[SealedMessage] = []
        self._inbox.start_step()
        self.select_expected_senders()

    def select_expected_senders(self) -> None:
        """Call this after any change of `senders`."""
        step = self.open_step
        active = [
            sender
            for sender in self.senders.values()
            if sender.first_step <= step < sender.stop_step
        ]
        established_sites = {sender.peer.site for sender in active if sender.is_established}
        self._expected: dict[str, list[Sender]] = defaultdict(list)
        self._awaited: dict[str, set[Sender]] = defaultdict(set)
        # At a staleness bound of 0, a late gradient would be refused.
        self._awaits_all = not self._context.config.sync.staleness_bound
        self._is_flushing = False
        if self._private_stage:
            self._private_stage.has_changed = True
        self._has_changed = True
        for sender in active:
            site, message = sender.peer.site, sender.messages.get(step)
            if not sender.is_established and site in established_sites:
                continue
            self._expected[site].append(sender)
            if message is not None and message.is_ended:
                self._record_flush(message)
            elif sender.last_ended_step >= step - 1 or sender.first_step == step:
                # A sender that still owes the previous step is not worth the timer's wait.
                self._awaited[site].add(sender)

    def _record_flush(self, message: IncomingMessage) -> None:
        """Wait for every sender in a worker's last step, and in its first after a pause."""
        marker = message.marker
        needs_all = marker.is_flush or marker.awaits_all_workers
        if needs_all and marker.worker_count and message.sender.peer.role != "server":
            self._is_flushing = True

    @property
    def has_accepted_messages(self) -> bool:
        """Whether a late message has joined the open step, or a step is between its stages."""
        return bool(self._joined_messages or self._private_stage)

    @property
    def has_private_stage(self) -> bool:
        return self._private_stage is not None

    def is_overdue(self, now: float) -> bool:
        return self._timer.is_overdue(now)

    def allow_empty_steps(self, stop_step: int) -> None:
        """Let the steps below `stop_step` close even if no worker contributes to them."""
        if stop_step > self._empty_step_limit:
            self._empty_step_limit = stop_step
            self._has_changed = True

    def set_scales(self, scales: Values) -> None:
        """Multiply the open step's chunks by `scales`, as in `add_values`."""
        if (scales != 1).any():
            self._sum = StepSum(self._context, self.open_step, self._hop, self._sum, scales)

    def record_computation(self, sender: Sender, step: int, now: float) -> None:
        oldest_step = self.open_step - self._context.config.sync.staleness_bound
        times = {key: time for key, time in sender.computing_times.items() if key >= oldest_step}
        sender.computing_times = times | {step: now + self._timer.silence_timeout_s}

    def _list_computing_senders(self, senders: list[Sender], now: float) -> list[Sender]:
        """Return the senders of a gradient for which the open step is the last that it may join."""
        step = self.open_step - self._context.config.sync.staleness_bound
        return [
            sender
            for sender in senders
            if sender.computing_times.get(step, -math.inf) > now
            and sender.last_ended_step < (step if sender.peer.role == "worker" else self.open_step)
        ]

    def handle_marker(self, sender: Sender, marker: EndMarker, now: float) -> None:
        if marker.is_private:
            step = self.open_step - self.has_private_stage
            self._private_inbox.add_marker(sender.private, marker, step, now)
        else:
            self._inbox.add_marker(sender, marker, self.open_step, now)

    def handle_private_chunks(
        self, sender: Sender, step: int, chunks: ChunkBatch, now: float
    ) -> None:
        new_chunks = self._private_inbox.add_chunks(sender.private, step, chunks, now)
        if new_chunks and (stage := self._private_stage) and step == stage.event.step:
            stage.has_changed |= sender.private.messages[step].end_time is not None
            stage.gradient.add_batch(new_chunks)

    def handle_chunks(self, sender: Sender, step: int, chunks: ChunkBatch, now: float) -> None:
        if new_chunks := self._inbox.add_chunks(sender, step, chunks, now):
            self._has_changed |= sender.messages[step].end_time is not None
            if step == self.open_step:
                self._sum.add_batch(new_chunks)

    def _handle_ended_message(self, message: IncomingMessage, now: float) -> None:
        sender = message.sender
        if not message.is_ended:
            return
        sender.last_ended_step = max(sender.last_ended_step, message.step)
        self._timer.record_message(now)
        self._has_changed = True
        if message.step < self.open_step:
            self._joined_messages.append(self._inbox.seal_message(message, self.open_step))
            if self.forward_late_message:
                self.forward_late_message(self._joined_messages[-1])
        if message.step < self.open_step or not sender.is_established:
            sender.is_established = True
            self.select_expected_senders()
        elif message.step == self.open_step:
            self._awaited[sender.peer.site].discard(sender)
            self._record_flush(message)
            site = sender.peer.site
            if self._hop == "relay" and 2 * len(self._awaited[site]) + 2 >= len(
                self._expected.get(site, ())
            ):
                self._timer.postpone_expiry(now, RELAY_GRACE_FRACTION)

    def get_timer(self) -> float:
        if self._private_stage:
            return min(self._private_stage.get_timer(), self._private_inbox.get_timer())
        if self._has_changed:
            interval_s = EVALUATION_INTERVAL_PER_SENDER_S * sum(map(len, self._expected.values()))
            time = self._evaluation_time + (interval_s if self._delay_causes else 0)
        elif self._evaluation_time < self._timer.expiry_time:
            time = self._timer.expiry_time
        else:
            time = math.inf
        return min(
            time, self._silence_time, self._inbox.get_timer(), self._private_inbox.get_timer()
        )

    def poll(self, now: float) -> ClosedStep | None:
        """Close the open step, or the previous step's private stage, if it is ready."""
        stage = self._private_stage
        for message in self._private_inbox.pop_ended_messages(now):
            self._ended_private_messages.append(message)
            if stage and message.step == stage.event.step:
                stage.has_changed = True
        if stage:
            return self._poll_private_stage(stage, now) if stage.get_timer() <= now else None
        if self._ended_private_messages:
            self._join_late_private_messages()
        for message in self._inbox.pop_ended_messages(now):
            self._handle_ended_message(message, now)
        if self.get_timer() > now:
            return None
        self._has_changed, self._silence_time = False, math.inf
        # Workers skip a step that every shard has closed, so their relay must not wait for it.
        is_skipped = self._hop == "relay" and self.open_step + 1 < self._empty_step_limit
        is_expired = is_skipped or now >= self._timer.expiry_time
        statuses = [
            measure_site(site, senders, self.open_step)
            for site, senders in self._expected.items()
            if is_expired or not self._awaited[site]
        ]
        if statuses or is_expired:
            self._evaluation_time = now
        if self.open_step >= (self._context.config.job.step_count or math.inf):
            return None
        if is_skipped:
            return self._close_step(statuses, now)
        ready_count = sum(self._evaluate_site(status, is_expired, now) for status in statuses)
        if ready_count < len(self._expected) or (self._is_flushing and self._has_late_messages()):
            return None
        markers = [message.marker for status in statuses for message in status.messages]
        if not any(status.absent_senders for status in statuses):
            if self.open_step < self._empty_step_limit:
                return self._close_step(statuses, now)
            markers += [message.marker for message in self._joined_messages]
        if any(marker.worker_count and not marker.is_private for marker in markers):
            return self._close_step(statuses, now)
        return None

    def _join_late_private_messages(self) -> None:
        messages = self._ended_private_messages
        self._ended_private_messages = [item for item in messages if item.step >= self.open_step]
        for message in messages:
            sender, step = self.senders.get(message.sender.peer.peer_id), message.step
            if (
                sender
                and step < self.open_step
                and sender.private.get_ended_message(step) is message
            ):
                self._joined_messages.append(
                    self._private_inbox.seal_message(message, self.open_step)
                )

    def _poll_private_stage(self, stage: PrivateStage, now: float) -> ClosedStep | None:
        stage.has_changed, is_expired = False, now >= stage.expiry_time
        if is_expired:
            stage.expiry_time = -math.inf
        statuses = stage.measure_sites(self.senders, now)
        if statuses is None or not all(
            [self._evaluate_site(item, is_expired, now) for item in statuses]
        ):
            return None
        stage.event.private_stage_ms = round(1000 * (now - stage.start_time), 3)
        return self.close_private_stage(statuses)

    def close_private_stage(self, statuses: list[SiteStatus]) -> ClosedStep | None:
        """End the private stage, if there is one, with the messages of `statuses`."""
        if (stage := self._private_stage) is None:
            return None
        messages, event = stage.seal_messages(statuses, self._private_inbox), stage.event
        gradient = self._previous_private_sum = self._complete_sum(
            stage.gradient, event.step, messages
        )
        event.summed_chunk_count += sum(map(len, gradient.batches.values()))
        steps = event.oldest_origin_step, gradient.oldest_origin_step
        event.oldest_origin_step = min((step for step in steps if step is not None), default=None)
        expected_count = max(1, sum(site.expected for site in event.sites))
        fraction = round(sum(site.missing for site in event.sites) / expected_count, 5)
        event.end_to_end_missing_fraction = max(event.end_to_end_missing_fraction, fraction)
        self._private_stage = None
        self._log_step(event, stage.messages)
        self._private_inbox.start_step()
        return ClosedStep(EndMarker(0, event.step, is_private=True), gradient, [])

    def _log_step(self, event: StepClosed, messages: list[SealedMessage]) -> None:
        causes = [cause for _, cause in self._delay_causes]
        event.delay_cause, self._delay_causes = min(causes, default=None), {}
        summarize_messages(event, messages)
        self._context.events.emit(event)
        self._monitor_links(messages)

    def _has_late_messages(self) -> bool:
        """Whether a worker that has left is still delivering its last message."""
        return any(
            step < self.open_step for sender in self.senders.values() for step in sender.messages
        )

    def _evaluate_site(self, status: SiteStatus, is_expired: bool, now: float) -> bool:
        """Return whether the site lets the step close, and log the delay if it does not."""
        context, counts = self._context, status.counts
        sync = context.config.sync
        inbox = self._private_inbox if self._private_stage else self._inbox
        cause: DelayCause | None
        if self._hop == "relay":
            cause = None if has_enough_relayed_workers(status, sync) else "absent_senders"
        else:
            cause = enforce_loss_limit(status, sync, context.assignment, inbox)
        names = counts.absent_senders
        if not self._private_stage:
            if (self._is_flushing or self._awaits_all) and status.absent_senders:
                cause = "absent_senders"
            elif not cause and (
                senders := self._list_computing_senders(status.absent_senders, now)
            ):
                cause, names = "computing_workers", [sender.peer.name for sender in senders]
                step = self.open_step - sync.staleness_bound
                times = (sender.computing_times[step] for sender in senders)
                self._silence_time = min(self._silence_time, *times)
        if cause is None:
            return True
        is_delayed = is_expired or cause != "absent_senders"
        if is_delayed and (counts.site, cause) not in self._delay_causes:
            self._delay_causes[counts.site, cause] = None
            context.events.emit(
                StepDelayed(
                    self._hop,
                    context.generation,
                    self._shard,
                    self.open_step - bool(self._private_stage),
                    counts.site,
                    round(counts.missing / counts.expected, 4),
                    cause,
                    names,
                )
            )
        return False

    def _close_step(self, statuses: list[SiteStatus], now: float) -> ClosedStep:
        context, step = self._context, self.open_step
        # A sender that has left may still deliver what was left over.
        messages = self._joined_messages + [
            self._inbox.seal_message(message, step)
            for sender in self.senders.values()
            if (message := sender.messages.get(step)) and message.is_ended
        ]
        forwarded_count = len(self._joined_messages) if self.forward_late_message else 0
        self._sum = self._complete_sum(self._sum, step, messages[forwarded_count:])
        marker = combine_markers(step, statuses, messages)
        sites = [status.counts for status in statuses]
        event = StepClosed(
            self._hop,
            context.generation,
            self._shard,
            step,
            interval_ms=self._timer.record_close(now, not any(site.absent for site in sites)),
            missing_fraction=0.0,
            end_to_end_missing_fraction=round(marker.missing_fraction, 5),
            delay_cause=None,
            worker_count=marker.worker_count,
            sites=sites,
            messages=[],
            summed_chunk_count=sum(map(len, self._sum.batches.values()))
            + sum(item.accepted_count for item in messages[:forwarded_count]),
            oldest_origin_step=self._sum.oldest_origin_step,
            duplicate_chunk_count=self._inbox.duplicate_count,
            refused_chunk_count=self._inbox.refused_count,
            hyperparameter_checksum=(
                zlib.crc32(marker.hyperparameters) if marker.hyperparameters else None
            ),
            divisor=context.config.cluster.worker_count,
        )
        add_arrival_times(event, statuses, now)
        for sender in (sender for status in statuses for sender in status.absent_senders):
            # A worker learns from this close that it is late, so it has had no reason to report.
            if sender.peer.role == "worker" and sender.last_ended_step == step - 1:
                self.record_computation(sender, step, now)
        if marker.has_private_message and self._hop != "relay":
            gradient = StepSum(context, step, self._hop, self._previous_private_sum)
            expiry_time = now + TIMEOUT_FRACTION * self._timer.timeout_s
            self._private_stage = PrivateStage(marker, event, messages, gradient, now, expiry_time)
        else:
            self._log_step(event, messages)
        self.open_step += 1
        closed = ClosedStep(
            marker, self._sum, [name for site in sites for name in site.absent_senders]
        )
        self._start_step(self._sum)
        return closed

    def _complete_sum(self, total: StepSum, step: int, messages: list[SealedMessage]) -> StepSum:
        """Return the sum of `messages`, reusing `total` unless that has a part of any other."""
        batches = {id(batch): batch for item in messages for batch in item.batches}
        if not total.batches.keys() <= batches.keys():
            total = StepSum(self._context, step, self._hop, total, total.scales)
        for key, batch in batches.items():
            if key not in total.batches:
                total.add_batch(batch)
        return total

    def discard_late_messages(self, reason: DiscardReason) -> None:
        """Log the accepted late messages of an open step that will never close."""
        self.close_private_stage([])
        for message in () if self.forward_late_message else self._joined_messages:
            for batch in message.batches:
                log_discarded_chunks(self._context, self._shard, batch, reason, is_in_account=False)
        self._joined_messages = []

    def close_without_senders(self, now: float) -> ClosedStep:
        """Close the open step with only the late messages that have joined it."""
        self.senders = {}
        return self._close_step([], now)

    def _monitor_links(self, messages: list[SealedMessage]) -> None:
        messages_by_site = defaultdict(list)
        for message in messages:
            messages_by_site[message.peer.site].append(message)
        for site, site_messages in messages_by_site.items():
            monitor = self._link_monitors[site]
            loss_fraction = monitor.record_step(
                sum(message.marker.chunk_count for message in site_messages),
                sum(message.lost_count for message in site_messages),
            )
            if loss_fraction is not None:
                event_type = LinkDegraded if monitor.is_degraded else LinkRecovered
                self._context.events.emit(
                    event_type(
                        f"site:{site}",
                        self._context.identity.name,
                        self._shard,
                        self.open_step,
                        round(loss_fraction, 4),
                    )
                )
