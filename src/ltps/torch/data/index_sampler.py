"""The sampler of a map-style DataLoader, which skips to a position without loading batches."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from torch.utils.data import BatchSampler

from ltps.torch.data.loader_cursor import Cursor
from ltps.torch.data.loader_processes import RestoreTask
from ltps.torch.restore.random_state import GeneratorSet, States


class ResizedBatchSampler:
    """Yields the batches of `Cursor.batch_sizes`, and then those of `batch_sampler`'s size."""

    def __init__(self, batch_sampler: BatchSampler, sizes: Iterable[tuple[int, int]]) -> None:
        self._batch_sampler, self._sizes = batch_sampler, sizes

    def __iter__(self) -> Iterator[list[Any]]:
        sampler, indices = self._batch_sampler, iter(self._batch_sampler.sampler)
        for size, count in self._sizes:
            yield from itertools.islice(BatchSampler(indices, size, sampler.drop_last), count)
        yield from BatchSampler(indices, sampler.batch_size, sampler.drop_last)


class Request(NamedTuple):
    batch_index: int | None
    """None for a padding."""
    indices: Any
    sampler_states: States
    """Without loader processes: the states after the sampler's read."""
    previous_states: States
    """Those that replace them for the load."""


class IndexSampler:
    """Before a cursor, it requests only the first, the last and the sampled batches.

    Attributes:
        requests: Those whose batches the loader has not yielded yet.
        loads_all: Whether it requests the other batches before the cursor too.
    """

    def __init__(self, generators: GeneratorSet, loader: Any) -> None:
        self.requests: deque[Request] = deque()
        self.loads_all = False
        self._generators = generators
        self._process_count: int = loader.num_workers
        self._is_batched = loader.batch_sampler is not None

    def configure_pass(
        self, sampler: Iterable[Any], read_item: Callable[[Any], Any], cursor: Cursor
    ) -> None:
        self._sampler, self._read_item, self._cursor = sampler, read_item, cursor

    def __iter__(self) -> Iterator[Any]:
        self.requests.clear()
        items = map(self._read_item, itertools.repeat(iter(self._sampler)))
        return self._generate_indices(enumerate(items))

    def _generate_indices(self, batches: Iterator[tuple[int, Any]]) -> Iterator[Any]:
        reads, count = self._cursor.reads, self._cursor.batch_index
        states = {item.index: item.random_states for item in reads.list_samples()}
        states = {0: {}} | states | {count - 1: reads.last_states}
        # PyTorch deals requests to the processes in turn. The last ones set their final states.
        stride, request_count = max(self._process_count, 1), 0
        for index, indices in itertools.islice(batches, count):
            is_loaded, is_final = self.loads_all or index in states, index >= count - stride
            if not (is_loaded or is_final):
                continue
            for _ in range((index - request_count) % stride):
                yield self._request_batch(None, indices, {}, {})
            request_count = index + 1
            final_states = reads.process_states.get(index % stride, {}) if is_final else {}
            batch_index = index if is_loaded else None
            yield self._request_batch(batch_index, indices, states.get(index, {}), final_states)
        for index, indices in batches:
            yield self._request_batch(index, indices, {}, {})

    def _request_batch(
        self, index: int | None, indices: Any, previous_states: States, final_states: States
    ) -> Any:
        states = {} if self._process_count else self._generators.get_states()
        self.requests.append(Request(index, indices, states, previous_states))
        if not self._process_count:
            self._generators.set_states(previous_states)
        elif index is None or previous_states or final_states:
            is_shortened = index is None and self._is_batched and isinstance(indices, list)
            indices = indices[:1] if is_shortened else indices
            return RestoreTask(indices, previous_states, final_states, is_padding=index is None)
        return indices
