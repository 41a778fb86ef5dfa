"""A running generation: its workers, and the failures that end it."""

import itertools
from collections import Counter

from ltps.control import messages
from ltps.control.peer_list import DeltaEncoder, PeerList
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, format_names
from ltps.coordinator.hung_scripts import HungScriptDetector
from ltps.coordinator.membership import Member
from ltps.coordinator.placement import select_servers
from ltps.coordinator.readers import ReaderTracker
from ltps.exchange.assignment import ExitCode
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.control_events import NodeLost

_REBALANCE_TIMEOUT_COUNT = 4
"""Exceeds the time that it takes to detect a partition around a server that has just joined."""


class RunningGeneration:
    """Created by a recovery, or adopted from the servers' reports by a new leader."""

    def __init__(self, cluster: Cluster, placement: messages.Placement) -> None:
        self.placement = placement
        self.number = placement.generation
        self.servers: list[Member] = []
        """The servers with shards or aggregators; empty while any of them is not registered."""
        self.shard_servers: list[Member] = []
        self.is_adopted = True
        self._cluster = cluster
        self._membership = cluster.membership
        self._server_peers = placement.servers
        self._workers: DeltaEncoder | None = None
        self._initial_workers: set[PeerId] = set()
        self._change_number = 0
        self._applied_numbers: dict[Member, int] = {}
        self._finish_steps: dict[int, int] = {}
        self.readers = ReaderTracker(cluster, placement, self._finish_steps)
        self._hung_scripts = HungScriptDetector(cluster.config, cluster.clock, self.number)
        self._unread_since: dict[int, float] = {}
        self._membership.has_job_started = True

    @property
    def workers(self) -> PeerList:
        return self._workers.peers if self._workers else {}

    def send_first_assignment(self, servers: list[Member], workers: list[Member]) -> None:
        self.is_adopted = False
        self.readers.start_generation()
        self.servers = list(dict.fromkeys(servers))
        self._workers = DeltaEncoder({member.peer.peer_id: member.peer for member in workers})
        self._initial_workers = set(self.workers)
        self._send_changes(self.servers, self._workers)

    def handle_acknowledgment(self, member: Member, applied: messages.AssignmentApplied) -> None:
        if applied.generation == self.number:
            self._applied_numbers[member] = applied.number

    def has_step_reports(self) -> bool:
        servers = self.shard_servers
        return bool(servers) and all(member.get_steps(self.number) for member in servers)

    def has_reports_after(self, time: float) -> bool:
        """Return whether `get_step_range` covers every step that had closed at `time`."""
        servers = self.shard_servers
        return bool(servers) and all(member.report_time > time for member in servers)

    def get_worker_members(self) -> list[Member]:
        members = self._membership.members
        return [members[peer_id] for peer_id in self.workers if peer_id in members]

    def get_step_range(self) -> tuple[int, int]:
        """Return the lowest and the highest shard version, as of the latest heartbeats."""
        steps = [step for member in self.servers for step in member.get_steps(self.number) or ()]
        steps = steps or [self.placement.first_step]
        return min(steps), max(steps)

    def find_failure(self) -> str | None:
        """Return the reason why this generation must be replaced, if there is one."""
        if self._cluster.catalog.generation > self.number:
            return f"a store has granted generation {self._cluster.catalog.generation}"
        connectivity = self._cluster.connectivity
        lost = [peer for peer in self._server_peers if self._is_server_lost(peer)]
        if lost:
            return f"lost {format_names(peer.name for peer in lost)}"
        usable = set(connectivity.usable_servers)
        if any(member.is_responsive and member not in usable for member in self.servers):
            return connectivity.describe_failed_paths()
        return None

    def find_inefficiency(self) -> str | None:
        """Return a reason to replace this generation although it makes progress."""
        for member in self.servers + self.get_worker_members():
            if member.is_responsive and member.chunk_size < self.placement.chunk_size:
                return f"a path of {member.peer.name} limits chunks to {member.chunk_size} bytes"
        cluster = self._cluster
        stable = [
            member
            for member in cluster.connectivity.usable_servers
            if member.generation == self.number
            or cluster.clock.has_elapsed(member.responsive_since, _REBALANCE_TIMEOUT_COUNT)
        ]
        if not self.servers or len(stable) <= len(self.servers):
            return None
        selected = list(itertools.chain(*select_servers(stable, cluster.config)))
        if _count_sites_and_servers(selected) <= _count_sites_and_servers(self.servers):
            return None
        names = (member.peer.name for member in selected if member.generation != self.number)
        return f"moving shards and aggregators to {format_names(names)}"

    def update_members(self) -> None:
        """Evict and admit workers. Servers learn of a change before any worker does."""
        members = [self._membership.members.get(peer.peer_id) for peer in self._server_peers]
        servers = [member for member in members if member and member.generation == self.number]
        self.servers = servers if len(servers) == len(members) else []
        self.shard_servers = self.servers[: len(members) - len(self.placement.spare_servers)]
        if not self.servers:
            return
        for member in self._membership.members.values():
            if member.finish and member.finish.generation == self.number:
                self._finish_steps[member.peer.index] = member.finish.step
        encoder = self._workers or self._adopt_workers()
        workers = {key: peer for key, peer in encoder.peers.items() if self._retain_worker(peer)}
        if self.get_final_step() is None:
            self._admit_workers(workers)
        if workers != encoder.peers:
            encoder = DeltaEncoder(workers)
            self._change_number += 1
        self._workers = encoder
        self._send_changes(self.servers, encoder)
        is_applied = all(self._applied_numbers.get(item) == self._change_number for item in servers)
        self.readers.update_readers(
            {peer.index: self._membership.members.get(key) for key, peer in workers.items()},
            self.shard_servers if is_applied else [],
            self.get_step_range(),
        )
        if is_applied:
            self._send_changes(self.get_worker_members(), encoder)
        self._evict_hung_workers()
        self._check_partitions()

    def get_final_step(self) -> int | None:
        """Return the step of the final checkpoint, once no worker has data left."""
        config, finished = self._cluster.config, self._finish_steps
        if not finished or not self.servers or self._workers is None:
            return None
        if any(peer.index not in finished for peer in self.workers.values()):
            return None
        step = max(*finished.values(), self.get_step_range()[1])
        if config.job.step_count is not None and step >= config.job.step_count:
            return step
        return None if self.readers.find_unread_partitions(finished) else step

    def describe_stall(self) -> str:
        members = self._membership.members
        peers = [*self._server_peers, *self.workers.values()]
        if names := [
            peer.name
            for peer in peers
            if peer.peer_id not in members or not members[peer.peer_id].is_responsive
        ]:
            has_majority = self._cluster.catalog.has_majority(self._cluster.servers)
            suffix = "" if has_majority else ", and no majority of the checkpoint stores remains"
            return f"no heartbeat from {format_names(names)}{suffix}"
        if paths := self._cluster.connectivity.describe_failed_paths():
            return paths
        if not self.workers:
            return "no worker is running"
        if wait := self.readers.describe_wait():
            return wait
        step = self.get_step_range()[0]
        steps = {
            member.peer.name: (member.get_steps(self.number) or (-1,))[0]
            for member in self.shard_servers + self.get_worker_members()
            if member.peer.role == "server" or member.peer.index not in self._finish_steps
        }
        servers = [
            item.peer.name for item in self.shard_servers if steps.pop(item.peer.name) <= step
        ]
        lowest = min(steps.values(), default=0)
        return (
            f"step {step} does not close on {format_names(servers)} (see the step_delayed events); "
            f"the slowest workers are {format_names(key for key in steps if steps[key] == lowest)}"
        )

    def _is_server_lost(self, peer: Peer) -> bool:
        member = self._membership.members.get(peer.peer_id)
        if member is None and any(item.peer.index == peer.index for item in self._cluster.servers):
            return True
        return self._membership.is_lost(peer.peer_id) or bool(
            member and member.generation != self.number
        )

    def _adopt_workers(self) -> DeltaEncoder:
        """Merge the servers' lists. A worker that any of them has fenced is already evicted."""
        workers: PeerList = {}
        for member in self.servers:
            if status := member.registration.server_status:
                workers |= {peer.peer_id: peer for peer in status.workers}
                self._initial_workers.update(status.initial_workers)
        return DeltaEncoder(workers)

    def _retain_worker(self, peer: Peer) -> bool:
        member, connectivity = (
            self._membership.members.get(peer.peer_id),
            self._cluster.connectivity,
        )
        if self._membership.is_lost(peer.peer_id):
            self._evict_worker(peer, "no contact with the coordinator within the failure timeout")
        elif (
            member
            and connectivity.is_settled
            and (server := connectivity.find_unreachable_server(member, self.servers))
            and server in connectivity.usable_servers
        ):
            self._evict_worker(peer, f"{peer.name} cannot reach {server.peer.name}")
        return peer.peer_id not in self._membership.eviction_reasons

    def _evict_worker(self, peer: Peer, reason: str) -> None:
        membership = self._membership
        if (
            peer.peer_id not in membership.members
            and peer.peer_id not in membership.eviction_reasons
        ):
            self._cluster.events.emit(NodeLost(peer.name, reason))
        membership.evict_process(peer.peer_id, reason)

    def _admit_workers(self, workers: PeerList) -> None:
        """Add the ready workers to `workers`."""
        for member in self._cluster.get_ready_workers(self.servers):
            if member.peer.peer_id not in workers and self.readers.reclaim_partition(
                member.peer.index, self.get_step_range()[0]
            ):
                workers[member.peer.peer_id] = member.peer
                self._finish_steps.pop(member.peer.index, None)
        counts = Counter(peer.index for peer in workers.values())
        for peer in list(workers.values()):
            if counts[peer.index] > 1 and peer.peer_id not in self._membership.members:
                self._evict_worker(workers.pop(peer.peer_id), "the process was restarted")

    def _send_changes(self, members: list[Member], workers: DeltaEncoder) -> None:
        for member in members:
            if member.known_workers is workers.peers and member.generation == self.number:
                continue
            is_server = member.peer.role == "server"
            change = messages.AssignmentChanged(
                number=self._change_number,
                placement=None if member.generation == self.number else self.placement,
                is_initial=is_server or member.peer.peer_id in self._initial_workers,
                workers=workers.get_delta(member.known_workers),
            )
            member.known_workers, member.generation = workers.peers, self.number
            self._membership.send_message(member, change)

    def _evict_hung_workers(self) -> None:
        steps = self.placement.first_step, self.get_step_range()[0]
        reasons = self._hung_scripts.find_hung_workers(self.get_worker_members(), *steps)
        for member, reason in reasons.items():
            self._evict_worker(member.peer, reason)

    def _check_partitions(self) -> None:
        now, limit_s = self._cluster.clock.now, self._cluster.config.data.max_partition_absence_s
        unread = self.readers.find_unread_partitions(peer.index for peer in self.workers.values())
        self._unread_since = {index: self._unread_since.get(index, now) for index in unread}
        expired = [index for index, since in self._unread_since.items() if now - since > limit_s]
        if expired and self.get_final_step() is None:
            names = format_names(f"partition {index} (worker:{index})" for index in expired)
            raise JobError(
                ExitCode.STALLED,
                f"no worker has read {names} for data.max_partition_absence_s={limit_s:g}",
                should_save=True,
            )


def _count_sites_and_servers(servers: list[Member]) -> tuple[int, int]:
    return len({member.peer.site for member in servers}), len(servers)
