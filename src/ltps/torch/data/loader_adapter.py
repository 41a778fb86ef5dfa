"""Opens a pass over a loader at any batch, with the order that an earlier pass had."""

import contextlib
import copy
import dataclasses
import itertools
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Container, Iterator, Sequence
from typing import Any

import torch
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    IterableDataset,
)

from ltps.torch.data.batch_digest import Digest, compute_field_crcs
from ltps.torch.data.batch_samples import SAMPLE_COUNT, BatchSamples
from ltps.torch.data.index_sampler import IndexSampler, ResizedBatchSampler
from ltps.torch.data.loader_components import LoaderComponents
from ltps.torch.data.loader_cursor import Cursor, ReadRecord
from ltps.torch.data.loader_epochs import prepare_components, prepare_nested_loaders
from ltps.torch.data.loader_kinds import (
    apply_node_state,
    estimate_length,
    get_batch_size,
    has_position_state,
    is_single_use,
    measure_batches,
)
from ltps.torch.data.loader_processes import ProcessHooks, ProcessStates, take_report
from ltps.torch.data.random_log import RandomLog
from ltps.torch.restore.local_state import Stateful
from ltps.torch.restore.random_state import States, pack_changed
from ltps.torch.restore.serialization import encode_value
from ltps.worker.child_processes import StopSignalMonitor
from ltps.worker.client import WorkerClient

_MAX_EARLIER_PASS_COUNT = 64
"""Of a map-style loader's passes that end before every process has yielded a batch."""

Replay = tuple[Iterator[Any] | None, list[Any]]
"""The iterator, or None if `open_pass` can create it, and up to one replayed batch."""

StateSubstitution = Callable[[], contextlib.AbstractContextManager[None]]
"""Gives the script its initial `state` and step index for the duration of a block."""

_persistent_clones: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
"""Keeps the processes of a loader with `persistent_workers` while another loader is in use."""


class LoaderAdapter:
    def __init__(self, loader: Any, substitute_initial_state: StateSubstitution) -> None:
        if is_single_use(loader) and not isinstance(loader, Stateful):
            raise TypeError(
                f"a {type(loader).__name__} cannot be read again after a rollback; pass a "
                "DataLoader, another iterable, or a load_batch function"
            )
        self.loader: Any = loader
        self.substitute_initial_state = substitute_initial_state
        self.components = LoaderComponents(loader)
        self.generators = self.components.generators
        self.log = RandomLog(self.generators)
        self.is_stateful = isinstance(loader, Stateful)
        self.is_sequence = type(loader) in (list, tuple, range, torch.Tensor)
        self._is_data_loader = type(loader).__iter__ is DataLoader.__iter__ and not self.is_stateful
        options = vars(loader) if self._is_data_loader else {}
        self.is_map_style = bool(options) and not isinstance(options["dataset"], IterableDataset)
        batch_sampler = options.get("batch_sampler")
        samplers = options.get("sampler"), batch_sampler, getattr(batch_sampler, "sampler", None)
        self.draws_order_at_start = self.is_map_style and all(
            type(sampler).__module__.startswith("torch.")
            for sampler in samplers
            if sampler is not None
        )
        self.is_stream = not (self.is_map_style or self.is_sequence or has_position_state(loader))
        """Whether only reading a pass again can reach a position in it."""
        self.process_count: int = options.get("num_workers", 0)
        has_own_sampler = self.is_map_style and not self.draws_order_at_start
        self.may_hide_state = has_own_sampler or not (
            self.is_stateful or self.is_sequence or self.process_count
        )
        """Whether earlier passes may have left state in this process that decides the order."""
        self.reads = ReadRecord()
        """Of the batches that the latest pass has yielded or skipped."""
        self.index_digest = self.batch_digest = Digest()
        """Of the latest replay of a map-style pass, if it has loaded every batch."""
        self.unseeded_fields: set[int] | None = None
        """Those in which the first whole replay's first batch differed from the trained one."""
        self.first_batch_crcs: tuple[int, ...] = ()
        self.batch_count = 0
        """Of the latest pass; 0 if it is unknown."""
        self.batch_size = (measure_batches if self.is_sequence else get_batch_size)(loader)
        self.process_states: ProcessStates = {}
        self.earlier_passes: tuple[Cursor, ...] | None = ()
        """Those that persistent processes have read since `process_states`; None if unknown."""
        self.is_persistent = options.get("persistent_workers", False)
        self.initial_process_states: ProcessStates = {}
        """For the processes that start next."""
        self._read_count = 0
        self._epoch = 0
        self._clone: Any = None
        if self._is_data_loader:
            self._clone = copy.copy(loader)
            vars(self._clone).update(
                _iterator=None, _ltps_sampler=IndexSampler(self.generators, loader)
            )
            if self.is_persistent:
                self._clone = _persistent_clones.setdefault(loader, self._clone)
                self.earlier_passes = None if self._clone._iterator is not None else ()

    def can_read_ahead(self, is_last_loop: bool) -> bool:
        """Return whether an early or unused read is invisible to the script and to later passes.

        Code of the script that runs in this process may read its variables, or advance a stream.
        """
        if not self.process_count:
            return self.is_sequence
        return not self.may_hide_state and (is_last_loop or not self.is_persistent)

    def can_resize_batches(self) -> bool:
        """Return whether `Cursor.batch_sizes` is supported."""
        has_batches = self._is_data_loader and type(self.loader.batch_sampler) is BatchSampler
        return has_batches and (self.is_map_style or not self.process_count)

    def monitor_signals(self, is_reopening: bool = False) -> StopSignalMonitor:
        """Return a monitor that precedes the processes of the next pass."""
        if not self.is_persistent:
            return StopSignalMonitor()
        if is_reopening or self._clone._iterator is None:
            self._clone._signal_monitor = StopSignalMonitor()
        return self._clone._signal_monitor

    def get_source_state(self) -> Any:
        if not self.is_stateful:
            return None
        with self._hook_processes():
            return copy.deepcopy(self.loader.state_dict())

    @contextlib.contextmanager
    def _hook_processes(self) -> Iterator[None]:
        """A stateful DataLoader is not cloned, and may start its processes in `state_dict` too."""
        loader, options = self.loader, {}
        if self.is_stateful and isinstance(loader, DataLoader) and loader.num_workers:
            options = ProcessHooks(loader, self.initial_process_states).get_options()
        originals = {name: getattr(loader, name) for name in options}
        try:
            for name, value in options.items():
                setattr(loader, name, value)
            yield
        finally:
            for name, value in originals.items():
                setattr(loader, name, value)

    def capture_cursor(self, epoch: int) -> Cursor:
        """Return the state between two passes."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
        return Cursor(epoch, 0, (), states, attributes, {}, self._get_state_between_passes())

    def start_epoch(self, epoch: int, first_weight_crcs: dict[str, int]) -> Cursor:
        """Call `set_epoch`, and return the cursor of the pass that starts now."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
        attributes |= self.components.copy_changed_weights(first_weight_crcs)
        self._set_epoch(epoch)  # A loader's state_dict() may already start the pass.
        self.batch_count = estimate_length(self.loader)
        return Cursor(epoch, 0, (), states, attributes, {}, self._get_state_between_passes())

    def _set_epoch(self, epoch: int) -> None:
        self._epoch = epoch
        prepare_components(self.components.objects, epoch)

    def _get_state_between_passes(self) -> Any:
        # A loaded state would make torchdata's loader continue a pass that the script has left.
        loader = self.loader
        restarts = isinstance(loader, DataLoader) and not isinstance(loader.dataset, Stateful)
        return None if restarts else self.get_source_state()

    def load_cursor(self, cursor: Cursor) -> None:
        if cursor.start_attributes is not None:
            self.components.set_attributes(cursor.start_attributes)
        self.load_source_state(cursor)
        self.generators.set_states(cursor.start_states)

    def load_source_state(self, cursor: Cursor) -> None:
        if self.is_stateful and cursor.source_state is not None:
            self.loader.load_state_dict(copy.deepcopy(cursor.source_state))
            if hasattr(self.loader, "_iter_for_state_dict"):
                apply_node_state(self.loader, is_between_passes=not cursor.batch_index)

    def record_pass(self, cursor: Cursor, is_complete: bool) -> None:
        """Record that a pass ended at `cursor`."""
        earlier, states = self.earlier_passes, cursor.reads.process_states
        if self.is_persistent and self.is_map_style:
            earlier = () if len(states) == self.process_count else earlier or ()
            if not earlier and (is_complete or len(states) == self.process_count):
                self.process_states = self.process_states | states
            # After a `break`, the processes have also loaded the batches that follow the cursor.
            reads = dataclasses.replace(cursor.reads, samples=BatchSamples())
            passes = (*earlier, dataclasses.replace(cursor, reads=reads))
            is_known = is_complete and not earlier
            self.earlier_passes = () if is_known else passes[-_MAX_EARLIER_PASS_COUNT:]
        elif self.is_persistent and earlier is not None:
            cursor = Cursor(cursor.epoch, cursor.batch_index) if earlier else cursor
            self.earlier_passes = (*earlier, cursor)

    def open_pass(self, cursor: Cursor) -> Iterator[Any]:
        """Start a pass at batch 0 from the current state, as `iter(loader)` would."""
        self.log = RandomLog(self.generators)
        self.log.logs_first_read = self.is_persistent  # New processes would draw a seed first.
        return self._create_iterator(dataclasses.replace(cursor, batch_index=0, reads=ReadRecord()))

    def reopen_list(self, batch_index: int, reads: ReadRecord) -> Iterator[Any]:
        """Continue a list at `batch_index`, whose earlier batches have the record `reads`."""
        self.reads, self._read_count, iterator = reads, batch_index, iter(self.loader)
        iterator.__setstate__(batch_index)
        return iterator

    def continue_reads(self, cursor: Cursor) -> None:
        """Extend the record of `cursor`, once the pass has reached it without reading all of it."""
        self.reads, self._read_count = cursor.reads.enter_process(), cursor.batch_index
        self.first_batch_crcs = cursor.first_batch_crcs

    def read_batch(self, iterator: Iterator[Any], sampled: Container[int] | None = None) -> Any:
        """`sampled` replaces the usual choice of the batch indices that join the sample."""
        is_leading = self.is_stateful and self._read_count < SAMPLE_COUNT
        previous = self.generators.get_states() if is_leading else {}
        with prepare_nested_loaders(self.components.objects, self._epoch):
            batch = next(iterator)
        index, reads, indices = self._read_count, self.reads, None
        if report := take_report(iterator):
            reads = reads.add_report(report)
        if self.is_map_style:
            self._request = request = self._clone._ltps_sampler.requests.popleft()
            if request.batch_index is None:
                return None
            index, indices = request.batch_index, request.indices
            if not self.process_count:
                states = self._select_drawn(request.sampler_states | request.previous_states)
                reads = dataclasses.replace(reads, last_states=states)
        elif reads.digest:
            reads = dataclasses.replace(reads, digest=reads.digest.add_batch(batch))
        if (samples := reads.samples) and self._is_sampled(samples, index, sampled):
            key, states = compute_field_crcs(indices), reads.last_states
            if self.is_stateful:
                key = (zlib.crc32(encode_value(self.get_source_state(), "state_dict")),)
                states = self._select_drawn(previous)
            reads = dataclasses.replace(reads, samples=samples.add_batch(index, key, batch, states))
        if not (self.first_batch_crcs or self.is_stateful):
            self.first_batch_crcs = compute_field_crcs(batch) or (0,)
        self.reads, self._read_count = reads, index + 1
        return batch

    def _select_drawn(self, previous: States) -> States:
        return pack_changed(previous, self.generators.get_states())

    def _is_sampled(
        self, samples: BatchSamples, index: int, sampled: Container[int] | None
    ) -> bool:
        if sampled is not None:
            return index in sampled
        if self.is_stateful:  # A restore cannot reach others without their states.
            return index < SAMPLE_COUNT
        return (self.is_map_style or self.is_sequence) and samples.is_selected(index)

    def stop_processes(self) -> None:
        if self._clone is not None:
            self._clone._iterator = None

    def reload_passes(self, cursor: Cursor, is_continued: bool, loads_all: bool = False) -> Replay:
        """Like `reload_pass`, after the passes that persistent processes must read first."""
        if self.is_persistent and not is_continued:
            self.stop_processes()
            if self.is_map_style and (self.process_states or self.earlier_passes is None):
                self._start_processes()
            for earlier in self.earlier_passes or ():
                self.reload_pass(earlier)
        if cursor.batch_index:
            return self.reload_pass(cursor, loads_all)
        self.load_cursor(cursor)
        self._set_epoch(cursor.epoch)
        return None, []

    def _start_processes(self) -> None:
        """Start persistent ones as an earlier pass did, so that the next draws no seed for them."""
        clone, options = self._clone, self._select_overrides(Cursor(0))
        clone._ltps_sampler.configure_pass((), next, Cursor(0))
        options |= ProcessHooks(self.loader, self.process_states).get_options()
        vars(clone).update(vars(self.loader) | options, _iterator=None)
        with self.generators.substitute_states(self.generators.get_states()):
            iter(clone)

    def reload_pass(self, cursor: Cursor, loads_all: bool = False) -> Replay:
        """Open a pass at `cursor`. Return its iterator, and the last batch that was loaded.

        Unless it is a stream or `loads_all` is set, `reads` then has only the cursor's samples.
        """
        self.load_cursor(cursor)
        self._set_epoch(cursor.epoch)
        self.log = RandomLog(self.generators, cursor.random_log, cursor.random_offsets)
        self.log.is_replaying = True
        if self.is_map_style:
            return self._reload_map_style_pass(cursor, loads_all)
        iterator, batches, count = self._create_iterator(cursor), [], cursor.batch_index
        indexes: Sequence[int] = range(count)
        sampled = None
        if self.is_stateful and cursor.source_state is not None:
            indexes = ()
        elif self.is_sequence and cursor.reads.samples:
            sampled = {item.index for item in cursor.reads.list_samples()}
            indexes = sorted(index for index in {0, *sampled, count - 1} if index < count)
        with contextlib.suppress(StopIteration):
            for index in indexes:
                deque(itertools.islice(iterator, index - self._read_count), maxlen=0)
                self._read_count = index
                WorkerClient.script_clock.replayed_batch_count += 1
                batches = [self.read_batch(iterator, sampled)]
        self.log.end_replay()
        return iterator, batches

    def _reload_map_style_pass(self, cursor: Cursor, loads_all: bool) -> Replay:
        sampler, saved, batch_log = self._clone._ltps_sampler, cursor.reads.samples, None
        sampler.loads_all = saved is None or (loads_all and not self.unseeded_fields)
        if saved is None and not self.process_count:  # Its log is of whole reads.
            batch_log, self.log = self.log, RandomLog(self.generators)
        sampled = {item.index for item in saved.items} if saved and saved.items else None
        iterator, batches = self._create_iterator(cursor), []
        self.index_digest = self.batch_digest = Digest()
        reads = map(self.read_batch, itertools.repeat(iterator), itertools.repeat(sampled))
        with contextlib.suppress(StopIteration):
            while self._read_count < cursor.batch_index:
                batch = batch_log.read_item(reads) if batch_log else next(reads)
                if self._request.batch_index is None:
                    continue
                WorkerClient.script_clock.replayed_batch_count += 1
                batches = [batch]
                if sampler.loads_all:
                    self.index_digest = self.index_digest.add_batch(self._request.indices)
                    self.batch_digest = self.batch_digest.add_batch(batch)
                if saved is None:
                    continue
                # The sampler's log is relative to states that only the sampler has drawn from.
                self.generators.set_states(self._request.sampler_states)
                if loads_all and self.unseeded_fields is None and self.reads.samples:
                    self.unseeded_fields = saved.find_changed_fields(self.reads.samples)
                    sampler.loads_all = not self.unseeded_fields  # No replay would repeat those.
        if not sampler.loads_all:
            self.batch_digest = Digest()
        if not batch_log:
            self.log.end_replay()
        return iterator, batches

    def has_reached(self, cursor: Cursor) -> bool:
        return self._read_count == cursor.batch_index

    def _create_iterator(self, cursor: Cursor) -> Iterator[Any]:
        loader, self.first_batch_crcs, self._read_count = self.loader, (), 0
        self.reads = ReadRecord(None if self.is_map_style else Digest())
        if self._is_data_loader:
            options = vars(loader) | self._select_overrides(cursor)
            loader = self._clone
            vars(loader).update(options, _iterator=loader._iterator)
        with prepare_nested_loaders(self.components.objects, self._epoch), self._hook_processes():
            iterator = iter(loader)
        if self.process_count or self.is_stateful or self.is_sequence or self.is_map_style:
            return iterator
        return map(self.log.read_item, itertools.repeat(iterator))

    def _select_overrides(self, cursor: Cursor) -> dict[str, Any]:
        loader = self.loader
        name = "sampler" if loader.batch_sampler is None else "batch_sampler"
        sampler = getattr(loader, name)
        if cursor.batch_sizes and self.can_resize_batches():
            sampler = ResizedBatchSampler(sampler, cursor.batch_sizes)
        if not self.is_map_style:
            return {name: sampler}
        self._clone._ltps_sampler.configure_pass(sampler, self.log.read_item, cursor)
        options = ProcessHooks(loader, {}).get_options() if self.process_count else {}
        return {name: self._clone._ltps_sampler, **options}
