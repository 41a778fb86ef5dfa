"""The generation record and the newest manifest, replicated on a majority of the stores.

Invariants:
- `manifest` is at least as new as any acknowledged checkpoint once `check_quorum` has passed.
- `saved` changes only after a majority of the voters hold that manifest.
- Stores prune only checkpoints that are older than `saved` or than the running generation.
"""

import itertools
from dataclasses import dataclass

import msgspec

from ltps.checkpoint.format import CheckpointId, Manifest
from ltps.control import messages
from ltps.control.clock import ActiveClock
from ltps.control.messages import GenerationRecord, StoreReport
from ltps.coordinator import quorum
from ltps.coordinator.errors import JobError, RecoveryBlockedError, format_names
from ltps.coordinator.leadership import JobMetadata, Leadership
from ltps.coordinator.membership import Member, Membership
from ltps.exchange.assignment import ExitCode


@dataclass
class _Request:
    update: messages.UpdateStores
    reply_time: float | None = None


class Catalog:
    def __init__(
        self,
        membership: Membership,
        leadership: Leadership,
        clock: ActiveClock,
        retention_count: int,
    ) -> None:
        metadata = leadership.metadata
        self.record = metadata.record
        self.generation = metadata.record.generation if metadata.record else 0
        """The highest generation known to be in use."""
        self.saved = metadata.manifest
        self.is_committed = False
        """Whether a majority and the metadata store have `record` and `manifest`."""
        self._membership = membership
        self._leadership = leadership
        self._clock = clock
        self._retention_count = retention_count
        self._manifests = {self.saved.checkpoint_id: self.saved} if self.saved else {}
        self.history_id = self.saved.history_id if self.saved else None
        """Fixed by the first manifest or grant."""
        self._has_committed = False
        self._retention: messages.Retention | None = None
        self._requests: dict[Member, _Request] = {}
        self._request_numbers = itertools.count()

    @property
    def manifest(self) -> Manifest | None:
        """The newest manifest that is, or may have been, acknowledged."""
        newest = max(filter(self._is_valid, self._manifests), default=None)
        return None if newest is None else self._manifests[newest]

    def add_manifest(self, manifest: Manifest) -> None:
        if self.saved is None or manifest.checkpoint_id >= self.saved.checkpoint_id:
            self._manifests.setdefault(manifest.checkpoint_id, manifest)
        self.generation = max(self.generation, manifest.checkpoint_id.generation)

    def merge_reports(self, servers: list[Member]) -> None:
        for member in servers:
            for report in member.stores:
                for manifest in report.manifests:
                    self._check_history(member, manifest)
                    self.add_manifest(manifest)
                if report.record:
                    self._merge_record(report.record)

    def discard_checkpoints(self, older_than: CheckpointId) -> None:
        """Prune unsaved checkpoints. No leader may have proposed a manifest for any of them."""
        if self._retention and self._retention.older_than < older_than:
            self._retention = messages.Retention(self._retention.keep, older_than)

    def count_voters(self, servers: list[Member]) -> quorum.VoterCount:
        present = {report.store_id: member.slot for member in servers for report in member.stores}
        return quorum.count_voters(self.record.voter_sets if self.record else [], present)

    def has_majority(self, servers: list[Member]) -> bool:
        store_ids = {report.store_id for member in servers for report in member.stores}
        return bool(servers) and quorum.has_quorum(self.count_voters(servers).voter_sets, store_ids)

    def needs_new_voters(self, servers: list[Member]) -> bool:
        """Return whether a majority exists only once erased stores are replaced by a grant."""
        store_ids = {report.store_id for member in servers for report in member.stores}
        voter_sets = self.record.voter_sets if self.record else []
        return not quorum.has_quorum(voter_sets, store_ids) and self.has_majority(servers)

    def check_quorum(self, servers: list[Member]) -> None:
        """Raise unless the stores of `servers` show which checkpoint was saved last."""
        if self.record and not self.has_majority(servers) and self._has_imported_copy(servers):
            self.record = msgspec.structs.replace(self.record, voter_sets=[])
        absent = self.count_voters(servers).absent
        names = format_names(map(self._get_slot_name, absent.values()))
        manifest = self.manifest
        if not self.has_majority(servers):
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
        intact = {report.store_id for report in reports if report.record} - corrupt
        if self.record is None:
            is_known = not corrupt and not any(report.error for report in reports)
        else:
            stored = self._leadership.metadata.record
            has_never_started = self.record.base_generation == 0
            is_known = (self.record.base is None or self.record.base <= newest_id) and (
                self._has_committed
                or quorum.intersects_every_quorum(self.record.voter_sets, intact)
                or (not absent and not corrupt and (stored == self.record or has_never_started))
            )
        if not is_known:
            reason = (
                "the newest saved checkpoint cannot be determined: too many stores are empty, "
                "unreadable or have a corrupt manifest" + self.describe_store_errors()
            )
            if absent:
                raise RecoveryBlockedError(f"{reason} (missing: {names})", ExitCode.CHECKPOINT_LOST)
            raise JobError(ExitCode.CHECKPOINT_LOST, reason)

    def propose_record(self, record: GenerationRecord, servers: list[Member]) -> None:
        """Write `record` to all stores. If its generation is new, each store grants it once."""
        is_grant = record.generation > self.generation
        self.record, self.generation, self.is_committed = record, record.generation, False
        self.history_id = record.history_id
        for member in servers:
            self._send_update(member, record, is_grant)

    def handle_reply(self, member: Member, reply: messages.StoresUpdated) -> None:
        request = self._requests.get(member)
        if request and request.update.number == reply.number:
            member.stores, request.reply_time = reply.stores, self._clock.now

    def has_replied(self, member: Member) -> bool:
        return member in self._requests and self._requests[member].reply_time is not None

    def is_replicated(self, servers: list[Member], manifest: Manifest | None) -> bool:
        """Return whether a majority of the voters hold `record` and `manifest`."""
        store_ids = {
            report.store_id
            for member in servers
            for report in member.stores
            if self._is_current(report, manifest)
        }
        return self.record is not None and quorum.has_quorum(self.record.voter_sets, store_ids)

    def replicate(self, servers: list[Member]) -> None:
        """Bring every store up to date, and commit once a majority is."""
        record, manifest = self.record, self.manifest
        if record is None:
            return
        self.history_id = record.history_id
        metadata = self._leadership.metadata
        is_recorded = self._has_committed and metadata.record is record
        is_recorded = is_recorded and metadata.manifest is manifest
        if not is_recorded and self.is_replicated(servers, manifest):
            self._leadership.metadata = JobMetadata(record, manifest, metadata.indexes)
            self._has_committed = is_recorded = True
            self.is_committed = False
        self.is_committed = is_recorded and (self.is_committed or self._leadership.is_flushed)
        if self.is_committed:
            self._commit(record, manifest, servers)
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

    def describe_store_errors(self) -> str:
        errors = [
            f"{member.peer.name}: {report.error}"
            for member in self._membership.get_members("server")
            for report in member.stores
            if report.error
        ]
        return f" ({format_names(errors)})" if errors else ""

    def _commit(
        self, record: GenerationRecord, manifest: Manifest | None, servers: list[Member]
    ) -> None:
        self.saved = manifest
        self._manifests = {manifest.checkpoint_id: manifest} if manifest else {}
        newest, previous = list(self._manifests), self._retention
        limit = max([CheckpointId(record.generation, 0), *newest])
        if previous and previous.older_than >= limit and previous.keep[-1:] == newest:
            return
        reported = {
            key for member in servers for item in member.stores for key in item.manifest_ids
        }
        known = previous.keep if previous else sorted(reported)
        older = [key for key in known if manifest and key < manifest.checkpoint_id]
        self._retention = messages.Retention([*older, *newest][-self._retention_count :], limit)

    def _has_imported_copy(self, servers: list[Member]) -> bool:
        """Return whether a new launch has brought a whole copy of the last saved checkpoint."""
        manifest = self._leadership.metadata.manifest
        if self._membership.has_job_started or manifest is None or manifest != self.manifest:
            return False
        return any(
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
        return has_error and self._clock.has_elapsed(request.reply_time)

    def _send_update(self, member: Member, record: GenerationRecord, is_grant: bool) -> None:
        number = next(self._request_numbers)
        update = messages.UpdateStores(number, record, self.manifest, is_grant, self._retention)
        self._requests[member] = _Request(update)
        self._membership.send(member, update)

    def _check_history(self, member: Member, manifest: Manifest) -> None:
        if self.history_id not in (None, manifest.history_id):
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

    def _merge_record(self, record: GenerationRecord) -> None:
        self.generation = max(self.generation, record.generation)
        if self.history_id in (None, record.history_id) and (
            self.record is None or _get_order(record) > _get_order(self.record)
        ):
            self.record = record

    def _get_slot_name(self, slot: messages.Slot) -> str:
        index = self._membership.indexes.find_index(slot)
        name = "a server" if index is None else f"server:{index}"
        return f"{name} on host {slot.host_id}"


def _get_order(record: GenerationRecord) -> tuple[int, int]:
    return record.generation, record.base_generation
