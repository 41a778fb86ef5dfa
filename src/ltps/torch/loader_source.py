"""Batches from a DataLoader or another iterable, with epochs and a restorable position."""

import copy
import dataclasses
import itertools
import math
import operator
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

from ltps.torch.batches import Batch
from ltps.torch.local_state import Stateful


@dataclasses.dataclass(frozen=True)
class _Cursor:
    """What is needed to read the data again from one batch on."""

    epoch: int
    batch_index: int
    generator_states: list[torch.Tensor]
    """Of the loader's own generators, at the start of the epoch."""
    source_state: Any = None
    """The source's state_dict before the batch; None to reach `batch_index` by replay."""


class _SkippingSampler:
    """A batch sampler that omits its first batches, so that replay does not load them."""

    def __init__(self, batch_sampler: Iterable[Any]) -> None:
        self._batch_sampler = batch_sampler
        self.skip_count = 0

    def __iter__(self) -> Iterator[Any]:
        return itertools.islice(self._batch_sampler, self.skip_count, None)


class LoaderSource:
    """Numbers epochs consecutively over all calls of `open_epochs`."""

    def __init__(self, worker_index: int, worker_count: int, seed: int) -> None:
        self.skipped_sample: list[Batch] | None = None
        self._worker_index = worker_index
        self._worker_count = worker_count
        self._seed = seed
        self._source: Iterable[Any] | None = None
        self._stop_epoch: float = 0
        self._taken_count = 0
        self._batches_per_step = 1
        self._pending_position: dict[str, Any] | None = None
        """A restored position in an epoch that is not open yet."""
        self._pending_skip_count = 0
        self._reader: Iterator[tuple[_Cursor, Batch]] = iter(())

    def open_epochs(self, loader: Iterable[Any], epoch_count: float) -> None:
        """Read the next `epoch_count` epochs from `loader`."""
        first_epoch = int(self._stop_epoch)
        self._stop_epoch += epoch_count
        if is_new := loader is not self._source:
            self._set_loader(loader)
        with torch.random.fork_rng(devices=[]):
            self._start_epoch(first_epoch)
            self._first_cursor = _Cursor(
                first_epoch, 0, self._get_generator_states(), self._get_source_state()
            )
            if is_new and self._stateful is None and getattr(loader, "persistent_workers", False):
                # Only the first iter() draws a seed for the worker processes. Spend it here, so
                # that an epoch has the same order whether or not it is this process's first.
                iter(self._loader)
        self._seek_pending_position()

    def take_batch(self, step: int) -> Batch | None:
        if not self._read_ahead(1):
            return None
        self._taken_count += 1
        return self._queue.popleft()[1]

    def end_step(self, step: int) -> bool:
        self._batches_per_step, self._taken_count = max(self._taken_count, 1), 0
        return not self._read_ahead(1)

    def peek_batches(self, step: int, offset: int) -> list[Batch]:
        start = offset * self._batches_per_step
        return self._read_ahead(start + self._batches_per_step)[start:]

    def estimate_remaining_steps(self) -> int | None:
        cursor = self._queue[0][0] if self._queue else self._next_cursor
        try:
            epoch_size = operator.length_hint(self._source)
        except NotImplementedError:
            return None
        batch_count = (self._stop_epoch - cursor.epoch) * epoch_size - cursor.batch_index
        is_known = 0 < batch_count < math.inf
        return math.ceil(batch_count / self._batches_per_step) if is_known else None

    def get_position(self) -> dict[str, Any]:
        return self._pending_position or {
            "cursor": vars(self._queue[0][0] if self._queue else self._next_cursor),
            "batches_per_step": self._batches_per_step,
            "partition": (self._worker_index, self._worker_count),
        }

    def restore_position(self, position: Any, skipped_step_count: int) -> bool:
        if (position["cursor"]["epoch"] if position else 0) < self._first_cursor.epoch:
            return False
        self._taken_count = 0
        if position is not None:
            self._batches_per_step = position["batches_per_step"]
        self._pending_position = position
        self._pending_skip_count = skipped_step_count * self._batches_per_step
        self._seek_pending_position()
        return True

    def _set_loader(self, loader: Iterable[Any]) -> None:
        if isinstance(loader, Iterator) and not isinstance(loader, Stateful):
            raise TypeError(
                f"a {type(loader).__name__} cannot be read again after a rollback; pass a "
                "DataLoader, another iterable, or a load_batch function"
            )
        self._source = loader
        self._components = _list_components(loader)
        self._generators = [
            component.generator
            for component in self._components
            if isinstance(getattr(component, "generator", None), torch.Generator)
        ]
        self._stateful = loader if isinstance(loader, Stateful) else None
        self._loader, self._sampler = _add_skipping_sampler(loader)

    def _seek_pending_position(self) -> None:
        cursor = self._first_cursor
        if position := self._pending_position:
            saved = _Cursor(**position["cursor"])
            if position["partition"] == (self._worker_index, self._worker_count):
                cursor = saved
            else:  # Another partition's position: keep the consumed fraction of the epoch.
                batch_index = saved.batch_index * position["partition"][1] // self._worker_count
                cursor = _Cursor(saved.epoch, batch_index, cursor.generator_states)
        if cursor.epoch >= self._stop_epoch:
            self._seek_cursor(self._first_cursor)
            self.skipped_sample = [batch for _, batch in itertools.islice(self._reader, 1)]
            self._reader = iter(())
            self._load_cursor(self._first_cursor)
            return
        self._seek_cursor(cursor)
        self._pending_position = self.skipped_sample = None
        last_skipped = None
        for _, batch in itertools.islice(self._reader, self._pending_skip_count):
            last_skipped = batch
            self._pending_skip_count -= 1
        if last_skipped and not self._read_ahead(1):
            self.skipped_sample = [last_skipped]

    def _seek_cursor(self, cursor: _Cursor) -> None:
        self._queue: deque[tuple[_Cursor, Batch]] = deque()
        self._next_cursor = cursor
        self._reader = self._read_batches()

    def _read_ahead(self, batch_count: int) -> list[Batch]:
        self._queue.extend(itertools.islice(self._reader, max(batch_count - len(self._queue), 0)))
        return [batch for _, batch in itertools.islice(self._queue, batch_count)]

    def _load_cursor(self, cursor: _Cursor) -> None:
        for generator, state in zip(self._generators, cursor.generator_states, strict=False):
            generator.set_state(state)
        if self._stateful is not None:
            state = cursor.source_state or self._first_cursor.source_state
            self._stateful.load_state_dict(copy.deepcopy(state))

    def _read_batches(self) -> Iterator[tuple[_Cursor, Batch]]:
        cursor = self._next_cursor
        self._load_cursor(cursor)
        while cursor.epoch < self._stop_epoch:
            for value in self._open_epoch(cursor):
                self._next_cursor = dataclasses.replace(
                    cursor,
                    batch_index=cursor.batch_index + 1,
                    source_state=self._get_source_state(),
                )
                yield cursor, Batch(value, self._worker_index)
                cursor = self._next_cursor
            if cursor.batch_index == 0:
                return
            cursor = self._next_cursor = _Cursor(
                cursor.epoch + 1, 0, self._get_generator_states(), self._get_source_state()
            )

    def _open_epoch(self, cursor: _Cursor) -> Iterator[Any]:
        skip_count = cursor.batch_index if cursor.source_state is None else 0
        if self._sampler is not None:
            self._sampler.skip_count, skip_count = skip_count, 0
        # Samplers draw their seeds from the global generator, in iter() or in the first next().
        with torch.random.fork_rng(devices=[]):
            self._start_epoch(cursor.epoch)
            iterator = iter(self._loader)
            first_values = list(itertools.islice(iterator, 1))
        return itertools.islice(itertools.chain(first_values, iterator), skip_count, None)

    def _start_epoch(self, epoch: int) -> None:
        seed = np.random.SeedSequence([self._seed, epoch]).generate_state(1)[0]
        torch.default_generator.manual_seed(int(seed))
        for component in self._components:
            if hasattr(component, "set_epoch"):
                component.set_epoch(epoch)

    def _get_generator_states(self) -> list[torch.Tensor]:
        return [generator.get_state() for generator in self._generators]

    def _get_source_state(self) -> Any:
        return None if self._stateful is None else copy.deepcopy(self._stateful.state_dict())


def _list_components(loader: Any) -> list[Any]:
    """Return the distinct objects that may have a `generator` or a `set_epoch` method."""
    components = [loader]
    components += [getattr(loader, name, None) for name in ("dataset", "sampler", "batch_sampler")]
    components += [getattr(component, "sampler", None) for component in components]
    return list({id(component): component for component in components}.values())


def _add_skipping_sampler(loader: Iterable[Any]) -> tuple[Iterable[Any], _SkippingSampler | None]:
    """Return a copy of a map-style DataLoader that can skip batches; other loaders unchanged."""
    if type(loader) is not DataLoader or isinstance(loader.dataset, IterableDataset):
        return loader, None
    attribute = "sampler" if loader.batch_sampler is None else "batch_sampler"
    sampler = _SkippingSampler(getattr(loader, attribute))
    clone = copy.copy(loader)
    vars(clone).update({attribute: sampler, "_iterator": None})
    return clone, sampler
