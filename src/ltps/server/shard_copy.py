"""Copies a live shard: a snapshot, rounds of its changed rows, and one after its last step."""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass

import msgspec

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.parts import NonFiniteStateError, encode_shard_part, load_shard_part
from ltps.checkpoint.replication import RANGE_SIZE, WINDOW_RANGE_COUNT, MemorySink
from ltps.control import placement_messages as messages
from ltps.control.clock import ActiveClock
from ltps.control.messages import StopRequested
from ltps.exchange.assignment import ExitCode, Outcome, WorkerState
from ltps.exchange.owner.history import OwnerHistory
from ltps.exchange.server import ServerExchange
from ltps.link.interfaces import Message, NodeContext, Priority
from ltps.logs.control_events import ShardFrozen, ShardStaged
from ltps.server.checkpointing import WorkerStateTable
from ltps.tensors.layout import Layout
from ltps.tensors.shard_snapshot import ShardSnapshot
from ltps.tensors.shard_state import ShardState

_MAX_ROUND_COUNT = 12
_MIN_SHRINK_FACTOR = 0.9
"""A copy has caught up once a round is not smaller than the previous one by this factor."""
_COPY_TIMEOUT_COUNT = 5
SNAPSHOT_BYTES_PER_S = 32 << 20
"""It leaves both event loops to the steps. Later rounds must outpace the shard's changes."""


@dataclass
class ShardHost:
    """The parts of a server that a handover uses."""

    context: NodeContext
    clock: ActiveClock
    layout: Layout
    exchange: ServerExchange
    worker_states: WorkerStateTable
    send_to_leader: Callable[[Message], None]


class OutgoingCopy:
    def __init__(self, host: ShardHost, handover: messages.Handover) -> None:
        self.handover = handover
        self.freeze_time: float | None = None
        self.frozen_s: float | None = None
        """From `freeze_time` until the target had the last round."""
        self._host = host
        self._start_time = self._activity_time = host.clock.now
        self._sent_count = self._acknowledged_count = 0
        self._round_count = self._round_size = self._round_step = 0
        self._pieces: Iterator[messages.HandoverData] = iter(())
        self._has_caught_up = self._has_timed_out = self._is_round_sent = False
        self._state_indexes: dict[WorkerState, int] = {}
        """Of the workers' states that were sent, which move with shard 0."""
        state = host.exchange.states[handover.shard]
        self._changes = state.track_changes()
        host.context.network.add_peer(handover.target)
        self._start_round(state.take_snapshot(), None)

    def handle_acknowledgment(self) -> None:
        self._acknowledged_count += 1
        self._activity_time = now = self._host.clock.now
        self._send_pieces()
        if self.freeze_time is not None and self._acknowledged_count == self._sent_count:
            self.frozen_s = now - self.freeze_time

    def advance_copy(self) -> None:
        """Keep the target within a round of the shard, until `send_last_round`."""
        host, handover = self._host, self.handover
        self._send_pieces()
        if self._acknowledged_count < self._sent_count:
            is_late = host.clock.has_elapsed(self._activity_time, _COPY_TIMEOUT_COUNT)
            if is_late and not self._has_timed_out:  # The leader may have committed the handover.
                self._has_timed_out, error = True, f"{handover.target.name} acknowledges no data"
                host.send_to_leader(messages.HandoverReport(handover, "failed", error))
        elif not self._is_round_sent:
            self._activity_time = host.clock.now
        elif not self._has_caught_up:
            size, max_size = self._changes.get_size(), _MIN_SHRINK_FACTOR * self._round_size
            if RANGE_SIZE < size < max_size and self._round_count < _MAX_ROUND_COUNT:
                self._start_round(self._changes.take_snapshot(), None)
            else:
                self._has_caught_up = True
                host.send_to_leader(messages.HandoverReport(handover, "caught_up"))
        elif self.freeze_time is None and self._get_step() > self._round_step:
            self._start_round(self._changes.take_snapshot(), None)

    def send_last_round(self, history: OwnerHistory) -> None:
        host, handover = self._host, self.handover
        self.freeze_time, size = host.clock.now, self._changes.get_size()
        host.context.events.emit(
            ShardFrozen(handover.generation, handover.shard, self._get_step(), size)
        )
        self._start_round(self._changes.take_snapshot(), history)

    def _get_step(self) -> int:
        return self._host.exchange.get_steps()[self.handover.shard]

    def _start_round(self, snapshot: ShardSnapshot, history: OwnerHistory | None) -> None:
        self._round_count, self._round_size = self._round_count + 1, 0
        self._activity_time, self._round_step = self._host.clock.now, self._get_step()
        states, encoded_table = [], None
        if self.handover.shard == 0:
            table, indexes = self._host.worker_states, self._state_indexes
            states = [item for item in dict.fromkeys(table.list_states()) if item not in indexes]
            indexes.update(zip(states, itertools.count(len(indexes))))
            encoded_table = table.encode_table(indexes) if history else None
        final_state = messages.FinalState(history, encoded_table) if history else None
        self._pieces = itertools.chain(
            self._pieces if history else (),
            _split_worker_states(self.handover, states),
            _split_round(self.handover, encode_shard_part(snapshot), final_state),
        )
        self._send_pieces()

    def _may_send_piece(self) -> bool:
        budget = SNAPSHOT_BYTES_PER_S * (self._host.clock.now - self._start_time)
        has_budget = self._round_count > 1 or self._round_size <= budget
        return has_budget and self._sent_count - self._acknowledged_count < WINDOW_RANGE_COUNT

    def _send_pieces(self) -> None:
        """Encode on the event loop: the executor may be waiting for the very disk that is slow."""
        network, target_id = self._host.context.network, self.handover.target.peer_id
        priority = Priority.BULK if self.freeze_time is None else Priority.CONTROL
        try:
            while self._may_send_piece() and (piece := next(self._pieces, None)):
                piece = msgspec.structs.replace(
                    piece, index=self._sent_count, is_urgent=self._has_caught_up
                )
                self._sent_count += 1
                self._round_size += len(piece.data)
                self._is_round_sent = piece.is_round_end
                network.send_message(target_id, piece, priority)
        except NonFiniteStateError as error:
            self._sent_count += 1  # The round never ends.
            outcome = Outcome(ExitCode.DIVERGED, f"a handover has failed: {error}")
            self._host.send_to_leader(StopRequested(outcome, should_save=False))


class IncomingCopy:
    def __init__(self, host: ShardHost, handover: messages.Handover) -> None:
        self.handover = handover
        self.final_state: messages.FinalState | None = None
        """Set once `state` has all changes."""
        self.worker_states: list[WorkerState] = []
        self._host = host
        self._sink = MemorySink()
        self._held_pieces: dict[int, messages.HandoverData] = {}
        self._piece_count = 0
        host.send_to_leader(messages.HandoverReport(handover, "accepted"))

    @functools.cached_property
    def state(self) -> ShardState:
        """The first round creates it, on the executor: that touches all its memory."""
        return ShardState(self._host.layout, self.handover.shard, has_default_rows=False)

    def handle_data(self, piece: messages.HandoverData) -> None:
        self._held_pieces[piece.index] = piece
        while next_piece := self._held_pieces.pop(self._piece_count, None):
            self._piece_count += 1
            self._add_piece(next_piece)

    def _add_piece(self, piece: messages.HandoverData) -> None:
        """No piece follows a round that is not urgent until that round is acknowledged."""
        context, handover = self._host.context, self.handover
        self._sink.append(piece.data)
        self.worker_states += piece.worker_states
        if piece.is_round_end and not piece.is_urgent:
            context.executor.submit(self._load_round, self._end_round)
            return
        if piece.is_round_end:
            self._load_round()
        if piece.final_state:
            self.final_state = piece.final_state
            context.events.emit(ShardStaged(handover.generation, handover.shard))
        self._acknowledge_piece()

    def _load_round(self) -> None:
        shard_count, pieces = self._host.layout.shard_count, self._sink.take_pieces()
        home = self._host.layout.get_home(self.handover.shard)
        homes = dict.fromkeys(self._host.layout.movable_segments, home)
        load_shard_part([self.state], self.handover.shard, shard_count, pieces, homes)

    def _end_round(self, future: Future[None], now: float) -> None:
        future.result()
        self._acknowledge_piece()

    def _acknowledge_piece(self) -> None:
        acknowledgment = messages.HandoverDataAcknowledged(self.handover)
        self._host.context.network.send_message(self.handover.source.peer_id, acknowledgment)


def _split_worker_states(
    handover: messages.Handover, states: list[WorkerState]
) -> Iterator[messages.HandoverData]:
    start = size = 0
    for stop, state in enumerate(states, 1):
        size += state.get_byte_count()
        if size >= RANGE_SIZE or stop == len(states):
            yield messages.HandoverData(handover, b"", worker_states=states[start:stop])
            start, size = stop, 0


def _split_round(
    handover: messages.Handover, pieces: Iterable[Buffer], final_state: messages.FinalState | None
) -> Iterator[messages.HandoverData]:
    data = bytearray()
    for piece in pieces:
        data += piece
        while len(data) > RANGE_SIZE:
            yield messages.HandoverData(handover, bytes(data[:RANGE_SIZE]))
            del data[:RANGE_SIZE]
    yield messages.HandoverData(handover, bytes(data), True, final_state)
