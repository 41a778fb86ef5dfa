"""The files of one process's event log: rotation, compression, retention and incremental reads.

A log is a directory of segments, each named after the sequence number of its first line:
`N.jsonl` is the one being appended to, `N.jsonl.gz` is complete, and `N.rare.jsonl.gz` is an
expired segment without its per-step events. Every line ends with `"sequence":N}`.
"""

import contextlib
import functools
import gzip
import os
import zlib
from collections.abc import Iterator
from pathlib import Path

from ltps.file_sync import sync_path

SEGMENT_BYTES = 2**20
_BLOCK_BYTES = 4096
_READ_BYTES = 2**16
_ACTIVE, _COMPRESSED, _RARE = _SUFFIXES = ".jsonl", ".jsonl.gz", ".rare.jsonl.gz"
_PER_STEP_PREFIXES = tuple(
    b'{"event":"%s"' % tag
    for tag in (
        b"worker_step",
        b"step_closed",
        b"step_delayed",
        b"steps_skipped",
        b"batch_expired",
        b"idle_step",
        b"batch_missing",
        b"gradient_forwarded",
        b"rows_moved",
        b"gradient_discarded",
        b"gradient_carried",
        b"transport_counters",
        b"process_stalled",
        b"account_closed",
        b"peer_unresponsive",
        b"peer_responsive",
        b"leader_regained",
        b"clock_compared",
        b"worker_inactive",
        b"metrics",
    )
)


def is_per_step(line: bytes) -> bool:
    return line.startswith(_PER_STEP_PREFIXES)


def parse_sequence(line: bytes) -> int:
    """Return the sequence number of `line`, or -1 if the line is corrupt."""
    digits = line.rpartition(b'"sequence":')[2][:-1]
    return int(digits) if digits.isdigit() else -1


def _skip_lines(lines: list[bytes], last_sequence: int) -> list[bytes]:
    """Return the lines after `last_sequence`. The first and the last of them are not corrupt."""
    if lines and min(parse_sequence(lines[0]), parse_sequence(lines[-1])) <= last_sequence:
        return [line for line in lines if parse_sequence(line) > last_sequence]
    return lines


def _list_segments(directory: Path) -> list[tuple[int, str]]:
    """Return the first sequence number and the suffix of each segment, oldest first."""
    try:
        names = [name.partition(".") for name in os.listdir(directory)]
    except (FileNotFoundError, NotADirectoryError):
        return []
    return sorted(
        (int(stem), dot + rest)
        for stem, dot, rest in names
        if stem.isdigit() and dot + rest in _SUFFIXES
    )


@functools.lru_cache(maxsize=8192)  # Building a path takes longer than appending to its file.
def _get_path(directory: Path, first_sequence: int, suffix: str) -> Path:
    return directory / f"{first_sequence:012d}{suffix}"


def _read_tail(path: Path, offset: int) -> bytes:
    """Usually makes 3 system calls, where a file object makes 9."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        pieces = [os.pread(descriptor, _READ_BYTES, offset)]
        while len(pieces[-1]) == _READ_BYTES:
            pieces.append(os.pread(descriptor, _READ_BYTES, offset + len(pieces) * _READ_BYTES))
        return b"".join(pieces)
    finally:
        os.close(descriptor)


def find_tail_start(directory: Path) -> int:
    """Return the first sequence number of the last two segments."""
    return min((start for start, _ in _list_segments(directory)[-2:]), default=0)


def iterate_lines_backwards(directory: Path) -> Iterator[bytes]:
    for start, _ in reversed(_list_segments(directory)):
        yield from reversed(SegmentReader(directory, start - 1).read_lines())


def sync_log(directory: Path) -> None:
    """Make the written lines survive a power loss. Safe while another thread appends or rotates."""
    with contextlib.suppress(OSError):
        for start, suffix in _list_segments(directory)[-1:]:
            sync_path(_get_path(directory, start, suffix))


def _write_compressed(path: Path, data: bytes) -> None:
    temporary_path = path.with_name("segment.tmp")
    temporary_path.write_bytes(gzip.compress(data, compresslevel=4))
    sync_path(temporary_path)
    temporary_path.replace(path)


class SegmentReader:
    """Returns each line after `last_sequence` once, in order, while the log grows and rotates."""

    def __init__(self, directory: Path, last_sequence: int = -1) -> None:
        self.directory = directory
        self.last_sequence = last_sequence
        self.is_closed = False
        """The writer's last line has been read."""
        self._segment: int | None = None
        self._offset = 0

    def read_lines(self) -> list[bytes]:
        """Return the new lines of at most one segment; an empty list at the end of the log."""
        while not self.is_closed:
            if self._segment is not None:
                data, is_complete = self._read_segment(self._segment)
                self._offset += data.rfind(b"\n") + 1
                lines = _skip_lines(data.split(b"\n")[:-1], self.last_sequence)
                if lines:
                    self.last_sequence = parse_sequence(lines[-1])
                    self.is_closed = lines[-1].startswith(b'{"event":"log_closed"')
                if lines or not is_complete:
                    return lines
            if not self._select_next_segment():
                break
        return []

    def _select_next_segment(self) -> bool:
        starts = [start for start, _ in _list_segments(self.directory)]
        if self._segment is None:
            starts = [start for start in starts if start <= self.last_sequence + 1][-1:] or starts
        else:
            starts = [start for start in starts if start > self._segment]
        if starts:
            self._segment, self._offset = starts[0], 0
        return bool(starts)

    def _read_segment(self, segment: int) -> tuple[bytes, bool]:
        """Return the unread data of `segment`, and whether the segment is complete."""
        with contextlib.suppress(FileNotFoundError):
            return _read_tail(_get_path(self.directory, segment, _ACTIVE), self._offset), False
        for suffix, offset in (_COMPRESSED, self._offset), (_RARE, 0):
            # A segment that a power loss corrupted appears as a gap in the sequence numbers.
            with contextlib.suppress(FileNotFoundError, gzip.BadGzipFile, EOFError, zlib.error):
                compressed = _get_path(self.directory, segment, suffix).read_bytes()
                return gzip.decompress(compressed)[offset:], True
        return b"", True


class SegmentWriter:
    """Appends lines to a new or existing log. Not thread-safe; methods raise OSError.

    Complete segments take at most `max_bytes`, and expired ones a quarter of that.
    The newest complete segment is kept whatever its size.
    """

    def __init__(self, directory: Path, max_bytes: int) -> None:
        self._directory = directory
        self._max_bytes = max_bytes
        self._segment: int | None = None
        self._size = 0
        # A collector would otherwise compress the logs of all workers at the same time.
        self._segment_bytes = SEGMENT_BYTES - zlib.crc32(bytes(directory)) % (SEGMENT_BYTES // 8)
        self.last_sequence = -1
        if segments := _list_segments(directory):
            start = segments[-1][0]
            reader = SegmentReader(directory, start - 1)
            reader.read_lines()
            self.last_sequence = reader.last_sequence
            if (start, _ACTIVE) in segments:
                self._segment = start
                self._size = _get_path(directory, start, _ACTIVE).read_bytes().rfind(b"\n") + 1

    def append_lines(self, lines: list[bytes]) -> None:
        """Append those of `lines` that follow `last_sequence`."""
        if not (lines := _skip_lines(lines, self.last_sequence)):
            return
        if self._segment is None:
            self._directory.mkdir(parents=True, exist_ok=True)
            self._segment = parse_sequence(lines[0])
        data = b"\n".join(lines) + b"\n"
        path = _get_path(self._directory, self._segment, _ACTIVE)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            written = data[: os.pwrite(descriptor, data, self._size)]
        finally:
            os.close(descriptor)
        # After a short write on a full disk, the next append overwrites the partial line.
        if line_count := written.count(b"\n"):
            self._size += written.rfind(b"\n") + 1
            self.last_sequence = parse_sequence(lines[line_count - 1])

    def rotate_if_full(self) -> None:
        if self._segment is None or self._size < self._segment_bytes:
            return
        path = _get_path(self._directory, self._segment, _ACTIVE)
        _write_compressed(_get_path(self._directory, self._segment, _COMPRESSED), path.read_bytes())
        path.unlink()
        newest_start, self._segment, self._size = self._segment, None, 0
        for start in self._find_expired_segments(_COMPRESSED, self._max_bytes):
            if start == newest_start:  # No reader has seen its last lines yet.
                continue
            lines = SegmentReader(self._directory, start - 1).read_lines()
            if data := b"".join(line + b"\n" for line in lines if not is_per_step(line)):
                _write_compressed(_get_path(self._directory, start, _RARE), data)
            _get_path(self._directory, start, _COMPRESSED).unlink()
        for start in self._find_expired_segments(_RARE, self._max_bytes // 4):
            _get_path(self._directory, start, _RARE).unlink()

    def _find_expired_segments(self, suffix: str, max_bytes: int) -> list[int]:
        starts = [start for start, other in _list_segments(self._directory) if other == suffix]
        while starts:
            size = _get_path(self._directory, starts[-1], suffix).stat().st_size
            max_bytes -= max(size, _BLOCK_BYTES)
            if max_bytes < 0:
                break
            starts.pop()
        return starts
