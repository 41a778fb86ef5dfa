"""The receiving side of a gradient hop: decides when the open step closes.

Invariants:
- A message joins exactly one step, never one before its own, and is sealed when it does.
- A step closes only with every source site's missing fraction within the loss limit.
"""

import math
import statistics
import zlib
from collections import defaultdict, deque

from ltps.exchange.closed_step import ClosedStep, group_messages, select_hyperparameters
from ltps.exchange.context import DataContext
from ltps.exchange.gradient import sum_chunks
from ltps.exchange.gradient_sender import log_discard
from ltps.exchange.inbox import Inbox, IncomingMessage, SealedMessage, Sender
from ltps.exchange.link_monitor import LinkMonitor
from ltps.exchange.loss_limit import (
    SiteStatus,
    enforce_loss_limit,
    measure_site,
    request_excess,
)
from ltps.exchange.messages import EndMarker, Join, Leave, Subscribed
from ltps.exchange.step_timer import StepTimer
from ltps.link.interfaces import ChunkBatch, Peer, PeerId
from ltps.logs.exchange_events import (
    DelayCause,
    DiscardReason,
    LinkDegraded,
    LinkRecovered,
    StepClosed,
    StepDelayed,
)

EVALUATION_INTERVAL_PER_SENDER_S = 4e-5
"""Bounds the share of time spent on evaluating a delayed step, which is linear in senders."""


class GradientReceiver:
    def __init__(self, context: DataContext, shard: int, is_aggregator: bool) -> None:
        self._context = context
        self._shard = shard
        self._is_aggregator = is_aggregator
        self._block_widths = [segment.block_width for segment in context.layout.segments]
        self.open_step = context.first_step
        self.senders: dict[PeerId, Sender] = {}
        self._inbox = Inbox(context, shard)
        self._timer = StepTimer(context.config)
        self._link_monitors: dict[str, LinkMonitor] = defaultdict(
            lambda: LinkMonitor(context.config.sync.loss_limit)
        )
        self._rejoin_steps: dict[int, int] = {}
        self._first_absent_steps: dict[int, int] = defaultdict(lambda: context.first_step)
        self._empty_step_limit = 0
        self._worker_counts: deque[int] = deque(maxlen=context.config.sync.staleness_bound + 1)
        self._evaluation_time = -math.inf
        self._start_step()

    def _start_step(self) -> None:
        self._joined_messages: list[SealedMessage] = []
        self._delay_causes: dict[tuple[str, DelayCause], None] = {}
        self._inbox.start_step()
        self._select_expected_senders()

    def _select_expected_senders(self) -> None:
        step = self.open_step
        active = [
            sender
            for sender in self.senders.values()
            if sender.first_step <= step < sender.stop_step
        ]
        established_sites = {sender.peer.site for sender in active if sender.is_established}
        self._expected: dict[str, list[Sender]] = defaultdict(list)
        self._awaited: dict[str, set[Sender]] = defaultdict(set)
        self._is_flushing = False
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
        """A worker's last step may be the job's, so it waits for every sender."""
        self._is_flushing |= message.marker.is_flush and message.sender.peer.role == "worker"

    def add_senders(self, peers: list[Peer], is_initial: bool) -> None:
        first_step = self._context.first_step if is_initial else math.inf
        for peer in peers:
            self.senders[peer.peer_id] = Sender(
                peer, first_step, is_initial, last_ended_step=self._context.first_step - 1
            )
        self._select_expected_senders()

    def remove_sender(self, peer_id: PeerId) -> None:
        """Fence a worker's incarnation and drop its unsealed messages."""
        sender = self.senders.pop(peer_id)
        sender.messages.clear()
        # No version above open_step exists, so the worker cannot have computed this step.
        bound, index = self._context.config.sync.staleness_bound, sender.peer.index
        self._rejoin_steps[index] = self.open_step + bound + 1
        stop_step = min(sender.last_ended_step + 1, self.open_step)
        self._first_absent_steps[index] = max(self._first_absent_steps[index], stop_step)
        self._select_expected_senders()

    def subscribe_sender(self, peer: Peer) -> Subscribed:
        context, sender = self._context, self.senders[peer.peer_id]
        first_step = max(self.open_step, self._rejoin_steps.get(peer.index, 0))
        if not sender.is_established and context.config.sync.staleness_bound == 0:
            # A late message would be refused, so steps wait for the worker from `first_step` on.
            sender.first_step, sender.is_established = first_step, True
            self._select_expected_senders()
        return Subscribed(
            context.generation, self._shard, first_step, self._first_absent_steps[peer.index]
        )

    def allow_empty_steps(self, stop_step: int) -> None:
        """Let the steps below `stop_step` close even if no worker contributes to them."""
        if stop_step > self._empty_step_limit:
            self._empty_step_limit = stop_step
            self._has_changed = True

    def handle_message(self, source: PeerId, message: EndMarker | Join | Leave, now: float) -> None:
        sender = self.senders[source]
        if isinstance(message, EndMarker):
            self._inbox.add_marker(sender, message, now)
            return
        if isinstance(message, Leave):
            sender.stop_step = message.stop_step
        elif sender.peer.role == "worker":
            sender.first_step = message.first_step
        self._select_expected_senders()

    def handle_chunks(self, source: PeerId, step: int, chunks: ChunkBatch, now: float) -> None:
        if sender := self.senders.get(source):
            self._has_changed |= self._inbox.add_chunks(sender, step, chunks, now)

    def _handle_ended_message(self, message: IncomingMessage, now: float) -> None:
        sender = message.sender
        sender.last_ended_step = max(sender.last_ended_step, message.step)
        self._timer.record_message(now)
        self._has_changed = True
        if message.step < self.open_step:
            self._joined_messages.append(self._inbox.seal_message(message, self.open_step))
        if message.step < self.open_step or not sender.is_established:
            sender.is_established = True
            self._select_expected_senders()
        elif message.step == self.open_step:
            self._awaited[sender.peer.site].discard(sender)
            self._record_flush(message)

    def get_timer(self) -> float:
        if self._has_changed:
            time = self._evaluation_time + EVALUATION_INTERVAL_PER_SENDER_S * len(self.senders)
        elif self._evaluation_time < self._timer.expiry_time:
            time = self._timer.expiry_time
        else:
            time = math.inf
        return min(time, self._inbox.get_timer())

    def poll(self, now: float) -> ClosedStep | None:
        """Close the open step if it is ready."""
        for message in self._inbox.pop_ended_messages(now):
            self._handle_ended_message(message, now)
        if self.get_timer() > now:
            return None
        self._has_changed = False
        is_expired = now >= self._timer.expiry_time
        statuses = [
            measure_site(site, senders, self.open_step)
            for site, senders in self._expected.items()
            if is_expired or not self._awaited[site]
        ]
        if statuses or is_expired:
            self._evaluation_time = now
        if self.open_step >= (self._context.config.job.step_count or math.inf):
            return None
        ready_count = sum(self._evaluate_site(status, is_expired) for status in statuses)
        if ready_count < len(self._expected) or (self._is_flushing and self._has_late_messages()):
            return None
        markers = [message.marker for status in statuses for message in status.messages]
        if not any(status.absent_senders for status in statuses):
            if self.open_step < self._empty_step_limit:
                return self._close_step(statuses, now)
            markers += [message.marker for message in self._joined_messages]
        if any(marker.worker_count for marker in markers):
            return self._close_step(statuses, now)
        return None

    def _has_late_messages(self) -> bool:
        """Whether a worker that has left is still delivering its last message."""
        return any(
            step < self.open_step for sender in self.senders.values() for step in sender.messages
        )

    def _evaluate_site(self, status: SiteStatus, is_expired: bool) -> bool:
        """Return whether the site lets the step close, and log the delay if it does not."""
        context, counts = self._context, status.counts
        sync = context.config.sync
        cause = enforce_loss_limit(status, sync, self._inbox)
        if self._is_flushing and status.absent_senders:
            cause = "absent_senders"
        if cause is None:
            return (
                is_expired
                or sync.retransmission != "until_deadline"
                or not request_excess(status, counts.absent, self._inbox)
            )
        is_delayed = is_expired or cause != "absent_senders"
        if is_delayed and (counts.site, cause) not in self._delay_causes:
            self._delay_causes[counts.site, cause] = None
            context.events.emit(
                StepDelayed(
                    "aggregator" if self._is_aggregator else "shard",
                    context.generation,
                    self._shard,
                    self.open_step,
                    counts.site,
                    round(counts.missing / counts.expected, 4),
                    cause,
                    counts.absent_senders,
                )
            )
        return False

    def _close_step(self, statuses: list[SiteStatus], now: float) -> ClosedStep:
        context, step = self._context, self.open_step
        messages = self._joined_messages + [
            self._inbox.seal_message(message, step)
            for status in statuses
            for message in status.messages
        ]
        is_rescaled = context.config.sync.get_compensation() == "rescale"
        scaled_batches = [
            (batch, message.marker.chunk_count / message.accepted_count if is_rescaled else 1.0)
            for message in messages
            for batch in message.batches
        ]
        parts = sum_chunks(scaled_batches, self._block_widths, by_origin=self._is_aggregator)
        marker = self._combine_markers(statuses, messages)
        oldest_step = min((part.origin_step for part in parts), default=step)
        # Workers that have left still count while parts from their steps arrive.
        self._worker_counts.append(marker.worker_count)
        divisor = max(1, *list(self._worker_counts)[oldest_step - step - 1 :])
        sites = [status.counts for status in statuses]
        expected_count = max(1, sum(site.expected for site in sites))
        causes = [cause for _, cause in self._delay_causes]
        context.events.emit(
            StepClosed(
                "aggregator" if self._is_aggregator else "shard",
                context.generation,
                self._shard,
                step,
                interval_ms=self._timer.record_close(now),
                missing_fraction=round(
                    sum(site.lost + site.absent for site in sites) / expected_count, 5
                ),
                end_to_end_missing_fraction=round(marker.missing_fraction, 5),
                delay_cause=min(causes, default=None),
                worker_count=marker.worker_count,
                sites=sites,
                messages=group_messages(messages),
                summed_chunk_count=sum(len(batch) for batch, _ in scaled_batches),
                oldest_origin_step=oldest_step if parts else None,
                duplicate_chunk_count=self._inbox.duplicate_count,
                refused_chunk_count=self._inbox.refused_count,
                hyperparameter_checksum=(
                    zlib.crc32(marker.hyperparameters) if marker.hyperparameters else None
                ),
                divisor=divisor,
            )
        )
        self._monitor_links(messages)
        self.open_step += 1
        self._start_step()
        return ClosedStep(marker, parts, divisor)

    def discard_late_messages(self, reason: DiscardReason) -> None:
        """Log the accepted late messages of an open step that will never close."""
        batches = [(batch, 1.0) for message in self._joined_messages for batch in message.batches]
        self._joined_messages = []
        for part in sum_chunks(batches, self._block_widths, by_origin=True):
            log_discard(self._context, self._shard, part, reason, is_in_account=False)

    def _combine_markers(
        self, statuses: list[SiteStatus], messages: list[SealedMessage]
    ) -> EndMarker:
        worker_count, delivered_worker_count = 0, 0.0
        markers = []
        for status in statuses:
            site_markers = [message.marker for message in status.messages]
            markers += site_markers
            site_worker_count = sum(marker.worker_count for marker in site_markers) + sum(
                sender.last_marked.marker.worker_count if sender.last_marked else 1
                for sender in status.absent_senders
            )
            upstream_fraction = max((marker.missing_fraction for marker in site_markers), default=0)
            hop_fraction = status.counts.missing / max(1, status.counts.expected)
            worker_count += site_worker_count
            delivered_worker_count += (
                site_worker_count * (1 - upstream_fraction) * (1 - hop_fraction)
            )
        return EndMarker(
            self._context.generation,
            self._shard,
            self.open_step,
            select_hyperparameters(messages, self.open_step),
            sorted({segment for message in messages for segment in message.marker.segments}),
            is_flush=all(marker.is_flush for marker in markers),
            worker_count=worker_count,
            missing_fraction=1 - delivered_worker_count / worker_count if worker_count else 0.0,
            discarded_fraction=statistics.fmean(
                [marker.discarded_fraction for marker in markers] or [0]
            ),
        )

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
