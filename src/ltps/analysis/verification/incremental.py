"""Verification that continues from a saved state, so that each event is checked only once."""

import contextlib
import gzip
import hashlib
import heapq
import math
import os
import pickle
import time
import zlib
from pathlib import Path

import msgspec

import ltps
from ltps.analysis.records import parse_line
from ltps.analysis.verification.step_table import StateUnpickler
from ltps.analysis.verification.verifier import VerificationResult, Verifier
from ltps.logs.event_log import get_log_root, list_logs
from ltps.logs.segments import SegmentReader, parse_sequence

STATE_FILE_NAME = "verification.state"
MAX_UNSAVED_EVENT_COUNT = 1_000_000
MAX_COORDINATOR_LAG_S = 300.0
"""For how long a running job's events wait for the `generation_started` that they follow."""
_SOURCE_PATTERNS = "analysis/verification/*.py", "analysis/records.py", "logs/*_events.py"


class _Progress:
    def __init__(self) -> None:
        self.verifier = Verifier()
        self.sequences: dict[str, int] = {}
        """By log name: that of the last line that was read."""
        self.times: dict[str, float] = {}

    def read_segment(self, reader: SegmentReader, deferred_time: float = math.inf) -> int:
        """Return the number of lines read; 0 at the end of the log, or before a deferred event.

        It defers an event after `deferred_time` if the start of its generation is unknown.
        """
        name, lines = reader.directory.name, reader.read_lines()
        generations = self.verifier.history.generations
        for line in lines:
            try:
                header, event = parse_line(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                # A line that is not JSON appears as a gap in `sequence`.
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                    self.verifier.observe(msgspec.json.decode(line))
                self.sequences[name] = max(self.sequences.get(name, -1), parse_sequence(line))
                continue
            generation = getattr(event, "generation", None) if header.time > deferred_time else None
            if generation is not None and generation not in generations:
                return 0
            self.verifier.observe_event(header, event)
            self.sequences[name], self.times[name] = header.sequence, header.time
        return len(lines)

    def create_readers(self, directory: Path, names: list[str]) -> dict[str, SegmentReader]:
        root = get_log_root(directory)
        return {name: SegmentReader(root / name, self.sequences.get(name, -1)) for name in names}

    def is_prefix_of_logs(self, directory: Path, names: list[str]) -> bool:
        """Return False if a log that was read has been removed, or has lost its end."""
        root = get_log_root(directory)
        return self.sequences.keys() <= set(names) and all(
            sequence < 0 or SegmentReader(root / name, sequence - 1).read_lines()
            for name, sequence in self.sequences.items()
        )


def _read_logs(
    progress: _Progress, directory: Path, deferred_time: float, max_count: float
) -> tuple[_Progress, bool]:
    """Return `progress` or its replacement, and whether it has reached the end of the logs."""
    names = list_logs(directory)
    if not progress.is_prefix_of_logs(directory, names):
        progress = _Progress()
    readers = progress.create_readers(directory, names)
    for reader in [readers.pop(name) for name in names if name.startswith("coordinator")]:
        while progress.read_segment(reader):
            pass
    if progress.verifier.history.is_outdated:
        return _read_logs(_Progress(), directory, deferred_time, max_count)
    # Reading the logs in step with each other keeps few blocks of steps uncompressed.
    queue = sorted((progress.times.get(name, 0.0), name) for name in readers)
    while queue and max_count > 0:
        name = heapq.heappop(queue)[1]
        if count := progress.read_segment(readers[name], deferred_time):
            max_count -= count
            heapq.heappush(queue, (progress.times.get(name, 0.0), name))
    return progress, not queue


def _compute_source_digest() -> bytes:
    """A state is valid only for the checks that wrote it."""
    root, digest = Path(ltps.__file__).parent, hashlib.sha256(ltps.__version__.encode())
    for path in sorted(path for pattern in _SOURCE_PATTERNS for path in root.glob(pattern)):
        digest.update(path.read_bytes())
    return digest.digest()


def _load_progress(directory: Path) -> _Progress:
    """Return an empty one if the state is missing, corrupt or of another version."""
    with (
        contextlib.suppress(OSError, EOFError, zlib.error, pickle.UnpicklingError),
        gzip.open(directory / STATE_FILE_NAME) as file,
    ):
        while file.read(2**20):  # The checksum is at the end.
            pass
        file.seek(0)
        digest = _compute_source_digest()
        if file.read(len(digest)) == digest:
            progress: _Progress = StateUnpickler(file).load()
            return progress
    return _Progress()


def remove_partial_states(directory: Path) -> None:
    for path in directory.glob(f".{STATE_FILE_NAME}.*.tmp"):
        path.unlink(missing_ok=True)


def update_state(directory: Path) -> None:
    """Check the events that the saved state lacks, and replace it. May be killed at any time."""
    progress, is_complete, digest = _load_progress(directory), False, _compute_source_digest()
    while not is_complete:
        deferred_time = time.time() - MAX_COORDINATOR_LAG_S
        progress, is_complete = _read_logs(
            progress, directory, deferred_time, MAX_UNSAVED_EVENT_COUNT
        )
        progress.verifier.history.open_blocks.compress_oldest(keeps_recent=False)
        path = directory / f".{STATE_FILE_NAME}.{os.getpid()}.tmp"
        with gzip.open(path, "wb", compresslevel=1) as file:
            file.write(digest)
            pickle.dump(progress, file)
        path.replace(directory / STATE_FILE_NAME)


def verify_directory(directory: Path, is_from_scratch: bool = False) -> VerificationResult:
    """Verify all logs. The saved state also covers the steps that rotation has since removed."""
    progress, _ = _read_logs(
        _Progress() if is_from_scratch else _load_progress(directory), directory, math.inf, math.inf
    )
    return progress.verifier.finish()
