"""Threads that run one Numba kernel for their lifetime, so that they never need the GIL.

A thread and the event loop share a ring of rows. They pass its ownership through two eventfd
counters, whose system calls also order the memory accesses.
"""

import functools
import math
import os
import select
import threading
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numba import njit

from ltps.link.transport import native
from ltps.tensors.memory import get_pointer

TIMEOUT_S = 0.25
NO_DESCRIPTOR = -1
"""`ppoll` ignores it."""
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


@njit("Tuple((i8, b1))(i8, i8, f8)", cache=True, nogil=True)
def wait_for_input(
    counter_descriptor: int, input_descriptor: int, timeout: float
) -> tuple[int, bool]:
    """Return the count taken from the counter, and whether `input_descriptor` is readable."""
    words = np.empty(4, np.int64)  # Two `struct pollfd` and a `struct timespec`.
    words[0] = counter_descriptor & 0xFFFFFFFF | select.POLLIN << 32
    words[1] = input_descriptor & 0xFFFFFFFF | select.POLLIN << 32
    words[2], words[3] = divmod(math.ceil(max(timeout, 0.0) * 1e9), 1_000_000_000)
    native.ppoll(get_pointer(words), 2, get_pointer(words[2:]), 0)
    return take_count(counter_descriptor) if words[0] >> 48 else 0, words[1] >> 48 != 0


@njit("i8(i8, f8)", cache=True, nogil=True)
def wait_for_count(descriptor: int, timeout: float) -> int:
    return wait_for_input(descriptor, NO_DESCRIPTOR, timeout)[0]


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
    """Stores the counters' descriptors in the record `state`, then runs `kernel(*arguments)`."""

    def __init__(self, name: str, state: Any, kernel: Callable[..., None], *arguments: Any) -> None:
        self.filled_rows = EventCounter()
        self.freed_rows = EventCounter()
        state.filled_descriptor = self.filled_rows.descriptor
        state.freed_descriptor = self.freed_rows.descriptor
        self._kernel = functools.partial(kernel, *arguments)
        # The reference to `self` keeps the counters open while the thread runs.
        self._thread = threading.Thread(target=lambda: self._kernel(), name=name, daemon=True)
        self._thread.start()

    def stop_thread(self, input_counter: EventCounter) -> None:
        input_counter.add_count(STOP_COUNT)
        self._thread.join()
