"""Shared memory in which a process allocates its payloads, and which its local peers map.

It is one sparse memory file, mapped in segments of doubling size. It has no name, so the kernel
frees it with the last process that maps it, and the size of /dev/shm does not limit it.
"""

import ctypes
import mmap
import os
import platform
import threading
import weakref
from collections import defaultdict, deque

import numpy as np

from ltps.link.flows import Payload

IDLE_TIMEOUT_S = 10.0
"""The pages of a block that is unused for one to two times this long return to the kernel."""
_FIRST_SEGMENT_SIZE = 1 << 22
_MIN_BLOCK_SIZE = 64
_SIZE_CLASS_BITS = 2
"""Each doubling of the block size has four size classes."""
_MEMFD_CREATE_NUMBERS = {"x86_64": 319, "aarch64": 279, "ppc64le": 360}
_MFD_CLOEXEC = 1


def _create_memory_file() -> int:
    """A Python that was built for glibc 2.17, as conda-forge's is, lacks `os.memfd_create`."""
    number, flags = map(ctypes.c_long, (_MEMFD_CREATE_NUMBERS[platform.machine()], _MFD_CLOEXEC))
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(number, b"ltps-channel", flags)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    return descriptor


def _get_segment_range(offset: int) -> range:
    size = _FIRST_SEGMENT_SIZE << ((offset // _FIRST_SEGMENT_SIZE + 1).bit_length() - 1)
    return range(size - _FIRST_SEGMENT_SIZE, 2 * size - _FIRST_SEGMENT_SIZE)


def _compute_block_size(size: int) -> int:
    granularity = max(_MIN_BLOCK_SIZE, 1 << size.bit_length() >> (_SIZE_CLASS_BITS + 1))
    return max(size + -size % granularity, _MIN_BLOCK_SIZE)


class ArenaMapping:
    """Owns `descriptor`. An array keeps its segment mapped after this object is gone."""

    def __init__(self, descriptor: int, protection: int = mmap.PROT_READ) -> None:
        self.descriptor = descriptor
        weakref.finalize(self, os.close, descriptor).atexit = False
        self._protection = protection
        self._segments: dict[int, mmap.mmap] = {}

    def get_segment(self, offset: int) -> tuple[mmap.mmap, int]:
        """Return the segment that contains the file's `offset`, and the offset in that."""
        bounds = _get_segment_range(offset)
        if bounds.start not in self._segments:
            self._segments[bounds.start] = mmap.mmap(
                self.descriptor, len(bounds), prot=self._protection, offset=bounds.start
            )
        return self._segments[bounds.start], offset - bounds.start

    def map_array(self, offset: int, size: int) -> Payload:
        """Return an array that is the base of all its views."""
        return np.ndarray(size, np.uint8, *self.get_segment(offset))


class _Block(weakref.ref):
    """Refers to the array of an allocated block."""

    __slots__ = ("address", "array_id", "offset", "size")
    address: int
    array_id: int
    offset: int
    size: int


class PayloadArena:
    """A block is reused once its array and all views of it are gone. Safe on any thread."""

    def __init__(self) -> None:
        self.mapping = ArenaMapping(_create_memory_file(), mmap.PROT_READ | mmap.PROT_WRITE)
        self._lock = threading.Lock()
        self._end_offset = 0
        self._blocks: dict[int, _Block] = {}
        """By the id of the array."""
        self._dropped_blocks: deque[_Block] = deque()
        """Appended by whichever thread drops the last view, without the lock."""
        self._free_offsets: defaultdict[int, list[int]] = defaultdict(list)
        """A stack for each block size."""
        self._idle_counts: dict[int, int] = {}
        """The least height of each stack since the last trim."""
        self._trim_time = 0.0

    def allocate_payload(self, size: int) -> Payload:
        block_size = _compute_block_size(size)
        with self._lock:
            self._collect_blocks()
            offsets = self._free_offsets[block_size]
            offset = offsets.pop() if offsets else self._append_block(block_size)
            self._idle_counts[block_size] = min(self._idle_counts.get(block_size, 0), len(offsets))
            payload = self.mapping.map_array(offset, size)
            block = self._blocks[id(payload)] = _Block(payload, self._dropped_blocks.append)
            block.address, block.array_id = payload.ctypes.data, id(payload)
            block.offset, block.size = offset, block_size
        return payload

    def find_offset(self, payload: Payload) -> int | None:
        """Return the offset in the file, if `payload` is an array of this arena or a view."""
        array = payload.base if isinstance(payload.base, np.ndarray) else payload
        block = self._blocks.get(id(array))
        if block is None or block() is not array:
            return None
        return block.offset + (0 if array is payload else payload.ctypes.data - block.address)

    def trim_idle_blocks(self, now: float) -> None:
        if now < self._trim_time:
            return
        self._trim_time = now + IDLE_TIMEOUT_S
        with self._lock:
            self._collect_blocks()
            for size, offsets in self._free_offsets.items():
                for offset in offsets[: self._idle_counts[size]] if size >= mmap.PAGESIZE else ():
                    segment, start = self.mapping.get_segment(offset)
                    segment.madvise(mmap.MADV_REMOVE, start, size - size % mmap.PAGESIZE)
                self._idle_counts[size] = len(offsets)

    def _collect_blocks(self) -> None:
        while self._dropped_blocks:
            block = self._dropped_blocks.popleft()
            if self._blocks.get(block.array_id) is block:  # A newer array may have the same id.
                del self._blocks[block.array_id]
            self._free_offsets[block.size].append(block.offset)

    def _append_block(self, size: int) -> int:
        alignment = mmap.PAGESIZE if size >= mmap.PAGESIZE else _MIN_BLOCK_SIZE
        offset = self._end_offset + -self._end_offset % alignment
        while offset + size > (segment_stop := _get_segment_range(offset).stop):
            offset = segment_stop
        os.ftruncate(self.mapping.descriptor, segment_stop)
        self._end_offset = offset + size
        return offset
