"""The events of one hop's steps."""

from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from ltps.exchange.context import Context
from ltps.exchange.hop.inbox import Part, StepInbox
from ltps.exchange.hop.link_monitor import LinkMonitor
from ltps.exchange.hop.loss_limit import SiteStatus
from ltps.exchange.hop.roster import Client, list_worker_names
from ltps.exchange.wire.payloads import FIRST_TILE, SHARED
from ltps.logs.exchange_events import (
    DelayCause,
    DiscardReason,
    GradientDiscarded,
    Hop,
    LinkDegraded,
    LinkRecovered,
    MessageGroup,
    SiteCounts,
    StepClosed,
    StepDelayed,
)


@dataclass(slots=True)
class _Group:
    """The summed messages of one site, sender role and step."""

    clients: list[Client] = field(default_factory=list)
    """Those that no earlier event lists for the step."""
    sent_count: int = 0
    missing_count: int = 0
    lost_count: float = 0.0


@dataclass(slots=True)
class _Record:
    sites: dict[str, SiteCounts] = field(default_factory=dict)
    missing_fraction: float = 0.0
    """Of the least complete site and bucket."""
    delays: dict[tuple[str, DelayCause], set[str]] = field(default_factory=dict)
    interval_ms: float | None = None
    close_time: float = 0.0
    bucket_close_times: dict[int, float] = field(default_factory=dict)
    arrivals: list[tuple[float, str]] = field(default_factory=list)

    def get_site(self, site: str) -> SiteCounts:
        return self.sites.setdefault(site, SiteCounts(site, 0, 0, 0, 0, []))


class StepLog:
    def __init__(self, context: Context, hop: Hop, shards: list[int]) -> None:
        """A server's shards share their messages, which the event of the first one lists."""
        self._context = context
        self._hop: Hop = hop
        self.shards = shards
        self.served_shard_count = 1
        self._records: dict[int, _Record] = defaultdict(_Record)
        self._groups: dict[tuple[int, str, str], _Group] = defaultdict(_Group)
        """By step, site and role."""
        limit = context.config.sync.loss_limit
        self._monitors: dict[str, LinkMonitor] = defaultdict(lambda: LinkMonitor(limit))

    def record_parts(self, inbox: StepInbox, parts: list[Part]) -> None:
        """Call this for all that is summed."""
        for part in parts:
            client = part.client
            group = self._groups[inbox.step, client.peer.site, client.peer.role]
            group.sent_count += part.chunk_count
            group.missing_count += part.missing_count
            group.lost_count += part.lost_count
            if client not in inbox.summed_clients:
                inbox.summed_clients.add(client)
                group.clients.append(client)

    def record_omissions(self, step: int, status: SiteStatus) -> None:
        record = self._records[step]
        record.missing_fraction = max(record.missing_fraction, status.missing_fraction)
        if status.silent_clients or (status.absent_workers and self._hop != "shard"):
            counts = record.get_site(status.site)
            counts.absent += status.absent_chunk_count
            names = [client.peer.name for client in status.silent_clients]
            if self._hop != "shard":
                names = list_worker_names(status.absent_workers)
            counts.absent_senders = sorted({*counts.absent_senders, *names})

    def record_quorum(self, step: int, site: str, fraction: float, names: list[str]) -> None:
        counts = self._records[step].get_site(site)
        counts.omitted_worker_fraction, counts.omitted_senders = round(fraction, 5), names

    def record_bucket_close(self, step: int, bucket: int, now: float) -> None:
        self._records[step].bucket_close_times[bucket] = now

    def record_critical_close(
        self, inbox: StepInbox, interval_ms: float | None, now: float
    ) -> None:
        record = self._records[inbox.step]
        record.interval_ms, record.close_time = interval_ms, now
        record.arrivals = sorted(
            (time, item.peer.name) for item, time in inbox.arrival_times.items()
        )

    def log_delay(
        self, step: int, site: str, missing_fraction: float, cause: DelayCause, names: list[str]
    ) -> None:
        """Log each cause once per site and step, and each worker that the step may not omit."""
        delays = self._records[step].delays
        logged_names = delays.get((site, cause))
        if logged_names is None or (cause == "computing_workers" and set(names) - logged_names):
            delays[site, cause] = {*names, *(logged_names or ())}
            for shard in self.shards:
                source = self._hop, self._context.generation, shard, step, site
                self._context.events.emit(
                    StepDelayed(*source, round(missing_fraction, 4), cause, names)
                )

    def log_step(
        self,
        step: int,
        worker_count: int,
        checksum: int | None,
        now: float,
        estimate_ratio: float = 0.0,
    ) -> None:
        """Call this once all buckets of `step` have closed."""
        context, record = self._context, self._records.pop(step, _Record())
        messages = self._take_groups(step, record)
        sites = sorted(record.sites.values(), key=lambda counts: counts.site)
        for counts in sites:
            counts.expected += counts.absent
            counts.missing += counts.absent
            self._monitor_link(step, counts)
        lost_count = sum(counts.lost + counts.absent for counts in sites)
        fractions = [record.missing_fraction, *(counts.missing_fraction for counts in sites)]
        event = StepClosed(
            self._hop,
            context.generation,
            self.shards[0],
            step,
            record.interval_ms,
            missing_fraction=round(lost_count / max(1, sum(item.expected for item in sites)), 5),
            end_to_end_missing_fraction=round(max(fractions), 5),
            delay_cause=min((cause for _, cause in record.delays), default=None),
            worker_count=worker_count,
            sites=sites,
            messages=messages,
            summed_chunk_count=sum(group.accepted_chunk_count for group in messages),
            oldest_origin_step=min((group.step for group in messages), default=None),
            duplicate_chunk_count=0,
            refused_chunk_count=0,
            hyperparameter_checksum=checksum,
            divisor=context.config.cluster.worker_count if self._hop == "shard" else 1,
            estimate_ratio=estimate_ratio,
            served_shard_count=self.served_shard_count,
        )
        if record.arrivals:
            self._add_times(event, record, now)
        context.events.emit(event)
        for shard in self.shards[1:]:
            context.events.emit(
                msgspec.structs.replace(event, shard=shard, messages=[], summed_chunk_count=0)
            )

    def _add_times(self, event: StepClosed, record: _Record, now: float) -> None:
        def measure_lead_ms(time: float) -> float:
            return round(1000 * (record.close_time - time), 2)

        arrivals, times = record.arrivals, record.bucket_close_times
        event.first_message_ms, event.median_message_ms, event.last_message_ms = (
            measure_lead_ms(arrivals[index][0]) for index in (0, len(arrivals) // 2, -1)
        )
        event.last_sender, event.close_time = arrivals[-1][1], round(record.close_time, 4)
        event.first_tile_ms = measure_lead_ms(times[FIRST_TILE])
        event.last_tile_ms = measure_lead_ms(
            max(map(times.__getitem__, self._context.topology.tiles))
        )
        if SHARED in times:
            event.dense_stage_ms = measure_lead_ms(times[SHARED]) or None
            event.private_stage_ms = round(1000 * (now - record.close_time), 2)

    def close(self, reason: DiscardReason) -> None:
        """Record that messages were summed which no step's event lists."""
        if self._groups:
            source = self._context.generation, self.shards[0], min(self._groups)[0]
            self._context.events.emit(GradientDiscarded(*source, reason, 0, {}, False))

    def _take_groups(self, step: int, record: _Record) -> list[MessageGroup]:
        messages = []
        for key in sorted(key for key in self._groups if key[0] <= step):
            (origin_step, site, role), group = key, self._groups.pop(key)
            peers = sorted((client.peer for client in group.clients), key=lambda peer: peer.index)
            messages.append(
                MessageGroup(
                    site,
                    origin_step,
                    role,
                    _compress_indices([peer.index for peer in peers]),
                    group.sent_count,
                    group.sent_count - group.missing_count,
                    relay_ids=[peer.peer_id[:4].hex() for peer in peers if role == "relay"],
                )
            )
            if origin_step == step:
                counts = record.get_site(site)
                counts.expected += group.sent_count
                counts.missing += group.missing_count
                counts.lost += round(group.lost_count)
        return messages

    def _monitor_link(self, step: int, counts: SiteCounts) -> None:
        monitor, sent_count = self._monitors[counts.site], counts.expected - counts.absent
        if sent_count and (fraction := monitor.record_step(sent_count, counts.lost)) is not None:
            link = f"site:{counts.site}", self._context.identity.name, self.shards[0]
            event_type = LinkDegraded if monitor.is_degraded else LinkRecovered
            self._context.events.emit(event_type(*link, step, round(fraction, 4)))


def _compress_indices(indices: list[int]) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for index in indices:
        if ranges and ranges[-1][1] == index - 1:
            ranges[-1] = (ranges[-1][0], index)
        else:
            ranges.append((index, index))
    return ranges
