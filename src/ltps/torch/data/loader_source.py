"""Batches from a DataLoader or another iterable, with epochs and a restorable position."""

import dataclasses
import math
from collections.abc import Iterable, Iterator
from typing import Any

from ltps.torch.data.batches import Batch, DataEnd
from ltps.torch.data.data_events import FirstBatches, report_stream
from ltps.torch.data.epoch_reader import EpochReader
from ltps.torch.data.loader_adapter import LoaderAdapter, StateSubstitution
from ltps.torch.data.loader_cursor import Cursor
from ltps.torch.data.loader_epochs import record_script_epochs
from ltps.torch.data.loader_history import (
    History,
    append_pass,
    describe_pass,
    needs_full_replay,
    select_passes,
)
from ltps.torch.data.loader_position import Position, convert_position
from ltps.torch.data.loader_replay import PassReplay, ReplayMismatchError
from ltps.torch.restore.loop_counters import LoopCounters
from ltps.torch.restore.loop_draws import LoopDraws
from ltps.torch.restore.random_state import GeneratorSet, select_changed
from ltps.worker.client import get_current_client

_LOOP_END_COUNT = 3
"""Restores exactly the state of up to this many loaders that take turns."""


class LoaderSource:
    """Numbers epochs consecutively over all loops, and keeps its batches aligned with the steps.

    A restore replays the position's pass. If that differs from the digest, the script runs again
    and all earlier passes are replayed too. If it still differs, the restore is refused.
    """

    _adapter: LoaderAdapter

    def __init__(
        self, worker_index: int, worker_count: int, substitute_initial_state: StateSubstitution
    ) -> None:
        self.loop_batch_count = 0
        """The batches that the open loop has yielded or skipped."""
        self.owed_batch_count = 0
        """The batches to skip after a position of release 0.3 or earlier, which may be outdated."""
        self.pending_position: Position | None = None
        """A restored position that `seek_position` has not applied yet."""
        self._substitute_initial_state = substitute_initial_state
        self._partition = (worker_index, worker_count)
        self._launch_id = get_current_client().get_launch_id()
        self._restored_attributes: dict[str, Any] = {}
        # An entry takes up to 5 kB in each worker's state.
        self._max_log_entry_count = min(max(4096 // worker_count, 16), 256)
        self._first_epoch = self._next_epoch = 0
        self._stop_epoch: float = 0
        self._is_loop_open = False
        self._reader: EpochReader | None = None
        self._taken_count = 0
        self._batches_per_step = 1
        self._loop_ends: tuple[Cursor, ...] = ()
        self._drawn_end_epochs: set[int] = set()
        """Of the loop ends after which the script drew random numbers, such as a file order."""
        self._draws = LoopDraws(self._max_log_entry_count)
        self._loop_generators: set[str] = set()
        self._first_weight_crcs: dict[str, int] = {}
        self._history: History = ()
        """Of every pass that this run of the script has read, also for a replay or a sample."""
        self._last_passes: tuple[Cursor, ...] = ()
        self._has_several_loaders = False
        self._is_loader_tested = False
        self._saved_history: History = None
        """Of the latest restored position."""
        self._is_full_replay = needs_full_replay.value
        """Only until the first step: a full replay needs loaders that nothing else has read."""
        self._has_lost_state = False
        self._replayed_reader: EpochReader | None = None
        """At the pending position."""
        self._unverified_cursor: Cursor | None = None
        """A restored one at the start of a pass, which only the next batch can verify."""
        self._samples: list[Any] = []
        """Up to one batch that the open loop has replayed or skipped."""

    @property
    def is_loop_open(self) -> bool:
        return self._is_loop_open

    @property
    def is_loop_skipped(self) -> bool:
        """Whether a restored position follows the latest loop."""
        return bool(self.pending_position and self.pending_position.follows_loop(self._stop_epoch))

    def get_loop_progress(self) -> tuple[int, float]:
        """Return the latest epoch, and its batch count, which is infinite at its end."""
        if (reader := self._reader) is None:
            return self._next_epoch - 1, math.inf
        count = reader.batch_index + reader.batch_offset
        has_ended = count == self._adapter.batch_count or reader.has_ended()
        return reader.epoch, math.inf if has_ended else count

    @property
    def is_stream(self) -> bool:
        return self._adapter.is_stream

    def open_loop(
        self, loader: Iterable[Any], epoch_count: float, needs_next_batch: bool, is_last_loop: bool
    ) -> None:
        """Read the next `epoch_count` epochs from `loader`."""
        self.close_loop()
        self._rebuild_lost_state()
        if not self._stop_epoch or loader is not self._adapter.loader:
            self._adapter = LoaderAdapter(loader, self._substitute_initial_state)
            self._first_batches = FirstBatches(get_current_client())
            if self._adapter.is_stream:
                report_stream(get_current_client(), loader)
            self._has_several_loaders, self._is_loader_tested = bool(self._stop_epoch), False
        self._first_epoch = self._next_epoch = int(self._stop_epoch)
        self._stop_epoch += epoch_count
        record_script_epochs(self._adapter.components.objects, self._first_epoch)
        self._is_loop_open, self.loop_batch_count = True, 0
        self._may_read_ahead = needs_next_batch and self._adapter.can_read_ahead(is_last_loop)
        self._first_cursor = self._start_pass().get_cursor()
        states, position = self._first_cursor.start_states, self.pending_position
        has_drawn = self._draws.begin_loop(
            self._first_epoch, states, position.draws if position else None
        )
        if has_drawn and not position:
            self._drawn_end_epochs.add(self._first_epoch)
        if self._draws.needs_restart and not self.is_loop_skipped:
            get_current_client().restart_script(is_replay=True)

    def close_loop(self) -> None:
        """End the open loop's epochs, whether or not they have batches left."""
        if not self._is_loop_open:
            return
        self._end_pass()
        self._is_loop_open, self._next_epoch = False, int(self._stop_epoch)
        if self.pending_position:
            self._close_skipped_loop(self.pending_position)
            position = self.pending_position
            is_own = position and position.partition[0] == self._partition[0]
            self._draws.end_loop(self._next_epoch, position.draws if is_own else None)
            return
        self._samples = []
        self._draws.end_loop(self._next_epoch, None)
        end = self._adapter.capture_cursor(self._next_epoch)
        states = end.start_states
        self._loop_generators.update(select_changed(states, self._first_cursor.start_states))
        states = {name: state for name, state in states.items() if name in self._loop_generators}
        end = dataclasses.replace(end, start_states=states)
        ends = (*self._loop_ends, end)
        earlier = [
            Cursor(item.epoch, start_states=item.start_states)
            for item in ends[:-_LOOP_END_COUNT]
            if item.epoch in self._drawn_end_epochs
        ]
        self._loop_ends = (*earlier[-self._max_log_entry_count :], *ends[-_LOOP_END_COUNT:])

    def release_iterator(self) -> None:
        """Stop reading, but keep the position."""
        if self._reader:
            self._reader.close()

    def has_batch(self, step: int) -> bool:
        while self._reader or self._next_epoch < self._stop_epoch:
            reader = self._reader or self._start_pass()
            has_batch = reader.has_batch()
            self._verify_pass_start()
            if has_batch:
                return True
            if not reader.batch_index and self._stop_epoch in (math.inf, self._next_epoch):
                break  # An empty partition would never end unlimited epochs.
            self._end_pass()
        return False

    def take_batch(self, step: int) -> Batch | None:
        if not (self.has_batch(step) and self._reader):
            return None
        self._taken_count += 1
        self.loop_batch_count += 1
        self._samples, self._is_full_replay = [], False
        if batch := self._reader.take_batch():
            self._first_batches.add_batch(batch.partition, step, batch.value)
        return batch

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
        while self.owed_batch_count:
            if not counters.advance_wrappers(1):
                return False
            if not (self.has_batch(0) and self._reader and (batch := self._reader.take_batch())):
                self.owed_batch_count -= self.owed_batch_count % self._batches_per_step
                break
            self._samples = [batch.value]
            self.owed_batch_count -= 1
            self.loop_batch_count += 1
        return True

    def estimate_remaining_steps(self) -> int | None:
        batch_count = self._estimate_remaining_batches()
        is_known = batch_count is not None and 0 < batch_count < math.inf
        return math.ceil(batch_count / self._batches_per_step) if batch_count and is_known else None

    def has_generator(self, generator: object) -> bool:
        """Return whether a position holds the state of `generator`."""
        return bool(self._stop_epoch) and generator in self._adapter.generators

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
            history=self._history,
            last_passes=self._last_passes,
            draws=self._draws.record,
            has_several_loaders=self._has_several_loaders,
            process_states=adapter.process_states,
            launch_id=self._launch_id,
        )

    def restore_position(self, position: Position) -> None:
        """Make `position` pending. A run of the script restores at most one."""
        self.pending_position = position
        self._batches_per_step = position.batches_per_step
        self.owed_batch_count = position.owed_batch_count

    def resolve_position(self) -> Position | None:
        """Return the pending position in terms of the open loop; None if it follows that loop."""
        position = self.pending_position
        if position is None or position.follows_loop(self._stop_epoch):
            return None
        return convert_position(position, self._adapter, self._partition, self._first_cursor)

    def generate_sample(self) -> Iterator[Any]:
        """Yield any one batch of the open loop, if it has one, without consuming it."""
        adapter, is_pending = self._adapter, self.pending_position is not None
        self._end_pass()
        if is_pending and (self._is_full_replay or self.resolve_position() is None):
            self._replay_position()
        cursor, samples = adapter.capture_cursor(self._first_epoch), self._samples
        if not samples:
            reader = EpochReader(adapter, cursor, self._partition[0], False)
            samples = [batch.value] if (batch := reader.take_batch()) else []
            self._record_pass(reader.get_cursor(), reader.read_count)
            adapter.load_source_state(cursor)
        try:
            yield from samples
        finally:
            if not is_pending:
                adapter.load_cursor(cursor)

    def seek_position(self) -> None:
        position, adapter = self.resolve_position(), self._adapter
        self._end_pass()
        if position is None:
            self._next_epoch = int(self._stop_epoch)
            return
        reader = self._replayed_reader or self._replay_position()
        self.pending_position, self._replayed_reader, cursor = None, None, position.cursor
        self.loop_batch_count, self._loop_ends = position.loop_batch_count, position.loop_ends
        self._drawn_end_epochs = {end.epoch for end in self._loop_ends}
        self._draws.load_record(position.draws)
        self._loop_generators = {name for end in self._loop_ends for name in end.start_states}
        self._unverified_cursor = None if cursor.batch_index else cursor
        self._restored_attributes = {}
        if cursor.epoch < self._stop_epoch:
            self._reader, self._next_epoch = reader, cursor.epoch + 1
            adapter.generators.set_states(position.random_states)
            self._restored_attributes = cursor.script_attributes
            self.restore_script_attributes()
        else:
            self._next_epoch = cursor.epoch
            adapter.load_cursor(cursor)

    def restore_script_attributes(self) -> None:
        """Undo what a skipped iteration has set in the loader's components."""
        self._adapter.components.set_script_attributes(self._restored_attributes)

    def seek_last_batch(self) -> tuple[list[Any], GeneratorSet]:
        """Apply the pending position. Return the batch before it, and the loop's generators.

        A source that is not replayed up to the position gives another batch.
        """
        has_last_read = self.pending_position and self.pending_position.cursor.last_read
        needs_sample = self._adapter.is_stateful and not has_last_read
        samples = list(self.generate_sample()) if needs_sample else []
        self.seek_position()
        return self._samples or samples, self._adapter.generators

    def _replay_position(self) -> EpochReader | None:
        """Replay the open loop up to the pending position. Return None if that follows it."""
        position, adapter = self.resolve_position(), self._adapter
        assert self.pending_position
        is_loop_open, self._is_loop_open = self._is_loop_open, False  # Or an error replays again.
        is_continued = self._replay_history(self.pending_position, is_loop_open)
        if position:
            adapter.earlier_passes = position.earlier_passes
            adapter.process_states = position.process_states
            replay = PassReplay(
                adapter,
                position.cursor,
                is_same_launch=position.launch_id == self._launch_id,
                is_continued=is_continued,
                can_rebuild_state=self._can_rebuild_state(),
                is_full_replay=self._is_full_replay,
            )
            reader = EpochReader(adapter, position.cursor, self._partition[0], self._may_read_ahead)
            try:
                self._samples = reader.replay_pass(replay) or self._samples
            except ReplayMismatchError:
                self._has_lost_state = True
                if is_loop_open:  # Otherwise the pass has ended, and a finalizer cannot raise.
                    self._rebuild_lost_state()
                    raise
            for cursor in () if is_continued else adapter.earlier_passes or ():
                self._record_pass(cursor, cursor.batch_index)
            self._replayed_reader = reader
        self._is_loop_open = is_loop_open
        return self._replayed_reader

    def _replay_history(self, position: Position, may_raise: bool) -> bool:
        """Replay or test the open loop's earlier passes. Return whether all were replayed whole."""
        adapter, history = self._adapter, position.history
        if history and position.partition[0] != self._partition[0]:
            # Another worker's random numbers could select the same samples as it does.
            history = tuple(Cursor(item.epoch, item.batch_index) for item in history)
        self._saved_history, has_several = history, position.has_several_loaders
        is_full = self._is_full_replay and history is not None
        lacks_process_state = is_full or has_several or position.earlier_passes is None
        has_state = adapter.may_hide_state or (adapter.is_persistent and lacks_process_state)
        passes = history or () if has_state else ()
        passes = passes if is_full else select_passes(passes, position.cursor, has_several)
        is_whole = has_state and passes == history and (is_full or bool(passes))
        # Only for these causes is another previous pass an error, since data may also change.
        has_other_draws = self._draws.is_different and not self._draws.needs_restart
        is_lost = has_other_draws or (history is None and has_state)
        is_between_passes = not position.cursor.batch_index and not adapter.is_stateful
        is_strict = is_lost and is_between_passes and position.partition == self._partition
        last_passes = position.last_passes if is_strict else ()
        passes = passes or tuple(dataclasses.replace(item, batch_index=1) for item in last_passes)
        for cursor in passes:
            if not self._first_epoch <= cursor.epoch < self._stop_epoch:
                continue
            if self._history and cursor.epoch <= self._history[-1].epoch:
                adapter.stop_processes()  # As the restore did that repeated this epoch.
            cursors = [cursor]
            if has_several and not (is_whole or self._is_loader_tested):
                # A first pass is the same either way, so only a repetition shows hidden state.
                attributes = cursor.start_attributes or adapter.components.get_attributes()
                cursors.append(dataclasses.replace(cursor, start_attributes=attributes))
            for item in cursors:
                self._samples = adapter.reload_pass(item, is_full)[1] or self._samples
                self._record_pass(item, item.batch_index, is_replay=True)
                saved, actual = item.reads.samples, adapter.reads.samples
                self._has_lost_state = cursor.first_batch_crcs != adapter.first_batch_crcs or bool(
                    saved and actual and saved.find_changed_fields(actual)
                )
                self._rebuild_lost_state()
            self._is_loader_tested = True
            crcs = [item.first_batch_crcs for item in last_passes if item.epoch == cursor.epoch]
            if may_raise and any(crcs) and set(crcs[0]).isdisjoint(adapter.first_batch_crcs):
                raise ReplayMismatchError(cursor.epoch)
        if history is None:
            self._history = None
        return is_whole

    def _verify_pass_start(self) -> None:
        """Compare the first batch after a restore with what is known of the earlier run."""
        cursor, adapter, self._unverified_cursor = self._unverified_cursor, self._adapter, None
        if not (cursor and self._reader and self._reader.epoch == cursor.epoch):
            return
        self._has_lost_state = cursor.first_batch_crcs not in ((), adapter.first_batch_crcs)
        self._rebuild_lost_state()
        crcs = set(cursor.first_batch_crcs)
        # Without owed batches, none of this pass was trained.
        if self.owed_batch_count and crcs and crcs.isdisjoint(adapter.first_batch_crcs):
            raise ReplayMismatchError(cursor.epoch)

    def _rebuild_lost_state(self) -> None:
        """Run the script again for a full replay, if that can help."""
        has_lost_state, self._has_lost_state = self._has_lost_state, False
        if has_lost_state and self._can_rebuild_state():
            needs_full_replay.value = True
            get_current_client().restart_script(is_replay=True)

    def _can_rebuild_state(self) -> bool:
        has_state = self._adapter.may_hide_state or self._adapter.is_persistent
        return has_state and self._saved_history is not None and not self._is_full_replay

    def _start_pass(self) -> EpochReader:
        cursor = self._adapter.start_epoch(self._next_epoch, self._first_weight_crcs)
        self._next_epoch += 1
        self._reader = EpochReader(self._adapter, cursor, self._partition[0], self._may_read_ahead)
        return self._reader

    def _end_pass(self) -> None:
        if reader := self._reader:
            reader.close()
            self._adapter.record_pass(cursor := reader.get_cursor(), reader.is_complete)
            self._record_pass(cursor, reader.read_count)
            self._reader = None

    def _record_pass(self, cursor: Cursor, read_count: int, is_replay: bool = False) -> None:
        if read_count:
            # The replay of a map-style pass undoes the draws of its loads.
            is_undone = is_replay and self._adapter.is_map_style
            states = {} if is_undone else self._adapter.generators.get_states()
            cursor = describe_pass(cursor, read_count, states, is_first=self._history == ())
            self._last_passes = (cursor,)
            if self._adapter.may_hide_state or self._adapter.is_persistent:
                self._history = append_pass(self._history, cursor, self._max_log_entry_count)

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
        self._samples = []

    def _estimate_remaining_batches(self) -> float | None:
        reader, epoch_size = self._reader, self._adapter.batch_count
        if not (reader and epoch_size):
            return None
        consumed_count = reader.batch_index + reader.batch_offset
        return (self._stop_epoch - reader.epoch) * epoch_size - consumed_count
