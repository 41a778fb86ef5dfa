"""An eventfd, through which threads and processes end each other's waits."""

import math
import os
import select
import weakref

import numpy as np
from numba import njit

from ltps.link import native
from ltps.tensors.memory import get_pointer

NO_DESCRIPTOR = -1
"""`ppoll` ignores it."""


@njit("void(i8, i8)", cache=True)
def add_count(descriptor: int, count: int) -> None:
    native.eventfd_write(descriptor, count)


@njit("void(i8, f8)", cache=True, nogil=True)
def wait_for_count(descriptor: int, timeout: float) -> None:
    """Wait until the counter is positive, and reset it."""
    words = np.empty(3, np.int64)  # A `struct pollfd` and a `struct timespec`.
    words[0] = descriptor | select.POLLIN << 32
    words[1], words[2] = divmod(math.ceil(max(timeout, 0.0) * 1e9), 1_000_000_000)
    if native.ppoll(get_pointer(words), 1, get_pointer(words) + 8, 0) > 0:
        native.eventfd_read(descriptor, get_pointer(words))


class EventCounter:
    """An eventfd that stays open as long as any thread can use it. Its methods keep the GIL."""

    def __init__(self) -> None:
        self.descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self.descriptor).atexit = False

    def add_count(self, count: int) -> None:
        add_count(self.descriptor, count)
