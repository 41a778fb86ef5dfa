"""Moves a live shard: a copy in the background, rounds of its changes, and a last one frozen.

A round carries the changed rows or, if it is smaller, the log of the updates, which the target
replays. A checksum of the changed rows verifies each replay (journal/placement-changes.md).
"""

import itertools
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import msgspec

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.parts import encode_shard_part, load_shard_part
from ltps.checkpoint.replication import RANGE_SIZE, WINDOW_RANGE_COUNT, MemorySink
from ltps.checkpoint.tensor_stream import PieceReader
from ltps.control import placement_messages as messages
from ltps.control.clock import ActiveClock, get_hang_timeout
from ltps.exchange.assignment import Assignment, WorkerState
from ltps.exchange.server_exchange import ServerExchange
from ltps.exchange.update_log import UpdateLog
from ltps.link.interfaces import Message, NodeContext, PeerId, Priority
from ltps.logs.control_events import (
    ShardActivated,
    ShardFrozen,
    ShardPaused,
    ShardReleased,
    ShardStaged,
)
from ltps.server.checkpointing import PartCreator
from ltps.tensors.layout import Layout
from ltps.tensors.shard_state import ShardState

_MAX_ROUND_COUNT = 12
_MIN_SHRINK_FACTOR = 0.9
"""Another round is worthwhile only if it is smaller than the previous one by this factor."""
_MAX_LAG_STEP_COUNT = 2
"""Bulk traffic is too slow for a copy that stays further behind than this."""
_COPY_TIMEOUT_COUNT = 5
_SATURATED_FRACTION = 0.85
_RUN_TIMEOUT_COUNT, _PAUSE_TIMEOUT_COUNT = 0.5, 5
"""Failure timeouts for which the shard of a saturated source runs and pauses in turn."""


@dataclass
class ShardHost:
    """The parts of a server that a handover uses."""

    context: NodeContext
    clock: ActiveClock
    layout: Layout
    exchange: ServerExchange
    part_creator: PartCreator
    send_to_leader: Callable[[Message], None]
    has_replay_diverged: bool = False
    """After that, this server's handovers send only rows."""


class OutgoingHandover:
    def __init__(self, host: ShardHost, handover: messages.Handover) -> None:
        self.freeze_time: float | None = None
        self._host = host
        self._handover = handover
        self._activity_time = host.clock.now
        self._unacknowledged_count = self._round_count = self._round_size = 0
        self._pieces: Iterator[messages.HandoverData] = iter(())
        self._has_requested_freeze = self._has_failed = self._is_paused = False
        self._priority = self._sent_priority = Priority.BULK
        self._period_start = host.clock.now, host.context.network.get_busy_time()
        self._exchange_state = b""
        self._state_indexes: dict[WorkerState, int] = {}
        """Of the workers' states that were sent, which move with shard 0."""
        state = host.exchange.states[handover.shard]
        self._changes = state.track_changes()
        host.context.network.add_peer(handover.target)
        self._start_log()
        self._start_round(encode_shard_part(state.take_snapshot()), None, None)

    def handle_acknowledgment(self, has_diverged: bool) -> None:
        if has_diverged:
            self._host.has_replay_diverged = True
            self._report_failure(
                f"{self._handover.target.name} computed other rows from the same gradients"
            )
        self._unacknowledged_count -= 1
        self._activity_time = self._host.clock.now
        self._send_pieces()
        self.advance_copy()

    def advance_copy(self) -> None:
        host, shard = self._host, self._handover.shard
        if self._handover.is_urgent and not self._has_requested_freeze:
            self._throttle_steps()
        if self._has_failed:
            return
        if self._unacknowledged_count:
            timeout_count = _COPY_TIMEOUT_COUNT if self.freeze_time is None else 1
            if host.clock.has_elapsed(self._activity_time, timeout_count):
                self._report_failure(f"{self._handover.target.name} acknowledges no data")
        elif not self._has_requested_freeze and not host.part_creator.is_awaiting_shard(shard):
            size = log.size if (log := self._select_log()) else self._changes.get_size()
            is_shrinking = RANGE_SIZE < size < _MIN_SHRINK_FACTOR * self._round_size
            if is_shrinking and self._round_count < _MAX_ROUND_COUNT:
                self._send_changes(None)
            elif size > RANGE_SIZE and self._needs_higher_priority():
                self._priority = Priority.PRIVATE_GRADIENTS
                self._send_changes(None)
            else:
                self._has_requested_freeze = True
                host.exchange.freeze_shard(shard, self._send_last_round)

    def resume_shard(self) -> None:
        self._host.exchange.set_update_log(self._handover.shard, None)
        if self._has_requested_freeze or self._is_paused:
            self._host.exchange.resume_shard(self._handover.shard)

    def _needs_higher_priority(self) -> bool:
        exchange, handover = self._host.exchange, self._handover
        return (
            self._priority == Priority.BULK
            and exchange.get_steps()[handover.shard] > self._round_step + _MAX_LAG_STEP_COUNT
            # At their priority, a round would hold up the private gradients for the target.
            and not exchange.has_aggregator_for(handover.target)
        )

    def _throttle_steps(self) -> None:
        """Pause the shard for a while if its steps leave the copy no CPU time."""
        host, shard = self._host, self._handover.shard
        clock, busy_s = host.clock, host.context.network.get_busy_time()
        elapsed_s = clock.now - self._period_start[0]
        timeout_count = _PAUSE_TIMEOUT_COUNT if self._is_paused else _RUN_TIMEOUT_COUNT
        max_period_s = get_hang_timeout(host.context.config) / 4
        if elapsed_s < min(timeout_count * clock.failure_timeout_s, max_period_s):
            return
        is_saturated = busy_s - self._period_start[1] > _SATURATED_FRACTION * elapsed_s
        self._period_start = clock.now, busy_s
        if self._is_paused:
            self._is_paused = False
            host.exchange.resume_shard(shard)
        elif is_saturated and not (self._has_failed or host.part_creator.is_awaiting_shard(shard)):
            # At a higher priority, the copy also gets most of the time that replicas would take.
            self._is_paused, self._priority = True, Priority.PRIVATE_GRADIENTS
            host.context.events.emit(ShardPaused(self._handover.generation, shard))
            host.exchange.freeze_shard(shard, lambda exchange_state: None)

    def _send_last_round(self, exchange_state: bytes) -> None:
        host, shard = self._host, self._handover.shard
        self.freeze_time, self._priority = host.clock.now, Priority.PARAMETERS
        step, log = host.exchange.get_steps()[shard], self._select_log()
        size = (log.size if log else self._changes.get_size()) + len(exchange_state)
        host.context.events.emit(ShardFrozen(self._handover.generation, shard, step, size))
        self._exchange_state = exchange_state
        self._send_changes(messages.FrozenState(step, None))

    def _start_log(self) -> None:
        host, shard = self._host, self._handover.shard
        state = host.exchange.states[shard]
        # A row limit evicts from a sample, which depends on where a store keeps its rows.
        is_replayable = not host.has_replay_diverged and not any(
            table.options.max_row_count for table in state.dynamic_tables.values()
        )
        self._log = UpdateLog(state.get_size()) if is_replayable else None
        host.exchange.set_update_log(shard, self._log)

    def _select_log(self) -> UpdateLog | None:
        """Return the log since the last round's start, if it is smaller than the changed rows."""
        log = self._log
        return log if log and log.is_complete and log.size < self._changes.get_size() else None

    def _send_changes(self, frozen: messages.FrozenState | None) -> None:
        log, changes = self._select_log(), self._changes.take_snapshot()
        self._start_log()
        if log:
            self._start_round(log.encode_updates(), frozen, changes.compute_checksum())
        else:
            self._start_round(encode_shard_part(changes), frozen, None)

    def _start_round(
        self, data: Iterable[Buffer], frozen: messages.FrozenState | None, checksum: int | None
    ) -> None:
        self._round_count, self._round_size = self._round_count + 1, 0
        self._activity_time = self._host.clock.now
        self._round_step = self._host.exchange.get_steps()[self._handover.shard]
        states = []
        if self._handover.shard == 0:
            table, indexes = self._host.part_creator.worker_states, self._state_indexes
            states = [item for item in dict.fromkeys(table.list_states()) if item not in indexes]
            indexes.update(zip(states, itertools.count(len(indexes))))
            if frozen:
                frozen = msgspec.structs.replace(frozen, worker_states=table.encode_table(indexes))
        self._pieces = itertools.chain(
            _split_worker_states(self._handover, states),
            _split_exchange_state(self._handover, self._exchange_state),
            _split_round(self._handover, data, frozen, checksum),
        )
        self._send_pieces()

    def _send_pieces(self) -> None:
        """Encode on the event loop: the executor may be waiting for the very disk that is slow."""
        if self._unacknowledged_count and self._priority != self._sent_priority:
            return  # Only messages of one priority arrive in order.
        self._sent_priority = self._priority
        try:
            while self._unacknowledged_count < WINDOW_RANGE_COUNT and (
                piece := next(self._pieces, None)
            ):
                self._unacknowledged_count += 1
                self._round_size += len(piece.data)
                self._host.context.network.send_message(
                    self._handover.target.peer_id, piece, self._priority
                )
        except CheckpointError as error:
            self._report_failure(str(error))

    def _report_failure(self, error: str) -> None:
        """A frozen shard stays frozen: the leader may already have committed the handover."""
        self._has_failed = True
        self._host.send_to_leader(messages.HandoverReport(self._handover, "failed", error))


class IncomingHandover:
    def __init__(self, host: ShardHost, handover: messages.Handover) -> None:
        self.frozen_state: messages.FrozenState | None = None
        """Set once the shard is staged."""
        self.worker_states: list[WorkerState] = []
        self._host = host
        self._handover = handover
        self._sink = MemorySink()
        self._exchange_state = bytearray()
        self._state: ShardState | None = None
        host.send_to_leader(messages.HandoverReport(handover, "accepted"))

    def handle_data(self, piece: messages.HandoverData) -> None:
        host, handover = self._host, self._handover
        self._sink.append(piece.data)
        self.worker_states += piece.worker_states
        self._exchange_state += piece.exchange_state
        if piece.frozen_state:
            if state := self._load_round(piece.replay_checksum):
                self.frozen_state = piece.frozen_state
                for table in state.dynamic_tables.values():
                    table.start_logging(host.context.events)
                host.exchange.stage_shard(handover.shard, state, bytes(self._exchange_state))
                host.context.events.emit(ShardStaged(handover.generation, handover.shard))
                host.send_to_leader(messages.HandoverReport(handover, "staged"))
            self._acknowledge_piece(has_diverged=state is None)
        elif piece.is_round_end:
            host.context.executor.submit(
                lambda: self._load_round(piece.replay_checksum),
                lambda future, now: self._acknowledge_piece(has_diverged=future.result() is None),
            )
        else:
            self._acknowledge_piece(has_diverged=False)

    def _load_round(self, replay_checksum: int | None) -> ShardState | None:
        """Return the updated copy, or None if a replay does not match `replay_checksum`."""
        host, shard, pieces = self._host, self._handover.shard, self._sink.take_pieces()
        state = self._state = self._state or ShardState(host.layout, shard)
        if replay_checksum is None:
            load_shard_part([state], shard, host.layout.shard_count, pieces)
            return state
        changes = state.track_changes()
        host.exchange.replay_updates(state, PieceReader(pieces).read_bytes)
        return state if changes.take_snapshot().compute_checksum() == replay_checksum else None

    def _acknowledge_piece(self, has_diverged: bool) -> None:
        acknowledgment = messages.HandoverDataAcknowledged(self._handover, has_diverged)
        self._host.context.network.send_message(self._handover.source.peer_id, acknowledgment)


class HandoverService:
    """A server's handovers during one generation."""

    def __init__(self, host: ShardHost) -> None:
        self._host = host
        self._peer_id = host.context.network.peer_id
        self._outgoing: dict[messages.Handover, OutgoingHandover] = {}
        self._incoming: dict[messages.Handover, IncomingHandover] = {}

    def start_handover(self, handover: messages.Handover) -> None:
        if handover.target.peer_id == self._peer_id:
            self._incoming[handover] = IncomingHandover(self._host, handover)
        else:
            self._outgoing[handover] = OutgoingHandover(self._host, handover)

    def cancel_handover(self, handover: messages.Handover) -> None:
        if outgoing := self._outgoing.pop(handover, None):
            outgoing.resume_shard()
        elif (incoming := self._incoming.pop(handover, None)) and incoming.frozen_state:
            self._host.exchange.unstage_shard(handover.shard)

    def handle_message(
        self, message: messages.HandoverData | messages.HandoverDataAcknowledged
    ) -> None:
        if isinstance(message, messages.HandoverData):
            if incoming := self._incoming.get(message.handover):
                incoming.handle_data(message)
        elif outgoing := self._outgoing.get(message.handover):
            outgoing.handle_acknowledgment(message.has_diverged)

    def advance_copies(self) -> None:
        for outgoing in self._outgoing.values():
            outgoing.advance_copy()

    def cancel_unfrozen_handovers(self) -> list[PeerId]:
        """Return the targets of the others, which an earlier leader may have made owners."""
        for handover, outgoing in list(self._outgoing.items()):
            if outgoing.freeze_time is None:
                self.cancel_handover(handover)
        return [handover.target.peer_id for handover in self._outgoing]

    def apply_assignment(self, assignment: Assignment, term: int) -> None:
        """Release and activate shards. What an earlier leader has not committed is cancelled."""
        host, owners = self._host, assignment.shard_servers
        events, version = host.context.events, (assignment.generation, assignment.epoch)
        for handover, outgoing in list(self._outgoing.items()):
            if (
                owners[shard := handover.shard] != handover.source
                and outgoing.freeze_time is not None
            ):
                del self._outgoing[handover]
                frozen_ms = 1000 * (host.clock.now - outgoing.freeze_time)
                events.emit(
                    ShardReleased(*version, shard, host.exchange.get_steps()[shard], frozen_ms)
                )
        for handover, incoming in list(self._incoming.items()):
            if owners[shard := handover.shard] == handover.target and (
                frozen := incoming.frozen_state
            ):
                del self._incoming[handover]
                events.emit(ShardActivated(*version, shard, frozen.step))
                if frozen.worker_states:
                    host.part_creator.worker_states.load_table(
                        frozen.worker_states, incoming.worker_states
                    )
        host.exchange.update_assignment(assignment)
        for handover in [*self._outgoing, *self._incoming]:
            if handover.term != term:
                self.cancel_handover(handover)


def _split_worker_states(
    handover: messages.Handover, states: list[WorkerState]
) -> Iterator[messages.HandoverData]:
    start = size = 0
    for stop, state in enumerate(states, 1):
        size += len(state.buffers) + len(state.trainer_state)
        if size >= RANGE_SIZE or stop == len(states):
            yield messages.HandoverData(handover, b"", worker_states=states[start:stop])
            start, size = stop, 0


def _split_exchange_state(
    handover: messages.Handover, data: bytes
) -> Iterator[messages.HandoverData]:
    for start in range(0, len(data), RANGE_SIZE):
        yield messages.HandoverData(handover, b"", exchange_state=data[start : start + RANGE_SIZE])


def _split_round(
    handover: messages.Handover,
    pieces: Iterable[Buffer],
    frozen: messages.FrozenState | None,
    checksum: int | None,
) -> Iterator[messages.HandoverData]:
    data = bytearray()
    for piece in pieces:
        data += piece
        while len(data) > RANGE_SIZE:
            yield messages.HandoverData(handover, bytes(data[:RANGE_SIZE]))
            del data[:RANGE_SIZE]
    yield messages.HandoverData(handover, bytes(data), True, frozen, checksum)
