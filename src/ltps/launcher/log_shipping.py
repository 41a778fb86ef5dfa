"""Copies every host's event logs to the output directory of each coordinator's host.

The collector is that host's launcher, so logs cost the coordinator process nothing. A shipper has
one batch in flight and continues after the sequence numbers that the collector acknowledges, so
either side may restart. The same messages distribute the fault rules and their time origin.
"""

import contextlib
import math
import zlib
from collections.abc import Callable, Collection
from pathlib import Path

from ltps.launcher.fault_state import FaultState, RuleRevision
from ltps.link.interfaces import Message, PeerId
from ltps.logs.event_log import LOG_NAME_PATTERN, get_log_root, list_logs
from ltps.logs.segments import SEGMENT_BYTES, SegmentReader, SegmentWriter

BATCH_INTERVAL_S = 0.5
MAX_BATCH_INTERVAL_S = 2.0
MAX_BATCHES_PER_S = 60
"""A batch costs the collector more than its lines, so many hosts send less often."""
SILENCE_TIMEOUT_S = 5.0
"""At the end of a job, neither side waits for a peer that has been silent, or has stored nothing,
for this long."""


class LogBatch(Message, frozen=True):
    logs: dict[str, bytes]
    """zlib-compressed lines by log name. An entry without lines asks for the position."""
    elapsed_s: float | None
    """The time since the job's first step."""
    is_final: bool
    has_job_ended: bool
    """A host that is cut off from the leader does not know it, and sends no final batch."""


class LogAcknowledgment(Message, frozen=True):
    last_sequences: dict[str, int]
    elapsed_s: float | None
    fault_rules: RuleRevision
    interval_s: float
    """The delay before the next batch."""


class LogCollector:
    def __init__(self, output_directory: Path, max_bytes: int, faults: FaultState) -> None:
        self._root = get_log_root(output_directory)
        self._max_bytes = max_bytes
        self._faults = faults
        self._writers: dict[str, SegmentWriter] = {}
        self._batch_times: dict[PeerId, float] = {}
        self._finishing_ids: set[PeerId] = set()

    def is_active(self, now: float, end_time: float = math.inf) -> bool:
        """Return whether a responding shipper has yet to send its final batch.

        One that is unaware of the job's end counts only until shortly after `end_time`.
        """
        return any(
            now - (time if peer_id in self._finishing_ids else min(time, end_time))
            < SILENCE_TIMEOUT_S
            for peer_id, time in self._batch_times.items()
        )

    def store_batch(self, source: PeerId, batch: LogBatch, now: float) -> LogAcknowledgment:
        self._faults.observe_first_step(now, batch.elapsed_s)
        self._batch_times[source] = -math.inf if batch.is_final else now
        if batch.has_job_ended:
            self._finishing_ids.add(source)
        last_sequences = {
            name: self._append_lines(name, zlib.decompress(data).split(b"\n"))
            for name, data in batch.logs.items()
            if LOG_NAME_PATTERN.fullmatch(name)
        }
        interval_s = max(BATCH_INTERVAL_S, len(self._batch_times) / MAX_BATCHES_PER_S)
        return LogAcknowledgment(
            last_sequences,
            self._faults.get_elapsed_s(now),
            self._faults.rules,
            min(interval_s, MAX_BATCH_INTERVAL_S),
        )

    def _append_lines(self, name: str, lines: list[bytes]) -> int:
        with contextlib.suppress(OSError):  # The shipper sends unacknowledged lines again.
            if name not in self._writers:
                self._writers[name] = SegmentWriter(self._root / name, self._max_bytes)
            self._writers[name].append_lines(lines)
            self._writers[name].rotate_if_full()
        return self._writers[name].last_sequence if name in self._writers else -1


class LogShipper:
    """Ships the logs below `directory` to one incarnation of a collector."""

    def __init__(
        self,
        directory: Path,
        faults: FaultState,
        send_batch: Callable[[LogBatch, float], None],
        now: float,
    ) -> None:
        self.has_job_ended = False
        self._directory = directory
        self._faults = faults
        self._send_batch = send_batch
        self._readers: dict[str, SegmentReader] = {}
        self._timer = self._acknowledgment_time = now
        self._has_backlog = False
        self._is_final_sent = False
        self._refusal_time = math.inf
        """Since when the collector's disk has refused lines of every batch."""

    def is_active(self, now: float) -> bool:
        """Return whether the collector is responding and has not acknowledged the final batch."""
        return now - self._acknowledgment_time < SILENCE_TIMEOUT_S

    def handle_acknowledgment(self, message: LogAcknowledgment, now: float) -> None:
        self._faults.observe_first_step(now, message.elapsed_s)
        self._faults.merge_rules(message.fault_rules)
        if self._is_final_sent:
            self._acknowledgment_time = -math.inf
            return
        self._acknowledgment_time = now
        self._timer = now if self._has_backlog else now + message.interval_s
        refusal_time, self._refusal_time = min(self._refusal_time, now), math.inf
        for name, last_sequence in message.last_sequences.items():
            # Reinsertion moves the log to the end of the round-robin order.
            reader = self._readers.pop(name, None)
            if reader and reader.last_sequence > last_sequence:
                self._timer = now + message.interval_s  # The collector's disk is full.
                self._refusal_time = refusal_time
            if reader is None or reader.last_sequence != last_sequence:
                reader = SegmentReader(get_log_root(self._directory) / name, last_sequence)
            self._readers[name] = reader

    def poll(self, now: float, is_finishing: bool, withheld: Collection[str] = ()) -> float:
        """Send the next batch if it is due. `is_finishing` means that no log grows any more."""
        if now < self._timer:
            return self._timer
        names: list[str] = []
        with contextlib.suppress(OSError):  # The next batch repeats a failed read.
            names = [name for name in list_logs(self._directory) if name not in withheld]
        logs = {name: b"" for name in names if name not in self._readers}
        has_new_logs = bool(logs)
        size = 0
        for name, reader in self._readers.items():
            with contextlib.suppress(OSError):
                if size < SEGMENT_BYTES and (lines := reader.read_lines()):
                    logs[name] = b"\n".join(lines)
                    size += len(logs[name])
        if is_finishing and now - self._refusal_time > SILENCE_TIMEOUT_S:
            logs = {}  # They stay on this host, and a later launch ships them.
        self._timer = math.inf
        self._has_backlog = is_finishing or has_new_logs or size >= SEGMENT_BYTES // 2
        self._is_final_sent = is_finishing and not logs
        logs = {name: zlib.compress(data, 1) for name, data in logs.items()}
        elapsed_s, has_ended = self._faults.get_elapsed_s(now), is_finishing or self.has_job_ended
        self._send_batch(LogBatch(logs, elapsed_s, self._is_final_sent, has_ended), now)
        return self._timer
