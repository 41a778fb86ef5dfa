"""Writes and reads the JSON Lines event logs in `OUTPUT_DIRECTORY/logs/ROLE-INCARNATION/`."""

import contextlib
import itertools
import os
import re
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from ltps.config.schema import LogsSection
from ltps.logs.base import Event
from ltps.logs.exchange_events import GradientDiscarded, StepsSkipped, WorkerStep
from ltps.logs.line_buffer import LineBuffer
from ltps.logs.segments import SegmentReader, SegmentWriter, find_tail_start, is_per_step, sync_log
from ltps.logs.training_events import BatchExpired

LOG_NAME_PATTERN = re.compile(r"[a-z]+-[^/]+")
ACCEPTED_LOGS_NAME = "accepted.txt"
"""If this file exists, the logs that it omits are of launches that have not changed the run."""
FLUSH_INTERVAL_S = 0.2
SYNC_INTERVAL_S = 5.0
MAX_BATCH_RECORD_COUNT = 50_000
_DEFAULT_MAX_BYTES = LogsSection().get_max_bytes()
_DECODER = msgspec.json.Decoder()

Record = dict[str, Any]


class LogClosed(Event, tag="log_closed"):
    """The last record of a process that was not killed."""


class ProcessStopped(Event, tag="process_stopped"):
    """The last record of a process that its launcher killed in order to exit."""


def get_log_root(directory: Path) -> Path:
    return directory / "logs"


def list_logs(directory: Path) -> list[str]:
    """Return the "ROLE-INCARNATION" name of each log of the run in `directory`."""
    names = list_all_logs(directory)
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        data = (get_log_root(directory) / ACCEPTED_LOGS_NAME).read_bytes()
        return sorted(set(names).intersection(os.fsdecode(data).splitlines()))
    return names


def list_all_logs(directory: Path) -> list[str]:
    try:
        return sorted(filter(LOG_NAME_PATTERN.fullmatch, os.listdir(get_log_root(directory))))
    except (FileNotFoundError, NotADirectoryError):
        return []


def sync_logs(directory: Path) -> None:
    for name in list_logs(directory):
        sync_log(get_log_root(directory) / name)


def complete_log(directory: Path, lines: list[bytes], max_bytes: int, was_stopped: bool) -> None:
    """Append those of an exited process's `lines` that its log in `directory` lacks."""
    with contextlib.suppress(OSError):
        writer = SegmentWriter(directory, max_bytes)
        writer.append_lines(lines)
        reader = SegmentReader(directory, writer.last_sequence - 1)
        for last in _decode_lines(reader.read_lines()) if was_stopped else ():
            source = last["node"], last["site"], last["incarnation"]
            if not reader.is_closed:
                writer.append_lines([_encode_line(ProcessStopped(), *source, last["sequence"] + 1)])


def _encode_unknown(value: Any) -> Any:
    """Convert NumPy values and paths, which msgspec does not encode."""
    return value.tolist() if hasattr(value, "tolist") else str(value)


_ENCODER = msgspec.json.Encoder(enc_hook=_encode_unknown)


def _encode_line(event: Event, node: str, site: str, incarnation: str, sequence: int) -> bytes:
    metadata = {
        "node": node,
        "site": site,
        "incarnation": incarnation,
        "time": round(time.time(), 6),
        "monotonic": round(time.monotonic(), 6),
        "sequence": sequence,
    }
    return _ENCODER.encode(event)[:-1] + b"," + _ENCODER.encode(metadata)[1:]


def _reports_lost_data(event: Event, node_name: str) -> bool:
    """No other process knows of these losses. A rollback's discards are computed again."""
    if isinstance(event, GradientDiscarded):
        return event.reason != "rollback"
    if isinstance(event, WorkerStep):  # A worker that reads another partition skips its own batch.
        return node_name != f"worker:{event.partition}"
    return isinstance(event, StepsSkipped | BatchExpired)


class EventWriter:
    """The EventSink of a real process.

    `emit` only appends to `buffer`, and never waits for the disk. A background thread writes
    per-step events periodically, and at once any other event and any that reports lost data.
    If the process is killed, its parent passes the rest of `buffer` to `complete_log`.
    Lines that cannot be buffered or written are dropped, which leaves a gap in `sequence`.
    """

    def __init__(
        self,
        output_directory: Path,
        node_name: str,
        site: str,
        incarnation: str | None = None,
        max_bytes: int = _DEFAULT_MAX_BYTES,
        buffer: LineBuffer | None = None,
    ) -> None:
        self._node_name = node_name
        self._site = site
        self._incarnation = incarnation or os.urandom(8).hex()
        log_name = f"{node_name.partition(':')[0]}-{self._incarnation}"
        self._directory = get_log_root(output_directory) / log_name
        self._segments = SegmentWriter(self._directory, max_bytes)
        self._sequences = itertools.count()
        self._buffer = buffer or LineBuffer()
        self._buffer.set_log_name(log_name)
        self._pid = os.getpid()
        self._sequence_lock = threading.Lock()
        self._file_lock = threading.Lock()
        self._has_urgent_lines = threading.Event()
        self._is_closed = False
        threading.Thread(target=self._flush_periodically, name="event-log", daemon=True).start()

    def set_node_name(self, name: str) -> None:
        self._node_name = name

    def emit(self, event: Event) -> None:
        if os.getpid() != self._pid:  # A forked child shares the buffer, but not its lock.
            return
        with self._sequence_lock:
            if self._is_closed:
                return
            source = self._node_name, self._site, self._incarnation
            line = _encode_line(event, *source, next(self._sequences))
            is_urgent = not is_per_step(line) or _reports_lost_data(event, self._node_name)
            self._buffer.append_line(line, can_use_reserve=is_urgent)
            self._is_closed = isinstance(event, LogClosed)
        if is_urgent:
            self._has_urgent_lines.set()

    def flush(self) -> None:
        """Blocks, so it is not for an event loop."""
        with self._file_lock, self._buffer.consume_lines() as lines, contextlib.suppress(OSError):
            self._segments.append_lines(lines)

    def close(self) -> None:
        self.emit(LogClosed())
        self.flush()

    def _flush_periodically(self) -> None:
        sync_time = time.monotonic() + SYNC_INTERVAL_S
        while not self._is_closed:
            self._has_urgent_lines.wait(FLUSH_INTERVAL_S)
            self._has_urgent_lines.clear()
            self.flush()
            with self._file_lock, contextlib.suppress(OSError):
                self._segments.rotate_if_full()
            if time.monotonic() >= sync_time:
                sync_log(self._directory)
                sync_time = time.monotonic() + SYNC_INTERVAL_S


class EventFollower:
    """Reads the logs below `output_directory` incrementally, in order per incarnation.

    `after` maps an incarnation to the last sequence number to skip. With `is_accepted_only`, it
    reads only the logs of `list_logs`.
    """

    def __init__(
        self,
        output_directory: Path,
        after: Mapping[str, int] | None = None,
        is_accepted_only: bool = False,
    ) -> None:
        self._list_logs = list_logs if is_accepted_only else list_all_logs
        self._output_directory = output_directory
        self._after = dict(after or {})
        self._readers: dict[str, SegmentReader] = {}
        self._last_times: dict[str, float] = {}

    def poll(self) -> list[Record]:
        """Return about MAX_BATCH_RECORD_COUNT new records at most; none at the end of all logs.

        Coordinators come first, then the logs whose last returned record is oldest.
        """
        return list(self.iterate_records())

    def iterate_records(self) -> Iterator[Record]:
        """Yield the records of one `poll`. Those that die young cost no garbage collection."""
        for name in self._list_logs(self._output_directory):
            if name not in self._readers:
                directory = get_log_root(self._output_directory) / name
                last_sequence = self._after.get(name.partition("-")[2], -1)
                self._readers[name] = SegmentReader(directory, last_sequence)
                # A later launch's outcome replaces an earlier one's, so their order matters.
                lines = SegmentReader(directory).read_lines() if _is_coordinator(name) else []
                self._last_times[name] = sum(r.get("time", 0.0) for r in _decode_lines(lines[:1]))
        record_count = 0
        for name in sorted(self._readers, key=self._get_priority):
            while record_count < MAX_BATCH_RECORD_COUNT:
                lines = self._readers[name].read_lines()
                if new_records := _decode_lines(lines):
                    self._last_times[name] = new_records[-1].get("time", 0.0)
                    record_count += len(new_records)
                    yield from new_records
                if not lines or (new_records and not _is_coordinator(name)):
                    break

    def iterate_to_end(self) -> Iterator[Record]:
        has_records = True
        while has_records:
            has_records = False
            for record in self.iterate_records():
                has_records = True
                yield record

    def _get_priority(self, name: str) -> tuple[bool, float]:
        return not _is_coordinator(name), self._last_times[name]


def _is_coordinator(log_name: str) -> bool:
    return log_name.startswith("coordinator")


def _decode_lines(lines: list[bytes]) -> list[Record]:
    records = []
    for line in lines:
        try:
            records.append(_DECODER.decode(line))
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue  # A corrupt line appears as a gap in `sequence`.
    return records


def read_last_events(output_directory: Path, tags: Iterable[str]) -> list[Record]:
    """Return the events with `tags` in about the last MiB of each log, by time."""
    prefixes, records = tuple(b'{"event":"%s"' % tag.encode() for tag in tags), []
    for name in list_logs(output_directory):
        directory = get_log_root(output_directory) / name
        reader = SegmentReader(directory, find_tail_start(directory) - 1)
        while lines := reader.read_lines():
            records += _decode_lines([line for line in lines if line.startswith(prefixes)])
    return sorted(records, key=lambda record: record["time"])


def read_events(output_directory: Path, after: Mapping[str, int] | None = None) -> Iterator[Record]:
    """Yield the records written so far, in the order of `EventFollower.poll`."""
    return EventFollower(output_directory, after, is_accepted_only=True).iterate_to_end()
