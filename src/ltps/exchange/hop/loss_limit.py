"""What a bucket lacks of each site's gradient, and whether that is within `sync.loss_limit`."""

from dataclasses import dataclass, field

from ltps.exchange.context import Context
from ltps.exchange.hop.inbox import Gathering, Inbox, Part
from ltps.exchange.hop.lateness import compute_absence_limit
from ltps.exchange.hop.roster import (
    Client,
    Roster,
    create_mask,
    create_site_masks,
    list_worker_names,
)
from ltps.link.flows import PartialPayload
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.exchange_events import Hop

RELAY_ABSENCE_LIMIT = 0.5
"""The next hop counts a relay's late workers against the loss limit."""
_ROUNDING_TOLERANCE = 1e-9


@dataclass(slots=True)
class SiteStatus:
    """What a bucket has of one site's gradient."""

    site: str
    due_workers: int = 0
    absent_workers: int = 0
    """Those whose gradient has yet to arrive."""
    exited_workers: int = 0
    """Those whose gradient will never arrive, although they are not evicted. They count as due."""
    silent_clients: dict[Client, int] = field(default_factory=dict)
    """Those of which nothing can be summed, with their due workers."""
    partials: list[Part] = field(default_factory=list)
    """An aggregator's message is listed for every site whose workers it holds."""
    chunk_count: int = 0
    """Of the other clients' messages."""
    lost_count: float = 0.0
    """The part of `chunk_count` that this hop or an earlier one lacks."""

    @property
    def missing_workers(self) -> int:
        return self.absent_workers | self.exited_workers

    @property
    def absent_fraction(self) -> float:
        return self.missing_workers.bit_count() / max(self.due_workers.bit_count(), 1)

    @property
    def absent_chunk_count(self) -> int:
        """An estimate for the logs. It may be 0, since a relay's chunk has several workers."""
        absent_count = self.absent_workers.bit_count()
        present_count = (self.due_workers & ~self.missing_workers).bit_count()
        return self.chunk_count * absent_count // present_count if present_count else absent_count

    @property
    def missing_fraction(self) -> float:
        """A worker counts by its share of the site, and a lost chunk by its share of the rest."""
        lost_fraction = self.lost_count / max(self.chunk_count, 1)
        return self.absent_fraction + (1 - self.absent_fraction) * lost_fraction

    def list_sender_names(self, workers: int) -> list[str]:
        """A silent client stands for its workers, since this hop cannot tell which one is late."""
        names = []
        for client, mask in self.silent_clients.items():
            if mask & workers:
                names.append(client.peer.name)
                workers &= ~mask
        return names + list_worker_names(workers)


class LossLimit:
    def __init__(self, context: Context, hop: Hop, roster: Roster, inbox: Inbox) -> None:
        self._context = context
        self._hop = hop
        self._roster = roster
        self._inbox = inbox
        self.site_masks = create_site_masks(context.assignment.partition_sites)
        self._live_ids: tuple[list[Peer], set[PeerId]] = [], set()
        """With the workers of which they were computed."""

    def _get_live_ids(self) -> set[PeerId]:
        if (workers := self._context.assignment.workers) is not self._live_ids[0]:
            self._live_ids = workers, {worker.peer_id for worker in workers}
        return self._live_ids[1]

    def find_exited_workers(self, gathering: Gathering) -> int:
        """Return the workers that their first hop has removed, and this server has not evicted.

        A relay's gradients can show a removal before its `ClientState` does.
        """
        if self._hop == "relay":
            return 0
        step, roster = gathering.step, self._roster
        mask = create_mask(
            member
            for member in roster.removed_members
            if member.delivery and member.delivery.first_incomplete_step <= step
            if not member.is_due(step) and member.peer_id in self._get_live_ids()
        )
        for client, due_workers in roster.get_due_clients(step).items():
            if (inflow := gathering.inflows.get(client)) and inflow.is_settled:
                mask |= due_workers & ~inflow.contributors
        return mask

    def measure_sites(
        self, gathering: Gathering, partials: dict[Client, PartialPayload] | None = None
    ) -> list[SiteStatus]:
        exited_workers = self.find_exited_workers(gathering)
        statuses = {
            site: SiteStatus(site, mask & exited_workers, exited_workers=mask & exited_workers)
            for site, mask in self.site_masks.items()
        }
        due_clients = self._roster.get_due_clients(gathering.step)
        for client, due_workers in due_clients.items():
            inflow = gathering.inflows.get(client)
            part, is_silent = inflow and inflow.partial, not (inflow and inflow.chunk_count)
            if partials and client in partials:
                part = self._inbox.read_partial_message(client, partials[client])
            if part:
                provenance = part.header.provenance
                contributors = int.from_bytes(provenance.contributors, "little")
                chunk_count, kept_count = part.chunk_count, part.chunk_count - part.missing_count
                lost_count = chunk_count - kept_count * (1 - provenance.lost_fraction)
            elif inflow and not is_silent:
                contributors = due_workers if inflow.is_settled else inflow.contributors
                chunk_count = inflow.chunk_count
                lost_count = inflow.lost_fraction * chunk_count
            else:
                contributors, chunk_count, lost_count = 0, 0, 0.0
            for site in [site for site, mask in self.site_masks.items() if mask & due_workers]:
                status, workers = statuses[site], due_workers & self.site_masks[site]
                status.due_workers |= workers
                status.absent_workers |= workers & ~contributors
                status.chunk_count += chunk_count
                status.lost_count += lost_count
                if is_silent and not part:
                    status.silent_clients[client] = workers
                elif is_silent and part:
                    status.partials.append(part)
        return list(statuses.values())

    def is_exceeded(self, status: SiteStatus) -> bool:
        limit = self._context.config.sync.loss_limit
        if status.missing_workers == status.due_workers:
            return True
        if self._hop == "relay":
            return status.absent_fraction > max(limit, RELAY_ABSENCE_LIMIT)
        if self._hop == "shard" and not (status.silent_clients or status.partials):
            return False  # The site's aggregator has applied the limit.
        if status.missing_fraction > limit + _ROUNDING_TOLERANCE:
            return True
        has_aggregators = self._context.topology.has_aggregators(status.site)
        if self._hop == "shard" and any(
            part.missing_count > limit * part.chunk_count
            for part in status.partials
            if not has_aggregators or part.client.peer.site != status.site
        ):
            return True  # The logs count each of these messages for the site of its sender.
        return bool(status.missing_workers) and self._exceeds_absence_limit(status)

    def _exceeds_absence_limit(self, status: SiteStatus) -> bool:
        """The missing workers share the limit with the partitions that have no reader."""
        assignment = self._context.assignment
        lost = [peer for peer in assignment.lost_workers if peer.site == status.site]
        evicted_workers = create_mask(peer for peer in lost if peer not in assignment.workers)
        missing_workers = status.missing_workers | evicted_workers
        due_workers = status.due_workers | evicted_workers
        unread_count = assignment.unread_count - (create_mask(lost) & missing_workers).bit_count()
        if assignment.substitutes:
            names = list_worker_names(due_workers & ~missing_workers)
            unread_count -= max((assignment.substitutes.get(name, 0) for name in names), default=0)
        limit = compute_absence_limit(
            self._context.config.sync.loss_limit, unread_count, len(assignment.partition_sites)
        )
        return missing_workers.bit_count() / due_workers.bit_count() > limit
