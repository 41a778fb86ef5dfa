"""The leader lease, and the job metadata that it guards."""

import math
from concurrent.futures import Future

import msgspec

from ltps.checkpoint.format import CheckpointError, Manifest, decode_record, encode_record
from ltps.control.messages import GenerationRecord, Slot
from ltps.coordinator.metadata import MetadataError, MetadataStore
from ltps.link.interfaces import NodeContext

_MIN_LEASE_DURATION_S = 2.0
"""etcd's minimum."""
_RENEWALS_PER_LEASE = 6


class IndexRecord(msgspec.Struct, frozen=True, array_like=True):
    slot: Slot
    index: int
    site: str


class JobMetadata(msgspec.Struct, frozen=True):
    """A second copy of what a majority of the stores hold, and the index assignment."""

    record: GenerationRecord | None = None
    manifest: Manifest | None = None
    indexes: list[IndexRecord] = []
    reserved_generation: int = 0
    """Written before any store is asked to grant it."""
    leader_generations: dict[str, int] = {}
    """As in the record for which `reserved_generation` was reserved."""

    @property
    def is_provisional(self) -> bool:
        """Whether its launch may yet end without having changed the run that the stores hold."""
        return self.manifest is None and (self.record is None or self.record.run.is_tentative)


class Leadership:
    def __init__(self, context: NodeContext, store: MetadataStore) -> None:
        self.term: int | None = None
        """Changes with every acquisition of the lease; None on a standby."""
        self.metadata = JobMetadata()
        """The leader assigns a new value to have it written, unless that value is provisional and
        the stored one names a checkpoint."""
        self.error: str | None = None
        """The failure of the last operation."""
        self._executor = context.executor
        self._holder = context.network.peer_id
        self._store = store
        self._duration_s = max(context.config.cluster.failure_timeout_s, _MIN_LEASE_DURATION_S)
        self._last_term = int.from_bytes(self._holder[:6])
        self._expiry = -math.inf
        self._next_renewal = -math.inf
        self._is_busy = self._should_release = False
        self._abstention_end = -math.inf
        self._written = self._attempted = self.metadata

    @property
    def is_flushed(self) -> bool:
        """Whether the write of `metadata` has ended. A failed write blocks nothing."""
        return self._attempted is self.metadata

    @property
    def stored_metadata(self) -> JobMetadata:
        """The last value that was read or successfully written."""
        return self._written

    def holds_lease(self, now: float) -> bool:
        return self.term is not None and now < self._expiry

    def release_lease(self, until: float) -> None:
        """Let another coordinator lead, and do not compete for the lease before `until`."""
        self.term, self._should_release, self._abstention_end = None, True, until

    def limit_abstention(self, until: float) -> None:
        self._abstention_end = min(self._abstention_end, until)

    def poll(self, now: float) -> float:
        if self._should_release and not self._is_busy:
            self._should_release = False  # After a failure, the lease expires instead.
            self._executor.submit(self._store.release_lease, lambda future, now: None)
        if not self._is_busy and now >= self._abstention_end:
            is_renewal_due = now >= self._next_renewal
            if is_renewal_due or (self.term is not None and not self.is_flushed):
                self._submit_operation(now)
        return math.inf if self._is_busy else max(self._next_renewal, self._abstention_end)

    def _submit_operation(self, start: float) -> None:
        metadata, is_leader = self.metadata, self.term is not None
        is_withheld = metadata.is_provisional and self._written.manifest is not None
        needs_write = metadata is not self._written and not is_withheld
        write_errors: list[MetadataError] = []

        def acquire_lease() -> JobMetadata | None:
            if not self._store.acquire_lease(self._holder, self._duration_s):
                return None
            try:
                return decode_record(self._store.get_value().value, JobMetadata)
            except CheckpointError:
                return JobMetadata()

        def renew_lease() -> JobMetadata | None:
            if not self._store.renew_lease():
                return None
            try:
                if needs_write:
                    version = self._store.get_value().version
                    if not self._store.compare_and_swap(version, encode_record(metadata)):
                        return None
            except MetadataError as error:
                write_errors.append(error)
            return metadata

        def handle_result(future: Future[JobMetadata | None], now: float) -> None:
            self._is_busy, self._attempted = False, metadata
            try:
                result = future.result()
            except MetadataError as error:
                self.error = str(error)
                return
            self.error = str(write_errors[0]) if write_errors else None
            self._expiry = start + self._duration_s
            if result is None:
                self.term = None
            elif not is_leader:
                self.term = self._last_term = self._last_term + 1
                self.metadata = self._written = self._attempted = result
            elif needs_write and not write_errors:
                self._written = metadata

        self._is_busy = True
        self._next_renewal = start + self._duration_s / _RENEWALS_PER_LEASE
        self._executor.submit(renew_lease if is_leader else acquire_lease, handle_result)
