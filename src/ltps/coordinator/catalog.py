"""The generation record and the newest manifest, replicated on a majority of the stores.

Invariants:
- `manifest` is at least as new as any acknowledged checkpoint once `check_quorum` has passed.
- `saved` changes only after a majority of the voters, on two hosts, hold that manifest.
- While the metadata store names a checkpoint that a launcher may have collected, it is part of
  every quorum. It and that copy can therefore replace the voters (`_has_imported_copy`).
- Stores prune only checkpoints that are older than `saved` or than the running generation.

tests/recovery/quorum_model.py checks them exhaustively, given that one leader acts at a time.
"""

import contextlib
import itertools
import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

import msgspec

from ltps.checkpoint.format import CheckpointId, Manifest
from ltps.checkpoint.records import GenerationRecord, RunRecord, Slot, Voters, spans_hosts
from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.control.messages import StoreReport
from ltps.coordinator import quorum
from ltps.coordinator.errors import (
    JobError,
    MetadataPendingError,
    RecoveryBlockedError,
    format_names,
)
from ltps.coordinator.leadership import JobMetadata, Leadership
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.coordinator.replicas import (
    REPLICA_COUNT,
    get_active_stores,
    list_replicas,
    list_voting_stores,
)
from ltps.exchange.assignment import ExitCode

_REPORT_INTERVAL_TIMEOUT_COUNT = 3
"""Stores report at least this often, so that an emptied or hung one is noticed."""
_HUNG_STORE_TIMEOUT_COUNT = 5


@dataclass
class _Request:
    update: messages.UpdateStores
    send_time: float
    reply_time: float | None = None


class Catalog:
    def __init__(
        self,
        membership: Membership,
        leadership: Leadership,
        clock: ActiveClock,
        retention_count: int,
        proposer: str,
        server_count: float = math.inf,
    ) -> None:
        metadata = leadership.metadata
        self.record = metadata.record
        self.generation = metadata.record.generation if metadata.record else 0
        """The highest generation known to be in use."""
        self.saved = metadata.manifest
        self.is_committed = False
        """Whether a majority and the metadata store have `record` and `manifest`."""
        self.has_committed = False
        """Whether this leader has ever committed, and so knows every saved checkpoint."""
        self._proposer = proposer
        self._server_count = server_count
        self._started_generation: int | None = None
        """The newest one that this leader has started, and whose manifests it thus all knows."""
        self._inherited_manifest = metadata.manifest
        self._inherited_generation = metadata.reserved_generation
        self._leader_generations = dict(metadata.leader_generations)
        """Of all records that this leader has seen, not only of the highest."""
        self._grant: GenerationRecord | None = None
        self._proposed: GenerationRecord | None = None
        self._grant_time = clock.now
        self._membership = membership
        self._leadership = leadership
        self._clock = clock
        self._retention_count = retention_count
        self._manifests = {self.saved.checkpoint_id: self.saved} if self.saved else {}
        self.history_id = self.saved.history_id if self.saved else None
        """Fixed by the first manifest or grant."""
        self.is_restart_pending = False
        """If set, stores of different runs are no error, since `discard_runs` may follow."""
        self._discarded_ids = set(self.record.run.discarded_history_ids if self.record else ())
        self.pinned_ids: frozenset[CheckpointId] = frozenset()
        """Saved checkpoints that this leader retains, besides the newest ones and the best."""
        self._run_changes: dict[str, Any] = {}
        self._retention: messages.Retention | None = None
        self._requests: dict[Member, _Request] = {}
        self._request_numbers = itertools.count()
        if self.record:
            self._merge_record(self.record)

    @property
    def manifest(self) -> Manifest | None:
        """The newest manifest that is, or may have been, acknowledged."""
        newest = max(filter(self._is_valid, self._manifests), default=None)
        return None if newest is None else self._manifests[newest]

    @property
    def run(self) -> RunRecord:
        """The run's record, with this leader's changes."""
        run = self.record.run if self.record else RunRecord()
        return msgspec.structs.replace(run, **self._run_changes)

    @property
    def is_run_committed(self) -> bool:
        record = self.record
        if record is None or not self._is_own_record(record):
            return False
        return self.is_committed and record.run == self.run

    @property
    def is_awaiting_stores(self) -> bool:
        """Whether a new leader may know only the metadata store, which can have missed writes."""
        return not self.has_committed and self._membership.is_incomplete()

    @property
    def has_base(self) -> bool:
        """Whether the grant of the newest generation is complete."""
        return self.record is not None and self.record.base_generation == self.generation

    def update_run(self, **changes: Any) -> None:
        """Set fields of `run`. The next grant or `replicate_state` writes them."""
        self._run_changes = self._run_changes | changes

    def start_branch(self, servers: list[Member]) -> None:
        """Make the next grant abandon every newer checkpoint that a missing store holds."""
        if self._proposer not in self.run.branch_ids:
            self.update_run(branch_ids=[*self.run.branch_ids, self._proposer])
            store_ids = [report.store_id for _, report in list_voting_stores(servers)]
            self.update_run(branch_store_ids=store_ids)

    def add_manifest(self, manifest: Manifest) -> None:
        if self.saved is None or manifest.checkpoint_id >= self.saved.checkpoint_id:
            self._manifests.setdefault(manifest.checkpoint_id, manifest)
        self.generation = max(self.generation, manifest.checkpoint_id.generation)

    def add_discarded_runs(self, history_ids: Collection[str]) -> None:
        """A running process knows of a `--restart` that the metadata store may not show."""
        self._discarded_ids.update(history_ids)
        self._forget_discarded_runs([])

    def merge_reports(self, servers: list[Member]) -> None:
        for member in servers:
            for report in member.stores:
                if report.record:
                    self._discarded_ids.update(report.record.run.discarded_history_ids)
        if self._discarded_ids:
            self._forget_discarded_runs(servers)
        for member in servers:
            for report in member.stores:
                self._check_branch(member, report.record)
                for manifest in report.manifests:
                    if self._accept_history(member, manifest):
                        self._merge_manifest(manifest)
                if report.record:
                    self._merge_record(report.record)

    def discard_runs(self, servers: list[Member], restart_id: str) -> None:
        """Make the next grant begin a new run, and erase every known one."""
        earlier_ids = list(filter(None, [*self.run.earlier_restart_ids, self.run.restart_id]))
        reports = [report for member in servers for report in member.stores]
        self._discarded_ids.update(*(report.get_history_ids() for report in reports))
        self._discarded_ids.update(self._get_history_ids())
        self._forget_discarded_runs(servers)
        self.update_run(restart_id=restart_id, discarded_history_ids=sorted(self._discarded_ids))
        self.update_run(earlier_restart_ids=earlier_ids)

    def discard_checkpoints(self, older_than: CheckpointId) -> None:
        """Prune unsaved checkpoints. No leader may have proposed a manifest for any of them."""
        if self._retention and self._retention.older_than < older_than:
            self._retention = msgspec.structs.replace(self._retention, older_than=older_than)

    def count_voters(self, servers: list[Member]) -> quorum.VoterCount:
        present = {report.store_id: member.slot for member, report in list_voting_stores(servers)}
        voter_sets = self.record.voter_sets if self.record else []
        return quorum.count_voters(voter_sets, present, len(servers) >= self._server_count)

    def describe_absent_voters(self, servers: list[Member]) -> str:
        return format_names(map(self._get_slot_name, self.count_voters(servers).absent.values()))

    def is_voter(self, member: Member) -> bool:
        voter_sets = self.record.voter_sets if self.record else []
        return any(member.slot in voters.values() for voters in voter_sets)

    def has_majority(self, servers: list[Member]) -> bool:
        store_ids = {report.store_id for member in servers for report in member.stores}
        if self.record is None:
            return bool(servers)  # The first grant of a history creates its voters.
        return quorum.has_quorum(self.count_voters(servers).voter_sets, store_ids)

    def check_quorum(self, servers: list[Member]) -> None:
        """Raise unless the stores of `servers` show which checkpoint was saved last."""
        if self._has_imported_copy(servers):
            return
        names = self.describe_absent_voters(servers)
        manifest = self.manifest
        if not (self.has_majority(servers) or self._has_shrunk(servers)):
            reason = (
                f"no majority of the checkpoint stores is reachable (missing: {names or 'all'})"
            )
            if manifest is None or self._membership.has_job_started:
                raise RecoveryBlockedError(reason)
            raise RecoveryBlockedError(
                f"the saved checkpoint at {manifest.checkpoint_id} cannot be restored: {reason}",
                ExitCode.CHECKPOINT_LOST,
            )
        newest_id = manifest.checkpoint_id if manifest else CheckpointId(0, 0)
        reports = [report for member in servers for report in member.stores]
        corrupt = {
            report.store_id
            for report in reports
            if any(key > newest_id and self._is_valid(key) for key in report.corrupt_manifest_ids)
        }
        intact = {report.store_id for report in reports if report.is_readable} - corrupt
        if self.record is None:
            is_known = not corrupt and all(report.is_readable for report in reports)
        else:
            is_known = (self.record.base is None or self.record.base <= newest_id) and (
                self.has_committed or self.record.shows_saved_manifest(intact)
            )
        if not is_known:
            reason = (
                "the newest saved checkpoint cannot be determined: too many stores are empty, "
                "unreadable or have a corrupt manifest" + self.describe_store_errors()
            )
            reason += f"; it is {newest_id} or a later one" if manifest else ""
            if manifest and (missing := manifest.parts.keys() - list_replicas(servers, newest_id)):
                reason += f", and the former lacks {format_names(sorted(missing))}"
            if names:
                raise RecoveryBlockedError(f"{reason} (missing: {names})", ExitCode.CHECKPOINT_LOST)
            raise JobError(ExitCode.CHECKPOINT_LOST, reason)

    def request_grant(self, servers: list[Member]) -> GenerationRecord:
        """Ask the stores, which have passed `check_quorum`, to grant the next generation."""
        generation, previous = self._reserve_generation(), self.record
        voter_count = self.count_voters(servers)
        if self._has_imported_copy(servers) or self._has_shrunk(servers):
            voter_count = quorum.VoterCount([], {})
        elif len(servers) >= self._server_count and not self._membership.has_job_started:
            voter_count = quorum.VoterCount(voter_count.voter_sets, {})  # The launch has fewer.
        record = GenerationRecord(
            history_id=self._proposer if self.history_id is None else self.history_id,
            generation=generation,
            voter_sets=_plan_voter_sets(voter_count, servers),
            base_generation=previous.base_generation if previous else 0,
            base=previous.base if previous else None,
            run=self.run,
            counts_hosts=True,
            leader_generations=dict(sorted(self._leader_generations.items())),
        )
        self._propose_record(record, servers)
        return record

    def complete_grant(self, grant: GenerationRecord, servers: list[Member]) -> GenerationRecord:
        """Retire the old voters once a quorum holds `grant`, and fix a new generation's base."""
        record, manifest = (
            msgspec.structs.replace(grant, voter_sets=grant.voter_sets[-1:]),
            self.manifest,
        )
        if not grant.revision:
            base = manifest.checkpoint_id if manifest else None
            record = msgspec.structs.replace(record, base_generation=grant.generation, base=base)
            self._started_generation = grant.generation
        self._propose_record(record, servers)
        return record

    def update_voters(self, servers: list[Member], candidates: list[Member]) -> None:
        """Make the stores of `candidates` the voters, by a grant within the running generation."""
        record = self.record
        if record is None or not self.has_base:
            return
        if record is self._grant:
            if self.is_replicated(servers, None):
                self.complete_grant(record, servers)
            elif self._clock.has_elapsed(self._grant_time):
                self._grant = None
        elif len(get_active_stores(candidates)) >= REPLICA_COUNT:
            voter_sets = _plan_voter_sets(self.count_voters(servers), candidates)
            # A record with several sets is a change that was interrupted, and is proposed again.
            if voter_sets[-1:] == record.voter_sets or not self.has_majority(servers):
                return
            with contextlib.suppress(RecoveryBlockedError, JobError):
                self.check_quorum(servers)
                self._grant = self._revise_record(record, voter_sets=voter_sets)
                self._grant_time = self._clock.now
                self._propose_record(self._grant, servers)

    def handle_reply(self, member: Member, reply: messages.StoresUpdated) -> None:
        request = self._requests.get(member)
        if request and request.update.number == reply.number:
            member.stores, request.reply_time = reply.stores, self._clock.now

    def has_replied(self, member: Member) -> bool:
        return member in self._requests and self._requests[member].reply_time is not None

    def is_replicated(self, servers: list[Member], manifest: Manifest | None) -> bool:
        """Return whether a majority of the voters hold `record` and `manifest`.

        A manifest that is not yet saved must also be on two hosts.
        """
        store_ids = {
            report.store_id
            for _, report in list_voting_stores(servers)
            if self._is_current(report, manifest)
        }
        voter_sets = self.record.voter_sets if self.record else []
        return quorum.has_quorum(voter_sets, store_ids) and (
            manifest in (None, self.saved)
            or all(spans_hosts(voters, store_ids) for voters in voter_sets)
        )

    def replicate_state(self, servers: list[Member]) -> None:
        """Bring every store up to date, and commit once a majority is."""
        record, manifest = self.record, self.manifest
        if record is None:
            return
        self.history_id = record.history_id
        metadata = self._leadership.metadata
        is_recorded = self.has_committed and metadata.record is record
        is_recorded = is_recorded and metadata.manifest is manifest
        if not is_recorded and self.is_replicated(servers, manifest):
            self._leadership.metadata = msgspec.structs.replace(
                metadata, record=record, manifest=manifest
            )
            self.has_committed = is_recorded = True
            self.is_committed = False
        is_flushed = self._leadership.is_flushed and not self._must_replace_metadata(manifest)
        self.is_committed = is_recorded and (self.is_committed or is_flushed)
        if self.is_committed:
            self._commit_manifest(record, manifest, servers)
            if self.has_base and record is not self._grant and not self.is_run_committed:
                run = self.run if self._is_own_record(record) else record.run
                self._propose_record(self._revise_record(record, run=run), servers)
        self.update_stores(servers)

    def update_stores(self, servers: list[Member]) -> None:
        """Send the record, the manifest and the retention to each server that lacks them."""
        record, manifest = self.record, self.manifest
        self._requests = {
            member: request
            for member, request in self._requests.items()
            if self._membership.members.get(member.peer.peer_id) is member
        }
        for member in servers:
            if record and self._needs_update(member, manifest):
                self._send_update(member, record, is_grant=False)

    def has_pending_update(self, member: Member) -> bool:
        return member in self._requests and not self.has_replied(member)

    def has_hung_store(self, member: Member) -> bool:
        return self.has_pending_update(member) and self._clock.has_elapsed(
            self._requests[member].send_time, _HUNG_STORE_TIMEOUT_COUNT
        )

    def describe_store_errors(self) -> str:
        errors = [
            f"{member.peer.name}: {report.error}"
            for member in self._membership.get_members("server")
            for report in member.stores
            if report.error
        ]
        if self._leadership.error:
            errors.append(f"the metadata store: {self._leadership.error}")
        return f" ({format_names(errors)})" if errors else ""

    def _is_own_record(self, record: GenerationRecord) -> bool:
        """An inherited record is not final: a minority may hold a revision that outranks it.

        A new leader's first revision therefore changes nothing. Its second outranks all of those.
        """
        return record is self._proposed

    def _revise_record(self, record: GenerationRecord, **changes: Any) -> GenerationRecord:
        return msgspec.structs.replace(
            record, revision=record.revision + 1, proposer=self._proposer, **changes
        )

    def _propose_record(self, record: GenerationRecord, servers: list[Member]) -> None:
        """Write `record` to all stores. If its generation is new, each store grants it once."""
        is_grant, self._proposed = record.generation > self.generation, record
        self.record, self.generation, self.is_committed = record, record.generation, False
        self.history_id = record.history_id
        for member in servers:
            self._send_update(member, record, is_grant)

    def _reserve_generation(self) -> int:
        """Return a generation that no launch from an imported copy will use again."""
        leadership = self._leadership
        generation = max(self.generation, self._inherited_generation, self.run.first_generation) + 1
        self._leader_generations[self._proposer] = generation
        if self.saved is None:
            return generation
        if leadership.metadata.reserved_generation != generation:
            leadership.metadata = msgspec.structs.replace(
                leadership.metadata,
                reserved_generation=generation,
                leader_generations=dict(self._leader_generations),
            )
        stored = leadership.stored_metadata
        if stored.reserved_generation != generation and stored.manifest == self.saved:
            cause = f": {leadership.error}" if leadership.error else ""
            raise MetadataPendingError(
                f"the metadata store has not reserved generation {generation}{cause}"
            )
        return generation

    def _must_replace_metadata(self, manifest: Manifest | None) -> bool:
        """Return whether the metadata store would still accept an older, collected checkpoint."""
        if self._leadership.metadata.is_provisional:
            return False  # That checkpoint is still the newest of its run.
        stored = self._leadership.stored_metadata.manifest
        return stored is not None and stored is self._inherited_manifest and stored != manifest

    def _commit_manifest(
        self, record: GenerationRecord, manifest: Manifest | None, servers: list[Member]
    ) -> None:
        self.saved = manifest
        self._manifests = {manifest.checkpoint_id: manifest} if manifest else {}
        if not self._is_own_record(record):
            return
        newest, previous = list(self._manifests), self._retention
        limit = max([CheckpointId(record.generation, 0), *newest])
        best_ids = {run.best.manifest.checkpoint_id for run in (record.run, self.run) if run.best}
        pinned = sorted(self.pinned_ids | best_ids)
        if previous and previous.older_than >= limit and previous.keep[-1:] == newest:
            self._retention = msgspec.structs.replace(previous, pinned=pinned)
            return
        reported = {
            key for member in servers for item in member.stores for key in item.manifest_ids
        }
        known = previous.keep if previous else sorted(reported)
        older = [key for key in known if manifest and key < manifest.checkpoint_id]
        keep = [*older, *newest][-self._retention_count :]
        self._retention = messages.Retention(keep, limit, pinned)

    def _has_shrunk(self, servers: list[Member]) -> bool:
        """Return whether a new launch expects only these servers, which are a minority of the
        voters but cannot have missed a saved manifest."""
        if self._membership.has_job_started or len(servers) < self._server_count or not self.record:
            return False
        store_ids = {report.store_id for member in servers for report in member.stores}
        return not self.has_majority(servers) and self.record.shows_saved_manifest(store_ids)

    def _has_imported_copy(self, servers: list[Member]) -> bool:
        """Return whether a new launch without its voters has a copy of the saved checkpoint."""
        manifest = self._inherited_manifest
        if self._membership.has_job_started or manifest is None or manifest != self.manifest:
            return False
        store_ids = {report.store_id for member in servers for report in member.stores}
        has_voters = self.has_majority(servers) and (
            self.record is None or self.record.shows_saved_manifest(store_ids)
        )
        return not has_voters and any(
            (manifest.checkpoint_id, set(manifest.parts)) == (checkpoint_id, set(parts))
            for member in servers
            for report in member.stores
            if report.record is None
            for checkpoint_id, parts in report.parts
        )

    def _is_valid(self, checkpoint_id: CheckpointId) -> bool:
        return self.record is None or not self.record.is_abandoned(checkpoint_id)

    def _is_current(self, report: StoreReport, manifest: Manifest | None) -> bool:
        has_manifest = manifest is None or manifest.checkpoint_id in report.manifest_ids
        return has_manifest and report.error is None and report.record == self.record

    def _needs_update(self, member: Member, manifest: Manifest | None) -> bool:
        request = self._requests.get(member)
        if request is None:
            return True
        if request.reply_time is None:
            return False
        update = request.update
        if (update.record, update.manifest, update.retention) != (
            self.record,
            manifest,
            self._retention,
        ):
            return True
        has_error = any(report.error for report in member.stores)
        timeout_count = 1 if has_error else _REPORT_INTERVAL_TIMEOUT_COUNT
        return self._clock.has_elapsed(request.reply_time, timeout_count)

    def _send_update(self, member: Member, record: GenerationRecord, is_grant: bool) -> None:
        number = next(self._request_numbers)
        update = messages.UpdateStores(number, record, self.manifest, is_grant, self._retention)
        self._requests[member] = _Request(update, self._clock.now)
        self._membership.send_message(member, update)

    def _get_history_ids(self) -> set[str]:
        return {item.history_id for item in (self.record, *self._manifests.values()) if item}

    def _forget_discarded_runs(self, servers: list[Member]) -> None:
        """Treat their stores as empty, which they are after the next update."""
        if self._get_history_ids() & self._discarded_ids:
            self.record = self.saved = self.history_id = None
            self.generation = self._inherited_generation = 0
            self._manifests, self._run_changes, self._leader_generations = {}, {}, {}
            self._leadership.metadata = JobMetadata(indexes=self._leadership.metadata.indexes)
        for member in servers:
            member.stores = [
                StoreReport(report.store_id, None, [], [], [], [], report.error)
                if report.get_history_ids() & self._discarded_ids
                else report
                for report in member.stores
            ]

    def _check_branch(self, member: Member, record: GenerationRecord | None) -> None:
        if self.is_restart_pending or not (record and self.record):
            return
        if record.has_diverged(self.record):
            raise JobError(
                ExitCode.INVALID_INPUT,
                f"run {record.history_id} has diverged: {member.peer.name} on host "
                f"{member.slot.host_id} continued it in another launch than the coordinator "
                "or another store; move away the data directories of one of them",
            )

    def _accept_history(self, member: Member, manifest: Manifest) -> bool:
        if self.history_id not in (None, manifest.history_id):
            if self.is_restart_pending:
                return False
            raise JobError(
                ExitCode.INVALID_INPUT,
                f"the stores hold checkpoints of different training runs: {member.peer.name} on "
                f"host {member.slot.host_id} has {manifest.checkpoint_id} of run "
                f"{manifest.history_id}, but the coordinator or another store has run "
                f"{self.history_id}; move away the data directories of one of them",
            )
        self.history_id = manifest.history_id
        if self.record and self.record.history_id != manifest.history_id:
            self.record = None
        return True

    def _merge_manifest(self, manifest: Manifest) -> None:
        """A late store may show that an earlier launch used this generation and saved more.

        A higher generation then has to restore that checkpoint, which the shards do not hold.
        """
        key, newest = manifest.checkpoint_id, self.manifest
        self.add_manifest(manifest)
        if key.generation == self._started_generation and self.manifest is not newest:
            self.generation = max(self.generation, key.generation + 1)

    def _merge_record(self, record: GenerationRecord) -> None:
        self.generation = max(self.generation, record.generation)
        known = self._leader_generations
        for leader, generation in record.leader_generations.items() - known.items():
            known[leader] = max(generation, known.get(leader, 0))
        if self.history_id in (None, record.history_id) and (
            self.record is None or record.get_order() > self.record.get_order()
        ):
            self.record = record

    def _get_slot_name(self, slot: Slot) -> str:
        index = self._membership.indexes.find_index(slot)
        name = "a server" if index is None else f"server:{index}"
        return f"{name} on host {slot.host_id}"


def _plan_voter_sets(voter_count: quorum.VoterCount, servers: list[Member]) -> list[Voters]:
    """Return the current voter sets, followed by the one that the stores of `servers` form."""
    active = {store_id: member.slot for store_id, member in get_active_stores(servers).items()}
    voters = quorum.choose_voters(voter_count, active)
    return [*(other for other in voter_count.voter_sets if other != voters), voters]
