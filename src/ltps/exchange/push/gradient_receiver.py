"""The receiving side of a gradient hop: sums the messages of a step, and closes it by `CloseRule`.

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

from ltps.exchange.context import DataContext
from ltps.exchange.push.close_rule import CloseRule
from ltps.exchange.push.closed_step import (
    ClosedStep,
    add_arrival_times,
    combine_markers,
    summarize_messages,
)
from ltps.exchange.push.discards import log_discarded_chunks
from ltps.exchange.push.inbox import Inbox, IncomingMessage, SealedMessage, Sender
from ltps.exchange.push.late_estimate import compute_estimate_ratio
from ltps.exchange.push.link_monitor import LinkMonitor
from ltps.exchange.push.loss_limit import SiteStatus
from ltps.exchange.push.private_stage import TIMEOUT_FRACTION, PrivateStage
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.messages import EndMarker
from ltps.link.interfaces import ChunkBatch, PeerId
from ltps.logs.exchange_events import (
    DiscardReason,
    Hop,
    LinkDegraded,
    LinkRecovered,
    StepClosed,
)
from ltps.tensors.layout import Values


class GradientReceiver:
    def __init__(self, context: DataContext, shard: int, hop: Hop, first_step: int) -> None:
        self._context = context
        self._shard = shard
        self._hop: Hop = hop
        self.rule = CloseRule(context, shard, hop, first_step)
        self.exact_version: int | None = None
        """A version that a checkpoint will hold, so that its step gets no estimate."""
        self.forward_late_message: Callable[[SealedMessage], None] | None = None
        """If set, it takes the chunks of late messages instead of the open step's sum."""
        self.senders: dict[PeerId, Sender] = {}
        self._inbox = Inbox(context, shard)
        self._private_inbox = Inbox(context, shard, is_private=True)
        self._private_stage: PrivateStage | None = None
        self._previous_private_sum: StepSum | None = None
        self._ended_private_messages: list[IncomingMessage] = []
        self._link_monitors: dict[str, LinkMonitor] = defaultdict(
            lambda: LinkMonitor(context.config.sync.loss_limit)
        )
        self._empty_step_limit = 0
        self.published_version = -1
        """Set by a relay."""
        self._start_step(None)

    def _start_step(self, previous: StepSum | None) -> None:
        self._sum = StepSum(self._context, self.open_step, self._hop, previous)
        self._joined_messages: list[SealedMessage] = []
        self._inbox.start_step()
        self.select_expected_senders()

    def select_expected_senders(self) -> None:
        """Call this after any change of `senders`."""
        self.rule.select_expected_senders(self.senders.values())
        if self._private_stage:
            self._private_stage.has_changed = True

    @property
    def open_step(self) -> int:
        return self.rule.step

    @property
    def has_accepted_messages(self) -> bool:
        """Whether a late message has joined the open step, or a step is between its stages."""
        return bool(self._joined_messages or self._private_stage)

    @property
    def has_private_stage(self) -> bool:
        return self._private_stage is not None

    def allow_empty_steps(self, stop_step: int) -> None:
        """Let the steps below `stop_step` close even if no worker contributes to them."""
        if stop_step > self._empty_step_limit:
            self._empty_step_limit = stop_step
            self.rule.has_changed = True

    def set_scales(self, scales: Values) -> None:
        """Multiply the open step's chunks by `scales`, as in `add_values`."""
        if (scales != 1).any():
            self._sum = StepSum(self._context, self.open_step, self._hop, self._sum, scales)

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
            self.rule.has_changed |= sender.messages[step].end_time is not None
            if step == self.open_step:
                self._sum.add_batch(new_chunks)

    def _handle_ended_message(self, message: IncomingMessage, now: float) -> None:
        sender = message.sender
        if not message.is_ended:
            return
        sender.last_ended_step = max(sender.last_ended_step, message.step)
        sender.silence_time = now + self.rule.timer.silence_timeout_s
        self.rule.timer.record_message(now)
        self.rule.has_changed = True
        if message.step < self.open_step:
            self._joined_messages.append(self._inbox.seal_message(message, self.open_step))
            if self.forward_late_message:
                self.forward_late_message(self._joined_messages[-1])
        if message.step < self.open_step or not sender.is_established:
            sender.is_established = True
            self.select_expected_senders()
        elif message.step == self.open_step:
            self.rule.record_message(message, now)

    def get_timer(self) -> float:
        if self._private_stage:
            return min(self._private_stage.get_timer(), self._private_inbox.get_timer())
        return min(self.rule.get_timer(), self._inbox.get_timer(), self._private_inbox.get_timer())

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
        is_open = self.open_step < (self._context.config.job.step_count or math.inf)
        # Every shard has closed the step, so a relay gains nothing by waiting.
        if self._hop == "relay" and self.open_step < self.published_version and is_open:
            return self._close_step(self.rule.measure_sites(now), now)
        statuses = self.rule.evaluate_step(self._inbox, now)
        if statuses is None or not is_open or (self.rule.is_flushing and self._has_late_messages()):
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
            [
                self.rule.enforce_loss_limit(
                    item, self._private_inbox, stage.event.step, is_expired
                )
                for item in statuses
            ]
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
        event.delay_cause = self.rule.take_delay_cause()
        summarize_messages(event, messages)
        self._context.events.emit(event)
        self._monitor_links(messages)

    def _has_late_messages(self) -> bool:
        """Whether a worker that has left is still delivering its last message."""
        return any(
            step < self.open_step for sender in self.senders.values() for step in sender.messages
        )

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
            interval_ms=self.rule.record_close(statuses, now),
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
        if self._hop == "shard" and step + 1 != self.exact_version:
            event.estimate_ratio = compute_estimate_ratio(marker)
        if marker.has_private_message and self._hop != "relay":
            gradient = StepSum(context, step, self._hop, self._previous_private_sum)
            expiry_time = now + TIMEOUT_FRACTION * self.rule.timer.timeout_s
            self._private_stage = PrivateStage(marker, event, messages, gradient, now, expiry_time)
        else:
            self._log_step(event, messages)
        names = [name for site in sites for name in site.absent_senders]
        closed = ClosedStep(marker, self._sum, names, event.estimate_ratio)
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
