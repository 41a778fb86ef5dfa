"""Builds a server's shard states from a checkpoint, or from initial values and a warm start."""

from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import NamedTuple

import msgspec

from ltps.checkpoint.format import (
    WORKERS_PART,
    CheckpointError,
    CorruptDataError,
    SlotSelection,
    compute_checksum,
    get_shard_part_name,
)
from ltps.checkpoint.part_placement import find_saved_homes, list_placements, select_source_slots
from ltps.checkpoint.part_slices import open_slice
from ltps.checkpoint.parts import (
    decode_workers_part,
    encode_shard_part,
    load_shard_part,
)
from ltps.checkpoint.replication import STORAGE_ERRORS, Download, MemorySink, PartLocation
from ltps.checkpoint.warm_start.plan import get_patch_name, merge_buffers
from ltps.control.messages import PartLoaded, RestoreEnded, RestoreShards, StopRequested
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.exchange.owner.history import VersionHistory
from ltps.link.interfaces import Message, NodeContext, T
from ltps.logs.control_events import ShardRestored
from ltps.server.store_service import StoreService
from ltps.tensors.initializers import InitialStateError, check_initial_state, create_initial_state
from ltps.tensors.keyed_store import TableMemoryError
from ltps.tensors.layout import Layout
from ltps.tensors.row_balance import RowBalance, compute_row_balances
from ltps.tensors.shard_state import ShardState


class _Load(NamedTuple):
    location: PartLocation
    source: int | None
    """The shard that wrote the part; None for the workers' part."""
    shards: list[int]
    """The hosted shards that take rows from it."""


class ShardRestore:
    """Downloads, verifies and loads one part at a time, so it needs memory for only one."""

    def __init__(
        self,
        context: NodeContext,
        stores: StoreService,
        request: RestoreShards,
        send_to_leader: Callable[[Message], None],
    ) -> None:
        self.request = request
        self.layout = Layout.from_config(request.model, context.config)
        self.states: dict[int, ShardState] = {}
        self.histories: dict[int, VersionHistory] = {}
        """The caller sets these and `states` for a rewind, which loads only the workers' part."""
        self.worker_states: dict[int, WorkerState] = {}
        self._context = context
        self._sites = context.config.cluster.sites
        self._stores = stores
        self._send_to_leader = send_to_leader
        self._is_cancelled = False
        self._download: Download | None = None
        self._fixed_row_count = 0
        self._loads: deque[_Load] = deque()
        location = request.locations.get(WORKERS_PART) if 0 in request.shards else None
        workers_loads = [_Load(location, None, [])] if location else []
        for load in workers_loads + self._list_shard_loads():
            self._loads.append(load)
            if patch_location := request.locations.get(get_patch_name(load.location.part)):
                self._loads.append(load._replace(location=patch_location))

    def _list_shard_loads(self) -> list[_Load]:
        request, source_count = self.request, self.request.source_shard_count

        def create_load(source: int, shards: list[int]) -> _Load:
            return _Load(request.locations[get_shard_part_name(source)], source, shards)

        if request.source_generation is not None:
            return []
        if source_count is None or not request.shards:
            return [create_load(shard, [shard]) for shard in request.shards]
        if request.placements is None:
            # Every server reads every part, and different starting points spread the load.
            sources = range(request.shards[0], request.shards[0] + source_count)
            return [create_load(source % source_count, request.shards) for source in sources]
        loads = []
        for shard in request.shards:
            selections = select_source_slots(self.layout, self._sites, request.placements, shard)
            for source, bounds in selections.items():
                location = (load := create_load(source, [shard])).location
                is_whole = bounds == request.placements[source].list_slot_bounds(len(bounds))
                if location.info and not is_whole:
                    selection = SlotSelection(location.info, bounds)
                    location = msgspec.structs.replace(location, info=None, selection=selection)
                loads.append(load._replace(location=location))
        return loads

    def _has_own_part(self, shard: int) -> bool:
        """Return whether the restored `shard` must equal the checkpoint's part of that shard."""
        placements, layout = self.request.placements or [], self.layout
        bounds = list_placements(layout, self._sites)[shard].list_slot_bounds(len(layout.segments))
        return (
            select_source_slots(layout, self._sites, placements, shard) == {shard: bounds}
            and placements[shard].list_slot_bounds(len(bounds)) == bounds
            and list(placements[shard].movable_segments) == layout.movable_segments
        )

    def load_next_part(self) -> None:
        if not self._loads and self.request.source_generation is not None:
            self._report_success([])
            return
        if not self._loads:
            self._run_in_background(self._finish_states, self._report_success)
            return
        load = self._loads.popleft()

        def finish_local_read(is_loaded: bool) -> None:
            if is_loaded:
                self._finish_part()
            else:
                self._download_part(load)

        self._run_in_background(lambda: self._load_local_part(load), finish_local_read)

    def cancel(self) -> None:
        self._is_cancelled = True
        if self._download:
            self._stores.exchange.cancel_download(self._download)
        # The download's callback refers to this object, which would keep the states alive.
        self._download = None

    def _load_local_part(self, load: _Load) -> bool:
        """Stream the part from a local store. A bad replica is left for the download to report."""
        location = load.location
        key, part = location.checkpoint_id, location.part
        store = self._stores.find_store(location.replicas[0].store_id)
        try:
            if store and location.selection:
                pieces = open_slice(store, key, part, location.selection).iterate_pieces()
            elif store and location.info:
                pieces = store.read_part(key, part, location.info)
            else:
                return False
            self._decode_part(load, pieces)
        except STORAGE_ERRORS:
            return False
        return True

    def _download_part(self, load: _Load) -> None:
        sink = MemorySink()

        def load_part(error: str | None) -> None:
            if error:
                self._send_to_leader(RestoreEnded(self.request.generation, error))
            else:
                self._run_in_background(
                    lambda: self._decode_part(load, sink.take_pieces()),
                    lambda _: self._finish_part(),
                )

        self._download = Download(load.location, sink, load_part)
        self._stores.exchange.start_download(self._download)

    def _finish_part(self) -> None:
        self._send_to_leader(PartLoaded(self.request.generation))
        self.load_next_part()

    def _report_success(self, row_balances: list[RowBalance]) -> None:
        self._send_to_leader(RestoreEnded(self.request.generation, None, tuple(row_balances)))

    def _run_in_background(
        self, function: Callable[[], T], on_success: Callable[[T], None]
    ) -> None:
        def handle_result(future: Future[T], now: float) -> None:
            if self._is_cancelled:
                return
            try:
                result = future.result()
            except (InitialStateError, CheckpointError, TableMemoryError) as error:
                outcome = Outcome(ExitCode.INVALID_INPUT, str(error))
                self._send_to_leader(StopRequested(outcome, should_save=False))
            else:
                on_success(result)

        self._context.executor.submit(function, handle_result)

    def _decode_part(self, load: _Load, pieces: Iterable[bytes]) -> None:
        events, source, part = self._context.events, load.source, load.location.part
        if part == get_patch_name(WORKERS_PART):
            self.worker_states, notices = merge_buffers(self.worker_states, b"".join(pieces))
            for notice in notices:
                events.emit(notice)
        elif source is None:
            self.worker_states = decode_workers_part(b"".join(pieces))
        elif part == get_patch_name(get_shard_part_name(source)):
            load_shard_part([self.states[source]], source, self.layout.shard_count, pieces)
            check_initial_state(self.states[source])
        elif self.request.source_shard_count is None:
            seed = self._context.config.job.seed
            is_warm_start = get_patch_name(part) in self.request.locations
            self.states[source] = create_initial_state(
                self.layout, source, seed, b"".join(pieces), events, is_warm_start
            )
        else:
            states, source_count = self._get_states(load.shards), self.request.source_shard_count
            placements = self.request.placements
            homes = (
                find_saved_homes(self.layout, self._sites, placements[source]) if placements else {}
            )
            self._fixed_row_count += load_shard_part(states, source, source_count, pieces, homes)

    def _get_states(self, shards: list[int]) -> list[ShardState]:
        for shard in shards:
            if shard not in self.states:
                self.states[shard] = ShardState(
                    self.layout, shard, self._context.events, has_default_rows=False
                )
        return [self.states[shard] for shard in shards]

    def _finish_states(self) -> list[RowBalance]:
        request, states = self.request, self._get_states(self.request.shards)
        balances = [balance for state in states for balance in compute_row_balances(state)]
        expected_count = sum(rows.count for state in states for rows in state.default_rows)
        expected_count += sum(balance.row_count for balance in balances)
        if request.source_shard_count is not None and self._fixed_row_count != expected_count:
            raise CorruptDataError(
                f"the checkpoint has {self._fixed_row_count} rows of the shards {request.shards}, "
                f"expected {expected_count}"
            )
        for state in states:
            shard, checksum = state.shard, None
            is_resharded = request.source_shard_count not in (None, self.layout.shard_count)
            if is_resharded or self._has_own_part(shard):
                checksum = compute_checksum(encode_shard_part(state.take_snapshot()))
            state.apply_table_limits(request.step)
            self._context.events.emit(
                ShardRestored(
                    request.generation, shard, self.layout.shard_count, request.step, checksum
                )
            )
        return balances
