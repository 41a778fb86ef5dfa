"""The registered processes.

A member that is silent is only *unresponsive*, and may come back. *Eviction* is permanent: it
applies to a process that has exited or been replaced, and to a worker that left a generation.
"""

import functools
import math
from collections import Counter, deque

from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.control.exit_messages import ServersListed
from ltps.control.peer_list import DeltaEncoder
from ltps.control.placement_messages import ExcludeServer
from ltps.control.sequential_messages import SCRIPT_RESTART_REASON
from ltps.control.session import MAX_FENCED_COUNT
from ltps.coordinator.errors import format_names
from ltps.coordinator.failure_detector import FailureDetector
from ltps.coordinator.indexes import IndexTable
from ltps.coordinator.leadership import IndexRecord
from ltps.coordinator.member import Member, Spare
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Role
from ltps.logs.control_events import HostRefused, NodeJoined, NodeLost
from ltps.logs.table_events import ModelNotice

_REMOVAL_TIMEOUT_COUNT = 5
_UNMATCHED_WAIT_TIMEOUT_COUNT = 2
"""By then, a worker that was lost before a new one registered no longer counts as present."""
_WAIT_NOTICE_TIMEOUT_COUNT = 5
_LIST_INTERVAL_PER_MEMBER_S = 400e-6


class Membership:
    def __init__(
        self, context: NodeContext, clock: ActiveClock, indexes: list[IndexRecord]
    ) -> None:
        self.members: dict[PeerId, Member] = {}
        self.detector = FailureDetector(context.network, clock, self.members)
        self.restarting_indexes: set[int] = set()
        """Of the workers that have exited for a restore, until a rollback admits a successor."""
        self.exited_workers: set[PeerId] = set()
        """Those that launchers saw exit before this term."""
        self.eviction_reasons: dict[PeerId, str] = {}
        self._recent_losses: deque[tuple[float, str, str]] = deque(maxlen=256)
        """The time, the node's name and the reason."""
        self.indexes = IndexTable(context.config.cluster, indexes)
        self.has_job_started = False
        """Whether any process of this launch has taken part in a generation."""
        self.has_all_index_records = False
        """Whether an index without a record is known to have belonged to no host."""
        self.server_change_time = clock.now
        self.data_scope = context.config.data.scope
        self.argument_digests: list[str] = []
        """Unless it is empty, a worker's `job.arguments` must have one of them."""
        self.partition_arguments: dict[int, str] = {}
        """See RunRecord."""
        self._context = context
        self._network = context.network
        self._clock = clock
        self._settings = messages.get_shared_settings(context.config)
        self._start_time = self._list_time = clock.now
        self._is_successor = False
        """Whether an earlier leader started or ended the job."""
        self._contact_since: float | None = None
        self._first_worker: messages.Register | None = None
        self._refusal_reasons: set[str] = set()
        self._waiting: dict[PeerId, messages.Register] = {}
        self._spare_heartbeats: dict[PeerId, tuple[float, messages.Heartbeat]] = {}
        """The latest of each waiting process, with its time."""
        self._arrival_times: dict[messages.Slot, float] = {}
        """When each slot last registered."""
        self._relay_end_times: dict[PeerId | None, float] = {}
        """When each relay lost its last worker, upon which it exits and ends its spares."""
        self._notified_hosts: set[str] = set()
        self._by_role: dict[Role, dict[int, Member]] = {"server": {}, "worker": {}, "launcher": {}}
        self._open_indexes: list[int] | None = None
        """A cache of `_list_open_indexes`, which each spare would otherwise compute per update."""
        self._by_slot: dict[messages.Slot, Member] = {}
        self._exited: dict[PeerId, float] = {}
        """When each presumably dead process was last heard."""
        self._fenced_slots: dict[messages.Slot, PeerId] = {}
        self._servers = self._collectors = DeltaEncoder({})

    def get_members(self, role: Role) -> list[Member]:
        """Return the responsive members of `role`, by index."""
        return [member for _, member in sorted(self._by_role[role].items()) if member.is_responsive]

    def list_spares(self) -> list[Spare]:
        """Return the responsive ones, except on hosts whose processes are still starting."""
        clock, waiting = self._clock, self._waiting
        self._spare_heartbeats = {k: v for k, v in self._spare_heartbeats.items() if k in waiting}
        starting_hosts = {
            item.slot.host_id
            for item in waiting.values()
            if not clock.has_elapsed(self._arrival_times[item.slot], 1 / 3)
        }
        return [
            Spare(peer_id, waiting[peer_id], heartbeat.script_s)
            for peer_id, (time, heartbeat) in self._spare_heartbeats.items()
            if (slot := waiting[peer_id].slot).role == "worker"
            and not (clock.has_elapsed(time, 0.5) or slot.host_id in starting_hosts)
            and peer_id not in self.eviction_reasons
        ]

    def admit_successor(self, spare: Spare, index: int) -> Member:
        """Let `spare` run the script of worker `index`, which keeps that index for now."""
        del self._waiting[spare.peer_id]
        self._replace_members(spare.peer_id, spare.slot, None)
        return self._add_member(spare.peer_id, spare.registration, index, is_successor=True)

    def assign_index(self, member: Member) -> None:
        """Any other member of that index remains only until its planned move has ended."""
        peer = member.peer
        self._by_role[peer.role][peer.index], self._open_indexes = member, None
        self.indexes.assign_index(member.slot, peer.index, peer.site)

    def is_index_holder(self, member: Member) -> bool:
        return self._by_role[member.peer.role].get(member.peer.index) is member

    def send_message(self, member: Member, message: Message) -> None:
        self._network.send_message(member.peer.peer_id, message)

    def is_lost(self, peer_id: PeerId) -> bool:
        """Return whether the process has failed, as opposed to this coordinator being cut off."""
        if peer_id in self.eviction_reasons:
            return True
        member = self.members.get(peer_id)
        return (member is None or not member.is_responsive) and self._is_detector_reliable()

    def measure_term_ms(self) -> float:
        return round(1000 * (self._clock.now - self._start_time), 3)

    def is_incomplete(self) -> bool:
        """Return whether running processes may not yet have found this leader."""
        idle_s = self._clock.get_idle_tick_count("launcher") * self._clock.tick_interval_s
        return self._is_successor and not self._clock.has_elapsed(self._start_time + idle_s)

    @property
    def has_majority_contact(self) -> bool:
        return self._contact_since is not None

    def set_majority_contact(self, has_contact: bool) -> None:
        if not has_contact:
            self._contact_since = None
        elif self._contact_since is None:
            self._contact_since = self._clock.now

    def accepts_arguments(self, registration: messages.Register) -> bool:
        return not self.argument_digests or registration.argument_digest in self.argument_digests

    def can_read_partition(self, registration: messages.Register, index: int) -> bool:
        """Return False if the worker's `job.arguments` are those of other partitions' data."""
        recorded, digest = self.partition_arguments, registration.argument_digest
        matches = [key for key, prefix in recorded.items() if digest.startswith(prefix)]
        if not matches or index in matches or index not in recorded:
            return True
        sites = dict(enumerate(self.indexes.get_partition_sites()))
        return self.data_scope == "site" and sites.get(index) in map(sites.get, matches)

    def _describe_mismatch(self, registration: messages.Register) -> str | None:
        host = f"host {registration.slot.host_id}"
        for key, value in self._settings.items():
            if (actual := registration.settings.get(key)) != value:
                actual_text = "unknown" if key not in registration.settings else repr(actual)
                return f"{key} is {actual_text} on {host}, but {value!r} on the coordinator"
        if registration.slot.role == "worker" and not self.accepts_arguments(registration):
            return f"job.arguments on {host} changed since the resumed checkpoint was saved"
        for name, digest in registration.source_digests.items():
            first = self._first_worker = self._first_worker or registration
            if first.source_digests.get(name, digest) != digest:
                return f"{name} differs between {host} and host {first.slot.host_id}"
        return None

    def refuse_process(self, peer_id: PeerId, outcome: Outcome) -> None:
        self._network.send_message(peer_id, messages.RegistrationRefused(outcome))
        if member := self.members.get(peer_id):
            self._remove_member(member)
        if outcome.reason not in self._refusal_reasons:
            self._refusal_reasons.add(outcome.reason)
            self._context.events.emit(HostRefused(outcome.reason))

    def reject_stores(self, peer_id: PeerId) -> None:
        self._network.send_message(peer_id, messages.UnownedStoresRejected())

    def handle_registration(self, source: PeerId, registration: messages.Register) -> bool:
        """Return False if the process is refused."""
        if reason := self._describe_mismatch(registration):
            self.refuse_process(source, Outcome(ExitCode.INVALID_INPUT, reason))
            return False
        if registration.has_job_started and not self.has_job_started:
            self.has_job_started = self._is_successor = True
        # A launcher may learn the outcome of a short job without ever having seen a step.
        self._is_successor |= registration.job_outcome is not None
        # A spare that an earlier leader kept waiting may precede the workers that have indexes.
        is_waiting = registration.slot.role == "worker" and registration.index is None
        self._is_successor |= is_waiting and registration.session_number > 1
        if registration.server_status:
            for peer_id in registration.server_status.fenced:
                self.evict_process(peer_id, "fenced by an earlier coordinator")
        self._waiting = {
            peer_id: other
            for peer_id, other in self._waiting.items()
            if other.slot != registration.slot
        }
        self._arrival_times[registration.slot] = self._clock.now
        if not self._admit_process(source, registration):
            self._waiting[source] = registration
        return True

    def handle_heartbeat(self, source: PeerId, heartbeat: messages.Heartbeat, term: int) -> None:
        if source in self._exited:
            self._exited[source] = self._clock.now
        if source in self._waiting:
            self._spare_heartbeats[source] = self._clock.now, heartbeat
        self.detector.handle_heartbeat(source, heartbeat, term)

    def handle_child_exit(self, report: messages.ChildExited) -> None:
        if report.slot.role == "coordinator":
            return
        member = self._by_slot.get(report.slot)
        peer_id = report.peer_id
        # A report without an incarnation may have been overtaken by the restarted process.
        if peer_id is None and member and self._clock.has_elapsed(member.registration_time, 0.5):
            peer_id = member.peer.peer_id
        if peer_id is not None:
            self._evict_exited(peer_id, report.reason)

    def evict_process(self, peer_id: PeerId, reason: str) -> None:
        if peer_id in self.eviction_reasons:
            return
        self.eviction_reasons[peer_id] = reason
        if len(self.eviction_reasons) > 2 * MAX_FENCED_COUNT:
            oldest = next(iter(self.eviction_reasons))
            del self.eviction_reasons[oldest]
            self._network.remove_peer(oldest)
        if member := self.members.get(peer_id):
            if SCRIPT_RESTART_REASON in reason and self.is_index_holder(member):
                self.restarting_indexes.add(member.peer.index)
            if member.is_responsive and member.peer.role != "launcher":
                self._log_loss(member, reason)
            self._fenced_slots[member.slot] = peer_id
            self._remove_member(member)
            relay_id, workers = member.peer.relay_id, self._by_role["worker"].values()
            if relay_id and all(item.peer.relay_id != relay_id for item in workers):
                self._relay_end_times[relay_id] = self._clock.now

    def exclude_server(self, member: Member, exclusion: messages.Exclusion) -> None:
        member.exclusion = exclusion
        self.send_message(member, ExcludeServer(exclusion))

    def refuse_waiting(self, outcome: Outcome) -> None:
        """End the processes that have no index, such as spare workers."""
        for peer_id in self._waiting:
            self._network.send_message(peer_id, messages.RegistrationRefused(outcome))
        self._waiting = {}

    def update_members(self, should_log: bool) -> None:
        """Apply timeouts, admit waiting processes and send the changes of the peer lists."""
        for member, reason in self.detector.update_responsiveness().items():
            self._open_indexes = None
            if reason is None:
                self._log_join(member)
            elif should_log and member.peer.role != "launcher":
                self._log_loss(member, reason)
        for event in self.detector.list_inactive_workers():
            self._context.events.emit(event)
        self._waiting = {
            peer_id: registration
            for peer_id, registration in self._sort_waiting()
            if self._is_failing_spare(peer_id, registration)
            or not self._admit_process(peer_id, registration)
        }
        # A process that is still running must remain addressable to learn of its eviction.
        for peer_id, last_heard in list(self._exited.items()):
            if self._clock.has_elapsed(last_heard, _REMOVAL_TIMEOUT_COUNT):
                del self._exited[peer_id]
                self._network.remove_peer(peer_id)
        self._send_peer_lists()

    def _sort_waiting(self) -> list[tuple[PeerId, messages.Register]]:
        """Order them so that a lost host's indexes go to one spare host, of the same site."""
        sites = self.indexes.get_partition_sites()
        open_sites = {sites[index] for index in self._list_open_indexes()}
        host_ranks: dict[str, int] = {}
        return sorted(
            self._waiting.items(),
            key=lambda item: (
                not self._find_predecessor(item[1]),
                item[1].site not in open_sites,
                host_ranks.setdefault(item[1].slot.host_id, len(host_ranks)),
            ),
        )

    def _is_failing_spare(self, peer_id: PeerId, registration: messages.Register) -> bool:
        """A spare is often lost with the worker that it would replace: with its host or relay."""
        if registration.slot.role != "worker" or peer_id in self.eviction_reasons:
            return False
        arrival_time = self._arrival_times[registration.slot]
        heard_time = max(arrival_time, self._spare_heartbeats.get(peer_id, (arrival_time,))[0])
        end_time = self._relay_end_times.get(registration.relay_id, -math.inf)
        is_relay_ending = arrival_time < end_time and not self._clock.has_elapsed(end_time, 0.5)
        return is_relay_ending or self._clock.has_elapsed(heard_time, 0.5)

    def _is_detector_reliable(self) -> bool:
        return self._contact_since is not None and self._clock.has_elapsed(self._contact_since)

    def _admit_process(self, source: PeerId, registration: messages.Register) -> bool:
        """Return False if the process must wait for an index."""
        slot = registration.slot
        if registration.is_moving:
            self.evict_process(source, "an earlier coordinator began its move")
        if source in self.eviction_reasons:
            return True
        candidates = [
            registration.index,
            registration.requested_index,
            self.indexes.find_index(slot),
        ]
        if slot.role == "launcher":
            # Its index is only a name, which is not worth an eviction after a conflict.
            candidates = candidates[-1:]
        elif self.indexes.is_unused_worker_index(registration.previous_index):
            candidates.append(registration.previous_index)  # The metadata was lost.
        index = next((index for index in candidates if index is not None), None)
        if index is None:
            index = self._reclaim_index(registration)
        if index is None:
            index = self._choose_index(registration)
        is_new_worker = slot.role == "worker" and registration.index is None
        if is_new_worker and index is not None and not self.can_read_partition(registration, index):
            index = self._find_unread_partition(registration)
        if index is None or (is_new_worker and self._may_have_other_holder(index, slot)):
            return False
        holder = self._by_role[slot.role].get(index)
        if holder and holder.slot != slot and holder.is_responsive:
            if registration.index is not None:
                self.evict_process(source, f"another process is now {holder.peer.name}")
            return registration.index is not None
        self._replace_members(source, slot, holder)
        member = self._add_member(source, registration, index)
        self.assign_index(member)
        self._log_join(member)
        return True

    def _may_have_other_holder(self, index: int, slot: messages.Slot) -> bool:
        """A spare may register with a new leader before any process that shows a running job."""
        is_early = self.is_incomplete() or not self._clock.has_elapsed(self._start_time, 0.5)
        is_foreign = self.indexes.find_index(slot) != index and index not in self._by_role["worker"]
        return is_early and is_foreign and not self.indexes.is_unused_worker_index(index)

    def _add_member(
        self,
        source: PeerId,
        registration: messages.Register,
        index: int,
        is_successor: bool = False,
    ) -> Member:
        address, slot, now = self._network.get_address(source), registration.slot, self._clock.now
        peer = Peer(source, address, slot.role, index, registration.site, registration.relay_id)
        member = Member(peer, registration, now, now, now, now, registration.chunk_size)
        if status := registration.server_status:
            member.stores, member.exclusion = status.stores, status.exclusion
            member.generation = status.placement.generation if status.placement else 0
            self.server_change_time = now
        self.members[source] = self._by_slot[slot] = member
        self._network.add_peer(peer)
        self.send_message(
            member, messages.Registered(registration.session_number, peer, is_successor)
        )
        return member

    def _replace_members(self, source: PeerId, slot: messages.Slot, holder: Member | None) -> None:
        if source in self.members:
            self._remove_member(self.members[source])
        if predecessor := self._by_slot.get(slot):
            self.evict_process(predecessor.peer.peer_id, "the process was restarted")
        if fenced_id := self._fenced_slots.pop(slot, None):
            self._exited[fenced_id] = self._clock.now
        if holder and holder.slot != slot:
            self.evict_process(holder.peer.peer_id, f"replaced by a process on host {slot.host_id}")

    def _find_unread_partition(self, registration: messages.Register) -> int | None:
        for index in range(
            0 if self.is_incomplete() else self._context.config.cluster.worker_count
        ):
            holder = self._by_role["worker"].get(index)
            is_unread = holder is None or self.is_lost(holder.peer.peer_id)
            if is_unread and self.can_read_partition(registration, index):
                return index
        return None

    def _list_open_indexes(self) -> list[int]:
        """Return the worker indexes without a responsive holder, in ascending order."""
        if self._open_indexes is None:
            held = {index for index, item in self._by_role["worker"].items() if item.is_responsive}
            self._open_indexes = sorted({*range(self._context.config.cluster.worker_count)} - held)
        return self._open_indexes

    def _choose_index(self, registration: messages.Register) -> int | None:
        role = registration.slot.role
        # Running processes keep their indexes, so they must be given time to register first.
        if self.is_incomplete() and role != "launcher":
            return None
        if role == "worker" and not self._list_open_indexes():
            return None

        # A DataLoader binds a partition to an index, but only the configuration to a site.
        scope = self._context.config.data.scope if role == "worker" else "global"
        is_only_choice = functools.cache(lambda: self._has_waited_for_owners(registration.slot))

        def can_take_partition(site: str) -> bool:
            """Return False if the host with that partition's data may still be starting."""
            is_in_scope = scope == "global" or (scope == "site" and site == registration.site)
            return is_in_scope or is_only_choice()

        def is_vacant(record: IndexRecord) -> bool:
            holder = self._by_role[role].get(record.index)
            is_other_site = scope != "global" and record.site != registration.site
            if not self.has_job_started:
                if is_other_site and record.site in self._context.config.cluster.sites:
                    return False
                return holder is None or (role == "worker" and not holder.is_responsive)
            if role != "worker" or is_other_site:
                return False
            return self.is_lost(holder.peer.peer_id) if holder else self._is_detector_reliable()

        if (predecessor := self._find_predecessor(registration)) and is_vacant(predecessor):
            return predecessor.index
        index = self.indexes.choose_index(
            registration.slot,
            registration.site,
            can_reassign=lambda record: is_vacant(record) and can_take_partition(record.site),
            can_take_unused=lambda site: self.has_all_index_records or can_take_partition(site),
            worker_indexes=self._list_open_indexes(),
        )
        if index is not None and scope == "worker":
            records = self.indexes.get_persistent_records()
            vacant = [item for item in records if item.slot.role == role and is_vacant(item)]
            self._report_guessed_index(registration, index, vacant)
        return index

    def _report_guessed_index(
        self, registration: messages.Register, index: int, vacant: list[IndexRecord]
    ) -> None:
        host_ids = {item.slot.host_id for item in vacant}
        if len(host_ids) > 1 and index in (item.index for item in vacant):
            message = (
                f"host {registration.slot.host_id} got partition {index} by its order of arrival, "
                f"since it may replace any of {format_names(sorted(host_ids))}. If it has another "
                "one's data, the job exits with 2: exchange the data of the replacements. Hosts "
                "with their own job.arguments always get their partitions"
            )
            self._context.events.emit(ModelNotice(message, is_warning=True))

    def _find_predecessor(self, registration: messages.Register) -> IndexRecord | None:
        """Return the worker that a new one replaces, if not every host can read its partition."""
        if registration.slot.role != "worker" or self._context.config.data.scope == "global":
            return None
        recorded, digest = self.partition_arguments, registration.argument_digest
        return self.indexes.find_predecessor(
            registration.slot,
            registration.site,
            lambda index: index in recorded and digest.startswith(recorded[index]),
        )

    def _reclaim_index(self, registration: messages.Register) -> int | None:
        """Take a worker's previous index from one that got it only by arriving earlier."""
        index = registration.previous_index
        holder = None if index is None else self._by_role["worker"].get(index)
        if self.has_job_started or holder is None or holder.registration.previous_index == index:
            return None
        reason = f"host {registration.slot.host_id} has the data of {holder.peer.name}"
        self.evict_process(holder.peer.peer_id, reason)
        return index

    def _has_waited_for_owners(self, new_slot: messages.Slot) -> bool:
        """Return whether the workers that have an index or wait for one fill the job."""
        arrival_time = self._arrival_times[new_slot]
        if not self._clock.has_elapsed(arrival_time, _UNMATCHED_WAIT_TIMEOUT_COUNT):
            return False
        slots = {new_slot, *(item.slot for item in self._waiting.values())}
        slots.update(member.slot for member in self.get_members("worker"))
        count = sum(slot.role == "worker" for slot in slots)
        config = self._context.config
        if count >= config.cluster.worker_count:
            return True
        is_notable = self._clock.has_elapsed(arrival_time, _WAIT_NOTICE_TIMEOUT_COUNT)
        if is_notable and new_slot.host_id not in self._notified_hosts:
            self._notified_hosts.add(new_slot.host_id)
            message = (
                f"the workers of host {new_slot.host_id} get their indexes once all "
                f"{config.cluster.worker_count} workers are present, since data.scope = "
                f'"{config.data.scope}" and no record shows which partitions that host can read'
            )
            self._context.events.emit(ModelNotice(message))
        return False

    def _evict_exited(self, peer_id: PeerId, reason: str) -> None:
        self.evict_process(peer_id, reason)
        self._exited[peer_id] = self._clock.now

    def _remove_member(self, member: Member) -> None:
        if member.peer.role == "server" and member.is_responsive:
            self.server_change_time = self._clock.now
        member.is_responsive = False
        del self.members[member.peer.peer_id], self._by_slot[member.slot]
        if self.is_index_holder(member):
            del self._by_role[member.peer.role][member.peer.index]
            self._open_indexes = None

    def _log_loss(self, member: Member, reason: str) -> None:
        inactive_ms = self.detector.measure_inactivity_ms(member)
        event = NodeLost(member.peer.name, reason, inactive_ms, member.is_responsive)
        if self.is_index_holder(member):
            self._context.events.emit(event)
            self._recent_losses.append((self._clock.now, event.name, reason))

    def describe_repeated_loss(self, start_time: float) -> str | None:
        """Name the node that was lost most often since `start_time`, if more than once."""
        losses = {name: reason for time, name, reason in self._recent_losses if time >= start_time}
        counts = Counter(name for time, name, _ in self._recent_losses if time >= start_time)
        for name, count in counts.most_common(1):
            if count > 1:
                return f"{name} was lost {count} times, most recently: {losses[name]}"
        return None

    def _log_join(self, member: Member) -> None:
        peer = member.peer
        if peer.role != "launcher" and self.is_index_holder(member):
            self._context.events.emit(NodeJoined(peer.name, peer.site, member.slot.host_id))

    def _update_peer_lists(self) -> None:
        """Every change goes to all members, so a large job collects several."""
        if self._clock.now - self._list_time < len(self.members) * _LIST_INTERVAL_PER_MEMBER_S:
            return
        servers = {member.peer.peer_id: member.peer for member in self._by_role["server"].values()}
        collectors = {
            member.peer.peer_id: member.peer
            for member in self._by_role["launcher"].values()
            if member.registration.is_collector
        }
        if servers != self._servers.peers:
            self._servers, self._list_time = DeltaEncoder(servers), self._clock.now
        if collectors != self._collectors.peers:
            self._collectors = DeltaEncoder(collectors)

    def _send_peer_lists(self) -> None:
        self._update_peer_lists()
        for member in self.members.values():
            encoder = self._collectors if member.peer.role == "launcher" else self._servers
            if member.is_responsive and member.known_peers is not encoder.peers:
                self.send_message(
                    member, messages.PeersChanged(encoder.get_delta(member.known_peers))
                )
                member.known_peers = encoder.peers
        for member in self._by_role["launcher"].values():
            if member.is_responsive and member.known_servers is not self._servers.peers:
                member.known_servers = self._servers.peers
                self.send_message(member, ServersListed(list(member.known_servers.values())))
