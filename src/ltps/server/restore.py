"""Builds a server's shard states from a checkpoint, or from initial values and a warm start."""

from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future

from ltps.checkpoint.format import (
    WORKERS_PART,
    CheckpointError,
    compute_checksum,
    get_shard_part_name,
)
from ltps.checkpoint.parts import (
    decode_workers_part,
    encode_shard_part,
    get_source_shards,
    load_shard_part,
)
from ltps.checkpoint.replication import STORAGE_ERRORS, Download, MemorySink, PartLocation
from ltps.checkpoint.warm_start.plan import get_patch_name, merge_buffers
from ltps.control.messages import PartLoaded, RestoreEnded, RestoreShards, StopRequested
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.link.interfaces import Message, NodeContext, T
from ltps.logs.control_events import ShardRestored
from ltps.logs.table_events import ModelNotice
from ltps.server.store_service import StoreService
from ltps.tensors.initializers import InitialStateError, check_initial_state, create_initial_state
from ltps.tensors.keyed_store import TableMemoryError
from ltps.tensors.layout import Layout
from ltps.tensors.shard_state import ShardState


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
        self.layout = Layout(request.model, context.config.cluster.shard_count)
        self.states: dict[int, ShardState] = {}
        self.worker_states: dict[int, WorkerState] = {}
        self._context = context
        self._stores = stores
        self._send_to_leader = send_to_leader
        self._is_cancelled = False
        self._download: Download | None = None
        self._targets: dict[int, list[int]] = {}
        """The hosted shards that take rows from each source shard."""
        source_count = request.source_shard_count or self.layout.shard_count
        for shard in request.shards:
            for source in get_source_shards(source_count, self.layout.shard_count, shard):
                self._targets.setdefault(source, []).append(shard)
        sources: deque[int | None] = deque(self._targets)  # None stands for the workers' part.
        # When every server reads every part, different starting points spread the load.
        sources.rotate(-min(request.shards, default=0))
        if 0 in request.shards:
            sources.appendleft(None)
        self._parts: deque[tuple[int | None, PartLocation]] = deque()
        for source_shard in sources:
            part = WORKERS_PART if source_shard is None else get_shard_part_name(source_shard)
            self._parts.append((source_shard, request.locations[part]))
            if patch_location := request.locations.get(get_patch_name(part)):
                self._parts.append((source_shard, patch_location))

    def load_next_part(self) -> None:
        if not self._parts:
            self._run_in_background(self._finish_states, lambda _: self._report_result(None))
            return
        source, location = self._parts.popleft()

        def finish_local_read(is_loaded: bool) -> None:
            if is_loaded:
                self._finish_part()
            else:
                self._download_part(source, location)

        self._run_in_background(lambda: self._load_local_part(source, location), finish_local_read)

    def cancel(self) -> None:
        self._is_cancelled = True
        if self._download:
            self._stores.exchange.cancel_download(self._download)
        # The download's callback refers to this object, which would keep the states alive.
        self._download = None

    def _load_local_part(self, source: int | None, location: PartLocation) -> bool:
        """Stream the part from a local store. A bad replica is left for the download to report."""
        store = self._stores.find_store(location.replicas[0].store_id)
        if store is None or location.info is None:
            return False
        try:
            pieces = store.read_part(location.checkpoint_id, location.part, location.info)
            self._decode_part(source, location.part, pieces)
        except STORAGE_ERRORS:
            return False
        return True

    def _download_part(self, source: int | None, location: PartLocation) -> None:
        sink = MemorySink()

        def load_part(error: str | None) -> None:
            if error:
                self._report_result(error)
            else:
                self._run_in_background(
                    lambda: self._decode_part(source, location.part, sink.take_pieces()),
                    lambda _: self._finish_part(),
                )

        self._download = Download(location, sink, load_part)
        self._stores.exchange.start_download(self._download)

    def _finish_part(self) -> None:
        self._send_to_leader(PartLoaded(self.request.generation))
        self.load_next_part()

    def _report_result(self, error: str | None) -> None:
        self._send_to_leader(RestoreEnded(self.request.generation, error))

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

    def _decode_part(self, source: int | None, part: str, pieces: Iterable[bytes]) -> None:
        events = self._context.events
        if part == get_patch_name(WORKERS_PART):
            self.worker_states, message = merge_buffers(self.worker_states, b"".join(pieces))
            events.emit(ModelNotice(message))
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
            for shard in self._targets[source]:
                if shard not in self.states:
                    self.states[shard] = ShardState(self.layout, shard, events)
            states = [self.states[shard] for shard in self._targets[source]]
            load_shard_part(states, source, self.request.source_shard_count, pieces)

    def _finish_states(self) -> None:
        request = self.request
        for shard, state in self.states.items():
            checksum = None
            if request.source_shard_count is not None:
                checksum = compute_checksum(encode_shard_part(state.take_snapshot()))
            state.apply_table_limits(request.step)
            self._context.events.emit(
                ShardRestored(
                    request.generation, shard, self.layout.shard_count, request.step, checksum
                )
            )
