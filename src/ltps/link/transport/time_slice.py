"""Lets a thread that wakes up preempt one that computes, without a larger share of the CPU."""

import ctypes
import os
import platform
import struct

from ltps.tensors.memory import libc

_TIME_SLICE_NS = 500_000
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


def request_short_time_slice() -> None:
    """Applies to the calling thread and those that it starts. Linux before 6.12 ignores it."""
    number = _SCHED_SETATTR_NUMBERS.get(platform.machine())
    if number and os.sched_getscheduler(0) == os.SCHED_OTHER:
        niceness = os.getpriority(os.PRIO_PROCESS, 0)
        fields = _SCHED_ATTR.size, os.SCHED_OTHER, 0, niceness, 0, _TIME_SLICE_NS, 0, 0
        zero = ctypes.c_long(0)
        libc.syscall(ctypes.c_long(number), zero, _SCHED_ATTR.pack(*fields), zero)
