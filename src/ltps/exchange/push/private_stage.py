"""The second stage of a step's close: the gradients of its private rows.

A sender announces them in its critical message, and sends them as a message of their own while the
next step is computed. One that misses the stage joins the open step, like a late critical message.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from ltps.exchange.push.inbox import Inbox, SealedMessage, Sender
from ltps.exchange.push.loss_limit import SiteStatus, measure_site
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.messages import EndMarker
from ltps.link.interfaces import PeerId
from ltps.logs.exchange_events import StepClosed

TIMEOUT_FRACTION = 0.5
"""Of the step timeout. The rest of the computation is left for the prefetch that follows."""


@dataclass
class PrivateStage:
    marker: EndMarker
    event: StepClosed
    messages: list[SealedMessage]
    """Like `event`, those of the first stage until `seal_messages`."""
    gradient: StepSum
    start_time: float
    expiry_time: float
    has_changed: bool = True

    def measure_sites(self, senders: dict[PeerId, Sender], now: float) -> list[SiteStatus] | None:
        """Return each site's status, or None while an announced message is worth waiting for."""
        step, members = self.event.step, defaultdict(list)
        for message in self.messages:
            sender = senders.get(message.peer.peer_id)
            if sender and message.marker.has_private_message and message.marker.step == step:
                if now < self.expiry_time and not sender.private.get_ended_message(step):
                    return None
                members[sender.peer.site].append(sender.private)
        statuses = []
        for first in self.event.sites:
            if first.site in members:
                statuses.append(measure_site(first.site, members[first.site], step, now))
                counts = statuses[-1].counts
                # The senders that missed the first stage miss the same share of this one.
                absent = counts.expected * first.absent // max(first.expected - first.absent, 1)
                counts.expected += absent
                counts.absent += absent
                counts.missing += absent
        return statuses

    def seal_messages(self, statuses: list[SiteStatus], inbox: Inbox) -> list[SealedMessage]:
        """Seal the private messages, and count each as a part of its sender's critical message."""
        step, sealed = self.event.step, []
        critical = {item.peer: item for item in self.messages if item.marker.step == step}
        sites = {counts.site: counts for counts in self.event.sites}
        for status in statuses:
            counts, total = status.counts, sites[status.counts.site]
            total.expected += counts.expected
            total.absent += counts.absent
            total.lost += counts.lost
            total.missing += counts.missing
            total.absent_senders = sorted({*total.absent_senders, *counts.absent_senders})
            for message in status.messages:
                sealed.append(private := inbox.seal_message(message, step))
                critical[private.peer].add_counts(private)
        return sealed

    def get_timer(self) -> float:
        if self.has_changed:
            return -math.inf
        return self.expiry_time if self.expiry_time > -math.inf else math.inf
