"""Enforcement of the loss limit on one source site's messages for the open step."""

import math
import statistics
from collections.abc import Container
from dataclasses import dataclass

from ltps.config.schema import SyncSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.push.inbox import Inbox, IncomingMessage, Sender
from ltps.exchange.wire.chunks import Stage
from ltps.logs.exchange_events import DelayCause, SiteCounts

RETRANSMISSION_MARGIN = 1.5
"""Requesting more than the excess usually saves the round trip that repairs a lost copy."""
ROUNDING_TOLERANCE = 1e-9
"""In chunks. If 7 of 20 are within a limit of 0.35, so are 63 of 180, although 0.35 * 180 < 63."""


@dataclass(slots=True)
class SiteStatus:
    counts: SiteCounts
    messages: list[IncomingMessage]
    absent_senders: list[Sender]
    worker_count: int
    absent_count: int
    """Of workers. With few chunks per message, `counts.absent` is rounded down much further."""
    late_names: list[str]
    """The absent senders, and the absent workers of relays."""
    stage: Stage = Stage.FIRST
    """`counts` includes the step's earlier stages."""
    is_awaited: bool = True
    """False if every late sender has missed the first stage too."""
    accepted_absent_count: int = 0
    """The `absent_count` with which the first stage closed."""
    upstream_fraction: float = 0.0
    """What the site's aggregator has missed of the step, as of its latest message."""
    downstream_count: float = 0.0
    """In chunks of this hop: what an aggregator's shard may have omitted of the earlier stages."""

    @property
    def end_to_end_missing_fraction(self) -> float:
        return 1 - (1 - self.upstream_fraction) * (1 - self.counts.missing_fraction)


def _estimate_size(sender: Sender, stage: Stage, announced: int, worker_count: int) -> int:
    """Return an absent sender's chunk count, given the own chunks of `worker_count` others."""
    own_count = min(sender.streams[stage].recent_chunk_counts, default=1)
    return max(own_count, announced * sender.get_worker_count() // max(1, worker_count))


def measure_site(
    site: str,
    senders: list[Sender],
    step: int,
    stage: Stage = Stage.FIRST,
    ignored_workers: Container[str] = (),
) -> SiteStatus:
    """Count the chunks of `senders`. One without an ended message counts by its usual size.

    `ignored_workers` do not count as absent from the messages of their relays.
    """
    messages, absent_senders = [], []
    for sender in senders:
        if message := sender.get_ended_message(step, stage):
            messages.append(message)
        else:
            absent_senders.append(sender)
    announced = sum(message.marker.chunk_count for message in messages)
    carried = sum(message.marker.carried_chunk_count for message in messages)
    own = announced - carried
    worker_count = sum(item.marker.worker_count for item in messages)
    absent = sum(_estimate_size(sender, stage, own, worker_count) for sender in absent_senders)
    absent_names = [sender.peer.name for sender in absent_senders]
    absent_worker_count = sum(sender.get_worker_count() for sender in absent_senders)
    worker_count += absent_worker_count
    # A relay of finished workers omits no gradient.
    late_names = [sender.peer.name for sender in absent_senders if sender.get_worker_count()]
    # By the site's mean: a relay's own message is larger when it holds a late worker's gradient.
    present_count = sum(
        item.marker.worker_count - len(item.marker.absent_workers) for item in messages
    )
    for message in messages:
        if names := [name for name in message.marker.absent_workers if name not in ignored_workers]:
            absent += len(names) * max(1, own // max(1, present_count))
            absent_names += names
            absent_worker_count += len(names)
            late_names += names
    counts = SiteCounts(
        site,
        expected=announced + absent,
        absent=absent,
        lost=sum(message.lost_count for message in messages),
        missing=absent + sum(message.missing_count for message in messages),
        absent_senders=absent_names,
        carried=carried,
    )
    return SiteStatus(
        counts,
        messages,
        absent_senders,
        worker_count,
        absent_worker_count,
        late_names,
        stage,
        upstream_fraction=max((item.marker.missing_fraction for item in messages), default=0.0),
    )


def has_enough_relayed_workers(status: SiteStatus, sync: SyncSection) -> bool:
    """A relay waits for half of its workers, since it forwards each late one in its own chunks."""
    max_count = min(max(0.5, sync.loss_limit) * status.worker_count, status.worker_count - 1)
    return not status.absent_senders or status.absent_count <= max_count


def compute_absence_limit(loss_limit: float, unread_count: int, partition_count: int) -> float:
    """Return the fraction of workers that may be absent besides the unread partitions."""
    read_count = max(partition_count - unread_count, 1)
    return max(loss_limit - unread_count * (1 - loss_limit) / read_count, 0)


def _exceeds_absence_limit(status: SiteStatus, loss_limit: float, assignment: Assignment) -> bool:
    site, absent = status.counts.site, status.counts.absent_senders
    lost = [peer for peer in assignment.lost_workers if peer.site == site]
    evicted_count = sum(peer not in assignment.workers for peer in lost)
    counted_count = sum(peer not in assignment.workers or peer.name in absent for peer in lost)
    # The name of an absent relay does not tell which workers it has.
    if assignment.substitutes and all(item.peer.role == "worker" for item in status.absent_senders):
        present = (p.name for p in assignment.workers if p.site == site and p.name not in absent)
        counted_count += max((assignment.substitutes.get(name, 0) for name in present), default=0)
    unread_count = assignment.unread_count - counted_count
    limit = compute_absence_limit(loss_limit, unread_count, len(assignment.partition_sites))
    worker_count = max(1, status.worker_count + evicted_count)
    return (status.absent_count + evicted_count) / worker_count > limit


def enforce_loss_limit(
    status: SiteStatus, sync: SyncSection, assignment: Assignment, inbox: Inbox
) -> DelayCause | None:
    """Return why the step cannot close, after requesting the retransmissions that can help."""
    allowed_count = math.floor(
        sync.loss_limit * status.counts.own - status.downstream_count + ROUNDING_TOLERANCE
    )
    lacks_workers = (
        status.absent_count > status.accepted_absent_count  # The limit may have fallen since.
        and status.stage != Stage.PRIVATE  # Late private rows count only by their size.
        and _exceeds_absence_limit(status, sync.loss_limit, assignment)
    )
    if lacks_workers or status.counts.absent > allowed_count:
        return "absent_senders"
    # What an aggregator lacks has used a part of the limit. The rest bounds the lost chunks.
    if upstream_fraction := status.upstream_fraction:
        limit = max(sync.loss_limit - upstream_fraction, 0) / max(1 - upstream_fraction, 1e-9)
        count = math.floor(limit * status.counts.own + ROUNDING_TOLERANCE)
        repairable_count = sum(message.missing_count for message in status.messages)
        allowed_count = min(allowed_count, max(count, status.counts.missing - repairable_count))
    if status.stage != Stage.FIRST:
        if status.is_awaited and not status.messages:  # Nothing shows the stage's size.
            return "absent_senders"
        return "loss" if request_excess(status, allowed_count, inbox) else None
    # A retired aggregator's last message has only residuals, so it cannot stand for its site.
    if status.absent_senders and not any(item.marker.worker_count for item in status.messages):
        return "absent_senders"
    discarded_fractions = [message.marker.discarded_fraction for message in status.messages]
    if statistics.fmean(discarded_fractions) > sync.loss_limit and request_excess(
        status, status.counts.absent, inbox
    ):
        return "discards"
    return "loss" if request_excess(status, allowed_count, inbox) else None


def request_excess(status: SiteStatus, allowed_count: int, inbox: Inbox) -> bool:
    """Return whether more than `allowed_count` chunks are missing, and if so request enough."""
    excess_count = status.counts.missing - allowed_count
    if excess_count <= 0:
        return False
    incomplete = [message for message in status.messages if message.missing_count]
    for message in incomplete:
        if message.requested_indices:
            excess_count -= message.missing_count - len(message.find_unrequested_indices())
    if excess_count > 0:
        request_count = math.ceil(excess_count * RETRANSMISSION_MARGIN)
        incomplete.sort(key=lambda message: -message.missing_count / message.marker.chunk_count)
        for message in incomplete:
            request_count -= inbox.request_chunks(message, request_count)
            if not request_count:
                break
    return True
