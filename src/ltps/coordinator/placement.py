"""Chooses the servers and workers that can all reach each other, and places shards on servers."""

import itertools
from collections import Counter

from ltps.checkpoint.format import get_shard_part_name
from ltps.control.clock import ActiveClock
from ltps.control.messages import Slot
from ltps.control.reachability import UNREACHABLE_TIMEOUT_COUNT
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.coordinator.replicas import REPLICA_COUNT, Stores, get_host_ids
from ltps.link.interfaces import BLOCKED_PATH_ADVICE
from ltps.tensors.layout import Layout


class Connectivity:
    """The pairs of members that reach the coordinator but not each other."""

    def __init__(self, membership: Membership, clock: ActiveClock) -> None:
        self.usable_servers: list[Member] = []
        """The responsive servers, without a greedy vertex cover of the failed paths."""
        self.replica_servers: list[Member] = []
        """Those, and if they are on one host, the others that have no failed path to them."""
        self.needs_all_workers = False
        """Set for the final script code, which no other worker can run: servers leave instead."""
        self._needs_first_worker = False
        self._membership = membership
        self._clock = clock
        self._failed_paths: list[tuple[Member, Member]] = []
        self._healthy_time = clock.now
        self._unreachable_servers: dict[Member, list[Member]] = {}
        self._suspect_slots: set[Slot] = set()

    @property
    def is_settled(self) -> bool:
        """Whether all members had time to report the partition that the first one noticed."""
        return self._clock.has_elapsed(self._healthy_time, 1.25)

    def require_first_worker(self) -> None:
        """If worker 0 has failed paths, its servers leave instead of it, for this whole term."""
        self._needs_first_worker |= any(_is_first_worker(item) for item, _ in self._failed_paths)

    def update_paths(self, servers: list[Member], generation: int) -> None:
        # A member that has just returned may still be reported, or report others, as unreachable.
        stable = {
            member.peer.index: member
            for member in servers
            if self._clock.has_elapsed(member.responsive_since)
        }
        self._unreachable_servers = {
            member: [stable[index] for index in indexes if index in stable]
            for member in self._membership.members.values()
            if member.heartbeat
            and (indexes := member.heartbeat.unreachable_servers)
            and member.is_responsive
            and self._clock.has_elapsed(member.responsive_since)
        }
        self._failed_paths = [
            (member, server)
            for member, unreachable in self._unreachable_servers.items()
            for server in unreachable
        ]
        if not self._failed_paths:
            self._healthy_time = self._clock.now
        paths = self._failed_paths if self.is_settled else []
        excluded = _cover_paths(paths, generation, self.needs_all_workers, self._needs_first_worker)
        usable = [member for member in servers if member not in excluded]
        replica_servers = self._add_replica_servers(usable, servers)
        if not usable or len(replica_servers) < REPLICA_COUNT:
            usable = replica_servers = servers
        self.usable_servers, self.replica_servers = usable, replica_servers

    def _add_replica_servers(self, usable: list[Member], servers: list[Member]) -> list[Member]:
        """A server that only workers or other unusable servers cannot reach can store replicas."""
        selected = list(usable)
        if len(get_host_ids(usable)) < REPLICA_COUNT:
            paths = set(self._failed_paths)
            for member in (item for item in servers if item not in usable):
                if not any((member, item) in paths or (item, member) in paths for item in selected):
                    selected.append(member)
        return selected

    def find_unreachable_server(self, worker: Member, servers: list[Member]) -> Member | None:
        unreachable = self._unreachable_servers.get(worker, ())
        server = next((member for member in unreachable if member in servers), None)
        if server:
            self._suspect_slots.add(worker.slot)
        return server

    def can_join(self, worker: Member, servers: list[Member]) -> bool:
        """Return whether `worker` is ready for a generation whose shards are on `servers`."""
        if worker.declaration is None or self.find_unreachable_server(worker, servers):
            return False
        if worker.heartbeat and worker.heartbeat.has_reached_all_servers:
            self._suspect_slots.discard(worker.slot)
        # The successor of a partitioned worker first has to probe, or it would stall the job again.
        return worker.slot not in self._suspect_slots or self._clock.has_elapsed(
            worker.registration_time, UNREACHABLE_TIMEOUT_COUNT + 1
        )

    def describe_failed_paths(self) -> str:
        paths = format_names(
            f"{source.peer.name} cannot reach {server.peer.name}"
            for source, server in self._failed_paths
        )
        return "; ".join(filter(None, [paths, self.describe_blocked_path()]))

    def describe_blocked_path(self) -> str | None:
        """Name a failed path of a process that has not yet reached every server."""
        for source, server in self._failed_paths:
            if source.heartbeat and not source.heartbeat.has_reached_all_servers:
                host, port = server.peer.address
                path = f"{source.peer.address[0]} gets no answer from UDP {host}:{port}"
                return f"{path}: {BLOCKED_PATH_ADVICE}"
        return None


def place_shards(
    servers: list[Member], layout: Layout, sites: list[str], replicas: dict[str, Stores]
) -> list[Member]:
    """Return each shard's server: one in its home's site, or any if that site has none."""
    ordered = _sort_servers([member for member in servers if not member.exclusion] or servers)
    placement: dict[int, Member] = {}
    homeless_shards: list[int] = []
    for home, group in itertools.groupby(range(layout.shard_count), layout.get_home):
        shards = list(group)
        if local := [member for member in ordered if member.peer.site == sites[home]]:
            _assign_shards(placement, shards, local[: len(shards)], replicas)
        else:
            homeless_shards += shards
    owners = dict.fromkeys(placement.values())
    spares = [member for member in ordered if member not in owners][: len(homeless_shards)]
    _assign_shards(placement, homeless_shards, [*spares, *owners], replicas)
    return [placement[shard] for shard in range(layout.shard_count)]


def _sort_servers(servers: list[Member]) -> list[Member]:
    """Return them in an order whose every prefix is spread over hosts and sites."""
    host_counts: Counter[tuple[str, str]] = Counter()
    site_counts: Counter[tuple[str, int]] = Counter()
    ranks = {}
    for member in servers:
        site = member.peer.site
        host_counts[site, member.slot.host_id] += 1
        host_rank = host_counts[site, member.slot.host_id]
        site_counts[site, host_rank] += 1
        ranks[member] = (host_rank, site_counts[site, host_rank])
    return sorted(servers, key=ranks.__getitem__)


def _assign_shards(
    placement: dict[int, Member],
    shards: list[int],
    servers: list[Member],
    replicas: dict[str, Stores],
) -> None:
    """Add `shards` evenly: each on the server with its index, or else on a replica if possible."""
    loads = Counter(placement.values())
    holders = {i: list(replicas.get(get_shard_part_name(i), {}).values()) for i in shards}
    preferences = [(item.peer.index, item) for item in servers if item.peer.index in holders]
    preferences += [(i, item) for i in shards for item in holders[i] if item in servers]
    for shard, member in preferences:
        if shard not in placement and not loads[member]:
            placement[shard], loads[member] = member, 1
    for shard in (shard for shard in shards if shard not in placement):
        costs = {member: (loads[member], member not in holders[shard]) for member in servers}
        placement[shard] = min(costs, key=costs.__getitem__)
        loads[placement[shard]] += 1


def _is_first_worker(member: Member) -> bool:
    return (member.peer.role, member.peer.index) == ("worker", 0)


def _cover_paths(
    paths: list[tuple[Member, Member]],
    generation: int,
    needs_all_workers: bool,
    needs_first_worker: bool,
) -> list[Member]:
    """Return members whose removal leaves no failed path; of equals, those that host no shard."""
    neighbors: dict[Member, set[Member]] = {}
    for source, server in paths:
        neighbors.setdefault(source, set()).add(server)
        neighbors.setdefault(server, set()).add(source)

    def get_priority(member: Member) -> tuple[int, bool, bool, int]:
        is_worker = member.peer.role == "worker"
        is_needed = needs_all_workers or (needs_first_worker and _is_first_worker(member))
        path_count = 0 if is_worker and is_needed else len(neighbors[member])
        return path_count, is_worker, member.generation != generation, member.peer.index

    cover = []
    while any(neighbors.values()):
        member = max(neighbors, key=get_priority)
        cover.append(member)
        for neighbor in neighbors.pop(member):
            neighbors[neighbor].discard(member)
    return cover
