"""A running generation: its workers, and the failures that end it."""

import math
from collections import Counter

from ltps.control import messages
from ltps.control.peer_list import DeltaEncoder, PeerList, compress_placement
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.hung_scripts import HungScriptDetector
from ltps.coordinator.lost_relays import LostRelayDetector
from ltps.coordinator.member import Member
from ltps.coordinator.readers import ReaderTracker
from ltps.coordinator.unread_partitions import UnreadPartitionMonitor
from ltps.exchange.hop.lateness import compute_absence_limit
from ltps.exchange.routing import select_routing
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.control_events import NodeLost

MOVE_REASON = "was interrupted while it moved to a spare"
_NO_CONTACT = "no contact with the coordinator within the failure timeout"
_HOLD_TIMEOUT_COUNT = 2


class RunningGeneration:
    """Created by a recovery, or adopted from the servers' reports by a new leader."""

    def __init__(self, cluster: Cluster, placement: messages.Placement) -> None:
        self.placement = placement
        self._placement_data = compress_placement(placement)
        self.number = placement.generation
        self.servers: list[Member] = []
        """The servers that are not idle; empty while any server is not registered."""
        self.shard_servers: list[Member] = []
        self.is_adopted = True
        self.is_placement_known = False
        """False while a server that has not registered may hold a later epoch."""
        self.evicted_workers: set[PeerId] = set()
        """In a sequential job, these remain in `workers`."""
        self._cluster = cluster
        self._sequential_steps = cluster.sequential_steps
        self._membership = cluster.membership
        self._server_peers = placement.servers
        self._idle_servers: set[Peer] = set()
        self._joining_servers: set[Peer] = set()
        self._workers: DeltaEncoder | None = None
        self.move_failure: str | None = None
        """The reason to replace the generation. No eviction may be announced once it is set."""
        self._extra_workers: PeerList = {}
        """The second process of each index that is moving; see coordinator/worker_moves.py."""
        self._all_workers: DeltaEncoder | None = None
        """A cache of `workers` and those."""
        self._worker_revision = 0
        """Counts the changes of `workers` that concern the other workers, as a move does not."""
        self._initial_workers: set[PeerId] = set()
        self._change_number = 0
        self._unannounced_evictions: list[Peer] = []
        self._last_evictions: list[Peer] = []
        self._eviction_version = 0
        """No shard had a lower one when the first unreported eviction was sent."""
        self._hold_time = math.inf
        self._has_unreported_evictions = True
        """Whether a server has yet to say what it has accepted of an evicted worker."""
        self._acknowledgments: dict[Member, messages.AssignmentApplied] = {}
        self._sent_numbers: dict[Member, int] = {}
        self._finish_steps: dict[int, int] = {}
        self.readers = ReaderTracker(cluster, placement, self._finish_steps)
        self._hung_scripts = HungScriptDetector(cluster.config, cluster.clock, self.number)
        self._lost_relays = LostRelayDetector()
        self._unread_partitions = UnreadPartitionMonitor(cluster)
        self._missing_scripts = UnreadPartitionMonitor(cluster, has_training_ended=True)
        self._membership.has_job_started = True

    @property
    def workers(self) -> PeerList:
        return self._workers.peers if self._workers else {}

    def send_first_assignment(self, servers: list[Member], workers: list[Member]) -> None:
        self.is_adopted, self.is_placement_known = False, True
        self._has_unreported_evictions = False
        self.readers.start_generation([member.peer.index for member in workers])
        self.servers = list(dict.fromkeys(servers))
        self._workers = DeltaEncoder({member.peer.peer_id: member.peer for member in workers})
        self._initial_workers = set(self.workers)
        self._send_changes(self.servers, self._workers)

    def set_placement(self, placement: messages.Placement) -> None:
        self.placement, self._server_peers = placement, placement.servers
        self._placement_data = compress_placement(placement)
        working = placement.get_working_indexes()
        self._idle_servers = {
            peer
            for peer in self._idle_servers.intersection(self._server_peers)
            if peer.index not in working
        }
        self._change_number += 1

    def admit_servers(self, servers: list[Peer]) -> list[Peer]:
        """Prepare and return the usable servers that are not in `servers`. They start idle."""
        indexes, model = {peer.index for peer in servers}, self._cluster.model
        if model is None or self._workers is None:
            return []
        admitted = []
        for member in self._cluster.connectivity.usable_servers:
            if member.peer.index in indexes or not member.is_responsive:
                continue
            if member.generation == self.number:
                self._membership.evict_process(member.peer.peer_id, "removed from the placement")
                continue
            request = messages.RestoreShards(self.number, 0, model, [], None, {})
            self._membership.send_message(member, request)
            admitted.append(member.peer)
        self._joining_servers.update(admitted)
        self._idle_servers.update(admitted)
        return admitted

    def evict_lost_spares(self) -> list[Peer]:
        """Fence the servers without work that are lost or partitioned, and return them."""
        connectivity, working = self._cluster.connectivity, self.placement.get_working_indexes()
        partitioned = [member.peer for member in self._find_partitioned_servers()]
        lost = [
            peer
            for peer in self.placement.servers
            if peer.index not in working and (self._is_server_lost(peer) or peer in partitioned)
        ]
        for peer in lost:
            reason = connectivity.describe_failed_paths() if peer in partitioned else _NO_CONTACT
            self._evict_peer(peer, reason)
        return lost

    def is_complete(self) -> bool:
        """Return whether every index has a worker that trains, and no change is pending."""
        count = self._cluster.config.cluster.worker_count
        workers = self.get_worker_members()
        is_confirmed = not self._sequential_steps.is_required or all(
            member.confirmed_generation == self.number for member in workers
        )
        is_training = self.has_step_reports() and is_confirmed and not self._finish_steps
        return len(workers) == count and is_training and self.is_assignment_applied()

    def add_extra_workers(self, peers: list[Peer]) -> None:
        self._extra_workers = self._extra_workers | {peer.peer_id: peer for peer in peers}
        self._all_workers, self._change_number = None, self._change_number + 1

    def remove_extra_worker(self, member: Member) -> None:
        if self._extra_workers.pop(member.peer.peer_id, None):
            self._all_workers, self._change_number = None, self._change_number + 1
        self._sent_numbers.pop(member, None)
        self.readers.forget_member(member)

    def swap_workers(self, source: Peer, successor: Peer) -> None:
        """Make `source` the extra worker of its index. The servers' list stays the same."""
        workers = {key: peer for key, peer in self.workers.items() if key != source.peer_id}
        self._workers = DeltaEncoder(workers | {successor.peer_id: successor})
        del self._extra_workers[successor.peer_id]
        self._extra_workers[source.peer_id] = source

    def is_assignment_applied(self) -> bool:
        return not self._unannounced_evictions and bool(self._list_acknowledgments())

    def _list_acknowledgments(self) -> list[messages.AssignmentApplied]:
        """Return those of the latest change, once all servers have sent one."""
        received = filter(None, map(self._acknowledgments.get, self.servers))
        current = [item for item in received if item.number == self._change_number]
        return current if len(current) == len(self.servers) else []

    def get_server_members(self) -> list[Member]:
        members = self._membership.members
        return [members[peer.peer_id] for peer in self._server_peers if peer.peer_id in members]

    def list_owners(self, version: int) -> list[Member]:
        """Return the servers that take the snapshots of `version`."""
        peers = select_routing(self.placement.routings, version).shard_servers
        return [member for member in self.servers if member.peer in peers]

    def get_active_members(self) -> list[Member]:
        return [item for item in self.get_server_members() if item.peer not in self._idle_servers]

    def handle_acknowledgment(self, member: Member, applied: messages.AssignmentApplied) -> None:
        if applied.generation == self.number:
            self._acknowledgments[member] = applied

    def has_step_reports(self) -> bool:
        servers = self.shard_servers
        return bool(servers) and all(member.get_steps(self.number) for member in servers)

    def has_reports_after(self, time: float) -> bool:
        """Return whether `get_step_range` covers every step that had closed at `time`."""
        servers = self.shard_servers
        return bool(servers) and all(
            member.report_time > time and self._has_current_report(member) for member in servers
        )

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
        if not self.is_placement_known:
            self._adopt_placement()
        # A lost aggregator takes the gradients that it has accepted with it.
        working_indexes = self.placement.get_working_indexes()
        owners = [peer for peer in self._server_peers if peer.index in working_indexes]
        if lost := [peer for peer in owners if self._is_server_lost(peer)]:
            return f"lost {format_names(peer.name for peer in lost)}"
        if any(member.peer in owners for member in self._find_partitioned_servers()):
            return self._cluster.connectivity.describe_failed_paths()
        return None

    def find_worker_failure(self) -> str | None:
        """Like `find_failure`, for a lost relay or a partial batch.

        A sequential job's failure is returned only once the job has all its workers again.
        """
        if failure := self._cluster.partial_batches.failures.get(self.number):
            return failure
        if not self._sequential_steps.is_required:
            return self.move_failure or self._lost_relays.failure or self._find_succeeded_workers()
        if not (self.servers and self._workers):
            return None
        ready = self._cluster.get_ready_workers(self.servers)
        indexes = {member.peer.index for member in ready}.union(self._finish_steps)
        if len(indexes) < self._cluster.config.cluster.worker_count:
            return None
        return self.move_failure or self._sequential_steps.find_rollback_reason(
            self.number, ready, self.workers, self._initial_workers
        )

    def _list_held_workers(self) -> list[Peer]:
        """Return the lost workers of a stateless job whose eviction waits for their successors.

        Only a rewind lets those train every batch, which a staleness bound of 0 calls for.
        """
        clock, config = self._cluster.clock, self._cluster.config
        if config.sync.staleness_bound or not (config.checkpoint.rewind and self.evicted_workers):
            return []
        lost = [peer for key, peer in self.workers.items() if key in self.evicted_workers]
        lost = [peer for peer in lost if peer.index not in self._finish_steps]
        self._hold_time = min(self._hold_time, clock.now) if lost else math.inf
        return [] if clock.has_elapsed(self._hold_time, _HOLD_TIMEOUT_COUNT) else lost

    def _find_succeeded_workers(self) -> str | None:
        if not (lost := self._list_held_workers()):
            return None
        ready = {member.peer.index for member in self._cluster.get_ready_workers(self.servers)}
        is_succeeded = self.servers and all(peer.index in ready for peer in lost)
        return f"lost {format_names(peer.name for peer in lost)}" if is_succeeded else None

    def lacks_required_workers(self) -> bool:
        """Return whether no later step can be saved until a worker starts, or a rollback."""
        if self.number in self._cluster.partial_batches.failures:
            return True
        if self.servers and self._sequential_steps.is_required:
            return bool(self._list_absent_indexes())
        return bool(self.servers) and not self.workers

    def may_hold_partial_batch(self) -> bool:
        has_failed = self.number in self._cluster.partial_batches.failures
        return has_failed or self._has_unreported_evictions

    def _list_live_workers(self) -> list[Peer]:
        return [peer for key, peer in self.workers.items() if key not in self.evicted_workers]

    def get_max_whole_version(self) -> float:
        """Return the last one without a partial batch, even if a server never reports."""
        if not self._has_unreported_evictions or self._sequential_steps.is_required:
            return math.inf
        return self._eviction_version - self._cluster.config.sync.staleness_bound - 1

    def list_recent_indexes(self) -> set[int]:
        """Return the workers' indexes, and those whose eviction may have ended the generation."""
        indexes = {peer.index for peer in (*self.workers.values(), *self._last_evictions)}
        return indexes if self._workers else set(range(len(self.placement.partition_sites)))

    def _list_absent_indexes(self) -> list[int]:
        """Return those of the unfinished workers that have no process in this generation."""
        present = {peer.index for peer in self._list_live_workers()}.union(self._finish_steps)
        return sorted(set(range(self._cluster.config.cluster.worker_count)) - present)

    def list_missing_scripts(self) -> list[int]:
        """Return the worker indexes whose code after the last step no process would run."""
        count = self._cluster.config.cluster.worker_count if self._cluster.has_scripts else 0
        return sorted(set(range(count)) - {peer.index for peer in self._list_live_workers()})

    def find_returned_scripts(self) -> str | None:
        """Like `find_failure`, once all of `list_missing_scripts` have a process again."""
        if not (missing := self.list_missing_scripts()):
            return None
        ready = {member.peer.index for member in self._cluster.get_ready_workers(self.servers)}
        names = format_names(f"worker:{index}" for index in missing)
        return f"{names} has yet to run the script's end" if ready.issuperset(missing) else None

    def find_inefficiency(self) -> str | None:
        """Return a reason to replace this generation although it makes progress."""
        for member in self.servers + self.get_worker_members():
            if member.is_responsive and member.chunk_size < self.placement.chunk_size:
                return f"a path of {member.peer.name} limits chunks to {member.chunk_size} bytes"
        return None

    def update_members(self) -> None:
        """Evict and admit workers. Servers learn of a change before any worker does."""
        self._update_servers()
        if not self.servers:
            return
        for member in self._membership.members.values():
            if member.finish and member.finish.generation == self.number:
                self._finish_steps[member.peer.index] = member.finish.step
        encoder = self._workers or self._adopt_workers()
        indexes = {member.peer.index for member in self._membership.get_members("worker")}
        workers = {
            key: peer
            for key, peer in encoder.peers.items()
            if key not in self.evicted_workers and self._retain_worker(peer, indexes)
        }
        self.evicted_workers |= encoder.peers.keys() - workers.keys()
        self._workers, is_sequential = encoder, self._sequential_steps.is_required
        held = [] if is_sequential else self._list_held_workers()
        self.readers.held_indexes = {peer.index for peer in held}
        if is_fixed := is_sequential or bool(held):
            workers = encoder.peers
        members = self._membership.members
        self._lost_relays.record_workers(
            encoder.peers, workers, self._finish_steps, self.is_adopted
        )
        if (self._lost_relays.failure or self.move_failure) and not is_sequential:
            return
        self._unannounced_evictions += [
            peer for key, peer in encoder.peers.items() if key not in workers
        ]
        self.readers.set_acknowledgments(
            [] if self._unannounced_evictions else self._list_acknowledgments()
        )
        if not is_fixed and self.get_final_step() is None:
            self._admit_workers(workers)
        if workers != encoder.peers:
            encoder, self._all_workers = DeltaEncoder(workers), None
            self._change_number += 1
            self._worker_revision += 1
        self._workers = encoder
        previous = self._get_reader_fields()
        self.readers.update_readers(
            {peer.index: members.get(peer.peer_id) for peer in self._list_live_workers()},
            self.get_step_range()[0] if self.has_step_reports() or not self.is_adopted else None,
        )
        self._change_number += previous != self._get_reader_fields()
        if is_sequential:
            self._confirm_sequential_steps()
        if self._unannounced_evictions:
            if not self._has_unreported_evictions:
                self._eviction_version = self.get_step_range()[0]
            self._has_unreported_evictions = True
            self._last_evictions = list(self._unannounced_evictions)
            if self._are_evictions_within_limit():
                self._send_changes(self.servers, encoder)
            else:
                self._send_unread_count()
            if self._list_acknowledgments() and self.readers.may_announce_evictions():
                self._unannounced_evictions.clear()
                self._change_number += 1
        if not self._unannounced_evictions:
            self._send_changes(self.servers, encoder)
        if self.is_assignment_applied():
            if self._has_unreported_evictions:
                self._cluster.partial_batches.confirm_reports(self.workers)
            self._has_unreported_evictions = False
            extras = [members[key] for key in self._extra_workers if key in members]
            receivers = self.get_worker_members() + extras + self.get_server_members()
            self._send_changes(receivers, encoder)
        self._evict_hung_workers()
        self._check_partitions()

    def _get_reader_fields(self) -> tuple[int | None, int, dict[str, int]]:
        return self.readers.unread_count, self.readers.min_version, self.readers.substitutes

    def _confirm_sequential_steps(self) -> None:
        workers = self.get_worker_members()
        self._sequential_steps.send_requirement(self.servers + workers)
        if len(workers) == len(self._list_live_workers()) and not self._list_absent_indexes():
            self._sequential_steps.confirm_generation(
                self.number, self.servers, workers, self._initial_workers
            )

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
        request = self._cluster.catalog.run.stop_request
        is_stopped = request is not None and step >= request.step
        return step if is_stopped or not self._list_absent_indexes() else None

    def describe_stall(self) -> str:
        members = self._membership.members
        peers = [*self._server_peers, *self._list_live_workers()]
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
        if self.get_final_step() is not None and (missing := self.list_missing_scripts()):
            workers = format_names(f"worker:{index}" for index in missing)
            return f"no process runs the final script code of {workers}"
        if not self._list_live_workers():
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

    def _adopt_placement(self) -> None:
        """Follow the highest epoch of any server, since an earlier leader has committed it."""
        placements = (
            status.placement
            for member in self._membership.members.values()
            if (status := member.registration.server_status)
            and status.placement
            and status.placement.generation == self.number
        )
        self.set_placement(max(placements, key=lambda item: item.epoch, default=self.placement))
        self.is_placement_known = all(
            peer.peer_id in self._membership.members or self._is_server_lost(peer)
            for peer in self._server_peers
        )

    def _update_servers(self) -> None:
        working = self.placement.get_working_indexes()
        for member in self.get_active_members():
            is_idle = member.heartbeat is not None and member.heartbeat.is_idle
            if is_idle and member.peer.index not in working and self._has_current_report(member):
                self._idle_servers.add(member.peer)
        members, owners = self.get_active_members(), set(self.placement.shard_servers)
        running_count = sum(member.generation == self.number for member in members)
        is_complete = running_count == len(self._server_peers) - len(self._idle_servers)
        self.servers = members if is_complete and self.is_placement_known else []
        self.shard_servers = [member for member in self.servers if member.peer in owners]

    def _has_current_report(self, member: Member) -> bool:
        heartbeat, version = member.heartbeat, (self.number, self.placement.epoch)
        return heartbeat is not None and (heartbeat.generation, heartbeat.epoch) == version

    def _find_partitioned_servers(self) -> list[Member]:
        usable = set(self._cluster.connectivity.usable_servers)
        return [member for member in self.servers if member.is_responsive and member not in usable]

    def _is_server_lost(self, peer: Peer) -> bool:
        member = self._membership.members.get(peer.peer_id)
        if member is None and any(item.peer.index == peer.index for item in self._cluster.servers):
            return True
        return self._membership.is_lost(peer.peer_id) or bool(
            member and member.generation != self.number and peer not in self._joining_servers
        )

    def _adopt_workers(self) -> DeltaEncoder:
        """Merge the servers' lists. A worker that any of them has fenced is already evicted."""
        workers: PeerList = {}
        for member in self.servers:
            if status := member.registration.server_status:
                workers |= {peer.peer_id: peer for peer in status.workers}
                self._initial_workers.update(status.initial_workers)
        holders = {peer.index: peer for peer in workers.values()}
        for key, peer in workers.items():
            if key in self._membership.members:
                holders[peer.index] = peer
        self._extra_workers = {
            k: peer for k, peer in workers.items() if peer != holders[peer.index]
        }
        if names := format_names(peer.name for peer in self._extra_workers.values()):
            self.move_failure = f"{names} {MOVE_REASON}"
        return DeltaEncoder({k: p for k, p in workers.items() if k not in self._extra_workers})

    def _retain_worker(self, peer: Peer, registered_indexes: set[int]) -> bool:
        member, connectivity = (
            self._membership.members.get(peer.peer_id),
            self._cluster.connectivity,
        )
        if peer.peer_id in self._membership.exited_workers:
            self._evict_peer(peer, "exited while there was no leader")
        elif self._membership.is_lost(peer.peer_id) and (
            member or not self._membership.is_incomplete()
        ):
            self._evict_peer(peer, _NO_CONTACT)
        elif member is None and peer.index in registered_indexes:
            self._evict_peer(peer, "the process was restarted")
        elif (
            member
            and connectivity.is_settled
            and (server := connectivity.find_unreachable_server(member, self.servers))
            and server in connectivity.usable_servers
        ):
            self._evict_peer(peer, f"{peer.name} cannot reach {server.peer.name}")
        return peer.peer_id not in self._membership.eviction_reasons

    def _evict_peer(self, peer: Peer, reason: str) -> None:
        membership = self._membership
        if (
            peer.peer_id not in membership.members
            and peer.peer_id not in membership.eviction_reasons
        ):
            has_exited = peer.peer_id in membership.exited_workers
            inactive_ms = membership.measure_term_ms() if has_exited else None
            self._cluster.events.emit(NodeLost(peer.name, reason, inactive_ms))
        membership.evict_process(peer.peer_id, reason)

    def _admit_workers(self, workers: PeerList) -> None:
        """Add the ready workers to `workers`."""
        for member in self._membership.get_members("worker"):
            if (
                member.peer.peer_id not in workers
                and self._cluster.connectivity.can_join(member, self.servers)
                and self.readers.reclaim_partition(member.peer.index, self.get_step_range()[0])
            ):
                workers[member.peer.peer_id] = member.peer
                self._finish_steps.pop(member.peer.index, None)

    def _list_lost_workers(self) -> list[Peer]:
        return [
            peer for peer in self._unannounced_evictions if peer.index not in self._finish_steps
        ]

    def _are_evictions_within_limit(self) -> bool:
        """If so, one message lets training continue, although the leader may fail after it."""
        if self.readers.unread_count is None or not self.readers.may_announce_evictions():
            return False
        lost, sites = self._list_lost_workers(), self.placement.partition_sites
        limit = compute_absence_limit(
            self._cluster.config.sync.loss_limit, self.readers.unread_count - len(lost), len(sites)
        )
        readers = [peer for peer in self.workers.values() if peer.index not in self._finish_steps]
        site_counts = Counter(peer.site for peer in readers + lost)
        lost_counts = Counter(peer.site for peer in lost)
        return all(count <= limit * site_counts[site] for site, count in lost_counts.items())

    def _send_unread_count(self) -> None:
        if (count := self.readers.unread_count) is None:
            return
        lost = self._list_lost_workers()
        change = messages.UnreadCountChanged(self.number, self._change_number, count, lost)
        for member in self.servers:
            if self._sent_numbers.get(member) != change.number:
                self._sent_numbers[member] = change.number
                self._membership.send_message(member, change)

    def _send_changes(self, members: list[Member], workers: DeltaEncoder) -> None:
        if self._extra_workers:
            workers = self._all_workers or DeltaEncoder(workers.peers | self._extra_workers)
            self._all_workers = workers
        for member in members:
            has_placement, peer = member.known_placement is self.placement, member.peer
            number = self._change_number if peer.role == "server" else self._worker_revision
            if self._sent_numbers.get(member) == number and (
                has_placement or peer.role == "server"
            ):
                continue
            self._sent_numbers[member] = number
            is_initial_server = peer.role == "server" and peer not in self._joining_servers
            if peer.role == "server":
                delta = workers.get_delta(member.known_workers)
            else:
                delta = workers.get_relay_group(peer)
            change = messages.AssignmentChanged(
                number=self._change_number,
                placement=None if has_placement else self._placement_data,
                is_initial=is_initial_server or peer.peer_id in self._initial_workers,
                workers=delta,
                worker_summary=workers.summary,
                unread_count=self.readers.unread_count if peer.role == "server" else None,
                min_version=self.readers.min_version,
                lost_workers=self._list_lost_workers(),
                substitutes=self.readers.substitutes if peer.role == "server" else {},
            )
            member.known_workers, member.known_placement = workers.peers, self.placement
            member.generation = self.number
            self._membership.send_message(member, change)

    def count_restart_events(self) -> int:
        """Return how many scripts have exited, plus how many successors wait, during a restart."""
        if not self._is_restarting_scripts():
            return 0
        return len(self.evicted_workers) + len(self._find_waiting_successors())

    def _is_restarting_scripts(self) -> bool:
        return self._sequential_steps.is_required and bool(self._membership.restarting_indexes)

    def _find_waiting_successors(self) -> set[int]:
        """Return the indexes of restarted scripts whose rollback waits for the others' restarts."""
        if not self._is_restarting_scripts():
            return set()
        ready = self._cluster.get_ready_workers(self.servers)
        return {member.peer.index for member in ready if member.peer.peer_id not in self.workers}

    def _evict_hung_workers(self) -> None:
        steps = self.placement.first_step, self.get_step_range()[0]
        workers, has_successor = self.get_worker_members(), bool(self._find_waiting_successors())
        reasons = self._hung_scripts.find_hung_workers(workers, *steps, has_successor)
        for member, reason in reasons.items():
            self._evict_peer(member.peer, reason)

    def _check_partitions(self) -> None:
        indexes = {peer.index for peer in self._list_live_workers()} - self._finish_steps.keys()
        has_finished = self.get_final_step() is not None
        unread = [] if has_finished else self.readers.find_unread_partitions(indexes)
        successors = self._find_waiting_successors()
        unread = [index for index in unread if index not in successors]
        is_blocked = not indexes or self._cluster.sequential_steps.is_required
        self._unread_partitions.check_partitions(unread, is_blocked)
        missing = self.list_missing_scripts() if has_finished else []
        self._missing_scripts.check_partitions(missing, is_blocked=True)
