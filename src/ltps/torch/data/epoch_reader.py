"""One pass over a loader, which reads ahead only where the script cannot tell the difference."""

import dataclasses
import itertools
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

from ltps.torch.data.batch_copy import UncopyableBatchError, copy_batch
from ltps.torch.data.batch_digest import compute_field_crcs
from ltps.torch.data.batches import Batch
from ltps.torch.data.loader_adapter import LoaderAdapter
from ltps.torch.data.loader_cursor import Cursor, ReadRecord, SourceRead
from ltps.torch.data.loader_replay import PassReplay
from ltps.torch.restore.random_state import States, select_changed
from ltps.worker.client import WorkerClient


class _Read(NamedTuple):
    result: Batch | Exception
    """StopIteration at the end of the pass."""
    previous_states: States
    """Of the generators that the read drew from."""
    previous_record: ReadRecord
    source_read: SourceRead | None


class EpochReader:
    def __init__(
        self, adapter: LoaderAdapter, cursor: Cursor, partition: int, may_read_ahead: bool
    ) -> None:
        self.epoch = cursor.epoch
        self.batch_index = cursor.batch_index
        size = adapter.batch_size or 1
        self.batch_offset = cursor.count_samples(size) // size - cursor.batch_index
        """Converts `batch_index` to batches of the current size."""
        self.read_count = cursor.batch_index
        """Includes the reads ahead, and the one that ended the pass."""
        self._adapter = adapter
        self._cursor = cursor
        self._partition = partition
        self._may_read_ahead = may_read_ahead
        self._iterator: Iterator[Any] | None = None
        self._reads: deque[_Read] = deque()
        self._source_state = self._previous_source_state = cursor.source_state
        """After and before the latest read. A stateful source is never read ahead."""
        self._last_read = cursor.last_read
        self._record = ReadRecord()
        self._first_batch_crcs: tuple[int, ...] = ()
        self._signals = adapter.monitor_signals()
        self._is_interrupted = False
        """Whether a stop signal has made the iterator unusable."""
        self._is_exhausted = False
        self.is_complete = False
        """Whether the script has asked for a batch beyond the last."""
        self._last_states: States = {}
        self._scalars: dict[str, Any] | None = None
        """Of the loader's components, after the latest read."""
        self._loader_generators = set(cursor.drawn_generators)
        self._script_generators: set[str] | None = None
        """Those that the script draws from between reads; None until it has had the chance."""

    def replay_pass(self, replay: PassReplay) -> list[Any]:
        """Move to the cursor, and return up to one of the batches before it."""
        self._iterator, batches = replay.seek_cursor()
        self._scalars = None
        if self.batch_index:
            self._record_attributes(is_by_script=False)
            self._record = self._adapter.reads
            self._first_batch_crcs = self._cursor.first_batch_crcs or self._adapter.first_batch_crcs
        return batches

    def get_cursor(self) -> Cursor:
        components, attributes = self._adapter.components, self._cursor.start_attributes
        if self._scalars is not None:
            self._record_attributes(is_by_script=True)
        if attributes is not None:
            attributes = components.get_unedited_values() | attributes
        return dataclasses.replace(
            self._cursor,
            batch_index=self.batch_index,
            start_attributes=attributes,
            script_attributes=components.get_script_attributes(),
            drawn_generators=tuple(sorted(self._loader_generators)),
            random_log={} if self._iterator is None else self._adapter.log.entries,
            random_offsets=() if self._iterator is None else self._adapter.log.offsets,
            source_state=self._previous_source_state if self._reads else self._source_state,
            reads=self._reads[0].previous_record if self._reads else self._record,
            first_batch_crcs=self._first_batch_crcs or self._cursor.first_batch_crcs,
            last_read=self._last_read,
        )

    def get_random_states(self) -> States:
        """Return the states that the generators would have if nothing had been read ahead."""
        states = self._adapter.generators.get_states()
        drawn_since = select_changed(states, self._last_states) if self._reads else {}
        for read in reversed(self._reads):
            states |= read.previous_states
        return states | drawn_since

    def has_batch(self) -> bool:
        """Read the next batch, because the script asks for it."""
        if self._reads and type(self._adapter.loader) is list:
            self._discard_outdated_reads(self._adapter.loader)
        while not (self._reads or self._is_exhausted):
            if self._is_interrupted:
                self._reopen_pass()
            self._read_batch()
        if self._reads and isinstance(error := self._reads[0].result, Exception):
            self._reads.clear()
            if not isinstance(error, StopIteration):
                raise error
            self.is_complete = True
        return bool(self._reads)

    def take_batch(self) -> Batch | None:
        if self.has_batch() and isinstance((read := self._reads.popleft()).result, Batch):
            self.batch_index, self._last_read = self.batch_index + 1, read.source_read
            return read.result
        return None

    def peek_batches(self, batch_count: int) -> list[Batch]:
        """Return up to `batch_count` of the next batches."""
        while len(self._reads) < batch_count and self._can_read_ahead():
            self._read_batch()
            result = self._reads[-1].result if self._reads else None
            if self._adapter.process_count and isinstance(result, Batch):
                self._release_descriptors(result)
        reads = itertools.islice(self._reads, batch_count)
        return [read.result for read in reads if isinstance(read.result, Batch)]

    def has_ended(self) -> bool:
        """Return whether it is certain that no batch is left."""
        self.peek_batches(1)
        return (
            isinstance(self._reads[0].result, StopIteration) if self._reads else self._is_exhausted
        )

    def close(self) -> None:
        """Undo the draws of the batches that were read ahead, and release the iterator."""
        if self._reads:
            self._adapter.generators.set_states(self.get_random_states())
            self._source_state = self._previous_source_state
            self._record = self._reads[0].previous_record
        self._reads.clear()
        self._record_attributes(is_by_script=True)
        self._iterator, self._is_exhausted = iter(()), True
        self._record_attributes(is_by_script=False)  # A generator's `finally` block has run.

    def _discard_outdated_reads(self, batches: list[Any]) -> None:
        """The script may have changed the list since it was read ahead."""
        result, _, record, _ = self._reads[0]
        actual = batches[self.batch_index : self.batch_index + 1]
        if list(map(id, actual)) != ([id(result.value)] if isinstance(result, Batch) else []):
            self._reads.clear()
            self._iterator = self._adapter.reopen_list(self.batch_index, record)
            self._record, self._is_exhausted, self.read_count = record, False, self.batch_index

    def _reopen_pass(self) -> None:
        generators = self._adapter.generators
        self._cursor, self._iterator = self.get_cursor(), None
        self._signals, self._is_interrupted = self._adapter.monitor_signals(True), False
        self.read_count = self.batch_index
        with generators.substitute_states(generators.get_states() if self.batch_index else {}):
            self.replay_pass(PassReplay(self._adapter, self._cursor))

    def _record_attributes(self, is_by_script: bool) -> None:
        components = self._adapter.components
        if self._scalars is not None:
            self._scalars = components.record_changes(self._scalars, is_by_script)
        elif not (self._adapter.is_sequence or self._adapter.is_stateful):
            self._scalars = components.read_scalars()

    def _can_read_ahead(self) -> bool:
        is_readable = not (self._is_exhausted or self._is_interrupted)
        if not (is_readable and self._may_read_ahead and self._last_states):
            return False
        if self._script_generators is None:
            return not self._loader_generators
        return not self._loader_generators & self._script_generators

    def _read_batch(self) -> None:
        adapter = self._adapter
        if self._signals.is_data_suspect():
            self._is_interrupted = True
            return
        self._record_attributes(is_by_script=True)
        before = opened = adapter.generators.get_states()
        if self._last_states:
            if self._script_generators is None:
                self._script_generators = set()
                if adapter.draws_order_at_start:  # The first read drew the sampler's seed.
                    self._loader_generators.clear()
            self._script_generators.update(select_changed(before, self._last_states))
        if self._iterator is None:
            self._iterator = adapter.open_pass(self._cursor)
            opened = adapter.generators.get_states()
        if (result := self._load_batch(self._iterator)) is None:
            adapter.generators.set_states(before)
            self._is_interrupted = True
            return
        if isinstance(result, Exception):
            self._is_exhausted, self._iterator = True, iter(())
        self._last_states = adapter.generators.get_states()
        self._record_attributes(is_by_script=False)
        self._loader_generators.update(select_changed(opened, self._last_states))
        previous_states = select_changed(before, self._last_states)
        source_read = self._describe_read(result, select_changed(opened, self._last_states))
        self._reads.append(_Read(result, previous_states, self._record, source_read))
        self._previous_source_state = self._source_state
        self._source_state, self._record = adapter.get_source_state(), adapter.reads
        self._first_batch_crcs = self._first_batch_crcs or adapter.first_batch_crcs
        self.read_count += 1

    def _describe_read(self, result: Batch | Exception, states: States) -> SourceRead | None:
        cursor = self._cursor
        is_start_known = cursor.last_read or not cursor.batch_index
        if not (self._adapter.is_stateful and isinstance(result, Batch) and is_start_known):
            return None
        start_state = cursor.last_read.start_state if cursor.last_read else cursor.source_state
        return SourceRead(start_state, self._source_state, states, compute_field_crcs(result.value))

    @WorkerClient.script_clock.measure_loading()
    def _load_batch(self, iterator: Iterator[Any]) -> Batch | Exception | None:
        """Return None if a stop signal may have affected the result."""
        adapter = self._adapter
        try:
            batch = Batch(adapter.read_batch(iterator), self._partition)
        except StopIteration:
            has_known_end = adapter.is_map_style or adapter.is_sequence
            return StopIteration() if has_known_end or not self._signals.is_end_suspect() else None
        except Exception as error:  # The script may leave its loop before this batch.
            return None if self._signals.is_end_suspect() else error
        return None if self._signals.is_data_suspect() else batch

    def _release_descriptors(self, batch: Batch) -> None:
        """Each tensor from a loader process keeps a file descriptor, unlike its copy."""
        try:
            batch.value = copy_batch(batch.value)
        except UncopyableBatchError:
            self._may_read_ahead = False
