"""Lets `enumerate`, `zip` and `islice` count the batches that a loop does not yield.

A resumed loop starts in the middle of its epoch. Yielding the consumed batches again would repeat
the script's computation on each, so these wrappers are advanced with placeholders instead
(journal/same-data.md). A placeholder cannot pass through `map` or a progress bar, so the index of
an `enumerate` outside those is raised in place.
"""

import ctypes
import gc
import inspect
import itertools
import traceback
import weakref
from collections.abc import Callable, Generator, Iterator
from typing import Any, TypeVar

T = TypeVar("T")


END_OF_COUNT: Any = object()
"""Yielded instead of a batch to end the wrapper that has reached its limit."""
_PROGRESS_BAR_MODULES = ("tqdm.", "rich.progress")
"""Their generators yield each item once, without reading ahead."""


class LoopCounters:
    def __init__(self, iterator: "BatchIterator[Any]") -> None:
        self.count = 0
        """The batches that the script has received."""
        self.is_single_loop = True
        """False once a second loop has continued the iterator, with a count of its own."""
        self.is_advancing = False
        self._iterator = weakref.ref(iterator)
        self._has_wrappers: bool | None = None
        self._chain: list[Any] = []
        """The iterator, followed by its wrappers from the innermost to the outermost."""
        self._outer_counters: list[enumerate[Any]] = []

    def has_wrappers(self) -> bool:
        if self._has_wrappers is None:
            self._has_wrappers = len(self._find_chain()) > 1 or bool(self._outer_counters)
        return self._has_wrappers

    def advance_wrappers(self, count: int) -> bool:
        """Pass `count` placeholders through the wrappers. Return False if they end first."""
        if not self.has_wrappers():
            return True
        outermost, self.is_advancing = self._find_chain()[-1], True
        for counter in self._outer_counters:
            _map_index(counter).value += count
        try:
            return all(next(outermost, self) is not self for _ in range(count))
        finally:
            self.is_advancing = False

    def record_batch(self) -> None:
        # Without the reference cycle, `break` closes the loop at once. After END_OF_COUNT it must
        # remain: an exhausted islice drops its reference to a wrapper that is still executing.
        self.count, self._chain, self._outer_counters = self.count + 1, [], []

    def _find_chain(self) -> list[Any]:
        if not self._chain:
            self._chain = [self._iterator()]
            while wrapper := _find_wrapper(self._chain[-1]):
                if isinstance(wrapper, map):
                    break
                self._chain.append(wrapper)
            self._outer_counters = _find_outer_counters(wrapper)
        return self._chain

    def record_iteration(self) -> None:
        if self.count:
            self.is_single_loop, self._has_wrappers, self._chain = False, None, []


class BatchIterator(Iterator[T]):
    def __init__(self, generate: Callable[[LoopCounters], Generator[T, None, None]]) -> None:
        self._counters = LoopCounters(self)
        self._batches = generate(self._counters)

    def __iter__(self) -> Iterator[T]:
        self._counters.record_iteration()
        return self

    def __next__(self) -> Any:
        if self._counters.is_advancing:
            return None
        if (batch := next(self._batches)) is END_OF_COUNT:
            raise StopIteration
        self._counters.record_batch()
        return batch

    def close(self) -> None:
        self._batches.close()


def _find_wrapper(iterator: object) -> Iterator[Any] | None:
    for referrer in gc.get_referrers(iterator):
        if isinstance(referrer, enumerate | itertools.islice):
            return referrer
        if type(referrer) is tuple:
            for owner in gc.get_referrers(referrer):
                if isinstance(owner, zip | map):
                    return owner
    return None


def _find_outer_counters(mapping: Iterator[Any] | None) -> "list[enumerate[Any]]":
    """Return each `enumerate` around `mapping`, or around a progress bar that awaits this batch."""
    iterators = [mapping] if mapping else []
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_globals.get("__name__", "").startswith(_PROGRESS_BAR_MODULES):
            iterators += filter(inspect.isgenerator, gc.get_referrers(frame))
    referrers = gc.get_referrers(*iterators) if iterators else []
    return [referrer for referrer in referrers if type(referrer) is enumerate]


def _map_index(counter: "enumerate[Any]") -> ctypes.c_ssize_t:
    """Return a writable view of the next index, which CPython stores after the object header."""
    index = ctypes.c_ssize_t.from_address(id(counter) + object.__basicsize__)
    if index.value != counter.__reduce__()[1][1]:
        raise RuntimeError(
            "cannot restore the index of enumerate() on this Python version; "
            "apply enumerate() directly to trainer.iterate_batches()"
        )
    return index
