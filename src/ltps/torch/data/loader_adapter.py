"""Opens a pass over a loader at any batch, with the order that an earlier pass had."""

import contextlib
import copy
import dataclasses
import functools
import itertools
import operator
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Self

import torch
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
)

from ltps.torch.data.batch_digest import Digest, compute_field_crcs
from ltps.torch.data.loader_components import LoaderComponents, find_generators, list_components
from ltps.torch.data.loader_cursor import Cursor
from ltps.torch.data.loader_epochs import prepare_components, prepare_nested_loaders
from ltps.torch.data.loader_processes import ProcessStates, collate_with_states, initialize_process
from ltps.torch.data.random_log import RandomLog
from ltps.torch.restore.local_state import Stateful
from ltps.torch.restore.random_state import GeneratorSet
from ltps.worker.child_processes import StopSignalMonitor
from ltps.worker.client import WorkerClient

_MAX_EARLIER_PASS_COUNT = 64
"""Of a map-style loader's passes that end with `break`, whose cursors take 10 kB each."""

StateSubstitution = Callable[[], contextlib.AbstractContextManager[None]]
"""Gives the script its initial `state` and step index for the duration of a block."""

_persistent_clones: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
"""Keeps the processes of a loader with `persistent_workers` while another loader is in use."""


def estimate_length(loader: object) -> int:
    """Return the number of batches of a pass, or 0 if it is unknown."""
    generators = GeneratorSet(find_generators(list_components(loader)))
    try:
        # A bucketing sampler may shuffle in order to count its batches.
        with generators.substitute_states(generators.get_states()):
            return operator.length_hint(loader)
    except NotImplementedError:
        return 0


class _ResizedBatchSampler:
    """Yields the batches of `Cursor.batch_sizes`, and then those of `batch_sampler`'s size."""

    def __init__(self, batch_sampler: BatchSampler, sizes: Iterable[tuple[int, int]]) -> None:
        self._batch_sampler, self._sizes = batch_sampler, sizes

    def __iter__(self) -> Iterator[list[Any]]:
        sampler, indices = self._batch_sampler, iter(self._batch_sampler.sampler)
        for size, count in self._sizes:
            yield from itertools.islice(BatchSampler(indices, size, sampler.drop_last), count)
        yield from BatchSampler(indices, sampler.batch_size, sampler.drop_last)


class _LoggedSampler:
    """Digests a sampler's indices, which a loader's processes request ahead of their batches."""

    def configure_pass(self, sampler: Iterable[Any], read_item: Callable[[Any], Any]) -> None:
        self._sampler, self._read_item = sampler, read_item
        self.first_indices: list[Any] = []
        self.last_indices: list[Any] = []
        self.digests: deque[Digest] = deque()
        """Up to each batch that the loader has not yielded yet."""
        self._digest = Digest()

    def __iter__(self) -> Self:
        self._iterator = iter(self._sampler)
        return self

    def __next__(self) -> Any:
        indices = self._read_item(self._iterator)
        self._digest, self.last_indices = self._digest.add_batch(indices), [indices]
        self.first_indices = self.first_indices or [indices]
        self.digests.append(self._digest)
        return indices


class LoaderAdapter:
    def __init__(self, loader: Any, substitute_initial_state: StateSubstitution) -> None:
        if _is_single_use(loader) and not isinstance(loader, Stateful):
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
        self.process_count: int = options.get("num_workers", 0)
        has_own_sampler = self.is_map_style and not self.draws_order_at_start
        self.may_hide_state = has_own_sampler or not (
            self.is_stateful or self.is_sequence or self.process_count
        )
        """Whether earlier passes may have left state in this process that decides the order."""
        self.digest = Digest()
        """Of the batches that the latest pass has yielded or skipped."""
        self.first_batch_crcs: tuple[int, ...] = ()
        self.batch_count = 0
        """Of the latest pass; 0 if it is unknown."""
        self.batch_size = (_measure_batches if self.is_sequence else _get_batch_size)(loader)
        self.process_states: ProcessStates = {}
        self.earlier_passes: tuple[Cursor, ...] | None = ()
        """Those that persistent processes have read since `process_states`; None if unknown."""
        self.is_persistent = options.get("persistent_workers", False)
        self._latest_process_states: ProcessStates = {}
        self._epoch = 0
        self._clone: Any = None
        if self._is_data_loader:
            self._clone = copy.copy(loader)
            vars(self._clone).update(_iterator=None, _logged_sampler=_LoggedSampler())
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

    def find_distributed_sampler(self) -> "DistributedSampler[Any] | None":
        """Return one whose indices are the samples of the batches, in that order."""
        objects = self.components.objects
        loaders = [item for item in objects if isinstance(item, DataLoader)]
        if len(loaders) != 1 or any(isinstance(item, IterableDataset) for item in objects):
            return None
        sampler: Any = loaders[0].batch_sampler
        if sampler is None:
            sampler = loaders[0].sampler
        elif isinstance(sampler, BatchSampler) and type(sampler).__module__.startswith("torch"):
            sampler = sampler.sampler
        return sampler if type(sampler).__iter__ is DistributedSampler.__iter__ else None

    def monitor_signals(self, is_reopening: bool = False) -> StopSignalMonitor:
        """Return a monitor that precedes the processes of the next pass."""
        if not self.is_persistent:
            return StopSignalMonitor()
        if is_reopening or self._clone._iterator is None:
            self._clone._signal_monitor = StopSignalMonitor()
        return self._clone._signal_monitor

    def get_source_state(self) -> Any:
        return copy.deepcopy(self.loader.state_dict()) if self.is_stateful else None

    def capture_cursor(self, epoch: int) -> Cursor:
        """Return the state between two passes."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
        return Cursor(epoch, 0, (), states, attributes, {}, self._get_state_between_passes())

    def start_epoch(self, epoch: int) -> Cursor:
        """Call `set_epoch`, and return the cursor of the pass that starts now."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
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
                _apply_node_state(self.loader, is_between_passes=not cursor.batch_index)

    def record_pass(self, cursor: Cursor, is_complete: bool) -> None:
        """Record that a pass ended at `cursor`."""
        if self.is_persistent and self.is_map_style and is_complete:
            self.process_states, self.earlier_passes = dict(self._latest_process_states), ()
        elif self.is_persistent and self.earlier_passes is not None:
            if self.earlier_passes and not self.is_map_style:
                cursor = Cursor(cursor.epoch, cursor.batch_index)
            self.earlier_passes = (*self.earlier_passes, cursor)
            if self.is_map_style and len(self.earlier_passes) > _MAX_EARLIER_PASS_COUNT:
                self.earlier_passes = None

    def open_pass(self, cursor: Cursor) -> Iterator[Any]:
        """Start a pass at batch 0 from the current state, as `iter(loader)` would."""
        self.log = RandomLog(self.generators)
        self.log.logs_first_read = self.is_persistent  # New processes would draw a seed first.
        return self._create_iterator(cursor)

    def reopen_list(self, batch_index: int, digest: Digest) -> Iterator[Any]:
        """Continue a list at `batch_index`, whose earlier batches have `digest`."""
        self.digest, iterator = digest, iter(self.loader)
        iterator.__setstate__(batch_index)
        return iterator

    def read_batch(self, iterator: Iterator[Any]) -> Any:
        with prepare_nested_loaders(self.components.objects, self._epoch):
            batch = next(iterator)
        if self.is_map_style and self.is_persistent:
            batch, states = batch
            self._latest_process_states.update(states)
        if not (self.first_batch_crcs or self.is_stateful):
            self.first_batch_crcs = compute_field_crcs(batch) or (0,)
        if self.is_map_style:
            contents = (self.digest.contents or Digest()).add_batch(batch)
            indices = self._clone._logged_sampler.digests.popleft()
            self.digest = dataclasses.replace(indices, contents=contents)
        else:
            self.digest = self.digest.add_batch(batch)
        return batch

    def reload_outer_batch(self, is_last: bool) -> Any:
        """Load the first or last batch of a map-style pass with other random numbers.

        Return None if the last is also the first.
        """
        sampler = self._clone._logged_sampler
        first, last = sampler.first_indices, sampler.last_indices
        if is_last and last[0] is first[0]:
            return None
        indices = last if is_last else first
        loader, generators = copy.copy(self._clone), self.generators
        name = "sampler" if loader.batch_sampler is None else "batch_sampler"
        vars(loader).update(
            {name: indices, "_iterator": None, "collate_fn": self.loader.collate_fn}
        )
        with generators.substitute_states(states := generators.get_states()):
            generators.reseed_generators(states, 0)
            return next(iter(loader))

    def stop_processes(self) -> None:
        if self._clone is not None:
            self._clone._iterator = None

    def reload_passes(
        self, cursor: Cursor, is_continued: bool
    ) -> tuple[Iterator[Any] | None, list[Any]]:
        """Like `reload_pass`, after the passes that persistent processes must read first."""
        if self.is_persistent and not is_continued:
            self.stop_processes()
            self._latest_process_states = dict(self.process_states)
            if self.is_map_style and (self.process_states or self.earlier_passes is None):
                self._start_processes()
            for earlier in self.earlier_passes or ():
                self.reload_pass(earlier)
        if cursor.batch_index:
            return self.reload_pass(cursor)
        self.load_cursor(cursor)
        self._set_epoch(cursor.epoch)
        return None, []

    def _start_processes(self) -> None:
        """Start persistent ones as an earlier pass did, so that the next draws no seed for them."""
        clone, options = self._clone, self._select_overrides(Cursor(0))
        clone._logged_sampler.configure_pass((), next)
        initialize = self.loader.worker_init_fn
        initialize = functools.partial(initialize_process, initialize, self.process_states)
        vars(clone).update(vars(self.loader) | options, _iterator=None, worker_init_fn=initialize)
        with self.generators.substitute_states(self.generators.get_states()):
            iter(clone)

    def reload_pass(self, cursor: Cursor) -> tuple[Iterator[Any], list[Any]]:
        """Read a pass up to `cursor`. Return its iterator, and the last batch that was loaded."""
        self.load_cursor(cursor)
        self._set_epoch(cursor.epoch)
        self.log = RandomLog(self.generators, cursor.random_log, cursor.random_offsets)
        self.log.is_replaying = True
        iterator, batches = self._create_iterator(cursor), []
        is_positioned = self.is_stateful and cursor.source_state is not None
        with contextlib.suppress(StopIteration):
            for _ in range(0 if is_positioned else cursor.batch_index):
                WorkerClient.script_clock.replayed_batch_count += 1
                batches = [self.read_batch(iterator)]
        self.log.end_replay()
        return iterator, batches

    def _create_iterator(self, cursor: Cursor) -> Iterator[Any]:
        loader, self.digest, self.first_batch_crcs = self.loader, Digest(), ()
        if self._is_data_loader:
            options = vars(loader) | self._select_overrides(cursor)
            loader = self._clone
            vars(loader).update(options, _iterator=loader._iterator)
        with prepare_nested_loaders(self.components.objects, self._epoch):
            iterator = iter(loader)
        if self.process_count or self.is_stateful or self.is_sequence:
            return iterator
        return map(self.log.read_item, itertools.repeat(iterator))

    def _select_overrides(self, cursor: Cursor) -> dict[str, Any]:
        loader = self.loader
        name = "sampler" if loader.batch_sampler is None else "batch_sampler"
        sampler = getattr(loader, name)
        if cursor.batch_sizes and self.can_resize_batches():
            sampler = _ResizedBatchSampler(sampler, cursor.batch_sizes)
        if not self.is_map_style:
            return {name: sampler}
        logged = self._clone._logged_sampler
        logged.configure_pass(sampler, self.log.read_item if self.process_count else next)
        if not self.is_persistent:
            return {name: logged}
        collate = functools.partial(collate_with_states, loader.collate_fn)
        return {name: logged, "collate_fn": collate}


def _is_single_use(loader: Any) -> bool:
    """Return whether it is an iterator whose `__iter__` is built in, or only returns `self`.

    Any other may reset the loader. Its replays are verified like those of every iterable.
    """
    code = getattr(type(loader).__iter__, "__code__", None)
    return isinstance(loader, Iterator) and not (code and code.co_names)


def _apply_node_state(loader: Any, is_between_passes: bool) -> None:
    """The Loader of torchdata.nodes defers a state, and would continue a pass that has ended."""
    loader._iter_for_state_dict = False
    if is_between_passes:
        state, loader._next_iter_state_dict = loader._next_iter_state_dict, None
        iterator = loader._it or iter(loader)
        iterator.reset(state)
        if iterator._num_yielded:
            next(iterator, None)  # Its sampler advances the epoch only after a read.


def _get_batch_size(loader: Any) -> int | None:
    inner = [item for item in list_components(loader).values() if isinstance(item, DataLoader)]
    for owner in (loader, getattr(loader, "batch_sampler", None), *inner[:1]):
        if type(size := getattr(owner, "batch_size", None)) is int:
            return size
    return None


def _measure_batches(batches: Any) -> int | None:
    """Return the size of the first batches, except a final one, if it is constant."""
    sizes = set(map(_measure_batch, batches[: min(len(batches) - 1, 8)]))
    return sizes.pop() if len(sizes) == 1 and len(batches) > 2 else None


def _measure_batch(batch: Any) -> int | None:
    """Return the length of the first tensor in `batch`."""
    if isinstance(batch, dict):
        batch = list(batch.values())
    if isinstance(batch, Sequence) and not isinstance(batch, str):
        return _measure_batch(batch[0]) if batch else None
    return batch.shape[0] if getattr(batch, "ndim", 0) else None
