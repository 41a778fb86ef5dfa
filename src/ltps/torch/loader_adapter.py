"""Opens a pass over a loader at any batch, with the order that an earlier pass had."""

import copy
import dataclasses
import functools
import itertools
import operator
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Self

import torch
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    IterableDataset,
    default_collate,
    get_worker_info,
)

from ltps.torch.loader_components import LoaderComponents, find_generators, list_components
from ltps.torch.local_state import Stateful
from ltps.torch.random_state import GeneratorSet, RandomLog, States

MAX_RELOAD_BATCH_COUNT = 2000
MAX_RELOAD_DURATION_S = 10.0
"""Beyond these, a map-style loader skips indices, and its processes get new random streams."""

_persistent_clones: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
"""Keeps the processes of a loader with `persistent_workers` while another loader is in use."""


@dataclasses.dataclass(frozen=True)
class Cursor:
    """What is needed to continue a pass at `batch_index`. Part of the checkpoint format."""

    epoch: int
    batch_index: int = 0
    sample_offset: int = 0
    """The samples that precede batch 0, because a run with another batch size consumed them."""
    start_states: States = dataclasses.field(default_factory=dict)
    start_attributes: dict[str, Any] | None = None
    random_log: dict[int, States] = dataclasses.field(default_factory=dict)
    source_state: Any = None
    """The loader's state_dict before the batch; None to reach `batch_index` by replay."""
    drawn_generators: tuple[str, ...] = ()
    """Those that the reads of this pass have drawn from."""


def estimate_length(loader: object) -> int:
    """Return the number of batches of a pass, or 0 if it is unknown."""
    generators = GeneratorSet(find_generators(list_components(loader)))
    try:
        # A bucketing sampler may shuffle in order to count its batches.
        with generators.substitute_states(generators.get_states()):
            return operator.length_hint(loader)
    except NotImplementedError:
        return 0


class _Suffix(IterableDataset):
    """The items of a sampler or dataset from `offset` on."""

    def __init__(self, items: Iterable[Any], offset: int) -> None:
        self._items = items
        self._offset = offset
        self._iterator: Iterator[Any] | None = None

    def __iter__(self) -> Self:
        if self._iterator is None:
            self._iterator = iter(self._items)
        return self

    def __next__(self) -> Any:
        return next(self.skip_prefix())

    def skip_prefix(self) -> Iterator[Any]:
        if self._iterator is None:
            self._iterator = iter(self._items)
        if offset := self._offset:
            self._offset = 0
            next(itertools.islice(self._iterator, offset, offset), None)
        return self._iterator


class _LoggedSampler:
    """Reads a sampler through a RandomLog, and can omit indices so that they are not loaded."""

    def configure_pass(self, sampler: Iterable[Any], log: RandomLog, skip_count: int) -> None:
        self._sampler, self._log, self._skip_count = sampler, log, skip_count

    def __iter__(self) -> Self:
        self._iterator = iter(self._sampler)
        return self

    def __next__(self) -> Any:
        while self._skip_count:
            self._skip_count -= 1
            self._log.read_item(self._iterator)
        return self._log.read_item(self._iterator)


class LoaderAdapter:
    def __init__(self, loader: Any, max_log_entry_count: int) -> None:
        if isinstance(loader, Iterator) and not isinstance(loader, Stateful):
            raise TypeError(
                f"a {type(loader).__name__} cannot be read again after a rollback; pass a "
                "DataLoader, another iterable, or a load_batch function"
            )
        self.loader: Any = loader
        self.components = LoaderComponents(loader)
        self.generators = self.components.generators
        self.log = RandomLog(self.generators, {}, max_log_entry_count)
        self.is_stateful = isinstance(loader, Stateful)
        self.is_sequence = type(loader) in (list, tuple, range, torch.Tensor)
        self._is_data_loader = type(loader).__iter__ is DataLoader.__iter__ and not self.is_stateful
        options = vars(loader) if self._is_data_loader else {}
        self.is_map_style = bool(options) and not isinstance(options["dataset"], IterableDataset)
        samplers = options.get("sampler"), getattr(options.get("batch_sampler"), "sampler", None)
        self.draws_order_at_start = self.is_map_style and all(
            type(sampler).__module__.startswith("torch.") for sampler in samplers
        )
        self.process_count: int = options.get("num_workers", 0)
        self.batch_count = 0
        """Of the latest pass; 0 if it is unknown."""
        self.batch_size = (_measure_batches if self.is_sequence else _get_batch_size)(loader)
        self.may_reuse_buffers = not (
            self.is_sequence or self.process_count or options.get("collate_fn") is default_collate
        )
        self.earlier_passes: tuple[Cursor, ...] | None = ()
        """Those that shaped the state of persistent processes; None if too long to reload."""
        self._is_persistent = options.get("persistent_workers", False)
        self._max_log_entry_count = max_log_entry_count
        self._suffix: _Suffix | None = None
        self._clone: Any = None
        if self._is_data_loader:
            self._clone = copy.copy(loader)
            vars(self._clone).update(_iterator=None, _logged_sampler=_LoggedSampler())
            if self._is_persistent:
                self._clone = _persistent_clones.setdefault(loader, self._clone)

    def can_skip_samples(self) -> bool:
        """Return whether `Cursor.sample_offset` is supported."""
        has_batches = self._is_data_loader and type(self.loader.batch_sampler) is BatchSampler
        return has_batches and (self.is_map_style or not self.process_count)

    def get_source_state(self) -> Any:
        return copy.deepcopy(self.loader.state_dict()) if self.is_stateful else None

    def capture_cursor(self, epoch: int) -> Cursor:
        """Return the state between two passes."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
        return Cursor(epoch, 0, 0, states, attributes, {}, self._get_state_between_passes())

    def start_epoch(self, epoch: int) -> Cursor:
        """Call `set_epoch`, and return the cursor of the pass that starts now."""
        states, attributes = self.generators.get_states(), self.components.get_attributes()
        self.components.set_epoch(epoch)  # A loader's state_dict() may already start the pass.
        self.batch_count = estimate_length(self.loader)
        return Cursor(epoch, 0, 0, states, attributes, {}, self._get_state_between_passes())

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

    def record_pass(self, cursor: Cursor) -> None:
        """Record that a pass ended at `cursor`."""
        if not self._is_persistent or self.earlier_passes is None:
            return
        if self.earlier_passes and not self.is_map_style:
            cursor = Cursor(cursor.epoch, cursor.batch_index)
        self.earlier_passes = passes = (*self.earlier_passes, cursor)
        # The constant bounds the number of cursors, which take 10 kB each.
        batch_count = sum(item.batch_index + 32 for item in passes)
        if self.is_map_style and batch_count > MAX_RELOAD_BATCH_COUNT:
            self.earlier_passes = None

    def open_pass(self, cursor: Cursor) -> Iterator[Any]:
        """Start a pass at batch 0 from the current state, as `iter(loader)` would."""
        self.log = RandomLog(self.generators, {}, self._max_log_entry_count)
        self.log.logs_first_read = self._is_persistent  # New processes would draw a seed first.
        return self._create_iterator(cursor)

    def replay_pass(self, cursor: Cursor) -> Iterator[Any] | None:
        """Continue a pass at `cursor`. Return None if `open_pass` can do that instead."""
        self._stop_processes()
        if self.is_map_style and self.process_count:
            try:
                return self._reload_passes(cursor, time.monotonic() + MAX_RELOAD_DURATION_S)
            except _ReloadLimitError:
                self._stop_processes()
                iterator = self._start_replay(cursor, skips_indices=True)
                self.log.end_replay()
                self.earlier_passes = None if self._is_persistent else ()
                return iterator
        return self._reload_passes(cursor, None)

    def skip_indices(self) -> bool:
        """Omit a batch of a map-style loader without processes. Return False at its end."""
        return next(self._clone._logged_sampler, self) is not self

    def _stop_processes(self) -> None:
        if self._clone is not None:
            self._clone._iterator = None

    def _reload_passes(self, cursor: Cursor, deadline: float | None) -> Iterator[Any] | None:
        if deadline and (
            self.earlier_passes is None or cursor.batch_index > MAX_RELOAD_BATCH_COUNT
        ):
            raise _ReloadLimitError
        for earlier in (self.earlier_passes or ()) if self._is_persistent else ():
            self._reload_pass(earlier, deadline)
        if cursor.batch_index or cursor.sample_offset:
            return self._reload_pass(cursor, deadline)
        self.load_cursor(cursor)
        self.components.set_epoch(cursor.epoch)
        return None

    def _reload_pass(self, cursor: Cursor, deadline: float | None) -> Iterator[Any]:
        iterator = self._start_replay(cursor, skips_indices=False)
        if self._suffix and not cursor.batch_index:
            self._suffix.skip_prefix()
        is_positioned = self.is_stateful and cursor.source_state is not None
        for _ in range(0 if is_positioned else cursor.batch_index):
            if deadline and time.monotonic() > deadline:
                raise _ReloadLimitError
            if self.is_map_style and not self.process_count:
                self.skip_indices()
            else:
                next(iterator, None)
        self.log.end_replay()
        return iterator

    def _start_replay(self, cursor: Cursor, skips_indices: bool) -> Iterator[Any]:
        self.load_cursor(cursor)
        self.components.set_epoch(cursor.epoch)
        self.log = RandomLog(self.generators, cursor.random_log, self._max_log_entry_count)
        self.log.is_replaying = True
        return self._create_iterator(cursor, skips_indices)

    def _create_iterator(self, cursor: Cursor, skips_indices: bool = False) -> Iterator[Any]:
        loader = self.loader
        if self._is_data_loader:
            options = vars(loader) | self._select_overrides(cursor, skips_indices)
            loader = self._clone
            vars(loader).update(options, _iterator=loader._iterator)
        iterator = iter(loader)
        if self.is_map_style or self.process_count or self.is_stateful or self.is_sequence:
            return iterator
        return map(self.log.read_item, itertools.repeat(iterator))

    def _select_overrides(self, cursor: Cursor, skips_indices: bool) -> dict[str, Any]:
        loader, offset = self.loader, cursor.sample_offset
        self._suffix = None
        if offset:
            items = loader.batch_sampler.sampler if self.is_map_style else loader.dataset
            self._suffix = _Suffix(items, offset)
        if not self.is_map_style:
            return {"dataset": self._suffix} if offset else {}
        name = "sampler" if loader.batch_sampler is None else "batch_sampler"
        sampler = getattr(loader, name)
        if self._suffix:
            sampler = BatchSampler(self._suffix, sampler.batch_size, sampler.drop_last)
        logged = self._clone._logged_sampler
        logged.configure_pass(sampler, self.log, cursor.batch_index if skips_indices else 0)
        if not (skips_indices or offset):
            return {name: logged}
        salt = hash((cursor.epoch, offset, cursor.batch_index if skips_indices else 0))
        initialize = functools.partial(_reseed_process, loader.worker_init_fn, salt)
        return {name: logged, "worker_init_fn": initialize}


class _ReloadLimitError(Exception):
    """Reloading the consumed batches would take too long."""


def _reseed_process(initialize: Callable[[int], None] | None, salt: int, index: int) -> None:
    """Keep a loader process from repeating the random numbers of the batches that it omits."""
    if initialize is not None:
        initialize(index)
    info = get_worker_info()
    generators = GeneratorSet(find_generators(list_components(info and info.dataset)))
    generators.reseed_generators(generators.get_states(), salt)


def _get_batch_size(loader: Any) -> int | None:
    for owner in (loader, getattr(loader, "batch_sampler", None)):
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
