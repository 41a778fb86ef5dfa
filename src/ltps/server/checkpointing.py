"""Creates a server's parts of the announced checkpoints of one generation."""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec

from ltps.checkpoint.file_system import Buffer
from ltps.checkpoint.format import WORKERS_PART, CheckpointId, get_shard_part_name
from ltps.checkpoint.parts import (
    encode_buffers,
    encode_shard_part,
    encode_workers_part,
    select_model_buffers,
)
from ltps.control import messages
from ltps.control.best_messages import SnapshotAccepted
from ltps.exchange.assignment import OptimizerSnapshot, WorkerState
from ltps.exchange.server import ServerExchange
from ltps.link.interfaces import Message, Peer
from ltps.server.store_service import StoreService
from ltps.tensors.shard_state import ShardState

_EncodedTable = tuple[dict[int, int], dict[int, list[int]], list[int]]


class WorkerStateTable:
    """Each worker's newest states. The server of shard 0 keeps it."""

    def __init__(self, restored: dict[int, WorkerState]) -> None:
        self.oldest_needed_step = 0
        """No checkpoint that is still to be written has a lower step."""
        self._snapshots: dict[int, OptimizerSnapshot] = {}
        self._restored = {index: self._detach_snapshot(state) for index, state in restored.items()}
        self._states = {index: [state] for index, state in self._restored.items()}
        self._finished: set[int] = set()

    def _detach_snapshot(self, state: WorkerState) -> WorkerState:
        if state.optimizer_snapshot:
            self.add_snapshot(state.optimizer_snapshot)
        return msgspec.structs.replace(state, optimizer_snapshot=None)

    def add_snapshot(self, snapshot: OptimizerSnapshot) -> None:
        self._snapshots[snapshot.version] = snapshot
        versions = sorted(key for key in self._snapshots if key <= self.oldest_needed_step)
        for version in versions[:-1]:
            del self._snapshots[version]

    def select_snapshot(self, step: int) -> OptimizerSnapshot | None:
        return self._snapshots.get(max((key for key in self._snapshots if key <= step), default=-1))

    def add_state(self, index: int, state: WorkerState, is_final: bool) -> None:
        state = self._detach_snapshot(state)
        states = [*(item for item in self._states.get(index, ()) if item.step != state.step), state]
        states.sort(key=lambda item: item.step)
        later_count = sum(item.step > self.oldest_needed_step for item in states)
        self._states[index] = states[-max(later_count + 1, 3) :]
        if is_final:
            self._finished.add(index)

    def list_states(self) -> list[WorkerState]:
        """Return those that `encode_table` refers to, and one for each optimizer snapshot."""
        return [
            *self._restored.values(),
            *itertools.chain.from_iterable(self._states.values()),
            *(WorkerState(0, b"", b"", optimizer_snapshot=s) for s in self._snapshots.values()),
        ]

    def encode_table(self, state_indexes: Mapping[WorkerState, int]) -> bytes:
        """Encode the table without the states themselves, which may be megabytes."""
        restored = {key: state_indexes[state] for key, state in self._restored.items()}
        recent = {
            key: [state_indexes[item] for item in items] for key, items in self._states.items()
        }
        return msgspec.msgpack.encode((restored, recent, sorted(self._finished)))

    def load_table(self, data: bytes, states: Sequence[WorkerState], first_step: int) -> None:
        """Keep the states from `first_step` on, which workers have sent here already."""
        restored, recent, finished = msgspec.msgpack.decode(data, type=_EncodedTable)
        states = [*map(self._detach_snapshot, states)]
        previous, previously_finished = self._states, self._finished
        self._restored = {key: states[index] for key, index in restored.items()}
        self._states = {key: [states[index] for index in items] for key, items in recent.items()}
        self._finished = set(finished)
        for index, items in previous.items():
            for state in (item for item in items if item.step >= first_step):
                self.add_state(index, state, index in previously_finished)

    def get_restored_states(
        self, request: messages.WorkerStatesRequest, version: int
    ) -> dict[int, WorkerState]:
        """Return the worker's state and the lowest index's, neither later than its first step."""
        states = self._restored if request.is_initial else self.select_states(version)
        indexes = [min(states, default=request.index), request.index]
        return {index: states[index] for index in indexes if index in states}

    def has_reached(self, index: int, step: int, is_final: bool) -> bool:
        """A restored state is not the final one: its step's iteration may have been repeated."""
        states = self._states.get(index)
        if index in self._finished or not states:
            return index in self._finished
        return states[-1].step >= step and not (is_final and states == [self._restored.get(index)])

    def has_exact_state(self, index: int, step: int) -> bool:
        """Return whether the worker's state at `step` is known. A final one never changes."""
        steps = [state.step for state in self._states.get(index, ())]
        return step in steps or (index in self._finished and steps[-1] < step)

    def encode_model_buffers(self, step: int) -> bytes:
        """Return the buffers that an export of `step` has."""
        return encode_buffers(select_model_buffers(self.select_states(step)))

    def select_states(self, step: int) -> dict[int, WorkerState]:
        """Return each worker's newest state up to `step`; a later one would skip data."""
        return {
            index: state
            for index, states in sorted(self._states.items())
            for state in states
            if state.step <= step
        }


class PartCreator:
    def __init__(
        self,
        data_plane: ServerExchange,
        stores: StoreService,
        worker_states: WorkerStateTable,
        send_to_leader: Callable[[Message], None],
        send_persistent: Callable[[Message], None],
        has_worker_optimizers: bool = False,
    ) -> None:
        self._has_worker_optimizers = has_worker_optimizers
        self.worker_states = worker_states
        self._data_plane = data_plane
        self._stores = stores
        self._send_to_leader = send_to_leader
        self._send_persistent = send_persistent
        self._scored_id: CheckpointId | None = None
        """Of the latest accepted announcement with a score, which a new leader may repeat."""
        self._announcement: messages.CheckpointAnnounced | None = None
        self._parts: dict[tuple[CheckpointId, str], messages.PartCreated | None] = {}
        """A repeated announcement reuses these, so a part never changes under its checksum."""
        self._is_awaiting_states = False
        self._captured_shards: set[int] | None = None
        """None unless the announcement is still valid."""

    def handle_announcement(self, announcement: messages.CheckpointAnnounced) -> None:
        checkpoint_id, score = announcement.checkpoint_id, announcement.score
        if score and checkpoint_id == self._scored_id:
            for created in self._parts.values():
                if created and created.checkpoint_id == checkpoint_id:
                    self._send_to_leader(created)
            self._send_persistent(SnapshotAccepted(checkpoint_id.generation, score))
            return
        self._abandon_announcement(checkpoint_id)
        self._announcement, self._is_awaiting_states = announcement, False
        step = min(self._data_plane.get_steps().values(), default=0)
        self._parts = {
            key: value
            for key, value in self._parts.items()
            if key[0].step >= step or key[0] == self._scored_id
        }

        def create_shard_part(shard: int, state: ShardState) -> None:
            if self._announcement is not announcement:
                return
            captured_shards.add(shard)
            snapshot = state.take_snapshot()
            part = get_shard_part_name(shard)
            lacks_batches = self._data_plane.lacks_batches(shard)
            self._create_part(
                checkpoint_id, part, lambda: encode_shard_part(snapshot), lacks_batches
            )
            if shard == 0:
                self._is_awaiting_states = True

        self._captured_shards = captured_shards = set[int]()
        if not self._data_plane.request_snapshot(checkpoint_id.step, create_shard_part):
            self._captured_shards = None
            self._report_miss(checkpoint_id)
        elif announcement.is_final:
            self._data_plane.advance_to(checkpoint_id.step)
        elif score:
            self._scored_id = checkpoint_id
            self._send_persistent(SnapshotAccepted(checkpoint_id.generation, score))

    def _abandon_announcement(self, next_id: CheckpointId) -> None:
        if self._announcement is None or self._captured_shards is None:
            return
        checkpoint_id = self._announcement.checkpoint_id
        shards = self._data_plane.list_shards(checkpoint_id.step)
        is_incomplete = self._is_awaiting_states or not self._captured_shards.issuperset(shards)
        if is_incomplete and checkpoint_id != next_id:
            self._report_miss(checkpoint_id)

    def create_workers_part(self, workers: Iterable[Peer]) -> None:
        """Write the workers' part, if it is due and the states of `workers` have arrived."""
        if self._announcement is None or not self._is_awaiting_states:
            self.worker_states.oldest_needed_step = self._data_plane.get_steps().get(0, 0)
            return
        checkpoint_id = self._announcement.checkpoint_id
        step = checkpoint_id.step
        # At step 0, the initial state of one worker stands for all.
        table, indexes = self.worker_states, [worker.index for worker in workers if step]
        if not all(
            table.has_reached(index, step, self._announcement.is_final) for index in indexes
        ):
            # Workers now send their states elsewhere. Those of a score were sent before the move.
            if 0 not in self._data_plane.states and not self._announcement.score:
                self._is_awaiting_states = False
                self._report_miss(checkpoint_id)
            return
        self._is_awaiting_states, states = False, table.select_states(step)
        is_exact = all(table.has_exact_state(index, step) for index in indexes)
        has_step = any(state.step == step for state in states.values())
        snapshot = table.select_snapshot(step)
        if self._has_worker_optimizers:
            version = max((state.get_buffer_version() for state in states.values()), default=0)
            is_exact &= version <= (snapshot.version if snapshot else 0)
        if is_exact and (has_step or self._announcement.is_final):
            self._create_part(
                checkpoint_id, WORKERS_PART, lambda: [encode_workers_part(states, snapshot)]
            )
        else:
            self._report_miss(checkpoint_id)

    def _create_part(
        self,
        checkpoint_id: CheckpointId,
        part: str,
        encode: Callable[[], Iterable[Buffer]],
        lacks_batches: bool = False,
    ) -> None:
        key = (checkpoint_id, part)

        def report_part(created: messages.PartCreated) -> None:
            created = msgspec.structs.replace(created, lacks_batches=lacks_batches)
            self._parts[key] = created
            self._send_to_leader(created)

        if key not in self._parts:
            self._parts[key] = None
            self._stores.create_part(checkpoint_id, part, encode, report_part)
        elif created := self._parts[key]:
            report_part(created)

    def _report_miss(self, checkpoint_id: CheckpointId) -> None:
        if checkpoint_id == self._scored_id:
            self._scored_id = None
        step = max(self._data_plane.get_steps().values(), default=0)
        self._send_to_leader(messages.CheckpointMissed(checkpoint_id, step))
