"""The channels between a relay and its workers: the simulator's counterpart of shared memory."""

from collections import deque
from collections.abc import Callable, Iterator

import numpy as np

from ltps.flow.interfaces import Payload
from ltps.link.interfaces import ChunkBatch
from ltps.link.transport.shared_memory import LocalPayload, ReceivedRecord, SentCallback
from ltps.simulation.process import SimulatedProcess

MAX_RECORD_COUNT = 16
"""Small, so that a paused reader blocks its writer."""


class SimulatedArena:
    """All memory is shared. It starts as NaN, which makes a missing write repeatable."""

    def allocate_payload(self, size: int) -> Payload:
        return np.full(size, 0xFF, np.uint8)

    def find_offset(self, payload: Payload) -> int:
        return 0


class SimulatedChannel:
    """One end of a channel. Records that are queued but not written are lost with the process."""

    def __init__(self, remote: SimulatedProcess, incoming: deque, outgoing: deque) -> None:
        self.peer_id = remote.peer_id
        self._remote = remote
        self._incoming, self._outgoing = incoming, outgoing
        self._queue: deque[tuple[ReceivedRecord, SentCallback]] = deque()
        self._needs_announcement = False

    @property
    def has_work(self) -> bool:
        return bool(self._queue or self._incoming)

    def close_socket(self) -> None:
        self._queue.clear()

    def queue_message(self, data: bytes) -> None:
        self._queue.append((data, None))

    def queue_chunks(self, chunks: ChunkBatch, on_sent: SentCallback) -> None:
        self._queue.append((chunks, on_sent))

    def queue_payload(self, tag: int, payload: Payload) -> None:
        """As in shared memory, the reader would see a later write by the sender."""
        view = payload.view()
        view.flags.writeable = False
        self._queue.append((LocalPayload(tag, view), None))

    def write_records(self) -> list[Callable[[], None]]:
        callbacks = []
        while self._queue and len(self._outgoing) < MAX_RECORD_COUNT:
            item, on_sent = self._queue.popleft()
            if isinstance(item, ChunkBatch):
                item = ChunkBatch(item.payloads.copy(), item.lengths.copy(), is_local=True)
            self._outgoing.append(item)
            self._needs_announcement = True
            if on_sent:
                callbacks.append(on_sent)
        return callbacks

    def read_records(self) -> Iterator[ReceivedRecord]:
        self._needs_announcement |= len(self._incoming) == MAX_RECORD_COUNT
        while self._incoming:
            yield self._incoming.popleft()

    def send_descriptors(self) -> bool:
        if self._needs_announcement:
            self._needs_announcement = False
            self._remote.call_later(0, lambda _: None)
        return True


def connect_processes(worker: SimulatedProcess, relay: SimulatedProcess) -> None:
    requests: deque = deque()
    replies: deque = deque()
    worker.add_channel(SimulatedChannel(relay, replies, requests), relay)
    relay.add_channel(SimulatedChannel(worker, requests, replies), worker)
