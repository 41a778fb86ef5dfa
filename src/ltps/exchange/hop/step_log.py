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
    BucketAbsence,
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
    local_count: int = 0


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
        self._context = context
        self._hop: Hop = hop
        self.shards = shards
        self.served_shard_count = 1
        self.dense_checksums: dict[int, int] = {}
        """By shard: an owner's, for the next `log_step`."""
        self.refused_count = self._repeated_count = 0
        self._summed_parts: dict[int, set[tuple[object, ...]]] = defaultdict(set)
        """By step. A part that is summed again adds only to `_repeated_count`."""
        self._records: dict[int, _Record] = defaultdict(_Record)
        self._groups: dict[tuple[int, str, str], _Group] = defaultdict(_Group)
        """By step, site and role."""
        limit = context.config.sync.loss_limit
        self._monitors: dict[str, LinkMonitor] = defaultdict(lambda: LinkMonitor(limit))

    def record_parts(self, inbox: StepInbox, parts: list[Part]) -> None:
        """Call this for all that is summed."""
        for part in parts:
            client, header = part.client, part.header
            key = (
                client,
                header.bucket,
                header.provenance.number,
                part.chunk_count,
                part.missing_count,
            )
            if key in self._summed_parts[inbox.step]:
                self._repeated_count += part.chunk_count - part.missing_count
                continue
            self._summed_parts[inbox.step].add(key)
            group = self._groups[inbox.step, client.peer.site, client.peer.role]
            group.sent_count += part.chunk_count
            group.missing_count += part.missing_count
            group.lost_count += part.lost_count
            group.local_count += part.chunk_count * (client.peer == self._context.identity)
            if client not in inbox.summed_clients:
                inbox.summed_clients.add(client)
                group.clients.append(client)
        if self._hop == "aggregator" and parts:
            groups = [group for key, group in self._groups.items() if key[0] == inbox.step]
            sent_count = max(sum(group.sent_count for group in groups), 1)
            self._context.local_loss_fraction = sum(item.lost_count for item in groups) / sent_count

    def record_omissions(self, step: int, bucket: int, status: SiteStatus) -> None:
        record = self._records[step]
        record.missing_fraction = max(record.missing_fraction, status.missing_fraction)
        if status.silent_clients or (status.absent_workers and self._hop != "shard"):
            counts = record.get_site(status.site)
            counts.absent += status.absent_chunk_count
            names = [client.peer.name for client in status.silent_clients]
            if self._hop != "shard":
                names = list_worker_names(status.absent_workers)
            row_names = set(counts.row_absent_senders or ())
            if bucket in self._context.topology.tiles:
                row_names.difference_update(names)
            else:
                row_names.update(set(names).difference(counts.absent_senders))
            counts.row_absent_senders = sorted(row_names) or msgspec.UNSET
            counts.absent_senders = sorted({*counts.absent_senders, *names})
            sizes = status.absent_workers.bit_count(), status.due_workers.bit_count(), len(names)
            absences = counts.bucket_absences = counts.bucket_absences or []
            if absences and msgspec.structs.astuple(absences[-1])[:3] == sizes:
                absences[-1].bucket_count += 1
            else:
                absences.append(BucketAbsence(*sizes))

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
        context, record = self._context, self._records[step]
        messages = self._take_groups(step, record)
        summed_count = sum(group.accepted_chunk_count for group in messages) + self._repeated_count
        sites = sorted(record.sites.values(), key=lambda counts: counts.site)
        for counts in sites:
            counts.expected += counts.absent
            counts.missing += counts.absent
            self._monitor_link(step, counts)
        del self._records[step]
        fractions = [record.missing_fraction, *(counts.missing_fraction for counts in sites)]
        event = StepClosed(
            self._hop,
            context.generation,
            self.shards[0],
            step,
            record.interval_ms,
            missing_fraction=0.0,
            end_to_end_missing_fraction=round(max(fractions), 5),
            delay_cause=min((cause for _, cause in record.delays), default=None),
            worker_count=worker_count,
            sites=sites,
            messages=messages,
            summed_chunk_count=summed_count,
            oldest_origin_step=min((group.step for group in messages), default=None),
            refused_chunk_count=self.refused_count,
            hyperparameter_checksum=checksum,
            divisor=context.config.cluster.worker_count if self._hop == "shard" else 1,
            estimate_ratio=estimate_ratio,
            served_shard_count=self.served_shard_count,
            dense_checksum=self.dense_checksums.get(self.shards[0]),
        )
        if self._hop == "shard":
            event.local_loss_fraction = round(context.local_loss_fraction, 5)
        elif self._hop == "aggregator":
            event.divides_site = context.topology.has_aggregators(context.identity.site)
        expected_count = max(sum(counts.expected for counts in sites), 1)
        event.missing_fraction = round(event.count_missing_chunks() / expected_count, 5)
        if record.arrivals:
            self._add_times(event, record, now)
        context.events.emit(event)
        for shard in self.shards[1:]:
            copy = msgspec.structs.replace(event, shard=shard, messages=[], is_copy=True)
            copy.dense_checksum = self.dense_checksums.get(shard)
            context.events.emit(copy)
        self.dense_checksums = {}
        self.refused_count = self._repeated_count = 0
        oldest_step = step - context.config.sync.staleness_bound - 1
        for key in [key for key in self._summed_parts if key < oldest_step]:
            del self._summed_parts[key]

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
                counts.local += group.local_count
        return messages

    def _monitor_link(self, step: int, counts: SiteCounts) -> None:
        """Loss above the limit has delayed the step until its repairs arrived."""
        context, monitor, sent_count = (
            self._context,
            self._monitors[counts.site],
            counts.transmitted,
        )
        if counts.lost > context.config.sync.loss_limit * (counts.expected - counts.absent):
            self.log_delay(step, counts.site, counts.lost / sent_count, "loss", [])
        if sent_count and (fraction := monitor.record_step(sent_count, counts.lost)) is not None:
            event_type = LinkDegraded if monitor.is_degraded else LinkRecovered
            for shard in self.shards:
                link = f"site:{counts.site}", context.identity.name, shard
                context.events.emit(event_type(*link, step, round(fraction, 4)))


def _compress_indices(indices: list[int]) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for index in indices:
        if ranges and ranges[-1][1] == index - 1:
            ranges[-1] = (ranges[-1][0], index)
        else:
            ranges.append((index, index))
    return ranges
