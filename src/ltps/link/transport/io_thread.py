"""Threads that run one Numba kernel for their lifetime, so that they never need the GIL.

A thread and the event loop share a ring of rows. They pass its ownership through two eventfd
counters, whose system calls also order the memory accesses.
"""

import os
import select
import threading
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.link.transport import native
from ltps.tensors.memory import get_pointer

TIMEOUT_NS = 250_000_000
STOP_COUNT = 2**40
"""Added to the counter that a thread reads, to end the thread."""


@njit("void(i8, i8)", cache=True)
def add_count(descriptor: int, count: int) -> None:
    native.eventfd_write(descriptor, count)


@njit("i8(i8)", cache=True)
def take_count(descriptor: int) -> int:
    """Return and reset the counter, without blocking."""
    count = np.zeros(1, np.int64)
    native.eventfd_read(descriptor, get_pointer(count))
    return count[0]


@njit("i4[:, ::1](i8, i8)", cache=True)
def create_poll_entries(counter_descriptor: int, input_descriptor: int) -> NDArray[np.int32]:
    """Return two `struct pollfd`. The kernel ignores a negative descriptor."""
    entries = np.full((2, 2), select.POLLIN, np.int32)
    entries[0, 0], entries[1, 0] = counter_descriptor, input_descriptor
    return entries


@njit("Tuple((i8, b1))(i4[:, ::1], i8)", cache=True, nogil=True)
def wait_for_input(poll_entries: NDArray[np.int32], timeout_ns: int) -> tuple[int, bool]:
    """Return the count taken from the first entry, and whether a second one is readable."""
    timespec = np.array(divmod(timeout_ns, 1_000_000_000))
    native.ppoll(get_pointer(poll_entries), len(poll_entries), get_pointer(timespec), 0)
    timespec[0] = 0  # This use keeps Numba from freeing `timespec` before the call.
    if poll_entries[0, 1] >> 16:
        native.eventfd_read(poll_entries[0, 0], get_pointer(timespec))
    return timespec[0], len(poll_entries) > 1 and poll_entries[1, 1] >> 16 != 0


class EventCounter:
    """An eventfd that stays open as long as any thread can use it. Its methods keep the GIL."""

    def __init__(self) -> None:
        self.descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self.descriptor).atexit = False

    def add_count(self, count: int) -> None:
        add_count(self.descriptor, count)

    def take_count(self) -> int:
        return take_count(self.descriptor)


class IoThread:
    """Runs `kernel(*arguments, filled_descriptor, freed_descriptor)`."""

    def __init__(self, name: str, kernel: Callable[..., None], arguments: tuple[Any, ...]) -> None:
        self.filled_rows = EventCounter()
        self.freed_rows = EventCounter()

        def run_kernel() -> None:
            kernel(*arguments, self.filled_rows.descriptor, self.freed_rows.descriptor)

        self._thread = threading.Thread(target=run_kernel, name=name, daemon=True)
        self._thread.start()

    def stop(self, input_counter: EventCounter) -> None:
        input_counter.add_count(STOP_COUNT)
        self._thread.join()
