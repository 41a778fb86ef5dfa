"""The receiving side of a gradient hop: sums the messages of a step, and closes it by `CloseRule`.

Invariants:
- A message joins exactly one step, never one before its own, and is sealed when it does.
- A step closes only with every source site's missing fraction within the loss limit. A relay
  is the exception: it names its absent workers, and its next hops apply the limit.
- The last step that a gradient may join does not close without it, unless its sender is evicted.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Callable

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.push.close_rule import CloseRule
from ltps.exchange.push.closed_step import (
    ClosedStep,
    add_arrival_times,
    combine_markers,
    summarize_messages,
)
from ltps.exchange.push.discards import log_discarded_chunks
from ltps.exchange.push.inbox import Inbox, IncomingMessage, SealedMessage, Sender, list_sent_stages
from ltps.exchange.push.late_estimate import compute_estimate_ratio
from ltps.exchange.push.later_stages import LaterStages
from ltps.exchange.push.link_monitor import LinkMonitor
from ltps.exchange.push.loss_limit import SiteStatus
from ltps.exchange.push.residual_tracker import ResidualTracker
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import EndMarker, Receipt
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
        self.hop: Hop = hop
        self.rule = CloseRule(context, shard, hop, first_step)
        self.exact_version: int | None = None
        """A version that a checkpoint will hold, so that its step gets no estimate."""
        self.forward_late_message: Callable[[SealedMessage], None] | None = None
        """If set, it takes the chunks of late messages instead of the open step's sum."""
        self.senders: dict[PeerId, Sender] = {}
        self._inbox = Inbox(context, shard)
        self._residuals = ResidualTracker(context.config.sync.staleness_bound)
        self._ended_messages: list[IncomingMessage] = []
        """They wait while a later stage is open, so that a step ends with nothing accepted."""
        self._previous_sums: dict[Stage, StepSum] = {}
        self._link_monitors: dict[str, LinkMonitor] = defaultdict(
            lambda: LinkMonitor(context.config.sync.loss_limit)
        )
        self._empty_step_limit = 0
        self.published_version = -1
        """Set by a relay."""
        self._start_step(None)

    def _start_step(self, previous: StepSum | None) -> None:
        self._sum = StepSum(self._context, self.open_step, self.hop, previous)
        self._joined_messages: list[SealedMessage] = []
        self._inbox.start_step()
        self.select_expected_senders()

    def select_expected_senders(self) -> None:
        """Call this after any change of `senders`."""
        self.rule.select_expected_senders(self.senders.values())

    @property
    def open_step(self) -> int:
        return self.rule.step

    @property
    def later_stages(self) -> LaterStages | None:
        return self.rule.later_stages

    @property
    def has_joined_messages(self) -> bool:
        return bool(self._joined_messages)

    @property
    def has_accepted_messages(self) -> bool:
        """Whether a late message has joined the open step, or a step is between its stages."""
        return bool(self._joined_messages or self.later_stages)

    def allow_empty_steps(self, stop_step: int) -> None:
        """Let the steps below `stop_step` close even if no worker contributes to them."""
        if stop_step > self._empty_step_limit:
            self._empty_step_limit = stop_step
            self.rule.has_changed = True

    def set_scales(self, scales: Values) -> None:
        """Multiply the open step's chunks by `scales`, as in `add_values`."""
        if (scales != 1).any():
            self._sum = StepSum(self._context, self.open_step, self.hop, self._sum, scales)

    def handle_marker(self, sender: Sender, marker: EndMarker, now: float) -> None:
        later = self.later_stages
        open_step = later.step if later and later.stage <= marker.stage else self.open_step
        self._inbox.add_marker(sender, marker, open_step, now)
        self.rule.has_changed = True

    def handle_receipt(self, receipt: Receipt) -> None:
        """Take the shard's receipt for a stage that this aggregator has forwarded."""
        if self.later_stages:
            self.later_stages.record_receipt(receipt)
            self.rule.has_changed = True

    def handle_chunks(
        self, sender: Sender, step: int, stage: Stage, chunks: ChunkBatch, now: float
    ) -> None:
        if new_chunks := self._inbox.add_chunks(sender, step, stage, chunks, now):
            self.rule.has_changed |= sender.streams[stage].messages[step].end_time is not None
            if (step, stage) == (self.open_step, Stage.FIRST):
                self._sum.add_batch(new_chunks)
            elif (later := self.later_stages) and (step, stage) == (later.step, later.stage):
                later.gradient.add_batch(new_chunks)

    def _collect_ended_messages(self, now: float) -> None:
        later = self.later_stages
        for message in self._inbox.pop_ended_messages(now):
            self._ended_messages.append(message)
            if later and (message.step, message.stage) == (later.step, later.stage):
                self.rule.record_message(message, now)
            self.rule.has_changed = True
        if self._ended_messages and not later:
            messages, self._ended_messages = self._ended_messages, []
            for message in sorted(messages, key=lambda message: message.stage):
                if message.is_pending and message.is_ended:
                    self._handle_ended_message(message, now)

    def _handle_ended_message(self, message: IncomingMessage, now: float) -> None:
        sender, is_late = message.sender, message.step < self.open_step
        if message.stage != Stage.FIRST:
            # Only a first message makes its batch count as trained, so no other may precede it.
            if not is_late or sender.last_ended_step < message.step:
                self._ended_messages.append(message)
                return
        else:
            sender.last_ended_step = max(sender.last_ended_step, message.step)
            sender.is_established = True
            self.rule.timer.record_message(now)
        self.rule.has_changed = True
        if is_late:
            self._joined_messages.append(self._inbox.seal_message(message, self.open_step))
            if self.forward_late_message:
                self.forward_late_message(self._joined_messages[-1])
                if message.step + self._context.config.sync.staleness_bound == self.open_step:
                    self.rule.timer.force_expiry(now)  # Next hops wait for the open step's message.
        elif message.step == self.open_step:
            self.rule.record_message(message, now)

    def get_timer(self) -> float:
        return min(self.rule.get_timer(), self._inbox.get_timer())

    def poll(self, now: float) -> ClosedStep | None:
        """Close the open stage if it is ready."""
        self._collect_ended_messages(now)
        if self.get_timer() > now:
            return None
        later = self.later_stages
        step = later.step if later else self.open_step
        is_open = step < (self._context.config.job.step_count or math.inf)
        # Every shard has closed the step, so a relay gains nothing by waiting.
        if self.hop == "relay" and step < self.published_version and is_open:
            return self._close_stage(self.rule.measure_sites(), now)
        if (statuses := self.rule.evaluate_stage(self._inbox, now)) is None or not is_open:
            return None
        return self._close_stage(statuses, now) if later or self._has_reason(statuses) else None

    def _has_reason(self, statuses: list[SiteStatus]) -> bool:
        """Return whether a worker has trained the open step, or a client needs it closed."""
        if self.rule.is_flushing and self._has_late_messages():
            return False
        markers = [message.marker for status in statuses for message in status.messages]
        if not any(status.absent_senders for status in statuses):
            if self.open_step < self._empty_step_limit:
                return True
            markers += [message.marker for message in self._joined_messages]
        return any(marker.worker_count and marker.stage == Stage.FIRST for marker in markers)

    def _close_stage(self, statuses: list[SiteStatus], now: float) -> ClosedStep:
        if later := self.later_stages:
            closed = self._close_later_stage(later, statuses)
        else:
            later, closed = self._close_first_stage(statuses)
        marker, event = closed.marker, later.event
        self.rule.end_stage(marker.stage)
        if self.hop != "shard" and marker.stage != Stage.PRIVATE:
            absent_step = self._find_oldest_absent_step(marker)
            closed.marker = msgspec.structs.replace(marker, oldest_absent_step=absent_step)
        if self.hop == "shard" and marker.step + 1 != self.exact_version:
            closed.estimate_ratio = compute_estimate_ratio(marker)
        if marker.stage == Stage.PRIVATE:
            event.private_stage_ms = round(1000 * (now - later.close_time), 3)
        elif Stage.DENSE not in marker.later_stages:
            event.interval_ms = self.rule.record_close(statuses, now)
            add_arrival_times(event, statuses, now)
            event.estimate_ratio = closed.estimate_ratio
        if marker.stage == Stage.DENSE:
            event.dense_stage_ms = round(1000 * (now - later.close_time), 3)
        stages = list_sent_stages(marker, self.hop)
        self.rule.later_stages = later if stages else None
        if stages:
            previous = self._previous_sums.get(stages[0])
            gradient = StepSum(self._context, marker.step, self.hop, previous)
            later.open_stage(stages[0], gradient, now)
        else:
            self._log_step(event, later.messages)
        if marker.stage == Stage.FIRST:
            self._start_step(self._sum)
        else:
            self.select_expected_senders()
        return closed

    def _find_oldest_absent_step(self, marker: EndMarker) -> int | None:
        """Return the lowest origin step, up to `marker.step`, that a later step may forward."""
        steps = [
            sender.find_oldest_undelivered_step(marker.step + 1, self.hop)
            for sender in self.senders.values()
            if sender.first_step <= marker.step
            and sender.peer.peer_id not in self._context.exited_workers
        ]
        steps += [item.oldest_step for item in self._ended_messages if item.is_pending]
        step = min(steps, default=math.inf)
        oldest_step = marker.step + 1 - self._context.config.sync.staleness_bound
        return int(max(step, oldest_step)) if step <= marker.step else None

    def _close_later_stage(self, later: LaterStages, statuses: list[SiteStatus]) -> ClosedStep:
        messages, event = later.seal_messages(statuses, self._inbox), later.event
        gradient = self._complete_sum(later.gradient, later.step, messages)
        self._previous_sums[later.stage] = gradient
        event.summed_chunk_count += sum(map(len, gradient.batches.values()))
        steps = event.oldest_origin_step, gradient.oldest_origin_step
        event.oldest_origin_step = min((step for step in steps if step is not None), default=None)
        marker = later.create_marker(statuses, messages)
        fraction = round(marker.missing_fraction, 5)
        event.end_to_end_missing_fraction = max(event.end_to_end_missing_fraction, fraction)
        names = [sender.peer.name for status in statuses for sender in status.absent_senders]
        marker = self._mark_residual(marker, messages, names)
        return ClosedStep(marker, gradient, names)

    def _mark_residual(
        self, marker: EndMarker, messages: list[SealedMessage], absent_names: list[str]
    ) -> EndMarker:
        """`marker` counts the senders of `absent_names`, and a relay can still add them to it."""
        senders = [item for item in self.senders.values() if item.peer.name not in absent_names]
        has_residual = self._residuals.record_stage(marker, messages, senders)
        return msgspec.structs.replace(marker, has_residual=has_residual)

    def close_later_stages(self, now: float) -> None:
        """End the previous step's stages without their messages, if the hop forwards no more."""
        while self.later_stages:
            self._close_stage([], now)

    def _log_step(self, event: StepClosed, messages: list[SealedMessage]) -> None:
        event.delay_cause = self.rule.take_delay_cause()
        summarize_messages(event, messages)
        self._context.events.emit(event)
        self._monitor_links(messages)

    def _has_late_messages(self) -> bool:
        """Whether a worker that has left is still delivering its last message."""
        return any(
            step < self.open_step
            for sender in self.senders.values()
            for step in sender.streams[Stage.FIRST].messages
        )

    def _close_first_stage(self, statuses: list[SiteStatus]) -> tuple[LaterStages, ClosedStep]:
        context, step = self._context, self.open_step
        # A sender that has left may still deliver what was left over.
        messages = self._joined_messages + [
            self._inbox.seal_message(message, step)
            for sender in self.senders.values()
            if (message := sender.get_ended_message(step))
        ]
        forwarded_count = len(self._joined_messages) if self.forward_late_message else 0
        self._sum = self._complete_sum(self._sum, step, messages[forwarded_count:])
        marker = combine_markers(step, statuses, messages)
        sites = [status.counts for status in statuses]
        event = StepClosed(
            self.hop,
            context.generation,
            self._shard,
            step,
            interval_ms=None,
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
        names = [name for site in sites for name in site.absent_senders]
        marker = self._mark_residual(marker, messages, names)
        later = LaterStages(marker, event, statuses, messages, self.rule.is_flushing)
        return later, ClosedStep(marker, self._sum, names)

    def _complete_sum(self, total: StepSum, step: int, messages: list[SealedMessage]) -> StepSum:
        """Return the sum of `messages`, reusing `total` unless that has a part of any other."""
        batches = {id(batch): batch for item in messages for batch in item.batches}
        if not total.batches.keys() <= batches.keys():
            total = StepSum(self._context, step, self.hop, total, total.scales)
        for key, batch in batches.items():
            if key not in total.batches:
                total.add_batch(batch)
        return total

    def discard_late_messages(self, reason: DiscardReason, now: float) -> None:
        """Log the accepted late messages of an open step that will never close."""
        self.close_later_stages(now)
        for message in () if self.forward_late_message else self._joined_messages:
            for batch in message.batches:
                log_discarded_chunks(self._context, self._shard, batch, reason, is_in_account=False)
        self._joined_messages = []

    def close_without_senders(self, now: float) -> ClosedStep:
        """Close the open step with only the late messages that have joined it."""
        self.senders = {}
        return self._close_stage([], now)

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
