"""Writes and reads the JSON Lines event logs in `OUTPUT_DIRECTORY/logs/ROLE-INCARNATION/`."""

import contextlib
import itertools
import os
import re
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from ltps.config.schema import LogsSection
from ltps.logs.base import Event
from ltps.logs.exchange_events import GradientDiscarded, StepsSkipped, WorkerStep
from ltps.logs.segments import SegmentReader, SegmentWriter, is_per_step, sync_log

LOG_NAME_PATTERN = re.compile(r"[a-z]+-[^/]+")
FLUSH_INTERVAL_S = 0.2
SYNC_INTERVAL_S = 5.0
MAX_BATCH_RECORD_COUNT = 50_000
_MAX_PENDING_LINE_COUNT = 100_000
_DEFAULT_MAX_BYTES = LogsSection().get_max_bytes()
_DECODER = msgspec.json.Decoder()

Record = dict[str, Any]


class LogClosed(Event, tag="log_closed"):
    """The last record of a process that was not killed."""


def get_log_root(directory: Path) -> Path:
    return directory / "logs"


def list_logs(directory: Path) -> list[str]:
    """Return the "ROLE-INCARNATION" name of each log below `directory`."""
    try:
        return sorted(filter(LOG_NAME_PATTERN.fullmatch, os.listdir(get_log_root(directory))))
    except (FileNotFoundError, NotADirectoryError):
        return []


def sync_logs(directory: Path) -> None:
    for name in list_logs(directory):
        sync_log(get_log_root(directory) / name)


def _encode_unknown(value: Any) -> Any:
    """Convert NumPy values and paths, which msgspec does not encode."""
    return value.tolist() if hasattr(value, "tolist") else str(value)


def _reports_lost_data(event: Event, node_name: str) -> bool:
    """No other process knows of these losses. A rollback's discards are computed again."""
    if isinstance(event, GradientDiscarded):
        return event.reason != "rollback"
    if isinstance(event, WorkerStep):  # A worker that reads another partition skips its own batch.
        return node_name != f"worker:{event.partition}"
    return isinstance(event, StepsSkipped)


class EventWriter:
    """The EventSink of a real process.

    A background thread writes per-step events, so that a slow disk delays no step. Any other
    event, and any that reports lost data, is in the file when `emit` returns, and therefore
    survives SIGKILL. Lines that cannot be written are dropped, which leaves a gap in `sequence`.
    """

    def __init__(
        self,
        output_directory: Path,
        node_name: str,
        site: str,
        incarnation: str | None = None,
        max_bytes: int = _DEFAULT_MAX_BYTES,
    ) -> None:
        self._node_name = node_name
        self._site = site
        self._incarnation = incarnation or os.urandom(8).hex()
        log_name = f"{node_name.partition(':')[0]}-{self._incarnation}"
        self._directory = get_log_root(output_directory) / log_name
        self._segments = SegmentWriter(self._directory, max_bytes)
        self._encoder = msgspec.json.Encoder(enc_hook=_encode_unknown)
        self._sequences = itertools.count()
        self._pending_lines: list[bytes] = []
        self._pending_lock = threading.Lock()
        self._file_lock = threading.Lock()
        self._closed = threading.Event()
        threading.Thread(target=self._flush_periodically, name="event-log", daemon=True).start()

    def set_node_name(self, name: str) -> None:
        self._node_name = name

    def emit(self, event: Event) -> None:
        with self._pending_lock:
            if self._closed.is_set():
                return
            metadata = {
                "node": self._node_name,
                "site": self._site,
                "incarnation": self._incarnation,
                "time": round(time.time(), 6),
                "monotonic": round(time.monotonic(), 6),
                "sequence": next(self._sequences),
            }
            line = self._encoder.encode(event)[:-1] + b"," + self._encoder.encode(metadata)[1:]
            if len(self._pending_lines) < _MAX_PENDING_LINE_COUNT:
                self._pending_lines.append(line)
            if isinstance(event, LogClosed):
                self._closed.set()
        if not is_per_step(line) or _reports_lost_data(event, self._node_name):
            self.flush()

    def flush(self) -> None:
        with self._file_lock, contextlib.suppress(OSError):
            with self._pending_lock:
                lines, self._pending_lines = self._pending_lines, []
            self._segments.append_lines(lines)

    def close(self) -> None:
        self.emit(LogClosed())

    def _flush_periodically(self) -> None:
        sync_time = time.monotonic() + SYNC_INTERVAL_S
        while not self._closed.wait(FLUSH_INTERVAL_S):
            self.flush()
            with self._file_lock, contextlib.suppress(OSError):
                self._segments.rotate_if_full()
            if time.monotonic() >= sync_time:
                sync_log(self._directory)
                sync_time = time.monotonic() + SYNC_INTERVAL_S


class EventFollower:
    """Reads the logs below `output_directory` incrementally, in order per incarnation.

    `after` maps an incarnation to the last sequence number to skip.
    """

    def __init__(self, output_directory: Path, after: Mapping[str, int] | None = None) -> None:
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
        for name in list_logs(self._output_directory):
            if name not in self._readers:
                self._readers[name] = SegmentReader(
                    get_log_root(self._output_directory) / name,
                    self._after.get(name.partition("-")[2], -1),
                )
                self._last_times[name] = 0.0
        record_count = 0
        for name in sorted(self._readers, key=self._get_priority):
            while record_count < MAX_BATCH_RECORD_COUNT:
                lines = self._readers[name].read_lines()
                if new_records := _decode_lines(lines):
                    self._last_times[name] = new_records[-1].get("time", 0.0)
                    record_count += len(new_records)
                    yield from new_records
                if not lines or (new_records and not name.startswith("coordinator")):
                    break

    def iterate_to_end(self) -> Iterator[Record]:
        has_records = True
        while has_records:
            has_records = False
            for record in self.iterate_records():
                has_records = True
                yield record

    def _get_priority(self, name: str) -> tuple[bool, float]:
        return not name.startswith("coordinator"), self._last_times[name]


def _decode_lines(lines: list[bytes]) -> list[Record]:
    records = []
    for line in lines:
        try:
            records.append(_DECODER.decode(line))
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue  # A corrupt line appears as a gap in `sequence`.
    return records


def read_events(output_directory: Path, after: Mapping[str, int] | None = None) -> Iterator[Record]:
    """Yield the records written so far, in the order of `EventFollower.poll`."""
    return EventFollower(output_directory, after).iterate_to_end()
