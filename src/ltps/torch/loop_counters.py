"""Lets `enumerate`, `zip` and `islice` count the batches that a loop does not yield.

A resumed loop starts in the middle of its epoch. Yielding the consumed batches again would repeat
the script's computation on each, so these wrappers are advanced with placeholders instead
(journal/same-data.md).
"""

import gc
import itertools
import weakref
from collections.abc import Callable, Generator, Iterator
from typing import Any, TypeVar

T = TypeVar("T")


END_OF_COUNT: Any = object()
"""Yielded instead of a batch to end the wrapper that has reached its limit."""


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

    def has_wrappers(self) -> bool:
        if self._has_wrappers is None:
            self._has_wrappers = len(self._find_chain()) > 1
        return self._has_wrappers

    def advance_wrappers(self, count: int) -> bool:
        """Pass `count` placeholders through the wrappers. Return False if they end first."""
        if not self.has_wrappers():
            return True
        outermost, self.is_advancing = self._find_chain()[-1], True
        try:
            return all(next(outermost, self) is not self for _ in range(count))
        finally:
            self.is_advancing = False

    def record_batch(self) -> None:
        # Without the reference cycle, `break` closes the loop at once. After END_OF_COUNT it must
        # remain: an exhausted islice drops its reference to a wrapper that is still executing.
        self.count, self._chain = self.count + 1, []

    def _find_chain(self) -> list[Any]:
        if not self._chain:
            self._chain = [self._iterator()]
            while wrapper := _find_wrapper(self._chain[-1]):
                self._chain.append(wrapper)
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
        if type(referrer) is tuple and len(referrer) > 1:
            for owner in gc.get_referrers(referrer):
                if isinstance(owner, zip):
                    return owner
    return None
