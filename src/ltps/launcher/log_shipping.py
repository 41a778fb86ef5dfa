"""Copies every host's event logs to the output directory of each coordinator's host.

A collector runs in the launcher of a coordinator's host, on its own socket, so that logs cost the
coordinator process nothing. A shipper has one batch in flight and continues after the sequence
numbers that the collector acknowledges, so either side may restart.
"""

import contextlib
import zlib
from pathlib import Path

from ltps.event_log import LOG_NAME_PATTERN, get_log_root, list_logs
from ltps.launcher.connection import IdleNode
from ltps.launcher.fault_state import FaultState, RuleRevision
from ltps.log_segments import SEGMENT_BYTES, SegmentReader, SegmentWriter
from ltps.protocol.interfaces import Address, Message, NodeContext, Peer, PeerId, Priority

BATCH_INTERVAL_S = 0.5
REDISCOVERY_TIMEOUT_S = 2.0
SHIPPER_TIMEOUT_S = 5.0
"""A finishing collector does not wait for a shipper that has been silent for this long."""


class CollectorQuery(Message, frozen=True):
    """Sent to a coordinator process, which knows the collector of its host."""

    coordinator_address: Address


class CollectorLocation(Message, frozen=True):
    coordinator_address: Address
    collector: Peer


class LogBatch(Message, frozen=True):
    logs: dict[str, bytes]
    """zlib-compressed lines by log name. An entry without lines asks for the position."""
    elapsed_s: float | None
    """The time since the job's first step."""
    is_final: bool


class LogAcknowledgment(Message, frozen=True):
    last_sequences: dict[str, int]
    elapsed_s: float | None
    fault_rules: RuleRevision


class LogCollector(IdleNode):
    def __init__(self, context: NodeContext, output_directory: Path, faults: FaultState) -> None:
        self._network = context.network
        self._max_bytes = context.config.logs.get_max_bytes()
        self._root = get_log_root(output_directory)
        self._faults = faults
        self._writers: dict[str, SegmentWriter] = {}
        self._batch_times: dict[PeerId, float] = {}

    def has_active_shippers(self, now: float) -> bool:
        """Thread-safe."""
        return any(now - time < SHIPPER_TIMEOUT_S for time in list(self._batch_times.values()))

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not isinstance(message, LogBatch):
            return
        self._faults.observe_first_step(now, message.elapsed_s)
        last_sequences = {
            name: self._append_lines(name, zlib.decompress(data).split(b"\n"))
            for name, data in message.logs.items()
            if LOG_NAME_PATTERN.fullmatch(name)
        }
        reply = LogAcknowledgment(
            last_sequences, self._faults.get_elapsed_s(now), self._faults.rules
        )
        self._network.send_message(source, reply)
        self._batch_times[source] = now
        if message.is_final:
            del self._batch_times[source]

    def _append_lines(self, name: str, lines: list[bytes]) -> int:
        if name not in self._writers:
            self._writers[name] = SegmentWriter(self._root / name, self._max_bytes)
        writer = self._writers[name]
        with contextlib.suppress(OSError):  # The shipper sends unacknowledged lines again.
            writer.append_lines(lines)
            writer.rotate_if_full()
        return writer.last_sequence


class LogShipper(IdleNode):
    """Ships the logs below `directory` to the collector beside one coordinator."""

    def __init__(
        self,
        context: NodeContext,
        directory: Path,
        coordinator_address: Address,
        faults: FaultState,
    ) -> None:
        self._network = context.network
        self._directory = directory
        self._coordinator_address = coordinator_address
        self._faults = faults
        self._collector_id: PeerId | None = None
        self._readers: dict[str, SegmentReader] = {}
        self._pending_batch: LogBatch | None = None
        self._timer = 0.0
        self._acknowledgment_time = -SHIPPER_TIMEOUT_S
        self._is_finishing = False
        self._is_complete = False

    def finish_shipping(self, now: float) -> None:
        """Send the remaining lines without delay; all local processes have exited."""
        self._is_finishing = True
        self._timer = now

    def is_active(self, now: float) -> bool:
        """Return whether lines remain and the collector is responding. Thread-safe."""
        return not self._is_complete and now - self._acknowledgment_time < SHIPPER_TIMEOUT_S

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, CollectorLocation):
            if (
                message.coordinator_address == self._coordinator_address
                and message.collector.peer_id != self._collector_id
            ):
                self._connect_collector(message.collector, now)
        elif isinstance(message, LogAcknowledgment) and source == self._collector_id:
            self._handle_acknowledgment(message, now)

    def _connect_collector(self, collector: Peer, now: float) -> None:
        if self._collector_id:
            self._network.remove_peer(self._collector_id)
        self._network.add_peer(collector)
        self._collector_id = collector.peer_id
        self._readers.clear()
        self._pending_batch = None
        self._timer = self._acknowledgment_time = now

    def _handle_acknowledgment(self, message: LogAcknowledgment, now: float) -> None:
        if (batch := self._pending_batch) is None:
            return
        self._pending_batch = None
        self._acknowledgment_time = now
        self._is_complete = batch.is_final
        self._faults.observe_first_step(now, message.elapsed_s)
        self._faults.merge_rules(message.fault_rules)
        has_backlog = self._is_finishing or sum(map(len, batch.logs.values())) > SEGMENT_BYTES // 64
        self._timer = now if has_backlog else now + BATCH_INTERVAL_S
        for name, last_sequence in message.last_sequences.items():
            # Reinsertion moves the log to the end of the round-robin order.
            reader = self._readers.pop(name, None)
            if reader and reader.last_sequence > last_sequence:
                self._timer = now + BATCH_INTERVAL_S  # The collector's disk is full.
            if reader is None or reader.last_sequence != last_sequence:
                reader = SegmentReader(get_log_root(self._directory) / name, last_sequence)
            self._readers[name] = reader

    def poll(self, now: float) -> float:
        if now >= self._timer:
            if self._collector_id and not self._pending_batch and not self._is_complete:
                self._pending_batch = self._read_batch(now)
                self._network.send_message(self._collector_id, self._pending_batch, Priority.BULK)
                self._timer = now + REDISCOVERY_TIMEOUT_S
            else:
                query = CollectorQuery(self._coordinator_address)
                self._network.send_unreliable(self._coordinator_address, query)
                self._timer = now + BATCH_INTERVAL_S / 2
        return self._timer

    def _read_batch(self, now: float) -> LogBatch:
        logs = {name: b"" for name in list_logs(self._directory) if name not in self._readers}
        size = 0
        for name, reader in self._readers.items():
            if size < SEGMENT_BYTES and (lines := reader.read_lines()):
                logs[name] = b"\n".join(lines)
                size += len(logs[name])
        return LogBatch(
            {name: zlib.compress(data, 1) for name, data in logs.items()},
            self._faults.get_elapsed_s(now),
            is_final=self._is_finishing and not logs,
        )
