"""The stages of a step that follow its first.

A sender announces their messages in its first one. A stage waits only for the senders whose first
message was on time, but takes those of the others too, and counts them toward the loss limit. A
message that misses its stage joins the first stage of the next step.

Invariant: the announcers' messages suffice to close a stage. Any other sender may wait for a
receipt or for rows that follow the stage.
"""

import math
from collections.abc import Container

import msgspec

from ltps.exchange.push.closed_step import combine_markers
from ltps.exchange.push.inbox import Inbox, SealedMessage, Sender
from ltps.exchange.push.loss_limit import SiteStatus, measure_site
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import EndMarker, Receipt
from ltps.logs.exchange_events import SiteCounts, StepClosed


class LaterStages:
    def __init__(
        self,
        marker: EndMarker,
        event: StepClosed,
        statuses: list[SiteStatus],
        messages: list[SealedMessage],
        is_flushing: bool,
    ) -> None:
        """The arguments describe the first stage. `event` and `messages` gain the later ones."""
        self.step = marker.step
        self.event = event
        self.messages = messages
        self.first_statuses = {status.counts.site: status for status in statuses}
        self._upstream_fractions = {item.counts.site: item.upstream_fraction for item in statuses}
        self._first_marker = marker
        self._is_flushing = is_flushing
        self.stage = Stage.FIRST
        self.gradient: StepSum
        self.close_time = math.inf
        """Of the last stage that has closed."""
        self._announcers: dict[str, list[Sender]] = {}
        self._late_senders: dict[str, list[Sender]] = {}
        """Both are by site: the senders that were on time in the first stage, and the others."""
        self.pending: dict[str, set[Sender]] = {}
        """The announcers whose message for the open stage has not ended."""
        self._closed_stages = [Stage.FIRST]
        self._receipts: list[Receipt] = []
        """An aggregator's, for its messages of `_closed_stages`."""

    @property
    def is_flushing(self) -> bool:
        return self._is_flushing and self.stage == Stage.DENSE

    def open_stage(self, stage: Stage, gradient: StepSum, now: float) -> None:
        self.stage, self.gradient, self.close_time = stage, gradient, now
        for site, status in self.first_statuses.items():
            messages, self._late_senders[site] = status.messages, status.absent_senders.copy()
            self._announcers[site] = [
                item.sender for item in messages if stage in item.marker.later_stages
            ]

    def select_senders(self, senders: Container[Sender]) -> None:
        """Expect only those of `senders`."""
        for members in [*self._announcers.values(), *self._late_senders.values()]:
            members[:] = filter(senders.__contains__, members)
        self.pending = {
            site: {item for item in members if not item.get_ended_message(self.step, self.stage)}
            for site, members in self._announcers.items()
        }

    def _may_send(self, sender: Sender) -> bool:
        if message := sender.get_ended_message(self.step):
            return self.stage in message.marker.later_stages
        return sender.first_step <= self.step < sender.stop_step

    def _count_absent_chunks(self, counts: SiteCounts, on_time: SiteCounts) -> int:
        """Count the workers that missed the first stage with at most their share of that stage.

        In the private stage, they count with that share: no marker announces the private rows
        that travel in a late first message.
        """
        first = self.first_statuses[counts.site].counts
        arrived_count = (counts.expected - counts.absent) - (on_time.expected - on_time.absent)
        share_count = on_time.expected * first.absent // max(first.own - first.absent, 1)
        late_count = share_count - arrived_count
        if self.stage == Stage.DENSE:
            late_count = min(late_count, counts.absent - on_time.absent)
        return on_time.absent + max(late_count, 0)

    def measure_site(self, site: str) -> SiteStatus:
        senders = self._announcers[site] + list(filter(self._may_send, self._late_senders[site]))
        status = on_time = measure_site(site, senders, self.step, self.stage)
        first = self.first_statuses[site]
        # The name of a relay that missed the first stage stands for all of its workers.
        if names := set(first.counts.absent_senders):
            on_time = measure_site(site, self._announcers[site], self.step, self.stage, names)
        status.is_awaited = bool(on_time.late_names)
        counts, earlier = (
            status.counts,
            next(item for item in self.event.sites if item.site == site),
        )
        absent_count = self._count_absent_chunks(counts, on_time.counts)
        status.counts = msgspec.structs.replace(
            earlier,
            expected=earlier.expected + counts.expected - counts.absent + absent_count,
            absent=earlier.absent + absent_count,
            lost=earlier.lost + counts.lost,
            missing=earlier.missing + counts.missing - counts.absent + absent_count,
            absent_senders=sorted({*earlier.absent_senders, *on_time.counts.absent_senders}),
        )
        status.worker_count, status.accepted_absent_count = first.worker_count, first.absent_count
        status.upstream_fraction = max(status.upstream_fraction, self._upstream_fractions[site])
        return status

    def record_receipt(self, receipt: Receipt) -> None:
        if receipt.step == self.step:
            self._receipts.append(receipt)

    def count_downstream_chunks(self, site: str, loss_limit: float) -> float:
        """Return how much of the limit an aggregator's shard has used in the closed stages.

        The shard cannot reopen them. Until their receipts arrive, it may use all that was left.
        """
        earlier = next(item for item in self.event.sites if item.site == site)
        max_count = max(loss_limit * earlier.own - earlier.missing, 0)
        if len(self._receipts) < len(self._closed_stages):
            return max_count
        missing_count = sum(len(item.missing_indices) for item in self._receipts)
        own_count = sum(item.chunk_count - item.carried_chunk_count for item in self._receipts)
        accepted_count = max(earlier.own - earlier.missing, 0)
        return min(accepted_count * missing_count / max(1, own_count), max_count)

    def seal_messages(self, statuses: list[SiteStatus], inbox: Inbox) -> list[SealedMessage]:
        """Seal the open stage's messages, and count each as a part of its sender's first one."""
        firsts = {
            item.peer: item
            for item in self.messages
            if (item.marker.step, item.marker.stage) == (self.step, Stage.FIRST)
        }
        sealed = []
        for message in [message for status in statuses for message in status.messages]:
            sender = message.sender
            sender.last_ended_step = max(sender.last_ended_step, self.step)  # It counts as trained.
            sealed.append(inbox.seal_message(message, self.step))
            if first := firsts.get(sender.peer):
                first.add_counts(sealed[-1])
            else:
                self.messages.append(sealed[-1])
        self._closed_stages.append(self.stage)
        self.event.sites = [status.counts for status in statuses] or self.event.sites
        self._upstream_fractions |= {item.counts.site: item.upstream_fraction for item in statuses}
        return sealed

    def create_marker(self, statuses: list[SiteStatus], messages: list[SealedMessage]) -> EndMarker:
        first, marker = self._first_marker, combine_markers(self.step, statuses, messages)
        return EndMarker(
            0,
            self.step,
            segments=marker.segments,
            stage=self.stage,
            later_stages=[stage for stage in first.later_stages if stage > self.stage],
            worker_count=first.worker_count,
            omitted_count=marker.omitted_count,
            missing_fraction=marker.missing_fraction,
        )
