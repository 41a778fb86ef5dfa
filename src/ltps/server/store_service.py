"""A server's checkpoint stores: grants, manifests, retention and replicas."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future

import msgspec

from ltps.checkpoint.file_system import Buffer, LocalFileSystem
from ltps.checkpoint.format import CheckpointError, CheckpointId, PartDigest, PartInfo
from ltps.checkpoint.part_slices import PartSlice, open_slice
from ltps.checkpoint.parts import NonFiniteStateError
from ltps.checkpoint.records import GenerationRecord, decode_grant_data
from ltps.checkpoint.replication import (
    RANGE_SIZE,
    STORAGE_ERRORS,
    Download,
    PartExchange,
    PartLocation,
    PartRangeRequest,
    StoreSink,
    slice_range,
)
from ltps.checkpoint.score import BEST_DIRECTORY_NAME
from ltps.checkpoint.store import (
    COLLECTED_STORE_ID,
    CheckpointStore,
    StaleGenerationError,
    StoreReader,
)
from ltps.control import messages
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.link.interfaces import Executor, Message, NodeContext, T
from ltps.logs.control_events import PartStored, StoreFailed
from ltps.logs.table_events import ModelNotice
from ltps.server.store_witness import StoreWitness

_MAX_REPORTED_MANIFEST_COUNT = 4
_MAX_OPEN_SLICE_COUNT = 64


class _CountingExecutor:
    def __init__(self, executor: Executor) -> None:
        self.pending_count = 0
        self._executor = executor

    def submit(
        self, function: Callable[[], T], on_done: Callable[[Future[T], float], None]
    ) -> None:
        def finish_task(future: Future[T], now: float) -> None:
            self.pending_count -= 1
            on_done(future, now)

        self.pending_count += 1
        self._executor.submit(function, finish_task)


class StoreService:
    """All store access runs on the executor, and therefore in submission order."""

    def __init__(
        self,
        context: NodeContext,
        stores: Sequence[CheckpointStore],
        send_to_leader: Callable[[Message], None],
        collected: StoreReader | None = None,
        has_witnesses: bool = False,
    ) -> None:
        self._executor = _CountingExecutor(context.executor)
        self.exchange = PartExchange(
            context.network, self._executor, self._read_range, self._report_corrupt_replica
        )
        self._events = context.events
        self._primary = stores[0]
        self._collected = collected
        self._best_copy = collected and StoreReader(
            LocalFileSystem(), collected.directory.with_name(BEST_DIRECTORY_NAME)
        )
        self._best_id: CheckpointId | None = None
        """Of the run's best checkpoint, unless it is the newest. `_best_copy` may have the only
        replica, whose parts are offered with the collected checkpoint's."""
        self._stores = {store.store_id: store for store in stores}
        self._witnesses = {
            store.store_id: StoreWitness(store.directory) for store in stores if has_witnesses
        }
        self._send_to_leader = send_to_leader
        self._unwritten_parts: dict[str, tuple[CheckpointId, bytearray]] = {}
        """Parts that the local disk refused, or of an untrained `--restart`. Copies read them."""
        self._deferred_updates: dict[str, messages.UpdateStores] = {}
        """By store id: the grant of a tentative run, which is held only in memory."""
        self._copies: dict[tuple[CheckpointId, str, str], Download] = {}
        self._open_slice: Callable[..., PartSlice] = functools.lru_cache(_MAX_OPEN_SLICE_COUNT)(
            open_slice
        )
        self._created_byte_count = 0
        self._has_pruning_warning = False
        self.last_reports: list[messages.StoreReport] | None = None
        """Complete reports, at least as new as any that a leader has received."""
        if self._primary.lacks_directory_sync():
            message = (
                "a store's file system does not implement fsync for directories, so a power loss "
                "can undo a saved checkpoint: put the data directory on a local disk"
            )
            self._events.emit(ModelNotice(message, is_warning=True))

    @property
    def is_busy(self) -> bool:
        return self._executor.pending_count > 0

    @property
    def new_byte_count(self) -> int:
        return self._created_byte_count + self.exchange.new_byte_count

    def find_store(self, store_id: str | None) -> StoreReader | None:
        if store_id == COLLECTED_STORE_ID:
            return self._collected
        return None if store_id is None else self._stores.get(store_id)

    def read_reports(self, on_done: Callable[[list[messages.StoreReport]], None]) -> None:
        def read_stores() -> list[messages.StoreReport]:
            reports = [*map(self._read_report, self._stores.values()), *self._read_collected()]
            self.last_reports = reports
            return reports

        self._executor.submit(read_stores, lambda future, now: on_done(future.result()))

    def update_stores(
        self, update: messages.UpdateStores, on_done: Callable[[list[messages.StoreReport]], None]
    ) -> None:
        def apply_update() -> list[messages.StoreReport]:
            self._unwritten_parts = {
                part: (checkpoint_id, data)
                for part, (checkpoint_id, data) in self._unwritten_parts.items()
                if checkpoint_id.generation >= update.record.generation
                and (update.manifest is None or checkpoint_id > update.manifest.checkpoint_id)
            }
            best_id = best.manifest.checkpoint_id if best else None
            is_older = best_id and update.manifest and best_id < update.manifest.checkpoint_id
            self._best_id = best_id if is_older else None
            reports = [self._update_store(store, update) for store in self._stores.values()]
            self.last_reports = reports + (collected := self._read_collected())
            return [_omit_known_manifests(report, update) for report in reports] + collected

        # The coordinator has dropped these copies, and their sources are about to be pruned.
        best = update.record.run.best
        for key in list(self._copies):
            is_outdated = update.manifest and key[0] < update.manifest.checkpoint_id
            if update.is_grant or (
                is_outdated and not (best and best.manifest.checkpoint_id == key[0])
            ):
                self.exchange.cancel_download(self._copies.pop(key))
        self._executor.submit(apply_update, lambda future, now: on_done(future.result()))

    def create_part(
        self,
        checkpoint_id: CheckpointId,
        part: str,
        encode: Callable[[], Iterable[Buffer]],
        on_done: Callable[[messages.PartCreated], None],
    ) -> None:
        def count_pieces() -> Iterator[Buffer]:
            for piece in encode():
                yield piece
                self._created_byte_count += len(piece)

        def hold_part() -> messages.PartCreated:
            data = bytearray()
            for piece in encode():
                data += piece
            self._unwritten_parts[part] = (checkpoint_id, data)
            info = PartDigest([memoryview(data)]).get_info()
            return messages.PartCreated(checkpoint_id, part, info, None)

        def write_part() -> messages.PartCreated:
            store_id = self._primary.store_id
            self._unwritten_parts.pop(part, None)
            if self._deferred_updates and checkpoint_id.step == 0:
                return hold_part()
            self._apply_deferred_updates()
            try:
                info = self._primary.write_part(checkpoint_id, part, count_pieces())
            except OSError as error:
                self._events.emit(StoreFailed(store_id, f"cannot write {part}: {error}"))
                return hold_part()
            self._log_part(checkpoint_id, part, store_id, info)
            return messages.PartCreated(checkpoint_id, part, info, store_id)

        def handle_result(future: Future[messages.PartCreated], now: float) -> None:
            try:
                on_done(future.result())
            except NonFiniteStateError as error:
                outcome = Outcome(ExitCode.DIVERGED, f"{checkpoint_id} is not saved: {error}")
                self._send_to_leader(messages.StopRequested(outcome, should_save=False))

        self._executor.submit(write_part, handle_result)

    def copy_part(self, request: messages.CopyPart) -> None:
        location, store = request.location, self._stores[request.store_id]
        checkpoint_id, part, info = location.checkpoint_id, location.part, location.info
        if info is None:
            raise ValueError(f"CopyPart for {part} has no checksum")
        key = (checkpoint_id, part, store.store_id)

        def report_result(error: str | None) -> None:
            del self._copies[key]
            self._send_to_leader(messages.CopyEnded(*key, error))

        def finish_download(error: str | None) -> None:
            if error:
                self._events.emit(StoreFailed(store.store_id, error))
            report_result(error)

        def confirm_part() -> bool:
            self._apply_deferred_updates()
            if is_stored := store.confirm_part(checkpoint_id, part, info):
                self._log_part(*key, info)  # Its writer may have been killed before it did.
            return is_stored

        def finish_verification(is_intact: Future[bool], now: float) -> None:
            if self._copies.get(key) is not download:
                return
            if is_intact.result():
                report_result(None)
            else:
                self.exchange.start_download(download)

        if key in self._copies:
            self.exchange.cancel_download(self._copies[key])
        sink = StoreSink(store, location, functools.partial(self._log_part, *key))
        download = Download(location, sink, finish_download)
        self._copies[key] = download
        self._executor.submit(confirm_part, finish_verification)

    def _read_collected(self) -> list[messages.StoreReport]:
        with contextlib.suppress(*STORAGE_ERRORS):
            if self._collected and self._best_copy:
                manifests = self._collected.list_manifests()
                parts = self._collected.list_parts() if manifests else {}
                if self._best_id and (names := self._best_copy.list_parts().get(self._best_id)):
                    parts[self._best_id] = names
                if parts:
                    items = list(parts.items())
                    return [
                        messages.StoreReport(COLLECTED_STORE_ID, None, [], [], manifests, items)
                    ]
        return []

    def _log_part(
        self, checkpoint_id: CheckpointId, part: str, store_id: str, info: PartInfo
    ) -> None:
        self._events.emit(
            PartStored(checkpoint_id.generation, checkpoint_id.step, part, info.checksum, store_id)
        )

    def _update_store(
        self, store: CheckpointStore, update: messages.UpdateStores
    ) -> messages.StoreReport:
        try:
            if not self._defer_update(store, update):
                self._report_pruning_error(apply_store_update(store, update))
        except STORAGE_ERRORS as error:
            self._events.emit(StoreFailed(store.store_id, str(error)))
            return msgspec.structs.replace(self._read_report(store), error=str(error))
        return self._read_report(store, is_updated=True)

    def _report_pruning_error(self, error: OSError | None) -> None:
        if error and not self._has_pruning_warning:
            self._has_pruning_warning = True
            message = f"an old checkpoint cannot be removed, and keeps its disk space: {error}"
            self._events.emit(ModelNotice(message, is_warning=True))

    def _defer_update(self, store: CheckpointStore, update: messages.UpdateStores) -> bool:
        if deferred := self._deferred_updates.get(store.store_id):
            _check_order(update, deferred.record.generation, deferred.record)
            del self._deferred_updates[store.store_id]
        if update.manifest or not update.record.run.is_tentative:
            return False
        stored = decode_grant_data(store.grant_data)
        if stored and stored.history_id == update.record.history_id:
            return False
        self._deferred_updates[store.store_id] = update
        return True

    def _apply_deferred_updates(self) -> None:
        """Erase the discarded run before a part of the new one is written."""
        while self._deferred_updates:
            store_id, update = self._deferred_updates.popitem()
            with contextlib.suppress(*STORAGE_ERRORS):  # The next update reports the error.
                apply_store_update(self._stores[store_id], update)

    def _read_report(
        self, store: CheckpointStore, is_updated: bool = False
    ) -> messages.StoreReport:
        if update := self._deferred_updates.get(store.store_id):
            return messages.StoreReport(store.store_id, update.record, [], [], [], [])
        report = read_store_report(store)
        if (witness := self._witnesses.get(store.store_id)) is None:
            return report
        if is_updated:
            witness.record_report(report)
        return witness.annotate_report(report)

    def _read_range(self, request: PartRangeRequest) -> tuple[int, bytes]:
        checkpoint_id, part = request.checkpoint_id, request.part
        is_best = (request.store_id, checkpoint_id) == (COLLECTED_STORE_ID, self._best_id)
        if store := self._best_copy if is_best else self.find_store(request.store_id):
            if request.selection:
                part_slice = self._open_slice(store, checkpoint_id, part, request.selection)
                return part_slice.size, part_slice.read_range(request.offset, RANGE_SIZE)
            data = store.read_part_range(checkpoint_id, part, request.offset, RANGE_SIZE)
            return store.get_part_size(checkpoint_id, part), data
        unwritten = self._unwritten_parts.get(part)
        if unwritten is None or unwritten[0] != checkpoint_id:
            raise CheckpointError(f"{part} of {checkpoint_id} is not in memory")
        return slice_range(unwritten[1], request.offset)

    def _report_corrupt_replica(self, location: PartLocation, store_id: str, error: str) -> None:
        self._send_to_leader(
            messages.ReplicaCorrupt(location.checkpoint_id, location.part, store_id, error)
        )


def _omit_known_manifests(
    report: messages.StoreReport, update: messages.UpdateStores
) -> messages.StoreReport:
    if (known := update.manifest) is None:
        return report
    unknown = [item for item in report.manifests if item.checkpoint_id > known.checkpoint_id]
    return msgspec.structs.replace(report, manifests=unknown)


def _check_order(
    update: messages.UpdateStores, granted_generation: int, record: GenerationRecord | None
) -> None:
    generation = update.record.generation
    if generation < granted_generation + update.is_grant:
        raise StaleGenerationError(
            f"generation {generation} is refused: {granted_generation} is already granted"
        )
    if record and record.get_order() > update.record.get_order():
        raise StaleGenerationError(f"a newer record of generation {generation} is already stored")


def apply_store_update(store: CheckpointStore, update: messages.UpdateStores) -> OSError | None:
    """Return the error of pruning, which fails no update."""
    generation, discarded_ids = update.record.generation, update.record.run.discarded_history_ids
    if discarded_ids and read_store_report(store).get_history_ids().intersection(discarded_ids):
        store.erase_run()
    for stored in filter(None, store.read_manifests().values()):
        if stored.history_id != update.record.history_id:
            raise CheckpointError(
                f"the store holds run {stored.history_id}, not {update.record.history_id}"
            )
    _check_order(update, store.granted_generation, decode_grant_data(store.grant_data))
    # Pruning comes first, so that a full disk regains the space for the writes below.
    pruning_error = None
    if retention := update.retention:
        try:
            store.prune_checkpoints(retention.keep + retention.pinned, retention.older_than)
        except OSError as error:
            pruning_error = error
    # The manifest precedes the grant: an empty store must catch up before it becomes a voter.
    if manifest := update.manifest:
        key = manifest.checkpoint_id
        if key in store.unsynced_ids or not store.read_manifests().get(key):
            store.write_manifest(manifest, generation)
    data = msgspec.json.encode(update.record)
    if data != store.grant_data:
        store.grant_generation(generation, data)
    return pruning_error


def read_store_report(store: CheckpointStore) -> messages.StoreReport:
    try:
        manifests, parts = store.read_manifests(), store.list_parts()
    except STORAGE_ERRORS as error:
        return messages.StoreReport(
            store.store_id, None, [], [], [], [], str(error), is_readable=False
        )
    intact = [manifest for manifest in manifests.values() if manifest]
    return messages.StoreReport(
        store_id=store.store_id,
        record=decode_grant_data(store.grant_data),
        manifest_ids=[m.checkpoint_id for m in intact if m.checkpoint_id not in store.unsynced_ids],
        corrupt_manifest_ids=[key for key, manifest in manifests.items() if manifest is None],
        manifests=intact[-_MAX_REPORTED_MANIFEST_COUNT:],
        parts=list(parts.items()),
    )
