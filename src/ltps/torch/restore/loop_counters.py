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
from types import FrameType
from typing import Any, TypeVar

from ltps.torch.restore.random_state import GeneratorSet, States
from ltps.torch.restore.script_frames import list_loop_body

T = TypeVar("T")
EndedCounts = tuple[tuple[int, int, int], ...]
"""Part of the checkpoint format: a loop's batch count, its step count, and their repetitions."""


END_OF_COUNT: Any = object()
"""Yielded instead of a batch to end the wrapper that has reached its limit."""
_COUNTER_TYPES = (enumerate, zip, itertools.islice)
_PROGRESS_BAR_MODULES = ("tqdm.", "rich.progress")
"""Their generators yield each item once, without reading ahead."""


class LoopCounters:
    def __init__(self, iterator: "BatchIterator[Any]", checked_locations: set[object]) -> None:
        """`checked_locations` has the loops that `check_wrappers` accepted, and if they count."""
        self._checked_locations = checked_locations
        self.count = 0
        """The batches that the script has received."""
        self.advanced_count = 0
        self.ended_counts: EndedCounts = ()
        """Of the counting loops that another loop over the same iterator has followed."""
        self.ended_batch_count = self._ended_step = self._ended_yield_count = 0
        self.step = 0
        """Set by the owner: that of the latest batch."""
        self.is_single_loop = True
        """False once a loop whose count is unknown has been followed by another."""
        self._is_counting = False
        self.is_advancing = False
        self.is_replaced = False
        """Whether a later call of `iterate_batches` has started its loop."""
        self.first_random_states: States = {}
        """At the loop's first batch, after which a zipped loader draws its order."""
        self._iterator = weakref.ref(iterator)
        self._has_wrappers: bool | None = None
        self._chain: list[Any] = []
        """The iterator, followed by its wrappers from the innermost to the outermost."""
        self._outer_counters: list[enumerate[Any]] = []
        self._ended_wrappers: list[Any] = []

    @property
    def has_yielded(self) -> bool:
        """Whether the latest loop over the iterator has received a batch."""
        return self.count > self._ended_yield_count

    def has_wrappers(self) -> bool:
        if self._has_wrappers is None:
            self._has_wrappers = len(self._find_chain()) > 1 or bool(self._outer_counters)
        return self._has_wrappers

    def advance_wrappers(self, count: int) -> bool:
        """Pass `count` placeholders through the wrappers. Return False if they end first."""
        if count <= 0 or not self.has_wrappers():
            return True
        states = {} if self.count or self.advanced_count else self.first_random_states
        self.advanced_count += count
        outermost, self.is_advancing = self._find_chain()[-1], True
        for counter in self._outer_counters:
            _map_index(counter).value += count
        try:
            with GeneratorSet().substitute_states(states):
                return all(next(outermost, self) is not self for _ in range(count))
        finally:
            self.is_advancing = False

    def check_wrappers(self) -> None:
        """Refuse a wrapper that counts the batches, but whose count no restore can set."""
        if self.has_yielded or not self.is_single_loop:
            return
        frames = list(_generate_consuming_frames())
        location = tuple((frame.f_code, frame.f_lasti) for frame in frames)
        self._is_counting = (location, True) in self._checked_locations
        if self._is_counting or (location, False) in self._checked_locations:
            return
        iterators: list[Any] = [self._iterator()]
        iterators += filter(inspect.isgenerator, gc.get_referrers(*frames[:-1]))
        iterators += [f.f_locals.get("self") for f in frames if f.f_code.co_name == "__next__"]
        wrappers = _find_all_wrappers([item for item in iterators if item is not None])
        restorable = self._find_chain() + self._ended_wrappers
        is_one_to_one = all(isinstance(item, (*_COUNTER_TYPES, map)) for item in wrappers)
        if is_one_to_one and all(map(_is_progress_bar, frames[:-1])):
            restorable = restorable + self._outer_counters
        for wrapper in wrappers:
            if isinstance(wrapper, _COUNTER_TYPES) and wrapper not in restorable:
                raise RuntimeError(
                    f"{type(wrapper).__name__}() counts the items of an iterator that reads "
                    "trainer.iterate_batches(), and a resume could not restore its index; apply it "
                    "directly to iterate_batches(), or use trainer.step_index"
                )
        self._is_counting = self.has_wrappers()
        self._checked_locations.add((location, self._is_counting))

    def record_batch(self) -> None:
        # Without the reference cycle, `break` closes the loop at once. After END_OF_COUNT it must
        # remain: an exhausted islice drops its reference to a wrapper that is still executing.
        self.count, self._chain, self._outer_counters = self.count + 1, [], []
        self._ended_wrappers = []

    def _find_chain(self) -> list[Any]:
        if not self._chain:
            self._chain = [self._iterator()]
            while wrapper := _find_wrapper(self._chain[-1], self._ended_wrappers):
                if isinstance(wrapper, map):
                    break
                self._chain.append(wrapper)
            frames = list(filter(_is_progress_bar, _list_generator_frames()))
            self._outer_counters = _find_enumerators(frames, wrapper)
        return self._chain

    def record_iteration(self) -> None:
        if not (count := self.count + self.advanced_count - self.ended_batch_count):
            return
        self.is_single_loop &= self._is_counting
        if self.is_single_loop:
            *earlier, last = self.ended_counts or ((0, 0, 0),)
            sizes = count, self.step - self._ended_step
            latest = [(*sizes, last[2] + 1)] if last[:2] == sizes else [last, (*sizes, 1)]
            self.ended_counts = (*earlier, *latest)
            # The next loop's wrapper is still being built, and a variable may hold an earlier one.
            self._ended_wrappers = _find_all_wrappers([self._iterator()])
        self.ended_batch_count, self._ended_step = self.ended_batch_count + count, self.step
        self._ended_yield_count, self._has_wrappers, self._chain = self.count, None, []


class BatchIterator(Iterator[T]):
    def __init__(
        self,
        generate: Callable[[LoopCounters], Generator[T, None, None]],
        checked_locations: set[object],
    ) -> None:
        self._counters = LoopCounters(self, checked_locations)
        self._batches = generate(self._counters)
        self._error_name: str | None = None

    def __iter__(self) -> Iterator[T]:
        self._counters.record_iteration()
        return self

    def __next__(self) -> Any:
        if self._counters.is_advancing:
            return None
        self._check_continuation()
        self._counters.check_wrappers()
        try:
            batch = next(self._batches, END_OF_COUNT)
        except Exception as error:
            self._error_name = type(error).__name__
            raise
        if batch is END_OF_COUNT:
            raise StopIteration
        self._counters.record_batch()
        return batch

    def _check_continuation(self) -> None:
        if self._error_name:
            raise RuntimeError(
                f"iterate_batches cannot continue after its source has raised {self._error_name}; "
                "catch that error in the dataset or in collate_fn"
            )
        is_open = inspect.getgeneratorstate(self._batches) == inspect.GEN_SUSPENDED
        if self._counters.is_replaced and is_open:
            raise RuntimeError(
                "a loop over iterate_batches cannot continue after another has started; combine "
                "the loaders in one source, and iterate over held-out data directly"
            )

    def close(self) -> None:
        self._batches.close()


def _find_wrapper(iterator: object, ignored: list[Any]) -> Iterator[Any] | None:
    for referrer in gc.get_referrers(iterator):
        if isinstance(referrer, enumerate | itertools.islice) and referrer not in ignored:
            return referrer
        if type(referrer) is tuple:
            for owner in gc.get_referrers(referrer):
                if isinstance(owner, zip | map) and owner not in ignored:
                    return owner
    return None


def _find_all_wrappers(iterators: list[Any]) -> list[Any]:
    """Return the built-in iterators that read `iterators`, also through one another."""
    referrers = gc.get_referrers(*iterators) if iterators else []
    if tuples := [item for item in referrers if type(item) is tuple]:
        referrers += gc.get_referrers(*tuples)
    wrappers = [
        item
        for item in referrers
        if type(item).__module__ in ("builtins", "itertools")
        and isinstance(item, Iterator)
        and not inspect.isgenerator(item)
    ]
    return wrappers and wrappers + _find_all_wrappers(wrappers)


def _generate_consuming_frames() -> Iterator[FrameType]:
    """Yield those of the iterators that pass the next batch on, and then that of its loop."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_globals is globals():
            continue
        yield frame
        code = frame.f_code
        is_iterator = code.co_flags & inspect.CO_GENERATOR or code.co_name == "__next__"
        if not is_iterator or _is_training_in_loop(frame):
            return


def _is_training_in_loop(frame: FrameType) -> bool:
    """Return whether a generator is at a `for` loop that trains on its items, and yields none."""
    body = list_loop_body(frame)
    has_step = any(item.argval in ("step", "minimize_loss") for item in body)
    return has_step and all(item.opname != "YIELD_VALUE" for item in body)


def _list_generator_frames() -> list[FrameType]:
    """Return those that await this batch, from the innermost to the outermost."""
    stack = traceback.walk_stack(inspect.currentframe())
    return [frame for frame, _ in stack if frame.f_code.co_flags & inspect.CO_GENERATOR]


def _is_progress_bar(frame: FrameType) -> bool:
    return frame.f_globals.get("__name__", "").startswith(_PROGRESS_BAR_MODULES)


def _find_enumerators(
    frames: list[FrameType], mapping: Iterator[Any] | None = None
) -> "list[enumerate[Any]]":
    """Return each `enumerate` around `mapping`, or around the generator of one of `frames`."""
    iterators = [mapping] if mapping else []
    iterators += filter(inspect.isgenerator, gc.get_referrers(*frames) if frames else ())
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
