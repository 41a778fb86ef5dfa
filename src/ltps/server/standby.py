"""Keeps a recent copy of each shard on another server (journal/standby-copies.md).

The owner sends all rows once, and then rounds of the changed rows, at the versions that are
multiples of an interval, so that all shards have a version in common. It skips a version while the
previous round is unacknowledged. A stream outlasts a rewind, whose undo is one more change.
"""

import itertools
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future

import numpy as np

from ltps.control.clock import ActiveClock
from ltps.control.messages import Placement
from ltps.control.standby_messages import RoundEnd, RowImage, StandbyData, StandbyDataAcknowledged
from ltps.exchange.owner.history import VersionHistory
from ltps.exchange.wire.payloads import Array
from ltps.link.interfaces import NodeContext, Peer, PeerId, Priority
from ltps.logs.control_events import StandbyCopyChanged
from ltps.server.shard_copy import SNAPSHOT_BYTES_PER_S
from ltps.tensors.keyed_store import TableMemoryError
from ltps.tensors.layout import DENSE_SEGMENT, Layout
from ltps.tensors.memory_limit import has_free_memory
from ltps.tensors.row_store import split_rows
from ltps.tensors.shard_snapshot import ShardChanges, ShardSnapshot
from ltps.tensors.shard_state import SLOT_NAMES, ShardState, get_store_segment
from ltps.tensors.undo_log import Savepoint

PIECE_SIZE = 512 << 10
WINDOW_PIECE_COUNT = 4
MIN_FREE_MEMORY_FRACTION, NEGLIGIBLE_BYTES = 0.1, 16 << 20
"""With less, a server frees what it keeps for a rewind, before its tables stop growing at 5%."""
COPY_MEMORY_FACTOR = 3
"""A copy needs this many times its size, with its rounds and with undo logs that still grow."""
_OFFERED_ROUND_COUNT = 2
_RETIREMENT_TIMEOUT_COUNT = 4
"""A copy whose stream has ended stays on offer for this long, while its successor is filled."""
_MAX_LAG_STEP_COUNT = 2
"""A round is of use if the other shards can undo an interval and this many steps."""


class _OutgoingStream:
    def __init__(self, number: int, state: ShardState, target: Peer, start_time: float) -> None:
        self.number = number
        self.state = state
        self.target = target
        self.savepoint: Savepoint | None = None
        """The newest that was considered for a round."""
        self.round_generation = 0
        self.unacknowledged_count = 0
        self.pieces: Iterator[StandbyData | None] | None = None
        """The rest of the current round. None stands for a piece that is not ready."""
        self._start_time = start_time
        self._changes: ShardChanges | None = None

    def start_round(self, savepoint: Savepoint, generation: int, clock: ActiveClock) -> None:
        self.round_generation, shard = generation, self.state.shard
        if self._changes:
            self.pieces = self._split_rows(self._changes.take_snapshot())
        else:
            self._changes = ShardChanges(self.state, tracks_removals=False)
            pieces = self._pace_pieces(self._split_rows(self.state.take_snapshot()), clock)
            first_piece = StandbyData(shard, self.number, [], None, self.state.get_size())
            self.pieces = itertools.chain([first_piece], pieces)
        counts = [int(item[0]) for item in savepoint.update_counts]
        fields = generation, savepoint.version, savepoint.structures, counts, savepoint.annotation
        self.pieces = itertools.chain(self.pieces, self._end_round(RoundEnd(*fields)))

    def _split_rows(self, snapshot: ShardSnapshot) -> Iterator[StandbyData]:
        images, size = [], 0
        for name, store in snapshot.stores.items():
            row_size = store.get_row_size()
            for rows in split_rows(snapshot.list_stored_rows(name), PIECE_SIZE // row_size + 1):
                columns = {
                    key: Array.from_array(store.read_rows(key, rows)) for key in store.templates
                }
                images.append(RowImage(name, Array.from_array(rows.astype(np.uint32)), columns))
                if (size := size + len(rows) * row_size) >= PIECE_SIZE:
                    yield StandbyData(snapshot.shard, self.number, images)
                    images, size = [], 0
        if images:
            yield StandbyData(snapshot.shard, self.number, images)

    def _pace_pieces(
        self, pieces: Iterator[StandbyData], clock: ActiveClock
    ) -> Iterator[StandbyData | None]:
        for index, piece in enumerate(pieces):
            while index * PIECE_SIZE > SNAPSHOT_BYTES_PER_S * (clock.now - self._start_time):
                yield None
            yield piece

    def _end_round(self, end: RoundEnd) -> Iterator[StandbyData | None]:
        """Wait for the version's late gradients, which no later generation adds."""
        while not end.history.is_complete and self.round_generation == end.generation:
            yield None
        yield StandbyData(self.state.shard, self.number, [], end)


class StandbySender:
    def __init__(self, context: NodeContext, clock: ActiveClock) -> None:
        self.checkpoint_step = -1
        """It gets a round too, since no rewind may precede a saved checkpoint."""
        self._network = context.network
        self._interval = context.config.checkpoint.standby_interval_step_count
        self._clock = clock
        self._numbers = itertools.count()
        self._streams: dict[int, _OutgoingStream] = {}
        self._retry_times: dict[int, float] = {}

    def clear(self) -> None:
        self._streams = {}

    def update_streams(self, placement: Placement, states: dict[int, ShardState]) -> None:
        """Follow a change of `placement` or of the shards on this server."""
        previous, self._streams = self._streams, {}
        for shard, state in states.items():
            if (target := placement.find_standby(shard, self._network.peer_id)) is None:
                continue
            if (stream := previous.get(shard)) and (stream.state, stream.target) == (state, target):
                self._streams[shard] = stream
                if stream.round_generation != placement.generation:
                    stream.round_generation, stream.savepoint = 0, None
            elif self._clock.now >= self._retry_times.get(shard, 0):
                self._network.add_peer(target)
                number = next(self._numbers)
                self._streams[shard] = _OutgoingStream(number, state, target, self._clock.now)

    def handle_acknowledgment(self, message: StandbyDataAcknowledged) -> None:
        if (stream := self._streams.get(message.shard)) and stream.number == message.stream_number:
            stream.unacknowledged_count -= 1
            if not message.is_accepted:
                del self._streams[message.shard]
                self._retry_times[message.shard] = self._clock.now + self._clock.failure_timeout_s

    def send_pieces(self, generation: int) -> None:
        """Call this after every poll of the exchange, before it can write the next step."""
        for stream in self._streams.values():
            if (savepoint := stream.state.undo_log.newest) and savepoint is not stream.savepoint:
                stream.savepoint = savepoint
                if self._is_round_due(stream, savepoint):
                    stream.start_round(savepoint, generation, self._clock)
            while stream.pieces and stream.unacknowledged_count < WINDOW_PIECE_COUNT:
                if (piece := next(stream.pieces)) is None:
                    break
                stream.unacknowledged_count += 1
                self._network.send_message(stream.target.peer_id, piece, Priority.BULK)
                if piece.end:
                    stream.pieces = None

    def _is_round_due(self, stream: _OutgoingStream, savepoint: Savepoint) -> bool:
        if stream.pieces or savepoint.has_writes():
            return False
        if stream.state.undo_log.get_max_step_count() < self._interval + _MAX_LAG_STEP_COUNT:
            return False
        version = savepoint.version
        is_aligned = version % self._interval == 0 or version == self.checkpoint_step
        return is_aligned or savepoint.annotation.has_new_worker or not stream.round_generation


class StandbyCopy:
    """It holds the latest rounds as received, so that it can still take any of their versions."""

    def __init__(self, source: PeerId, stream_number: int, state: ShardState) -> None:
        self.source = source
        self.stream_number = stream_number
        self.state = state
        self._applied_end: RoundEnd | None = None
        """None while `state` is between two versions."""
        self._has_all_rows = False
        self._pieces: deque[StandbyData] = deque()
        self._ends: deque[RoundEnd] = deque()
        """Those in `_pieces`."""

    def add_piece(self, piece: StandbyData) -> None:
        """Apply a piece or two of an older round, so that no call takes long."""
        self._pieces.append(piece)
        if piece.end:
            self._ends.append(piece.end)
        for _ in range(2):
            if self._pieces and (len(self._ends) >= _OFFERED_ROUND_COUNT or not self._has_all_rows):
                self._apply_piece()

    def get_histories(self, generation: int) -> dict[int, VersionHistory]:
        """Return that of each version of `generation` that the copy can take."""
        ends = filter(None, [self._applied_end, *self._ends])
        return {end.version: end.history for end in ends if end.generation == generation}

    def restore_version(self, generation: int, version: int) -> ShardState:
        """This ends the copy."""
        while not (end := self._applied_end) or (end.generation, end.version) != (
            generation,
            version,
        ):
            self._apply_piece()
        for store in self.state.stores.values():
            store.rebuild_index()
        self.state.undo_log.add_savepoint(version, end.history, 1)
        return self.state

    def _apply_piece(self) -> None:
        piece, state = self._pieces.popleft(), self.state
        for image in piece.images:
            if slot_count := len(image.columns.keys() & SLOT_NAMES):
                state.allocate_slots(get_store_segment(image.store_name), slot_count)
            columns = {name: values.decode_array() for name, values in image.columns.items()}
            state.stores[image.store_name].write_rows(image.rows.decode_array(), columns)
        self._applied_end = piece.end
        if piece.end:
            self._has_all_rows = True
            self._ends.popleft()
            for name, structure in piece.end.structures.items():
                state.stores[name].set_structure(structure)
            for segment, count in enumerate(piece.end.update_counts, DENSE_SEGMENT + 1):
                state.update_counts[segment][:] = count


class StandbyReceiver:
    def __init__(self, context: NodeContext, clock: ActiveClock) -> None:
        self._copies: dict[int, StandbyCopy] = {}
        self._retired_times: dict[StandbyCopy, float] = {}
        self._context = context
        self._clock = clock
        self._scope: tuple[Placement, Layout] | None = None
        """None between generations, when the copies must stay as they were offered."""
        self._queue: deque[tuple[PeerId, StandbyData]] = deque()
        """The senders' windows limit its length."""
        self._is_allocating = False
        self._refused_shards: set[int] = set()

    def pause(self) -> None:
        self._scope = None

    def follow_placement(self, placement: Placement, layout: Layout) -> None:
        self._scope = placement, layout
        for shard, copy in list(self._copies.items()):
            if not self._is_due(shard, copy.source):
                self._retire_copy(shard)
        self._retired_times = {
            copy: time
            for copy, time in self._retired_times.items()
            if copy.get_histories(placement.generation)
            and not self._clock.has_elapsed(time, _RETIREMENT_TIMEOUT_COUNT)
        }
        self._handle_queue()

    def _retire_copy(self, shard: int) -> None:
        if copy := self._copies.pop(shard, None):
            self._retired_times[copy] = self._clock.now

    def list_copies(self) -> list[StandbyCopy]:
        return [*self._retired_times, *self._copies.values()]

    def get_size(self) -> int:
        return sum(copy.state.get_size() for copy in self.list_copies())

    def remove_copy(self, copy: StandbyCopy) -> None:
        self._retired_times.pop(copy, None)
        self._copies = {key: item for key, item in self._copies.items() if item is not copy}

    def clear(self) -> None:
        self._copies, self._retired_times = {}, {}

    def drop_copies(self) -> None:
        """Call this when memory is short."""
        for shard in list(self._copies):
            self._refuse_copy(shard)
        self.clear()

    def handle_data(self, source: PeerId, piece: StandbyData) -> None:
        self._queue.append((source, piece))
        self._handle_queue()

    def _is_due(self, shard: int, source: PeerId) -> bool:
        target = self._scope[0].find_standby(shard, source) if self._scope else None
        return target is not None and target.peer_id == self._context.network.peer_id

    def _handle_queue(self) -> None:
        while self._queue and self._scope and not self._is_allocating:
            source, piece = self._queue.popleft()
            if piece.shard_size is not None and self._is_due(piece.shard, source):
                self._retire_copy(piece.shard)
                size = COPY_MEMORY_FACTOR * piece.shard_size
                if size <= NEGLIGIBLE_BYTES or has_free_memory(MIN_FREE_MEMORY_FRACTION, size):
                    self._allocate_copy(source, piece, self._scope[1])
                    continue
                self._refuse_copy(piece.shard)
            self._add_piece(source, piece)

    def _allocate_copy(self, source: PeerId, piece: StandbyData, layout: Layout) -> None:
        def add_copy(future: Future[ShardState], now: float) -> None:
            self._is_allocating = False
            if self._is_due(piece.shard, source):
                self._copies[piece.shard] = StandbyCopy(
                    source, piece.stream_number, future.result()
                )
            self._add_piece(source, piece)
            self._handle_queue()

        self._is_allocating = True  # That touches all its memory, which would stall the steps.
        self._context.executor.submit(
            lambda: ShardState(layout, piece.shard, has_default_rows=False), add_copy
        )

    def _add_piece(self, source: PeerId, piece: StandbyData) -> None:
        copy, is_accepted = self._copies.get(piece.shard), False
        if copy and (copy.source, copy.stream_number) == (source, piece.stream_number):
            try:
                end = piece.end
                is_first_end = end and not copy.get_histories(end.generation)
                copy.add_piece(piece)
                is_accepted = True
                if end and is_first_end:
                    self._refused_shards.discard(piece.shard)
                    self._context.events.emit(StandbyCopyChanged(piece.shard, end.version))
            except TableMemoryError:
                self._refuse_copy(piece.shard)
        reply = StandbyDataAcknowledged(piece.shard, piece.stream_number, is_accepted)
        self._context.network.send_message(source, reply)

    def _refuse_copy(self, shard: int) -> None:
        self._copies.pop(shard, None)
        if shard not in self._refused_shards:
            self._refused_shards.add(shard)
            self._context.events.emit(StandbyCopyChanged(shard, None))
