"""Keeps two verified replicas of each part of one checkpoint.

They are on two hosts if the job has them, and in two sites while two can store them.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable

from ltps.checkpoint.format import CheckpointId, PartInfo
from ltps.checkpoint.replication import PartLocation, Replica
from ltps.checkpoint.store import COLLECTED_STORE_ID
from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership

REPLICA_COUNT = 2
_MAX_AWAITED_FAILURE_COUNT = 2
"""After this many failed copies, a checkpoint no longer waits for a store in another site."""

Stores = dict[str, Member]
"""Servers by store id."""


def get_active_stores(servers: list[Member]) -> Stores:
    """Return the stores that receive new data: one per server, or all those of a single server."""
    store_count = None if len(servers) == 1 else 1
    return {
        report.store_id: member
        for member in servers
        for report in member.stores[:store_count]
        if report.store_id != COLLECTED_STORE_ID
    }


def list_voting_stores(servers: list[Member]) -> list[tuple[Member, messages.StoreReport]]:
    """Return one report per store id. A server's own store outranks a copy that another serves."""
    reports = [(member, report) for member in servers for report in member.stores[:1]]
    reports += [(member, report) for member in servers for report in member.stores[1:]]
    by_id: dict[str, tuple[Member, messages.StoreReport]] = {}
    for member, report in reports:
        if report.store_id != COLLECTED_STORE_ID:
            by_id.setdefault(report.store_id, (member, report))
    return list(by_id.values())


def get_host_ids(servers: Iterable[Member]) -> set[str]:
    return {member.slot.host_id for member in servers}


def list_replicas(servers: list[Member], checkpoint_id: CheckpointId) -> dict[str, Stores]:
    """Return, by part, the stores that list a file which is not known to be corrupt."""
    replicas: dict[str, Stores] = {}
    for member in servers:
        for report in member.stores:
            lists = (parts for key, parts in report.parts if key == checkpoint_id)
            for part in itertools.chain.from_iterable(lists):
                if (checkpoint_id, part, report.store_id) not in member.corrupt_replicas:
                    replicas.setdefault(part, {})[report.store_id] = member
    return replicas


def sort_replicas(stores: Stores, reader: Member) -> list[Replica]:
    """Return the replicas in `stores`, nearest to `reader` first.

    Another server that is slow or drained comes last: its link is needed for its handovers.
    """
    nearest = sorted(stores.items(), key=lambda item: -_get_proximity(item[1], reader))
    nearest.sort(key=lambda item: bool(item[1].exclusion) and item[1] is not reader)
    nearest.sort(key=lambda item: item[1].has_hung_store)
    return [Replica(member.peer, store_id) for store_id, member in nearest]


class ReplicaSet:
    def __init__(
        self,
        membership: Membership,
        clock: ActiveClock,
        get_host_count: Callable[[], int],
        checkpoint_id: CheckpointId,
        parts: dict[str, PartInfo],
    ) -> None:
        self.checkpoint_id = checkpoint_id
        self.parts = dict(parts)
        self.last_error: str | None = None
        self._membership = membership
        self._clock = clock
        self._get_host_count = get_host_count
        self._verified: dict[str, Stores] = {}
        self._memory_holders: dict[str, Member] = {}
        self._copies: dict[str, dict[str, list[Member]]] = {}
        """By part and destination store: the destination, then the first source."""
        self._copied_bytes: Counter[str] = Counter()
        self._link_copy_counts: Counter[tuple[str, str]] = Counter()
        """By source and destination site. The busiest link decides when a checkpoint is saved."""
        self._failure_times: dict[str, float] = {}
        self._failure_counts: Counter[str] = Counter()
        self._awaited_sites: set[str] = set()
        """Those with a store that can be expected to accept a copy."""
        self._rechecked: set[tuple[str, str]] = set()
        """The parts and stores that were asked to verify a replica which a reader had rejected."""

    def add_part(self, member: Member, created: messages.PartCreated) -> None:
        self.parts[created.part] = created.info
        if created.store_id is None:
            self._memory_holders[created.part] = member
            self._failure_times[member.stores[0].store_id] = self._clock.now
        else:
            self._verified.setdefault(created.part, {})[created.store_id] = member

    def handle_copy_result(self, member: Member, result: messages.CopyEnded) -> None:
        """A copy that was given up may still succeed."""
        was_planned = self._copies.get(result.part, {}).pop(result.store_id, None) is not None
        if result.error is None:
            self._failure_times.pop(result.store_id, None)
            self._verified.setdefault(result.part, {})[result.store_id] = member
            self._rechecked.discard((result.part, result.store_id))
        elif was_planned:
            self._failure_times[result.store_id] = self._clock.now
            self._failure_counts[result.store_id] += 1
            self.last_error = f"{member.peer.name}: {result.error}"

    def get_holders(self, part: str) -> Stores:
        """Return the stores that have verified `part`, and whose latest report lists it."""
        return {
            store_id: member
            for store_id, member in self._verified.get(part, {}).items()
            if member.is_responsive
            and member.keeps_replicas
            and (self.checkpoint_id, part, store_id) not in member.corrupt_replicas
            and store_id in member.list_part_stores(self.checkpoint_id, part)
        }

    def find_incomplete_parts(self) -> list[str]:
        return [part for part in self.parts if not self._is_redundant(self.get_holders(part))]

    def find_lost_parts(self) -> list[str]:
        """Return the parts whose every replica is deleted or has failed a second verification."""
        return [
            part
            for part, stores in self._verified.items()
            if part not in self._memory_holders
            and not self._copies.get(part)
            and all(
                (part, store_id) in self._rechecked
                or store_id not in member.list_part_stores(self.checkpoint_id, part)
                for store_id, member in stores.items()
            )
        ]

    def describe_wait(self) -> str:
        keepers = (item for item in self._membership.get_members("server") if item.keeps_replicas)
        if len(get_host_ids(keepers)) < self._get_host_count():
            return "only one host with servers is running"
        return self.last_error or "still copying"

    def request_copies(self, servers: list[Member]) -> None:
        """Start a copy to a store of `servers` for each replica that is missing."""
        self._memory_holders = {
            part: member
            for part, member in self._memory_holders.items()
            if not self.get_holders(part)
        }
        for part, copies in self._copies.items():
            self._copies[part] = {
                store_id: members
                for store_id, members in copies.items()
                if all(member.is_responsive for member in members)
            }
        keepers = [member for member in servers if member.keeps_replicas]
        stores = {key: m for key, m in get_active_stores(keepers).items() if not m.has_hung_store}
        self._awaited_sites = {
            member.peer.site
            for store_id, member in stores.items()
            if self._failure_counts[store_id] < _MAX_AWAITED_FAILURE_COUNT
        }
        candidates = {
            store_id: member
            for store_id, member in stores.items()
            if self._clock.has_elapsed(self._failure_times.get(store_id, -math.inf))
        }
        sites = _get_sites(candidates)
        parts = [p for p in self.parts if self._needs_copy(self._get_planned_stores(p), sites)]
        if not parts:
            return
        listed = list_replicas(self._membership.get_members("server"), self.checkpoint_id)
        for part in parts:
            if part in listed or part in self._memory_holders:
                self._copy_part(part, listed.get(part, {}), candidates)
            else:
                self._recheck_part(part, servers)

    def _is_redundant(self, stores: Stores) -> bool:
        return self._spans_hosts(stores) and not _lacks_second_site(stores, self._awaited_sites)

    def _spans_hosts(self, stores: Stores) -> bool:
        host_count = len(get_host_ids(stores.values()))
        return len(stores) >= REPLICA_COUNT and host_count >= self._get_host_count()

    def _needs_copy(self, planned: Stores, sites: set[str]) -> bool:
        return not self._spans_hosts(planned) or _lacks_second_site(planned, sites)

    def _recheck_part(self, part: str, servers: list[Member]) -> None:
        """Have the holders of rejected replicas verify them: a read error may be transient."""
        location = PartLocation(self.checkpoint_id, part, self.parts[part], [])
        for member in servers:
            for store_id in member.list_part_stores(self.checkpoint_id, part):
                if store_id != COLLECTED_STORE_ID and (part, store_id) not in self._rechecked:
                    self._rechecked.add((part, store_id))
                    self._copies.setdefault(part, {})[store_id] = [member]
                    self._membership.send_message(member, messages.CopyPart(location, store_id))

    def _get_planned_stores(self, part: str) -> Stores:
        copies = self._copies.get(part, {})
        stores = self.get_holders(part) | {key: members[0] for key, members in copies.items()}
        return {key: member for key, member in stores.items() if not member.has_hung_store}

    def _copy_part(self, part: str, listed: Stores, candidates: Stores) -> None:
        planned = self._get_planned_stores(part)
        sources = self.get_holders(part) | listed
        # Filling the site with the most idle stores first leaves a remote one for the last part.
        idle_counts = Counter(
            member.peer.site
            for store_id, member in candidates.items()
            if 2 * self._copied_bytes[store_id] < self.parts[part].size
        )

        host_loads: Counter[str] = Counter()
        for key, server in candidates.items():
            host_loads[server.slot.host_id] += self._copied_bytes[key]

        def get_link(member: Member) -> tuple[str, str]:
            return min(_get_sites(planned), default=""), member.peer.site

        def get_cost(store_id: str) -> tuple[int, ...]:
            member = candidates[store_id]
            return (
                member.slot.host_id in get_host_ids(planned.values()),
                store_id in self._failure_times,
                store_id not in listed,
                max((_get_proximity(member, peer) for peer in planned.values()), default=0),
                round(self._copied_bytes[store_id] / self.parts[part].size),
                round(host_loads[member.slot.host_id] / self.parts[part].size),
                self._link_copy_counts[get_link(member)],
                -idle_counts[member.peer.site],
            )

        holder = self._memory_holders.get(part)
        has_source, sites = sources or (holder and holder.is_responsive), _get_sites(candidates)
        while has_source and self._needs_copy(planned, sites):
            used_sites: set[str] = set()
            used_hosts = get_host_ids(planned.values()) if len(planned) >= REPLICA_COUNT else set()
            if self._spans_hosts(planned):  # The sites of `ltps run` share one host.
                used_sites, used_hosts = _get_sites(planned), set()
            unused = (
                key
                for key, server in candidates.items()
                if key not in planned
                and server.slot.host_id not in used_hosts
                and server.peer.site not in used_sites
            )
            store_id = min(unused, key=get_cost, default=None)
            if store_id is None:
                return
            self._link_copy_counts[get_link(candidates[store_id])] += 1
            member = planned[store_id] = candidates[store_id]
            self._copied_bytes[store_id] += self.parts[part].size
            others = {key: source for key, source in sources.items() if key != store_id}
            replicas = sort_replicas(others, member)
            if holder:
                replicas.append(Replica(holder.peer, None))
            source = self._membership.members.get(replicas[0].peer.peer_id) if replicas else None
            self._copies.setdefault(part, {})[store_id] = [member, source or member]
            location = PartLocation(self.checkpoint_id, part, self.parts[part], replicas)
            self._membership.send_message(member, messages.CopyPart(location, store_id))


def _get_sites(stores: Stores) -> set[str]:
    return {member.peer.site for member in stores.values()}


def _lacks_second_site(stores: Stores, available_sites: set[str]) -> bool:
    sites = _get_sites(stores)
    return len(sites) < REPLICA_COUNT and not available_sites <= sites


def _get_proximity(first: Member, second: Member) -> int:
    """Return a rank of the failure domains that two processes share: site, host and process."""
    is_same_host = first.slot.host_id == second.slot.host_id
    return (first.peer.site == second.peer.site) + 2 * is_same_host + (first is second)
