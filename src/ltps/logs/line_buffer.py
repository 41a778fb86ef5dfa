"""Holds a process's unwritten log lines in memory that outlives the process."""

import contextlib
import mmap
import threading
from collections.abc import Iterator

from ltps.logs.segments import parse_sequence

HALF_BYTES = 32 << 20
"""Pages that were never used take no memory."""
_RESERVED_FRACTION = 0.25


class LineBuffer:
    """Create it before the fork of the process that appends. Its parent can then recover the lines.

    Lines are appended to one half while the other is being written to the disk. A half's length
    changes in a single store, so a kill at any instruction leaves only complete lines.
    """

    def __init__(self) -> None:
        self._halves = [mmap.mmap(-1, HALF_BYTES) for _ in range(2)]
        self._lengths = memoryview(mmap.mmap(-1, 16)).cast("q")
        self._log_name = mmap.mmap(-1, mmap.PAGESIZE)
        self._active_index = 0
        self._lock = threading.Lock()
        """Never held during I/O."""

    def set_log_name(self, name: str) -> None:
        self._log_name[:] = name.encode().ljust(mmap.PAGESIZE, b"\0")

    def append_line(self, line: bytes, can_use_reserve: bool) -> None:
        """Drop `line` if the buffer is full."""
        with self._lock:
            start = self._lengths[self._active_index]
            stop = start + len(line) + 1
            if stop <= HALF_BYTES * (1 if can_use_reserve else 1 - _RESERVED_FRACTION):
                self._halves[self._active_index][start:stop] = line + b"\n"
                self._lengths[self._active_index] = stop

    @contextlib.contextmanager
    def consume_lines(self) -> Iterator[list[bytes]]:
        """Yield the lines, which remain recoverable until the block ends. One caller at a time."""
        with self._lock:
            index, self._active_index = self._active_index, 1 - self._active_index
        try:
            yield self._read_lines(index)
        finally:
            self._lengths[index] = 0

    def recover_lines(self) -> tuple[str, list[bytes]]:
        """Remove and return an exited process's log name and lines. It may have written some."""
        name = self._log_name[:].rstrip(b"\0").decode()
        lines = sorted(self._read_lines(0) + self._read_lines(1), key=parse_sequence)
        self.set_log_name("")
        self._lengths[0] = self._lengths[1] = 0
        return name, lines

    def _read_lines(self, index: int) -> list[bytes]:
        return self._halves[index][: self._lengths[index]].split(b"\n")[:-1]
