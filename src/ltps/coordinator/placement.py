"""Chooses the servers and workers that can all reach each other, and places shards on servers."""

from collections import Counter

from ltps.checkpoint.format import get_shard_part_name
from ltps.config.schema import JobConfig
from ltps.control.clock import ActiveClock
from ltps.control.messages import Slot
from ltps.control.reachability import UNREACHABLE_TIMEOUT_COUNT
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.coordinator.replicas import REPLICA_COUNT, Stores, get_host_ids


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
                return (
                    f"{source.peer.address[0]} gets no answer from UDP {host}:{port}: check for "
                    "NAT, and that the firewalls admit the --port-range of every host"
                )
        return None


def select_servers(servers: list[Member], config: JobConfig) -> tuple[list[Member], list[Member]]:
    """Return the servers for shards, spread over hosts and sites, and all others."""
    host_counts: Counter[tuple[str, str]] = Counter()
    site_counts: Counter[tuple[str, int]] = Counter()
    ranks = {}
    for member in servers:
        site = member.peer.site
        host_counts[site, member.slot.host_id] += 1
        host_rank = host_counts[site, member.slot.host_id]
        site_counts[site, host_rank] += 1
        ranks[member] = (host_rank, site_counts[site, host_rank])
    ordered, shard_count = sorted(servers, key=ranks.__getitem__), config.cluster.shard_count
    hosts = [member for member in ordered if not member.exclusion][:shard_count] or ordered[
        :shard_count
    ]
    return hosts, [member for member in ordered if member not in hosts]


def place_shards(
    servers: list[Member], shard_count: int, replicas: dict[str, Stores]
) -> list[Member]:
    """Return each shard's server: evenly, on its own index or else on a replica if possible."""
    placement = {member.peer.index: member for member in servers if member.peer.index < shard_count}
    loads = Counter(placement.values())
    for shard in range(shard_count):
        if shard not in placement:
            holders = list(replicas.get(get_shard_part_name(shard), {}).values())
            costs = {member: (loads[member], member not in holders) for member in servers}
            placement[shard] = min(costs, key=costs.__getitem__)
            loads[placement[shard]] += 1
    return [placement[shard] for shard in range(shard_count)]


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
