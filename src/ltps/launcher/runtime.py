"""Process-wide settings. Imports no numerical library, since some settings must precede them."""

import ctypes
import math
import os
import signal
import threading
import time

from ltps.cgroups import read_core_limit

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_M_TRIM_THRESHOLD = -1
_M_TOP_PAD = -2
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4
_MADV_HUGEPAGE, _MADV_POPULATE_WRITE = 14, 23
_TOP_PAD_SIZE, _POPULATED_SIZE = 64 << 20, 2 << 20
_HEAP_POLL_INTERVAL_S = 0.05

_libc = ctypes.CDLL(None, use_errno=True)


def configure_environment() -> None:
    """Default to one compute thread per process, and keep child processes' exit statuses."""
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:  # As inherited from some daemons.
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)


def configure_allocator() -> None:
    """Make glibc reuse freed buffers of up to 32 MiB, instead of faulting them in every step."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        _libc.mallopt(_M_TRIM_THRESHOLD, 256 << 20)
        # A thread's arena unmaps an empty 64 MiB heap unless the padding is at least as large.
        _libc.mallopt(_M_TOP_PAD, _TOP_PAD_SIZE)


def retain_freed_memory() -> None:
    """Make glibc reuse freed buffers of any size, in a process whose buffers all last one step."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_MMAP_MAX, 0)
        _libc.mallopt(_M_TRIM_THRESHOLD, -1)


def reserve_heap(size_mib: int) -> None:
    """Take the heap's page faults now. On a new virtual machine they double the first step."""
    blocks = [b"\1" * (8 << 20) for _ in range(min(size_mib, 192) // 8)]
    del blocks


def start_heap_population() -> None:
    """Take the page faults of the heap's later growth on a thread (journal/server-cpu.md).

    That keeps up to 64 MiB more resident, which is too much for a host with many servers.
    """
    get_break = ctypes.CFUNCTYPE(ctypes.c_size_t, ctypes.c_ssize_t)(("sbrk", _libc))

    def populate_pages(address: int) -> None:
        while True:
            if address + _POPULATED_SIZE > (stop := get_break(0) & -_POPULATED_SIZE):
                address = min(address, stop)
                time.sleep(_HEAP_POLL_INTERVAL_S)
                continue
            # They fail harmlessly before Linux 5.14, and if the heap has shrunk meanwhile.
            for advice in _MADV_HUGEPAGE, _MADV_POPULATE_WRITE:
                _libc.madvise(ctypes.c_void_p(address), _POPULATED_SIZE, advice)
            address += _POPULATED_SIZE

    address = get_break(0) - _TOP_PAD_SIZE & -_POPULATED_SIZE
    threading.Thread(target=populate_pages, args=[address], name="ltps-heap", daemon=True).start()


def compute_niceness(process_count: int) -> int:
    """Return the niceness at which `process_count` processes weigh as much as two per core.

    On an oversubscribed host, this leaves the coordinator and the launcher the CPU time that
    heartbeats and restarts need. Each level divides the scheduler's weight by 1.25.
    """
    overload = process_count / (2 * read_core_limit())
    return min(19, round(math.log(max(overload, 1), 1.25)))


def _call_prctl(option: int, argument: ctypes.c_ulong | bytes) -> None:
    if _libc.prctl(option, argument, 0, 0, 0):
        raise OSError(ctypes.get_errno(), f"prctl option {option} failed")


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when `parent_pid` exits."""
    _call_prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_pid:
        os._exit(1)


def become_subreaper() -> None:
    """Become the parent of every orphaned descendant."""
    _call_prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def set_process_name(name: str) -> None:
    _call_prctl(_PR_SET_NAME, name.encode())
