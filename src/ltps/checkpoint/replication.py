"""Moves checkpoint parts between nodes in bounded memory.

The receiver requests byte ranges. Replication, restore, initial values and the launcher's download
all use this one exchange.
"""

import hashlib
import itertools
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Protocol

import msgspec

from ltps.checkpoint.format import CheckpointError, CheckpointId, PartInfo, SlotSelection
from ltps.checkpoint.store import AtomicWriter, CheckpointStore
from ltps.link.interfaces import (
    BLOCKED_PATH_ADVICE,
    Executor,
    Message,
    Network,
    Peer,
    PeerId,
    Priority,
)

RANGE_SIZE = 256 << 10
WINDOW_RANGE_COUNT = 16
_MAX_TIMEOUT_FACTOR = 8
_MAX_TRACKED_PART_COUNT = 4096
STORAGE_ERRORS = (OSError, CheckpointError)


class Replica(msgspec.Struct, frozen=True, array_like=True):
    peer: Peer
    store_id: str | None
    """None for a part in the peer's memory."""


class PartLocation(msgspec.Struct, frozen=True, array_like=True):
    checkpoint_id: CheckpointId
    part: str
    info: PartInfo | None
    """None for initial values, which have no manifest, and for a slice."""
    replicas: list[Replica]
    selection: SlotSelection | None = None
    """Asks for a slice of the part, which its replica's server verifies."""


class PartRangeRequest(Message, frozen=True):
    request_id: int
    checkpoint_id: CheckpointId
    part: str
    store_id: str | None
    offset: int
    selection: SlotSelection | None = None


class PartRangeReply(Message, frozen=True):
    request_id: int
    part_size: int
    data: bytes
    error: str | None = None


RangeReader = Callable[[PartRangeRequest], tuple[int, bytes]]
"""Blocks, and returns the part's size and up to RANGE_SIZE bytes from the requested offset."""


class PartSink(Protocol):
    """The destination of a download. Methods run on the executor."""

    def append(self, data: bytes) -> None: ...

    def commit(self) -> None: ...

    def discard(self) -> None: ...


class MemorySink:
    def __init__(self) -> None:
        self._pieces: deque[bytes] = deque()

    def append(self, data: bytes) -> None:
        self._pieces.append(data)

    def commit(self) -> None:
        """Memory needs no commit."""

    def discard(self) -> None:
        self._pieces.clear()

    def take_pieces(self) -> Iterator[bytes]:
        """Yield the content, releasing each piece so that it is not in memory twice."""
        while self._pieces:
            yield self._pieces.popleft()


class StoreSink:
    def __init__(
        self,
        store: CheckpointStore,
        location: PartLocation,
        on_commit: Callable[[PartInfo], None] = lambda info: None,
    ) -> None:
        self._store = store
        self._on_commit = on_commit
        self._location = location
        self._writer: AtomicWriter | None = None

    def append(self, data: bytes) -> None:
        if self._writer is None:
            location = self._location
            self._writer = self._store.open_part_writer(location.checkpoint_id, location.part)
        self._writer.append(data)

    def commit(self) -> None:
        if self._writer:
            self._on_commit(self._writer.commit())

    def discard(self) -> None:
        if self._writer:
            self._writer.abort()
        self._writer = None


class Download:
    """One part's download. Replicas are tried in order until one is complete and intact."""

    def __init__(
        self, location: PartLocation, sink: PartSink, on_done: Callable[[str | None], None]
    ) -> None:
        self.location = location
        self.sink = sink
        self.on_done = on_done
        """Receives None, or an error message."""
        self.errors: list[str] = []


class _Attempt:
    """A download from one replica."""

    def __init__(self, request_id: int, download: Download, replica: Replica) -> None:
        self.request_id = request_id
        self.download = download
        self.replica = replica
        self.size = download.location.info.size if download.location.info else None
        self.requested_size = 0
        self.received_size = 0
        self.idle_s = 0.0
        self.unwritten_count = 0
        self._digest = hashlib.sha256()
        self._has_failed = False

    def write_range(self, data: bytes, is_last: bool) -> bool:
        """Run on the executor. Returns False if the part does not match its checksum."""
        if self._has_failed:
            return False
        self._has_failed = True
        self._digest.update(data)
        self.download.sink.append(data)
        self._has_failed = False
        if is_last:
            info = self.download.location.info
            if info and info.checksum != self._digest.hexdigest():
                return False
            self.download.sink.commit()
        return True


class PartExchange:
    """Serves this node's parts and downloads those of other nodes."""

    def __init__(
        self,
        network: Network,
        executor: Executor,
        read_range: RangeReader | None = None,
        on_corrupt: Callable[[PartLocation, str, str], None] | None = None,
    ) -> None:
        """`on_corrupt(location, store_id, error)` reports an unreadable or corrupt replica."""
        self.new_byte_count = 0
        """The downloaded bytes, without those of retries that get no further."""
        self._received_sizes: dict[tuple[CheckpointId, str], int] = {}
        self._network = network
        self._executor = executor
        self._read_range = read_range
        self._on_corrupt = on_corrupt
        self._request_ids = itertools.count()
        self._attempts: dict[int, _Attempt] = {}
        self._expired_ids: set[int] = set()
        self._timeout_factor = 1
        """Doubles whenever a range arrives after its timeout: the link was slow, not broken."""

    @property
    def is_downloading(self) -> bool:
        return bool(self._attempts)

    def start_download(self, download: Download) -> None:
        location = download.location
        if len(download.errors) == len(location.replicas):
            causes = "; ".join(download.errors) or "no server has a replica"
            download.on_done(f"cannot read {location.part} of {location.checkpoint_id}: {causes}")
            return
        replica = location.replicas[len(download.errors)]
        attempt = _Attempt(next(self._request_ids), download, replica)
        self._attempts[attempt.request_id] = attempt
        if replica.peer.peer_id != self._network.peer_id:
            self._network.add_peer(replica.peer)
        self._request_ranges(attempt)

    def cancel_download(self, download: Download) -> None:
        for attempt in list(self._attempts.values()):
            if attempt.download is download:
                self._abort_attempt(attempt)

    def expire_downloads(self, elapsed_s: float, timeout_s: float) -> None:
        """Advance the timers by `elapsed_s`, and skip replicas that are silent for `timeout_s`."""
        timeout_s *= self._timeout_factor
        for attempt in list(self._attempts.values()):
            if (
                not attempt.unwritten_count
                and attempt.replica.peer.peer_id != self._network.peer_id
            ):
                attempt.idle_s += elapsed_s
                if attempt.idle_s > timeout_s and attempt.request_id in self._attempts:
                    self._expired_ids.add(attempt.request_id)
                    reason, (host, port) = (
                        f"no data for {timeout_s:g} s",
                        attempt.replica.peer.address,
                    )
                    if not attempt.received_size:
                        reason += (
                            f" from UDP {host}:{port}; if it is running, {BLOCKED_PATH_ADVICE}"
                        )
                    self._try_next_replica(attempt, reason)

    def handle_message(self, source: PeerId, message: Message) -> None:
        if isinstance(message, PartRangeRequest):
            self._serve_range(source, message)
        elif isinstance(message, PartRangeReply) and message.request_id in self._attempts:
            self._receive_range(self._attempts[message.request_id], message)
        elif isinstance(message, PartRangeReply) and message.request_id in self._expired_ids:
            self._expired_ids.clear()
            self._timeout_factor = min(2 * self._timeout_factor, _MAX_TIMEOUT_FACTOR)

    def _send(self, peer_id: PeerId, message: Message, priority: Priority) -> None:
        if peer_id == self._network.peer_id:
            self.handle_message(peer_id, message)
        else:
            self._network.send_message(peer_id, message, priority)

    def _serve_range(self, source: PeerId, request: PartRangeRequest) -> None:
        def send_reply(future: Future[tuple[int, bytes]], now: float) -> None:
            try:
                reply = PartRangeReply(request.request_id, *future.result())
            except STORAGE_ERRORS as error:
                reply = PartRangeReply(request.request_id, 0, b"", str(error))
            self._send(source, reply, Priority.BULK)

        if read_range := self._read_range:
            self._executor.submit(lambda: read_range(request), send_reply)

    def _request_ranges(self, attempt: _Attempt) -> None:
        location, replica = attempt.download.location, attempt.replica
        window = (WINDOW_RANGE_COUNT - attempt.unwritten_count) * RANGE_SIZE
        while attempt.requested_size < min(attempt.size or 1, attempt.received_size + window):
            request = PartRangeRequest(
                attempt.request_id,
                location.checkpoint_id,
                location.part,
                replica.store_id,
                attempt.requested_size,
                location.selection,
            )
            attempt.requested_size += RANGE_SIZE
            self._send(replica.peer.peer_id, request, Priority.CONTROL)

    def _receive_range(self, attempt: _Attempt, reply: PartRangeReply) -> None:
        size = attempt.size = reply.part_size if attempt.size is None else attempt.size
        expected_length = min(RANGE_SIZE, size - attempt.received_size)
        if reply.error or reply.part_size != size or len(reply.data) != expected_length:
            error = reply.error or f"size is {reply.part_size} bytes, expected {size}"
            self._reject_replica(attempt, error)
            return
        attempt.idle_s = 0.0
        attempt.received_size += len(reply.data)
        attempt.unwritten_count += 1
        self._count_new_bytes(attempt)
        is_last = attempt.received_size == size
        self._executor.submit(
            lambda: attempt.write_range(reply.data, is_last),
            lambda future, now: self._finish_write(attempt, future, is_last),
        )

    def _count_new_bytes(self, attempt: _Attempt) -> None:
        location, sizes = attempt.download.location, self._received_sizes
        previous = sizes.pop(key := (location.checkpoint_id, location.part), 0)
        sizes[key] = max(previous, attempt.received_size)
        self.new_byte_count += sizes[key] - previous
        if len(sizes) > _MAX_TRACKED_PART_COUNT:
            del sizes[next(iter(sizes))]

    def _finish_write(self, attempt: _Attempt, future: Future[bool], is_last: bool) -> None:
        if attempt.request_id not in self._attempts:
            return
        attempt.unwritten_count -= 1
        try:
            is_intact = future.result()
        except STORAGE_ERRORS as error:
            self._abort_attempt(attempt)
            attempt.download.on_done(f"cannot write {attempt.download.location.part}: {error}")
            return
        if not is_intact:
            self._reject_replica(attempt, "checksum mismatch")
        elif is_last:
            del self._attempts[attempt.request_id]
            attempt.download.on_done(None)
        else:
            self._request_ranges(attempt)

    def _reject_replica(self, attempt: _Attempt, error: str) -> None:
        if self._on_corrupt and attempt.replica.store_id:
            self._on_corrupt(attempt.download.location, attempt.replica.store_id, error)
        self._try_next_replica(attempt, error)

    def _try_next_replica(self, attempt: _Attempt, error: str) -> None:
        self._abort_attempt(attempt)
        attempt.download.errors.append(f"{attempt.replica.peer.name}: {error}")
        self.start_download(attempt.download)

    def _abort_attempt(self, attempt: _Attempt) -> None:
        del self._attempts[attempt.request_id]
        self._executor.submit(attempt.download.sink.discard, lambda future, now: future.result())


def slice_range(data: bytes | bytearray | memoryview, offset: int) -> tuple[int, bytes]:
    """Return a RangeReader's result for a part in memory."""
    return len(data), bytes(data[offset : offset + RANGE_SIZE])
