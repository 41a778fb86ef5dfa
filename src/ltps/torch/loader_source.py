"""Batches from a DataLoader or another iterable, with epochs and a restorable position."""

import dataclasses
import math
from collections.abc import Iterable
from typing import Any

from ltps.torch.batches import Batch, DataEnd
from ltps.torch.epoch_reader import EpochReader
from ltps.torch.loader_adapter import Cursor, LoaderAdapter
from ltps.torch.loader_position import Position, convert_position
from ltps.torch.loop_counters import LoopCounters
from ltps.torch.random_state import select_changed

_LOOP_END_COUNT = 3
"""Restores exactly the state of up to this many loaders that take turns."""


class LoaderSource:
    """Numbers epochs consecutively over all loops, and keeps its batches aligned with the steps."""

    _adapter: LoaderAdapter

    def __init__(self, worker_index: int, worker_count: int) -> None:
        self.loop_batch_count = 0
        """The batches that the open loop has yielded or skipped."""
        self.owed_batch_count = 0
        """The batches of steps that closed without this worker, which it has yet to skip."""
        self.pending_position: Position | None = None
        """A restored position that `seek_position` has not applied yet."""
        self._partition = (worker_index, worker_count)
        # An entry takes up to 5 kB in each worker's state.
        self._max_log_entry_count = min(max(4096 // worker_count, 16), 256)
        self._first_epoch = self._next_epoch = 0
        self._stop_epoch: float = 0
        self._is_loop_open = False
        self._reader: EpochReader | None = None
        self._taken_count = 0
        self._batches_per_step = 1
        self._loop_ends: tuple[Cursor, ...] = ()
        self._loop_generators: set[str] = set()

    def open_loop(self, loader: Iterable[Any], epoch_count: float, may_read_ahead: bool) -> None:
        """Read the next `epoch_count` epochs from `loader`."""
        self.close_loop()
        if not self._stop_epoch or loader is not self._adapter.loader:
            self._adapter = LoaderAdapter(loader, self._max_log_entry_count)
        self._first_epoch = self._next_epoch = int(self._stop_epoch)
        self._stop_epoch += epoch_count
        self._is_loop_open, self._may_read_ahead, self.loop_batch_count = True, may_read_ahead, 0
        self._first_cursor = self._start_pass().get_cursor()

    def close_loop(self) -> None:
        """End the open loop's epochs, whether or not they have batches left."""
        if not self._is_loop_open:
            return
        self._end_pass()
        self._is_loop_open, self._next_epoch = False, int(self._stop_epoch)
        if self.pending_position:
            self._close_skipped_loop(self.pending_position)
            return
        end = self._adapter.capture_cursor(self._next_epoch)
        states = end.start_states
        self._loop_generators.update(select_changed(states, self._first_cursor.start_states))
        states = {name: state for name, state in states.items() if name in self._loop_generators}
        end = dataclasses.replace(end, start_states=states)
        self._loop_ends = (*self._loop_ends, end)[-_LOOP_END_COUNT:]

    def release_iterator(self) -> None:
        """Stop reading, but keep the position."""
        if self._reader:
            self._reader.close()

    def has_batch(self, step: int) -> bool:
        while self._reader or self._next_epoch < self._stop_epoch:
            reader = self._reader or self._start_pass()
            if reader.has_batch():
                return True
            if not (reader.batch_index or reader.get_cursor().sample_offset):
                break  # An empty partition would never end unlimited epochs.
            self._end_pass()
        return False

    def take_batch(self, step: int) -> Batch | None:
        if not (self.has_batch(step) and self._reader):
            return None
        self._taken_count += 1
        self.loop_batch_count += 1
        return self._reader.take_batch()

    def end_step(self, step: int) -> DataEnd:
        taken_count, self._taken_count = self._taken_count, 0
        # A batch before a `break` belongs to no step.
        if taken_count <= self.loop_batch_count:
            self._batches_per_step = max(taken_count, 1)
        if self._next_epoch < self._stop_epoch:
            return DataEnd.NO
        if self._reader is None or self._reader.has_ended():
            return DataEnd.CERTAIN
        return DataEnd.EXPECTED if self._estimate_remaining_batches() == 0 else DataEnd.NO

    def peek_batches(self, step: int, offset: int) -> list[Batch]:
        start = offset * self._batches_per_step
        reader = self._reader
        return reader.peek_batches(start + self._batches_per_step)[start:] if reader else []

    def skip_steps(self, step_count: int) -> None:
        self.owed_batch_count += step_count * self._batches_per_step

    def skip_owed_batches(self, counters: LoopCounters) -> bool:
        """Return False if `counters` end the loop first."""
        # Within a counting loop, one step stays owed, so that a test for the last index is reached.
        is_counting = self.owed_batch_count and counters.count and counters.has_wrappers()
        remaining_count = self._batches_per_step if is_counting else 0
        while self.owed_batch_count > remaining_count:
            if not counters.advance_wrappers(1):
                return False
            if not (self._reader and self._reader.skip_batch()):
                if not (self.has_batch(0) and self._reader):
                    self.owed_batch_count -= self.owed_batch_count % self._batches_per_step
                    break
                self._reader.skip_batch()
            self.owed_batch_count -= 1
            self.loop_batch_count += 1
        return True

    def estimate_remaining_steps(self) -> int | None:
        batch_count = self._estimate_remaining_batches()
        is_known = batch_count is not None and 0 < batch_count < math.inf
        return math.ceil(batch_count / self._batches_per_step) if batch_count and is_known else None

    def get_revision(self) -> tuple[int, ...]:
        return self._next_epoch, len(self._adapter.log.entries), self._batches_per_step

    def get_position(self) -> Position:
        if self.pending_position:
            return dataclasses.replace(
                self.pending_position, owed_batch_count=self.owed_batch_count
            )
        adapter = self._adapter
        if self._reader:
            cursor, states = self._reader.get_cursor(), self._reader.get_random_states()
        elif self._is_loop_open:
            cursor = adapter.capture_cursor(self._next_epoch)
            states = {}
        else:
            cursor, states = Cursor(self._next_epoch), {}
        return Position(
            cursor=cursor,
            first_epoch=self._first_epoch if self._is_loop_open else self._next_epoch,
            partition=self._partition,
            batches_per_step=self._batches_per_step,
            loop_batch_count=self.loop_batch_count if self._is_loop_open else 0,
            owed_batch_count=self.owed_batch_count,
            batch_size=adapter.batch_size,
            process_count=adapter.process_count,
            random_states=states,
            earlier_passes=adapter.earlier_passes,
            loop_ends=self._loop_ends,
        )

    def restore_position(self, position: Position) -> bool:
        """Make `position` pending. Return False if it belongs to an earlier loop of the script."""
        if position.first_epoch < self._first_epoch:
            return False
        self.pending_position, self._taken_count = position, 0
        self._batches_per_step = position.batches_per_step
        self.owed_batch_count = position.owed_batch_count
        return True

    def resolve_position(self) -> Position | None:
        """Return the pending position in terms of the open loop; None if it follows that loop."""
        position = self.pending_position
        if position is None or position.follows_loop(self._stop_epoch):
            return None
        return convert_position(position, self._adapter, self._partition, self._first_cursor)

    def read_sample(self) -> list[Batch]:
        """While a position is pending, return any one batch of the open loop, if it has one."""
        self._end_pass()
        cursor = self._adapter.capture_cursor(self._first_epoch)
        batch = EpochReader(self._adapter, cursor, self._partition[0], False).take_batch()
        self._adapter.load_source_state(cursor)
        return [batch] if batch else []

    def seek_position(self) -> None:
        position, adapter = self.resolve_position(), self._adapter
        self._end_pass()
        if position is None:
            self._next_epoch = int(self._stop_epoch)
            return
        self.pending_position, cursor = None, position.cursor
        self.loop_batch_count, self._loop_ends = position.loop_batch_count, position.loop_ends
        self._loop_generators = {name for end in self._loop_ends for name in end.start_states}
        adapter.earlier_passes = position.earlier_passes
        reader = EpochReader(adapter, cursor, self._partition[0], self._may_read_ahead)
        reader.replay_pass()
        if cursor.epoch < self._stop_epoch:
            self._reader, self._next_epoch = reader, cursor.epoch + 1
            adapter.generators.set_states(position.random_states)
        else:
            self._next_epoch = cursor.epoch
            adapter.load_cursor(cursor)

    def _start_pass(self) -> EpochReader:
        cursor = self._adapter.start_epoch(self._next_epoch)
        self._next_epoch += 1
        self._reader = EpochReader(self._adapter, cursor, self._partition[0], self._may_read_ahead)
        return self._reader

    def _end_pass(self) -> None:
        if reader := self._reader:
            reader.close()
            self._adapter.record_pass(reader.get_cursor())
            self._reader = None

    def _close_skipped_loop(self, position: Position) -> None:
        """Leave the state that the loop left in the earlier run, for the code after it."""
        if position.partition[0] == self._partition[0]:
            for end in position.loop_ends:
                if end.epoch == self._next_epoch:
                    self._adapter.load_cursor(end)
        if not position.follows_loop(self._stop_epoch):  # The script ended it at the position.
            self.seek_position()
            self._end_pass()
            self._next_epoch = int(self._stop_epoch)

    def _estimate_remaining_batches(self) -> float | None:
        reader, epoch_size = self._reader, self._adapter.batch_count
        if not (reader and epoch_size):
            return None
        consumed_count = reader.batch_index + reader.batch_offset
        return (self._stop_epoch - reader.epoch) * epoch_size - consumed_count
